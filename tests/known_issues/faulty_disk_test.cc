// Open bugs of shards in which one backup's disk hangs or is full.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class KnownIssueFaultyDiskTest : public ShardFixture {
 protected:
  KnownIssueFaultyDiskTest() { options.has_disks = true; }
};

/// See journal/bugs/hung-disk-counts-as-healthy.md.
TEST_F(KnownIssueFaultyDiskTest, BackupWhoseDiskHangsIsNotReady) {
  start_shard();
  const LogIndex commit_index = get_status(kA).commit_index;
  shard->get_disk(kC).set_options({.min_delay = seconds(3600), .max_delay = seconds(3600)});
  run_load(seconds(20), milliseconds(100));
  ASSERT_GT(get_status(kA).commit_index, commit_index + 150);
  ASSERT_LE(shard->get_process(kC)->get_stored_position().index, commit_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_status(kC).is_ready), "is_ready");
}

/// See journal/bugs/restart-loop-starves-checkpoints.md.
TEST_F(KnownIssueFaultyDiskTest, CheckpointsContinueWhileAReplicaWithAFullDiskKeepsRestarting) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count_checkpoints(), previous_count + 4), "count_checkpoints");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
