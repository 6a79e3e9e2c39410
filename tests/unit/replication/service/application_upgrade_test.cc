// Shards whose replicas run different releases of the application.

#include "unit/replication/service/application_upgrade_fixture.h"

namespace crpc::replication::test {
namespace {

class ApplicationUpgradeTest : public ApplicationUpgradeFixture {};

TEST_F(ApplicationUpgradeTest, ACallOfAnOrdinaryMethodIsNotRepeatedWhereTheMethodIsReplicated) {
  std::vector<ServerCall> running_calls;
  configure_replica = [&](ListReplica& application) {
    application.replica.get_server().register_method(
        kAddedMethod, [&](ServerCall call) { running_calls.push_back(std::move(call)); });
  };
  start_shard();
  configure_replica = add_command;
  for (const std::size_t index : {1, 2}) {
    restart_replica(index);
    wait_until_healthy();
  }
  const auto outcome = start_call(session, kAddedMethod, "a");
  ASSERT_TRUE(simulation.run_until([&] { return !running_calls.empty(); }));
  get_node(0).crash();
  EXPECT_THAT(wait_for_outcome(outcome), HasSubstr("outcome_unknown/unknown"));
  EXPECT_EQ(list_items(), "");
}

TEST_F(ApplicationUpgradeTest, ACommandStaysRefusedWhileTheMemberThatLacksItIsPausedOrRestarts) {
  start_shard();
  configure_replica = add_command;
  for (const std::size_t index : {0, 1}) {
    restart_replica(index);
    wait_until_healthy();
  }
  if (wait_for_primary() != 0) transfer_primary(0);
  configure_replica = {};
  const auto expect_refusals = [this](int call_count) {
    for (int count = 0; count < call_count; ++count)
      ASSERT_THAT(call_method(session, kAddedMethod, "a"), HasSubstr("has not registered"));
  };
  get_node(2).pause();
  simulation.run_for(3s);
  expect_refusals(1);
  get_node(2).resume();
  wait_until_healthy();
  get_node(2).restart();
  expect_refusals(5000);
  wait_until_healthy();
}

// See journal/bugs/unknown-profile-bypasses-method-check.md.
TEST_F(ApplicationUpgradeTest, ACommandStaysRefusedWhileTheMembersThatLackItMove) {
  start_shard();
  configure_replica = add_command;
  restart_replica(0);
  wait_until_healthy();
  transfer_primary(0);
  configure_replica = {};
  for (const std::size_t index : {1, 2}) cluster->replace_machine(0, index);
  const ShardAddresses addresses = cluster->get_records()[0].addresses;
  const auto has_moved = [&] {
    return std::ranges::equal(cluster->get_records()[0].members, addresses, {}, &Member::address);
  };
  ASSERT_TRUE(simulation.run_until([&] { return get_replica(1).get_status().last_index > 0; }));
  for (int remaining_count = 100; remaining_count > 0; remaining_count -= has_moved() ? 1 : 0)
    ASSERT_THAT(call_method(session, kAddedMethod, "a"), HasSubstr("has not registered"));
  wait_until_healthy();
}

TEST_F(ApplicationUpgradeTest, ACanaryThatWinsAColdStartRefusesItsNewCommand) {
  options.replica.data_directory = "data";
  std::vector<std::string> outcomes;
  Replica* canary = nullptr;
  options.replica.on_status_change = [&](const ReplicaStatus& status) {
    if (canary == nullptr || !status.is_serving || status.address != get_node(0).get_address()) return;
    canary->submit_command(kAddedMethod, as_bytes("a"),
                           [&](const CallResult& result) { outcomes.push_back(describe_result(result)); });
  };
  start_shard();
  for (int attempt = 0; attempt < 5; ++attempt) {
    canary = nullptr;
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(index).crash();
    configure_replica = [&](ListReplica& application) {
      add_command(application);
      canary = &application.replica;
    };
    get_node(0).start();
    simulation.run_for(12s);
    configure_replica = {};
    // Only the canary gets all three votes.
    simulation.partition_nodes(get_node(1), get_node(2));
    for (const std::size_t index : {1, 2}) get_node(index).start();
    simulation.run_for(2s);
    simulation.heal_partitions();
    ASSERT_EQ(count_failed_replicas(), 0U);
    wait_until_healthy();
  }
  canary = nullptr;
  EXPECT_GE(outcomes.size(), 5U);
  EXPECT_THAT(outcomes, ::testing::Each(HasSubstr("has not registered")));
}

class RollbackTest : public ApplicationUpgradeTest, public ::testing::WithParamInterface<const char*> {
 protected:
  std::string submit_added_command(std::string_view caller) {
    if (caller == "ShardedSession") return call_method(session, kAddedMethod, "a");
    if (caller == "Session") return call_method(open_plain_session(wait_for_primary()), kAddedMethod, "a");
    const auto outcome = std::make_shared<std::string>();
    get_replica(wait_for_primary())
        .submit_command(kAddedMethod, as_bytes("a"),
                        [outcome](const CallResult& result) { *outcome = describe_result(result); });
    return wait_for_outcome(outcome);
  }
};

TEST_P(RollbackTest, AReleaseThatLacksACalledCommandStopsAtTheFirstReplica) {
  options.replica.data_directory = "data";
  configure_replica = add_command;
  start_shard();
  ASSERT_EQ(submit_added_command(GetParam()), "1");
  configure_replica = {};
  EXPECT_FALSE(roll_out());
  EXPECT_EQ(count_failed_replicas(), 1);
  EXPECT_THAT(get_replica(0).get_status().reason,
              HasSubstr("a command of method 3 (0x3), which this replica has not"));
  simulation.run_for(3s);
  EXPECT_EQ(submit_added_command(GetParam()), "2");
  configure_replica = add_command;
  get_node(0).restart();
  wait_until_healthy();
}

TEST_P(RollbackTest, ACommandIsRefusedUntilEveryMemberHasRegisteredIt) {
  start_shard();
  configure_replica = add_command;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    restart_replica(index);
    wait_until_healthy();
    if (wait_for_primary() != 0) transfer_primary(0);
    EXPECT_THAT(
        submit_added_command(GetParam()),
        HasSubstr(index == 2 ? "1" : "unavailable/not_executed: another replica of the shard has not"));
    simulation.run_for(3s);
    ASSERT_EQ(count_failed_replicas(), 0);
  }
  EXPECT_EQ(list_items(), "a");
}

INSTANTIATE_TEST_SUITE_P(Callers, RollbackTest,
                         ::testing::Values("ShardedSession", "Session", "submit_command"),
                         [](const auto& parameter) { return std::string(parameter.param); });

/// A counter that writes its snapshots in `kFormat`, and reads no later one.
template <std::uint32_t kFormat>
struct CounterRelease final : StateMachine {
  explicit CounterRelease(const ReplicaOptions& options) : replica(*this, options) {
    replica.register_command(kAppendMethod);
    replica.start();
  }
  void apply_command(Operation& command) override { command.set_result(as_bytes(std::to_string(++count))); }
  void run_query(Operation& /*query*/) const override {}
  void write_snapshot(SnapshotWriter& writer) const override {
    writer.write_message(kFormat);
    writer.write_message(count);
  }
  void read_snapshot(SnapshotReader& reader) override {
    if (reader.read_message<std::uint32_t>() > kFormat) throw Error("the snapshot has a later format");
    count = reader.read_message<std::uint64_t>();
  }

