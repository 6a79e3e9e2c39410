#include "crypto/crc32c.h"
#include "replication/disk/file_system.h"
#include "replication/store/record_format.h"
#include "replication/testing/simulated_store.h"
#include "unit/replication/storage/store_contract.h"

namespace crpc::test {
namespace {

using replication::create_cluster;
using replication::list_shards;
using replication::detail::SimulatedStore;
using ::testing::HasSubstr;

class DirectoryStoreTest : public ::testing::Test {
 protected:
  std::shared_ptr<ConfigurationStore> open_client() const {
    return replication::open_store("file:" + directory.get_path("store"));
  }

  TemporaryDirectory directory;
  std::shared_ptr<ConfigurationStore> store = open_client();
  std::string record_path = directory.get_path("store/bank/shard-00000");
};

TEST_F(DirectoryStoreTest, IsACompareAndSwapRegister) { check_register_semantics(*store); }

TEST_F(DirectoryStoreTest, ConcurrentSwapsHaveOneWinner) {
  create_cluster(*store, "bank", make_shard_addresses(1));
  check_one_winner_per_revision([this] { return open_client(); }, "bank", 100);
  EXPECT_THAT(replication::detail::open_directory(directory.get_path("store/bank"))->list_files(),
              ::testing::ElementsAre("shard-00000", "shard-00000.lock"));
}

// The test acts as a writer that is paused between its comparison and its rename.
TEST_F(DirectoryStoreTest, PausedLockHolderNeitherBlocksNorOverwritesASwap) {
  const ShardRecord record = create_cluster(*store, "bank", make_shard_addresses(1))[0];
  const auto files = replication::detail::open_directory(directory.get_path("store/bank"));
  write_whole_file(record_path + ".0123456789abcdef", read_whole_file(record_path));
  const auto lock = files->try_lock_file("shard-00000.lock");
  ASSERT_NE(lock, nullptr);
  EXPECT_EQ(list_shards(*store, "bank").at(0), record);
  EXPECT_EQ(raise_epoch(*store, "bank", record).error, "");
  EXPECT_THAT([&] { files->rename_file("shard-00000.0123456789abcdef", "shard-00000"); },
              throws_error("rename"));
  EXPECT_EQ(list_shards(*store, "bank").at(0).epoch, 1U);
}

TEST_F(DirectoryStoreTest, ConcurrentSwapsHaveOneWinnerWhileTheLockHolderIsPaused) {
  create_cluster(*store, "bank", make_shard_addresses(1));
  const auto files = replication::detail::open_directory(directory.get_path("store/bank"));
  const auto lock = files->try_lock_file("shard-00000.lock");
  ASSERT_NE(lock, nullptr);
  check_one_winner_per_revision([this] { return open_client(); }, "bank", 100);
  EXPECT_THAT(files->list_files(), ::testing::ElementsAre("shard-00000", "shard-00000.lock"));
}

TEST_F(DirectoryStoreTest, SwapKeepsABackupCopyAndTheTemporaryFilesOfOtherShards) {
  const ShardRecord record = create_cluster(*store, "bank", make_shard_addresses(2))[0];
  const std::array paths{record_path + ".bak", directory.get_path("store/bank/shard-00001.0123456789abcdef")};
  for (const std::string& path : paths) write_whole_file(path, "contents");
  EXPECT_EQ(raise_epoch(*store, "bank", record).records.at(0).epoch, 1U);
  for (const std::string& path : paths) EXPECT_TRUE(std::filesystem::exists(path)) << path;
}

TEST_F(DirectoryStoreTest, DamagedRecordIsAnErrorAndIsNotOverwritten) {
  const ShardRecord record = create_cluster(*store, "bank", make_shard_addresses(1))[0];
  const std::string bytes = read_whole_file(record_path);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed_bytes = bytes;
    changed_bytes[offset] ^= 1;
    for (const std::string& damaged_bytes : {changed_bytes, bytes.substr(0, offset)}) {
      write_whole_file(record_path, damaged_bytes);
      ASSERT_THAT(raise_epoch(*store, "bank", record).error, HasSubstr(record_path)) << offset;
      ASSERT_EQ(read_whole_file(record_path), damaged_bytes);
    }
  }
  std::string later_version = bytes.substr(0, bytes.size() - 4);
  later_version[8] = 2;
  const auto checksum = detail::compute_crc32c({as_bytes(later_version)});
  write_whole_file(record_path, later_version.append(as_text(checksum)));
  EXPECT_THAT(read_shard(*store, "bank").error, HasSubstr("format version 2"));
}

TEST_F(DirectoryStoreTest, ListingOmitsADamagedRecordUnlessItHasNoOther) {
  const std::vector<ShardRecord> records = create_cluster(*store, "bank", make_shard_addresses(2));
  write_whole_file(record_path, "damaged");
  EXPECT_THAT(list_shards(*store, "bank"), ::testing::ElementsAre(records[1]));
  EXPECT_THAT(read_shard(*store, "bank").error, HasSubstr(record_path));
  EXPECT_THAT([&] { create_cluster(*store, "bank", make_shard_addresses(2)); },
              throws_error("already exists"));
  write_whole_file(directory.get_path("store/bank/shard-00001"), "damaged");
  EXPECT_THAT([&] { list_shards(*store, "bank"); }, throws_error("is not a shard record"));
}

TEST_F(DirectoryStoreTest, RecordIsReadableByAnotherUserThanItsWriter) {
  const mode_t previous_mask = umask(022);
  raise_epoch(*store, "bank", create_cluster(*store, "bank", make_shard_addresses(1))[0]);
  umask(previous_mask);
  EXPECT_EQ(static_cast<int>(std::filesystem::status(record_path).permissions()), 0644);
}

TEST_F(DirectoryStoreTest, OpensFormatVersion1) {
  const std::array addresses = {Address::resolve("10.0.0.1:7400"), Address::resolve("[fd00::2]:7401"),
                                Address::resolve("10.0.0.3:7402")};
  const ShardRecord expected{0x1122334455667788,
                             0,
                             3,
                             9,
                             addresses,
                             6,
                             {addresses[1], 21, 22},
                             {{{addresses[0], 11, 12}, {addresses[1], 21, 22}, {addresses[2], 31, 32}}},
                             5,
                             77,
                             true,
                             0x99aabbccddeeff00};
  std::filesystem::copy(CRPC_FIXTURE_DIRECTORY "/store_v1", directory.get_path("store"),
                        std::filesystem::copy_options::recursive);
  EXPECT_EQ(list_shards(*store, "bank").at(0), expected);
  EXPECT_EQ(raise_epoch(*store, "bank", expected).records.at(0).revision, 10U);
}

TEST_F(DirectoryStoreTest, RecordKeepsItsNextMembers) {
  const ShardRecord created = create_cluster(*store, "bank", make_shard_addresses(2))[0];
  ShardRecord moving = created;
  const Address spare = Address::resolve("127.0.0.1:8000");
  moving.next_members = {{{created.addresses[0], 11, 12}, {created.addresses[1], 21, 22}, {spare, 31, 32}}};
  wait_for_reply([&](auto callback) { store->compare_and_swap("bank", created, moving, callback); });
  ++moving.revision;
  EXPECT_EQ(list_shards(*store, "bank").at(0), moving);
  EXPECT_EQ(raise_epoch(*store, "bank", moving).records.at(0).revision, 3U);
  EXPECT_THAT([&] { replication::replace_replica(*store, "bank", make_shard_addresses(2)[1][0], spare); },
              throws_error("belongs to shard 0"));
}

TEST_F(DirectoryStoreTest, CreationResumesAfterAnInterruptionButFillsNoOtherGap) {
  const std::vector<ShardRecord> records = create_cluster(*store, "bank", make_shard_addresses(3));
  std::filesystem::remove(directory.get_path("store/bank/shard-00002"));
  EXPECT_THAT([&] { create_cluster(*store, "bank", make_shard_addresses(4)); },
              throws_error("already exists"));
  EXPECT_EQ(create_cluster(*store, "bank", make_shard_addresses(3)), records);
  std::filesystem::remove(directory.get_path("store/bank/shard-00001"));
  EXPECT_THAT([&] { create_cluster(*store, "bank", make_shard_addresses(3)); },
              throws_error("already exists"));
  EXPECT_EQ(list_shards(*store, "bank").size(), 2U);
}

TEST_F(DirectoryStoreTest, InvalidClusterWritesNothing) {
  auto shards = make_shard_addresses(2);
  EXPECT_THAT([&] { create_cluster(*store, "", shards); }, throws_error("1 to 51 bytes, not 0"));
  EXPECT_THAT([&] { create_cluster(*store, "my bank", shards); }, throws_error("service_name"));
  EXPECT_THAT([&] { create_cluster(*store, "bank", {}); }, throws_error("1 to 4096 shards, not 0"));
  shards[1][2] = shards[0][0];
  EXPECT_THAT([&] { create_cluster(*store, "bank", shards); },
              throws_error("127.0.0.1:7001 is listed twice"));
  for (const char* address : {"0.0.0.0:7400", "[::]:7400", "127.0.0.1:0"}) {
    shards[1][2] = Address::resolve(address);
    EXPECT_THAT([&] { create_cluster(*store, "bank", shards); }, throws_error(address));
  }
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("store")));
}

