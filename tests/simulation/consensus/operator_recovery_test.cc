// Recoveries through the logic of the crpc tool, after restores and moves.

#include "simulation/consensus/recovery_fixture.h"
#include "simulation/consensus/simulated_operator.h"

namespace crpc::replication::detail::simulation {
namespace {

using ::testing::AllOf;
using ::testing::Contains;

class OperatorRecoveryTest : public ShardRecoveryTest {
 protected:
  struct Backup {
    ShardRecord record;
    std::vector<DiskImage> images;
  };

  void start_operated_shard() {
    options.has_disks = true;
    start_shard();
    tool.emplace(*shard);
  }
  ShardRecord get_record() { return shard->get_stored_record().value(); }
  crpc_tool::RecoveryProposal propose_recovery() {
    return SimulatedOperator::choose_proposal(tool->fetch_report());
  }
  static ShardAddresses make_addresses(std::size_t first, std::size_t second, std::size_t third) {
    return {get_node_address(first), get_node_address(second), get_node_address(third)};
  }
  void restore_store(const ShardRecord& record) {
    shard->get_store().set_records(kService, {record});
    run_for(seconds(2));
  }
  void recover_shard() {
    const std::uint64_t generation = get_recovery_generation(get_record().epoch);
    ASSERT_EQ(tool->recover_shard(), "");
    wait_until([&] { return get_recovery_generation(get_record().epoch) > generation; });
    run_for(milliseconds(100));
  }
  /// C stays down with its own directory.
  void restore_backup_on_two_nodes(const Backup& backup) {
    cut_all_power();
    for (const std::size_t node_index : {kA, kB}) {
      shard->get_disk(node_index).restore_image(backup.images[node_index]);
      shard->start_process(node_index);
    }
    restore_store(backup.record);
    shard->forget_history();
    recover_shard();
  }
  void finish_move(std::size_t first, std::size_t second, std::size_t third) {
    move_shard(first, second, third);
    wait_until([&] {
      return std::ranges::equal(get_record().members, make_addresses(first, second, third), {},
                                &Member::address);
    });
    expect_convergence();
  }
  /// Moves the shard to C, D and E. A and B are stopped, and the store is restored to a record with A, B and
  /// C.
  void lose_record_of_move() {
    const ShardRecord earlier = get_record();
    finish_move(kD, kE, kC);
    for (const std::size_t node_index : {kA, kB}) shard->kill_process(node_index);
    get_consensus(wait_for_primary()).request_handover(get_node_address(kD));
    wait_until([&] { return shard->find_primary() == kD; });
    expect_convergence();
    restore_store(earlier);
  }

