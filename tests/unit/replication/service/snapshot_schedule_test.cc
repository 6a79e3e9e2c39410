// Checkpoints and copies in shards in which a replica is slow, or a snapshot fails.

#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

using SnapshotScheduleTest = ReplicaLagFixture;

TEST_F(SnapshotScheduleTest, CheckpointsContinueWhileBothBackupsApplySlowly) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 8 << 20;
  apply_times = {1ms, 4ms, 4ms};
  start_shard();
  const auto run_commands_until = [&](std::uint64_t command_count) {
    for (int count = 0; count < 100 && count_commands(0) < command_count; ++count)
      run_load(20ms, 2ms, 64 << 10);
    ASSERT_GE(count_commands(0), command_count);
  };
  run_commands_until(200);
  const auto count_all_checkpoints = [&] {
    return count_checkpoints(0) + count_checkpoints(1) + count_checkpoints(2);
  };
  const std::uint64_t previous_count = count_all_checkpoints();
  // These commands have 12.5 MiB, and a checkpoint is due after each 4 MiB.
  run_commands_until(400);
  EXPECT_GT(count_all_checkpoints(), previous_count);
}

TEST_F(SnapshotScheduleTest, BackupBehindASlowLinkWritesCheckpoints) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 24 << 20;
  start_shard();
  // The link carries about 60% of the 105 Mbit/s that the shard logs.
  get_node(2).set_ingress_rate(85e6);
  run_load(3500ms, 5ms, 64 << 10);
  // A checkpoint is due after 192 commands.
  ASSERT_GT(count_commands(2), 300);
  ASSERT_GT(count_checkpoints(1), 1);
  EXPECT_GT(count_checkpoints(2), 0);
}

TEST_F(SnapshotScheduleTest, CopyFinishesWithASmallLogOnALinkThatIsFasterThanTheLoad) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  for (int count = 1; count <= 6; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  // A chunk takes 0.3 s, and the load is 70% of the link.
  get_node(2).set_ingress_rate(30e6);
  get_node(2).restart();
  run_load(1s, 4ms, 10'000);
  ASSERT_FALSE(cluster->is_healthy());
  for (int count = 0; count < 150 && !cluster->is_healthy(); ++count) run_load(100ms, 4ms, 10'000);
  EXPECT_TRUE(cluster->is_healthy());
  EXPECT_LT(get_longest_gap_ms(), 100);
}

TEST_F(SnapshotScheduleTest, CopyOnALinkThatIsSlowerThanTheLoadDelaysNoCall) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), "1");
  get_node(2).set_ingress_rate(2e6);
  get_node(2).restart();
  run_load(6s, 4ms, 10'000);
  ASSERT_GT(get_replica(0).get_statistics().copies_abandoned, 4);
  EXPECT_LT(get_longest_gap_ms(), 100);
}

TEST_F(SnapshotScheduleTest, CopyFinishesBesideCommandsThatExceedTheLog) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  ASSERT_EQ(append_item("store" + std::string(1500 << 10, 'x')), "1");
  simulation.run_for(100ms);
  for (std::size_t index = 1; index < kReplicaCount; ++index) get_node(index).set_ingress_rate(50e6);
  get_node(2).restart();
  const std::string input(4 << 20, 'x');
  for (int count = 0; count < 10 && get_state(2).items.empty(); ++count)
    ASSERT_TRUE(session.call_blocking(kAppendMethod, as_bytes(input), {.timeout = 10s}).is_ok());
  EXPECT_EQ(get_state(2).items.size(), 1);
  EXPECT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 0);
  EXPECT_LT(get_replica(0).get_statistics().copies_abandoned, 3);
}

TEST_F(SnapshotScheduleTest, CheckpointsContinueWhileARebuiltReplicaCatchesUp) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 16 << 20;
  start_shard();
  for (int count = 1; count <= 8; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  // The link carries slightly less than the 105 Mbit/s that the shard logs.
  get_node(2).set_ingress_rate(110e6);
  get_machine(2).erase_disk();
  get_node(2).start();
  for (int count = 0; count < 100 && count_commands(2) == 0; ++count) run_load(50ms, 5ms, 64 << 10);
  const std::uint64_t previous_count = count_checkpoints(0);
  // A checkpoint is due after 0.7 s.
  run_load(1200ms, 5ms, 64 << 10);
  ASSERT_GT(count_commands(2), 0);
  ASSERT_FALSE(cluster->is_healthy());
  EXPECT_GT(count_checkpoints(0), previous_count);
}

TEST_F(SnapshotScheduleTest, PrimaryServesAfterWriteSnapshotHasThrown) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  // The log then no longer starts at the first entry, so a restarted replica needs a snapshot.
  ASSERT_EQ(append_item("store" + std::string(256 << 10, 'x')), "1");
  simulation.run_for(100ms);
  get_state(0).is_snapshot_broken = get_state(1).is_snapshot_broken = true;
  get_node(2).restart();
  run_load(45s, 100ms);
  ASSERT_THAT(log_text, HasSubstr("writing a snapshot failed"));
  EXPECT_LT(get_longest_gap_ms(), 1000);
}

}  // namespace
}  // namespace crpc::replication::test
