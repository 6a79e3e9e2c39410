// See journal/fair-admission.md.

#include "replication/service/apply_speed.h"
#include "unit/replication/service/busy_log_thread_fixture.h"

namespace crpc::replication::test {
namespace {

using FairAdmissionTest = BusyLogThreadFixture;

// The backups apply each command after the primary, and acknowledge nothing meanwhile.
TEST_F(FairAdmissionTest, LongCommandsBelowTheCapacitySucceed) {
  start_shard();
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 100; ++count) {
    start_operation(session, kAppendMethod, 100ms, counts);
    simulation.run_for(125ms);
  }
  simulation.run_for(1s);
  EXPECT_EQ(counts->success_count, 100);
}

TEST_F(FairAdmissionTest, CheapCallsSucceedBesideAnOverloadOfSlowOperations) {
  start_shard();
  std::vector<Session> sessions(20);
  for (Session& each : sessions) each = open_client_session();
  for (const MethodId slow_method : {kListMethod, kAppendMethod}) {
    const auto slow_counts = std::make_shared<CallCounts>();
    const auto cheap_counts = std::make_shared<CallCounts>();
    // The log thread can run 200 of the 600 slow operations in this time.
    for (std::size_t index = 0; index < 2400; ++index) {
      if (index % 4 == 0)
        start_operation(sessions[index / 4 % sessions.size()], slow_method, 10ms, slow_counts);
      start_operation(session, index % 2 == 0 ? kListMethod : kAppendMethod, 0us, cheap_counts);
      simulation.run_for(833us);
    }
    EXPECT_GT(slow_counts->success_count, 180);
    simulation.run_for(2s);
    EXPECT_EQ(slow_counts->unknown_count, 0);
    EXPECT_EQ(cheap_counts->success_count, 2400);
  }
}

TEST_F(FairAdmissionTest, LongCommandsAmongCheapCallsEnterTheLogAtTheirOwnCost) {
  start_shard();
  const Session slow_session = open_client_session();
  const auto slow_counts = std::make_shared<CallCounts>();
  const auto cheap_counts = std::make_shared<CallCounts>();
  // The log thread can run 100 of the 300 commands in this time.
  for (int index = 0; index < 5100; ++index) {
    if (index % 17 == 0) start_operation(slow_session, kAppendMethod, 100ms, slow_counts);
    start_operation(session, index % 2 == 0 ? kListMethod : kAppendMethod, 0us, cheap_counts);
    simulation.run_for(2ms);
  }
  simulation.run_for(1s);
  EXPECT_GT(slow_counts->success_count, 85);
  EXPECT_LT(cheap_counts->unknown_count, 51);
}

TEST_F(FairAdmissionTest, WaitingCommandsAreAppliedOnceAcrossAHandover) {
  constexpr int kCommandCount = 300;
  start_shard();
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 10; ++count) ASSERT_EQ(append_item("500"), "");
  for (int count = 0; count < kCommandCount; ++count) start_operation(session, kAppendMethod, 500us, counts);
  simulation.run_for(20ms);
  ASSERT_LT(counts->success_count, kCommandCount / 2);
  get_replica(0).start_drain();
  simulation.run_for(1s);
  ASSERT_EQ(get_replica(1).get_status().epoch, 2);
  EXPECT_EQ(counts->success_count, kCommandCount);
  EXPECT_EQ(get_replica(1).get_statistics().commands_applied, kCommandCount + 10);
}

TEST_F(FairAdmissionTest, NewPrimaryRefusesTheExcessOfItsFirstBurst) {
  start_shard();
  for (int count = 0; count < 15; ++count) ASSERT_EQ(append_item("20000"), "");
  simulation.run_for(100ms);
  transfer_primary(1);
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 200; ++count) start_operation(session, kAppendMethod, 20ms, counts);
  simulation.run_for(1s);
  EXPECT_GT(counts->success_count, 0);
  EXPECT_EQ(counts->success_count + counts->failure_count, 200);
  EXPECT_EQ(counts->unknown_count, 0);
}

/// Connections with short commands keep the log thread busy.
class SaturatedLogThreadTest : public BusyLogThreadFixture {
 protected:
  void start_load(int connection_count, int depth) {
    start_shard();
    session_without_load = open_client_session();
    sessions.resize(static_cast<std::size_t>(connection_count));
    for (Session& each : sessions) each = open_client_session();
    for (const Session& each : sessions) {
      for (int count = 0; count < depth; ++count) start_command_loop(each, load_counts);
    }
    simulation.run_for(1500ms);
  }
  /// Returns how many of `call_count` calls succeed, which start 100 ms apart.
  int count_successes(const Session& target, int call_count, Duration duration, Duration timeout = 1s) {
    const auto counts = std::make_shared<CallCounts>();
    for (int count = 0; count < call_count; ++count) {
      start_operation(target, kAppendMethod, duration, counts, timeout);
      simulation.run_for(100ms);
    }
    EXPECT_TRUE(
        simulation.run_until([&] { return counts->success_count + counts->failure_count == call_count; }));
    return counts->success_count;
  }