  std::optional<SimulatedOperator> tool;
};

TEST_F(OperatorRecoveryTest, RepeatedRecoveryOfOneBackupHasAnotherEpochEvenAtTheSameTime) {
  start_operated_shard();
  const Backup backup{get_record(), save_all_disks()};
  std::set<Epoch> epochs;
  for (std::size_t count = 1; count <= 5; ++count) {
    tool->unix_seconds = 0;
    restore_backup_on_two_nodes(backup);
    epochs.insert(get_record().epoch);
    EXPECT_EQ(epochs.size(), count);
  }
}

TEST_F(OperatorRecoveryTest, ReplicaOfADiscardedRecoveryGetsASnapshot) {
  start_operated_shard();
  const Backup backup{get_record(), save_all_disks()};
  for (int count = 0; count < 2; ++count) {
    restore_store(get_record());
    recover_shard();
    expect_convergence();
  }
  restore_backup_on_two_nodes(backup);
  commit_command();
  const Epoch epoch = get_record().epoch;
  shard->start_process(kC);
  expect_convergence();
  EXPECT_EQ(get_status(kC).epoch, epoch);
}

TEST_F(OperatorRecoveryTest, ToolNamesTheCopyOfARecoveryWhoseClockWasBehind) {
  start_operated_shard();
  const Backup backup{get_record(), save_all_disks()};
  restore_store(backup.record);
  recover_shard();
  expect_convergence();
  tool->unix_seconds -= 3600;
  restore_backup_on_two_nodes(backup);
  run_for(seconds(1));
  shard->start_process(kC);
  run_for(seconds(2));
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_THAT(propose_recovery().possibly_better_copies, Contains(get_node_address(kA)));
  shard->kill_process(kC);
  recover_shard();
  shard->start_process(kC);
  expect_convergence();
}

TEST_F(OperatorRecoveryTest, ToolFindsThePrimaryAtAnAddressThatTheStoreHasLost) {
  start_operated_shard();
  lose_record_of_move();
  const crpc_tool::RecoveryProposal proposal = propose_recovery();
  EXPECT_EQ(proposal.source, get_node_address(kD));
  EXPECT_EQ(proposal.confirmation, "none");
  EXPECT_THAT(proposal.description, HasSubstr("replaces 127.0.0.1:7400"));
  recover_shard();
  EXPECT_THAT(get_record().addresses, ::testing::UnorderedElementsAreArray(make_addresses(kC, kD, kE)));
  expect_convergence();
}

TEST_F(OperatorRecoveryTest, RestartedFormerMemberLeadsTheToolToThePrimary) {
  start_operated_shard();
  lose_record_of_move();
  shard->kill_process(kC);
  shard->start_process(kA);
  run_for(seconds(1));
  EXPECT_THAT(get_consensus(kA).request_recovery(), HasSubstr("has the primary 127.0.0.1:7403"));
  EXPECT_EQ(propose_recovery().source, get_node_address(kD));
}

TEST_F(OperatorRecoveryTest, RestartedFormerMemberLeadsTheToolToTheLastBackup) {
  start_operated_shard();
  lose_record_of_move();
  for (const std::size_t node_index : {kC, kD}) shard->kill_process(node_index);
  shard->start_process(kA);
  run_for(seconds(1));
  const crpc_tool::RecoveryProposal proposal = propose_recovery();
  EXPECT_EQ(proposal.source, get_node_address(kE));
  EXPECT_THAT(proposal.possibly_better_copies, Contains(get_node_address(kD)));
}

TEST_F(OperatorRecoveryTest, FormerMemberRefusesARecoveryWithoutAPlan) {
  start_operated_shard();
  const ShardRecord earlier = get_record();
  finish_move(kD, kB, kC);
  run_for(seconds(2));
  shard->block_node(kA, 1);
  restore_store(earlier);
  EXPECT_THAT(get_consensus(kA).request_recovery(), HasSubstr("the shard has run at 127.0.0.1:7403"));
}

TEST_F(OperatorRecoveryTest, RecoveryKeepsTheAddressesThatTheOperatorHasJustWritten) {
  start_operated_shard();
  const ShardRecord earlier = get_record();
  run_load(seconds(4), milliseconds(50));
  for (const std::size_t node_index : {kB, kC}) cut_power(node_index);
  restore_store(earlier);
  move_shard(kA, kD, kE);
  wait_until([&] { return get_record().addresses == make_addresses(kA, kD, kE); });
  ASSERT_LT(get_record().revision, get_consensus(kA).get_record()->revision);
  recover_shard();
  EXPECT_EQ(get_record().addresses, make_addresses(kA, kD, kE));
  expect_convergence();
}

TEST_F(OperatorRecoveryTest, RecoveryUndoesNoReplacementAfterTheProposal) {
  start_operated_shard();
  restore_store(get_record());
  const crpc_tool::RecoveryProposal proposal = propose_recovery();
  shard->set_addresses(make_addresses(kA, kB, kD));
  run_for(seconds(2));
  tool->execute_proposal(proposal);
  run_for(seconds(2));
  EXPECT_EQ(get_record().addresses, make_addresses(kA, kB, kD));
}

TEST_F(OperatorRecoveryTest, LosslessRecoveryIsRefusedOnceThePrimaryHasStoppedServing) {
  start_operated_shard();
  restore_store(get_record());
  const crpc_tool::RecoveryProposal proposal = propose_recovery();
  shard->block_node(kA, 1);
  run_for(seconds(1));
  EXPECT_THAT(tool->execute_proposal(proposal), HasSubstr("no longer serves"));
}

TEST_F(OperatorRecoveryTest, DeposedPrimaryAddsNoMemberOnARestoredRecord) {
  start_shard();
  const ShardRecord earlier = get_record();
  shard->block_node(kA, 1);
  shard->get_process(kA)->pause_for(seconds(1));
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
  // A notices the restore only in the reply to its swap, and only an empty process answers it.
  shard->get_store().overwrite_records(kService, {earlier});
  bool is_restored = false;
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event == ShardEvent::kMemberSwap && !std::exchange(is_restored, true))
      shard->get_store().set_records(kService, {earlier});
  });
  shard->kill_process(kC);
  restart_process(kB);
  shard->block_node(kA, -1);
  run_load(seconds(3), milliseconds(5));
  EXPECT_NE(get_record().members, earlier.members);
  EXPECT_EQ(get_consensus(kA).get_record()->members, earlier.members);
}

