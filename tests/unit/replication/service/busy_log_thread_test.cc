#include "unit/replication/service/busy_log_thread_fixture.h"

namespace crpc::replication::test {
namespace {

using BusyLogThreadTest = BusyLogThreadFixture;

// See journal/bugs/long-command-resets-all-connections.md.
TEST_F(BusyLogThreadTest, LongCommandKeepsTheConnectionsOfOtherClients) {
  start_shard();
  std::vector<Session> sessions(20);
  for (Session& each : sessions) each = open_client_session();
  const auto count_resolved_calls = [&](MethodId long_method) {
    const auto counts = std::make_shared<CallCounts>();
    for (std::size_t index = 0; index < 1000; ++index) {
      if (index % 500 == 0) start_operation(session, long_method, 150ms, counts);
      start_operation(sessions[index % sessions.size()], kAppendMethod, 0us, counts);
      simulation.run_for(1ms);
    }
    simulation.run_for(100ms);
    EXPECT_EQ(counts->success_count, 1002);
    return get_replica(0).get_statistics().calls_resolved;
  };
  ASSERT_EQ(count_resolved_calls(kListMethod), 0);
  const std::uint64_t resolved_count = count_resolved_calls(kAppendMethod);
  ASSERT_EQ(get_replica(1).get_status().epoch, 1);
  RecordProperty("resolved_count", static_cast<int>(resolved_count));
  EXPECT_EQ(resolved_count, 0);
}

// The same cause: the first entries contain 64 commands.
TEST_F(BusyLogThreadTest, ColdBurstOfSlowSubmittedCommandsSucceeds) {
  constexpr int kCommandCount = 3000;
  start_shard();
  const auto run_burst = [&] {
    const std::shared_ptr<CallCounts> counts = submit_commands(kCommandCount, 1ms);
    simulation.run_for(5s);
    EXPECT_EQ(counts->success_count + counts->failure_count, kCommandCount);
    return counts->success_count;
  };
  const int success_count = run_burst();
  RecordProperty("success_count", success_count);
  ASSERT_EQ(get_replica(1).get_status().epoch, 1);
  // The first burst has shown the cost of these commands.
  ASSERT_EQ(run_burst(), kCommandCount);
  EXPECT_EQ(success_count, kCommandCount);
}

}  // namespace
}  // namespace crpc::replication::test
