// A sharded session stays with its cluster, whoever answers at the addresses that it knows.

#include "crpc/replication/administration.h"
#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class ClusterIdentityTest : public ShardedTest {
 protected:
  /// It has the same service name and keys, and a store of its own.
  void start_other_cluster(std::uint32_t shard_count) {
    other_cluster_.emplace(simulation_, testing::ClusterOptions{.shard_count = shard_count, .seed = 2});
    ASSERT_TRUE(simulation_.run_until([&] { return other_cluster_->get_machines().is_healthy(); }));
  }
  ShardedSession open_with_seeds(const ServerName& seeds, std::uint32_t shard_count) {
    return {client_.get_endpoint(), seeds, kBankService, {.shard_count = shard_count}};
  }
  Node& get_node(std::uint32_t shard_index, std::size_t index) {
    return get_machines().get_machine(shard_index, index).get_node();
  }
  /// As `crpc cluster create` after the loss of the store.
  void create_store_anew() {
    std::vector<ShardRecord> records;
    for (const ShardRecord& record : get_machines().get_records()) {
      records.push_back({.cluster_id = record.cluster_id + 2,
                         .shard_index = record.shard_index,
                         .shard_count = record.shard_count,
                         .revision = 1,
                         .addresses = record.addresses,
                         .store_id = record.store_id});
    }
    get_machines().set_records(records);
  }
  void restart_shard(std::uint32_t shard_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(shard_index, index).crash();
    for (std::size_t index = 0; index < kReplicaCount; ++index) get_node(shard_index, index).start();
  }
  void recover_shard(std::uint32_t shard_index) {
    const ReplicaStatus status = get_machines().get_machine(shard_index, 0).find_replica()->get_status();
    const Session session = simulation_.add_client().open_session(get_node(shard_index, 0));
    ASSERT_EQ(kRecoverShard.call_blocking(session, {status.last_epoch, status.last_index}).error_message, "");
  }

  std::optional<BankCluster> other_cluster_;
};

/// The parameter is ShardedSessionOptions::shard_count.
class ClusterIdentitySessionTest : public ClusterIdentityTest,
                                   public ::testing::WithParamInterface<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(FetchedAndStatedCount, ClusterIdentitySessionTest, ::testing::Values(0, 2));

TEST_P(ClusterIdentitySessionTest, SeedOfAnotherClusterGetsNoCallOfAnyShard) {
  start_cluster({.shard_count = 2});
  start_other_cluster(2);
  MutableServerName seeds(get_machines().get_seeds().get_addresses());
  const ShardedSession session = open_with_seeds(seeds, GetParam());
  expect_success(submit_command(session.get_shard(0)));
  seeds.set_addresses(other_cluster_->get_machines().get_seeds().get_addresses());
  for (std::size_t index = 0; index < 2 * kReplicaCount; ++index) get_node(index % 2, index / 2).pause();
  simulation_.run_for(100ms);
  for (const std::uint32_t shard_index : {0U, 1U})
    EXPECT_FALSE(
        wait_for_result(submit_command(session.get_shard(shard_index), {.timeout = 3s}).result).is_ok());
  expect_failure(calls_.back().result, Status::kWrongService, Execution::kNotExecuted, "not the session's");
  for (std::size_t index = 0; index < 2 * kReplicaCount; ++index) get_node(index % 2, index / 2).resume();
  for (const std::uint32_t shard_index : {0U, 1U})
    expect_success(submit_command(session.get_shard(shard_index), {.timeout = 5s}));
  EXPECT_THAT(other_cluster_->get_commands(), ::testing::Each(IsEmpty()));
}

TEST_P(ClusterIdentitySessionTest, SessionThatIsOpenedAfterTheSeedsHaveChangedUsesOnlyTheNewCluster) {
  start_cluster({.shard_count = 2});
  start_other_cluster(2);
  MutableServerName seeds(other_cluster_->get_machines().get_seeds().get_addresses());
  const ShardedSession former_session = open_with_seeds(seeds, GetParam());
  ASSERT_TRUE(wait_for_result(submit_command(former_session.get_shard(0)).result).is_ok());
  seeds.set_addresses(get_machines().get_seeds().get_addresses());
  const ShardedSession session = open_with_seeds(seeds, GetParam());
  for (const std::uint32_t shard_index : {0U, 1U})
    expect_success(submit_command(session.get_shard(shard_index)));
}

TEST_P(ClusterIdentitySessionTest, ClusterThatIsCreatedAnewAtTheSameAddressesServesOnlyNewSessions) {
  start_cluster({.shard_count = 2});
  const ShardedSession session = open_session({.shard_count = GetParam()});
  const auto query_shard = [&](const ShardedSession& target, std::uint32_t shard_index) {
    return target.get_shard(shard_index).call_blocking(kWholeBankMethod, encode_bank_request({{1, 0, 0}}));
  };
  ASSERT_EQ(query_shard(session, 0).status, Status::kOk);
  create_store_anew();
  for (const std::uint32_t shard_index : {0U, 1U}) restart_shard(shard_index);
  wait_until_healthy();
  EXPECT_FALSE(query_shard(session, 0).is_ok());
  for (const std::uint32_t shard_index : {0U, 1U})
    EXPECT_EQ(to_string(query_shard(session, shard_index).status), "wrong_service");
  const ShardedSession new_session = open_session({.shard_count = GetParam()});
  for (const std::uint32_t shard_index : {0U, 1U})
    EXPECT_EQ(query_shard(new_session, shard_index).status, Status::kOk);
}

