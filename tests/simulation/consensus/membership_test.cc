#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class MembershipTest : public ShardFixture {
 protected:
  /// A starts no change while its store is unreachable, so the joiners only catch up.
  void prepare_move(std::size_t first, std::size_t second, std::size_t third) {
    shard->set_addresses({get_node_address(first), get_node_address(second), get_node_address(third)});
    wait_until([&] { return get_consensus(kA).get_record()->addresses[2] == get_node_address(third); });
    shard->get_store().set_reachable(kA, false);
    wait_until([&] { return !get_status(kA).store_error.empty(); });
    for (const std::size_t node_index : {first, second, third}) shard->start_process(node_index);
    run_for(milliseconds(200));
  }
  void separate_from_joiners(std::size_t node_index) {
    for (const std::size_t joiner : {kD, kE}) {
      shard->block_link(node_index, joiner, SimulatedShard::kAllLanes, 1);
      shard->block_link(joiner, node_index, SimulatedShard::kAllLanes, 1);
    }
    shard->get_store().set_reachable(node_index, false);
  }
};

TEST_F(MembershipTest, RestartedProcessIsReadyOnlyAsAMember) {
  start_shard();
  shard->get_store().set_reachable(kA, false);
  restart_process(kB);
  EXPECT_LT(run_load(milliseconds(300)), milliseconds(5));
  EXPECT_GT(get_status(kB).applied_index, 100);
  EXPECT_FALSE(get_consensus(kB).is_ready());
  shard->get_store().set_reachable(kA, true);
  expect_convergence();
}

/// A recovery from the directory of B would execute that entry, so no later primary may reject it.
TEST_F(MembershipTest, ReplacementWaitsForAnUncommittedEntryThatTheOldMemberHas) {
  start_shard();
  run_for(milliseconds(100));
  shard->block_link(kA, kC, kEntryLane, 1);
  shard->block_link(kB, kA, SimulatedShard::kAllLanes, 1);
  shard->get_process(kA)->submit_command(8);
  wait_until([&] { return get_consensus(kB).get_last_position() == get_consensus(kA).get_last_position(); });
  shard->block_link(kA, kB, kEntryLane, 1);
  restart_process(kB);
  run_for(milliseconds(10));
  shard->block_link(kB, kA, SimulatedShard::kAllLanes, -1);
  run_for(milliseconds(500));
  ASSERT_EQ(get_status(kB).applied_index, get_status(kA).commit_index);
  EXPECT_EQ(shard->get_counters().member_changes, 0);
  for (const std::size_t node_index : {kB, kC}) shard->block_link(kA, node_index, kEntryLane, -1);
  expect_convergence();
}

TEST_F(MembershipTest, SurvivingPrimaryRebuildsBothBackups) {
  start_shard();
  restart_process(kB);
  restart_process(kC);
  expect_convergence();
  EXPECT_EQ(get_consensus(kA).get_epoch(), 1);
}

TEST_F(MembershipTest, ShardMovesWithItsPrimaryUnderLoad) {
  start_shard();
  move_shard(kD, kE, kC);
  EXPECT_LT(run_load(seconds(2), milliseconds(1)), milliseconds(10));
  expect_convergence();
  for (const std::size_t removed : {kA, kB}) {
    get_consensus(removed).request_leave();
    wait_until([&] { return get_consensus(removed).can_leave(); });
    shard->kill_process(removed);
  }
  expect_convergence();
}

TEST_F(MembershipTest, OneMemberLeavesAtATime) {
  start_shard();
  std::vector<std::size_t> leavers{kA, kB};
  for (const std::size_t node_index : leavers) get_consensus(node_index).request_leave();
  const auto can_leave = [&](std::size_t node_index) { return get_consensus(node_index).can_leave(); };
  EXPECT_LT(run_load(milliseconds(300)), milliseconds(10));
  ASSERT_EQ(std::ranges::count_if(leavers, can_leave), 1);
  if (can_leave(leavers[1])) std::swap(leavers[0], leavers[1]);
  shard->kill_process(leavers[0]);
  run_for(seconds(1));
  EXPECT_FALSE(can_leave(leavers[1]));
  shard->start_process(leavers[0]);
  wait_until([&] { return can_leave(leavers[1]); });
  shard->kill_process(leavers[1]);
  EXPECT_LT(run_load(milliseconds(300)), milliseconds(5));
}

