#pragma once

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

/// Replica 0 is the first primary. A command changes no state unless its input starts with "store", and takes
/// `apply_times` unless it is "cheap".
class ReplicaLagFixture : public ShardFixture {
 protected:
  /// Commands of 1 ms at this interval use 80% of a log thread.
  static constexpr Duration kHighLoadInterval = 1250us;

  ReplicaLagFixture() {
    configure_replica = [this](ListReplica& application) {
      application.machine.command_hook = [this, &application](Operation& command) {
        if (as_text(command.get_input()).starts_with("store")) return false;
        if (as_text(command.get_input()) == "cheap") return true;
        for (std::size_t index = 0; index < kReplicaCount; ++index) {
          if (get_machine(index).find_replica() == &application.replica)
            get_node(index).consume_cpu_time(apply_times.at(index), 1);
        }
        return true;
      };
    };
  }

  /// Starts one command per `interval`, and records `longest_gap`.
  void run_load(Duration duration, Duration interval, std::size_t input_bytes = 8) {
    const std::string input(input_bytes, 'x');
    for (Duration time{}; time < duration; time += interval) {
      session.call(kAppendMethod, as_bytes(input), {.timeout = 1s},
                   [results = results](const CallResult& result) {
                     if (result.is_ok()) {
                       results->gap = {};
                     } else {
                       ++results->failure_count;
                     }
                   });
      simulation.run_for(interval);
      results->gap += interval;
      longest_gap = std::max(longest_gap, results->gap);
    }
  }
  /// Returns whether `condition` became true.
  bool run_load_until(const std::function<bool()>& condition, Duration timeout,
                      Duration interval = kHighLoadInterval) {
    for (Duration time{}; time < timeout && !condition(); time += 10 * interval)
      run_load(10 * interval, interval);
    return condition();
  }
  /// The copy takes over 4 s, during which its source and its recipient apply nothing.
  void start_slow_rebuild() {
    apply_times.fill(1ms);
    start_shard();
    for (int count = 1; count <= 16; ++count)
      ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
    get_node(2).set_ingress_rate(30e6);
    get_node(2).restart();
    run_load(1s, kHighLoadInterval);
  }
  std::int64_t get_longest_gap_ms() const { return longest_gap / 1ms; }
  std::uint64_t count_checkpoints(std::size_t index) {
    return get_replica(index).get_statistics().checkpoints_written;
  }
  std::uint64_t count_commands(std::size_t index) {
    return get_replica(index).get_statistics().commands_applied;
  }

  /// Of run_load.
  struct LoadResults {
    /// The time since the last successful call.
    Duration gap{};
    std::uint64_t failure_count = 0;
  };

  /// The time that each replica needs for a command.
  std::array<Duration, kReplicaCount> apply_times{};
  /// Callbacks can outlive the fixture's members.
  std::shared_ptr<LoadResults> results = std::make_shared<LoadResults>();
  Duration longest_gap{};
};

}  // namespace crpc::replication::test
