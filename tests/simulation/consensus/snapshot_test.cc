#include "replication/consensus/messages.h"
#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class SnapshotTest : public ShardFixture {
 protected:
  static constexpr std::size_t kPayloadBytes = 1024 - kEntryHeaderBytes;

  SnapshotTest() {
    options.consensus.max_log_bytes = 64 << 10;
    options.consensus.max_uncommitted_bytes = 64 << 10;
    options.consensus.copy_timeout = milliseconds(500);
  }
};

TEST_F(SnapshotTest, BackupSuppliesTheSnapshotWhileCommitsContinue) {
  options.snapshot = {.chunk_count = 200, .chunk_bytes = 16 << 10, .chunk_time = milliseconds(1)};
  start_shard();
  restart_process(kC);
  EXPECT_LT(run_load(milliseconds(100), milliseconds(1), kPayloadBytes), milliseconds(3));
  const CopyStatus copy = get_status(kA).copy.value();
  EXPECT_EQ(copy.source, get_node_address(kB));
  EXPECT_GT(copy.copied_bytes, 0);
  EXPECT_LT(run_load(milliseconds(300), milliseconds(1), kPayloadBytes), milliseconds(3));
  EXPECT_TRUE(shard->is_healthy());
  EXPECT_EQ(get_status(kA).counters.snapshot_bytes_sent, 0);
  EXPECT_EQ(get_status(kB).counters.snapshot_bytes_sent, 200 * (16 << 10));
  expect_convergence();
}

TEST_F(SnapshotTest, SourceStaysWithinAWindowOfTheRecipient) {
  options.snapshot = {.chunk_count = 1000, .chunk_bytes = 1024};
  start_shard();
  shard->block_link(kB, kC, kSnapshotLane, 1);
  restart_process(kC);
  run_for(milliseconds(300));
  EXPECT_EQ(get_status(kB).counters.snapshot_bytes_sent, kSnapshotWindowChunks * 1024);
  shard->block_link(kB, kC, kSnapshotLane, -1);
  expect_convergence();
}

TEST_F(SnapshotTest, LogIsBoundedWhileABackupIsDead) {
  start_shard();
  shard->block_node(kC, 1);
  for (int step = 0; step < 50; ++step) {
    EXPECT_LT(run_load(milliseconds(10), milliseconds(1), kPayloadBytes), milliseconds(3));
    EXPECT_LE(get_status(kA).retained_log_bytes, options.consensus.max_log_bytes + 1024);
    EXPECT_LE(get_status(kB).retained_log_bytes, options.consensus.max_log_bytes + 8 * 1024);
  }
  shard->block_node(kC, -1);
  expect_convergence();
  EXPECT_EQ(get_status(kC).counters.snapshots_installed, 1);
}

TEST_F(SnapshotTest, EntriesThatExceedTheLogAreSentOnce) {
  start_shard();
  EXPECT_LT(run_load(milliseconds(200), milliseconds(1), 4 * options.consensus.max_log_bytes),
            milliseconds(3));
  EXPECT_EQ(get_status(kA).counters.entry_retransmissions, 0);
}

TEST_F(SnapshotTest, SlowCopySlowsThePrimaryAndCatchesUp) {
  // The copy has 1 MB/s, and the load 10 MB/s.
  options.snapshot = {.chunk_count = 500, .chunk_bytes = 1024, .chunk_time = milliseconds(1)};
  start_shard();
  restart_process(kC);
  for (int step = 0; step < 80; ++step) {
    EXPECT_LT(run_load(milliseconds(10), microseconds(100), kPayloadBytes), milliseconds(10));
    EXPECT_LE(get_status(kA).retained_log_bytes, options.consensus.max_log_bytes + 300 * 1024);
  }
  EXPECT_TRUE(shard->is_healthy());
  EXPECT_EQ(get_status(kC).counters.snapshots_installed, 1);
}

