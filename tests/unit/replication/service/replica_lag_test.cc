// Shards in which a replica applies slowly or hangs. See journal/bugs/slow-backups-prolong-takeover.md.

#include "crpc/replication/http_options.h"
#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

class ReplicaLagTest : public ReplicaLagFixture {
 protected:
  void expect_short_handover(Duration drain_timeout) {
    get_replica(0).start_drain();
    ASSERT_TRUE(run_load_until([&] { return !get_replica(0).get_status().is_serving; }, drain_timeout));
    run_load(6s, kHighLoadInterval);
    ASSERT_LT(results->gap, 100ms);  // The new primary serves.
    EXPECT_LT(get_longest_gap_ms(), 300);
  }
};

TEST_F(ReplicaLagTest, TakeoverByASlowerBackupIsShort) {
  apply_times = {1ms, 2ms, 2ms};
  start_shard();
  run_load(4s, kHighLoadInterval);
  ASSERT_LT(get_longest_gap_ms(), 100);
  ASSERT_TRUE(cluster->is_healthy());
  // The backups can apply 2,000 commands in that time.
  EXPECT_GT(count_commands(0), 1900);
  get_node(0).crash();
  run_load(4s, 10ms);
  ASSERT_LT(results->gap, 100ms);  // The new primary serves.
  EXPECT_LT(get_longest_gap_ms(), 300);
}

TEST_F(ReplicaLagTest, DrainEndsAlthoughBothBackupsAreSlower) {
  apply_times = {1ms, 3ms, 3ms};
  start_shard();
  run_load(2s, kHighLoadInterval);
  get_replica(0).start_drain();
  EXPECT_TRUE(run_load_until([&] { return get_replica(0).can_be_spared(); }, 2s));
  run_load(1s, kHighLoadInterval);
  EXPECT_LT(get_longest_gap_ms(), 300);
}

TEST_F(ReplicaLagTest, ThrottleEndsWithItsCause) {
  apply_times = {1ms, 4ms, 4ms};
  start_shard();
  run_load(2s, kHighLoadInterval);
  ASSERT_GT(results->failure_count, 0);
  apply_times.fill(1ms);
  run_load(500ms, kHighLoadInterval);
  results->failure_count = 0;
  run_load(2s, kHighLoadInterval);
  EXPECT_EQ(results->failure_count, 0);
}

// See journal/bugs/throttle-delays-queries.md.
TEST_F(ReplicaLagTest, QueriesOvertakeThrottledCommands) {
  apply_times = {1ms, 10ms, 10ms};
  start_shard();
  const Session reader =
      ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list", {.shard_count = 1})
          .get_shard(0);
  ASSERT_EQ(call_method(reader, kListMethod), "");
  run_load(1s, kHighLoadInterval);
  const std::uint64_t previous_count = count_commands(0);
  for (int count = 0; count < 20; ++count) {
    const auto is_done = std::make_shared<bool>();
    reader.call(kListMethod, as_bytes(""), {},
                [is_done](const CallResult& result) { *is_done = result.is_ok(); });
    run_load(50ms, kHighLoadInterval);
    EXPECT_TRUE(*is_done) << count;
  }
  // The backups can apply 100 commands in that time.
  EXPECT_THAT(count_commands(0) - previous_count, ::testing::AllOf(::testing::Gt(80), ::testing::Lt(100)));
}

class BacklogOfSlowCommandsTest : public ReplicaLagTest, public ::testing::WithParamInterface<bool> {};

TEST_P(BacklogOfSlowCommandsTest, DoesNotBlockCheapCommands) {
  apply_times.fill(10ms);
  start_shard();
  get_node(2).pause();
  run_load(3s, 10ms);
  get_node(2).resume();
  run_load(4s, 10ms);
  simulation.run_for(200ms);
  // The backup with the backlog is then also the faster one.
  if (GetParam()) get_node(1).crash();
  results->failure_count = 0;
  for (int count = 0; count < 1000; ++count) {
    session.call(
        kAppendMethod, as_bytes("cheap"), {.timeout = 500ms},
        [results = results](const CallResult& result) { results->failure_count += result.is_ok() ? 0 : 1; });
    simulation.run_for(1ms);
  }
  ASSERT_LT(count_commands(2), 700);
  simulation.run_for(1s);
  EXPECT_EQ(results->failure_count, 0);
}

