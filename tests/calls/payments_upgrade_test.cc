// The example's binary of commit 5f3382d wrote the files in payments_journals/. Shard 0 of 3 failed over to
// `promoted0`, which replicated to `standby0` and then continued alone. Its last debit, of 100, is pending.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "calls/payments_deployment.h"

namespace payments {
namespace {

using namespace std::chrono_literals;

class PaymentsUpgradeTest : public ::testing::Test, public Deployment {
 protected:
  PaymentsUpgradeTest() : Deployment(1) {
    gateway->crash();
    start_on_fixture(*shards[0], "promoted0");
    start_on_fixture(*shards[1], "shard1");
    start_on_fixture(*shards[2], "shard2");
  }

  void start_on_fixture(crpc::testing::Node& shard, const std::string& name) {
    restore_journal(shard, PAYMENTS_JOURNALS + name);
    prepare_upgrade(shard);
    shard.start();
  }

  /// Removes the marker file, which the first release did not write, and passes --shard-count.
  void prepare_upgrade(const crpc::testing::Node& shard) {
    std::filesystem::remove(get_options(shard).journal_path + ".created");
    get_options(shard).shard_count = kShardCount;
  }

  /// Lists the first `shard_count` shards, and restarts them with that --shard-count, so that only their
  /// journals can show it to be wrong.
  void set_shard_count(std::uint32_t shard_count) {
    shard_addresses.clear();
    for (crpc::testing::Node* shard : std::span(shards).first(shard_count)) {
      shard_addresses.push_back(shard->get_address());
      get_options(*shard).shard_count = shard_count;
      shard->restart();
    }
  }

  /// Stops that shard.
  void append_step(std::size_t shard_index, JournalEntry::Step step, const TransferRequest& transfer) {
    JournalEntry entry;
    entry.set_step(step);
    *entry.mutable_transfer() = transfer;
    shards[shard_index]->crash();
    Journal(get_options(*shards[shard_index]).journal_path).append_entry(entry);
  }

  /// Appends what a gateway of the first release with `shard_count` shards writes for `transfer`.
  void append_transfer(const TransferRequest& transfer, std::size_t shard_count) {
    append_step(transfer.source_account() % shard_count, JournalEntry::DEBIT, transfer);
    append_step(transfer.destination_account() % shard_count, JournalEntry::CREDIT, transfer);
    append_step(transfer.source_account() % shard_count, JournalEntry::SETTLEMENT, transfer);
  }

  /// Restarts all processes with or without --force-primary and --accept-journals.
  void restart_deployment(bool is_forced) {
    accepts_journals = is_forced;
    gateway->crash();
    for (crpc::testing::Node* shard : shards) {
      get_options(*shard).force_primary = is_forced;
      shard->restart();
    }
    gateway->start();
  }

  /// Restarts all shards on journals that hold the settled `transfers` and no shard count.
  void start_on_history(const std::vector<TransferRequest>& transfers) {
    for (crpc::testing::Node* shard : shards) lose_disk(*shard);
    for (const TransferRequest& transfer : transfers) append_transfer(transfer, kShardCount);
    for (crpc::testing::Node* shard : shards) shard->start();
  }

  /// Starts `first` and then `second`, each with the other in --standby-of.
  void start_with_mutual_flags(crpc::testing::Node& first, crpc::testing::Node& second) {
    first.crash();
    second.crash();
    get_options(first).primary = second.get_address();
    get_options(second).primary = first.get_address();
    for (crpc::testing::Node* shard : {&first, &second}) {
      shard->start();
      simulation.run_for(3s);
    }
  }

  /// Makes the call that such a gateway repeats every second. It has no metadata.
  void call_as_first_release_gateway(const crpc::testing::Node& shard) {
    crpc::testing::Node& caller =
        simulation.add_client({.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}});
    EXPECT_FALSE(ShardClient(caller.open_session(shard)).list_pending_transfers_blocking({}).is_ok());
  }