TEST_F(OperatorRecoveryTest, ReportedLossAllowsARecoveryThatKeepsTheMembers) {
  start_operated_shard();
  EXPECT_THAT(tool->recover_shard(), HasSubstr("needs no recovery"));
  tool->reported_loss = "an update is missing";
  EXPECT_EQ(propose_recovery().confirmation, "reported");
  const ShardRecord earlier = get_record();
  recover_shard();
  EXPECT_EQ(get_record().members, earlier.members);
  expect_convergence();
}

TEST_F(OperatorRecoveryTest, ToolAsksTheNextMembers) {
  start_operated_shard();
  ShardRecord record = get_record();
  record.next_members = record.members;
  record.next_members[2].address = get_node_address(kE);
  EXPECT_THAT(crpc_tool::list_record_addresses(record), Contains(get_node_address(kE)));
}

TEST_F(OperatorRecoveryTest, ToolAsksAPrimaryThatIsNoMember) {
  start_operated_shard();
  ShardRecord record = get_record();
  record.primary.address = get_node_address(kE);
  EXPECT_THAT(crpc_tool::list_record_addresses(record), Contains(get_node_address(kE)));
}

TEST_F(OperatorRecoveryTest, ReplacedReplicaLeadsTheToolToItsCopyAfterTheStoreIsLost) {
  start_operated_shard();
  shard->block_node(kC, 1);
  commit_command();
  cut_all_power();
  shard->block_node(kC, -1);
  shard->get_store().create_cluster(kService, {get_record().addresses});
  start_all_processes();
  move_shard(kD, kE, kC);
  run_for(seconds(2));
  EXPECT_EQ(propose_recovery().plan.last_index, get_consensus(kA).get_last_position().index);
}

TEST_F(OperatorRecoveryTest, RecoveryWhoseSourceHasLostItsStateAsksForAnother) {
  options.snapshot = {.chunk_count = 10, .chunk_time = milliseconds(50)};
  start_operated_shard();
  move_shard(kA, kB, kD);
  wait_until([&] { return !get_status(kD).has_state; });
  for (const std::size_t sender : {kA, kB, kC}) shard->block_link(sender, kD, kSnapshotLane, 1);
  // A swap that D has sent before the snapshot's first chunk lands now.
  ShardRecord record = get_record();
  record.epoch += Epoch{1} << kRecoveryGenerationShift;
  record.primary = get_status(kD).self;
  record.members = {Member{}, Member{}, record.primary};
  record.commit_epoch = record.commit_index = 0;
  shard->get_store().connect_client(kD)->compare_and_swap(kService, get_record(), record,
                                                          [](const StoreReply&) {});
  run_for(seconds(2));
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("run 'crpc shard recover' again"));
  for (const std::size_t sender : {kA, kB, kC}) shard->block_link(sender, kD, kSnapshotLane, -1);
  recover_shard();
  expect_convergence();
}

