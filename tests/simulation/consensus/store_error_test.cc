// A store that answers, but cannot be used.

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class StoreErrorTest : public ShardFixture {};

TEST_F(StoreErrorTest, FailedWritesAreReportedAlthoughReadsSucceed) {
  options.has_disks = true;
  start_shard();
  shard->get_store().set_read_only(true);
  run_load(seconds(2));
  for (int sample = 0; sample < 20; ++sample) {
    run_load(milliseconds(130));
    EXPECT_THAT(get_status(wait_for_primary()).store_error, ::testing::Not(::testing::IsEmpty()));
  }
  shard->get_store().set_read_only(false);
  run_load(seconds(2));
  EXPECT_EQ(get_status(wait_for_primary()).store_error, "");
}

TEST_F(StoreErrorTest, AlarmIsReportedWithoutAWriteAndBlocksNoLaterTakeover) {
  start_shard();
  shard->get_store().set_read_only(true, "NOSPACE");
  run_for(seconds(2));
  for (const std::size_t node_index : {kA, kB, kC})
    EXPECT_THAT(get_status(node_index).store_error, HasSubstr("NOSPACE"));
  shard->kill_process(kA);
  run_for(seconds(1));
  shard->get_store().set_read_only(false);
  const std::size_t primary = wait_for_primary();
  run_for(seconds(2));
  EXPECT_EQ(get_status(primary).store_error, "");
}

TEST_F(StoreErrorTest, PrimaryThatAloneLacksTheStoreHandsOverForAChangeOfMembers) {
  start_shard();
  shard->get_store().set_reachable(kA, false);
  run_load(seconds(4), milliseconds(2));
  EXPECT_EQ(shard->find_primary(), kA);
  restart_process(kB);
  wait_until([&] { return get_status(kB).is_ready; });
  shard->kill_process(kA);
  wait_for_primary();
  commit_command();
}

TEST_F(StoreErrorTest, ChangeOfMembersThatWaitsForTheWholeStoreDelaysNoCommit) {
  start_shard();
  shard->get_store().set_available(false);
  run_for(seconds(2));
  restart_process(kB);
  EXPECT_LT(run_load(seconds(6), milliseconds(2)), milliseconds(5));
  shard->get_store().set_available(true);
  expect_convergence();
}

// See journal/bugs/store-outage-handover-strands-primary.md for these four.
TEST_F(StoreErrorTest, SuccessorSendsNoSwapDuringAnOutageOfTheWholeStore) {
  start_shard();
  // The new process reads the record, but can join only during the outage.
  shard->block_node(kB, 1);
  restart_process(kB);
  run_for(milliseconds(100));
  shard->get_store().set_available(false);
  run_for(seconds(2));
  shard->block_node(kB, -1);
  run_load(seconds(4), milliseconds(2));
  // From now on a request takes so long that its sender is dead when it lands.
  shard->get_store().set_faults({.min_delay = seconds(1), .max_delay = seconds(1), .timeout = seconds(3)});
  shard->get_store().set_available(true);
  run_load(milliseconds(600), milliseconds(2));
  shard->kill_process(kC);
  run_for(seconds(2));
  shard->get_store().set_faults({});
  shard->start_process(kC);
  wait_until_healthy();
  EXPECT_EQ(shard->find_primary(), kA);
}

TEST_F(StoreErrorTest, SuccessorSendsNoSwapAtTheStartOfAnOutage) {
  start_shard();
  // A request takes so long that its sender is dead when it lands.
  shard->get_store().set_faults({.min_delay = seconds(1), .max_delay = seconds(1), .timeout = seconds(3)});
  ASSERT_EQ(get_consensus(kA).request_handover(get_status(kC).self.address), "");
  run_for(milliseconds(200));
  shard->kill_process(kC);
  run_for(seconds(3));
  shard->get_store().set_faults({});
  EXPECT_EQ(get_status(wait_for_primary()).epoch, 1U);
}

TEST_F(StoreErrorTest, HandoverSucceedsIfTheStoreAnswersAfterTheRequestHasExpired) {
  start_shard();
  shard->get_store().set_faults(
      {.min_delay = milliseconds(400), .max_delay = milliseconds(400), .timeout = seconds(3)});
  run_for(seconds(2));
  ASSERT_EQ(get_consensus(kA).request_handover(get_status(kC).self.address), "");
  run_for(seconds(3));
  EXPECT_EQ(shard->find_primary(), kC);
}

TEST_F(StoreErrorTest, PrimaryThatLeavesTurnsToTheBackupThatHasTheStore) {
  for (const std::size_t backup : {kB, kC}) {
    start_shard();
    shard->get_store().set_reachable(backup, false);
    get_consensus(kA).request_leave();
    run_for(seconds(1));
    EXPECT_EQ(shard->find_primary(), backup == kB ? kC : kB);
  }
}

TEST_F(StoreErrorTest, ProcessOnTheDirectoryOfAnotherClusterCanLeave) {
  options.has_disks = true;
  start_shard();
  cut_power(kC);
  for (const std::size_t node_index : {kA, kB}) shard->kill_process(node_index);
  shard->get_store().create_cluster(kService, {shard->get_stored_record().value().addresses});
  shard->start_process(kC);
  run_for(seconds(1));
  ASSERT_THAT(get_status(kC).store_error, HasSubstr("this replica has the data of"));
  get_consensus(kC).request_leave();
  wait_until([&] { return get_consensus(kC).can_leave(); });
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