INSTANTIATE_TEST_SUITE_P(OtherBackupCrashes, BacklogOfSlowCommandsTest, ::testing::Bool());

TEST_F(ReplicaLagTest, BackupThatResumesWithABacklogIsNotReady) {
  apply_times.fill(1ms);
  start_shard();
  get_node(2).pause();
  run_load(2s, kHighLoadInterval);
  get_node(2).resume();
  run_load(300ms, kHighLoadInterval);
  ASSERT_LT(count_commands(2), 400);
  EXPECT_THAT(get_replica(2).get_status().reason, HasSubstr("it has applied the log only up to"));
  EXPECT_FALSE(get_replica(2).is_ready());
}

TEST_F(ReplicaLagTest, SlowBackupThatIsCatchingUpDoesNotLimitARisingLoad) {
  apply_times = {1ms, 1ms, 4ms};
  start_shard();
  get_node(2).pause();
  run_load(2s, 4ms);
  get_node(2).resume();
  run_load(4s, 4ms);
  run_load(2s, kHighLoadInterval);
  EXPECT_EQ(results->failure_count, 0);
}

class SlowBackupTest : public ReplicaLagTest, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(SlowBackupTest, IsNotReadyAndNeitherSlowsTheShardNorTakesOver) {
  const std::size_t slow_index = GetParam();
  apply_times.fill(1ms);
  apply_times.at(slow_index) = 3ms;
  start_shard();
  run_load(4s, kHighLoadInterval);
  EXPECT_EQ(results->failure_count, 0);
  EXPECT_THAT(make_http_options("", get_replica(slow_index)).check_readiness(),
              HasSubstr("it has applied the log only up to"));
  EXPECT_FALSE(get_replica(0).get_status().is_healthy);
  get_node(0).crash();
  run_load(1s, 10ms);
  EXPECT_EQ(wait_for_primary(), kReplicaCount - slow_index);
  EXPECT_LT(get_longest_gap_ms(), 150);
}

INSTANTIATE_TEST_SUITE_P(Indexes, SlowBackupTest, ::testing::Values(1, 2));

/// A restarted replica needs 2 s to replay its log, and stalls have raised the others' election timeouts.
class ReplayingReplicaTest : public ReplicaLagTest, public ::testing::WithParamInterface<int> {
 protected:
  void start_stalling_shard() {
    options.replica.data_directory = "data";
    apply_times.fill(1ms);
    start_shard();
    run_load(2500ms, kHighLoadInterval);
    for (int count = 0; count < 4; ++count) {
      get_node(0).pause();
      simulation.run_for(GetParam() * 1ms);
      get_node(0).resume();
      simulation.run_for(201ms);
    }
    ASSERT_GT(get_replica(1).get_status().election_timeout_ms, 100);
  }
};

TEST_P(ReplayingReplicaTest, BackupLeavesTheTakeoverToTheOther) {
  start_stalling_shard();
  get_node(2).restart();
  run_load(300ms, 10ms);
  get_node(0).crash();
  run_load(1s, 10ms);
  EXPECT_EQ(wait_for_primary(), 1);
  EXPECT_LT(get_longest_gap_ms(), 600);
}

TEST_P(ReplayingReplicaTest, FormerPrimaryLeavesTheTakeoverToABackup) {
  start_stalling_shard();
  get_node(0).restart();
  run_load(1s, 10ms);
  EXPECT_NE(wait_for_primary(), 0);
  EXPECT_LT(get_longest_gap_ms(), 600);
}

INSTANTIATE_TEST_SUITE_P(StallMilliseconds, ReplayingReplicaTest, ::testing::Values(22, 23, 30));