class UncommittedEntryTest : public OperatorRecoveryTest, public ::testing::WithParamInterface<bool> {
 protected:
  /// Cuts A off with three uncommitted entries, and restarts it if the parameter says so.
  void SetUp() override {
    start_operated_shard();
    run_for(milliseconds(200));
    commit_index = get_status(kA).commit_index;
    shard->block_node(kA, 1);
    for (int count = 0; count < 3; ++count) shard->get_process(kA)->submit_command(8);
    run_for(milliseconds(10));
    if (GetParam()) restart_process(kA);
  }
  void replace_backups_with_empty_ones() {
    for (const std::size_t node_index : {kB, kC}) {
      shard->kill_process(node_index);
      shard->get_disk(node_index).erase();
    }
    shard->block_node(kA, -1);
    start_all_processes();
    run_for(seconds(2));
  }

  LogIndex commit_index = 0;
};

TEST_P(UncommittedEntryTest, RecoveryDiscardsWhatALaterPrimaryMayHaveRejected) {
  run_for(seconds(3));
  ASSERT_GT(get_record().commit_epoch, 1);
  replace_backups_with_empty_ones();
  const crpc_tool::RecoveryProposal proposal = crpc_tool::propose_recovery(tool->fetch_report());
  EXPECT_EQ(proposal.confirmation, "");
  EXPECT_THAT(proposal.description, AllOf(HasSubstr("may have been confirmed"), HasSubstr("not executed")));
  const crpc_tool::UndecidedEntries entries =
      proposal.undecided_entries.value_or(crpc_tool::UndecidedEntries{});
  const std::string whole_log = fmt::format("1:{}", commit_index + 3);
  EXPECT_EQ(entries.discard_value, fmt::format("1:{}", commit_index));
  EXPECT_EQ(entries.execute_value, whole_log);
  EXPECT_EQ(crpc_tool::propose_recovery(tool->fetch_report(), whole_log).plan.max_index, UINT64_MAX);
  recover_shard();
  wait_until_healthy();
  cut_all_power();
  start_all_processes();
  // Only the recovery's empty entry follows.
  EXPECT_EQ(get_consensus(kA).get_last_position().index, commit_index + 1);
  expect_convergence();
}

TEST_P(UncommittedEntryTest, RecoveryDiscardsThemIfTheStoreHasLostTheLaterEpoch) {
  const ShardRecord earlier = get_record();
  const std::vector<DiskImage> images = save_all_disks();
  wait_until([&] { return shard->find_primary() && shard->find_primary() != kA; });
  shard->get_store().set_records(kService, {earlier});
  restart_from_copies(images);
  shard->block_node(kA, -1);
  run_for(seconds(2));
  EXPECT_EQ(propose_recovery().plan.max_index, commit_index);
}

TEST_F(OperatorRecoveryTest, RecoveryDiscardsAnEntryThatOnlyAJoinerAlsoHas) {
  start_operated_shard();
  const LogIndex commit_index = leave_rejected_entry_on_joiner();
  run_for(seconds(2));
  ASSERT_EQ(get_consensus(kD).get_last_position(), get_consensus(kA).get_last_position());
  EXPECT_EQ(propose_recovery().plan.max_index, commit_index);
}

// See journal/bugs/recover-takes-a-joiner-for-a-member.md.
TEST_F(OperatorRecoveryTest, RecoveryFromAJoinerDiscardsAnEntryThatOnlyThePrimaryAlsoHas) {
  start_operated_shard();
  const LogIndex commit_index = leave_rejected_entry_on_joiner();
  run_for(seconds(2));
  crpc_tool::ShardReport report = tool->fetch_report();
  std::ranges::reverse(report.replicas);
  const crpc_tool::RecoveryProposal proposal = SimulatedOperator::choose_proposal(report);
  ASSERT_EQ(proposal.source, get_node_address(kD));
  EXPECT_EQ(proposal.plan.max_index, commit_index);
}

