#include "stream/stream_fixture.h"

namespace crpc::stream_test {
namespace {

TEST(BalancedStreamTest, StaysWithOneServer) {
  testing::Simulation simulation;
  std::vector<int> message_counts(3);
  std::vector<Address> addresses;
  for (int& count : message_counts) {
    const auto accept_stream = [&count](ServerCall& /*call*/) -> StreamHandler {
      return {[&count](StreamMessage& /*message*/) -> Task<> {
                ++count;
                co_return;
              },
              0};
    };
    const auto start_service = [accept_stream](Server& server, Client& /*client*/) {
      register_stream(server, kStream, accept_stream);
      return nullptr;
    };
    addresses.push_back(simulation.add_service(start_service, {.service_name = "log"}).get_address());
  }
  const Session session =
      simulation.add_client({.log = discard_log})
          .get_endpoint()
          .open_session(ServerName(addresses),
                        {.service_name = "log", .balancing_policy = BalancingPolicy::kFewestOutstanding});
  const StreamWriter writer = sync_wait(open_stream(session, kStream));
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(writer.try_write(as_bytes("a")));
    simulation.run_for(1s);
  }
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_EQ(message_counts, (std::vector{30, 0, 0}));
}

}  // namespace
}  // namespace crpc::stream_test
