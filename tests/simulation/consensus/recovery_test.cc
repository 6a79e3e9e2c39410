#include "simulation/consensus/recovery_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

TEST_F(ShardRecoveryTest, ColdStartToleratesOneOutdatedDisk) {
  options.has_disks = true;
  start_shard();
  const DiskImage image = shard->get_disk(kA).save_image();
  shard->block_node(kB, 1);
  commit_command();
  cut_all_power();
  shard->block_node(kB, -1);
  shard->get_disk(kA).roll_back_to_image(image);
  shard->start_process(kA);
  shard->start_process(kB);
  run_for(seconds(2));
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_THAT(get_status(kA).refusal_reason,
              HasSubstr("127.0.0.1:7401 has restarted, 127.0.0.1:7402 does not respond"));
  shard->start_process(kC);
  expect_convergence();
}

TEST_F(ShardRecoveryTest, DirectoriesFromBeforeTheRecordAllowNoColdStart) {
  options.has_disks = true;
  start_shard();
  const std::vector<DiskImage> images = save_all_disks();
  commit_command();
  restart_process(kC);
  wait_until([&] { return shard->get_counters().member_changes == 1; });
  restart_from_images(images);
  run_for(seconds(3));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 1);
  for (const std::size_t node_index : {kA, kB, kC})
    EXPECT_THAT(get_status(node_index).refusal_reason,
                HasSubstr("ends at entry 4 of epoch 1, but entry 5 of epoch 1 was confirmed"));
  shard->expect_lossy_recovery();
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  expect_convergence();
  shard->kill_process(kA);
  commit_command();
}

TEST_F(ShardRecoveryTest, OldDirectoriesOfAnUninterruptedEpochAllowNoColdStart) {
  options.has_disks = true;
  start_shard();
  const std::uint64_t revision = shard->get_stored_record().value().revision;
  const std::vector<DiskImage> images = save_all_disks();
  EXPECT_LT(run_load(milliseconds(1500)), milliseconds(5));
  run_for(seconds(5));
  // One write per interval in which an entry was committed.
  EXPECT_EQ(shard->get_stored_record().value().revision, revision + 2);
  restart_from_images(images);
  run_for(seconds(3));
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("the data directories are outdated"));
}

TEST_F(ShardRecoveryTest, RecentCopiesOfAllDirectoriesAllowNoColdStart) {
  options.has_disks = true;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_shard(seed);
    const std::vector<DiskImage> images = save_all_disks();
    commit_command();
    restart_from_copies(images);
    run_for(seconds(1));
    cut_all_power();  // A copy stays one.
    start_all_processes();
    expect_refusal_until_recovery("has restarted on a copy of its data directory");
  }
}

TEST_F(ShardRecoveryTest, CopyCountsAsAnOriginalOnceItsProcessHasJoined) {
  options.has_disks = true;
  start_shard();
  for (const std::size_t node_index : {kA, kB, kC}) {
    const DiskImage image = shard->get_disk(node_index).save_image();
    commit_command();
    cut_all_power();
    shard->get_disk(node_index).restore_image(image);
    start_all_processes();
    expect_convergence();
  }
}

TEST_F(ShardRecoveryTest, CopiesAfterACleanStopNeedARecoveryThatLosesNothing) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  restart_from_copies(save_all_disks());
  run_for(seconds(3));
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("has restarted on a copy of its data directory"));
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  expect_convergence();
}

TEST_F(ShardRecoveryTest, ColdStartWithOneCopySurvivesAnInterruption) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  shard->get_disk(kA).restore_image(shard->get_disk(kA).save_image());
  start_all_processes();
  wait_until([&] { return shard->get_stored_record().value().epoch == 2; });
  cut_all_power();
  start_all_processes();
  expect_convergence();
}

TEST_F(ShardRecoveryTest, CopiesAllowNoColdStartOnARolledBackStoreWithTheFinalFlag) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  const std::vector<DiskImage> images = save_all_disks();
  ShardRecord record = shard->get_stored_record().value();
  record.is_commit_final = true;
  start_all_processes();
  commit_command();
  shard->get_store().overwrite_records(kService, {record});
  restart_from_copies(images);
  run_for(seconds(3));
  EXPECT_EQ(shard->get_stored_record(), record);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("has restarted on a copy of its data directory"));
}

TEST_F(ShardRecoveryTest, OriginalsStartOnARecordWithTheFinalFlag) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  ShardRecord record = shard->get_stored_record().value();
  record.is_commit_final = true;
  shard->get_store().overwrite_records(kService, {record});
  start_all_processes();
  expect_convergence();
  EXPECT_FALSE(shard->get_stored_record().value().is_commit_final);
}

