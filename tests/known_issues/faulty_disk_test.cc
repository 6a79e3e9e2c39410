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

}  // namespace
}  // namespace crpc::replication::detail::simulation