TEST_F(SnapshotTest, PrimarySuppliesTheSnapshotIfTheBackupCannotReachTheRecipient) {
  start_shard();
  shard->block_link(kB, kC, SimulatedShard::kAllLanes, 1);
  restart_process(kC);
  expect_convergence();
  EXPECT_EQ(get_status(kA).counters.copies_abandoned, 2);
  EXPECT_GT(get_status(kA).counters.snapshot_bytes_sent, 0);
}

TEST_F(SnapshotTest, StateThatNeedsLongerThanTheTimeoutIsStillCopied) {
  options.snapshot = {.chunk_count = 1, .chunk_time = milliseconds(800)};
  start_shard();
  restart_process(kC);
  expect_convergence();
  EXPECT_GT(get_status(kA).counters.copies_abandoned, 0);
}

TEST_F(SnapshotTest, SourceOfACancelledSnapshotKeepsAcknowledgingEntries) {
  options.consensus.max_log_bytes = 1 << 20;
  options.snapshot = {.chunk_count = 1, .chunk_time = milliseconds(400), .is_cancellation_slow = true};
  start_shard();
  restart_process(kC);
  wait_until([&] { return get_status(kA).copy.has_value(); });
  run_for(milliseconds(10));
  restart_process(kC);
  EXPECT_LT(run_load(milliseconds(200), milliseconds(1)), milliseconds(3));
  ASSERT_TRUE(shard->get_process(kB)->is_snapshot_ending());
  expect_convergence();
}

TEST_F(SnapshotTest, BlockedCopyDelaysNoCall) {
  options.consensus.max_log_bytes = 128 << 10;
  start_shard();
  shard->block_link(kB, kC, kSnapshotLane, 1);
  restart_process(kC);
  for (int step = 0; step < 20; ++step) {
    EXPECT_LT(run_load(milliseconds(100), milliseconds(1), kPayloadBytes), milliseconds(3));
    EXPECT_LT(get_status(kA).retained_log_bytes, 2 * options.consensus.max_log_bytes + 16 * 1024);
  }
  EXPECT_GT(get_status(kA).counters.copies_abandoned, 2);
}

TEST_F(SnapshotTest, HolderOfTheBestLogKeepsItsStateAndTakesOver) {
  options.has_disks = true;
  options.snapshot = {.chunk_count = 100, .chunk_time = milliseconds(1)};
  start_shard();
  const DiskImage image = shard->get_disk(kA).save_image();
  shard->block_node(kB, 1);
  run_load(milliseconds(100), milliseconds(1), kPayloadBytes);
  std::optional<Buffer> late_entry;
  bool is_chunk_sent = false;
  shard->set_request_filter([&](const Buffer& request) {
    const agreement::MessageBody body = agreement::decode_message(request).value().body;
    if (!late_entry && std::holds_alternative<agreement::AppendRequest>(body)) late_entry = request;
    is_chunk_sent |= std::holds_alternative<agreement::ChunkRequest>(body);
    return true;
  });
  for (int count = 0; count < 3; ++count) commit_command();
  run_for(milliseconds(20));

  // C has every entry, but a late one matches its log at an index that A has compacted. So A orders a copy.
  shard->block_link(kC, kA, SimulatedShard::kAllLanes, 1);
  restart_process(kC);
  run_for(milliseconds(10));
  shard->get_process(kC)->receive_request(kA, shard->get_process(kA)->get_id(), late_entry.value());
  run_for(milliseconds(10));
  shard->block_link(kC, kA, SimulatedShard::kAllLanes, -1);
  wait_until([&] { return is_chunk_sent; });
  run_for(milliseconds(1));

  cut_power(kA);
  shard->get_disk(kA).roll_back_to_image(image);
  shard->start_process(kA);
  restart_process(kB);
  shard->block_node(kB, -1);
  EXPECT_EQ(wait_for_primary(), kC);
  expect_convergence();
}