  /// Puts a server that lacks InitializeShard, as a shard of the first release does, in `shard_addresses[0]`.
  crpc::testing::Node& add_first_release_shard_zero() {
    crpc::testing::Node& shard = simulation.add_service(
        [](crpc::Server& /*server*/, crpc::Client& /*client*/) { return std::make_shared<int>(); },
        {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"},
         .service_name = get_shard_service_name(0)},
        {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
    shard_addresses[0] = shard.get_address();
    return shard;
  }

  /// Lists shard 0 and a server that ignores the shard count, as the first release does. Returns its debit
  /// count.
  std::shared_ptr<int> shorten_list_to_first_release_shard() {
    auto debit_count = std::make_shared<int>();
    const crpc::testing::Node& old_shard = simulation.add_service(
        [debit_count](crpc::Server& server, crpc::Client& /*client*/) {
          server.register_method(ShardService::kDebitAccount.id, [debit_count](crpc::ServerCall call) {
            ++*debit_count;
            call.respond(crpc::ByteView());
          });
          return debit_count;
        },
        {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"},
         .service_name = get_shard_service_name(1)},
        {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
    shard_addresses = {shard_addresses[0], old_shard.get_address()};
    return debit_count;
  }

  void check_history() {
    gateway->restart();
    simulation.run_for(5s);
    EXPECT_TRUE(run_transfer(make_transfer(1, 0, 1, 250)).is_ok());
    EXPECT_EQ(run_transfer(make_transfer(2, 0, 1, 5000)).error_code, INSUFFICIENT_FUNDS);
    EXPECT_EQ(run_transfer(make_transfer(3, 2, 0, 41)).error_code, TRANSFER_ID_REUSED);
    EXPECT_EQ(read_balances(), (Balances{-310, 350, -40}));
  }
};

using KnownIssuePaymentsUpgradeTest = PaymentsUpgradeTest;

TEST_F(PaymentsUpgradeTest, JournalsOpenWholeAndThePendingTransferCompletes) {
  gateway->start();
  simulation.run_for(5s);
  EXPECT_EQ(read_balances(), (Balances{-310, 350, -40}));
  check_history();
}

TEST_F(PaymentsUpgradeTest, ShardRefusesReadsAndDelaysTransfersUntilShardZeroIsUpgraded) {
  crpc::testing::Node& old_shard = add_first_release_shard_zero();
  gateway->start();
  const auto result = submit_transfer(make_transfer(8, 1, 2, 5));
  simulation.run_for(3s);
  EXPECT_FALSE(result->has_value());
  EXPECT_FALSE(read_total(1).is_ok());

  old_shard.crash();
  ASSERT_TRUE(move_shard(0, *shards[0]).is_ok());
  ASSERT_TRUE(simulation.run_until([&] { return result->has_value(); }, 10s));
  EXPECT_TRUE(result->value().is_ok());
  EXPECT_EQ(read_total(1).get_response().amount(), 245);
  EXPECT_TRUE(try_transfer(make_transfer(9, 2, 1, 5)));
  check_history();
}

TEST_F(PaymentsUpgradeTest, ShortShardListIsNotRecordedBeforeShardZeroIsUpgraded) {
  // An empty journal fits every shard count.
  lose_disk(*shards[1]);
  get_options(*shards[1]).force_primary = accepts_journals = true;
  set_shard_count(2);
  add_first_release_shard_zero();
  gateway->start();
  simulation.run_for(3s);

  set_shard_count(kShardCount);
  gateway->restart();
  EXPECT_TRUE(try_transfer(make_transfer(8, 0, 1, 500)));
  EXPECT_EQ(read_balances(), (Balances{-810, 600, -40}));
}

TEST_F(PaymentsUpgradeTest, GatewayRefusesReadsBeforeShardZeroIsUpgraded) {
  // A shard of the first release has GetTotal, but lacks InitializeShard.
  const crpc::testing::Node& old_shard = simulation.add_service(
      [](crpc::Server& server, crpc::Client& /*client*/) {
        server.register_method(ShardService::kGetTotal.id,
                               [](crpc::ServerCall call) { call.respond(crpc::ByteView()); });
        return std::make_shared<int>();
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(0)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  shard_addresses[0] = old_shard.get_address();
  gateway->start();
  simulation.run_for(3s);
  EXPECT_FALSE(
      GatewayClient(frontend->open_session(*gateway, crpc::kUnnamedSession)).get_total_blocking({}).is_ok());
  // The read must not make the gateway initialize shard 1 before shard 0.
  simulation.run_for(3s);
  EXPECT_THAT(read_total(1).error_message, ::testing::HasSubstr("no gateway has initialized"));
}

TEST_F(PaymentsUpgradeTest, BackupFromBeforeTheUpgradeAnswersNoReadWhileShardZeroIsDown) {
  check_history();
  shards[0]->crash();
  gateway->restart();
  start_on_fixture(*shards[1], "shard1");
  simulation.run_for(3s);
  std::ignore = read_own_total(*shards[1]);  // Finds the connection reset.
  EXPECT_THAT(read_total(1).error_message, ::testing::HasSubstr("lacks confirmed entries"));
}

TEST_F(PaymentsUpgradeTest, PromotedStandbyStaysThePrimaryWithItsOldFlags) {
  crpc::testing::Node& old_primary = add_shard(0);
  old_primary.crash();
  get_options(*shards[0]).primary = old_primary.get_address();
  shards[0]->restart();
  check_history();
}

TEST_F(PaymentsUpgradeTest, CopyOfTheJournalDeposesNoPrimaryInEitherStartOrder) {
  crpc::testing::Node& primary = *shards[0];
  crpc::testing::Node& copy = add_shard(0);
  // The journals are equal until the gateway calls one of the processes.
  start_on_fixture(copy, "promoted0");
  start_with_mutual_flags(copy, primary);
  call_as_first_release_gateway(copy);
  EXPECT_THAT(read_own_total(copy).error_message, ::testing::HasSubstr("no gateway has initialized"));
  check_history();
  const std::string upgraded_backup_path = back_up_journal(primary);
  ASSERT_TRUE(run_transfer(make_transfer(6, 0, 1, 600)).is_ok());

  for (const std::string& backup_path : {std::string(PAYMENTS_JOURNALS "promoted0"), upgraded_backup_path}) {
    for (const auto& [first, second] : {std::pair(&copy, &primary), std::pair(&primary, &copy)}) {
      gateway->crash();
      restore_journal(copy, backup_path);
      start_with_mutual_flags(*first, *second);
      gateway->start();
      EXPECT_EQ(run_transfer(make_transfer(7, 0, 1, 600)).error_code, INSUFFICIENT_FUNDS);
      EXPECT_EQ(read_own_total(primary).get_response().amount(), -910);
      EXPECT_EQ(read_own_total(copy).status, crpc::Status::kRedirected);
    }
  }
}

TEST_F(PaymentsUpgradeTest, BackupAfterTheUpgradeIsAStandbyWhileItsPrimaryIsDown) {
  check_history();
  crpc::testing::Node& copy = add_shard(0);
  restore_journal(copy, back_up_journal(*shards[0]));
  shards[0]->crash();
  get_options(copy).primary = shards[0]->get_address();
  copy.start();
  EXPECT_EQ(read_own_total(copy).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsUpgradeTest, BackupFromBeforeTheUpgradeAnswersNoReadWhileTheGatewayRuns) {
  check_history();
  start_on_fixture(*shards[1], "shard1");
  std::ignore = read_own_total(*shards[1]);  // Finds the connection reset.
  EXPECT_THAT(read_total(1).error_message, ::testing::HasSubstr("lacks confirmed entries"));
}

TEST_F(PaymentsUpgradeTest, BackupFromBeforeTheUpgradeAnswersNoReadWithoutTheGateway) {
  check_history();
  simulation.partition_nodes(*gateway, *shards[1]);
  start_on_fixture(*shards[1], "shard1");
  std::ignore = read_own_total(*shards[1]);  // Finds the connection reset.
  EXPECT_FALSE(read_total(1).is_ok());
  simulation.run_for(10s);
  EXPECT_THAT(read_total(1).error_message, ::testing::HasSubstr("no gateway has initialized"));
}

TEST_F(PaymentsUpgradeTest, UninitializedJournalAnswersNoReadUnderAGatewayOfTheFirstRelease) {
  for (const bool is_forced : {false, true}) {
    get_options(*shards[1]).force_primary = is_forced;
    shards[1]->restart();
    for (int call_count = 0; call_count < 3; ++call_count) {
      call_as_first_release_gateway(*shards[1]);
      EXPECT_FALSE(read_total(1).is_ok());
      simulation.run_for(1s);
    }
  }
}

TEST_F(PaymentsUpgradeTest, ReadDoesNotShortenTheStartDelayOfAGateway) {
  check_history();
  crpc::testing::Node& primary = *shards[0];
  crpc::testing::Node& standby = add_shard(0);
  pair_shards(primary, standby);
  ASSERT_TRUE(run_transfer(make_transfer(6, 0, 1, 600)).is_ok());
  get_options(primary).standby.reset();
  const auto try_overdraft = [&](bool reads_total) {
    lose_gateway_disk();
    simulation.partition_nodes(primary, standby);
    simulation.schedule_task(700ms, [this] { simulation.heal_partitions(); });
    start_on_fixture(primary, "promoted0");
    simulation.run_for(550ms);
    call_as_first_release_gateway(primary);
    // The first call finds the connection reset.
    for (int call_count = 0; reads_total && call_count < 2; ++call_count)
      std::ignore = read_own_total(primary);
    gateway->start();
    return try_transfer(make_transfer(7, 0, 1, 600));
  };
  ASSERT_FALSE(try_overdraft(false));
  EXPECT_FALSE(try_overdraft(true));
}

TEST_F(PaymentsUpgradeTest, StandbyCatchesUpAndIsPromoted) {
  // The second is a copy of the primary's journal, with its promotion.
  for (const std::string name : {"standby0", "promoted0"}) {
    crpc::testing::Node& primary = add_shard(0);
    crpc::testing::Node& standby = add_shard(0);
    lose_gateway_disk();
    start_on_fixture(primary, "promoted0");
    start_on_fixture(standby, name);
    pair_shards(primary, standby);
    simulation.run_for(3s);
    EXPECT_EQ(read_own_total(standby).status, crpc::Status::kRedirected) << name;
    primary.crash();
    ASSERT_TRUE(promote_standby(standby).is_ok()) << name;
    shard_addresses[0] = standby.get_address();
    check_history();
  }
}

TEST_F(PaymentsUpgradeTest, StandbyOfTheFirstReleaseGetsNoEntry) {
  constexpr crpc::MethodId kFirstJournalStream = 1;
  crpc::testing::Node& standby = add_shard(0);
  pair_shards(*shards[0], standby);
  gateway->start();
  simulation.run_for(3s);
  ASSERT_TRUE(read_own_total(*shards[0]).is_ok());
  // Both sides use one method id, so a standby that lacks the old one is not sent it either.
  EXPECT_EQ(open_operator_session(standby).call_blocking(kFirstJournalStream, crpc::ByteView()).status,
            crpc::Status::kUnknownMethod);
}

TEST_F(PaymentsUpgradeTest, AnswerWithoutTheLatestReceiptConfirmsNothing) {
  check_history();
  // A shard of the first release ignores the gateway's receipt, and answers without one.
  const crpc::testing::Node& old_shard = simulation.add_service(
      [](crpc::Server& server, crpc::Client& /*client*/) {
        server.register_method(ShardService::kDebitAccount.id,
                               [](crpc::ServerCall call) { call.respond(crpc::ByteView()); });
        return std::make_shared<int>();
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(0)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  ASSERT_TRUE(move_shard(0, old_shard).is_ok());
  shards[0]->crash();
  EXPECT_FALSE(try_transfer(make_transfer(9, 0, 1, 700)));
}

TEST_F(PaymentsUpgradeTest, DeclineWithoutTheLatestReceiptIsNotFinal) {
  check_history();
  const TransferRequest transfer = make_transfer(9, 0, 1, 600);
  ASSERT_TRUE(run_transfer(transfer).is_ok());
  // A shard of the first release ignores the gateway's receipt, and declines with an error code.
  const crpc::testing::Node& old_shard = simulation.add_service(
      [](crpc::Server& server, crpc::Client& /*client*/) {
        server.register_method(ShardService::kDebitAccount.id, [](crpc::ServerCall call) {
          call.fail("insufficient funds", INSUFFICIENT_FUNDS);
        });
        return std::make_shared<int>();
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(0)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  ASSERT_TRUE(move_shard(0, old_shard).is_ok());
  shards[0]->crash();
  EXPECT_EQ(run_transfer(transfer).error_code, NO_ERROR_CODE);
  gateway->restart();
  EXPECT_EQ(run_transfer(transfer).error_code, NO_ERROR_CODE);
}

TEST_F(PaymentsUpgradeTest, UninitializedPrimaryAnswersNoReadAfterARestartOfItsStandby) {
  crpc::testing::Node& primary = *shards[1];
  crpc::testing::Node& standby = add_shard(1);
  pair_shards(primary, standby);
  add_first_release_shard_zero();
  gateway->start();
  simulation.run_for(3s);
  ASSERT_FALSE(read_total(1).is_ok());

  simulation.partition_nodes(primary, standby);
  get_options(standby).primary.reset();
  get_options(standby).force_primary = true;
  prepare_upgrade(standby);
  standby.restart();
  shard_addresses[0] = shards[0]->get_address();
  shard_addresses[1] = standby.get_address();
  check_history();

  gateway->crash();
  lose_disk(standby);
  get_options(standby).primary = primary.get_address();
  get_options(standby).force_primary = false;
  standby.start();
  simulation.heal_partitions();
  simulation.run_for(5s);
  const auto total = read_own_total(primary);
  const bool is_stale = total.is_ok() && total.get_response().amount() != 350;
  EXPECT_FALSE(is_stale);
}

TEST_F(PaymentsUpgradeTest, ForcedStandbyDeposesItsPrimary) {
  crpc::testing::Node& standby = add_shard(0);
  get_options(standby).force_primary = true;
  start_on_fixture(standby, "standby0");
  get_options(*shards[0]).standby = standby.get_address();
  shards[0]->restart();
  simulation.run_for(3s);
  EXPECT_EQ(read_own_total(*shards[0]).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsUpgradeTest, ShortShardListIsNotRecorded) {
  for (const std::size_t shard_count : {2, 1}) {
    set_shard_count(shard_count);
    gateway->restart();
    EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 40))) << shard_count;
  }
  set_shard_count(kShardCount);
  check_history();
}

TEST_F(PaymentsUpgradeTest, RejectedShardCountSendsNoDebitToAShardOfTheFirstRelease) {
  check_history();
  const auto debit_count = shorten_list_to_first_release_shard();
  gateway->restart();
  // Account 5 belongs to shard 2 of 3. The first transfer does not wait for the rejection.
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  simulation.run_for(3s);
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  EXPECT_EQ(*debit_count, 0);
}

TEST_F(PaymentsUpgradeTest, GatewayWithoutReceiptsSendsNoDebitByARejectedShardCount) {
  check_history();
  lose_gateway_disk();
  const auto debit_count = shorten_list_to_first_release_shard();
  simulation.set_link(*shards[0], *gateway, {.latency = 100ms});
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  EXPECT_EQ(*debit_count, 0);
}

TEST_F(PaymentsUpgradeTest, WrongShardCountSendsNoDebitWhileShardZeroIsDown) {
  check_history();
  const auto debit_count = shorten_list_to_first_release_shard();
  shards[0]->crash();
  gateway->restart();
  simulation.run_for(3s);
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  EXPECT_EQ(*debit_count, 0);

  shard_addresses.push_back(shards[2]->get_address());
  gateway->restart();
  EXPECT_FALSE(try_transfer(make_transfer(9, 1, 2, 5)));
  EXPECT_EQ(*debit_count, 0);
  ASSERT_TRUE(move_shard(1, *shards[1]).is_ok());
  EXPECT_TRUE(try_transfer(make_transfer(9, 1, 2, 5)));
}

TEST_F(PaymentsUpgradeTest, DamagedShardCountFileAllowsNoMisroutedDebit) {
  check_history();
  const auto debit_count = shorten_list_to_first_release_shard();
  shards[0]->crash();
  gateway->crash();
  std::ofstream(get_receipt_directory() + "/shard-count").close();
  try {
    gateway->start();
    simulation.run_for(3s);
    EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  } catch (const crpc::Error& error) {
    EXPECT_THAT(error.what(), ::testing::HasSubstr("shard-count"));
  }
  EXPECT_EQ(*debit_count, 0);
}

TEST_F(PaymentsUpgradeTest, UnrecordedShardCountSendsNoMisroutedDebit) {
  const auto debit_count = shorten_list_to_first_release_shard();
  shards[0]->crash();
  gateway->restart();
  simulation.run_for(3s);
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  EXPECT_EQ(*debit_count, 0);
}

TEST_F(PaymentsUpgradeTest, RefusalOfShardZeroAllowsNoMisroutedDebit) {
  check_history();
  crpc::testing::Node& standby = add_shard(0);
  pair_shards(*shards[0], standby);
  simulation.run_for(3s);
  lose_gateway_disk();
  standby.crash();
  shards[0]->restart();
  const auto debit_count = shorten_list_to_first_release_shard();
  gateway->start();
  simulation.run_for(3s);
  ASSERT_THAT(read_own_total(*shards[0]).status, ::testing::Ne(crpc::Status::kTimeout));
  EXPECT_FALSE(try_transfer(make_transfer(8, 5, 0, 900)));
  EXPECT_EQ(*debit_count, 0);
}

TEST_F(PaymentsUpgradeTest, ShardOfTheFirstReleaseGetsNoCredit) {
  check_history();
  lose_gateway_disk();
  auto credit_count = std::make_shared<int>();
  const crpc::testing::Node& old_shard = simulation.add_service(
      [credit_count](crpc::Server& server, crpc::Client& /*client*/) {
        server.register_method(ShardService::kCreditAccount.id, [credit_count](crpc::ServerCall call) {
          ++*credit_count;
          call.respond(crpc::ByteView());
        });
        return credit_count;
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(1)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  shard_addresses[1] = old_shard.get_address();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(8, 0, 1, 5)));
  EXPECT_EQ(read_total(0).get_response().amount(), -315);
  EXPECT_EQ(*credit_count, 0);
}

TEST_F(PaymentsUpgradeTest, ExchangedJournalsAreNotRecorded) {
  const auto exchange_journals = [&] {
    shards[1]->crash();
    shards[2]->crash();
    std::swap(get_options(*shards[1]).journal_path, get_options(*shards[2]).journal_path);
    shards[1]->start();
    shards[2]->start();
  };
  exchange_journals();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 40)));
  exchange_journals();
  check_history();
}

TEST_F(PaymentsUpgradeTest, CorrectedJournalEndsTheRejectionOfTheShardCount) {
  start_on_fixture(*shards[2], "shard1");
  gateway->start();
  simulation.run_for(3s);
  ASSERT_FALSE(
      GatewayClient(frontend->open_session(*gateway, crpc::kUnnamedSession)).get_total_blocking({}).is_ok());

  start_on_fixture(*shards[2], "shard2");
  EXPECT_TRUE(try_transfer(make_transfer(8, 1, 4, 5)));
}

TEST_F(PaymentsUpgradeTest, ShortShardListThatFitsEachJournalIsNotRecorded) {
  // Account 6 is on shard 0 of both 2 and 3 shards, and every total is zero.
  const TransferRequest transfer = make_transfer(1, 5, 6, 900);
  start_on_history({transfer, make_transfer(2, 6, 5, 900)});
  set_shard_count(2);
  gateway->start();
  EXPECT_FALSE(try_transfer(transfer));

  set_shard_count(kShardCount);
  gateway->restart();
  ASSERT_TRUE(try_transfer(transfer));
  EXPECT_EQ(read_balances(), (Balances{0, 0, 0}));
}

TEST_F(PaymentsUpgradeTest, EmptyOrOldJournalIsNotRecorded) {
  const std::vector history{make_transfer(1, 2, 1, 100), make_transfer(2, 2, 1, 700)};
  start_on_history({history[0]});
  const std::string backup_path = back_up_journal(*shards[2]);
  start_on_history(history);
  lose_disk(*shards[2]);
  shards[2]->start();
  gateway->start();
  const TransferRequest overdraft = make_transfer(3, 2, 1, 700);
  EXPECT_FALSE(try_transfer(overdraft));

  restore_journal(*shards[2], backup_path);
  shards[2]->start();
  EXPECT_FALSE(try_transfer(overdraft));

  start_on_history(history);
  EXPECT_EQ(run_transfer(overdraft).error_code, INSUFFICIENT_FUNDS);
}

TEST_F(PaymentsUpgradeTest, ForcedShardExemptsNoOtherJournal) {
  const std::vector history{make_transfer(1, 1, 0, 900), make_transfer(2, 1, 0, 50)};
  start_on_history({history[0]});
  const std::string backup_path = back_up_journal(*shards[0]);
  lose_disk(*shards[1]);
  shards[1]->start();
  get_options(*shards[0]).force_primary = true;
  shards[0]->restart();
  const TransferRequest overdraft = make_transfer(3, 1, 0, 900);
  for (const bool has_flag : {false, true}) {
    accepts_journals = has_flag;
    gateway->restart();
    ASSERT_FALSE(try_transfer(overdraft)) << has_flag;
  }

  start_on_history(history);
  restore_journal(*shards[0], backup_path);
  shards[0]->start();
  EXPECT_EQ(run_transfer(overdraft).error_code, INSUFFICIENT_FUNDS);
}

TEST_F(PaymentsUpgradeTest, ForcedShardAllowsNoShortShardList) {
  // With 2 shards, shard 0 seems to have lost the debit.
  const TransferRequest transfer = make_transfer(1, 2, 1, 900);
  get_options(*shards[0]).force_primary = true;
  start_on_history({transfer});
  set_shard_count(2);
  gateway->start();
  EXPECT_FALSE(try_transfer(transfer));

  set_shard_count(kShardCount);
  gateway->restart();
  ASSERT_TRUE(try_transfer(transfer));
  EXPECT_EQ(read_balances(), (Balances{0, 900, -900}));
}

TEST_F(PaymentsUpgradeTest, JournalWithAMisroutedEntryIsAcceptedOnlyWithBothFlags) {
  JournalEntry entry;
  entry.set_step(JournalEntry::DECLINE);
  *entry.mutable_transfer() = make_transfer(8, 5, 6, 5000);
  shards[1]->crash();
  Journal(get_options(*shards[1]).journal_path).append_entry(entry);
  for (const bool is_forced : {false, true}) {
    for (const bool has_flag : {false, true}) {
      gateway->crash();
      get_options(*shards[1]).force_primary = is_forced;
      accepts_journals = has_flag;
      shards[1]->restart();
      gateway->start();
      ASSERT_EQ(try_transfer(make_transfer(1, 0, 1, 250)), is_forced && has_flag);
    }
  }
  get_options(*shards[1]).force_primary = accepts_journals = false;
  shards[1]->restart();
  check_history();
}

TEST_F(PaymentsUpgradeTest, MismatchedJournalAnswersNoRead) {
  const std::vector history{make_transfer(1, 1, 0, 100), make_transfer(2, 1, 0, 700)};
  start_on_history({history[0]});
  const std::string old_backup_path = get_options(*shards[1]).journal_path + ".old";
  std::filesystem::rename(back_up_journal(*shards[1]), old_backup_path);
  start_on_history(history);
  const std::string backup_path = back_up_journal(*shards[1]);
  restore_journal(*shards[1], old_backup_path);
  shards[1]->start();
  for (crpc::testing::Node* node : {gateway, shards[1]}) {
    node->restart();
    simulation.run_for(3s);
    EXPECT_FALSE(read_total(1).is_ok());
    EXPECT_FALSE(GatewayClient(frontend->open_session(*gateway, crpc::kUnnamedSession))
                     .get_total_blocking({})
                     .is_ok());
  }

  restore_journal(*shards[1], backup_path);
  shards[1]->start();
  simulation.run_for(3s);
  EXPECT_EQ(read_balances(), (Balances{800, -800, 0}));
}

TEST_F(PaymentsUpgradeTest, JournalOfAnotherShardAnswersNoRead) {
  start_on_fixture(*shards[2], "shard1");
  gateway->start();
  simulation.run_for(3s);
  EXPECT_FALSE(read_total(2).is_ok());
}

TEST_F(PaymentsUpgradeTest, InterruptedInitializationResumesUnderLoad) {
  for (const std::uint32_t index : {0, 1}) {
    JournalEntry entry;
    entry.set_step(JournalEntry::INITIALIZATION);
    entry.set_shard_index(index);
    entry.set_shard_count(kShardCount);
    shards[index]->crash();
    Journal(get_options(*shards[index]).journal_path).append_entry(entry);
    shards[index]->start();
  }
  shards[2]->crash();
  lose_gateway_disk();
  gateway->start();
  ASSERT_TRUE(try_transfer(make_transfer(8, 0, 1, 5)));
  ASSERT_FALSE(try_transfer(make_transfer(9, 0, 2, 5)));
  simulation.set_default_link({.latency = 5ms});
  shards[2]->start();
  const auto result = submit_transfer(make_transfer(10, 2, 0, 1));
  for (std::uint64_t transfer_id = 100; transfer_id < 700; ++transfer_id) {
    submit_transfer(make_transfer(transfer_id, 1, 0, 1));
    simulation.run_for(5ms);
  }
  EXPECT_TRUE(result->has_value());
  simulation.run_for(3s);
  EXPECT_EQ(read_balances(), (Balances{281, -245, -36}));
}

TEST_F(PaymentsUpgradeTest, AcceptedLossAllowsNoShortShardList) {
  const TransferRequest transfer = make_transfer(1, 1, 0, 900);
  get_options(*shards[0]).force_primary = accepts_journals = true;
  start_on_history({transfer});
  const auto all_addresses = shard_addresses;
  shard_addresses.resize(1);
  gateway->start();
  EXPECT_FALSE(try_transfer(transfer));

  shard_addresses = all_addresses;
  gateway->restart();
  ASSERT_TRUE(try_transfer(transfer));
  EXPECT_EQ(read_balances(), (Balances{900, -900, 0}));
}

TEST_F(PaymentsUpgradeTest, MisroutedPendingDebitIsNotRepeated) {
  const TransferRequest transfer = make_transfer(1, 5, 6, 900);
  start_on_history({});
  append_step(1, JournalEntry::DEBIT, transfer);
  ::testing::internal::CaptureStderr();
  restart_deployment(/*is_forced=*/false);
  EXPECT_FALSE(try_transfer(transfer));
  EXPECT_THAT(::testing::internal::GetCapturedStderr(),
              ::testing::HasSubstr("(DEBIT of transfer 1 from account 5 to 6) does not fit shard 1 of 3"));
  for (const bool is_forced : {true, false}) {
    restart_deployment(is_forced);
    simulation.run_for(3s);
    EXPECT_EQ(read_balances(), (Balances{900, 0, -900}));
    EXPECT_TRUE(try_transfer(transfer));
    EXPECT_EQ(run_transfer(make_transfer(2, 5, 6, 101)).error_code, INSUFFICIENT_FUNDS);
    EXPECT_EQ(read_balances(), (Balances{900, 0, -900}));
  }
}

TEST_F(PaymentsUpgradeTest, LongForcedJournalIsComparedInFull) {
  // This limit holds fewer than 128 hashes.
  crpc::ClientOptions client_options{.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}};
  client_options.limits.max_message_bytes = 1024;
  gateway = &simulation.add_service(
      [this](crpc::Server& server, crpc::Client& client) {
        return std::make_shared<Gateway>(server, client, shard_addresses, get_receipt_directory(), true);
      },
      {.credentials = crpc::ClusterKey{{std::byte{2}}, "frontend"}, .service_name = kGatewayServiceName},
      client_options);
  get_options(*shards[0]).force_primary = true;
  std::vector<TransferRequest> history;
  while (history.size() < 130) history.push_back(make_transfer(history.size(), 0, 1, 1));
  const auto try_upgrade_after_loss = [&](crpc::testing::Node& shard, int lost_index) {
    lose_gateway_disk();
    auto old_history = history;
    old_history.erase(old_history.begin() + lost_index);
    start_on_history(old_history);
    const std::string backup_path = back_up_journal(shard);
    start_on_history(history);
    restore_journal(shard, backup_path);
    std::filesystem::remove(backup_path);
    shard.start();
    gateway->start();
    return try_transfer(make_transfer(1, 1, 2, 5));
  };
  for (int index = 0; index < 6; ++index) EXPECT_FALSE(try_upgrade_after_loss(*shards[1], index)) << index;
  EXPECT_TRUE(try_upgrade_after_loss(*shards[0], 0));
}

TEST_F(PaymentsUpgradeTest, OmittedShardIsNotTakenForAnAcceptedLoss) {
  // With 2 shards, shard 0 seems to have lost the debit.
  const TransferRequest transfer = make_transfer(1, 2, 1, 900);
  get_options(*shards[0]).force_primary = accepts_journals = true;
  start_on_history({transfer});
  shard_addresses.pop_back();
  gateway->start();
  const bool is_confirmed = try_transfer(transfer);
  EXPECT_FALSE(is_confirmed);
}

TEST_F(PaymentsUpgradeTest, MisroutedDebitBlocksNoUpgrade) {
  JournalEntry entry;
  entry.set_step(JournalEntry::DEBIT);
  *entry.mutable_transfer() = make_transfer(8, 5, 6, 900);
  shards[1]->crash();
  Journal(get_options(*shards[1]).journal_path).append_entry(entry);
  get_options(*shards[1]).force_primary = accepts_journals = true;
  shards[1]->start();
  gateway->start();
  const bool is_confirmed = try_transfer(make_transfer(9, 0, 2, 5));
  EXPECT_TRUE(is_confirmed);
}

TEST_F(PaymentsUpgradeTest, OmittedShardWithoutSharedTransfersIsDetected) {
  const TransferRequest transfer = make_transfer(1, 2, 5, 900);
  start_on_history({transfer});
  shard_addresses.pop_back();
  gateway->start();
  const bool is_confirmed = try_transfer(transfer);
  EXPECT_FALSE(is_confirmed);
}

TEST_F(PaymentsUpgradeTest, OldJournalAnswersNoReadBeforeTheComparison) {
  const std::vector history{make_transfer(1, 1, 0, 100), make_transfer(2, 1, 0, 700)};
  start_on_history({history[0]});
  const std::string backup_path = back_up_journal(*shards[1]);
  start_on_history(history);
  restore_journal(*shards[1], backup_path);
  shards[1]->start();
  shards[0]->crash();
  gateway->start();
  simulation.run_for(3s);
  const bool is_answered = read_total(1).is_ok();
  EXPECT_FALSE(is_answered);
}

TEST_F(PaymentsUpgradeTest, JournalOfTheFirstReleaseNeedsTheShardCountOnce) {
  // The listed journals are empty, as those of a new deployment are.
  const TransferRequest transfer = make_transfer(1, 2, 5, 900);
  for (const crpc::testing::Node* shard : shards) get_options(*shard).shard_count = 0;
  start_on_history({transfer});
  shard_addresses.pop_back();
  for (const bool is_forced : {false, true}) {
    restart_deployment(is_forced);
    EXPECT_THAT(run_transfer(transfer).error_message, ::testing::HasSubstr("--shard-count N"));
  }

  set_shard_count(kShardCount);
  gateway->restart();
  ASSERT_TRUE(try_transfer(transfer));
  for (const crpc::testing::Node* shard : shards) get_options(*shard).shard_count = 0;
  restart_deployment(/*is_forced=*/false);
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 5)));
  get_options(*shards[0]).shard_count = 2;
  EXPECT_THROW(shards[0]->restart(), crpc::Error);
}

TEST_F(PaymentsUpgradeTest, JournalThatReplacesANewOneNeedsTheShardCount) {
  crpc::testing::Node& shard = add_shard(1);
  restore_journal(shard, PAYMENTS_JOURNALS "shard1");
  shard.start();
  shard_addresses[1] = shard.get_address();
  gateway->start();
  EXPECT_THAT(run_transfer(make_transfer(8, 1, 2, 5)).error_message, ::testing::HasSubstr("--shard-count N"));
}

TEST_F(PaymentsUpgradeTest, JournalThatLostAStepBetweenItsOwnAccountsNeedsBothFlags) {
  // The first release restarted on a backup between the debit and the credit.
  const TransferRequest transfer = make_transfer(1, 0, 3, 900);
  start_on_history({});
  append_step(0, JournalEntry::CREDIT, transfer);
  for (const bool is_forced : {false, true}) {
    restart_deployment(is_forced);
    EXPECT_EQ(try_transfer(transfer), is_forced);
  }
  EXPECT_EQ(read_balances(), (Balances{0, 0, 0}));
}

TEST_F(PaymentsUpgradeTest, RepeatedMisroutedDeclineBlocksNoUpgrade) {
  const TransferRequest transfer = make_transfer(1, 5, 6, 1500);
  start_on_history({});
  for (const std::size_t index : {0, 2}) append_step(index, JournalEntry::DECLINE, transfer);
  restart_deployment(/*is_forced=*/true);
  EXPECT_EQ(run_transfer(transfer).error_code, INSUFFICIENT_FUNDS);
}

TEST_F(PaymentsUpgradeTest, PromotionOfTheFirstReleaseFitsEveryShard) {
  // That release wrote an empty transfer into the entry, and its standby stored that as NO_STEP.
  append_step(1, JournalEntry::PROMOTION, TransferRequest());
  append_step(2, JournalEntry::NO_STEP, TransferRequest());
  restart_deployment(/*is_forced=*/false);
  check_history();
}

TEST_F(PaymentsUpgradeTest, MisroutedDeclineStaysFinal) {
  const TransferRequest transfer = make_transfer(1, 5, 6, 1500);
  start_on_history({make_transfer(2, 0, 5, 900)});
  append_step(1, JournalEntry::DECLINE, transfer);
  restart_deployment(/*is_forced=*/true);
  EXPECT_EQ(run_transfer(transfer).error_code, INSUFFICIENT_FUNDS);
}

TEST_F(PaymentsUpgradeTest, MisroutedTransfersTakeEffectOnceWhicheverProcessCrashes) {
  for (int crash_index = 0; crash_index < 40; ++crash_index) {
    lose_gateway_disk();
    start_on_history({});
    Balances expected_balances{};
    std::vector<TransferRequest> transfers;
    for (std::uint32_t index = 0; index < 144; ++index) {
      const TransferRequest& transfer =
          transfers.emplace_back(make_transfer(index, index % 6, index / 6 % 6, index % 7 + 1));
      append_transfer(transfer, 2);
      // The first release executed a resubmitted transfer again if both accounts had moved.
      const bool has_moved = std::min(transfer.source_account(), transfer.destination_account()) >= 2;
      if (has_moved && index < 72) append_transfer(transfer, kShardCount);
      expected_balances[transfer.source_account() % kShardCount] -= transfer.amount();
      expected_balances[transfer.destination_account() % kShardCount] += transfer.amount();
    }
    restart_deployment(/*is_forced=*/true);
    const std::string path = get_options(*shards[2]).journal_path;
    const std::uintmax_t size_bytes = std::filesystem::file_size(path);
    ASSERT_TRUE(simulation.run_until([&] { return std::filesystem::file_size(path) > size_bytes; }, 10s));
    simulation.run_for(crash_index / 4 * 150us);
    (crash_index % 4 == 3 ? gateway : shards[crash_index % 4])->restart();
    for (const TransferRequest& transfer : transfers) ASSERT_TRUE(run_transfer(transfer).is_ok());
    // These calls find the connections reset.
    for (const crpc::testing::Node* shard : shards) std::ignore = read_own_total(*shard);
    ASSERT_EQ(read_balances(), expected_balances) << crash_index;
  }
}

TEST_F(PaymentsUpgradeTest, JournalThatIsReplacedAfterTheComparisonIsNotRecorded) {
  const std::vector history{make_transfer(1, 2, 0, 100), make_transfer(2, 2, 0, 700)};
  start_on_history({history[0]});
  const std::string backup_path = back_up_journal(*shards[2]);
  start_on_history(history);
  // While the gateway initializes shard 1, it reconnects to the new process of shard 2.
  simulation.set_link(*shards[1], *gateway, {.latency = 300ms});
  get_options(*shards[2]).start_delay = crpc::Duration::zero();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  restore_journal(*shards[2], backup_path);
  shards[2]->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 700)));
}

