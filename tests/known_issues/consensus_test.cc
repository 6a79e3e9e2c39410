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

TEST_F(KnownIssueShardRecoveryTest, RolledBackStoreAllowsNoTakeoverByReplacedMembers) {
  start_shard();
  ASSERT_EQ(wait_for_primary(), kA);
  std::optional<ShardRecord> earlier;
  // B and C do not learn that D replaces C.
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event != ShardEvent::kMemberSwap || earlier) return;
    earlier = shard->get_stored_record();
    for (const std::size_t informed : {kA, kD}) {
      for (const std::size_t uninformed : {kB, kC}) {
        shard->block_link(informed, uninformed, SimulatedShard::kAllLanes, 1);
        shard->block_link(uninformed, informed, SimulatedShard::kAllLanes, 1);
      }
    }
  });
  move_shard(kA, kB, kD);
  wait_until([&] { return shard->get_counters().member_changes == 1; });
  commit_command();
  shard->get_store().overwrite_records(kService, {earlier.value()});
  EXPECT_NONFATAL_FAILURE(expect_no_violation(), "lost-entry");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