TEST_F(SnapshotTest, CheckpointsBoundEveryDirectoryWithoutPausingThePrimary) {
  options.has_disks = true;
  options.consensus.checkpoint_log_bytes = 64 << 10;
  options.snapshot = {.chunk_count = 10, .chunk_bytes = 1024, .chunk_time = milliseconds(1)};
  start_shard();
  for (int step = 0; step < 20; ++step) {
    EXPECT_LT(run_load(milliseconds(100), milliseconds(1), kPayloadBytes), milliseconds(5));
    for (const std::size_t node_index : {kA, kB, kC})
      EXPECT_LT(shard->get_disk(node_index).get_file_system().get_used_bytes(), 256 << 10);
  }
  EXPECT_EQ(get_status(kA).counters.snapshot_bytes_sent, 0);
  for (const std::size_t node_index : {kA, kB, kC}) cut_power(node_index);
  for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  expect_convergence();
}

TEST_F(SnapshotTest, DirectoriesKeepTheirDocumentedSizeIfTheLogOutpacesTheCheckpoints) {
  options.has_disks = true;
  options.consensus.max_log_bytes = 512 << 10;
  options.consensus.checkpoint_log_bytes = options.consensus.max_log_bytes / 2;
  // A snapshot is written at 1 MB/s, and the load offers 10 MB/s.
  options.snapshot = {.chunk_count = 128, .chunk_bytes = 1024, .chunk_time = milliseconds(1)};
  start_shard();
  std::uint64_t max_bytes = 0;
  for (int step = 0; step < 130; ++step) {
    EXPECT_LT(run_load(milliseconds(30), microseconds(100), kPayloadBytes), milliseconds(25));
    for (const std::size_t node_index : {kA, kB, kC})
      max_bytes = std::max(max_bytes, shard->get_disk(node_index).get_file_system().get_used_bytes());
  }
  EXPECT_LT(max_bytes, 4 * (128 << 10) + 3 * options.consensus.max_log_bytes);
}

/// It keeps the default limits and timeouts.
using DefaultSnapshotTest = ShardFixture;

TEST_F(DefaultSnapshotTest, SlowCopyFinishesUnderLoadWithASmallLog) {
  options.consensus.max_log_bytes = 64 << 10;
  options.snapshot = {.chunk_count = 10, .chunk_bytes = 1024, .chunk_time = milliseconds(80)};
  start_shard();
  restart_process(kC);
  run_load(seconds(5), milliseconds(1), 2048);
  EXPECT_TRUE(shard->is_healthy());
  expect_convergence();
}

TEST_F(DefaultSnapshotTest, CopyWithASlowReadSnapshotFinishesUnderLoadWithASmallLog) {
  options.consensus.max_log_bytes = 64 << 10;
  start_shard();
  restart_process(kC);
  shard->get_process(kC)->set_snapshot_shape({.chunk_time = milliseconds(150)});
  run_load(seconds(5), milliseconds(1), 2048);
  EXPECT_TRUE(shard->is_healthy());
}

TEST_F(DefaultSnapshotTest, CheckpointsContinueWhileAReplicaWithAFullDiskKeepsRestarting) {
  options.has_disks = true;
  options.consensus.max_log_bytes = 256 << 10;
  options.consensus.checkpoint_log_bytes = 128 << 10;
  options.snapshot = {.chunk_count = 8, .chunk_bytes = 8 << 10};
  start_shard();
  const auto run_commands = [&](Duration duration) { run_load(duration, milliseconds(2), 1024); };
  const auto count_checkpoints = [&] {
    return get_status(kA).counters.checkpoints_written + get_status(kB).counters.checkpoints_written;
  };
  shard->kill_process(kC);
  shard->get_disk(kC).erase();
  shard->get_disk(kC).set_capacity(32 << 10);
  run_commands(seconds(1));
  ASSERT_GE(count_checkpoints(), 4);  // They are written while C stays down.

  const auto run_until_disk_is_full = [&] {
    shard->start_process(kC);
    for (int count = 0; count < 500 && get_status(kC).role != ConsensusRole::kFailed; ++count)
      run_commands(milliseconds(2));
    ASSERT_THAT(get_status(kC).refusal_reason, HasSubstr("the data directory has failed"));
    shard->kill_process(kC);
    run_commands(milliseconds(100));
  };
  run_until_disk_is_full();
  const std::uint64_t previous_count = count_checkpoints();
  const std::uint64_t previous_commit_count = count_commits();
  for (int count = 0; count < 20; ++count) run_until_disk_is_full();
  // A checkpoint is due on each of A and B after 128 commands.
  ASSERT_GT(count_commits(), previous_commit_count + 900);
  EXPECT_GE(count_checkpoints(), previous_count + 4);
}

