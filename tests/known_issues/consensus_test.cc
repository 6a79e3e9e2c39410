// Open bugs of the agreement protocol.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/recovery_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

/// A rollback of whole disks changes no inode and no store id, so it looks like a crash at an earlier time.
class KnownIssueShardRecoveryTest : public ShardRecoveryTest {
 protected:
  void expect_no_violation() {
    try {
      run_for(seconds(3));
    } catch (const Violation& violation) {
      ADD_FAILURE() << violation.what();
    }
  }
};

TEST_F(KnownIssueShardRecoveryTest, RecentSnapshotsOfAllDisksAllowNoColdStart) {
  options.has_disks = true;
  start_shard();
  const std::vector<DiskImage> images = save_all_disks();
  commit_command();
  restart_from_images(images);
  EXPECT_NONFATAL_FAILURE(expect_no_violation(), "lost-entry");
}

TEST_F(KnownIssueShardRecoveryTest, RolledBackStoreCreatesNoShardAfterAllReplicasAreLost) {
  start_shard();
  for (const std::size_t node_index : {kA, kB, kC}) shard->kill_process(node_index);
  shard->get_store().overwrite_records(kService, {shard->get_written_records().front()});
  start_all_processes();
  EXPECT_NONFATAL_FAILURE(expect_no_violation(), "two-primaries");
}

TEST_F(KnownIssueShardRecoveryTest, RolledBackStoreAllowsNoRebuildByADeposedPrimary) {
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  shard->block_node(kA, 1);
  shard->get_store().set_reachable(kA, false);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
  // Of the three that knew the second epoch, the store and B forget it, and C is cut off.
  shard->get_store().overwrite_records(kService, {earlier});
  restart_process(kB);
  shard->block_node(kC, 1);
  shard->block_node(kA, -1);
  shard->get_store().set_reachable(kA, true);
  shard->get_process(kA)->submit_command(8);
  EXPECT_NONFATAL_FAILURE(expect_no_violation(), "changed-entry");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
