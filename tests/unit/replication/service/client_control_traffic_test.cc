// The requests that a client makes for a takeover must harm neither its own thread nor the shard.

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

class ClientControlTrafficTest : public ShardLoadFixture {
 protected:
  /// Stops the earlier load, and spreads `calls_per_second` over `count` new connections.
  void restart_load(int count, double calls_per_second) {
    for (crpc::testing::CallStream& stream : streams) stream.stop_calls();
    for (int index = 0; index < count; ++index) {
      start_commands(*client, calls_per_second / count, {.connection_index = ++connection_count});
      simulation.run_for(20ms);
    }
  }

  /// Pauses the primary for 100 ms, and returns the goodput of the next 1.5 s.
  double measure_goodput_after_pause() {
    crpc::testing::Node& primary = get_node(wait_for_primary());
    primary.pause();
    simulation.run_for(100ms);
    primary.resume();
    return measure_goodput(1500ms);
  }

  /// Kills the primary while each of `client_count` clients awaits a result that needs 0.5 s of a replica's
  /// link. Returns the epoch 4 s later.
  Epoch measure_epoch_after_takeover(std::size_t client_count) {
    options.hardware.egress_bits_per_second = 16e6;
    result_bytes = 1'000'000;
    start_shard();
    for (std::size_t index = 0; index < client_count; ++index) {
      crpc::testing::Node& node = simulation.add_client();
      const Session target = open_shard(node);
      EXPECT_EQ(call_method(target, kListMethod), "");
      sessions.emplace_back(&node, target);
    }
    for (const auto& [node, target] : sessions) {
      simulation.partition_one_way(get_node(0), *node);
      start_call(target, kAppendMethod, "", {.timeout = 40s});
    }
    simulation.run_for(50ms);
    EXPECT_EQ(get_state(1).items.size(), client_count);
    get_node(0).crash();
    simulation.run_for(4s);
    return get_replica(wait_for_primary()).get_status().epoch;
  }

  std::vector<std::pair<crpc::testing::Node*, Session>> sessions;
};

// The calls use a fifth of the client's thread.
TEST_F(ClientControlTrafficTest, ThreadWithManyConnectionsRecoversFromAPauseOfThePrimary) {
  client_options.hardware = {.cpu_per_datagram = 500us, .cpu_per_sent_datagram = 500us};
  start_shard();
  restart_load(10, 200);
  ASSERT_GT(measure_goodput_after_pause(), 160);
  ASSERT_EQ(count_failures(), 0U);
  restart_load(400, 200);
  ASSERT_GT(measure_goodput(1s), 160);
  ASSERT_EQ(count_failures(), 0U);
  const double goodput = measure_goodput_after_pause();
  EXPECT_GT(goodput, 160);
}

TEST_F(ClientControlTrafficTest, ShortResolutionsCauseNoHandover) {
  EXPECT_EQ(measure_epoch_after_takeover(2), 2U);
}

TEST_F(ClientControlTrafficTest, LongResolutionsCauseNoHandover) {
  EXPECT_EQ(measure_epoch_after_takeover(10), 2U) << log_text;
}

}  // namespace
}  // namespace crpc::replication::test