  std::vector<Session> sessions;
  Session session_without_load;
  const std::shared_ptr<CallCounts> load_counts = std::make_shared<CallCounts>();
};

TEST_F(SaturatedLogThreadTest, NewConnectionIsServedAfterASlowFirstCallOfAnother) {
  start_load(32, 2);
  ASSERT_EQ(count_successes(session_without_load, 1, 50ms), 1);
  EXPECT_EQ(count_successes(open_client_session(), 10, 0us), 10);
  EXPECT_EQ(load_counts->failure_count, 0);
}

TEST_F(SaturatedLogThreadTest, ConnectionIsServedAfterOneSlowCall) {
  start_load(48, 1);
  ASSERT_EQ(count_successes(session_without_load, 5, 500us), 5);
  ASSERT_EQ(count_successes(session_without_load, 1, 35ms), 1);
  EXPECT_EQ(count_successes(session_without_load, 20, 500us), 20);
}

TEST_F(SaturatedLogThreadTest, SlowFirstCallsOfOthersStopRefusingANewConnection) {
  start_load(32, 24);
  const Session new_session = open_client_session();
  for (const Session& each : {session_without_load, open_client_session()})
    ASSERT_EQ(count_successes(each, 1, 50ms, 10s), 1);
  simulation.run_for(2s);
  EXPECT_EQ(count_successes(new_session, 10, 0us), 10);
}

TEST_F(SaturatedLogThreadTest, SlowCallsOfAConnectionStopRefusingItsCallsWithShortTimeouts) {
  start_load(8, 4);
  ASSERT_EQ(count_successes(session_without_load, 2, 100ms, 10s), 2);
  count_successes(session_without_load, 20, 0us, 100ms);
  EXPECT_EQ(count_successes(session_without_load, 10, 0us, 100ms), 10);
}

TEST_F(SaturatedLogThreadTest, SlowConnectionGetsAtMostAnEighthOfTheTimeBeyondItsShare) {
  // With fewer calls, the other connections would not always have one outside the log.
  start_load(32, 24);
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 100; ++count)
    start_operation(session_without_load, kAppendMethod, 10ms, counts, 60s);
  simulation.run_for(2s);
  EXPECT_GE(counts->success_count, 200 / 33);
  EXPECT_LE(counts->success_count, 200 / 33 + 200 / 8 + 1);
}

// Each call waits for the window, in which the initial 32 slots carry a third of this rate.
TEST_F(SaturatedLogThreadTest, SessionWithCheapCallsAddsSlotsBesideABatchClient) {
  start_load(1, 2000);
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 40'000; ++count) {
    start_operation(session_without_load, kAppendMethod, 0us, counts);
    if (count % 10 == 0) simulation.run_for(500us);
  }
  simulation.run_for(100ms);
  EXPECT_EQ(counts->success_count, 40'000);
}

TEST_F(FairAdmissionTest, ClientsAreServedDuringABurstOfSlowSubmittedCommands) {
  start_shard();
  const auto submitted_counts = submit_commands(150, 20ms);
  const auto counts = std::make_shared<CallCounts>();
  for (int count = 0; count < 1000; ++count) {
    start_operation(session, count % 2 == 0 ? kListMethod : kAppendMethod, 0us, counts);
    simulation.run_for(2ms);
  }
  EXPECT_GT(submitted_counts->success_count, 90);
  simulation.run_for(2s);
  EXPECT_EQ(submitted_counts->success_count, 150);
  EXPECT_EQ(counts->success_count, 1000);
}

TEST(CallRateMeterTest, OnlyLastingSlownessEndsAHighRate) {
  detail::CallRateMeter meter;
  TimePoint time(1h);
  const auto run_groups = [&](int group_count, std::size_t call_count, Duration pause, Duration duration) {
    for (int count = 0; count < group_count; ++count) {
      time += pause + duration;
      meter.record_group(call_count, time - duration, time);
    }
    return meter.is_rate_high();
  };
  EXPECT_FALSE(run_groups(1000, 100, 1ms, 10us));
  EXPECT_TRUE(run_groups(1000, 200, 100us, 10us));
  // A stall of the log thread, and one of the backups.
  EXPECT_TRUE(run_groups(1, 200, 100us, 1s));
  EXPECT_TRUE(run_groups(1, 200, 1s, 10us));
  EXPECT_TRUE(run_groups(1000, 200, 100us, 10us));
  EXPECT_FALSE(run_groups(15, 200, 0us, 10ms));
}

}  // namespace
}  // namespace crpc::replication::test