TEST_F(ShardRecoveryTest, CandidateThatHasFetchedTheCommitPositionIsNoLongerOutdated) {
  options.has_disks = true;
  options.consensus.max_uncommitted_bytes = 8 << 10;  // Each fetch has one entry.
  start_shard();
  const std::vector<DiskImage> images = save_all_disks();
  commit_command();
  const LogIndex commit_index = get_status(kA).commit_index;
  wait_until([&] { return shard->get_stored_record().value().commit_index == commit_index; });
  shard->block_node(kA, 1);
  for (int count = 0; count < 40; ++count) shard->get_process(kA)->submit_command(8);
  run_for(milliseconds(20));
  cut_all_power();
  shard->block_node(kA, -1);
  shard->get_disk(kB).roll_back_to_image(images[kB]);
  for (const std::size_t node_index : {kA, kC}) shard->get_store().set_reachable(node_index, false);
  start_all_processes();
  wait_until([&] { return get_consensus(kB).get_last_position().index >= commit_index; });
  ASSERT_EQ(get_consensus(kB).get_role(), ConsensusRole::kCandidate);
  // The source of the fetch returns with an outdated disk.
  cut_power(kA);
  shard->get_disk(kA).roll_back_to_image(images[kA]);
  for (const std::size_t node_index : {kA, kC}) shard->get_store().set_reachable(node_index, true);
  shard->start_process(kA);
  expect_convergence();
}

/// C has the entry at the record's commit position, and lacks a later one that A and B have confirmed.
class LaggingReplicaRecoveryTest : public ShardRecoveryTest {
 protected:
  void SetUp() override {
    options.has_disks = true;
    start_shard();
    old_images = save_all_disks();
    commit_command();
    const LogIndex commit_index = get_status(kA).commit_index;
    wait_until([&] { return shard->get_stored_record().value().commit_index == commit_index; });
    recent_images = save_all_disks();
    shard->block_node(kC, 1);
    commit_command();
    for (const std::size_t node_index : {kA, kB}) cut_power(node_index);
    run_for(milliseconds(100));
    shard->block_node(kC, -1);
    shard->get_disk(kA).roll_back_to_image(old_images[kA]);
  }

  std::vector<DiskImage> old_images;
  std::vector<DiskImage> recent_images;
};

TEST_F(LaggingReplicaRecoveryTest, TwoOldSnapshotsAllowNoColdStart) {
  shard->get_disk(kB).roll_back_to_image(old_images[kB]);
  start_all_processes();
  expect_refusal_until_recovery("two data directories may be outdated");
}

TEST_F(LaggingReplicaRecoveryTest, OldSnapshotAndRecentCopyAllowNoColdStart) {
  shard->get_disk(kB).restore_image(recent_images[kB]);
  start_all_processes();
  expect_refusal_until_recovery("two data directories may be outdated");
}

TEST_F(LaggingReplicaRecoveryTest, OneOldSnapshotAllowsAColdStart) {
  start_all_processes();
  expect_convergence();
}

TEST_F(ShardRecoveryTest, ShortLogOfARunningMemberIsNotOutdated) {
  options.has_disks = true;
  start_shard();
  const DiskImage image = shard->get_disk(kA).save_image();
  shard->block_node(kC, 1);
  run_load(milliseconds(1500));
  for (const std::size_t node_index : {kA, kB}) cut_power(node_index);
  shard->get_disk(kA).roll_back_to_image(image);
  shard->block_node(kC, -1);
  start_all_processes();
  expect_convergence();
}

TEST_F(ShardRecoveryTest, CleanStopExposesSnapshotsThatLackOneEntry) {
  options.has_disks = true;
  start_shard();
  const std::vector<DiskImage> images = save_all_disks();
  commit_command();
  stop_cleanly();
  restart_from_images(images);
  expect_refusal_until_recovery("the data directories are outdated");
}

TEST_F(ShardRecoveryTest, CleanStopProvesNothingOnceTheShardHasContinued) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  const std::vector<DiskImage> images = save_all_disks();
  start_all_processes();
  commit_command();
  restart_from_copies(images);
  expect_refusal_until_recovery("has restarted on a copy of its data directory");
}

TEST_F(ShardRecoveryTest, FirstRecordCreatesNoShardAfterAllReplicasAreLost) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_shard(seed);
    for (const std::size_t node_index : {kA, kB, kC}) shard->kill_process(node_index);
    shard->get_store().set_records(kService, {shard->get_written_records().front()});
    start_all_processes();
    expect_refusal_until_recovery("the store was restored from a backup");
  }
}

TEST_F(ShardRecoveryTest, BackupOfAStoppedShardAndOfItsStoreAllowsNoColdStart) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  const std::vector<DiskImage> images = save_all_disks();
  const ShardRecord record = shard->get_stored_record().value();
  start_all_processes();
  commit_command();
  shard->get_store().set_records(kService, {record});
  restart_from_copies(images);
  expect_refusal_until_recovery("the store was restored from a backup");
}

