#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using HostNameTest = LoopbackTest;

// Only then does the endpoint repeat the lookup.
TEST_F(HostNameTest, ClientOpensTheSessionOfAHostNameBeforeItsFirstCall) {
  start_and_connect();
  session = client->open_session("localhost:7400", kUnnamedSession);
  client->run_on_endpoints([](Endpoint&, std::size_t) {});
  EXPECT_EQ(client->get_statistics().client_sessions, 1U);
}

}  // namespace
}  // namespace crpc::test
