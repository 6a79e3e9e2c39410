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

}  // namespace
}  // namespace crpc::replication::detail::simulation
