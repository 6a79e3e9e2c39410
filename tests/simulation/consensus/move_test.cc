// Moves of a replica to another address, whose old process may still run.

#include "replication/consensus/member_set.h"
#include "simulation/consensus/recovery_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class MoveTest : public ShardRecoveryTest {
 protected:
  ShardRecord get_stored_record() { return shard->get_stored_record().value(); }
  bool is_moving() { return agreement::is_moving(get_stored_record()); }
  /// Returns before any process has read that record, which the steps of wait_until are too long for.
  void wait_for_record(bool has_next_members) {
    for (int step = 0; step < 1'000'000 && is_moving() != has_next_members; ++step) run_for(microseconds(10));
    ASSERT_EQ(is_moving(), has_next_members);
  }
  void expect_finished_move() {
    run_for(milliseconds(10));  // The operator's write lands.
    wait_until([&] {
      const ShardRecord record = get_stored_record();
      return std::ranges::equal(record.members, record.addresses, {}, &Member::address);
    });
    expect_convergence();
    EXPECT_FALSE(is_moving());
  }
  void split_network(std::initializer_list<std::size_t> first_side,
                     std::initializer_list<std::size_t> second_side) {
    for (const std::size_t first : first_side) {
      for (const std::size_t second : second_side) {
        shard->block_link(first, second, SimulatedShard::kAllLanes, 1);
        shard->block_link(second, first, SimulatedShard::kAllLanes, 1);
      }
    }
  }
  /// Replaces C with D, and commits a command on A and D. B and C do not learn of the swap of the members.
  void move_without_informing_backups() {
    shard->set_event_observer([this, is_split = false](ShardEvent event, std::size_t) mutable {
      if (event == ShardEvent::kMemberSwap && !std::exchange(is_split, true))
        split_network({kA, kD}, {kB, kC});
    });
    move_shard(kA, kB, kD);
    wait_until([&] { return shard->get_counters().member_changes == 1; });
    commit_command();
  }
};

TEST_F(MoveTest, RolledBackStoreAllowsNoTakeoverByReplacedMembers) {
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
  run_for(seconds(3));
}

TEST_F(MoveTest, LateTakeoverOnARecordFromBeforeTheMoveCreatesNoPrimary) {
  start_shard();
  const ShardRecord earlier = get_stored_record();
  move_without_informing_backups();
  ShardRecord takeover = earlier;
  ++takeover.epoch;
  takeover.revision += 10;  // The operator has written the record since the rollback.
  takeover.primary = earlier.members[kC];
  shard->get_store().overwrite_records(kService, {takeover});
  run_for(seconds(3));
  EXPECT_EQ(get_stored_record(), takeover);
  EXPECT_THAT(get_status(kB).refusal_reason, HasSubstr("the store is outdated"));
}

TEST_F(MoveTest, RolledBackStoreDoesNotRestartAFinishedMove) {
  start_shard();
  move_shard(kA, kB, kD);
  wait_for_record(/*has_next_members=*/true);
  ShardRecord moving = get_stored_record();
  wait_until([&] { return get_consensus(kA).get_record()->members == moving.next_members; });
  moving.revision += 10;  // The operator has written the record since the rollback.
  split_network({kA, kC}, {kB, kD});
  for (const std::size_t node_index : {kB, kD}) shard->get_store().set_reachable(node_index, false);
  shard->get_store().overwrite_records(kService, {moving});
  run_for(seconds(3));
  const std::uint64_t commit_count = count_commits();
  EXPECT_EQ(get_consensus(kA).get_record()->members, moving.next_members);
  EXPECT_THAT(get_status(kA).store_error, HasSubstr("the store is outdated"));
  shard->get_process(kA)->submit_command(8);
  run_for(milliseconds(100));
  EXPECT_EQ(count_commits(), commit_count);
}

TEST_F(MoveTest, RolledBackStoreAllowsNoColdStartOnTheOldDirectories) {
  options.has_disks = true;
  start_shard();
  const ShardRecord earlier = get_stored_record();
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event == ShardEvent::kMemberSwap) split_network({kD, kE}, {kB, kC});
  });
  move_shard(kA, kD, kE);
  wait_until([&] { return get_stored_record().members[2].address == get_node_address(kE); });
  cut_power(kA);
  commit_command();
  split_network({kD, kE}, {kA});
  shard->get_store().overwrite_records(kService, {earlier});
  cut_all_power();
  start_all_processes();
  run_for(seconds(3));
  EXPECT_EQ(get_stored_record(), earlier);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("the store is outdated"));
}

TEST_F(MoveTest, PrimaryThatHasLostBothMachinesAsksForARecovery) {
  start_shard();
  for (const std::size_t node_index : {kB, kC}) shard->block_node(node_index, 1);
  split_network({kB}, {kC});
  move_shard(kA, kD, kE);
  run_for(seconds(3));
  EXPECT_EQ(shard->get_counters().member_changes, 0);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("crpc shard recover"));
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  expect_finished_move();
}

TEST_F(MoveTest, PrimaryFirstRebuildsABackupAtItsOldAddress) {
  start_shard();
  shard->kill_process(kB);
  shard->kill_process(kC);
  move_shard(kA, kD, kE);
  run_for(seconds(2));
  shard->start_process(kB);
  expect_finished_move();
}