TEST_F(ReplicaLagTest, SourceOfASnapshotGetsNoHandover) {
  start_shard();
  for (int count = 1; count <= 8; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  get_node(2).set_ingress_rate(100e6);
  get_node(2).restart();
  simulation.run_for(200ms);
  ASSERT_GT(get_replica(1).get_statistics().snapshot_bytes_written, 0);
  get_replica(0).start_drain();
  simulation.run_for(100ms);
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
  EXPECT_TRUE(simulation.run_until([&] { return get_replica(0).can_be_spared(); }));
}

TEST_F(ReplicaLagTest, HandoverAfterARebuildAtHighLoadIsShort) {
  start_slow_rebuild();
  // A fifth of the log thread is spare, so the backlog ends after five times the copy's duration.
  ASSERT_TRUE(run_load_until([&] { return cluster->is_healthy(); }, 30s));
  ASSERT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 16 << 20);
  ASSERT_LT(get_longest_gap_ms(), 100);
  EXPECT_EQ(results->failure_count, 0);
  expect_short_handover(20s);
}

TEST_F(ReplicaLagTest, HandoverDuringARebuildAtHighLoadIsShort) {
  start_slow_rebuild();
  // DrainDuringARebuildEndsWithin20Seconds is a known issue.
  expect_short_handover(30s);
}

TEST_F(ReplicaLagTest, RollingRestartEndsUnderAnOverload) {
  constexpr Duration kInterval = 700us;
  apply_times.fill(1ms);
  start_shard();
  ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), "1");
  for (const std::size_t index : {2, 1, 0}) {
    get_node(index).set_ingress_rate(30e6);
    get_replica(index).start_drain();
    ASSERT_TRUE(run_load_until([&] { return get_replica(index).can_be_spared(); }, 1s, kInterval));
    get_node(index).restart();
    ASSERT_TRUE(run_load_until([&] { return cluster->is_healthy(); }, 10s, kInterval)) << index;
  }
  EXPECT_LT(get_longest_gap_ms(), 300);
}

TEST_F(ReplicaLagTest, CheckpointsKeepTheReplicasReady) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 32 << 20;
  apply_times.fill(1ms);
  start_shard();
  for (int count = 1; count <= 15; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  // The primary's checkpoint comes from a backup, which applies nothing for over 2 s.
  get_node(0).set_ingress_rate(50e6);
  ASSERT_EQ(append_item(std::string(2 << 20, 'x')), "");
  std::uint64_t max_unapplied_count = 0;
  EXPECT_FALSE(run_load_until(
      [&] {
        max_unapplied_count =
            std::max(max_unapplied_count, count_commands(0) - std::min(count_commands(1), count_commands(2)));
        return !cluster->is_healthy();
      },
      12s, 2ms));
  EXPECT_GT(max_unapplied_count, 1000);
  for (std::size_t index = 0; index < kReplicaCount; ++index) EXPECT_EQ(count_checkpoints(index), 1);
}

TEST_F(ReplicaLagTest, IdleShardStaysHealthy) {
  start_shard();
  for (const Duration interval : {1ms, 7ms, 300ms, 3000ms}) {
    for (int count = 0; count < 3; ++count) {
      start_call(session, kAppendMethod, "x");
      for (Duration time{}; time < interval; time += 1ms) {
        simulation.run_for(1ms);
        ASSERT_TRUE(cluster->is_healthy());
      }
    }
  }
}

// See journal/bugs/hung-log-thread-reported-ready.md.
TEST_F(ReplicaLagTest, ReplicaWhoseLogThreadHangsIsNotReady) {
  apply_times[0] = 20s;
  start_shard();
  const HttpEndpointOptions probes = make_http_options("", get_replica(0));
  start_call(session, kAppendMethod, "x");
  simulation.run_for(4s);
  EXPECT_EQ(probes.check_liveness(), "");
  simulation.run_for(3s);
  ASSERT_NE(wait_for_primary(0), kReplicaCount);
  EXPECT_THAT(probes.check_readiness(), HasSubstr("log thread is stuck"));
  EXPECT_THAT(probes.check_liveness(), HasSubstr("log thread is stuck"));
  for (const char* line : {"is_primary 0", "is_ready 0", "is_healthy 0", "is_log_thread_stuck 1"})
    EXPECT_THAT(probes.format_metrics(), HasSubstr(std::string("\ncrpc_replica_") + line));
  simulation.run_for(15s);
  EXPECT_EQ(probes.check_readiness(), "");
  EXPECT_EQ(probes.check_liveness(), "");
}

}  // namespace
}  // namespace crpc::replication::test