TEST_F(ShardRecoveryTest, RecoveryOutlastsALateSwapOnTheRestoredRecord) {
  start_shard();
  restart_process(kC);
  wait_until([&] { return shard->get_counters().member_changes == 1; });
  const std::vector<ShardRecord> records = shard->get_written_records();
  shard->get_store().set_records(kService, {records[0]});
  run_for(seconds(2));
  shard->get_store().overwrite_records(kService, {records[1]});
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  run_for(milliseconds(200));
  expect_convergence();
  EXPECT_EQ(get_status(kA).store_error, "");
}

TEST_F(ShardRecoveryTest, LateTakeoverOnTheRestoredRecordCreatesNoPrimary) {
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  restart_process(kC);
  wait_until([&] { return shard->get_counters().member_changes == 1; });
  shard->block_node(kB, 1);
  commit_command();  // Of the members of `earlier`, only A stores it.
  shard->get_store().set_records(kService, {earlier});
  ShardRecord takeover = earlier;
  ++takeover.epoch;
  takeover.primary = earlier.members[kB];
  const auto connection = shard->get_store().connect_client(kB);
  connection->compare_and_swap(kService, earlier, takeover, [](const StoreReply&) {});
  wait_until([&] { return shard->get_stored_record().value().epoch == takeover.epoch; });
  shard->block_node(kB, -1);
  run_for(seconds(3));
  EXPECT_EQ(get_status(kB).epoch, takeover.epoch);
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_NE(get_status(kB).store_error.find("restored from a backup"), std::string::npos);
}

TEST_F(ShardRecoveryTest, RecoveryOfARestoredStoreKeepsTheNewAddresses) {
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  move_shard(kD, kB, kC);
  run_for(seconds(2));
  shard->get_store().set_records(kService, {earlier});
  run_for(seconds(2));
  EXPECT_EQ(get_consensus(wait_for_primary()).request_recovery(), "");
  run_for(milliseconds(100));
  EXPECT_EQ(shard->get_stored_record().value().addresses[0], get_node_address(kD));
  expect_convergence();
}

TEST_F(ShardRecoveryTest, MemberThatIsBeingReplacedCanRecoverTheShard) {
  start_shard();
  shard->set_addresses({get_node_address(kA), get_node_address(kD), get_node_address(kC)});
  run_for(seconds(2));
  restart_process(kA);
  restart_process(kC);
  shard->start_process(kD);
  run_for(seconds(1));
  EXPECT_EQ(get_consensus(kB).request_recovery(), "");
  expect_convergence();
}

TEST_F(ShardRecoveryTest, SlowColdStartIsNotInterruptedByAnother) {
  options.has_disks = true;
  start_shard();
  cut_all_power();
  for (const std::size_t sender : {kA, kB, kC})
    for (const std::size_t receiver : {kA, kB, kC}) shard->block_link(sender, receiver, kEntryLane, 1);
  start_all_processes();
  run_for(seconds(2));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 2);
}

TEST_F(ShardRecoveryTest, CopiesOfOneDirectoryAllowNoColdStart) {
  options.has_disks = true;
  start_shard();
  cut_all_power();
  for (const std::size_t node_index : {kB, kC})
    shard->get_disk(node_index).restore_image(shard->get_disk(kA).save_image());
  start_all_processes();
  run_for(seconds(2));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 1);
}

TEST_F(ShardRecoveryTest, SealSurvivesAPowerLoss) {
  options.has_disks = true;
  start_shard();
  shard->kill_process(kA);
  shard->get_store().set_reachable(kC, false);
  shard->block_link(kB, kC, kEntryLane, 1);
  wait_until([&] { return shard->find_primary() == kB; });
  cut_power(kC);
  shard->start_process(kC);
  EXPECT_EQ(get_consensus(kC).get_last_position().epoch, 1);
  EXPECT_EQ(get_consensus(kC).get_epoch(), 2);
}

TEST_F(ShardRecoveryTest, PrimaryWithAFullDiskIsReplaced) {
  options.has_disks = true;
  start_shard();
  shard->get_disk(kA).set_capacity(shard->get_disk(kA).get_file_system().get_used_bytes() + 500);
  EXPECT_LT(run_load(milliseconds(300)), milliseconds(70));
  EXPECT_EQ(get_consensus(kA).get_role(), ConsensusRole::kFailed);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("No space left"));
  EXPECT_EQ(shard->get_process(kA)->count_open_requests(), 0);
  shard->get_disk(kA).set_capacity(SimulatedFileSystem::kUnlimited);
  restart_process(kA);
  expect_convergence();
}

