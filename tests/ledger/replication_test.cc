#include <deque>
#include <thread>

#include "crpc/client.h"
#include "ledger/ledger_fixture.h"
#include "replication/protocol.h"

namespace ledger {
namespace {

constexpr Request kCredit{.amount = 5, .operation = Operation::kCredit};

/// Keeps one call outstanding on one account and checks each response against a model of the balance.
/// Every amount is a different bit from those of the credits with an unknown outcome, so a response shows
/// exactly which of them were applied.
class AccountChecker {
 public:
  AccountChecker(crpc::Session session, std::uint32_t account)
      : session_(std::move(session)), account_(account), random_(account) {}

  void issue_call() {
    const auto amount = static_cast<std::uint16_t>((1U << random_.draw_below(16)) & ~unknown_credits_);
    const Request request{random_.draw_bits(), account_, amount,
                          random_.draw_below(3) == 0 ? Operation::kLookup : Operation::kCredit};
    session_.call(kAccountMethod, encoder_.encode_fields(request, kHeaderBytes), {.timeout = 300ms},
                  [this, request](const crpc::CallResult& result) { check_result(request, result); });
  }

  std::uint64_t success_count = 0;

 private:
  void check_result(const Request& request, const crpc::CallResult& result) {
    if (result.status == crpc::Status::kClosed) return;
    if (!result.is_ok()) {
      if (result.execution != crpc::Execution::kNotExecuted) unknown_credits_ |= request.get_delta();
      return crpc::Endpoint::get_current()->schedule_task(2ms, [this] { issue_call(); });
    }
    const std::optional<Response> response = decode_response(request, result.response());
    ASSERT_TRUE(response);
    const std::int64_t surplus = response->balance - balance_ - request.get_delta();
    ASSERT_GE(surplus, 0) << "account " << account_ << " lost a confirmed update";
    ASSERT_EQ(surplus & ~unknown_credits_, 0)
        << "account " << account_ << " has a repeated or refused update";
    unknown_credits_ &= ~surplus;
    balance_ = response->balance;
    ++success_count;
    issue_call();
  }

  crpc::Session session_;
  std::uint32_t account_;
  Random random_;
  MessageEncoder encoder_;
  std::int64_t balance_ = kInitialBalance;
  std::int64_t unknown_credits_ = 0;
};

class Replication : public LedgerFixture {
 protected:
  void SetUp() override { ASSERT_EQ(run_initialize(primary), 0); }

  ServerProcess start_replica(const Arguments& arguments,
                              const std::string& address = make_listen_address()) {
    return start_server(
        join_arguments({"--threads=2", "--faults=loss=0.01,duplicate=0.01,reorder=0.01"}, arguments),
        address);
  }

  /// Returns the exit code.
  int run_initialize(const ServerProcess& server, crpc::Duration timeout = kTestTimeout) {
    return ChildProcess(LEDGER_EXECUTABLE, {"initialize", "--server", server.get_address(), "--key-file",
                                            directory / "key", "--timeout-ms", std::to_string(timeout / 1ms)})
        .wait_for_exit();
  }

  /// Returns whether `server`, which has received SIGTERM, keeps running through several exit checks.
  static bool is_exit_postponed(ServerProcess& server) {
    for (int check_index = 0; check_index < 3; ++check_index) {
      if (server.query_statistics().contains("drained")) return false;
    }
    return true;
  }

  /// Repeats a lookup until it succeeds.
  std::int64_t read_balance(const ServerProcess& server) {
    std::optional<Response> response;
    EXPECT_TRUE(wait_until([&] {
      const crpc::CallResult result = call_server(client, server, {});
      response = decode_response({}, result.response());
      return response.has_value();
    }));
    return response ? response->balance : -1;
  }

  /// Repeats kCredit while the primary refuses it.
  crpc::Execution execute_credit(const ServerProcess& server, crpc::Duration timeout = kTestTimeout) {
    crpc::Execution execution{};
    EXPECT_TRUE(wait_until([&] {
      execution = call_server(client, server, kCredit, timeout).execution;
      return execution != crpc::Execution::kNotExecuted;
    }));
    return execution;
  }

