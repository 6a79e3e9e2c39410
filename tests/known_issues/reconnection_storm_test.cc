// Open bugs of servers with very many connections.

#include <gtest/gtest-spi.h>

#include "unit/core/connection/reconnection_storm_fixture.h"

namespace crpc::test {
namespace {

using KnownIssueReconnectionStormTest = ReconnectionStormTest;

// The connections also send calls and probes until a RESET arrives.
TEST_F(KnownIssueReconnectionStormTest, KeyExchangesGetHalfOfTheTimeOfARestartedServer) {
  connect_sessions();
  run_load(1s);
  server->restart();
  run_load(2s);
  ASSERT_GT(connection_ids.size(), 100U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(connection_ids.size(), 1000U), "connection_ids");
}

}  // namespace
}  // namespace crpc::test
