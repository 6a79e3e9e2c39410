#include <deque>

#include "crpc/replication/configuration_store.h"
#include "crpc/replication/sharded_session.h"
#include "process/ledger/ledger_fixture.h"

namespace ledger {
namespace {

constexpr Request kCredit{.amount = 5, .operation = Operation::kCredit};

/// One shard of three `serve` processes, on a lossy network.
class Replication : public LedgerFixture {
 protected:
  void start_shard(bool has_disks = false, const Arguments& extra_arguments = {}) {
    crpc::replication::ShardAddresses addresses;
    for (crpc::Address& address : addresses) address = crpc::Address::resolve(make_listen_address());
    crpc::replication::create_cluster(*crpc::replication::open_store(store), "ledger", {addresses});
    for (const crpc::Address& address : addresses) {
      Arguments arguments = join_arguments(make_replica_arguments(), extra_arguments);
      if (has_disks) arguments.push_back("--data-directory=" + (directory / address.to_string()).string());
      replicas.emplace_back(arguments, address.to_string());
      seeds += (seeds.empty() ? "" : ",") + address.to_string();
    }
    wait_for_members();
    shard = crpc::replication::ShardedSession(client, seeds, "ledger").get_shard(0);
  }

  Arguments make_replica_arguments() const {
    return {"--key-file",       directory / "key",
            "--store",          store,
            "--service=ledger", "--threads=3",
            "--workers=1",      "--faults=loss=0.01,duplicate=0.01,reorder=0.01"};
  }

  void wait_for_members() {
    for (ServerProcess& replica : replicas)
      EXPECT_TRUE(wait_until([&] { return replica.query_statistics()["ready"] == true; }));
  }

  std::size_t find_primary() {
    std::size_t index = 0;
    EXPECT_TRUE(wait_until([&] {
      index = (index + 1) % replicas.size();
      return replicas[index].is_running() && replicas[index].query_statistics()["role"] == "primary";
    }));
    return index;
  }
  ServerProcess& get_replica(std::size_t index) { return replicas[index % replicas.size()]; }

  ChildProcess start_shard_load() {
    return {
        LEDGER_EXECUTABLE,
        {"load", "--key-file", directory / "key", "--cluster", seeds, "--service=ledger", "--json", "--quiet",
         "--seconds=600", "--depth=32", "--endpoints=4", "--timeout-ms=60000", "--faults=loss=0.01"}};
  }

  void wait_for_progress() {
    ServerProcess& replica = replicas[find_primary()];
    const std::uint64_t count = replica.query_statistics()["applied_commands"];
    EXPECT_TRUE(wait_for_statistic(replica, "applied_commands", count + 1000));
  }

  /// Expects that no call has failed, and that every replica has applied each update once.
  void finish_and_audit_load(ChildProcess& load) {
    wait_for_progress();
    load.send_signal(SIGINT);
    const auto results = finish_load(load);
    EXPECT_EQ(results["ok"], results["issued"]) << results["error_examples"];
    for (ServerProcess& replica : replicas) {
      EXPECT_TRUE(wait_for_statistic(replica, "applied_commands", results["answered_updates"]));
    }
    for (ServerProcess& replica : replicas) {
      replica.get_process().send_signal(SIGQUIT);
      const auto statistics = replica.get_process().read_json();
      EXPECT_EQ(statistics["applied_commands"], results["answered_updates"]);
      EXPECT_EQ(statistics["balance_digest"], results["balance_digest"]);
    }
  }

  crpc::CallResult call_shard(const Request& request, crpc::Duration timeout = kTestTimeout) const {
    return shard.call_blocking(kAccountMethod, MessageEncoder().encode_fields(request, kHeaderBytes),
                               {.timeout = timeout});
  }
  std::int64_t read_balance() const {
    const crpc::CallResult result = call_shard({});
    EXPECT_TRUE(result.is_ok()) << result.get_error_message();
    return decode_response({}, result.response()).value_or(Response{.balance = -1}).balance;
  }

