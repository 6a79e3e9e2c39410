#pragma once

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {

/// A shard on hosts that withhold the CPU.
class StallingHostFixture : public ShardLoadFixture {
 protected:
  /// A host alternately runs for an exponentially distributed time, and stalls for a log-uniform one.
  struct StallOptions {
    Duration mean_run_time{};
    Duration min_stall{};
    Duration max_stall{};
  };
  static constexpr StallOptions kIdleSlowHost{400ms, 5ms, 60ms};
  /// It loses about 45% of its time.
  static constexpr StallOptions kSaturatedSlowHost{100ms, 10ms, 300ms};
  /// It loses about half of its time.
  static constexpr StallOptions kPreemptedHost{12ms, 4ms, 25ms};
  /// It loses about 80% of its time.
  static constexpr StallOptions kStarvedHost{40ms, 80ms, 250ms};

  void start_fleet_shard() {
    simulation.set_default_link({.latency = 1ms, .faults = {.loss = 0.01}});
    start_shard();
    for (std::size_t index = 0; index < kReplicaCount; ++index) schedule_stall(index);
  }
  void start_clients(int client_count, double calls_per_second) {
    for (int index = 0; index < client_count; ++index) {
      crpc::testing::Node& node = simulation.add_client();
      const crpc::testing::CallShape shape{
          .response_bytes = 0, .options = {.timeout = 5s}, .method = kAppendMethod};
      streams.emplace_back(simulation, open_shard(node), shape)
          .start_open_loop(node, calls_per_second / client_count, random);
    }
  }
  /// Gives replica 0 a round trip of 56 ms to the others, and a client that reaches only it.
  void start_distant_primary() {
    start_shard();
    start_commands(*client, 200);
    simulation.run_for(600ms);
    for (const std::size_t index : {1, 2}) {
      simulation.partition_nodes(*client, get_node(index));
      simulation.set_link(get_node(index), get_node(0), {.latency = 28ms});
      simulation.set_link(get_node(0), get_node(index), {.latency = 28ms});
    }
  }

  void pause_replica(std::size_t index, Duration duration) {
    get_node(index).pause();
    simulation.run_for(duration);
    get_node(index).resume();
  }
  /// Afterwards no stall of replica 0 causes a takeover.
  void raise_election_timeout() {
    for (int count = 0; count < 3; ++count) {
      simulation.run_for(200ms);
      pause_replica(0, 38ms);
    }
  }
  Epoch get_epoch() { return cluster->get_records().front().epoch; }
  /// Returns how long a command takes right after a crash of the primary.
  Duration measure_crash_gap() {
    const TimePoint crash_time = simulation.get_time();
    get_node(wait_for_primary()).crash();
    EXPECT_EQ(append_item("x"), "");
    return simulation.get_time() - crash_time;
  }

  std::array<StallOptions, kReplicaCount> stalls{};

 private:
  void schedule_stall(std::size_t index) {
    const StallOptions stall = stalls.at(index);
    if (stall.max_stall == 0s)
      return simulation.schedule_task(100ms, [this, index] { schedule_stall(index); });
    const auto run_time = stall.mean_run_time * std::exponential_distribution<>()(random);
    const auto stall_time = stall.min_stall * std::pow(1.0 * stall.max_stall / stall.min_stall,
                                                       std::uniform_real_distribution<>()(random));
    simulation.schedule_task(std::chrono::round<Duration>(run_time), [=, this] { get_node(index).pause(); });
    simulation.schedule_task(std::chrono::round<Duration>(run_time + stall_time), [this, index] {
      get_node(index).resume();
      schedule_stall(index);
    });
  }
};

}  // namespace crpc::replication::test