TEST_F(DirectoryStoreTest, ReplacementChangesOneAddressAndCanBeRepeatedOrUndone) {
  const auto shards = make_shard_addresses(2);
  const ShardRecord created = create_cluster(*store, "bank", shards)[1];
  ShardRecord expected = created;
  expected.members[2] = {shards[1][2], 5};
  wait_for_reply([&](auto callback) { store->compare_and_swap("bank", created, expected, callback); });
  const Address spare = Address::resolve("127.0.0.1:8000");
  const auto replace = [&](const Address& old_address, const Address& new_address) {
    return replication::replace_replica(*store, "bank", old_address, new_address);
  };
  EXPECT_THAT([&] { replace(spare, shards[1][2]); }, throws_error("no replica address 127.0.0.1:8000"));
  EXPECT_THAT([&] { replace(shards[1][2], shards[1][0]); }, throws_error("belongs to shard 1"));
  expected.addresses[2] = spare;
  expected.revision = 3;
  EXPECT_EQ(replace(shards[1][2], spare), expected);
  EXPECT_EQ(replace(shards[1][2], spare), expected);
  EXPECT_THAT([&] { replace(shards[0][0], shards[1][2]); }, throws_error("belongs to shard 1"));
  EXPECT_EQ(replace(spare, shards[1][2]).addresses, shards[1]);
}