TEST_F(OperatorRecoveryTest, JoinerOnACopyOfAMembersDirectoryDecidesNoEntry) {
  start_operated_shard();
  shard->get_disk(kD).restore_image(shard->get_disk(kC).save_image());
  const LogIndex commit_index = leave_rejected_entry_on_joiner();
  run_for(seconds(2));
  ASSERT_EQ(get_status(kD).self.directory_id >> 32, get_record().members[2].directory_id >> 32);
  EXPECT_EQ(propose_recovery().plan.max_index, commit_index);
}

TEST_F(OperatorRecoveryTest, ToolPrefersAnEqualCopyThatKnowsItsCommits) {
  start_operated_shard();
  const LogIndex commit_index = leave_rejected_entry_on_joiner();
  run_for(seconds(2));
  crpc_tool::ShardReport report = tool->fetch_report();
  report.replicas.front().status.value().known_commit_index.reset();
  EXPECT_EQ(SimulatedOperator::choose_proposal(report).plan.max_index, commit_index);
}

// See journal/bugs/recover-denies-a-lost-record.md.
TEST_F(OperatorRecoveryTest, ToolNoticesALostOrRestoredStoreBeforeThePrimary) {
  start_operated_shard();
  for (const bool is_restored : {false, true}) {
    if (is_restored) {
      shard->get_store().set_records(kService, {get_record()});
    } else {
      shard->get_store().create_cluster(kService, {get_record().addresses});
    }
    const crpc_tool::RecoveryProposal proposal = propose_recovery();
    ASSERT_EQ(proposal.confirmation, "none");
    ASSERT_THAT(tool->execute_proposal(proposal), HasSubstr("at the last read of the store"));
    run_for(milliseconds(20));
    recover_shard();
    expect_convergence();
  }
}

TEST_F(OperatorRecoveryTest, RecoveryOnARestoredStoreDiscardsAnEntryThatOnlyAJoinerAlsoHas) {
  start_operated_shard();
  const LogIndex commit_index = leave_rejected_entry_on_joiner();
  restore_store(get_record());
  EXPECT_EQ(propose_recovery().plan.max_index, commit_index);
  for (const std::size_t node_index : {kA, kD}) restart_process(node_index);
  run_for(seconds(2));
  ASSERT_EQ(get_consensus(kD).get_last_position(), get_consensus(kA).get_last_position());
  EXPECT_EQ(propose_recovery().plan.max_index, commit_index);
}

TEST_F(OperatorRecoveryTest, RecoveryFromALoneCrashedBackupKeepsEveryConfirmedUpdate) {
  start_operated_shard();
  shard->block_node(kC, 1);
  run_load(milliseconds(250), milliseconds(1));
  commit_command();
  const LogIndex index = get_status(kA).commit_index;
  cut_all_power();
  shard->get_store().create_cluster(kService, {get_record().addresses});
  for (int start_count = 0; start_count < 2; ++start_count) {
    shard->start_process(kB);
    run_for(seconds(1));
    EXPECT_EQ(crpc_tool::propose_recovery(tool->fetch_report()).confirmation, fmt::format("1:{}", index));
    cut_power(kB);
  }
}

/// A's directory is the same whether its backups have stored the last entry or not.
TEST_F(OperatorRecoveryTest, ToolDoesNotChooseForTheLastEntriesOfALoneCrashedPrimary) {
  start_operated_shard();
  run_load(milliseconds(250), milliseconds(1));
  commit_command();
  const LogIndex index = get_consensus(kA).get_last_position().index;
  run_for(milliseconds(2));
  cut_all_power();
  shard->get_store().create_cluster(kService, {get_record().addresses});
  shard->start_process(kA);
  run_for(seconds(1));
  ASSERT_LT(get_status(kA).known_commit_index.value_or(0), index);
  const crpc_tool::ShardReport report = tool->fetch_report();
  for (const char* choice : {"", "1:1"})
    EXPECT_EQ(crpc_tool::propose_recovery(report, choice).confirmation, "");
  const crpc_tool::RecoveryProposal proposal = SimulatedOperator::choose_proposal(report, false);
  EXPECT_EQ(proposal.confirmation, fmt::format("1:{}", index));
  EXPECT_EQ(proposal.plan.max_index, UINT64_MAX);
}