TEST_F(MoveTest, MoveIsCancelledIfTheJoinerCrashes) {
  start_shard();
  move_shard(kA, kB, kD);
  wait_for_record(/*has_next_members=*/true);
  shard->kill_process(kD);
  wait_until([&] { return !is_moving(); }, 2 * options.consensus.election_timeout);
  shard->kill_process(kA);
  commit_command();
}

TEST_F(MoveTest, CancelledMoveStartsAgainInANewEpoch) {
  start_shard();
  move_shard(kA, kB, kD);
  wait_for_record(/*has_next_members=*/true);
  shard->block_node(kD, 1);
  wait_until([&] { return get_consensus(kA).get_epoch() > 1 && get_consensus(kA).is_serving(); });
  const Epoch epoch = get_consensus(kA).get_epoch();
  bool is_swap_sent = false;
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event == ShardEvent::kMemberSwap && !std::exchange(is_swap_sent, true))
      shard->get_store().set_reachable(kA, false);
  });
  wait_until([&] { return is_swap_sent; });
  // The operator's write wins, so the record still names the next members.
  shard->block_node(kD, -1);
  shard->set_addresses(get_stored_record().addresses);
  run_for(milliseconds(20));
  ASSERT_TRUE(is_moving());
  shard->get_store().set_reachable(kA, true);
  expect_finished_move();
  EXPECT_GT(get_stored_record().epoch, epoch);
}

TEST_F(MoveTest, MoveThatMayHaveFinishedIsNotCancelled) {
  start_shard();
  const ShardAddresses old_addresses = get_stored_record().addresses;
  bool is_swap_sent = false;
  shard->set_event_observer([&](ShardEvent event, std::size_t) {
    if (event != ShardEvent::kMemberSwap || std::exchange(is_swap_sent, true)) return;
    for (const std::size_t node_index : {kA, kB, kD}) shard->get_store().set_reachable(node_index, false);
  });
  move_shard(kA, kB, kD);
  wait_until([&] { return is_swap_sent; });
  const ShardRecord joint = get_stored_record();
  // The operator undoes the move while that swap is delayed.
  split_network({kA, kC}, {kB, kD});
  shard->set_addresses(old_addresses);
  run_for(milliseconds(20));
  shard->get_store().set_reachable(kA, true);
  wait_until([&] { return !is_moving(); });
  run_load(milliseconds(100));

  // The store is rolled back, and the swap lands.
  ShardRecord finished = joint;
  finished.members = std::exchange(finished.next_members, {});
  ++finished.revision;
  shard->get_store().overwrite_records(kService, {finished});
  for (const std::size_t node_index : {kB, kD}) shard->get_store().set_reachable(node_index, true);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
}

TEST_F(MoveTest, RecordThatARollbackHasErasedIsNotTheOutcomeOfTheSwap) {
  start_shard();
  move_shard(kA, kB, kD);
  wait_for_record(/*has_next_members=*/true);
  ShardRecord erased = get_stored_record();
  ++erased.revision;
  erased.addresses[2] = get_node_address(kC);
  // The swap of the members lands after the rollback. A gets only a late reply with the operator's erased
  // write.
  wait_for_record(/*has_next_members=*/false);
  shard->get_store().set_reachable(kA, false);
  split_network({kA, kC}, {kB, kD});
  ASSERT_TRUE(agreement::is_moving(*get_consensus(kA).get_record()));
  get_consensus(kA).handle_store_reply(0, {.records = {erased}, .store_id = erased.store_id});
  const std::uint64_t commit_count = count_commits();
  run_load(milliseconds(30));
  EXPECT_EQ(count_commits(), commit_count);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
}

TEST_F(MoveTest, JoinerWithASlowDiskNeedsOneEpoch) {
  options.has_disks = true;
  start_shard();
  shard->get_disk(kD).set_options({.min_delay = milliseconds(100), .max_delay = milliseconds(100)});
  move_shard(kA, kB, kD);
  expect_finished_move();
  EXPECT_EQ(shard->get_counters().takeovers, 2);
}

TEST_F(MoveTest, NoMoveStartsRightAfterAMemberHasCrashed) {
  start_shard();
  shard->kill_process(kC);
  shard->set_addresses({get_node_address(kA), get_node_address(kB), get_node_address(kD)});
  run_for(seconds(2));
  shard->start_process(kD);
  wait_until([&] { return get_status(kD).counters.snapshots_installed == 1; });
  shard->kill_process(kB);
  run_for(seconds(1));
  shard->start_process(kB);
  expect_finished_move();
}

TEST_F(MoveTest, NoMemberLeavesWhileTheRecordNamesNextMembers) {
  start_shard();
  move_shard(kA, kB, kD);
  wait_for_record(/*has_next_members=*/true);
  shard->block_link(kA, kD, kEntryLane, 1);
  get_consensus(kB).request_leave();
  wait_until([&] { return get_consensus(kB).can_leave(); });
  EXPECT_FALSE(is_moving());
}

TEST_F(MoveTest, StoppedShardMovesWithCopiesOfItsDirectoriesAfterARecovery) {
  options.has_disks = true;
  start_shard();
  stop_cleanly();
  shard->get_disk(kD).restore_image(shard->get_disk(kB).save_image());
  shard->get_disk(kE).restore_image(shard->get_disk(kC).save_image());
  move_shard(kA, kD, kE);
  run_for(seconds(3));
  EXPECT_EQ(shard->find_primary(), std::nullopt);
  EXPECT_EQ(get_consensus(kA).request_recovery(), "");
  expect_finished_move();
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
