#pragma once

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

/// Replica 0 is the first primary. A command changes no state unless its input starts with "store", and takes
/// `apply_times` unless it is "cheap".
class ReplicaLagFixture : public ShardFixture {
 protected:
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
