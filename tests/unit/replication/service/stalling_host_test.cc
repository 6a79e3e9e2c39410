// Shards on hosts that withhold the CPU. See journal/adaptive-election-timeout.md.

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

class StallingHostTest : public ShardLoadFixture {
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

  void pause_replica(std::size_t index, Duration duration) {
    get_node(index).pause();
    simulation.run_for(duration);
    get_node(index).resume();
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

class StallingHostSeedTest : public StallingHostTest, public ::testing::WithParamInterface<std::uint64_t> {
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
  EXPECT_EQ(get_replica(1).get_statistics().election_timeout_ms, 500U);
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
