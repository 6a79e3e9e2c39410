#include <poll.h>
#include <sys/inotify.h>

#include "crpc/replication/sharded_session.h"
#include "process/operations/shard_fixture.h"
#include "replication/store/record_format.h"
#include "unit/replication/storage/store_contract.h"
#include "util/file_descriptor.h"

namespace crpc::test {
namespace {

using ::testing::HasSubstr;

/// Returns false if no process opens the file at `path` within 60 s.
bool wait_until_opened(const std::string& path) {
  const detail::FileDescriptor events(inotify_init1(IN_CLOEXEC));
  pollfd request{.fd = events.get(), .events = POLLIN, .revents = 0};
  return inotify_add_watch(events.get(), path.c_str(), IN_OPEN) >= 0 && poll(&request, 1, 60'000) == 1;
}

class RestoredBackupTest : public ShardCommandsTest {
 protected:
  void start_replicas() {
    for (std::size_t index = 0; index < 3; ++index) start_replica(addresses[index]);
  }
  void stop_replicas_cleanly() {
    for (auto& [address, replica] : replicas) replica->send_signal(SIGQUIT);
    for (auto& [address, replica] : replicas) EXPECT_EQ(replica->wait_for_exit(), 0);
    replicas.clear();
  }

  /// Runs `command` in the test's directory, with the variable `d` set to each data directory.
  void run_for_each_directory(const std::string& command) const {
    for (std::size_t index = 0; index < 3; ++index)
      run_shell_command(
          fmt::format("cd {} && d=./{} && {}", directory.get_path(""), addresses[index], command));
  }
  void back_up_directories() {
    for (auto& [address, replica] : replicas) replica->send_signal(SIGSTOP);
    run_for_each_directory("cp -a $d $d.backup");
    for (auto& [address, replica] : replicas) replica->send_signal(SIGCONT);
  }

  void expect_refusal(const std::string& reason) const {
    const nlohmann::json shard = wait_for_status([&](const nlohmann::json& status) {
      return !status["primary"].is_null() || status["reason"].dump().find(reason) != std::string::npos;
    });
    ASSERT_EQ(shard["primary"], nullptr) << "the shard serves";
    EXPECT_THAT(shard["reason"].dump(), HasSubstr("crpc shard recover"));
  }

  /// `save_store` runs between the creation and the first start.
  void check_restored_first_record(const std::function<void()>& save_store,
                                   const std::function<void()>& restore_store) {
    ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
    save_store();
    start_replicas();
    run_load();
    replicas.clear();
    restore_store();
    start_replicas();
    expect_refusal("the store was restored from a backup");
    EXPECT_THAT(recover_shard().value("possible_loss", ""), HasSubstr("all data is lost"));
    const std::uint64_t update_count = run_load();
    EXPECT_EQ(count_updates(), update_count);
    replicas.clear();
  }
};

class RestoredDirectoriesTest : public RestoredBackupTest,
                                public ::testing::WithParamInterface<const char*> {};

TEST_P(RestoredDirectoriesTest, RecentCopiesNeedARecovery) {
  has_disks = true;
  start_shard();
  const std::uint64_t saved_update_count = run_load();
  back_up_directories();
  run_load();
  replicas.clear();
  run_for_each_directory(GetParam());
  start_replicas();
  expect_refusal("has restarted on a copy of its data directory");
  recover_shard();
  EXPECT_EQ(count_updates(), saved_update_count);
}

INSTANTIATE_TEST_SUITE_P(EachTool, RestoredDirectoriesTest,
                         ::testing::Values("rm -r $d && mv $d.backup $d", "rm -r $d && cp -a $d.backup $d",
                                           "cp -a $d.backup/. $d", "cp $d.backup/* $d",
                                           "rsync -a --delete $d.backup/ $d",
                                           "rsync -a --inplace --delete $d.backup/ $d",
                                           "tar -C $d.backup -c . | tar -C $d -x --overwrite"));

TEST_F(RestoredBackupTest, RenamedDirectoriesWithNewPermissionsStartAfterACrash) {
  has_disks = true;
  start_shard();
  const std::uint64_t update_count = run_load();
  replicas.clear();
  run_for_each_directory(
      "mv $d $d.moved && ln -s $d.moved $d && chmod -R g+rw $d.moved store && chown -R $(id -u) $d.moved "
      "store");
  start_replicas();
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(RestoredBackupTest, CopiesAfterACleanStopNeedARecoveryThatLosesNothing) {
  has_disks = true;
  start_shard();
  const std::uint64_t update_count = run_load();
  stop_replicas_cleanly();
  back_up_directories();
  const std::string restore_command = "rm -r $d && cp -r $d.backup $d";
  run_for_each_directory(restore_command);
  start_replicas();
  expect_refusal("has restarted on a copy of its data directory");
  recover_shard();
  EXPECT_EQ(count_updates(), update_count);

  // The same copies now lack updates.
  wait_until_healthy();
  run_load();
  stop_replicas_cleanly();
  run_for_each_directory(restore_command);
  start_replicas();
  expect_refusal("has restarted on a copy of its data directory");
  EXPECT_THAT(recover_shard().value("possible_loss", ""), HasSubstr("It has no entry of the epochs"));
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(RestoredBackupTest, OnlyDirectoryOfACleanlyStoppedPrimaryLosesNothingWithoutTheStore) {
  has_disks = true;
  start_shard();
  const std::uint64_t update_count = run_load();
  const std::string primary =
      replication::list_shards(*replication::open_store(store), "bank").at(0).primary.address.to_string();
  stop_replicas_cleanly();
  for (const std::string& address : addresses)
    if (address != primary) std::filesystem::remove_all(directory.get_path(address));
  std::filesystem::remove_all(directory.get_path("store"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  start_replicas();
  wait_for_status(
      [](const nlohmann::json& shard) { return shard.dump().find("store_error") != std::string::npos; });
  // The entry that ends the load's connection may have been uncommitted at the stop. No update may be.
  const CommandResult proposal = run_with_key("shard recover", "--shard 0 --json");
  EXPECT_EQ(proposal.exit_code, 1);
  const nlohmann::json statement = proposal.parse_json();
  const std::string last_entry =
      statement.at(statement.contains("discard_value") ? "discard_value" : "accept_loss_after");
  const CommandResult result = run_with_key("shard recover", "--shard 0 --accept-loss-after " + last_entry);
  ASSERT_EQ(result.exit_code, 0) << result.output << result.error_output;
  EXPECT_EQ(count_updates(), update_count);
}

TEST_F(RestoredBackupTest, FirstRecordInARestoredDirectoryStoreCreatesNoShard) {
  const std::string path = directory.get_path("store");
  check_restored_first_record([&] { run_shell_command(fmt::format("cp -a {0} {0}.backup", path)); },
                              [&] { run_shell_command(fmt::format("cp -a {0}.backup/. {0}", path)); });
}

TEST_F(RestoredBackupTest, FirstRecordInARestoredEtcdSnapshotCreatesNoShard) {
  EtcdCluster etcd;
  store = etcd.get_location();
  check_restored_first_record([&] { etcd.save_snapshot(); }, [&] { etcd.restore_snapshot(); });
}

/// The parameter tells whether the witness knows the newer record from its start, or from a periodic read.
class WitnessProcessTest : public RestoredBackupTest, public ::testing::WithParamInterface<bool> {};

TEST_P(WitnessProcessTest, ReplicaOfAnotherShardStopsAShardThatStartsFromARolledBackRecord) {
  const bool restarts_witness = GetParam();
  ASSERT_EQ(run_tool("cluster create", format_shard(0) + format_shard(3)).exit_code, 0);
  // A link keeps the inode, as a snapshot of the disk does.
  const std::string path = directory.get_path("store/bank/shard-00000");
  std::filesystem::create_hard_link(path, directory.get_path("snapshot"));
  for (const std::string& address : addresses) start_replica(address);
  const auto wait_until_both_healthy = [&] {
    wait_for_status([&](const nlohmann::json& shard) {
      return shard["is_healthy"] &&
             run_with_key("cluster status", "--json").parse_json()["shards"][1]["is_healthy"];
    });
  };
  wait_until_both_healthy();
  if (restarts_witness) {
    replicas.erase(addresses[5]);
    start_replica(addresses[5]);
    wait_until_both_healthy();
  }
  run_load();
  for (std::size_t index = 0; index < 3; ++index) replicas.erase(addresses[index]);
  ASSERT_TRUE(restarts_witness || wait_until_opened(path));
  std::filesystem::rename(directory.get_path("snapshot"), path);
  start_replicas();
  wait_for_status([](const nlohmann::json& shard) {
    return shard["primary"].is_null() &&
           shard["reason"].dump().find("the store was restored from a backup") != std::string::npos;
  });
  recover_shard();
  run_load();
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRestart, WitnessProcessTest, ::testing::Bool());

TEST_F(RestoredBackupTest, ClientReportsAShardThatStartsFromARolledBackRecord) {
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  const std::string path = directory.get_path("store/bank/shard-00000");
  std::filesystem::create_hard_link(path, directory.get_path("snapshot"));
  start_replicas();
  wait_until_healthy();
  run_load();
  Client client({.credentials = Credentials::load_file(key_path)});
  const Session session = replication::ShardedSession(client, addresses[0], "bank").get_shard(0);
  const auto call_shard = [&](Duration timeout) {
    return session.call_blocking(kPingMethod, ByteView(), {.timeout = timeout});
  };
  ASSERT_EQ(call_shard(std::chrono::seconds(30)).status, Status::kOk);
  replicas.clear();
  std::filesystem::rename(directory.get_path("snapshot"), path);
  start_replicas();
  wait_for_status([&](const nlohmann::json& shard) {
    const CallResult result = call_shard(std::chrono::milliseconds(500));
    EXPECT_FALSE(result.is_ok());
    return result.get_error_message().starts_with("the shard was rolled back") && shard["is_healthy"] &&
           shard.dump().find("reported_loss") != std::string::npos;
  });
  EXPECT_EQ(recover_shard().value("accept_loss_after", ""), "reported");
  EXPECT_EQ(call_shard(std::chrono::seconds(30)).status, Status::kOk);
  wait_for_status(
      [](const nlohmann::json& shard) { return shard.dump().find("reported_loss") == std::string::npos; });
}

TEST(EtcdStore, WritesOfOtherProgramsHideNoRestore) {
  EtcdCluster etcd;
  const replication::ShardRecord record =
      replication::create_cluster(*etcd.open_store(), "bank", make_shard_addresses(1)).at(0);
  etcd.save_snapshot();
  etcd.start_from_snapshot();
  // They raise the Raft index above that of the snapshot. The first ones fail until etcd has a leader.
  for (int write_count = 0, failure_count = 0; write_count < 80;) {
    try {
      etcd.run_etcdctl("put /other-program/key value");
      ++write_count;
    } catch (const Error& error) {
      ASSERT_LT(++failure_count, 30) << error.what();
    }
  }
  etcd.wait_until_available();
  EXPECT_NE(read_shard(*etcd.open_store(), "bank").store_id, record.store_id);
}

TEST(EtcdStore, StoreIdSurvivesRestartsAndCompactionButNoRewrittenKey) {
  EtcdCluster etcd;
  const auto store = replication::open_store(etcd.get_location(), {.retained_revisions = 30});
  replication::ShardRecord record =
      replication::create_cluster(*store, "bank", make_shard_addresses(1)).at(0);
  const replication::ShardRecord first_record = record;
  etcd.run_etcdctl("get /crpc/ --rev=2");
  for (int count = 0; count < 150; ++count) record = raise_epoch(*store, "bank", record).records.at(0);
  EXPECT_THROW(etcd.run_etcdctl("get /crpc/ --rev=2"), Error) << "the history is not compacted";
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) etcd.kill_member(index);
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) etcd.start_member(index);
  etcd.wait_until_available();
  EXPECT_EQ(read_shard(*store, "bank").store_id, record.store_id);

  const TemporaryDirectory directory;
  write_whole_file(directory.get_path("record"), replication::detail::encode_record(first_record));
  etcd.run_etcdctl("put /crpc/bank/shard-00000 <" + directory.get_path("record"));
  const replication::StoreReply reply = read_shard(*store, "bank");
  EXPECT_EQ(reply.records.at(0), first_record);
  EXPECT_NE(reply.store_id, record.store_id);
}

}  // namespace
}  // namespace crpc::test