  std::uint64_t count = 0;
  Replica replica;
};

class SnapshotFormatTest : public ShardFixture, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(SnapshotFormatTest, APrimaryStoresNoCheckpointOfAnotherRelease) {
  options.replica = {.server = {.service_name = "list"}, .data_directory = "data", .max_log_bytes = 64 << 10};
  bool is_upgraded = false;
  cluster.emplace(simulation, options, [&](const ReplicaOptions& replica_options) -> std::shared_ptr<void> {
    if (is_upgraded) return std::make_shared<CounterRelease<2>>(replica_options);
    return std::make_shared<CounterRelease<1>>(replica_options);
  });
  wait_until_healthy();
  session = ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list").get_shard(0);
  is_upgraded = true;
  for (std::size_t index = 1; index <= GetParam(); ++index) {
    get_node(index).restart();
    wait_until_healthy();
  }
  is_upgraded = false;
  ASSERT_EQ(wait_for_primary(), 0);
  for (int count = 1; count <= 40; ++count)
    ASSERT_EQ(append_item(std::string(1000, 'x')), std::to_string(count));
  simulation.run_for(7s);
  EXPECT_GT(get_replica(0).get_statistics().checkpoints_written, 0);
  EXPECT_EQ(wait_for_primary() == 0, GetParam() == 1);
  get_node(0).restart();
  wait_until_healthy();
  EXPECT_GT(get_replica(0).get_statistics().snapshot_bytes_read, 0);
  EXPECT_EQ(append_item("x"), "41");
}

INSTANTIATE_TEST_SUITE_P(UpgradedBackupCounts, SnapshotFormatTest, ::testing::Values(1, 2));

}  // namespace
}  // namespace crpc::replication::test
