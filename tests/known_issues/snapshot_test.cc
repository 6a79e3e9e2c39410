// Open bugs of shards whose write_snapshot is slow or fails.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class KnownIssueSnapshotTest : public ShardFixture {
 protected:
  void use_disks() {
    options.has_disks = true;
    options.consensus.max_log_bytes = 256 << 10;
    options.consensus.checkpoint_log_bytes = options.consensus.max_log_bytes / 2;
  }
  /// Runs a load of 250 KB/s, and returns the largest size that the directory of `node_index` has had.
  std::uint64_t measure_directory_bytes(std::size_t node_index) {
    std::uint64_t max_bytes = 0;
    for (int step = 0; step < 150; ++step) {
      run_load(milliseconds(100), milliseconds(10), 2500);
      max_bytes = std::max(max_bytes, shard->get_disk(node_index).get_file_system().get_used_bytes());
    }
    return max_bytes;
  }
  /// The snapshots have under 100 bytes.
  std::uint64_t get_documented_bytes() const { return 4 * 100 + 3 * options.consensus.max_log_bytes; }
};

TEST_F(KnownIssueSnapshotTest, DirectoryKeepsItsSizeIfWriteSnapshotIsSlow) {
  use_disks();
  options.snapshot = {.chunk_count = 1, .chunk_time = milliseconds(1500)};
  start_shard();
  const std::uint64_t max_bytes = measure_directory_bytes(kA);
  ASSERT_GT(get_status(kA).counters.checkpoints_written, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_bytes, get_documented_bytes()), "max_bytes");
}

TEST_F(KnownIssueSnapshotTest, DirectoryKeepsItsSizeIfWriteSnapshotThrows) {
  use_disks();
  start_shard();
  shard->get_process(kB)->set_snapshot_shape({.failing_chunk_index = 0});
  const std::uint64_t max_bytes = measure_directory_bytes(kB);
  ASSERT_GT(get_status(kC).counters.checkpoints_written, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_bytes, get_documented_bytes()), "max_bytes");
}

TEST_F(KnownIssueSnapshotTest, PrimaryServesUntilItsWriteSnapshotThrows) {
  start_shard();
  shard->get_process(kA)->set_snapshot_shape({.chunk_time = seconds(1), .failing_chunk_index = 2});
  shard->get_process(kB)->set_snapshot_shape({.failing_chunk_index = 0});
  restart_process(kC);
  ASSERT_LT(run_load(seconds(29), milliseconds(50)), milliseconds(100));
  const std::int64_t gap_ms = run_load(seconds(20), milliseconds(50)) / milliseconds(1);
  ASSERT_GT(get_status(kA).counters.snapshot_bytes_sent, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(gap_ms, 1000), "gap_ms");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
