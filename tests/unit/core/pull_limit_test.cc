#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using PullLimitTest = SimulationTest;

TEST_F(PullLimitTest, SlowServerDoesNotDelayTheResponsesOfAFastOne) {
  simulation.set_send_filter({});
  start_nodes({}, {.hardware = {.receive_queue_bytes = 212'992}});
  testing::Node& slow_server = add_server();
  simulation.set_link(slow_server, *client, {.latency = 60ms});
  const Buffer response = Buffer::copy_from(as_bytes(make_payload(1 << 20)));
  for (testing::Node* node : {server, &slow_server})
    node->get_endpoint().register_method(kCustom, [response](ServerCall call) { call.respond(response); });
  const Session fast_session = std::exchange(session, client->open_session(slow_server));
  for (int count = 0; count < 64; ++count) submit_call(kCustom, "", {.timeout = 60s});
  simulation.run_for(1s);

  session = fast_session;
  // The slow connection may already hold the whole limit, for one of its round trips.
  EXPECT_TRUE(run_call(kCustom, "", {.timeout = 150ms}).is_ok());
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(100ms);
    EXPECT_TRUE(run_call(kCustom, "", {.timeout = 10ms}).is_ok());
  }
  ASSERT_THAT(calls[63].completions, IsEmpty());
  simulation.run_for(20s);
  for (std::size_t index = 0; index < 64; ++index) EXPECT_TRUE(calls[index].completions.at(0).is_ok());
}

// The buffer has the kernel's default size, and holds a tenth of a round trip at 1 GB/s.
TEST_F(PullLimitTest, SmallReceiveBufferDoesNotLimitALongPathToOneBufferPerRoundTrip) {
  simulation.set_send_filter({});
  simulation.set_default_link({.latency = 1ms});
  start_nodes({}, {.hardware = {.receive_queue_bytes = 212'992, .cpu_per_datagram = 1us}});
  const Buffer response = Buffer::copy_from(as_bytes(make_payload(1 << 20)));
  server->get_endpoint().register_method(kCustom, [response](ServerCall call) { call.respond(response); });
  for (int count = 0; count < 32; ++count) submit_call(kCustom, "", {.timeout = 200ms});
  simulation.run_for(200ms);
  for (const auto& call : calls) EXPECT_TRUE(call.completions.at(0).is_ok());
  EXPECT_EQ(simulation.get_statistics().receive_queue_drops, 0U);
}

}  // namespace
}  // namespace crpc::test
