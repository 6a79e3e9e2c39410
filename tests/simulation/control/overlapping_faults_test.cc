// Restarts, pauses and partitions that overlap leave no effect behind.

#include <random>
#include <set>

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// Three clients with 100 light connections each, to a server with two threads.
class OverlappingFaults : public ControlTest, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kConnectionsPerClient = 100;
  static constexpr Duration kCallInterval = 100ms;

  OverlappingFaults() {
    simulation.set_default_link({.latency = 100us, .faults = kStandardLoss});
    start_inline_server(0s, {.thread_count = 2, .hardware = kKernelCosts});
    for (int count = 0; count < 3; ++count) {
      Node& client = *clients.emplace_back(&simulation.add_client());
      for (std::uint32_t index = 0; index < kConnectionsPerClient; ++index) {
        workload.add_stream(client.open_session(*server, {.connection_index = index}), {})
            .start_bursts(client.get_endpoint(), 1, kCallInterval);
        simulation.run_for(kCallInterval / (3 * kConnectionsPerClient));
      }
    }
    simulation.run_for(500ms);
  }

  /// Starts or ends a random fault every few hundred milliseconds, and then ends them all.
  void run_faults() {
    std::mt19937_64 random(GetParam());
    std::set<Node*> paused_nodes;
    for (int count = 0; count < 20; ++count) {
      Node* const client = clients[random() % clients.size()];
      const std::uint64_t action = random() % 6;
      if (action == 0) {
        paused_nodes.erase(server);
        server->restart();
      } else if (action == 1) {
        simulation.heal_partitions();
      } else if (action == 2) {
        simulation.partition_nodes(*client, *server);
      } else if (Node* const node = action == 3 ? server : client; paused_nodes.insert(node).second) {
        node->pause();
      } else {
        paused_nodes.erase(node);
        node->resume();
      }
      simulation.run_for(random() % 700 * 1ms);
    }
    simulation.heal_partitions();
    for (Node* node : paused_nodes) node->resume();
  }
};

// An endpoint with 100 silent connections probes each about every 100 ms.
TEST_P(OverlappingFaults, EveryConnectionSucceedsAgainPromptly) {
  run_faults();
  workload.measure_interval(0s, 0s);
  const TimePoint start_time = simulation.get_time();
  const auto has_success = [](const CallStream& stream) { return stream.ok_count > 0; };
  while (!std::ranges::all_of(workload.streams, has_success) && simulation.get_time() < start_time + 10s)
    simulation.run_for(10ms);
  EXPECT_LT(record_value("recovery_ms", (simulation.get_time() - start_time) / 1.0ms), 500);
}

INSTANTIATE_TEST_SUITE_P(Schedules, OverlappingFaults, ::testing::Values(10, 24, 27));

}  // namespace
}  // namespace crpc::testing
