// A replica's life cycle, its failures and the operators' methods.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

using ReplicaOperationTest = ShardFixture;

TEST_F(ReplicaOperationTest, StatusAndMetricsShowRolesAndLag) {
  start_shard();
  get_node(2).pause();
  for (int index = 0; index < 5; ++index) append_item("a");
  simulation.run_for(200ms);
  const Session primary = open_plain_session(0);
  const ReplicaStatus status = kGetStatus.call_blocking(primary, {}).get_response();
  EXPECT_EQ(std::tuple(status.role, status.is_serving, status.is_healthy, status.primary),
            std::tuple(ReplicaRole::kPrimary, true, false, get_node(0).get_address()));
  ASSERT_EQ(status.backups.size(), 2);
  for (const BackupStatus& backup : status.backups) {
    const bool is_paused = backup.address == get_node(2).get_address();
    EXPECT_EQ(backup.is_responding, !is_paused);
    EXPECT_EQ(backup.lag_entries, is_paused ? 6 : 0);
  }
  EXPECT_EQ(kGetStatus.call_blocking(open_plain_session(1), {}).get_response().role, ReplicaRole::kBackup);
  const CallResult statistics = primary.call_blocking(kStatisticsMethod, ByteView());
  const std::string metrics(as_text(statistics.response()));
  for (const char* line :
       {"\ncrpc_replica_epoch 1\n", "\ncrpc_replica_lag_entries 6\n",
        "\ncrpc_replica_commands_applied_total 5\n", "\ncrpc_replica_commit_latency_seconds_count 6\n"})
    EXPECT_THAT(metrics, HasSubstr(line));
}

TEST_F(ReplicaOperationTest, OnlyReplicasAndOperatorsMayCallTheirMethods) {
  std::vector<ClusterKey> keys;
  for (const char* name : {"replica", "operator", "frontend", ""})
    keys.emplace_back(ClusterKey::generate()).name = name;
  options.replica.server.credentials = Credentials(keys);
  options.replica.operator_identities = {"operator"};
  client_options.credentials = keys[2];
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  constexpr MethodId kConsensusMethod = 0xFF20;
  for (const ClusterKey& key : {keys[2], keys[3]}) {
    const Session caller = simulation.add_client({.credentials = key}).open_session(get_node(0));
    for (const MethodId method :
         {kConsensusMethod, MethodId{kConsensusMethod + 1}, MethodId{kConsensusMethod + 2},
          MethodId{kConsensusMethod + 3}, kGetStatus.id, kTransferPrimary.id, kRecoverShard.id,
          kExecuteRecoveryPlan.id})
      EXPECT_THAT(call_method(caller, method), HasSubstr("permission_denied/not_executed"));
  }
  EXPECT_TRUE(
      kGetStatus.call_blocking(simulation.add_client({.credentials = keys[1]}).open_session(get_node(0)), {})
          .is_ok());
}

TEST_F(ReplicaOperationTest, ARollingRestartWithoutDisksFailsNoCall) {
  start_shard();
  std::vector<std::shared_ptr<std::string>> outcomes;
  bool is_loading = true;
  const std::function<void()> submit_call = [&] {
    if (!is_loading) return;
    outcomes.push_back(start_call(session, kAppendMethod, "x", {.timeout = 40ms}));
    client->get_endpoint().schedule_task(500us, submit_call);
  };
  submit_call();
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    simulation.run_for(2ms);
    EXPECT_TRUE(get_replica(index).drain(5s));
    get_replica(index).stop();
    get_node(index).start();
  }
  wait_until_healthy();
  is_loading = false;
  simulation.run_for(100ms);
  for (const auto& outcome : outcomes) ASSERT_THAT(*outcome, ::testing::MatchesRegex("[0-9]+"));
  EXPECT_EQ(get_state(0).items.size(), outcomes.size());
}

TEST_F(ReplicaOperationTest, ADrainWaitsWhileTheShardCannotSpareTheReplica) {
  start_shard();
  get_node(2).crash();
  simulation.run_for(200ms);
  EXPECT_FALSE(get_replica(1).drain(1s));
  EXPECT_EQ(append_item("a"), "1");
  get_node(2).start();
  EXPECT_TRUE(get_replica(1).drain(5s));
}

