#include "crpc/endpoint.h"
#include "crpc/replication/recovery.h"
#include "process/operations/shard_fixture.h"

namespace crpc::test {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

TEST_F(ShardCommandsTest, StatusShowsRolesAndLag) {
  start_shard();
  const nlohmann::json healthy = wait_until_healthy();
  EXPECT_EQ(healthy["primary"], addresses[0]);
  EXPECT_EQ(healthy["reason"], nullptr);
  EXPECT_EQ(healthy["replicas"][0]["role"], "primary");
  EXPECT_EQ(healthy["replicas"][1]["role"], "backup");
  EXPECT_THAT(run_with_key("cluster status", "").output,
              ::testing::ContainsRegex("healthy +" + addresses[1] + " +backup +yes"));

  replicas.erase(addresses[2]);
  run_load();
  const nlohmann::json degraded =
      wait_for_status([](const auto& shard) { return shard["replicas"][2]["lag_entries"] > 0; });
  EXPECT_EQ(degraded["is_healthy"], false);
  EXPECT_EQ(degraded["primary"], addresses[0]);

  replicas.erase(addresses[1]);
  EXPECT_THAT(wait_for_status([](const auto& shard) { return shard["primary"].is_null(); })["reason"]
                  .get<std::string>(),
              HasSubstr("majority"));
}

TEST_F(ShardCommandsTest, StatusWithARejectedKeyReportsNoOutage) {
  start_shard();
  key_path = directory.get_path("other.key");
  ClusterKey::generate().save_file(key_path);
  const CommandResult result = run_with_key("cluster status", "");
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_EQ(result.output, "");
  EXPECT_THAT(result.error_output, HasSubstr("no replica accepts the key"));
}

TEST_F(ShardCommandsTest, StatusExplainsAReplicaWithAnotherStore) {
  start_shard();
  const std::string own_store = std::exchange(store, "file:" + directory.get_path("other-store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  replicas.erase(addresses[1]);
  start_replica(addresses[1]);
  store = own_store;
  wait_for_status([](const nlohmann::json& shard) {
    return shard["replicas"][1].value("reason", "").find("another cluster") != std::string::npos;
  });
  EXPECT_THAT(run_with_key("cluster status", "").output,
              HasSubstr(addresses[1] + ": the shard is not created"));
}

TEST_F(ShardCommandsTest, MetricShowsThatALostStorePreventsTakeovers) {
  start_shard();
  const auto has_store_error = [this] {
    replicas[addresses[0]]->send_signal(SIGUSR1);
    return replicas[addresses[0]]->read_json()["replica_counters"].at("has_store_error") == 1;
  };
  EXPECT_FALSE(has_store_error());
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  wait_for_status([](const nlohmann::json& shard) { return shard["replicas"][0].contains("store_error"); });
  EXPECT_TRUE(has_store_error());
}

TEST_F(ShardCommandsTest, StatsHasTheMetricsOfTheServerAndOfTheReplica) {
  start_shard();
  const std::string path = directory.get_path("stats");
  run_shell_command(
      fmt::format("'{}' stats {} --key-file {} >{}", CRPC_TOOL_PATH, addresses[1], key_path, path));
  EXPECT_THAT(read_whole_file(path),
              AllOf(HasSubstr("\ncrpc_replica_epoch 1\n"), HasSubstr("\ncrpc_deferred_calls ")));
}

TEST_F(ShardCommandsTest, TransferMovesThePrimary) {
  start_shard();
  const std::uint64_t update_count = run_load();
  for (const std::size_t index : {2, 2, 1}) {
    const CommandResult result = run_with_key("shard transfer", "--shard 0 --to " + addresses[index]);
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
    EXPECT_EQ(wait_until_healthy()["primary"], addresses[index]);
  }
  EXPECT_NE(run_with_key("shard transfer", "--shard 0 --json").parse_json().at("primary"), addresses[1]);
  EXPECT_EQ(wait_until_healthy()["epoch"], 4);
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, ReplaceMovesADeadBackupALiveOneAndThePrimary) {
  has_disks = true;
  start_shard();
  std::uint64_t update_count = 0;
  replicas.erase(addresses[2]);
  for (const std::size_t index : {2, 1, 0}) {
    update_count += run_load();
    ASSERT_EQ(
        run_tool("shard replace", fmt::format("--from {} --to {}", addresses[index], addresses[index + 3]))
            .exit_code,
        0);
    EXPECT_THAT(run_with_key("cluster status", "").output,
                AllOf(HasSubstr("degraded"), HasSubstr(addresses[index] + ": is being replaced")));
    start_replica(addresses[index + 3]);
    EXPECT_EQ(wait_until_healthy()["replicas"][index]["address"], addresses[index + 3]);
    replicas.erase(addresses[index]);
  }
  EXPECT_EQ(count_updates(), update_count);
}

// See journal/bugs/cut-off-replica-suggests-recovery.md.
TEST_F(ShardCommandsTest, StatusSuggestsNoRecoveryForAJoinerOfAnotherIpVersion) {
  std::optional<Endpoint> port_owner;
  try {
    port_owner.emplace(EndpointOptions{.listen = "[::1]:0",
                                       .credentials = ClusterKey::generate(),
                                       .service_name = ServiceName::make_unnamed()});
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  const std::string ipv6_address = port_owner->get_local_address().to_string();
  start_shard();
  ASSERT_EQ(run_tool("shard replace", fmt::format("--from {} --to {}", addresses[2], ipv6_address)).exit_code,
            0);
  port_owner.reset();
  start_replica(ipv6_address);
  wait_for_status([](const auto& shard) {
    return shard["replicas"][2].value("reason", "").find("their IP versions differ") != std::string::npos;
  });
  EXPECT_THAT(run_with_key("cluster status", "").output, ::testing::Not(HasSubstr("shard recover")));
}

TEST_F(ShardCommandsTest, RecoverContinuesAPrimaryWhoseBackupsWereBothReplaced) {
  start_shard();
  const std::uint64_t update_count = run_load();
  for (const std::size_t index : {1, 2}) replicas.erase(addresses[index]);
  for (const std::size_t index : {1, 2}) {
    ASSERT_EQ(
        run_tool("shard replace", fmt::format("--from {} --to {}", addresses[index], addresses[index + 3]))
            .exit_code,
        0);
    start_replica(addresses[index + 3]);
  }
  wait_for_status([](const auto& shard) {
    return shard["reason"].dump().find("A replica moves only with that majority") != std::string::npos;
  });
  recover_shard();
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, RecoverStatesTheLossAndContinuesFromTheSurvivor) {
  start_shard();
  const std::uint64_t update_count = run_load();
  EXPECT_THAT(run_with_key("shard recover", "--shard 0").error_output, HasSubstr("needs no recovery"));
  wait_for_status([](const auto& shard) { return shard["replicas"][2]["lag_entries"] == 0; });
  replicas.erase(addresses[0]);
  replicas.erase(addresses[1]);
  start_replica(addresses[1]);

  const CommandResult refusal = run_with_key("shard recover", "--shard 0 --accept-loss-after 1:0");
  EXPECT_EQ(refusal.exit_code, 1);
  EXPECT_THAT(refusal.output, AllOf(HasSubstr("The best copy is that of " + addresses[2]),
                                    HasSubstr(addresses[0] + " may have a better copy")));
  EXPECT_EQ(wait_for_status([](const auto&) { return true; })["epoch"], 1);
  recover_shard();
  start_replica(addresses[0]);
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, RecoverLeavesTheLastEntriesOfALonePrimaryToTheOperator) {
  has_disks = true;
  start_shard();
  const std::string hint_path = directory.get_path(addresses[0] + "/commit");
  wait_for_status(
      [&](const auto&) { return std::filesystem::exists(hint_path) && !read_whole_file(hint_path).empty(); });
  const std::string hint = read_whole_file(hint_path);
  const std::uint64_t update_count = run_load();
  replicas.clear();
  write_whole_file(hint_path, hint);  // As after a power loss.
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  start_replica(addresses[0]);
  wait_for_status([](const auto& shard) { return shard["replicas"][0].contains("store_error"); });

  const CommandResult refusal = run_with_key("shard recover", "--shard 0 --json");
  EXPECT_EQ(refusal.exit_code, 1);
  const nlohmann::json values = refusal.parse_json();
  EXPECT_FALSE(values.contains("accept_loss_after"));
  const std::string execute_value = values.value("execute_value", "");
  EXPECT_THAT(refusal.error_output, AllOf(HasSubstr(values.value("discard_value", "") + " to discard"),
                                          HasSubstr(execute_value + " to execute")));
  has_disks = false;
  for (const std::size_t index : {1, 2}) start_replica(addresses[index]);
  EXPECT_EQ(run_with_key("shard recover", "--shard 0 --accept-loss-after " + execute_value).exit_code, 0);
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, RecoverSaysWhenNoCopyHasData) {
  start_shard();
  run_load();
  replicas.clear();
  for (std::size_t index = 0; index < 3; ++index) start_replica(addresses[index]);
  EXPECT_THAT(recover_shard().value("possible_loss", ""), HasSubstr("all data is lost"));
  EXPECT_EQ(count_updates(), 0U);
}

TEST_F(ShardCommandsTest, RecoverRewritesALostStoreWhileTheShardServesAndAfterItsRestart) {
  has_disks = true;
  start_shard();
  std::uint64_t update_count = 0;
  for (const bool restarts_replicas : {false, true}) {
    update_count += run_load();
    std::filesystem::remove_all(directory.get_path("store"));
    ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
    if (restarts_replicas) {
      replicas.clear();
      for (std::size_t index = 0; index < 3; ++index) start_replica(addresses[index]);
    }
    wait_for_status([](const nlohmann::json& shard) {
      return std::ranges::all_of(shard["replicas"],
                                 [](const auto& replica) { return replica.contains("store_error"); });
    });
    EXPECT_EQ(recover_shard()["accept_loss_after"] == "none", !restarts_replicas);
    EXPECT_EQ(count_updates(), update_count);
  }
}

TEST_F(ShardCommandsTest, RecoverSucceedsImmediatelyAfterTheLossOfTheStore) {
  start_shard();
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  const CommandResult result = run_with_key("shard recover", "--shard 0 --accept-loss-after none");
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
}

TEST_F(ShardCommandsTest, RecoverFindsAPrimaryThatTheRestoredRecordLacks) {
  start_shard();
  const std::uint64_t update_count = run_load();
  const std::string record_path = directory.get_path("store/bank/shard-00000");
  const std::string record = read_whole_file(record_path);
  ASSERT_EQ(run_tool("shard replace", fmt::format("--from {} --to {}", addresses[2], addresses[3])).exit_code,
            0);
  start_replica(addresses[3]);
  wait_until_healthy();
  replicas.erase(addresses[2]);
  ASSERT_EQ(run_with_key("shard transfer", "--shard 0 --to " + addresses[3]).error_output, "");
  write_whole_file(record_path, record);

  const nlohmann::json outdated = wait_for_status([](const nlohmann::json& shard) {
    return shard["replicas"].size() == 4 && shard["replicas"][3].contains("store_error");
  });
  EXPECT_EQ(outdated["primary"], addresses[3]);
  const std::time_t start_time = std::time(nullptr);
  EXPECT_EQ(recover_shard()["accept_loss_after"], "none");
  const nlohmann::json recovered = wait_until_healthy();
  EXPECT_EQ(recovered["replicas"][2]["address"], addresses[3]);
  EXPECT_GE(replication::get_recovery_generation(recovered["epoch"]), static_cast<std::uint64_t>(start_time));
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, RecordWithAnotherShardCountIsRefused) {
  has_disks = true;
  start_shard();
  const std::uint64_t update_count = run_load();
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0) + format_shard(3)).exit_code, 0);
  EXPECT_THAT(run_with_key("shard recover", "--shard 0").error_output,
              HasSubstr("is not a replica of shard 0 of 2"));
  replicas.clear();
  try {
    start_replica(addresses[0]);
    EXPECT_NE(replicas[addresses[0]]->wait_for_exit(), 0);
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), HasSubstr("exited with code"));  // It may exit before it reports its address.
  }

  replicas.clear();
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  for (std::size_t index = 0; index < 3; ++index) start_replica(addresses[index]);
  wait_for_status([](const nlohmann::json& shard) {
    return std::ranges::all_of(shard["replicas"],
                               [](const auto& replica) { return replica.contains("store_error"); });
  });
  recover_shard();
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, DamagedDirectoryIsReportedAndAnEmptyOneIsRebuilt) {
  has_disks = true;
  start_shard();
  const std::uint64_t update_count = run_load();
  wait_for_status([](const auto& shard) { return shard["replicas"][1]["lag_entries"] == 0; });
  replicas.erase(addresses[1]);
  const std::string path = directory.get_path(addresses[1] + "/log-000000000001");
  std::string bytes = read_whole_file(path);
  bytes[bytes.size() / 4] ^= 1;
  write_whole_file(path, bytes);
  EXPECT_THAT([&] { start_replica(addresses[1]); }, throws_error("exited with code"));
  EXPECT_EQ(read_whole_file(path), bytes);

  std::filesystem::remove_all(directory.get_path(addresses[1]));
  start_replica(addresses[1]);
  wait_until_healthy();
  ASSERT_EQ(run_with_key("shard transfer", "--shard 0 --to " + addresses[1]).error_output, "");
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(ShardCommandsTest, ShardFailsOverWithAnEtcdMemberAndServesWithoutEtcd) {
  EtcdCluster etcd;
  store = etcd.get_location();
  start_shard();
  std::uint64_t update_count = 0;
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) {
    const std::string primary = wait_until_healthy()["primary"];
    etcd.kill_member(index);
    replicas.erase(primary);
    update_count += run_load();
    etcd.start_member(index);
    start_replica(primary);
  }
  wait_until_healthy();
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) etcd.kill_member(index);
  update_count += run_load();
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) etcd.start_member(index);
  EXPECT_EQ(count_updates(), update_count);
  replicas.clear();
}

}  // namespace
}  // namespace crpc::test