TEST_F(ShardRecoveryTest, LastBackupRefusesUntilTheOperatorRecovers) {
  start_shard();
  EXPECT_THAT(get_consensus(kA).request_recovery(), HasSubstr("is serving"));
  EXPECT_THAT(get_consensus(kB).request_recovery(), HasSubstr("has the primary 127.0.0.1:7400"));
  restart_process(kA);
  restart_process(kC);
  run_for(seconds(3));
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_THAT(get_status(kB).refusal_reason, HasSubstr("127.0.0.1:7400 has restarted without its data"));
  EXPECT_THAT(get_status(kC).refusal_reason, HasSubstr("crpc shard recover"));
  EXPECT_EQ(get_consensus(kB).request_recovery(), "");
  expect_convergence();
}

TEST_F(ShardRecoveryTest, ProcessThatReturnsAfterARecoveryDropsTheDiscardedUpdates) {
  start_shard();
  shard->block_link(kA, kB, kEntryLane, 1);
  run_load(milliseconds(20));
  shard->block_node(kC, 1);
  shard->block_link(kA, kB, kEntryLane, -1);
  restart_process(kA);
  run_for(milliseconds(200));
  shard->expect_lossy_recovery();
  EXPECT_EQ(get_consensus(kB).request_recovery(), "");
  commit_command();
  shard->block_node(kC, -1);
  expect_convergence();
  EXPECT_EQ(get_status(kC).counters.snapshots_installed, 1);
}

TEST_F(ShardRecoveryTest, EmptiedStoreIsAnErrorThatRecoveryRepairs) {
  start_shard();
  const ShardRecord record = shard->get_stored_record().value();
  shard->get_store().set_records(kService, {});
  EXPECT_LT(run_load(milliseconds(1200), milliseconds(2)), milliseconds(5));
  EXPECT_EQ(get_status(kB).store_error, "the store has no record of shard 0");
  EXPECT_THAT(get_consensus(kA).request_recovery(), HasSubstr("create the cluster"));
  shard->get_store().create_cluster(kService, {record.addresses});
  run_for(milliseconds(1200));
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  run_for(milliseconds(100));
  expect_convergence();
  EXPECT_EQ(shard->get_stored_record().value().cluster_id, record.cluster_id);
  EXPECT_EQ(get_status(kA).store_error, "");
}

// See journal/bugs/repeated-recovery-keeps-commit-position.md.
TEST_F(ShardRecoveryTest, RecoveryOfTheOnlyMemberResetsTheCommitPosition) {
  start_shard();
  for (const std::size_t node_index : {kB, kC}) shard->kill_process(node_index);
  run_for(seconds(1));
  const auto recover_shard = [&] {
    shard->expect_lossy_recovery();
    EXPECT_EQ(get_consensus(kA).request_recovery(), "");
    run_for(seconds(1));
  };
  recover_shard();
  // As a restored record, whose commit position is in a history that this process has discarded.
  ShardRecord record = shard->get_stored_record().value();
  record.commit_epoch = record.epoch;
  record.commit_index = 100;
  shard->get_store().set_records(kService, {record});
  run_for(seconds(2));
  recover_shard();
  EXPECT_EQ(shard->get_stored_record().value().commit_index, 0U);
  for (const std::size_t node_index : {kB, kC}) shard->start_process(node_index);
  expect_convergence();
}

// See journal/bugs/recover-misses-a-replica-that-only-answers.md.
TEST_F(ShardRecoveryTest, StatusListsAPeerThatHasOnlyAnsweredAVoteRequest) {
  start_shard();
  shard->start_process(kD);
  run_for(milliseconds(500));
  EXPECT_THAT(get_status(kD).recent_peers, ::testing::Contains(get_node_address(kB)));
}

TEST_F(ShardRecoveryTest, NewRecordCreatesNoShardOverAnOldDirectory) {
  options.has_disks = true;
  start_shard();
  cut_all_power();
  shard->get_disk(kA).erase();
  shard->get_disk(kB).erase();
  shard->get_store().create_cluster(kService, {shard->get_stored_record().value().addresses});
  start_all_processes();
  run_for(seconds(3));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 0);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("127.0.0.1:7402 has the data of another cluster"));
  EXPECT_EQ(get_consensus(kC).request_recovery(), "");
  expect_convergence();
}

TEST_F(ShardRecoveryTest, StoreRestoredToItsFirstRecordCreatesNoShard) {
  options.has_disks = true;
  start_shard();
  cut_all_power();
  shard->get_disk(kA).erase();
  shard->get_store().set_records(kService, {shard->get_written_records().front()});
  start_all_processes();
  run_for(seconds(3));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 0);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("the store is outdated: its record has epoch 0"));
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