  const std::string store = "file:" + (directory / "store").string();
  std::string seeds;
  std::deque<ServerProcess> replicas;
  crpc::Session shard;
};

TEST_F(Replication, KillingAnyReplicaUnderLoadFailsNoCall) {
  start_shard();
  ChildProcess load = start_shard_load();
  for (const std::size_t offset : {0, 1, 0, 2, 0}) {
    wait_for_progress();
    ServerProcess& replica = get_replica(find_primary() + offset);
    replica.kill_process();
    wait_for_progress();
    replica.start_process();
    wait_for_members();
  }
  finish_and_audit_load(load);
}

TEST_F(Replication, RollingRestartFailsNoCall) {
  start_shard();
  ChildProcess load = start_shard_load();
  for (std::size_t index = 0; index < 6; ++index) {
    wait_for_progress();
    get_replica(index).stop_process();
    get_replica(index).start_process();
  }
  wait_for_members();
  finish_and_audit_load(load);
}

TEST_F(Replication, KillingAllReplicasWithDisksFailsNoCall) {
  start_shard(/*has_disks=*/true);
  ChildProcess load = start_shard_load();
  for (int round = 0; round < 2; ++round) {
    wait_for_progress();
    for (ServerProcess& replica : replicas) replica.kill_process();
    for (ServerProcess& replica : replicas) replica.start_process();
    wait_for_members();
  }
  finish_and_audit_load(load);
}

TEST_F(Replication, PrimaryWithoutBackupsAnswersNothing) {
  start_shard();
  ASSERT_EQ(read_balance(), kInitialBalance);
  const std::size_t primary = find_primary();
  for (const std::size_t offset : {1, 2}) get_replica(primary + offset).pause_process();
  const crpc::CallResult credit = call_shard(kCredit, 100ms);
  EXPECT_NE(credit.execution, crpc::Execution::kExecuted);
  EXPECT_FALSE(call_shard({}, 100ms).is_ok());
  for (const std::size_t offset : {1, 2}) get_replica(primary + offset).resume_process();
  const std::int64_t balance = read_balance();
  if (credit.execution == crpc::Execution::kNotExecuted) {
    EXPECT_EQ(balance, kInitialBalance);
  }
  replicas[find_primary()].kill_process();
  EXPECT_EQ(read_balance(), balance);
}

TEST_F(Replication, LossOfAllCopiesIsRefusedWithAReason) {
  start_shard();
  ASSERT_TRUE(call_shard(kCredit).is_ok());
  for (ServerProcess& replica : replicas) replica.kill_process();
  for (ServerProcess& replica : replicas) replica.start_process();
  EXPECT_TRUE(wait_until([&] {
    const crpc::CallResult result = call_shard({}, 500ms);
    EXPECT_FALSE(result.is_ok());
    return result.is_ok() || result.get_error_message().find("crpc shard recover") != std::string::npos;
  }));
}

TEST_F(Replication, UnreplicatedServerAtTheAddressOfAReplicaGetsNoCall) {
  start_shard();
  ASSERT_TRUE(call_shard(kCredit).is_ok());
  for (const Arguments& arguments : {Arguments{}, Arguments{"--service=ledger"}}) {
    ServerProcess& primary = replicas[find_primary()];
    primary.kill_process();
    ServerProcess unreplicated = start_server(arguments, primary.get_address());
    EXPECT_EQ(read_balance(), kInitialBalance + kCredit.amount);
    EXPECT_EQ(unreplicated.stop_process()["handler_runs"], 0);
    primary.start_process();
    wait_for_members();
  }
}

TEST_F(Replication, SigtermToAllReplicasStopsOneAtATime) {
  start_shard();
  ASSERT_TRUE(call_shard(kCredit).is_ok());
  for (ServerProcess& replica : replicas) replica.get_process().send_signal(SIGTERM);
  for (std::size_t round = 0; round < replicas.size(); ++round) {
    auto stopped = replicas.end();
    ASSERT_TRUE(wait_until([&] {
      stopped =
          std::ranges::find_if(replicas, [](auto& replica) { return replica.get_process().has_output(); });
      return stopped != replicas.end();
    }));
    stopped->stop_process();
    EXPECT_EQ(read_balance(), kInitialBalance + kCredit.amount);
    stopped->start_process();
  }
  EXPECT_EQ(read_balance(), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, ReplicaExitsAlthoughAThreadIsStuck) {
  start_shard(/*has_disks=*/false, {"--handler-us=60000000", "--drain-timeout-ms=100"});
  ASSERT_TRUE(wait_until(
      [&] { return call_shard(kCredit, std::chrono::seconds(1)).execution == crpc::Execution::kUnknown; }));
  for (ServerProcess& replica : replicas) replica.get_process().send_signal(SIGQUIT);
  std::vector<int> exit_codes;
  for (ServerProcess& replica : replicas) exit_codes.push_back(replica.get_process().wait_for_exit());
  EXPECT_THAT(exit_codes, testing::Contains(1));
}

TEST_F(Replication, ReplicaWithAnotherAccountCountExits) {
  start_shard();
  ASSERT_TRUE(call_shard(kCredit).is_ok());
  replicas[2].kill_process();
  ServerProcess replacement(join_arguments(make_replica_arguments(), {"--accounts=10"}),
                            replicas[2].get_address());
  EXPECT_THAT(replacement.get_process().read_json()["reason"], testing::HasSubstr("--accounts 10"));
  EXPECT_EQ(replacement.get_process().wait_for_exit(), 1);
  EXPECT_EQ(read_balance(), kInitialBalance + kCredit.amount);
}

}  // namespace
}  // namespace ledger