  const std::string primary_address = make_listen_address();
  ServerProcess backup = start_replica({"--backup-of", primary_address});
  ServerProcess primary = start_replica({"--replicate-to", backup.get_address()}, primary_address);
};

TEST_F(Replication, KillingEitherReplicaUnderLoadLosesAndRepeatsNothing) {
  std::deque<AccountChecker> checkers;
  std::array endpoints{crpc::Endpoint({.credentials = key}), crpc::Endpoint({.credentials = key})};
  // The background load uses accounts 0 to 999, and the checkers use later ones.
  ChildProcess load =
      start_load(primary.get_address(), {"--seconds=600", "--depth=64", "--endpoints=2", "--accounts=1000"});
  for (std::uint32_t index = 0; index < 64; ++index) {
    checkers.emplace_back(endpoints[index % 2].open_session(primary.get_address()), 1000 + index * 15'000)
        .issue_call();
  }
  const auto run_checkers = [&](crpc::Duration duration, std::uint64_t expected_count) {
    for (AccountChecker& checker : checkers) checker.success_count = 0;
    for (const crpc::TimePoint deadline = read_clock() + duration;
         read_clock() < deadline && !HasFailure();) {
      for (crpc::Endpoint& endpoint : endpoints) endpoint.run_once(100us);
      if (std::all_of(checkers.begin(), checkers.end(),
                      [&](const auto& checker) { return checker.success_count >= expected_count; }))
        return true;
    }
    return false;
  };

  ASSERT_TRUE(run_checkers(kTestTimeout, 20));
  for (int round = 0; round < 9; ++round) {
    ServerProcess& replica = round % 3 == 1 ? backup : primary;
    // In every third round the primary dies with updates that the backup has not confirmed.
    if (round % 3 == 2) {
      backup.pause_process();
      EXPECT_FALSE(run_checkers(400ms, 20));
    }
    replica.kill_process();
    if (round % 3 == 2) backup.resume_process();
    EXPECT_FALSE(run_checkers(round * 5ms, 20));
    replica.start_process();
    ASSERT_TRUE(run_checkers(kTestTimeout, 20)) << "round " << round;
  }
}

TEST_F(Replication, RollingRestartKeepsEveryUpdateAndLeavesNoUnknownOutcome) {
  ChildProcess load = start_load(primary.get_address(),
                                 {"--seconds=600", "--depth=32", "--endpoints=4", "--timeout-ms=60000"});
  for (ServerProcess* replica : {&primary, &backup, &primary, &backup, &primary}) {
    ASSERT_TRUE(wait_for_statistic(primary, "handler_runs", 2000));
    replica->stop_process();
    replica->start_process();
  }
  ASSERT_TRUE(wait_for_statistic(primary, "handler_runs", 2000));
  load.send_signal(SIGINT);
  const auto results = finish_load(load);
  EXPECT_EQ(results["executions"]["unknown"], 0) << results["error_examples"];
  EXPECT_EQ(results["balance_digest"], primary.stop_process()["balance_digest"]);
  backup.get_process().send_signal(SIGQUIT);
  const auto statistics = backup.get_process().read_json();
  EXPECT_EQ(results["balance_digest"], statistics["balance_digest"]);
  EXPECT_EQ(statistics["drained"], false);
  EXPECT_EQ(backup.get_process().wait_for_exit(), 1);
}

TEST_F(Replication, SnapshotOfSeveralChunksTravelsInBothDirections) {
  // Seeds the backup directly, because 300,000 calls would be slow under sanitizers.
  read_balance(primary);
  primary.kill_process();
  std::vector<AccountRecord> records;
  std::uint64_t expected_digest = 0;
  for (std::uint32_t account = 0; account < kDefaultAccountCount; account += 3) {
    records.push_back({account, 1, kInitialBalance + account + 1});
    expected_digest += compute_update_digest(account, account + 1);
  }
  const crpc::Session session = client.open_session(backup.get_address());
  const crpc::CallResult result =
      session.call_blocking(kStatusMethod, crpc::ByteView(), {.timeout = kTestTimeout});
  const auto status = parse_value<ReplicaStatus>(result.response());
  ASSERT_TRUE(session
                  .call_blocking(kCommitMethod, encode_records({status.peer_id, status.process_id}, records),
                                 {kTestTimeout})
                  .is_ok());

  for (ServerProcess* replica : {&primary, &backup, &primary}) {
    replica->kill_process();
    replica->start_process();
    EXPECT_EQ(read_balance(primary), kInitialBalance + 1);
  }
  EXPECT_EQ(primary.stop_process()["balance_digest"], expected_digest);
}

TEST_F(Replication, LookupDoesNotShowAnUpdateThatTheBackupLacks) {
  ASSERT_EQ(read_balance(primary), kInitialBalance);
  backup.pause_process();
  ASSERT_EQ(execute_credit(primary, 100ms), crpc::Execution::kUnknown);
  EXPECT_FALSE(call_server(client, primary, {}, 100ms).is_ok());
  backup.resume_process();
  const std::int64_t balance = read_balance(primary);
  primary.restart_process();
  EXPECT_EQ(read_balance(backup), balance);
}

TEST_F(Replication, RestartedPrimaryRefusesCallsUntilItHasCaughtUp) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  backup.pause_process();
  primary.kill_process();
  primary.start_process();
  crpc::Endpoint new_client({.credentials = key});
  EXPECT_EQ(call_server(new_client, primary, {}).status, crpc::Status::kUnavailable);
  backup.resume_process();
  EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, StoppingPrimaryFirstCompletesARestartedBackup) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  primary.pause_process();
  backup.kill_process();
  backup.start_process();
  primary.get_process().send_signal(SIGTERM);
  primary.resume_process();
  EXPECT_EQ(primary.get_process().wait_for_exit(), 0);
  primary.start_process();
  EXPECT_EQ(read_balance(backup), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, SecondPrimaryCannotTakeOverFromAPausedOne) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  primary.pause_process();
  const ServerProcess second_primary = start_replica({"--replicate-to", backup.get_address()});
  EXPECT_EQ(call_server(client, second_primary, kCredit).status, crpc::Status::kUnavailable);
  backup.kill_process();
  primary.resume_process();
  backup.start_process();
  EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
  EXPECT_EQ(call_server(client, second_primary, {}).status, crpc::Status::kUnavailable);
}

TEST_F(Replication, EmptySecondPrimaryAndRestartedBackupCreateNoLedger) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  backup.kill_process();
  primary.pause_process();  // So that the second primary reaches the new backup first.
  backup.start_process();
  const ServerProcess second_primary = start_replica({"--replicate-to", backup.get_address()});
  ASSERT_EQ(call_server(client, second_primary, {}).status, crpc::Status::kUnavailable);
  EXPECT_EQ(run_initialize(second_primary, 1s), 1);
  primary.resume_process();
  EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, ReplicaWithTheOnlyCopyExitsOnlyAfterTheOtherHasIt) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  for (const auto& [holder, peer] : {std::pair(&primary, &backup), std::pair(&backup, &primary)}) {
    holder->pause_process();
    peer->restart_process();
    peer->pause_process();
    holder->resume_process();
    holder->get_process().send_signal(SIGTERM);
    ASSERT_TRUE(is_exit_postponed(*holder));
    peer->resume_process();
    holder->stop_process();
    holder->start_process();
    EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
  }
}