TEST_F(PaymentsUpgradeTest, LossOfABackupFromBeforeTheUpgradeIsAcceptedOnlyWithBothFlags) {
  check_history();
  gateway->crash();
  start_on_fixture(*shards[1], "shard1");
  std::filesystem::remove(get_receipt_directory() + "/shard-1");
  accepts_journals = true;
  gateway->start();
  for (const bool is_forced : {false, true}) {
    get_options(*shards[1]).force_primary = is_forced;
    shards[1]->restart();
    EXPECT_EQ(try_transfer(make_transfer(8, 1, 2, 5)), is_forced);
  }
}

TEST_F(PaymentsUpgradeTest, SlowSummaryBlocksNoUpgrade) {
  // This server stands for a shard with a long journal. Only a request for digests reads the whole journal.
  constexpr std::chrono::seconds kScanDuration{45};
  auto is_initialized = std::make_shared<bool>();
  const crpc::testing::Node& slow_shard = simulation.add_service(
      [=, this](crpc::Server& server, crpc::Client& /*client*/) {
        const auto respond_after = [this](crpc::Duration delay, crpc::ServerCall call,
                                          const std::string& response) {
          simulation.schedule_task(delay, [call = std::move(call), response]() mutable {
            call.respond(std::as_bytes(std::span(response)));
          });
        };
        server.register_method(ShardService::kGetJournalSummary.id, [=](crpc::ServerCall call) {
          SummaryRequest request;
          ASSERT_TRUE(crpc::Codec<SummaryRequest>::decode_message(call.request(), request));
          JournalSummary summary;
          summary.set_is_forced(true);
          summary.add_digests(0);
          respond_after(request.includes_digests() ? kScanDuration : 0s, std::move(call),
                        summary.SerializeAsString());
        });
        server.register_method(ShardService::kListMisroutedEntries.id, [=](crpc::ServerCall call) {
          respond_after(kScanDuration, std::move(call), "");
        });
        server.register_method(ShardService::kInitializeShard.id, [=](crpc::ServerCall call) {
          *is_initialized = true;
          call.respond(crpc::ByteView());
        });
        return is_initialized;
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(0)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  shard_addresses = {slow_shard.get_address()};
  gateway->start();
  EXPECT_TRUE(simulation.run_until([&] { return *is_initialized; }, 3 * kScanDuration));
  gateway->crash();
  simulation.run_for(kScanDuration);  // Answers the remaining calls while their server exists.
}

TEST_F(PaymentsUpgradeTest, ComparisonResumesSoonAfterAShardReturnsOrMoves) {
  simulation.set_default_link({.latency = 5ms});
  crpc::testing::Node* spare = &add_shard(1);
  for (int crash_index = 0; crash_index < 48; ++crash_index) {
    lose_gateway_disk(/*passes_flag=*/false);
    start_on_history({make_transfer(1, 0, 1, 100)});
    simulation.run_for(2s);
    gateway->start();
    simulation.run_for(crash_index / 4 * 10ms);
    shards[1]->crash();
    simulation.run_for(crash_index % 2 == 0 ? 1s : 40s);
    if (crash_index % 4 >= 2) {
      spare->crash();
      get_options(*spare) = get_options(*shards[1]);
      std::swap(shards[1], spare);
      ASSERT_TRUE(move_shard(1, *shards[1]).is_ok());
    }
    shards[1]->start();
    simulation.run_for(2s);
    ASSERT_TRUE(try_transfer(make_transfer(2, 1, 2, 5))) << crash_index;
  }
}

TEST_F(PaymentsUpgradeTest, FirstReleaseCannotReadAnImportedEntry) {
  start_on_history({});
  append_transfer(make_transfer(1, 0, 5, 900), 2);
  append_transfer(make_transfer(2, 5, 6, 100), 2);
  append_transfer(make_transfer(2, 5, 7, 200), kShardCount);
  const std::string path = get_options(*shards[2]).journal_path;
  const std::size_t entry_count = Journal(path).get_entries().size();
  get_options(*shards[1]).force_primary = accepts_journals = true;
  for (crpc::testing::Node* shard : shards) shard->restart();
  gateway->start();
  ASSERT_FALSE(try_transfer(make_transfer(3, 0, 1, 5)));
  shards[2]->crash();
  const Journal journal(path);
  ASSERT_GT(journal.get_entries().size(), entry_count);
  // That release would count the step on both shards. It does not start on a journal with an unknown field.
  for (JournalEntry entry : std::span(journal.get_entries()).subspan(entry_count)) {
    entry.clear_step();
    entry.clear_transfer();
    entry.clear_previous_checksum();
    EXPECT_GT(entry.ByteSizeLong(), 0U);
  }
}

TEST_F(PaymentsUpgradeTest, WrongJournalPathOfEveryShardIsDetected) {
  start_on_history({make_transfer(1, 0, 1, 700)});
  for (crpc::testing::Node* shard : shards) {
    get_options(*shard).journal_path += ".wrong";
    shard->restart();
  }
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 700)));
  EXPECT_THAT(run_transfer(make_transfer(2, 0, 1, 700)).error_message,
              ::testing::HasSubstr("check --journal"));
}