TEST_F(MembershipTest, SuccessorThatMayLeaveHandsOverAlthoughAllMembersAreStopping) {
  start_shard();
  shard->get_store().set_faults({.min_delay = milliseconds(20), .max_delay = milliseconds(30)});
  bool is_swap_sent = false;
  shard->set_event_observer(
      [&](ShardEvent event, std::size_t) { is_swap_sent |= event == ShardEvent::kEpochSwap; });
  ASSERT_EQ(get_consensus(kA).request_handover(get_node_address(kB)), "");
  wait_until([&] { return is_swap_sent; });
  const std::vector<std::size_t> leavers{kA, kB, kC};
  for (const std::size_t node_index : leavers) get_consensus(node_index).request_leave();
  run_for(seconds(1));
  EXPECT_TRUE(get_consensus(kB).can_leave());
  EXPECT_FALSE(get_consensus(kA).can_leave() || get_consensus(kC).can_leave());
  commit_command();
}

TEST_F(MembershipTest, NoMemberLeavesRightAfterAnotherHasCrashed) {
  start_shard();
  shard->kill_process(kB);
  get_consensus(kC).request_leave();
  run_for(seconds(1));
  EXPECT_FALSE(get_consensus(kC).can_leave());
  shard->start_process(kB);
  wait_until([&] { return get_consensus(kC).can_leave(); });
}

TEST_F(MembershipTest, NoMemberLeavesWhileTheDiskOfAnotherHangs) {
  options.has_disks = true;
  for (const std::size_t hung_index : {kA, kB}) {
    start_shard();
    shard->get_disk(hung_index).set_options({.min_delay = seconds(60), .max_delay = seconds(60)});
    run_load(milliseconds(20));
    get_consensus(kC).request_leave();
    run_load(seconds(1), milliseconds(2));
    EXPECT_FALSE(get_consensus(kC).can_leave()) << hung_index;
  }
}

TEST_F(MembershipTest, ProcessesThatStopDuringTheCreationDoNotStrandTheShard) {
  shard.emplace(1, options);
  shard->get_store().set_faults({.min_delay = milliseconds(20), .max_delay = milliseconds(30)});
  bool is_swap_sent = false;
  shard->set_event_observer(
      [&](ShardEvent event, std::size_t) { is_swap_sent |= event == ShardEvent::kEpochSwap; });
  for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  wait_until([&] { return is_swap_sent; });
  for (const std::size_t node_index : {kB, kC}) get_consensus(node_index).request_leave();
  wait_until([&] { return get_consensus(kB).can_leave() || get_consensus(kC).can_leave(); });
  EXPECT_EQ(get_consensus(kB).get_epoch(), 1);
  EXPECT_NE(get_consensus(kB).can_leave(), get_consensus(kC).can_leave());
}

TEST_F(MembershipTest, CreationOutlastsTheRestartOfBothVoters) {
  shard.emplace(1, options);
  shard->get_store().set_faults({.min_delay = milliseconds(20), .max_delay = milliseconds(30)});
  bool is_swap_sent = false;
  shard->set_event_observer(
      [&](ShardEvent event, std::size_t) { is_swap_sent |= event == ShardEvent::kEpochSwap; });
  for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  wait_until([&] { return is_swap_sent; });
  for (const std::size_t node_index : {kB, kC}) restart_process(node_index);
  expect_convergence();
}

TEST_F(MembershipTest, LateCreationLandsOnNoProcessThatHasStoppedGracefully) {
  shard.emplace(1, options);
  const ShardRecord first_record = shard->get_stored_record().value();
  bool is_swap_sent = false;
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event == ShardEvent::kEpochSwap && !std::exchange(is_swap_sent, true))
      shard->get_store().set_reachable(kA, false);
  });
  for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  wait_until([&] { return is_swap_sent; });
  ShardRecord creation = first_record;
  creation.epoch = 1;
  creation.primary = get_status(kA).self;
  for (const std::size_t node_index : {kA, kB, kC}) {
    creation.members[node_index] = get_status(node_index).self;
    get_consensus(node_index).request_leave();
  }
  run_for(milliseconds(100));
  shard->get_store().set_reachable(kA, true);
  for (const std::size_t node_index : {kA, kB, kC}) {
    wait_until([&] { return get_consensus(node_index).can_leave(); });
    shard->kill_process(node_index);
  }
  // The swap of A was not lost, but delayed.
  const auto connection = shard->get_store().connect_client(kA);
  connection->compare_and_swap(kService, first_record, creation, [](const StoreReply&) {});
  run_for(milliseconds(10));
  for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  expect_convergence();
}

