// A client that has seen commits as the witness of a rollback that the replicas and the store cannot notice.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

/// As kAppendMethod, but its Prepare makes a query of an empty request.
constexpr MethodId kMixedMethod = 3;

class RollbackWitnessTest : public ShardFixture {
 protected:
  RollbackWitnessTest() {
    options.replica.data_directory = "data";
    options.replica.resolution_timeout = 3s;
    configure_replica = [](ListReplica& application) {
      application.replica.register_method(kMixedMethod, [](ServerCall& call, Proposal& proposal) {
        call.request().empty() ? proposal.set_query(call.request()) : proposal.set_command(call.request());
      });
    };
  }

  Session open_other_client() {
    return ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list").get_shard(0);
  }
  /// Takes snapshots of all disks, and a copy of the store.
  void save_machines() {
    simulation.run_for(10ms);
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_machine(index).back_up_disk();
    saved_records_ = cluster->get_records();
  }
  void restore_machines() {
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_machine(index).roll_back_disk();
    simulation.run_for(10ms);
    // By way of another cluster id, because the store would notice a direct restoration.
    std::vector<ShardRecord> other_records = saved_records_;
    ++other_records[0].cluster_id;
    cluster->set_records(other_records);
    cluster->set_records(saved_records_);
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(index).start();
    wait_until_healthy();
  }
  void recover_shard() {
    const std::size_t index = wait_for_primary();
    const ReplicaStatus status = get_replica(index).get_status();
    const ShardAddresses addresses = cluster->get_records()[0].addresses;
    const RecoveryPlan plan{.cluster_id = status.cluster_id,
                            .last_epoch = status.last_epoch,
                            .last_index = status.last_index,
                            .known_epoch = status.epoch,
                            .accepts_reported_loss = 1,
                            .stored_addresses = addresses,
                            .addresses = addresses};
    ASSERT_EQ(kExecuteRecoveryPlan.call_blocking(open_plain_session(index), plan).error_message, "");
    ASSERT_TRUE(simulation.run_until([&] { return get_replica(index).get_status().epoch > status.epoch; }));
    wait_until_healthy();
  }

  void expect_report(bool is_expected) {
    simulation.run_for(100ms);
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      const std::string report = get_replica(index).get_status().reported_loss;
      EXPECT_EQ(!report.empty(), is_expected) << report;
      EXPECT_EQ(get_replica(index).get_statistics().has_reported_loss, is_expected ? 1U : 0U);
    }
  }
  void expect_refusal() {
    EXPECT_THAT(list_items(), ::testing::Not(::testing::StartsWith("a")));
    EXPECT_THAT(append_item("x"), HasSubstr("unavailable/not_executed: the shard was rolled back"));
    expect_report(true);
    EXPECT_THAT(log_text, HasSubstr("a client has seen commits of epoch"));
  }

  std::vector<ShardRecord> saved_records_;
};

TEST_F(RollbackWitnessTest, ClientWithALostCommandGetsNoAnswerUntilARecovery) {
  start_shard();
  const Session unaffected_session = open_other_client();
  EXPECT_EQ(call_method(unaffected_session, kAppendMethod, "a"), "1");
  EXPECT_EQ(append_item("b"), "2");
  save_machines();
  EXPECT_EQ(append_item("lost"), "3");
  restore_machines();
  EXPECT_EQ(call_method(unaffected_session, kListMethod), "a,b");
  expect_report(false);
  expect_refusal();

  // The handle has expired by now, and the client's calls cause no handover.
  const Epoch epoch = get_replica(0).get_status().epoch;
  for (int count = 0; count < 6; ++count) expect_refusal();
  EXPECT_EQ(get_replica(0).get_status().epoch, epoch);
  EXPECT_EQ(call_method(unaffected_session, kListMethod), "a,b");

  recover_shard();
  EXPECT_EQ(wait_for_outcome(start_call(session, kListMethod, "", {.timeout = 3s})), "a,b");
  expect_report(false);
}

TEST_F(RollbackWitnessTest, ConnectionThatWasOpenedAfterTheSnapshotIsMissed) {
  start_shard();
  EXPECT_EQ(call_method(open_plain_session(0), kAppendMethod, "a"), "1");
  save_machines();
  EXPECT_EQ(call_method(session, kMixedMethod, "lost"), "2");
  restore_machines();
  expect_refusal();
}

TEST_F(RollbackWitnessTest, HandleThatAnotherClientHasNowIsMissed) {
  start_shard();
  EXPECT_EQ(call_method(open_plain_session(0), kAppendMethod, "a"), "1");
  save_machines();
  EXPECT_EQ(append_item("lost"), "2");
  restore_machines();
  const Session other_session = open_other_client();
  for (int count = 0; count < 5; ++count) call_method(other_session, kAppendMethod, "b");
  expect_refusal();
}

