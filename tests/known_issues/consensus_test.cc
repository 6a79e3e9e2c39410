// Open bugs of the agreement protocol.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/recovery_fixture.h"
#include "simulation/consensus/simulated_operator.h"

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

TEST_F(KnownIssueShardRecoveryTest, RolledBackStoreLetsNoRecoveryExecuteARejectedEntry) {
  options.has_disks = true;
  start_shard();
  run_for(seconds(1));
  const LogIndex commit_index = get_status(kA).commit_index;
  const ShardRecord earlier = shard->get_stored_record().value();
  shard->block_node(kA, 1);
  shard->get_process(kA)->submit_command(8);
  run_for(milliseconds(10));
  cut_power(kA);
  shard->block_node(kA, -1);
  wait_for_primary();
  commit_command();
  for (const std::size_t node_index : {kB, kC}) cut_power(node_index);
  const auto find_last_kept_index = [&] {
    const RecoveryPlan plan =
        SimulatedOperator::choose_proposal(SimulatedOperator(*shard).fetch_delayed_report()).plan;
    return std::min(plan.last_index, plan.max_index);
  };
  const DiskImage image = shard->get_disk(kA).save_image();
  shard->start_process(kA);
  ASSERT_EQ(find_last_kept_index(), commit_index);

  cut_power(kA);
  shard->get_disk(kA).roll_back_to_image(image);
  shard->get_store().overwrite_records(kService, {earlier});
  shard->start_process(kA);
  const LogIndex last_kept_index = find_last_kept_index();
  ASSERT_GE(last_kept_index, commit_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_kept_index, commit_index), "last_kept_index");
}

class KnownIssueHiddenBackupTest : public ShardRecoveryTest {};

// See journal/bugs/recover-misses-a-silent-backup.md.
TEST_F(KnownIssueHiddenBackupTest, RecoverFindsABackupWithALongerElectionTimeout) {
  options.has_disks = true;
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  cut_power(kC);
  shard->set_election_timeout(seconds(3));
  move_shard(kA, kB, kD);
  shard->set_election_timeout(options.consensus.election_timeout);
  expect_convergence();

  // Only D keeps the last command, and the restored record has the former member C instead of D.
  for (const std::size_t node_index : {kA, kB}) {
    cut_power(node_index);
    shard->get_disk(node_index).erase();
  }
  shard->get_store().set_records(kService, {earlier});
  start_all_processes();
  const SimulatedOperator tool(*shard);
  const Address source = SimulatedOperator::choose_proposal(tool.fetch_delayed_report()).source;
  run_for(seconds(6));
  ASSERT_EQ(SimulatedOperator::choose_proposal(tool.fetch_report()).source, get_node_address(kD));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(source, get_node_address(kD)), "source");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
