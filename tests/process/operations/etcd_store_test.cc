#include <sys/wait.h>

#include "process/operations/etcd_cluster.h"
#include "unit/replication/storage/store_contract.h"

namespace crpc::test {
namespace {

using namespace std::chrono_literals;
using replication::create_cluster;
using replication::list_shards;
using ::testing::HasSubstr;

/// The timeout covers an election on a loaded machine.
std::shared_ptr<ConfigurationStore> open_long_timeout_store(const EtcdCluster& etcd) {
  replication::EtcdOptions options = etcd.get_options();
  options.timeout = 60s;
  return replication::open_store(etcd.get_location(), options);
}

TEST(EtcdStore, IsACompareAndSwapRegister) {
  const EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  check_register_semantics(*store);
  const std::vector<ShardRecord> records = create_cluster(*store, "large", make_shard_addresses(200));
  EXPECT_EQ(list_shards(*store, "large"), records);
}

TEST(EtcdStore, NoRequestFailsWhileOneMemberIsDeadOrPaused) {
  EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  ShardRecord record = create_cluster(*store, "bank", make_shard_addresses(1))[0];
  const auto check_swap = [&] {
    const StoreReply reply = raise_epoch(*store, "bank", record);
    ASSERT_EQ(reply.error, "");
    EXPECT_EQ(reply.records.at(0).revision, record.revision + 1);
    record = reply.records.at(0);
  };
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) {
    etcd.signal_member(index, SIGSTOP);
    check_swap();
    check_swap();
    etcd.signal_member(index, SIGCONT);  // Its copies of both requests land now.
    check_swap();
    etcd.kill_member(index);
    check_swap();
    etcd.start_member(index);
  }
  EXPECT_EQ(list_shards(*store, "bank").at(0).epoch, 12U);
}

TEST(EtcdStore, ConcurrentSwapsHaveOneWinnerWhileMembersRestart) {
  EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  create_cluster(*store, "bank", make_shard_addresses(1));
  auto swaps = std::async(std::launch::async, [&] {
    check_one_winner_per_revision([&] { return open_long_timeout_store(etcd); }, "bank", 120);
  });
  for (std::size_t index = 0; index < EtcdCluster::kMemberCount; ++index) {
    while (list_shards(*store, "bank").at(0).epoch < 30 * (index + 1) &&
           swaps.wait_for(1ms) != std::future_status::ready) {
    }
    etcd.kill_member(index);
    etcd.start_member(index);
  }
  swaps.get();
}

TEST(EtcdStore, MinorityAnswersNoReadAndTheErrorNamesEachMember) {
  EtcdCluster etcd;
  const ShardRecord record =
      create_cluster(*open_long_timeout_store(etcd), "bank", make_shard_addresses(1))[0];
  const auto store = replication::open_store(etcd.get_location(), {.timeout = 300ms});
  etcd.kill_member(0);
  etcd.kill_member(1);
  const std::string error = read_shard(*store, "bank").error;
  std::istringstream members(etcd.get_location().substr(std::strlen("etcd:")));
  for (std::string member; std::getline(members, member, ',');) EXPECT_THAT(error, HasSubstr(member));

  // The destructor does not wait for a pending request.
  open_long_timeout_store(etcd)->read_record("bank", 0, [](const StoreReply&) { ADD_FAILURE(); });
  etcd.start_member(0);
  EXPECT_EQ(list_shards(*open_long_timeout_store(etcd), "bank").at(0), record);
}

TEST(EtcdStore, TlsAuthenticatesBothSides) {
  const EtcdCluster etcd(/*requires_tls=*/true);
  check_register_semantics(*open_long_timeout_store(etcd));
  const auto get_read_error = [&](const replication::EtcdOptions& options) {
    return read_shard(*replication::open_store(etcd.get_location(), options), "bank").error;
  };
  replication::EtcdOptions options = etcd.get_options();
  options.ca_file = etcd.create_certificate("other");
  EXPECT_THAT(get_read_error(options), HasSubstr("SSL certificate problem"));
  EXPECT_NE(get_read_error({.ca_file = etcd.get_options().ca_file, .timeout = 500ms}), "");
  EXPECT_NE(get_read_error({.timeout = 500ms}), "");
}

TEST(EtcdStore, NewConnectionUsesThePresentContentsOfTheCaFile) {
  const EtcdCluster etcd(/*requires_tls=*/true);
  replication::EtcdOptions options = etcd.get_options();
  options.ca_file = etcd.create_certificate("other");
  const auto store = replication::open_store(etcd.get_location(), options);
  ASSERT_THAT(read_shard(*store, "bank").error, HasSubstr("SSL certificate problem"));
  std::ofstream(options.ca_file, std::ios::app) << read_whole_file(etcd.get_options().ca_file);
  std::string error;
  for (int attempt = 0; attempt < 10 && !(error = read_shard(*store, "bank").error).empty();) ++attempt;
  EXPECT_EQ(error, "");
}

TEST(EtcdStore, OneHttpsMemberEnablesTlsForThoseWithoutAScheme) {
  const std::vector<std::string> members = make_listen_addresses(2);
  const auto store =
      replication::open_store(fmt::format("etcd:{},https://{}", members[0], members[1]), {.timeout = 50ms});
  EXPECT_THAT(read_shard(*store, "bank").error, HasSubstr("https://" + members[0]));
}

TEST(EtcdStore, MemberThatStartsAClusterOfItsOwnIsIgnored) {
  EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  const ShardRecord record = create_cluster(*store, "bank", make_shard_addresses(1))[0];
  etcd.kill_member(0);
  etcd.start_member(0, /*is_alone=*/true);
  EXPECT_THAT(list_shards(*replication::open_store("etcd:" + etcd.get_address(0), {.timeout = 60s}), "bank"),
              ::testing::IsEmpty());
  // Both other members must have answered, as they do for a process that has run for a while.
  for (const std::size_t index : {1, 2})
    list_shards(*replication::open_store("etcd:" + etcd.get_address(index), {.timeout = 60s}), "bank");
  const StoreReply expected = read_shard(*store, "bank");
  ASSERT_THAT(expected.records, ::testing::ElementsAre(record));

  for (const std::size_t index : {1, 2}) etcd.signal_member(index, SIGSTOP);
  auto reply = std::async(std::launch::async, [&] { return read_shard(*store, "bank"); });
  EXPECT_EQ(reply.wait_for(1s), std::future_status::timeout);
  for (const std::size_t index : {1, 2}) etcd.signal_member(index, SIGCONT);
  EXPECT_EQ(reply.get().records, expected.records);
  EXPECT_EQ(read_shard(*store, "bank").store_id, expected.store_id);
}

TEST(EtcdStore, ListingOmitsADamagedRecord) {
  const EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  const std::vector<ShardRecord> records = create_cluster(*store, "bank", make_shard_addresses(2));
  etcd.run_etcdctl("put /crpc/bank/shard-00000 damaged");
  EXPECT_THAT(list_shards(*store, "bank"), ::testing::ElementsAre(records[1]));
  EXPECT_THAT(read_shard(*store, "bank").error, HasSubstr("shard-00000"));
}

TEST(EtcdStore, ReadReportsThatAFullStoreRejectsWrites) {
  const EtcdCluster etcd;
  const auto store = open_long_timeout_store(etcd);
  create_cluster(*store, "bank", make_shard_addresses(1));
  EXPECT_EQ(read_shard(*store, "bank").write_error, "");
  etcd.exhaust_quota();
  const StoreReply reply = read_shard(*store, "bank");
  EXPECT_EQ(reply.records.size(), 1U) << reply.error;
  EXPECT_THAT(reply.write_error, HasSubstr("NOSPACE"));
}

TEST(ConfigurationStore, ForkedChildCannotUseAnInheritedStoreAndDestroysItAtOnce) {
  const TemporaryDirectory directory;
  for (const std::string& location :
       {"file:" + directory.get_path("store"), "etcd:" + make_listen_addresses(1)[0]}) {
    auto store = replication::open_store(location, {.timeout = 50ms});
    read_shard(*store, "bank");
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      int exit_code = 1;
      try {
        store->read_record("bank", 0, [](const StoreReply&) {});
      } catch (const Error&) {
        exit_code = 0;
      }
      store.reset();
      _exit(exit_code);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    EXPECT_EQ(status, 0) << location;
  }
}

TEST(EtcdStore, InvalidOptionsAreRefused) {
  const std::string member = make_listen_addresses(1)[0];
  for (const std::string& members :
       {std::string(), get_private_host(), member + ",", member + "/v3", member + "x"}) {
    EXPECT_THAT([&] { replication::open_store("etcd:" + members, {}); }, throws_error("expected HOST:PORT"))
        << members;
  }
  const auto check_refusal = [&](const std::string& scheme, const replication::EtcdOptions& options,
                                 const char* text) {
    EXPECT_THAT([&] { replication::open_store("etcd:" + scheme + member, options); }, throws_error(text));
  };
  check_refusal("", {.ca_file = "missing.pem"}, "missing.pem: No such file");
  check_refusal("http://", {.ca_file = "ca.pem"}, "has no TLS");
  check_refusal("", {.key_file = "key.pem"}, "both certificate_file and key_file");
  check_refusal("", {.timeout = 0s}, "expected 1 ms to 1 min");
}

}  // namespace
}  // namespace crpc::test