TEST_F(DefaultSnapshotTest, FailuresOfAllSourcesAreRetriedWithBackoffAndDelayFewCalls) {
  options.snapshot.failing_chunk_index = 1;
  start_shard();
  restart_process(kC);
  EXPECT_LT(run_load(seconds(120), milliseconds(10)), milliseconds(30));
  EXPECT_GT(get_status(kA).counters.snapshot_bytes_sent, 0);
  EXPECT_LT(get_status(kA).counters.copies_abandoned, 25);
  shard->get_process(kB)->set_snapshot_shape({});
  run_for(options.consensus.copy_timeout);
  expect_convergence();
}

TEST_F(DefaultSnapshotTest, PrimarySuppliesTheSnapshotOnlyAfterTheBackupHasFailedFor30Seconds) {
  start_shard();
  shard->get_process(kB)->set_snapshot_shape({.failing_chunk_index = 0});
  restart_process(kC);
  run_for(seconds(29));
  EXPECT_EQ(get_status(kA).counters.snapshot_bytes_sent, 0);
  expect_convergence();
}

TEST_F(DefaultSnapshotTest, PrimaryTakesItsCheckpointsFromTheBackupThatDoesNotFail) {
  options.has_disks = true;
  options.consensus.checkpoint_log_bytes = 64 << 10;
  start_shard();
  shard->get_process(kB)->set_snapshot_shape({.failing_chunk_index = 0});
  EXPECT_LT(run_load(seconds(2), milliseconds(1), 1024), milliseconds(5));
  // One is due after each 57 commands.
  EXPECT_GT(get_status(kA).counters.checkpoints_written, 15);
  EXPECT_GT(get_status(kC).counters.checkpoints_written, 15);
}

TEST_F(DefaultSnapshotTest, PrimaryDoesNotReplaceASourceThatNeeds35SecondsForItsFirstChunk) {
  start_shard();
  options.snapshot.chunk_time = seconds(35);
  options.snapshot.is_cancellation_slow = true;
  shard->get_process(kB)->set_snapshot_shape(options.snapshot);
  restart_process(kC);
  EXPECT_LT(run_load(seconds(240), milliseconds(50)), milliseconds(50));
  EXPECT_TRUE(shard->is_healthy());
}

TEST_F(DefaultSnapshotTest, PrimaryReplacesASourceThatHangs) {
  start_shard();
  shard->get_process(kB)->set_snapshot_shape({.chunk_time = seconds(3600), .is_cancellation_slow = true});
  restart_process(kC);
  EXPECT_LE(run_load(seconds(320), milliseconds(50)), milliseconds(50));
  EXPECT_TRUE(get_status(kC).is_ready);
}

TEST_F(DefaultSnapshotTest, RecipientWhoseSnapshotHangsNeverMakesThePrimaryTheSource) {
  start_shard();
  restart_process(kC);
  shard->get_process(kC)->set_snapshot_shape({.chunk_time = seconds(3600), .is_cancellation_slow = true});
  EXPECT_LT(run_load(seconds(400), milliseconds(50)), milliseconds(50));
  ASSERT_TRUE(shard->get_process(kC)->is_snapshot_ending());
  EXPECT_EQ(get_status(kA).counters.snapshot_bytes_sent, 0);
}

TEST_F(DefaultSnapshotTest, PrimaryThatIsBlockedByItsCancelledSnapshotHandsOver) {
  start_shard();
  shard->get_process(kA)->set_snapshot_shape({.chunk_time = seconds(3600), .is_cancellation_slow = true});
  shard->get_process(kB)->set_snapshot_shape({.failing_chunk_index = 0});
  restart_process(kC);
  wait_until([&] { return !get_consensus(kA).is_serving(); }, seconds(60));
  shard->kill_process(kC);
  run_for(seconds(1));
  EXPECT_TRUE(get_consensus(kB).is_serving());
  commit_command();
}