TEST_F(OperatorRecoveryTest, RecoveryKeepsAnEntryOfTwoMembersAfterAFailedTakeover) {
  start_operated_shard();
  shard->block_node(kC, 1);
  commit_command();
  const LogIndex index = get_status(kA).commit_index;
  const std::vector<DiskImage> images = save_all_disks();
  cut_all_power();
  ShardRecord record = get_record();
  ++record.epoch;
  shard->get_store().connect_client(kD)->compare_and_swap(kService, get_record(), record,
                                                          [](const StoreReply&) {});
  run_for(milliseconds(100));
  restart_from_copies(images);
  run_for(seconds(2));
  ASSERT_LT(get_status(kA).known_commit_index.value_or(0), index);
  EXPECT_EQ(propose_recovery().confirmation, fmt::format("1:{}", index));
}

TEST_F(OperatorRecoveryTest, ToolWarnsOfAMoveThatNoRunningReplicaKnows) {
  start_operated_shard();
  lose_record_of_move();
  cut_all_power();
  for (const std::size_t node_index : {kD, kE}) cut_power(node_index);
  shard->start_process(kA);
  run_for(seconds(1));
  EXPECT_THAT(propose_recovery().description, HasSubstr("If the shard has moved"));
}

class PreviousReleaseDirectoryTest : public OperatorRecoveryTest,
                                     public ::testing::WithParamInterface<bool> {};

TEST_P(PreviousReleaseDirectoryTest, RecoveryDiscardsNothingAfterAnOldCommitPosition) {
  start_operated_shard();
  run_for(seconds(2));
  const Backup backup{get_record(), save_all_disks()};
  ASSERT_GT(backup.record.commit_index, 0U);
  run_load(seconds(1), milliseconds(50));
  const LogIndex index = get_consensus(kA).get_last_position().index;
  cut_all_power();
  // Version 0.2.0 writes an empty marker and no commit position. After a rollback, an old position is left.
  DiskImage image = shard->get_disk(kA).save_image();
  image.at("marker").clear();
  image.erase("commit");
  if (GetParam()) image["commit"] = backup.images[kA].at("commit");
  shard->get_disk(kA).restore_image(image);
  shard->start_process(kA);
  restart_process(kA);
  restore_store(backup.record);
  EXPECT_EQ(propose_recovery().confirmation, fmt::format("1:{}", index));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRollback, PreviousReleaseDirectoryTest, ::testing::Bool());

TEST_F(OperatorRecoveryTest, RecoveryKeepsAnEntryThatTwoDisksHave) {
  start_operated_shard();
  shard->block_node(kC, 1);
  commit_command();
  const LogIndex index = get_status(kA).commit_index;
  cut_all_power();
  shard->block_node(kC, -1);
  shard->get_store().set_records(kService, {get_record()});
  start_all_processes();
  run_for(seconds(2));
  ASSERT_LT(get_status(kA).known_commit_index.value_or(0), index);
  EXPECT_EQ(propose_recovery().confirmation, fmt::format("1:{}", index));
  EXPECT_THAT(propose_recovery().description, ::testing::Not(HasSubstr("not executed")));
}

TEST_F(OperatorRecoveryTest, RecoveryKeepsTheLastCommitOfACleanlyStoppedPrimary) {
  start_operated_shard();
  commit_command();
  const LogIndex index = get_status(kA).commit_index;
  get_consensus(kA).save_final_commit_hint();
  cut_all_power();
  shard->get_store().create_cluster(kService, {get_record().addresses});
  shard->start_process(kA);
  run_for(seconds(1));
  EXPECT_EQ(get_status(kA).known_commit_index, index);
  EXPECT_EQ(propose_recovery().confirmation, fmt::format("1:{}", index));
}