TEST_F(RollbackWitnessTest, ReleaseAfterAResolutionDoesNotRemoveTheEvidence) {
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  save_machines();
  EXPECT_EQ(append_item("lost"), "2");
  simulation.partition_one_way(*client, get_node(0));
  const auto resolution = std::make_shared<std::string>();
  wait_for_outcome(start_call(session, kAppendMethod, "x",
                              {.timeout = 5ms, .on_resolution = [=](const CallResult& result) {
                                 *resolution = describe_result(result);
                               }}));
  simulation.heal_partitions();
  restore_machines();
  EXPECT_THAT(wait_for_outcome(resolution), HasSubstr("not_executed"));
  expect_report(true);
  expect_refusal();
}

TEST_F(RollbackWitnessTest, CommandWithALargeResponseIsMissed) {
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation& command) {
      command.set_result(command.get_input());
      return command.get_input().size() > 1;
    };
  };
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  save_machines();
  EXPECT_EQ(append_item(std::string(50'000, 'x')).size(), 50'000U);
  restore_machines();
  expect_refusal();
}

TEST_F(RollbackWitnessTest, CommandOfAnOwnPrepareIsMissedOnceABackupHasStatedIt) {
  start_shard();
  EXPECT_EQ(call_method(session, kMixedMethod, "a"), "1");
  save_machines();
  EXPECT_EQ(call_method(session, kMixedMethod, "lost"), "2");
  simulation.run_for(5s);
  EXPECT_EQ(call_method(session, kMixedMethod), "a,lost");
  simulation.run_for(100ms);
  restore_machines();
  expect_refusal();
}

TEST_F(RollbackWitnessTest, PrimaryOfAnEarlierEpochGetsTheReport) {
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  save_machines();
  for (const std::size_t index : {1, 2, 1, 2}) transfer_primary(index);
  EXPECT_EQ(append_item("lost"), "2");
  restore_machines();
  ASSERT_NE(wait_for_primary(), 2U);
  expect_refusal();
}

TEST_F(RollbackWitnessTest, ClientThatMissesOnlyWhatARecoveryHasDiscardedContinues) {
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  save_machines();
  EXPECT_EQ(append_item("lost"), "2");
  restore_machines();
  recover_shard();
  list_items();
  EXPECT_EQ(list_items(), "a");
  expect_report(false);
}

TEST_F(RollbackWitnessTest, CorrectShardIsNeverReported) {
  options.replica.server.tuning.idle_timeout = 1s;
  start_shard();
  const std::vector<std::function<void()>> faults{
      [&] { get_node(wait_for_primary()).restart(); },
      [&] { transfer_primary((wait_for_primary() + 1) % kReplicaCount); }, [&] { simulation.run_for(10s); },
      [&] {
        const std::size_t index = wait_for_primary();
        get_machine(index).erase_disk();
        get_node(index).start();
      },
      [&] {
        for (std::size_t index = 0; index < kReplicaCount; ++index) get_machine(index).lose_power();
        for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(index).start();
      }};
  std::size_t item_count = 0;
  for (const MethodId last_method : {kAppendMethod, kListMethod, kMixedMethod}) {
    for (const auto& inject_fault : faults) {
      EXPECT_EQ(append_item("a"), std::to_string(++item_count));
      EXPECT_THAT(call_method(session, last_method), ::testing::Not(HasSubstr("/")));
      item_count += last_method == kAppendMethod ? 1 : 0;
      inject_fault();
      simulation.run_for(200ms);
      wait_until_healthy();
    }
  }
  EXPECT_EQ(append_item("a"), std::to_string(++item_count));
  expect_report(false);
}

TEST_F(RollbackWitnessTest, LargeCommandThatFailsDuringItsUploadIsNoCommit) {
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  get_node(0).pause();
  const auto outcome = start_call(session, kAppendMethod, std::string(4 << 20, 'x'), {.timeout = 5ms});
  simulation.run_for(10ms);
  get_node(0).resume();
  EXPECT_THAT(wait_for_outcome(outcome), HasSubstr("timeout"));
  simulation.run_for(100ms);
  transfer_primary(1);
  EXPECT_EQ(list_items(), "a");
  expect_report(false);
}

TEST_F(RollbackWitnessTest, ResponseOfAnInterceptorIsNoCommand) {
  options.replica.server.interceptor = [](ServerCall& call) {
    if (as_text(call.request()) == "cached") call.respond(as_bytes("0"));
  };
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  EXPECT_EQ(append_item("cached"), "0");
  transfer_primary(1);
  EXPECT_EQ(list_items(), "a");
  expect_report(false);
}

}  // namespace
}  // namespace crpc::replication::test
