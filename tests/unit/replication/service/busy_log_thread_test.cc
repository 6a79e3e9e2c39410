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

// See journal/bugs/expired-queries-block-the-shard.md.
TEST_F(BusyLogThreadTest, QueriesDoNotRunAfterTheirDeadline) {
  start_shard();
  std::vector<Session> sessions(20);
  for (Session& each : sessions) each = open_client_session();
  const auto counts = std::make_shared<CallCounts>();
  for (std::size_t index = 0; index < 200; ++index)
    start_operation(sessions[index % sessions.size()], kListMethod, 20ms, counts);
  simulation.run_for(5s);
  const std::uint64_t query_count = get_replica(0).get_statistics().queries_run;
  ASSERT_GT(query_count, 0);
  ASSERT_EQ(get_replica(1).get_status().epoch, 1);
  RecordProperty("query_count", static_cast<int>(query_count));
  // Only 50 queries can start within the default timeout of 1 s.
  EXPECT_LE(query_count, 100);
}

TEST_F(BusyLogThreadTest, OverloadWithCheapAndSlowOperationsIsRefusedEarly) {
  start_shard();
  std::vector<Session> sessions(10);
  for (Session& each : sessions) each = open_client_session();
  for (int count = 0; count < 10; ++count) ASSERT_EQ(call_method(session, kListMethod, "10000"), "");
  // The log thread can run 400 of the 1,200 queries.
  const auto count_unknown_queries = [&](bool has_commands) {
    const auto query_counts = std::make_shared<CallCounts>();
    const auto command_counts = std::make_shared<CallCounts>();
    for (std::size_t index = 0; index < 12'000; ++index) {
      if (index % 10 == 0) start_operation(sessions[index / 10 % 10], kListMethod, 10ms, query_counts);
      if (has_commands) start_operation(session, kAppendMethod, 0us, command_counts);
      simulation.run_for(333us);
    }
    simulation.run_for(1s);
    return query_counts->unknown_count;
  };
  ASSERT_EQ(count_unknown_queries(false), 0);
  const int unknown_count = count_unknown_queries(true);
  ASSERT_EQ(get_replica(1).get_status().epoch, 1);
  RecordProperty("unknown_count", unknown_count);
  EXPECT_LE(unknown_count, 12);
}

// See journal/bugs/large-results-cause-takeovers.md.
TEST_F(BusyLogThreadTest, BurstOfLargeQueryResultsCausesNoTakeover) {
  constexpr MethodId kLargeQueryMethod = 3;
  constexpr int kQueryCount = 48;
  // Virtual time has no cost for memory. This is the measured time to fill 4 MiB of new pages; the results
  // are smaller to keep the test fast.
  constexpr Duration kCopyTime = 4ms;
  configure_replica = [&](ListReplica& application) {
    application.machine.command_hook = [](Operation&) { return true; };
    application.machine.query_hook = [&](Operation& query) {
      consume_log_thread_time(kCopyTime);
      std::ranges::fill(query.allocate_result(512 << 10), std::byte{1});
      return true;
    };
    const auto copy_result = [&](ByteView, ByteView result, Responder& responder) {
      for (std::size_t index = 0; index < kReplicaCount; ++index) {
        if (Endpoint::get_current() == &get_node(index).get_endpoint(0))
          get_node(index).consume_cpu_time(kCopyTime, 0);
      }
      responder.respond(result);
    };
    application.replica.register_query(kLargeQueryMethod, {.respond = copy_result});
  };
  start_shard();
  std::vector<Session> sessions(4);
  for (Session& each : sessions) each = open_client_session();
  for (int index = 0; index < kQueryCount; ++index)
    ASSERT_TRUE(session.call_blocking(kLargeQueryMethod, ByteView()).is_ok());
  // Cheap commands allow large groups again.
  for (int index = 0; index < 100; ++index) ASSERT_EQ(append_item("0"), "");
  ASSERT_EQ(get_replica(1).get_status().epoch, 1);

  const auto counts = std::make_shared<CallCounts>();
  for (std::size_t index = 0; index < kQueryCount; ++index)
    start_operation(sessions[index % sessions.size()], kLargeQueryMethod, 0us, counts);
  simulation.run_for(1s);
  const std::uint64_t epoch = get_replica(1).get_status().epoch;
  RecordProperty("epoch", static_cast<int>(epoch));
  EXPECT_EQ(epoch, 1);
}

// See journal/bugs/one-batch-client-starves-the-shard.md.
TEST_F(BusyLogThreadTest, ClientWithALongTimeoutDoesNotStarveAnother) {
  start_shard();
  const Session batch_session = open_client_session();
  const auto batch_counts = std::make_shared<CallCounts>();
  const auto count_successful_calls = [&](int added_loop_count) {
    for (int index = 0; index < added_loop_count; ++index) start_command_loop(batch_session, batch_counts);
    simulation.run_for(3s);
    const auto counts = std::make_shared<CallCounts>();
    for (int index = 0; index < 100; ++index) {
      start_operation(session, kAppendMethod, 500us, counts);
      simulation.run_for(5ms);
    }
    simulation.run_for(1s);
    return counts->success_count;
  };
  ASSERT_EQ(count_successful_calls(32), 100);
  const int success_count = count_successful_calls(2000);
  ASSERT_EQ(batch_counts->failure_count, 0);
  RecordProperty("success_count", success_count);
  EXPECT_GT(success_count, 50);
}

// See journal/bugs/submitted-commands-have-no-limit.md.
TEST_F(BusyLogThreadTest, SubmittedCommandsStayWithinTheMemoryLimit) {
  constexpr std::size_t kMemoryLimitBytes = 4 << 20;
  constexpr std::size_t kInputBytes = 8 << 10;
  constexpr std::size_t kCommandCount = 4000;
  options.replica.server.limits.max_server_memory_bytes = kMemoryLimitBytes;
  start_shard();
  const auto counts = std::make_shared<CallCounts>();
  std::string input = "200";
  input.resize(kInputBytes, ' ');
  for (std::size_t index = 0; index < kCommandCount; ++index) {
    get_replica(0).submit_command(kAppendMethod, as_bytes(input),
                                  [counts](const CallResult& result) { counts->record_result(result); });
  }
  simulation.run_for(50ms);
  ASSERT_GT(counts->success_count, 0);
  const std::size_t queued_bytes =
      (kCommandCount - static_cast<std::size_t>(counts->success_count + counts->failure_count)) * kInputBytes;
  RecordProperty("queued_bytes", static_cast<int>(queued_bytes));
  EXPECT_LE(queued_bytes, kMemoryLimitBytes);
  simulation.run_for(1s);
  EXPECT_EQ(counts->success_count + counts->failure_count, kCommandCount);
  EXPECT_EQ(counts->unknown_count, 0);
  EXPECT_EQ(get_replica(0).get_statistics().commands_applied, counts->success_count);
  // The finished commands no longer count.
  const std::shared_ptr<CallCounts> later_counts = submit_commands(1000, 0us);
  simulation.run_for(100ms);
  EXPECT_EQ(later_counts->success_count, 1000);
}

}  // namespace
}  // namespace crpc::replication::test