TEST_F(Replication, BackupFailureDuringTheDrainPostponesTheExit) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  // A slow lookup prolongs the drain, which has begun once another call is refused.
  MessageEncoder encoder;
  client.open_session(primary.get_address())
      .call(kSlowAccountMethod,
            encoder.encode_fields(Request{.is_slow = 1, .handler_ns = 2'000'000'000}, kHeaderBytes),
            {.timeout = kTestTimeout}, [](const crpc::CallResult&) {});
  read_balance(primary);
  primary.get_process().send_signal(SIGTERM);
  ASSERT_TRUE(
      wait_until([&] { return call_server(client, primary, {}).status == crpc::Status::kServerDraining; }));
  backup.kill_process();
  ASSERT_TRUE(is_exit_postponed(primary));
  backup.start_process();
  primary.stop_process();
  primary.start_process();
  EXPECT_EQ(read_balance(backup), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, SigtermToBothReplicasStopsOneAtATime) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  for (ServerProcess* replica : {&primary, &backup}) replica->get_process().send_signal(SIGTERM);
  ASSERT_TRUE(
      wait_until([&] { return primary.get_process().has_output() || backup.get_process().has_output(); }));
  ServerProcess& first = primary.get_process().has_output() ? primary : backup;
  ServerProcess& second = &first == &primary ? backup : primary;
  first.stop_process();
  ASSERT_TRUE(is_exit_postponed(second));
  first.start_process();
  second.stop_process();
  second.start_process();
  EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
}

TEST_F(Replication, ReadinessNeedsAFreshAnswer) {
  ASSERT_TRUE(wait_until([&] { return primary.query_statistics()["ready"] == true; }));
  backup.kill_process();
  EXPECT_EQ(primary.query_statistics()["ready"], false);
  backup.start_process();
  EXPECT_TRUE(wait_until([&] { return backup.query_statistics()["ready"] == true; }));
}

TEST_F(Replication, LossOfBothCopiesIsReportedUntilANewInitialize) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  primary.kill_process();
  backup.restart_process();
  primary.start_process();
  ASSERT_TRUE(wait_until([&] {
    const crpc::CallResult result = call_server(client, primary, {});
    EXPECT_FALSE(result.is_ok());
    return result.is_ok() || result.get_error_message().find("both copies were lost") != std::string::npos;
  }));
  ASSERT_EQ(run_initialize(primary), 0);
  EXPECT_EQ(read_balance(primary), kInitialBalance);
}