TEST_F(PaymentsUpgradeTest, RestoredOwnerOfMisroutedEntriesLosesNoTransfer) {
  start_on_history({});
  // Shard 2 owns both accounts, and only the other shards have the transfer.
  append_transfer(make_transfer(1, 2, 5, 700), 2);
  const std::string backup_path = back_up_journal(*shards[2]);
  get_options(*shards[0]).force_primary = get_options(*shards[1]).force_primary = accepts_journals = true;
  for (crpc::testing::Node* shard : shards) shard->restart();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  restore_journal(*shards[2], backup_path);
  simulation.run_for(5s);
  shards[2]->start();
  simulation.run_for(5s);
  EXPECT_FALSE(try_transfer(make_transfer(2, 2, 0, 700)));
  get_options(*shards[2]).force_primary = true;
  shards[2]->restart();
  simulation.run_for(5s);
  EXPECT_FALSE(try_transfer(make_transfer(2, 2, 0, 700)));
  EXPECT_TRUE(try_transfer(make_transfer(3, 5, 0, 1700)));
}

// A repeated copy of transfer 1 would remove the only difference between the backup and the journal of shard
// 0.
TEST_F(PaymentsUpgradeTest, CopyOfMisroutedEntriesHidesNoOldJournal) {
  start_on_history({});
  append_transfer(make_transfer(1, 0, 2, 100), 2);
  const std::string backup_path = back_up_journal(*shards[2]);
  get_options(*shards[0]).force_primary = accepts_journals = true;
  for (crpc::testing::Node* shard : shards) shard->restart();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  ASSERT_TRUE(try_transfer(make_transfer(2, 5, 8, 700)));
  gateway->crash();
  std::filesystem::remove_all(get_receipt_directory());
  get_options(*shards[0]).force_primary = false;
  shards[0]->restart();
  restore_journal(*shards[2], backup_path);
  shards[2]->start();
  gateway->start();
  simulation.run_for(5s);
  EXPECT_FALSE(try_transfer(make_transfer(3, 5, 0, 700)));
}

