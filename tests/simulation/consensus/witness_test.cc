// Rollbacks of the store that the shard's own replicas have forgotten, and that a replica of another shard
// notices.

#include "replication/service/shard_witness.h"
#include "simulation/consensus/recovery_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class WitnessTest : public ShardRecoveryTest {
 protected:
  static constexpr std::size_t kWitnessClient = 100;

  /// Returns once the witness has read the record.
  void start_witness() {
    connection = shard->get_store().connect_client(kWitnessClient);
    witness.emplace(ShardWitness::Context{kService, *connection,
                                          [this](Duration delay, std::function<void()> task) {
                                            shard->get_events().schedule_task(delay, std::move(task));
                                          },
                                          [](const std::function<void()>& task) { task(); },
                                          [this](const std::string& message) { errors.push_back(message); }},
                    std::vector<ShardRecord>{}, ShardRecord{.shard_index = 1, .shard_count = 2});
    witness->start_reading();
    run_for(milliseconds(1100));
  }
  void roll_back_store(const ShardRecord& record) {
    shard->get_store().overwrite_records(kService, {record});
  }
  void wait_for_mark() {
    wait_until([&] { return shard->get_stored_record().value().store_id != 0; }, seconds(2));
    EXPECT_THAT(errors,
                ::testing::ElementsAre(HasSubstr("the store was rolled back: the record of shard 0")));
  }
  /// Replaces the record by the result of `change`, with no replica running. Returns what the witness makes
  /// of it.
  ShardRecord change_record(const std::function<void(ShardRecord&)>& change) {
    start_shard();
    for (const std::size_t node_index : {kA, kB, kC}) shard->kill_process(node_index);
    start_witness();
    ShardRecord record = shard->get_stored_record().value();
    change(record);
    roll_back_store(record);
    run_for(seconds(3));
    return shard->get_stored_record().value();
  }

  std::shared_ptr<ConfigurationStore> connection;
  std::optional<ShardWitness> witness;
  std::vector<std::string> errors;
};

TEST_F(WitnessTest, RolledBackStoreCreatesNoShardAfterAllReplicasAreLost) {
  start_shard();
  start_witness();
  for (const std::size_t node_index : {kA, kB, kC}) shard->kill_process(node_index);
  roll_back_store(shard->get_written_records().front());
  wait_for_mark();
  start_all_processes();
  expect_refusal_until_recovery("the store was restored from a backup");
  run_for(seconds(3));
  EXPECT_EQ(errors.size(), 1U);
  EXPECT_EQ(get_status(kA).store_error, "");
}

TEST_F(WitnessTest, RolledBackStoreAndDisksAllowNoColdStart) {
  options.has_disks = true;
  start_shard();
  const std::vector<DiskImage> images = save_all_disks();
  const ShardRecord earlier = shard->get_stored_record().value();
  run_load(milliseconds(1500), milliseconds(10));
  start_witness();
  cut_all_power();
  roll_back_store(earlier);
  wait_for_mark();
  restart_from_images(images);
  expect_refusal_until_recovery("the store was restored from a backup");
}

TEST_F(WitnessTest, RolledBackStoreAllowsNoRebuildByADeposedPrimary) {
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  shard->block_node(kA, 1);
  shard->get_store().set_reachable(kA, false);
  wait_until([&] { return shard->find_primary() != kA; });
  commit_command();
  start_witness();
  roll_back_store(earlier);
  wait_for_mark();
  restart_process(kB);
  shard->block_node(kC, 1);
  shard->block_node(kA, -1);
  shard->get_store().set_reachable(kA, true);
  shard->get_process(kA)->submit_command(8);
  run_for(seconds(3));
  EXPECT_EQ(get_consensus(kA).get_role(), ConsensusRole::kBackup);
  EXPECT_THAT(get_status(kA).refusal_reason, HasSubstr("the store was restored from a backup"));
}

TEST_F(WitnessTest, PrimaryThatKnowsTheNewerRecordKeepsServing) {
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  restart_process(kA);
  expect_convergence();
  start_witness();
  roll_back_store(earlier);
  EXPECT_LT(run_load(seconds(3), milliseconds(2)), milliseconds(5));
  wait_for_mark();
  EXPECT_EQ(get_consensus(wait_for_primary()).request_recovery(), "");
  run_for(seconds(3));
  expect_convergence();
  EXPECT_EQ(errors.size(), 1U);
}

TEST_F(WitnessTest, SecondPrimaryOfAnEpochIsDeposed) {
  EXPECT_EQ(change_record([](ShardRecord& record) { ++record.primary.id; }).epoch, 2U);
  wait_for_mark();
}

TEST_F(WitnessTest, TakeoverFromARolledBackRecordIsDeposed) {
  EXPECT_EQ(change_record([](ShardRecord& record) { ++record.epoch; }).epoch, 3U);
  wait_for_mark();
}

TEST_F(WitnessTest, RecoveryFromAnOlderRecordIsNoRollback) {
  change_record([](ShardRecord& record) { record.epoch += 1000; });
  EXPECT_THAT(errors, ::testing::IsEmpty());
}

TEST_F(WitnessTest, NewClusterIsNoRollback) {
  change_record([](ShardRecord& record) { record = {.cluster_id = record.cluster_id + 2, .revision = 1}; });
  EXPECT_THAT(errors, ::testing::IsEmpty());
}

TEST_F(WitnessTest, TakeoversAndColdStartsWithASlowStoreAreNoRollback) {
  options.has_disks = true;
  start_shard();
  start_witness();
  shard->get_store().set_faults(
      {.max_delay = milliseconds(20), .reply_loss_probability = 0.2, .late_copy_probability = 0.5});
  for (int round = 0; round < 20; ++round) {
    if (round % 2 == 0) cut_all_power();
    start_all_processes();
    restart_process(wait_for_primary());
    run_load(milliseconds(700), milliseconds(10));
  }
  expect_convergence();
  EXPECT_THAT(errors, ::testing::IsEmpty());
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