TEST_F(Replication, ReplacementWithoutItsFlagRefusesCalls) {
  ASSERT_EQ(execute_credit(primary), crpc::Execution::kExecuted);
  for (const auto& [replaced, holder] : {std::pair(&primary, &backup), std::pair(&backup, &primary)}) {
    replaced->kill_process();
    ServerProcess standalone = start_server({}, replaced->get_address());
    for (const ServerProcess* server : {&std::as_const(standalone), &std::as_const(*holder)}) {
      EXPECT_TRUE(
          wait_until([&] { return call_server(client, *server, {}).status == crpc::Status::kUnavailable; }));
    }
    EXPECT_THAT(call_server(client, standalone, kCredit).get_error_message(),
                testing::HasSubstr("restart this server with --replicate-to"));
    EXPECT_EQ(standalone.query_statistics()["ready"], false);
    standalone.kill_process();
    replaced->start_process();
    EXPECT_EQ(read_balance(primary), kInitialBalance + kCredit.amount);
    EXPECT_EQ(read_balance(backup), kInitialBalance + kCredit.amount);
  }
}

using ReplicationWithoutAName = LedgerFixture;

TEST_F(ReplicationWithoutAName, ReplacementRefusesCallsAfterAHandshakeThatExpectsAName) {
  const std::string address = make_listen_address();
  crpc::Client replica({.credentials = key});
  const std::jthread poller([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      std::ignore = replica.open_session(address, {.service_name = "balances/7"})
                        .call_blocking(kStatusMethod, crpc::ByteView(), {.timeout = kPeerTimeout});
      std::this_thread::sleep_for(10ms);
    }
  });
  // On a loaded machine, `poller` may miss a start.
  EXPECT_TRUE(wait_until([&] {
    const ServerProcess replacement = start_server({}, address);
    return call_server(client, replacement, kCredit).get_error_message().find("--service") !=
           std::string::npos;
  }));
}

TEST_F(Replication, RolesProtectExistingData) {
  EXPECT_EQ(run_initialize(primary), 1);
  EXPECT_THAT(call_server(client, backup, kCredit).get_error_message(), testing::HasSubstr("lookups only"));

  const ServerProcess standalone = start_server();
  EXPECT_EQ(run_initialize(standalone), 1);
  const auto expect_refusal = [&](const Arguments& arguments, std::string_view expected_text) {
    const ServerProcess server = start_server(arguments);
    EXPECT_TRUE(wait_until([&] {
      return call_server(client, server, {}).get_error_message().find(expected_text) != std::string::npos;
    })) << expected_text;
    EXPECT_EQ(run_initialize(server), 1) << expected_text;
  };
  expect_refusal({"--replicate-to", standalone.get_address()}, "one with --backup-of");
  EXPECT_TRUE(call_server(client, standalone, kCredit).is_ok());
  expect_refusal({"--backup-of", backup.get_address()}, "one with --backup-of");
  expect_refusal({"--backup-of", primary.get_address(), "--accounts=10"}, "differ in --accounts");
  expect_refusal({"--backup-of", primary.get_address()}, "has not found this process");
}

}  // namespace
}  // namespace ledger