// A repeated copy from the restored shard 0 would remove the only difference between shards 1 and 2.
TEST_F(PaymentsUpgradeTest, RestoredSourceOfMisroutedEntriesHidesNoOldJournal) {
  start_on_history({});
  append_transfer(make_transfer(1, 4, 2, 100), 2);
  const std::string source_backup_path = back_up_journal(*shards[0]);
  const std::string owner_backup_path = back_up_journal(*shards[2]);
  get_options(*shards[0]).force_primary = accepts_journals = true;
  for (crpc::testing::Node* shard : shards) shard->restart();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  ASSERT_TRUE(try_transfer(make_transfer(2, 5, 8, 700)));
  gateway->crash();
  std::filesystem::remove_all(get_receipt_directory());
  restore_journal(*shards[0], source_backup_path);
  restore_journal(*shards[2], owner_backup_path);
  shards[0]->start();
  shards[2]->start();
  gateway->start();
  simulation.run_for(5s);
  const bool is_confirmed = try_transfer(make_transfer(3, 5, 0, 700));
  EXPECT_FALSE(is_confirmed);
}

// Transfer 1 is pending in the restored journal of shard 0, but the comparison of shards 1 and 2 needs it.
TEST_F(PaymentsUpgradeTest, MisroutedPendingDebitHidesNoLostCredit) {
  start_on_history({});
  append_step(0, JournalEntry::DEBIT, make_transfer(1, 4, 5, 100));
  const std::string source_backup_path = back_up_journal(*shards[0]);
  const std::string owner_backup_path = back_up_journal(*shards[2]);
  get_options(*shards[0]).force_primary = accepts_journals = true;
  for (crpc::testing::Node* shard : shards) shard->restart();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  ASSERT_TRUE(try_transfer(make_transfer(1, 4, 5, 100)));
  ASSERT_TRUE(try_transfer(make_transfer(2, 2, 8, 700)));
  simulation.run_for(2s);
  gateway->crash();
  std::filesystem::remove_all(get_receipt_directory());
  restore_journal(*shards[0], source_backup_path);
  restore_journal(*shards[2], owner_backup_path);
  shards[0]->start();
  shards[2]->start();
  gateway->start();
  simulation.run_for(5s);
  EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 700)));
}