TEST_F(ReplicaOperationTest, AReplicaOutOfMemoryStopsAndTheCallGetsItsResult) {
  start_shard();
  get_state(0).command_hook = [](Operation&) -> bool { throw std::bad_alloc(); };
  EXPECT_EQ(append_item("a"), "1");
  const ReplicaStatus status = kGetStatus.call_blocking(open_plain_session(0), {}).get_response();
  EXPECT_EQ(status.role, ReplicaRole::kFailed);
  EXPECT_THAT(status.reason, HasSubstr("bad_alloc"));
  EXPECT_THAT(log_text, HasSubstr("bad_alloc"));
  EXPECT_FALSE(get_replica(0).is_ready());
  EXPECT_EQ(list_items(), "a");
  get_node(0).restart();
  wait_until_healthy();
}

TEST_F(ReplicaOperationTest, AFullDiskStopsOnlyItsReplica) {
  options.replica.data_directory = "data";
  start_shard();
  get_machine(0).set_disk_capacity(1);
  EXPECT_EQ(append_item("a"), "1");
  EXPECT_EQ(append_item("b"), "2");
  simulation.run_for(50ms);
  EXPECT_EQ(get_replica(0).get_status().role, ReplicaRole::kFailed);
  EXPECT_THAT(get_replica(0).get_status().reason, HasSubstr("simulated-disk/"));
}

TEST_F(ReplicaOperationTest, AShardWithDisksSurvivesThePowerLossOfAllMachines) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  for (int index = 1; index <= 100; ++index)
    ASSERT_EQ(append_item(std::string(1000, 'x')), std::to_string(index));
  for (std::size_t index = 0; index < kReplicaCount; ++index) get_machine(index).lose_power();
  for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(index).start();
  wait_until_healthy();
  EXPECT_EQ(append_item("a"), "101");
  EXPECT_GT(get_replica(1).get_statistics().snapshot_bytes_read, 0);
}