TEST_F(OperatorRecoveryTest, RecoveryKeepsTheWholeLogOfTheLastEpoch) {
  start_operated_shard();
  commit_command();
  const LogIndex index = get_status(kA).commit_index;
  cut_all_power();
  shard->start_process(kA);
  run_for(seconds(2));
  ASSERT_LT(get_status(kA).known_commit_index.value_or(0), index);
  EXPECT_EQ(propose_recovery().confirmation, fmt::format("1:{}", index));
  EXPECT_THAT(propose_recovery().description, ::testing::Not(HasSubstr("not executed")));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRestart, UncommittedEntryTest, ::testing::Bool());

class ForeignDirectoryTest : public OperatorRecoveryTest {
 protected:
  /// Stops the shard and creates its record anew. C gets a longer log of another cluster.
  void lose_store_and_exchange_directory() {
    SimulatedShard other(2, {.has_disks = true});
    for (const std::size_t node_index : {kA, kB, kC}) other.start_process(node_index);
    for (int count = 0; count < 20; ++count) {
      other.get_events().run_for(milliseconds(50));
      other.get_process(kA)->submit_command(8);
    }
    start_operated_shard();
    cluster_id = get_record().cluster_id;
    own_image = shard->get_disk(kC).save_image();
    cut_all_power();
    shard->get_disk(kC).restore_image(other.get_disk(kC).save_image());
    shard->get_store().create_cluster(kService, {get_record().addresses});
  }
  void expect_recovery_on_own_directories() {
    shard->kill_process(kC);
    shard->get_disk(kC).restore_image(own_image.value());
    start_all_processes();
    run_for(seconds(2));
    recover_shard();
    EXPECT_EQ(get_record().cluster_id, cluster_id);
    expect_convergence();
  }

  ClusterId cluster_id = 0;
  std::optional<DiskImage> own_image;
};

TEST_F(ForeignDirectoryTest, ToolRefusesCopiesOfDifferentClusters) {
  lose_store_and_exchange_directory();
  start_all_processes();
  run_for(seconds(1));
  EXPECT_THAT(tool->recover_shard(), AllOf(HasSubstr("different clusters"), HasSubstr("at 127.0.0.1:7402")));
  expect_recovery_on_own_directories();
}

TEST_F(ForeignDirectoryTest, RecoveryFromAForeignCopyCanBeRepeatedUntilItCommits) {
  lose_store_and_exchange_directory();
  shard->start_process(kC);
  run_for(seconds(1));
  recover_shard();
  ASSERT_NE(get_record().cluster_id, cluster_id);
  expect_recovery_on_own_directories();
}

// See journal/bugs/recover-misses-a-silent-backup.md.
TEST_F(OperatorRecoveryTest, RecoverFindsABackupBeforeItsElectionTimeout) {
  start_operated_shard();
  const ShardRecord earlier = get_record();
  cut_power(kC);
  move_shard(kA, kB, kD);
  expect_convergence();
  commit_command();

  // Only D keeps that command, and the restored record has the former member C instead of D.
  for (const std::size_t node_index : {kA, kB}) {
    cut_power(node_index);
    shard->get_disk(node_index).erase();
  }
  shard->get_store().set_records(kService, {earlier});
  start_all_processes();
  run_for(options.consensus.election_timeout / 2);
  ASSERT_EQ(propose_recovery().source, get_node_address(kC));
  EXPECT_EQ(SimulatedOperator::choose_proposal(tool->fetch_delayed_report()).source, get_node_address(kD));
}