TEST_F(KnownIssuePaymentsUpgradeTest, TwoDebitsWithOneKeyBlockNoUpgrade) {
  start_on_history({make_transfer(1, 5, 6, 100)});
  append_transfer(make_transfer(1, 5, 7, 200), 2);
  ::testing::internal::CaptureStderr();
  restart_deployment(/*is_forced=*/true);
  const bool is_confirmed = try_transfer(make_transfer(9, 0, 2, 5));
  EXPECT_THAT(::testing::internal::GetCapturedStderr(),
              ::testing::HasSubstr("account 5 has two different debits"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_confirmed) << "a blocked upgrade", "a blocked upgrade");
}

TEST_F(PaymentsUpgradeTest, OwnerOfMisroutedEntriesRecoversOnANewJournal) {
  start_on_history({});
  append_transfer(make_transfer(1, 2, 5, 700), 2);
  restart_deployment(/*is_forced=*/true);
  ASSERT_TRUE(wait_for_comparison());
  gateway->crash();
  std::filesystem::remove_all(get_receipt_directory());
  shards[2]->crash();
  std::filesystem::remove(get_options(*shards[2]).journal_path);
  get_options(*shards[2]).shard_count = 0;
  restart_deployment(/*is_forced=*/true);
  simulation.run_for(5s);
  EXPECT_TRUE(try_transfer(make_transfer(2, 5, 0, 10)));
}

TEST_F(KnownIssuePaymentsUpgradeTest, SameWrongShardCountInBothPlacesIsDetected) {
  const TransferRequest transfer = make_transfer(1, 2, 5, 900);
  start_on_history({transfer});
  set_shard_count(2);
  gateway->start();
  const bool is_confirmed = try_transfer(transfer);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed) << "a second debit", "a second debit");
}

}  // namespace
}  // namespace payments
