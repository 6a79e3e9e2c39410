// Readiness and health of members that lag. See journal/bugs/hung-disk-counts-as-healthy.md and
// journal/bugs/stuck-backup-counts-as-healthy.md.

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class MemberLagTest : public ShardFixture {
 protected:
  void set_disk_delay(std::size_t node_index, Duration delay) {
    shard->get_disk(node_index).set_options({.min_delay = delay, .max_delay = delay});
  }
  /// Runs a light load, and returns whether all three stayed ready and the shard healthy.
  bool check_health_during_load(Duration duration) {
    for (Duration time{}; time < duration; time += milliseconds(2)) {
      run_load(milliseconds(2), milliseconds(2));
      if (!get_status(kA).is_healthy || !get_status(kB).is_ready || !get_status(kC).is_ready) return false;
    }
    return true;
  }
};

TEST_F(MemberLagTest, BackupWhoseDiskHangsIsNotReady) {
  options.has_disks = true;
  start_shard();
  const LogIndex commit_index = get_status(kA).commit_index;
  set_disk_delay(kC, seconds(3600));
  run_load(seconds(2), milliseconds(100));
  ASSERT_GT(get_status(kA).commit_index, commit_index + 15);
  ASSERT_LE(shard->get_process(kC)->get_stored_position().index, commit_index);
  EXPECT_FALSE(get_status(kC).is_ready);
  EXPECT_THAT(get_status(kC).lag_reason, HasSubstr("its disk has synced the log only up to"));
  EXPECT_FALSE(get_status(kA).is_healthy);
  EXPECT_TRUE(get_status(kB).is_ready);
  EXPECT_THAT(get_consensus(kA).request_handover(get_node_address(kC)), HasSubstr("has not caught up"));
}

TEST_F(MemberLagTest, BackupWhoseDiskHangsStaysUnreadyInTheNextEpoch) {
  options.has_disks = true;
  start_shard();
  set_disk_delay(kC, seconds(3600));
  ASSERT_EQ(get_consensus(kA).request_handover(get_node_address(kB)), "");
  run_for(seconds(2));
  ASSERT_EQ(wait_for_primary(), kB);
  EXPECT_FALSE(get_status(kC).is_ready);
  EXPECT_FALSE(get_status(kB).is_healthy);
}

TEST_F(MemberLagTest, PrimaryWhoseDiskHangsIsNotHealthy) {
  options.has_disks = true;
  start_shard();
  set_disk_delay(kA, seconds(3600));
  run_load(milliseconds(1500), milliseconds(100));
  ASSERT_EQ(wait_for_primary(), kA);
  EXPECT_FALSE(get_status(kA).is_healthy);
}

TEST_F(MemberLagTest, SlowSyncsKeepABackupReady) {
  options.has_disks = true;
  start_shard();
  set_disk_delay(kC, milliseconds(300));
  EXPECT_TRUE(check_health_during_load(seconds(5)));
}

TEST_F(MemberLagTest, ShardWhoseBackupGetsNoEntriesIsNotHealthy) {
  start_shard();
  shard->block_link(kA, kC, kEntryLane, 1);
  run_load(milliseconds(300), milliseconds(1));
  EXPECT_FALSE(get_status(kA).is_healthy);
  run_load(seconds(1), milliseconds(1));
  EXPECT_FALSE(get_status(kC).is_ready);
  EXPECT_THAT(get_status(kC).lag_reason, HasSubstr("it has received the log only up to"));
  shard->block_link(kA, kC, kEntryLane, -1);
  expect_convergence();
}

// The primary notices the stop of a member only an election timeout later.
TEST_F(MemberLagTest, ShardIsNotHealthyOnceAMemberMayStop) {
  start_shard();
  get_consensus(kC).request_leave();
  wait_until([&] { return get_consensus(kC).can_leave(); });
  EXPECT_FALSE(get_status(kA).is_healthy);
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