TEST_F(ReplicaOperationTest, AnExceptionOfWriteSnapshotDestroysNoCopy) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  for (int index = 0; index < 3; ++index) append_item(std::string(50'000, 'x'));
  for (const std::size_t index : {0, 1}) get_state(index).is_snapshot_broken = true;
  get_node(2).restart();
  simulation.run_for(15s);
  EXPECT_THAT(log_text, HasSubstr("writing a snapshot failed: broken write_snapshot"));
  for (const std::size_t index : {0, 1}) get_state(index).is_snapshot_broken = false;
  simulation.run_for(10s);
  wait_until_healthy();
  EXPECT_EQ(append_item("a"), "4");
}

TEST_F(ReplicaOperationTest, AnExceptionOfReadSnapshotStopsTheJoiner) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  for (int index = 0; index < 3; ++index) append_item(std::string(50'000, 'x'));
  get_node(2).restart();
  get_state(2).is_snapshot_broken = true;
  simulation.run_for(1s);
  EXPECT_THAT(get_replica(2).get_status().reason,
              HasSubstr("reading a snapshot failed: broken read_snapshot"));
  EXPECT_EQ(append_item("a"), "4");
}

class CutOffClientTest : public ShardFixture, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(CutOffClientTest, APrimaryHandsOverIfMostClientsCannotReachIt) {
  constexpr std::size_t kClientCount = 5;
  const std::size_t cut_off_count = GetParam();
  start_shard();
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    crpc::testing::Node& node = simulation.add_client();
    sessions.push_back(ShardedSession(node.get_endpoint(), cluster->get_seeds(), "list").get_shard(0));
    call_method(sessions.back(), kListMethod);
    if (index < cut_off_count) simulation.partition_one_way(get_node(0), node);
  }
  for (int round = 0; round < 100; ++round) {
    for (const Session& target : sessions) start_call(target, kListMethod, "");
    simulation.run_for(50ms);
  }
  const bool expects_handover = 2 * cut_off_count > kClientCount;
  EXPECT_EQ(get_replica(0).get_status().epoch, expects_handover ? 2 : 1);
  EXPECT_EQ(call_method(sessions.front(), kAppendMethod, "a") == "1", expects_handover);
}

INSTANTIATE_TEST_SUITE_P(MinorityAndMajority, CutOffClientTest, ::testing::Values(2, 3, 5));

class DivergenceTest : public ShardFixture, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(DivergenceTest, TheReplicaThatDiffersFromTheMajorityStops) {
  start_shard();
  get_state(GetParam()).items.emplace_back("corruption");
  for (int index = 0; index < 300; ++index) {
    append_item("a");
    simulation.run_for(10ms);
  }
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    EXPECT_EQ(get_replica(index).get_status().role == ReplicaRole::kFailed, index == GetParam());
  EXPECT_THAT(log_text, HasSubstr("apply_command is not deterministic"));
  EXPECT_EQ(append_item("a"), "301");
}

INSTANTIATE_TEST_SUITE_P(PrimaryAndBackup, DivergenceTest, ::testing::Values(0, 2));

TEST_F(ReplicaOperationTest, StatusChangesReachTheApplication) {
  std::vector<std::pair<Address, Epoch>> primaries;
  options.replica.on_status_change = [&](const ReplicaStatus& status) {
    if (status.is_serving) primaries.emplace_back(status.address, status.epoch);
  };
  start_shard();
  transfer_primary(2);
  EXPECT_THAT(primaries, ::testing::ElementsAre(std::pair(get_node(0).get_address(), 1),
                                                std::pair(get_node(2).get_address(), 2)));
  cluster.reset();
}

TEST_F(ReplicaOperationTest, TasksReadTheStateOnTheLogThread) {
  start_shard();
  append_item("a");
  std::string items;
  get_replica(0).run_on_log_thread([&] { items = get_state(0).join_items(); });
  EXPECT_EQ(items, "a");
  EXPECT_THROW(get_replica(0).run_on_log_thread([] { throw std::out_of_range("task"); }), std::out_of_range);
  TimePoint run_time;
  get_replica(0).schedule_task(30ms, [&] { run_time = simulation.get_time(); });
  get_replica(0).post_task([] { throw std::runtime_error("a bug"); });
  const TimePoint start_time = simulation.get_time();
  simulation.run_for(50ms);
  EXPECT_EQ((run_time - start_time) / 1ms, 30);
  EXPECT_THAT(log_text, HasSubstr("a callback or task threw: a bug"));
}

TEST_F(ReplicaOperationTest, AnOperatorRecoversAShardFromItsLastCopy) {
  start_shard();
  append_item("a");
  simulation.run_for(50ms);
  get_node(0).restart();
  get_node(1).restart();
  EXPECT_THAT(append_item("b"), HasSubstr("the shard cannot prove that it has every confirmed update"));
  const Session survivor = open_plain_session(2);
  const ReplicaStatus status = kGetStatus.call_blocking(survivor, {}).get_response();
  EXPECT_NE(status.reason, "");
  EXPECT_THAT(kRecoverShard.call_blocking(survivor, {status.last_epoch, status.last_index + 1}).error_message,
              HasSubstr("the log now ends with entry"));
  EXPECT_EQ(kRecoverShard.call_blocking(survivor, {status.last_epoch, status.last_index}).error_message, "");
  wait_until_healthy();
  EXPECT_EQ(list_items(), "a");
}

TEST_F(ReplicaOperationTest, ADrainWaitsForDeferredCallsOfOrdinaryMethods) {
  constexpr MethodId kSlowMethod = 3;
  configure_replica = [](ListReplica& application) {
    application.replica.get_server().register_method(kSlowMethod, [](ServerCall call) {
      Endpoint::get_current()->schedule_task(
          500ms, [call = std::move(call)]() mutable { call.respond(as_bytes("done")); });
    });
  };
  start_shard();
  const auto outcome = start_call(open_plain_session(0), kSlowMethod, "");
  simulation.run_for(1ms);
  EXPECT_TRUE(get_replica(0).drain(5s));
  EXPECT_EQ(*outcome, "done");
}

TEST_F(ReplicaOperationTest, AReplacedPrimaryMovesToItsNewMachine) {
  start_shard();
  append_item("a");
  crpc::testing::Node& old_node = get_node(0);
  cluster->replace_machine(0, 0);
  wait_until_healthy();
  old_node.crash();
  get_node(1).crash();
  EXPECT_EQ(append_item("b"), "2");
}

}  // namespace
}  // namespace crpc::replication::test