TEST_P(ClusterIdentitySessionTest, NewSessionDoesNotInheritTheFormerClusterOfAnIdleOne) {
  start_cluster({.shard_count = 2});
  const ShardedSession idle_session = open_session({.shard_count = GetParam()});
  const Buffer query = encode_bank_request({{1, 0, 0}});
  ASSERT_EQ(idle_session.get_shard(0).call_blocking(kWholeBankMethod, query).status, Status::kOk);
  simulation_.run_for(150ms);
  create_store_anew();
  for (const std::uint32_t shard_index : {0U, 1U}) restart_shard(shard_index);
  wait_until_healthy();
  const ShardedSession new_session = open_session({.shard_count = GetParam()});
  for (const std::uint32_t shard_index : {0U, 1U})
    EXPECT_EQ(new_session.get_shard(shard_index).call_blocking(kWholeBankMethod, query).status, Status::kOk);
  EXPECT_FALSE(idle_session.get_shard(0).call_blocking(kWholeBankMethod, query).is_ok());
}

TEST_F(ClusterIdentityTest, SessionsWithAStatedCountShareAConnectionThatIsInUse) {
  start_cluster();
  std::vector<ShardedSession> sessions;
  for (int count = 0; count < 10; ++count) {
    sessions.push_back(open_session({.shard_count = 1}));
    expect_success(submit_command(sessions.back().get_shard(0)));
    simulation_.run_for(80ms);
  }
  EXPECT_EQ(get_machines().get_machine(0, 0).find_replica()->get_statistics().connections, 1);
}

TEST_F(ClusterIdentityTest, SessionPerCallSharesOneConnectionAfterAnIdlePeriod) {
  start_cluster();
  const auto call_on_new_session = [&] {
    const ShardedSession session = open_session({.shard_count = 1});
    expect_success(submit_command(session.get_shard(0)));
  };
  call_on_new_session();
  simulation_.run_for(150ms);
  for (int count = 0; count < 25; ++count) {
    call_on_new_session();
    simulation_.run_for(12ms);
  }
  EXPECT_LE(get_machines().get_machine(0, 0).find_replica()->get_statistics().connections, 2);
}

TEST_P(ClusterIdentitySessionTest, ShardThatIsCreatedAnewBesideARecoveredOneServesOnlyNewSessions) {
  start_cluster({.shard_count = 2});
  const ShardedSession session = open_session({.shard_count = GetParam()});
  const Buffer query = encode_bank_request({{1, 0, 0}});
  ASSERT_EQ(session.get_shard(1).call_blocking(kWholeBankMethod, query).status, Status::kOk);
  create_store_anew();
  restart_shard(1);
  simulation_.run_for(2s);
  recover_shard(0);
  wait_until_healthy();
  EXPECT_FALSE(session.get_shard(1).call_blocking(kWholeBankMethod, query, {.timeout = 5s}).is_ok());
  expect_failure(submit_command(session.get_shard(1)).result, Status::kWrongService, Execution::kNotExecuted);
  expect_success(submit_command(session.get_shard(0)));
  const ShardedSession new_session = open_session({.shard_count = GetParam()});
  for (const std::uint32_t shard_index : {0U, 1U})
    expect_success(submit_command(new_session.get_shard(shard_index), {.timeout = 5s}));
}

TEST_F(ClusterIdentityTest, LaterSessionsWithAStatedCountIgnoreASeedOfAnotherCluster) {
  start_cluster();
  start_other_cluster(1);
  Node& other_node = other_cluster_->get_machines().get_machine(0, 0).get_node();
  const ServerName seeds(std::vector{other_node.get_address(), get_node(0, 1).get_address()});
  simulation_.set_link(other_node, client_, {.latency = 1ms});
  const ShardedSession first_session = open_with_seeds(seeds, 1);
  expect_success(submit_command(first_session.get_shard(0)));
  simulation_.run_for(100ms);
  get_node(0, 1).crash();
  expect_success(submit_command(open_with_seeds(seeds, 1).get_shard(0)));
}

TEST_F(ClusterIdentityTest, LaterSessionOfAnIdleClientKnowsTheReplicasAlthoughItsOnlySeedHasCrashed) {
  start_cluster();
  const ServerName seeds(std::vector{get_node(0, 0).get_address()});
  const ShardedSession first_session = open_with_seeds(seeds, 1);
  expect_success(submit_command(first_session.get_shard(0)));
  get_node(0, 0).crash();
  simulation_.run_for(2s);
  const ShardedSession later_session = open_with_seeds(seeds, 1);
  expect_success(submit_command(later_session.get_shard(0)));
}

TEST_F(ClusterIdentityTest, SessionsAndSeedsFollowTheRecoveryFromALostStore) {
  start_cluster({.replica = {.data_directory = "data"}, .shard_count = 2});
  const ShardedSession earlier_session = open_session();
  expect_success(submit_command(earlier_session.get_shard(1)));
  create_store_anew();
  for (const std::uint32_t shard_index : {0U, 1U}) restart_shard(shard_index);
  simulation_.run_for(2s);
  const ShardedSession outage_session(simulation_.add_client().get_endpoint(), get_machines().get_seeds(),
                                      kBankService);
  for (const std::uint32_t shard_index : {0U, 1U}) recover_shard(shard_index);
  wait_until_healthy();
  for (const ShardedSession* session : {&earlier_session, &outage_session})
    expect_success(submit_command(session->get_shard(1), {.timeout = 5s}));

  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    Node& old_node = get_node(1, index);
    get_machines().replace_machine(1, index);
    wait_until_healthy();
    old_node.crash();
  }
  const ShardedSession later_session(simulation_.add_client().get_endpoint(), get_machines().get_seeds(),
                                     kBankService);
  expect_success(submit_command(later_session.get_shard(1), {.timeout = 5s}));
}

}  // namespace
}  // namespace crpc::replication::test