TEST(OpenStore, MalformedLocationIsRefused) {
  for (const char* location : {"", "file:", "/tmp/store", "zookeeper:a:1"}) {
    EXPECT_THAT([&] { replication::open_store(location); }, throws_error("expected file:DIRECTORY"));
  }
  EXPECT_THAT([] { replication::open_store("etcd:127.0.0.1:1"); }, throws_error("crpc::etcd"));
}

class SimulatedStoreTest : public ::testing::Test {
 protected:
  SimulatedStoreTest() { store.create_cluster("bank", make_shard_addresses(1)); }

  void send_swap(ConfigurationStore& client) {
    const ShardRecord record = store.get_records("bank").at(0);
    reply.reset();
    client.compare_and_swap("bank", record, record, [this](StoreReply result) { reply = std::move(result); });
  }

  /// Returns whether the swap succeeded according to its reply, and the revision in the store.
  std::pair<bool, int> run_swap(ConfigurationStore& client) {
    send_swap(client);
    timeline.run_all_tasks();
    return {reply.value().error.empty(), store.get_records("bank").at(0).revision};
  }

  TaskTimeline timeline;
  SimulatedStore store{timeline.get_scheduler(), 1};
  std::optional<StoreReply> reply;
};

TEST_F(SimulatedStoreTest, FailedWriteMayOrMayNotLand) {
  const auto client = store.connect_client();
  EXPECT_EQ(run_swap(*client), std::pair(true, 2));
  store.set_faults({.request_loss_probability = 1});
  EXPECT_EQ(run_swap(*client), std::pair(false, 2));
  store.set_faults({.reply_loss_probability = 1});
  EXPECT_EQ(run_swap(*client), std::pair(false, 3));
  store.set_faults({.request_loss_probability = 1, .late_copy_probability = 1});
  EXPECT_EQ(run_swap(*client), std::pair(false, 4));
  store.set_faults({.late_copy_probability = 1});
  EXPECT_EQ(run_swap(*client), std::pair(true, 5));
}

TEST_F(SimulatedStoreTest, OutageAffectsAllClientsOrOne) {
  store.set_reachable(1, false);
  EXPECT_EQ(run_swap(*store.connect_client(1)), std::pair(false, 1));
  EXPECT_EQ(run_swap(*store.connect_client(2)), std::pair(true, 2));
  store.set_available(false);
  EXPECT_EQ(run_swap(*store.connect_client(2)), std::pair(false, 2));
}

TEST_F(SimulatedStoreTest, WriteOfACrashedClientLandsWithoutACallback) {
  send_swap(*store.connect_client());
  timeline.run_all_tasks();
  EXPECT_FALSE(reply);
  EXPECT_EQ(store.get_records("bank").at(0).revision, 2U);
}

}  // namespace
}  // namespace crpc::test