TEST_F(DefaultSnapshotTest, PrimaryPausesForOneTimeoutIfNoSourceReachesTheRecipient) {
  start_shard();
  for (const std::size_t node_index : {kA, kB}) shard->block_link(node_index, kC, kSnapshotLane, 1);
  restart_process(kC);
  EXPECT_LT(run_load(seconds(120), milliseconds(50)), options.consensus.copy_timeout + milliseconds(100));
  EXPECT_GT(get_status(kA).counters.snapshot_bytes_sent, 0);
}

TEST_F(DefaultSnapshotTest, TakeoverDoesNotWaitForACancelledCheckpoint) {
  options.has_disks = true;
  options.consensus.checkpoint_log_bytes = 64 << 10;
  options.snapshot = {.chunk_count = 1, .chunk_time = seconds(6), .is_cancellation_slow = true};
  start_shard();
  run_load(milliseconds(200), milliseconds(1), 1024);
  ASSERT_TRUE(get_status(kA).copy);
  shard->kill_process(kA);
  EXPECT_LT(run_load(seconds(1), milliseconds(1)), milliseconds(150));
}

/// See journal/bugs/checkpoints-accumulate-backlog.md.
class SlowCheckpointTest : public ShardFixture {
 protected:
  void start_shard_with_disks(std::uint64_t max_log_bytes, Duration snapshot_time, Duration apply_time) {
    options.has_disks = true;
    options.consensus.max_log_bytes = max_log_bytes;
    options.consensus.checkpoint_log_bytes = max_log_bytes / 2;
    options.snapshot = {.chunk_count = 1, .chunk_time = snapshot_time, .is_cancellation_slow = true};
    start_shard();
    for (const std::size_t node_index : {kA, kB, kC})
      shard->get_process(node_index)->set_apply_time(apply_time);
  }
};

TEST_F(SlowCheckpointTest, ConsecutiveCheckpointsKeepBothBackupsInTheLog) {
  // The log grows by 1.5 times max_log_bytes during a snapshot, and the load is 50%.
  start_shard_with_disks(256 << 10, milliseconds(1500), milliseconds(5));
  const std::uint64_t previous_count = count_commits();
  run_load(seconds(40), milliseconds(10), 2500);
  EXPECT_GT(count_commits() - previous_count, 3990);
  for (const std::size_t node_index : {kA, kB, kC}) {
    EXPECT_EQ(get_status(node_index).counters.snapshots_installed, 0);
    EXPECT_GE(get_status(node_index).counters.checkpoints_written, 4);
  }
}

TEST_F(SlowCheckpointTest, StoppingPrimaryHandsOverBetweenCheckpoints) {
  // A checkpoint is due every 4 s, and the load is 80%.
  start_shard_with_disks(2 << 20, seconds(1), milliseconds(4));
  run_load(seconds(25), milliseconds(5), 1200);
  get_consensus(kA).request_leave();
  Duration longest_gap{};
  for (int count = 0; count < 8 && !get_consensus(kA).can_leave(); ++count)
    longest_gap = std::max(longest_gap, run_load(seconds(1), milliseconds(5), 1200));
  EXPECT_TRUE(get_consensus(kA).can_leave());
  EXPECT_LT(longest_gap, milliseconds(200));
}

TEST_F(SlowCheckpointTest, CheckpointsThatExceedTheCopyTimeoutAreAbandonedOncePerReplica) {
  start_shard_with_disks(4 << 20, seconds(12), milliseconds(1));
  for (int count = 0; count < 600; ++count) {
    run_load(seconds(1), milliseconds(50), 1024);
    const LogIndex applied_index = std::max(get_status(kB).applied_index, get_status(kC).applied_index);
    ASSERT_LE(get_status(kA).commit_index, applied_index + 2) << "both backups lag";
  }
  EXPECT_GE(get_status(kA).counters.checkpoints_written, 4);
  EXPECT_LE(get_status(kA).counters.copies_abandoned, kReplicaCount);
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
