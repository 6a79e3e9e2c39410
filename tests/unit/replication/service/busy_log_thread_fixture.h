#pragma once

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

struct CallCounts {
  void record_result(const CallResult& result) {
    ++(result.is_ok() ? success_count : failure_count);
    unknown_count += result.execution == Execution::kUnknown;
  }

  int success_count = 0;
  int failure_count = 0;
  int unknown_count = 0;
};

class BusyLogThreadFixture : public ShardFixture {
 protected:
  /// The input of an operation is its duration in microseconds.
  BusyLogThreadFixture() {
    configure_replica = [this](ListReplica& application) {
      application.machine.command_hook = application.machine.query_hook = [this](Operation& operation) {
        consume_log_thread_time(std::stoi(std::string(as_text(operation.get_input()))) * 1us);
        return true;
      };
    };
  }

  /// Returns a connected session of a new client node.
  Session open_client_session() {
    Session new_session = ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list",
                                         {.shard_count = 1})
                              .get_shard(0);
    EXPECT_EQ(call_method(new_session, kAppendMethod, "0"), "");
    return new_session;
  }
  static void start_operation(const Session& target, MethodId method, Duration duration,
                              const std::shared_ptr<CallCounts>& counts, Duration timeout = 1s) {
    target.call(method, as_bytes(std::to_string(duration / 1us)), {.timeout = timeout},
                [counts](const CallResult& result) { counts->record_result(result); });
  }
  /// Keeps one command of 500 us with a timeout of 10 s outstanding, until a call fails.
  static void start_command_loop(const Session& target, const std::shared_ptr<CallCounts>& counts) {
    target.call(kAppendMethod, as_bytes("500"), {.timeout = 10s}, [target, counts](const CallResult& result) {
      counts->record_result(result);
      if (result.is_ok()) start_command_loop(target, counts);
    });
  }
  std::shared_ptr<CallCounts> submit_commands(int command_count, Duration duration) {
    auto counts = std::make_shared<CallCounts>();
    for (int index = 0; index < command_count; ++index) {
      get_replica(0).submit_command(kAppendMethod, as_bytes(std::to_string(duration / 1us)),
                                    [counts](const CallResult& result) { counts->record_result(result); });
    }
    return counts;
  }
};

}  // namespace crpc::replication::test
