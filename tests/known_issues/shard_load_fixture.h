#pragma once

#include "simulation/control/workload.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

/// A base class, so that the streams outlive the simulation.
struct CallStreamOwner {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the load is reproducible.
  std::deque<crpc::testing::CallStream> streams;
};

/// A shard under open loops of commands with the default options.
class ShardLoadFixture : public CallStreamOwner, public ShardFixture {
 protected:
  ShardLoadFixture() {
    configure_replica = [this](ListReplica& application) {
      application.machine.command_hook = [this, &application](Operation& command) {
        application.machine.items.emplace_back();
        command.set_result(as_bytes(std::string(result_bytes, 'x')));
        return true;
      };
    };
  }

  Session open_shard(crpc::testing::Node& node, const SessionOptions& session_options = {}) {
    return ShardedSession(node.get_endpoint(), cluster->get_seeds(), "list",
                          {.session = session_options, .shard_count = 1})
        .get_shard(0);
  }
  /// Opens a session on `node`, and makes `calls_per_second` on it.
  void start_commands(crpc::testing::Node& node, double calls_per_second,
                      const SessionOptions& session_options = {}) {
    streams
        .emplace_back(simulation, open_shard(node, session_options),
                      crpc::testing::CallShape{.response_bytes = result_bytes, .method = kAppendMethod})
        .start_open_loop(node, calls_per_second, random);
  }

  /// Runs for `duration`, and returns the successful calls per second.
  double measure_goodput(Duration duration) {
    for (crpc::testing::CallStream& stream : streams) stream.reset_results();
    simulation.run_for(duration);
    std::uint64_t ok_count = 0;
    for (const crpc::testing::CallStream& stream : streams) ok_count += stream.ok_count;
    return static_cast<double>(ok_count) / (duration / 1.0s);
  }
  /// Covers the latest measure_goodput.
  std::uint64_t count_failures() const {
    std::uint64_t failure_count = 0;
    for (const crpc::testing::CallStream& stream : streams) failure_count += stream.failure_count;
    return failure_count;
  }

  std::uint32_t result_bytes = 0;
};

}  // namespace crpc::replication::test
