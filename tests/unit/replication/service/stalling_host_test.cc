// Shards on hosts that withhold the CPU. See journal/adaptive-election-timeout.md.

#include "unit/replication/service/stalling_host_fixture.h"

namespace crpc::replication::test {
namespace {

using StallingHostTest = StallingHostFixture;

class StallingHostSeedTest : public StallingHostFixture, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  StallingHostSeedTest() { random.seed(options.seed = GetParam()); }
};

TEST_P(StallingHostSeedTest, StepFromIdleToSaturationCausesNoTakeover) {
  start_fleet_shard();
  stalls.fill(kIdleSlowHost);
  simulation.run_for(5s);
  const Epoch idle_epoch = get_epoch();
  stalls.fill(kSaturatedSlowHost);
  start_clients(10, 300);
  EXPECT_GT(measure_goodput(10s), 250);
  RecordProperty("idle_takeovers", static_cast<int>(idle_epoch - 1));
  RecordProperty("takeovers", static_cast<int>(get_epoch() - idle_epoch));
  EXPECT_EQ(get_epoch(), idle_epoch) << log_text;
  EXPECT_EQ(count_failures(), 0U);
}

TEST_P(StallingHostSeedTest, StallsWithoutAWarningCauseAtMostTwoTakeovers) {
  start_fleet_shard();
  start_clients(10, 300);
  simulation.run_for(500ms);
  stalls.fill(kSaturatedSlowHost);
  EXPECT_GT(measure_goodput(10s), 250);
  RecordProperty("takeovers", static_cast<int>(get_epoch() - 1));
  EXPECT_LE(get_epoch(), 3U) << log_text;
  EXPECT_EQ(count_failures(), 0U);
}

TEST_P(StallingHostSeedTest, StallsKeepTheReplicasReady) {
  start_fleet_shard();
  raise_election_timeout();
  start_clients(10, 300);
  stalls.fill(kSaturatedSlowHost);
  simulation.run_for(3s);
  for (Duration time{}; time < 5s; time += 2ms) {
    simulation.run_for(2ms);
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      ASSERT_TRUE(get_replica(index).is_ready()) << get_replica(index).get_status().reason;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StallingHostSeedTest, ::testing::Range<std::uint64_t>(1, 4));

TEST_F(StallingHostTest, QuietHostsKeepTheTimeoutAtOnePercentLoss) {
  start_fleet_shard();
  start_clients(2, 200);
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(1s);
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      EXPECT_EQ(get_replica(index).get_status().election_timeout_ms, 50U);
  }
}

TEST_F(StallingHostTest, SinglePauseOrCrashDoesNotLengthenTheNextGap) {
  start_shard();
  ASSERT_EQ(append_item("x"), "");
  pause_replica(0, 200ms);
  wait_until_healthy();
  for (int count = 0; count < 3; ++count) {
    const std::size_t primary_index = wait_for_primary();
    EXPECT_LT(measure_crash_gap(), 80ms);
    get_node(primary_index).start();
    wait_until_healthy();
  }
}

TEST_F(StallingHostTest, TimeoutIsBoundedAndDecays) {
  start_fleet_shard();
  stalls.fill(kSaturatedSlowHost);
  simulation.run_for(3s);
  EXPECT_THAT(format_prometheus(get_replica(1).get_statistics()),
              HasSubstr("\ncrpc_replica_election_timeout_seconds 0.5\n"));
  stalls = {};
  simulation.run_for(31s);
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    EXPECT_EQ(get_replica(index).get_status().election_timeout_ms, 50U);
  ASSERT_EQ(append_item("x"), "");
  EXPECT_LT(measure_crash_gap(), 100ms);
}

TEST_F(StallingHostTest, StallingBackupDoesNotRaiseTheTimeoutOfTheBackups) {
  start_shard();
  ASSERT_EQ(append_item("x"), "");
  for (int count = 0; count < 5; ++count) {
    pause_replica(1, 200ms);
    simulation.run_for(200ms);
  }
  EXPECT_LT(measure_crash_gap(), 80ms);
}

TEST_F(StallingHostTest, LogThreadThatWaitsForACpuCausesNoTakeover) {
  start_shard();
  get_node(0).consume_cpu_time(300ms, 1);
  simulation.run_for(1s);
  EXPECT_EQ(get_epoch(), 1U);
}

// See journal/bugs/short-operations-raise-election-timeout.md.
TEST_F(StallingHostTest, OperationsOfAFewHeartbeatIntervalsDoNotRaiseTheTimeout) {
  start_shard();
  Duration duration{};
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    get_state(index).command_hook = [&](Operation&) {
      consume_log_thread_time(duration);
      return false;
    };
  }
  for (duration = 10ms; duration < 30ms; duration += 500us) {
    ASSERT_TRUE(session.call_blocking(kAppendMethod, ByteView()).is_ok());
    simulation.run_for(101ms);
  }
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    EXPECT_EQ(get_replica(index).get_status().election_timeout_ms, 50U);
}

TEST_F(StallingHostTest, PauseOfBothBackupsKeepsTheConnections) {
  start_shard();
  start_clients(5, 1000);
  simulation.run_for(100ms);
  get_node(1).pause();
  pause_replica(2, 300ms);
  get_node(1).resume();
  EXPECT_GT(measure_goodput(200ms), 1000);
  EXPECT_EQ(get_epoch(), 1U);
  EXPECT_EQ(get_replica(0).get_statistics().calls_resolved, 0U);
  EXPECT_EQ(get_replica(0).get_statistics().connections, 5U);
}

TEST_F(StallingHostTest, PrimaryThatOnlyClientsReachLeavesAShortGap) {
  start_shard();
  ASSERT_EQ(append_item("x"), "");
  for (const std::size_t index : {1, 2}) simulation.partition_nodes(get_node(0), get_node(index));
  const TimePoint partition_time = simulation.get_time();
  EXPECT_EQ(append_item("x"), "");
  EXPECT_LT(simulation.get_time() - partition_time, 100ms);
}

}  // namespace
}  // namespace crpc::replication::test