TEST_F(MembershipTest, CreationUsesNoVoteThatWasRevoked) {
  shard.emplace(1, options);
  for (const std::size_t node_index : {kA, kB}) shard->start_process(node_index);
  run_for(milliseconds(20));
  shard->block_link(kB, kA, SimulatedShard::kAllLanes, 1);
  shard->get_process(kA)->pause_for(milliseconds(400));  // So the vote of B stays recent.
  get_consensus(kB).request_leave();
  wait_until([&] { return get_consensus(kB).can_leave(); });
  shard->kill_process(kB);
  shard->start_process(kC);
  run_for(seconds(1));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 0);
}

// See journal/bugs/creation-uses-vote-for-former-cluster.md.
TEST_F(MembershipTest, CreationUsesNoVoteForAFormerCluster) {
  shard.emplace(1, options);
  for (const std::size_t node_index : {kA, kB}) shard->start_process(node_index);
  run_for(milliseconds(30));
  shard->block_node(kB, 1);
  const ShardAddresses addresses = shard->get_stored_record().value().addresses;
  shard->get_store().set_records(kService, {});
  shard->get_store().create_cluster(kService, {addresses});
  shard->start_process(kC);
  run_for(seconds(1));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 0U);
  shard->block_node(kB, -1);
  expect_convergence();
}

TEST_F(MembershipTest, ProcessLeavesAShardThatWasNotCreated) {
  shard.emplace(1, options);
  shard->start_process(kA);
  run_for(seconds(1));
  get_consensus(kA).request_leave();
  wait_until([&] { return get_consensus(kA).can_leave(); }, milliseconds(400));
  EXPECT_EQ(get_consensus(kA).get_epoch(), 0);
}

TEST_F(MembershipTest, ChangeThatWaitsForAJoinerIsAbandoned) {
  start_shard();
  shard->kill_process(kC);
  prepare_move(kA, kD, kE);
  shard->kill_process(kE);
  // The new set is A, D and the dead C. D answers heartbeats, but gets no more entries.
  shard->block_link(kA, kD, kEntryLane, 1);
  run_load(milliseconds(100));
  shard->get_store().set_reachable(kA, true);
  const Duration gap = run_load(seconds(2), milliseconds(1));
  EXPECT_GT(gap, milliseconds(10)) << "the change has not started";
  EXPECT_LT(gap, milliseconds(40));
}

TEST_F(MembershipTest, QueryNeedsBothSetsUntilTheSwapIsKnown) {
  start_shard();
  prepare_move(kA, kD, kE);
  // The swap lands, and only D and E learn of it.
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event != ShardEvent::kRecordWrite || shard->get_counters().member_changes == 0 ||
        shard->get_written_records().back().primary.address != get_node_address(kA))
      return;
    for (const std::size_t node_index : {kA, kB, kC}) separate_from_joiners(node_index);
    shard->get_process(kA)->pause_for(seconds(2));
  });
  shard->get_store().set_reachable(kA, true);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
  ASSERT_TRUE(shard->get_process(kA)->is_paused());
  shard->get_process(kA)->submit_query();
  run_for(seconds(3));
  EXPECT_EQ(shard->get_counters().answered_queries, 0);
}

TEST_F(MembershipTest, DeposedPrimaryChangesNoMembers) {
  start_shard();
  prepare_move(kA, kD, kE);
  shard->block_link(kA, kB, SimulatedShard::kAllLanes, 1);
  shard->block_link(kA, kC, SimulatedShard::kAllLanes, 1);
  for (const std::size_t node_index : {kB, kC}) {
    shard->block_link(node_index, kA, SimulatedShard::kAllLanes, 1);
    separate_from_joiners(node_index);
    shard->get_store().set_reachable(node_index, true);
  }
  for (const std::size_t joiner : {kD, kE}) shard->get_store().set_reachable(joiner, false);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
  shard->get_store().set_reachable(kA, true);
  run_for(seconds(3));
  EXPECT_EQ(get_consensus(kA).get_role(), ConsensusRole::kBackup);
  EXPECT_EQ(shard->get_counters().member_changes, 0);
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