// See journal/bugs/recover-discards-loading-replica.md.
TEST_F(OperatorRecoveryTest, RecoverRefusesWhileTheBestCopyIsLoading) {
  options.consensus.checkpoint_log_bytes = 512;
  start_operated_shard();
  run_load(seconds(1), milliseconds(5));
  ASSERT_GT(get_status(kC).counters.checkpoints_written, 0U);
  cut_all_power();
  for (const std::size_t node_index : {kA, kB}) shard->get_disk(node_index).erase();
  start_all_processes();
  shard->get_process(kC)->set_snapshot_shape({.chunk_time = seconds(1)});
  const crpc_tool::ShardReport report = tool->fetch_delayed_report();
  ASSERT_FALSE(get_status(kC).has_state);
  EXPECT_THAT(SimulatedOperator::choose_proposal(report).refusal,
              AllOf(HasSubstr("127.0.0.1:7402 has the best log"), HasSubstr("wait until it has loaded")));
  EXPECT_EQ(get_status(kC).refusal_reason, "the replica is loading its checkpoint");

  run_for(seconds(3));
  EXPECT_EQ(propose_recovery().source, get_node_address(kC));
}

TEST_F(OperatorRecoveryTest, RecoverRefusesWhileTheReplicaWithTheBestCopyHasFailed) {
  start_operated_shard();
  shard->get_disk(kC).set_capacity(0);
  commit_command();
  wait_until([&] { return get_status(kC).role == ConsensusRole::kFailed; });
  for (const std::size_t node_index : {kA, kB}) {
    cut_power(node_index);
    shard->get_disk(node_index).erase();
  }
  start_all_processes();
  EXPECT_THAT(SimulatedOperator::choose_proposal(tool->fetch_delayed_report()).refusal,
              HasSubstr("it has failed"));
  shard->kill_process(kC);
  EXPECT_THAT(propose_recovery().description, HasSubstr("all data is lost"));
}

// See journal/bugs/recover-counts-one-directory-twice.md.
TEST_F(OperatorRecoveryTest, CopiesOfOneDirectoryDecideNoEntry) {
  start_operated_shard();
  run_for(seconds(1));
  shard->block_node(kA, 1);
  shard->get_process(kA)->submit_command(8);
  run_for(milliseconds(10));
  cut_power(kA);
  shard->block_node(kA, -1);
  wait_for_primary();
  commit_command();
  const DiskImage image = shard->get_disk(kA).save_image();
  restart_from_copies({image, image, image});
  EXPECT_TRUE(crpc_tool::propose_recovery(tool->fetch_delayed_report()).undecided_entries);
}

TEST_F(OperatorRecoveryTest, ToolStatesThatTheBestCopyPrecedesARecovery) {
  start_operated_shard();
  const std::vector<DiskImage> images = save_all_disks();
  restore_store(get_record());
  recover_shard();
  restart_from_copies(images);
  run_for(seconds(2));
  EXPECT_THAT(propose_recovery().description, HasSubstr("It precedes an earlier recovery"));
}

TEST_F(OperatorRecoveryTest, DirectoryRejectsAnotherShardCount) {
  start_operated_shard();
  cut_all_power();
  shard->get_store().create_cluster(kService, {get_record().addresses, make_addresses(kD, kE, kE + 1)});
  start_all_processes();
  run_for(seconds(1));
  EXPECT_THAT(get_status(kA).refusal_reason,
              HasSubstr("a shard count of 1, but the store's record has one of 2"));
  EXPECT_THAT(tool->recover_shard(), HasSubstr("no replica with a usable copy"));

  cut_all_power();
  shard->get_store().create_cluster(kService, {get_record().addresses});
  start_all_processes();
  run_for(seconds(1));
  recover_shard();
  expect_convergence();
}

TEST_F(OperatorRecoveryTest, RunningReplicaRefusesARecordWithAnotherShardCount) {
  start_operated_shard();
  shard->get_store().create_cluster(kService, {get_record().addresses, make_addresses(kD, kE, kE + 1)});
  run_for(seconds(2));
  EXPECT_THAT(tool->recover_shard(), HasSubstr("has a shard count of 2"));
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
