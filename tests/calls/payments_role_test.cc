// Wrong flags, and old, copied or empty journals.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <csignal>

#include "calls/payments_deployment.h"

namespace payments {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

void run_with_failing_writes(const std::function<void()>& operation) {
  rlimit original_limit{};
  EXPECT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  EXPECT_EQ(setrlimit(RLIMIT_FSIZE, &zero_limit), 0);
  operation();
  EXPECT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
}

class PaymentsRoleTest : public ::testing::Test, public Deployment {
 protected:
  PaymentsRoleTest() : Deployment(1, true) { EXPECT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok()); }

  void restart_without_standby() {
    get_options(primary).standby.reset();
    primary.restart();
  }

  /// The standby is cut off, and stays so, while the primary confirms a transfer.
  void continue_without_standby() {
    simulation.partition_nodes(primary, standby);
    restart_without_standby();
    EXPECT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  }

  void fail_over() {
    EXPECT_TRUE(promote_standby(standby, get_latest_receipt(0)).is_ok());
    EXPECT_TRUE(move_shard(0, standby).is_ok());
  }

  /// After a failover and a failback, the standby starts on a backup from between the two.
  void restart_cut_off_standby_on_its_own_promotion() {
    fail_over();
    const std::string backup_path = back_up_journal(standby);
    lose_disk(primary);
    pair_shards(standby, primary);
    ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
    ASSERT_TRUE(promote_standby(primary).is_ok());
    ASSERT_TRUE(move_shard(0, primary).is_ok());

    restore_journal(standby, backup_path);
    simulation.partition_nodes(primary, standby);
    pair_shards(primary, standby);
    simulation.run_for(3s);
  }

  /// The primary stays paused during two promotions. Its standby ends up crashed, with its original flags and
  /// an empty journal. Returns the new primary.
  crpc::testing::Node& fail_over_twice() {
    primary.pause();
    fail_over();
    crpc::testing::Node& third = add_shard(0);
    pair_shards(standby, third);
    EXPECT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
    lose_disk(standby);
    EXPECT_TRUE(promote_standby(third, get_latest_receipt(0)).is_ok());
    EXPECT_TRUE(move_shard(0, third).is_ok());
    get_options(standby).standby.reset();
    get_options(standby).primary = primary.get_address();
    return third;
  }

  /// Returns whether the first primary confirms an overdraft for a gateway that has lost its receipts.
  bool try_overdraft_on_old_primary() {
    lose_gateway_disk();
    return try_overdraft(primary);
  }

  /// Returns whether `shard` confirms an overdraft for a gateway that restarts with its address.
  bool try_overdraft(const crpc::testing::Node& shard) {
    shard_addresses[0] = shard.get_address();
    gateway->restart();
    return try_transfer(make_transfer(3, 0, 1, 700));
  }

  crpc::TypedResult<Receipt> promote_with_failing_write(const Receipt& receipt) {
    crpc::TypedResult<Receipt> result;
    run_with_failing_writes([&] { result = promote_standby(standby, receipt); });
    return result;
  }

  crpc::testing::Node& primary = *shards[0];
  crpc::testing::Node& standby = *standbys[0];
};

TEST_F(PaymentsRoleTest, StandbyWithADeletedJournalIsNotPromoted) {
  const Receipt receipt = read_first_receipt(standby);
  std::filesystem::remove(get_options(standby).journal_path);
  continue_without_standby();
  primary.crash();
  EXPECT_THAT(promote_standby(standby, receipt).error_message, HasSubstr("cannot find the journal"));
  EXPECT_EQ(read_own_total(standby).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsRoleTest, PrimaryKeepsItsFormerStandbyFromBeingPromoted) {
  continue_without_standby();
  simulation.heal_partitions();
  simulation.run_for(3s);
  primary.crash();
  EXPECT_THAT(promote_standby(standby).error_message, HasSubstr("continued without it"));

  pair_shards(primary, standby);
  simulation.run_for(3s);
  primary.crash();
  fail_over();
  EXPECT_EQ(read_balances(), (Balances{-800, 800, 0}));
}

using KnownIssuePaymentsRoleTest = PaymentsRoleTest;

TEST_F(KnownIssuePaymentsRoleTest, ReceiptOfAnotherDeploymentBlocksNoLaterPromotion) {
  primary.crash();
  // Another journal's receipt is what `promote` gets from the gateway of another deployment.
  ASSERT_FALSE(promote_standby(standby, get_latest_receipt(1)).is_ok());
  const bool is_promoted = promote_standby(standby, get_latest_receipt(0)).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promoted) << "a refused promotion", "a refused promotion");
}

TEST_F(PaymentsRoleTest, PrimaryKeepsAReplacedStandbyFromBeingPromoted) {
  pair_shards(primary, add_shard(0));
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  primary.crash();
  EXPECT_THAT(promote_standby(standby).error_message, HasSubstr("continued without it"));
}

TEST_F(PaymentsRoleTest, GatewayKeepsAFormerStandbyFromBeingPromoted) {
  continue_without_standby();
  primary.crash();
  EXPECT_THAT(promote_standby(standby, get_latest_receipt(0)).error_message,
              HasSubstr("continued without it"));
}

TEST_F(PaymentsRoleTest, RequestWithoutAReceiptPromotesNoStandby) {
  continue_without_standby();
  primary.crash();
  EXPECT_THAT(promote_standby(standby, Receipt()).error_message, HasSubstr("has no receipt"));
  EXPECT_EQ(read_own_total(standby).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsRoleTest, PrimaryThatDropsItsStandbyDuringAPromotionConfirmsNothing) {
  const Receipt receipt = get_latest_receipt(0);
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 5)));
  simulation.partition_nodes(primary, standby);
  restart_without_standby();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  EXPECT_FALSE(read_own_total(primary).is_ok());
  ASSERT_TRUE(promote_standby(standby, receipt).is_ok());
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  ASSERT_TRUE(move_shard(0, standby).is_ok());
  simulation.run_for(3s);
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 700)));
  EXPECT_EQ(read_balances(), (Balances{-805, 805, 0}));
}

enum class AfterPromotion : std::uint8_t { kStayPending, kFinish, kRestartGateway };

/// Promotes a dropped standby at each time up to the gateway's first receipt of the drop, so that some
/// promotions begin while the primary's first answers are in flight.
void check_answers_in_flight(AfterPromotion next_step) {
  for (auto delay = 0ms; !::testing::Test::HasFailure(); delay += 20ms) {
    SCOPED_TRACE(delay.count());
    ASSERT_LT(delay, 5s);
    Deployment deployment(1, true);
    crpc::testing::Simulation& simulation = deployment.simulation;
    crpc::testing::Node& primary = *deployment.shards[0];
    const crpc::testing::Node& standby = *deployment.standbys[0];
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    simulation.partition_nodes(primary, standby);
    simulation.partition_nodes(primary, *deployment.gateway);
    deployment.get_options(primary).standby.reset();
    primary.restart();
    simulation.run_for(3s);
    const auto result = deployment.submit_transfer(make_transfer(2, 0, 1, 700));
    simulation.run_for(10ms);
    simulation.heal_partitions();
    simulation.partition_nodes(primary, standby);
    simulation.set_link(primary, *deployment.gateway, {.latency = 50ms});
    // The old primary's answer must arrive before the new one's.
    simulation.set_link(standby, *deployment.gateway, {.latency = 50ms});
    simulation.run_for(delay);
    const Receipt receipt = deployment.get_latest_receipt(0);
    if (const auto promotion = deployment.promote_standby(standby, receipt); !promotion.is_ok()) {
      EXPECT_THAT(promotion.error_message, HasSubstr("continued without it"));
      EXPECT_GT(delay, 50ms);
      return;
    }
    if (next_step == AfterPromotion::kFinish) {
      ASSERT_TRUE(deployment.move_shard(0, standby).is_ok());
      Promotion promotion;
      promotion.set_promotion_id(receipt.promotion_id());
      const GatewayClient gateway(deployment.open_operator_session(*deployment.gateway));
      ASSERT_TRUE(gateway.finish_promotion_blocking(promotion).is_ok());
      simulation.run_for(3s);
      EXPECT_EQ(deployment.read_balances(), (Deployment::Balances{-800, 800, 0}));
      continue;
    }
    if (next_step == AfterPromotion::kRestartGateway) deployment.gateway->restart();
    simulation.run_for(3s);
    EXPECT_FALSE(result->has_value());
    EXPECT_FALSE(deployment.read_own_total(primary).is_ok());
    EXPECT_EQ(deployment.read_total(1).get_response().amount(), 100);
  }
}

TEST(PaymentsPromotionTest, AnswerThatArrivesAfterAPromotionBeganConfirmsNothing) {
  check_answers_in_flight(AfterPromotion::kStayPending);
}

TEST(PaymentsPromotionTest, AnswerThatArrivesAfterAPromotionFinishedConfirmsNothing) {
  check_answers_in_flight(AfterPromotion::kFinish);
}

TEST(PaymentsPromotionTest, DropThatNoGatewayHasSeenServesNoRestartedGateway) {
  check_answers_in_flight(AfterPromotion::kRestartGateway);
}

TEST_F(PaymentsRoleTest, RestartedGatewayRevokesAPendingPromotion) {
  const std::string token = fetch_promotion_token(standby);
  Receipt receipt = get_latest_receipt(0);
  receipt.set_promotion_token(token);
  gateway->restart();
  simulation.run_for(1s);
  continue_without_standby();
  EXPECT_THAT(promote_standby(standby, receipt).error_message, HasSubstr("was revoked"));
}

TEST_F(PaymentsRoleTest, AbandonedPromotionIsRevokedAndBlocksNoPrimary) {
  const std::string token = fetch_promotion_token(standby);
  Receipt receipt = get_latest_receipt(0);
  receipt.set_promotion_token(token);
  simulation.run_for(12s);
  continue_without_standby();
  EXPECT_THAT(promote_standby(standby, receipt).error_message, HasSubstr("was revoked"));
}

TEST_F(PaymentsRoleTest, AbandonedRepeatOfAPromotionBlocksNoNewStandby) {
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());
  ASSERT_TRUE(request_latest_receipt(0).is_ok());
  pair_shards(standby, add_shard(0));
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 5)));
}

TEST_F(PaymentsRoleTest, FrontendCannotFinishAPromotion) {
  EXPECT_EQ(GatewayClient(frontend->open_session(*gateway, crpc::kUnnamedSession))
                .finish_promotion_blocking({})
                .status,
            crpc::Status::kPermissionDenied);
}

TEST_F(PaymentsRoleTest, FailedWriteOfAPromotionHasAnUnknownOutcome) {
  const Receipt receipt = get_latest_receipt(0);
  const auto result = promote_with_failing_write(receipt);
  EXPECT_EQ(result.execution, crpc::Execution::kUnknown);
  EXPECT_FALSE(read_own_total(primary).is_ok());
}

TEST_F(PaymentsRoleTest, FailedWriteOfAPromotionIsNotRevoked) {
  ASSERT_EQ(promote_with_failing_write(get_latest_receipt(0)).execution, crpc::Execution::kUnknown);
  primary.restart();
  simulation.run_for(15s);
  standby.crash();
  restart_without_standby();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 700)));
}

TEST_F(PaymentsRoleTest, FailedWriteOfAPromotionLetsNoPrimaryServeARestartedGateway) {
  ASSERT_EQ(promote_with_failing_write(get_latest_receipt(0)).execution, crpc::Execution::kUnknown);
  gateway->restart();
  restart_without_standby();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 700)));
}

TEST_F(PaymentsRoleTest, PromotionWithAReceiptFromBeforeTheEpochBlocksADrop) {
  simulation.partition_nodes(primary, *gateway);
  get_options(primary).force_primary = true;
  primary.restart();
  simulation.run_for(3s);
  const Receipt receipt = get_latest_receipt(0);
  simulation.heal_partitions();
  simulation.partition_nodes(primary, standby);
  get_options(primary).force_primary = false;
  restart_without_standby();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 700)));
  EXPECT_TRUE(promote_standby(standby, receipt).is_ok());
}

TEST_F(PaymentsRoleTest, ReaddedStandbyRevokesAnAbandonedPromotion) {
  ASSERT_TRUE(request_latest_receipt(0).is_ok());
  restart_without_standby();
  get_options(primary).standby = standby.get_address();
  primary.restart();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 5)));
  simulation.run_for(9s);
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 5)));
}

TEST_F(PaymentsRoleTest, OtherStandbyRevokesNoPromotion) {
  const Receipt receipt = get_latest_receipt(0);
  simulation.partition_nodes(primary, standby);
  pair_shards(primary, add_shard(0));
  simulation.run_for(15s);
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 5)));
  EXPECT_TRUE(promote_standby(standby, receipt).is_ok());
}

TEST_F(PaymentsRoleTest, PromotionTimeoutIncludesTheDowntimeOfThePrimary) {
  primary.crash();
  const std::string token = fetch_promotion_token(standby);
  Receipt receipt = get_latest_receipt(0);
  receipt.set_promotion_token(token);
  simulation.run_for(9s);
  primary.start();
  simulation.run_for(3s);
  EXPECT_THAT(promote_standby(standby, receipt).error_message, HasSubstr("was revoked"));
}

TEST_F(PaymentsRoleTest, PrimaryAnswersNoReadBeforeTheGatewayHasAReceiptOfTheDrop) {
  simulation.set_link(primary, *gateway, {.latency = 50ms});
  restart_without_standby();
  auto total = read_own_total(primary);
  for (int attempt_count = 0; attempt_count < 1000 && !total.is_ok(); ++attempt_count) {
    simulation.run_for(5ms);
    total = read_own_total(primary);
  }
  ASSERT_TRUE(total.is_ok());
  EXPECT_EQ(get_latest_receipt(0).entry_count(), total.get_response().entry_count());
}

TEST(PaymentsPromotionTest, GatewayDiscardsTheLateAnswerOfEachTransferStep) {
  // The debit, the credit and the settlement are written to these shards.
  constexpr std::array<std::uint32_t, 3> kShardIndices{0, 1, 0};
  for (std::size_t late_step = 0; late_step < kShardIndices.size(); ++late_step) {
    bool is_answered = false;
    Deployment deployment(1, true);
    crpc::testing::Simulation& simulation = deployment.simulation;
    for (const crpc::testing::Node* shard : deployment.shards)
      simulation.set_link(*shard, *deployment.gateway, {.latency = 50ms});
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    crpc::spawn_task([](crpc::Session session, bool* has_result) -> crpc::Task<> {
      const TransferRequest transfer = make_transfer(2, 0, 1, 5);
      std::ignore = co_await GatewayClient(session).transfer_funds(transfer);
      *has_result = true;
    }(deployment.frontend->open_session(*deployment.gateway, crpc::kUnnamedSession), &is_answered));
    for (std::size_t step = 0; step <= late_step; ++step) {
      const std::string& path = deployment.get_options(*deployment.shards[kShardIndices[step]]).journal_path;
      const std::uintmax_t size_bytes = std::filesystem::file_size(path);
      ASSERT_TRUE(simulation.run_until([&] { return std::filesystem::file_size(path) > size_bytes; }, 1s));
    }
    const Receipt receipt = deployment.get_latest_receipt(kShardIndices[late_step]);
    ASSERT_TRUE(simulation.run_until([&] { return is_answered; }, 1s));
    EXPECT_EQ(deployment.get_latest_receipt(kShardIndices[late_step]).entry_count(), receipt.entry_count())
        << "step " << late_step;
  }
}

TEST_F(PaymentsRoleTest, StandbyOnABackupWithAPromotionCatchesUp) {
  primary.crash();
  fail_over();
  const std::string backup_path = back_up_journal(standby);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());

  crpc::testing::Node& new_standby = add_shard(0);
  restore_journal(new_standby, backup_path);
  for (const crpc::testing::Node* named_primary : {&primary, &standby}) {
    get_options(new_standby).primary = named_primary->get_address();
    new_standby.restart();
    simulation.run_for(3s);
    EXPECT_EQ(read_own_total(new_standby).status, crpc::Status::kRedirected);
  }
  pair_shards(standby, new_standby);
  EXPECT_EQ(run_transfer(make_transfer(3, 0, 1, 700)).error_code, INSUFFICIENT_FUNDS);
  standby.crash();
  ASSERT_TRUE(promote_standby(new_standby, get_latest_receipt(0)).is_ok());
  EXPECT_EQ(read_own_total(new_standby).get_response().amount(), -800);
}

TEST_F(PaymentsRoleTest, BackupWithItsOwnOlderPromotionBecomesAStandby) {
  fail_over();
  const std::string backup_path = back_up_journal(standby);
  lose_disk(primary);
  pair_shards(standby, primary);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  ASSERT_TRUE(promote_standby(primary).is_ok());

  restore_journal(standby, backup_path);
  pair_shards(primary, standby);
  EXPECT_FALSE(read_own_total(standby).is_ok());
  EXPECT_TRUE(run_transfer(make_transfer(3, 0, 1, 5)).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-805, 805, 0}));
}

TEST_F(PaymentsRoleTest, BackupWithItsOwnOlderPromotionAnswersNoReadWhileCutOff) {
  restart_cut_off_standby_on_its_own_promotion();
  EXPECT_THAT(read_own_total(standby).error_message, HasSubstr("may be an old backup's"));
}

TEST_F(PaymentsRoleTest, PromotedStandbyThatRestartsAnswersReadsOnceTheGatewayHasCalled) {
  primary.crash();
  fail_over();
  standby.restart();
  simulation.run_for(5s);
  EXPECT_EQ(read_own_total(standby).get_response().amount(), -100);
}

TEST_F(PaymentsRoleTest, PromotedStandbyStaysThePrimaryWhenStandbyOfResolvesToAnotherAddress) {
  primary.crash();
  fail_over();
  crpc::testing::Node& replacement = add_shard(0);
  replacement.crash();
  get_options(standby).primary = replacement.get_address();
  standby.restart();
  simulation.run_for(3s);
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 5)));
  EXPECT_EQ(read_own_total(standby).get_response().amount(), -105);
}

TEST_F(PaymentsRoleTest, BackupWithItsOwnOlderPromotionBecomesTheStandbyOfAThirdProcess) {
  primary.crash();
  fail_over();
  const std::string backup_path = back_up_journal(standby);
  crpc::testing::Node& third = add_shard(0);
  pair_shards(standby, third);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  ASSERT_TRUE(promote_standby(third, get_latest_receipt(0)).is_ok());
  ASSERT_TRUE(move_shard(0, third).is_ok());

  restore_journal(standby, backup_path);
  pair_shards(third, standby);
  std::ignore = read_own_total(third);  // Finds the connection reset.
  EXPECT_FALSE(read_own_total(standby).is_ok());
  EXPECT_TRUE(run_transfer(make_transfer(3, 0, 1, 5)).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-805, 805, 0}));
}

TEST_F(PaymentsRoleTest, EmptyProcessThatWasNeverPromotedDeposesNoPrimary) {
  lose_disk(standby);
  get_options(standby).primary.reset();
  standby.start();
  gateway->restart();
  EXPECT_FALSE(try_transfer(make_transfer(1, 0, 2, 500)));
  EXPECT_EQ(read_own_total(primary).status, crpc::Status::kUnavailable);
  EXPECT_EQ(read_own_total(standby).status, crpc::Status::kUnavailable);

  get_options(standby).primary = primary.get_address();
  standby.restart();
  EXPECT_EQ(run_transfer(make_transfer(1, 0, 2, 500)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(read_balances(), (Balances{-100, 100, 0}));
}

TEST_F(PaymentsRoleTest, RolesAreExchangedWhileTheOldPrimaryRuns) {
  fail_over();
  get_options(standby).primary.reset();
  get_options(standby).standby = primary.get_address();
  standby.restart();
  simulation.run_for(3s);
  lose_disk(primary);
  get_options(primary).standby.reset();
  get_options(primary).primary = standby.get_address();
  primary.start();
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 5)));
}

TEST_F(PaymentsRoleTest, DeposedPrimaryAnswersNoRead) {
  simulation.partition_nodes(primary, standby);
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());
  EXPECT_EQ(read_own_total(primary).status, crpc::Status::kUnavailable);
}

TEST_F(PaymentsRoleTest, DeposedPrimaryStaysDeposedWithoutItsFlag) {
  primary.crash();
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());
  simulation.set_default_link({.latency = 10ms});
  restart_without_standby();
  EXPECT_FALSE(read_own_total(primary).is_ok());
  simulation.run_for(3s);
  standby.crash();
  primary.restart();
  simulation.run_for(3s);
  EXPECT_EQ(read_own_total(primary).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsRoleTest, StandbyTakesOnlyTheJournalOfItsOwnPrimary) {
  primary.crash();
  fail_over();
  crpc::testing::Node& third = add_shard(0);
  pair_shards(standby, third);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  lose_disk(standby);
  ASSERT_TRUE(promote_standby(third, get_latest_receipt(0)).is_ok());
  ASSERT_TRUE(move_shard(0, third).is_ok());

  get_options(standby).standby.reset();
  get_options(standby).primary = third.get_address();
  standby.start();
  primary.start();
  simulation.run_for(3s);
  EXPECT_EQ(std::filesystem::file_size(get_options(standby).journal_path), 0);
  EXPECT_FALSE(read_own_total(primary).is_ok());
  pair_shards(third, standby);
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 5)));
  EXPECT_EQ(read_balances(), (Balances{-805, 805, 0}));
}

TEST_F(PaymentsRoleTest, StandbyOfADeposedPrimaryIsNotPromoted) {
  fail_over();
  crpc::testing::Node& third = add_shard(0);
  pair_shards(primary, third);
  simulation.run_for(3s);
  EXPECT_THAT(promote_standby(third).error_message, HasSubstr("was deposed"));
}

TEST_F(PaymentsRoleTest, ForcedPromotionDoesNotOverrideStandbyOf) {
  primary.crash();
  get_options(standby).primary.reset();
  get_options(standby).force_primary = true;
  standby.restart();
  ASSERT_TRUE(move_shard(0, standby).is_ok());
  simulation.run_for(3s);
  ASSERT_TRUE(read_own_total(standby).is_ok());
  get_options(standby).force_primary = false;
  get_options(standby).primary = primary.get_address();
  standby.restart();
  simulation.run_for(3s);
  EXPECT_EQ(read_own_total(standby).status, crpc::Status::kRedirected);
}

TEST_F(PaymentsRoleTest, RoleEntriesHideNoLostEntry) {
  const std::string backup_path = back_up_journal(primary);
  ASSERT_TRUE(run_transfer(make_transfer(2, 1, 0, 700)).is_ok());
  lose_disk(standby);
  restore_journal(primary, backup_path);
  restart_without_standby();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 5)));
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("lacks confirmed entries"));
}

TEST_F(PaymentsRoleTest, RestartedGatewayAllowsNoPromotion) {
  continue_without_standby();
  primary.crash();
  gateway->restart();
  simulation.run_for(3s);
  EXPECT_THAT(request_latest_receipt(0).error_message, HasSubstr("has not answered"));
}

TEST_F(PaymentsRoleTest, OldPrimaryWithoutItsFlagRefusesARestartedGateway) {
  primary.crash();
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  standby.crash();
  shard_addresses[0] = primary.get_address();
  lose_gateway_disk();
  gateway->start();
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_without_standby();
    EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
    EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("may have been promoted"));
  }
  get_options(primary).force_primary = true;
  primary.restart();
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 700)));
}

TEST_F(PaymentsRoleTest, PrimaryThatContinuedAloneServesARestartedGateway) {
  continue_without_standby();
  gateway->restart();
  primary.restart();
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 5)));
}

TEST_F(PaymentsRoleTest, FormerStandbyWithEntriesThatThePrimaryLacksStopsIt) {
  const std::string backup_path = back_up_journal(primary);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  lose_gateway_disk();
  restore_journal(primary, backup_path);
  gateway->start();
  // The role entries make the restored journal shorter than the standby's, then as long, then longer.
  for (int start_count = 0; start_count < 3; ++start_count) {
    if (start_count == 0) {
      restart_without_standby();
    } else {
      pair_shards(primary, add_shard(0));
    }
    EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700))) << start_count;
    EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("the journal lacks"));
  }
  get_options(primary).force_primary = true;
  primary.restart();
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 700)));
}

TEST_F(PaymentsRoleTest, FormerStandbyWithoutNewerEntriesLetsThePrimaryServe) {
  gateway->crash();
  restart_without_standby();
  gateway->start();
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 1, 700)));
}

TEST_F(PaymentsRoleTest, PromotedStandbyOnAnOldBackupYieldsToNoStandby) {
  fail_over();
  const std::string backup_path = back_up_journal(standby);
  lose_disk(primary);
  pair_shards(standby, primary);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  lose_gateway_disk();
  restore_journal(standby, backup_path);
  get_options(standby).standby.reset();
  get_options(standby).primary = primary.get_address();
  standby.start();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  EXPECT_THAT(read_own_total(standby).error_message, HasSubstr("the journal lacks"));
}

TEST_F(PaymentsRoleTest, DeposedPrimaryAnswersNoReadThroughTheStandbyOfAnother) {
  primary.pause();
  fail_over();
  crpc::testing::Node& third = add_shard(0);
  pair_shards(standby, third);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  ASSERT_TRUE(promote_standby(third, get_latest_receipt(0)).is_ok());
  ASSERT_TRUE(move_shard(0, third).is_ok());
  lose_disk(standby);
  pair_shards(third, standby);
  ASSERT_TRUE(run_transfer(make_transfer(3, 0, 1, 5)).is_ok());

  // Some of the reads are admitted before the old primary learns of the broken stream and the higher epoch.
  simulation.run_for(3s);
  simulation.set_link(primary, standby, {.latency = 10ms});
  primary.resume();
  std::vector<crpc::Task<bool>> reads;
  reads.reserve(40);
  for (int index = 0; index < 40; ++index) {
    reads.push_back([](crpc::Session session, crpc::Duration delay) -> crpc::Task<bool> {
      std::ignore = co_await crpc::sleep_for(session, delay);
      const auto total = co_await ShardClient(session).get_total({});
      co_return total.is_ok();
    }(open_operator_session(primary), index * 1ms));
  }
  EXPECT_THAT(crpc::sync_wait(crpc::when_all(std::move(reads))), ::testing::Each(false));
}

TEST_F(PaymentsRoleTest, PrimaryOnAnOldJournalAnswersNoReadThroughAnEmptyStandby) {
  const std::string backup_path = back_up_journal(primary);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  simulation.partition_nodes(*gateway, primary);
  lose_disk(standby);
  restore_journal(primary, backup_path);
  pair_shards(primary, standby);
  simulation.run_for(3s);
  EXPECT_THAT(read_own_total(primary).error_message,
              HasSubstr("no gateway has called since the shard started"));
}

TEST_F(PaymentsRoleTest, OldPrimaryThatNamesNoPeerIsDeposedByItsSuccessor) {
  lose_disk(primary);
  fail_over();
  restart_without_standby();
  simulation.run_for(3s);
  standby.crash();
  primary.restart();
  shard_addresses[0] = primary.get_address();
  lose_gateway_disk();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 1000)));
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("was deposed"));
}

TEST_F(PaymentsRoleTest, PrimaryThatNamesNoPeerIsStoppedByItsLongerStandby) {
  lose_gateway_disk();
  lose_disk(primary);
  restart_without_standby();
  simulation.run_for(3s);
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 1000)));
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("lacks confirmed entries"));
}

TEST_F(PaymentsRoleTest, StandbyRejectsAPrimaryWithALowerEpochThanACaller) {
  fail_over_twice();
  standby.start();
  simulation.run_for(3s);
  primary.resume();
  simulation.run_for(3s);
  EXPECT_EQ(std::filesystem::file_size(get_options(standby).journal_path), 0);
  EXPECT_FALSE(read_own_total(primary).is_ok());
  EXPECT_FALSE(try_overdraft_on_old_primary());
}

TEST_F(PaymentsRoleTest, CallerWithAHigherEpochEndsAnOpenJournalStream) {
  simulation.partition_nodes(fail_over_twice(), standby);
  standby.start();
  primary.resume();
  simulation.run_for(3s);
  ASSERT_GT(std::filesystem::file_size(get_options(standby).journal_path), 0);
  simulation.heal_partitions();
  simulation.run_for(3s);
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("the standby is unavailable"));
  EXPECT_FALSE(try_overdraft_on_old_primary());
  EXPECT_FALSE(promote_standby(standby).is_ok());
}

TEST_F(PaymentsRoleTest, EmptyStandbyWaitsForTheCallOfANewerPrimary) {
  const crpc::testing::Node& third = fail_over_twice();
  primary.resume();
  simulation.run_for(3s);
  // As if `third` had called just before the start.
  simulation.partition_nodes(third, standby);
  simulation.schedule_task(200ms, [this] { simulation.heal_partitions(); });
  standby.start();
  EXPECT_FALSE(try_overdraft_on_old_primary());
}

TEST_F(PaymentsRoleTest, EmptyStandbyThatIsCutOffFromTheNewPrimaryRejectsTheOldOne) {
  simulation.partition_nodes(fail_over_twice(), standby);
  standby.start();
  primary.resume();
  simulation.run_for(3s);
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("may have lost its promotion"));
  EXPECT_FALSE(try_overdraft(primary));
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("lacks confirmed entries"));
}

TEST_F(PaymentsRoleTest, HeartbeatFromBeforeARestartOfTheStandbyAllowsNoRead) {
  const std::string backup_path = back_up_journal(standby);
  simulation.run_for(300ms);
  simulation.set_link(*gateway, primary, {.latency = 5s});
  simulation.run_for(150ms);
  simulation.partition_nodes(*gateway, primary);
  simulation.partition_nodes(primary, standby);
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());

  gateway->crash();
  restore_journal(standby, backup_path);
  standby.start();
  simulation.heal_partitions();
  simulation.run_for(6s);
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("may have lost its promotion"));
}

TEST_F(PaymentsRoleTest, RepeatedPromotionFromBeforeARestartAllowsNoRead) {
  primary.crash();
  fail_over();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(standby);
  const std::string token = fetch_promotion_token(standby);
  Receipt receipt = get_latest_receipt(0);
  receipt.set_promotion_token(token);
  ASSERT_TRUE(run_transfer(make_transfer(3, 0, 1, 700)).is_ok());

  gateway->crash();
  restore_journal(standby, backup_path);
  standby.start();
  simulation.run_for(3s);
  EXPECT_TRUE(promote_standby(standby, receipt).is_ok());
  EXPECT_THAT(read_own_total(standby).error_message, HasSubstr("no gateway has called"));
}

TEST_F(PaymentsRoleTest, PrimaryAnswersReadsAfterARestartOfItsStandby) {
  standby.restart();
  simulation.run_for(3s);
  gateway->crash();
  EXPECT_EQ(read_own_total(primary).get_response().amount(), -100);
}

TEST_F(PaymentsRoleTest, BackupWithItsOwnOlderPromotionRefusesAGatewayWithItsOldAddress) {
  restart_cut_off_standby_on_its_own_promotion();
  EXPECT_FALSE(try_overdraft(standby));
}

using KnownIssuePaymentsRoleTest = PaymentsRoleTest;

TEST_F(PaymentsRoleTest, GatewayWithoutReceiptsDetectsAnOldPrimary) {
  simulation.partition_nodes(fail_over_twice(), standby);
  standby.start();
  primary.resume();
  simulation.run_for(3s);
  lose_gateway_disk(/*passes_flag=*/false);
  EXPECT_FALSE(try_overdraft(primary));
}

TEST_F(KnownIssuePaymentsRoleTest, SecondGatewayKeepsAFormerStandbyFromBeingPromoted) {
  // What a second gateway still holds if it is cut off from the primary from now on.
  const Total total = read_own_total(primary).get_response();
  Receipt stale_receipt;
  stale_receipt.set_entry_count(total.entry_count());
  stale_receipt.set_checksum(total.checksum());
  ASSERT_GT(stale_receipt.entry_count(), 0);
  continue_without_standby();
  primary.crash();
  const bool is_promoted = promote_standby(standby, stale_receipt).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_promoted) << "lacks a confirmed debit", "lacks a confirmed debit");
}

TEST_F(PaymentsRoleTest, GatewayWithoutReceiptsDetectsAnOldPromotion) {
  restart_cut_off_standby_on_its_own_promotion();
  lose_gateway_disk(/*passes_flag=*/false);
  EXPECT_FALSE(try_overdraft(standby));
}

TEST_F(PaymentsRoleTest, GatewayThatAcceptsJournalsDetectsAnOldPrimary) {
  simulation.partition_nodes(fail_over_twice(), standby);
  standby.start();
  primary.resume();
  simulation.run_for(3s);
  replace_gateway();
  const bool is_confirmed = try_overdraft(primary);
  EXPECT_FALSE(is_confirmed);
}

TEST_F(PaymentsRoleTest, GatewayThatAcceptsJournalsDetectsAnOldPromotion) {
  restart_cut_off_standby_on_its_own_promotion();
  replace_gateway();
  const bool is_confirmed = try_overdraft(standby);
  EXPECT_FALSE(is_confirmed);
}

TEST_F(PaymentsRoleTest, RepeatedPromotionBlocksNoDropOfTheNextStandby) {
  ASSERT_TRUE(request_latest_receipt(0).is_ok());  // The request of a `promote` that is then killed.
  primary.crash();
  const Receipt receipt = get_latest_receipt(0);
  ASSERT_TRUE(promote_standby(standby, receipt).is_ok());
  ASSERT_TRUE(move_shard(0, standby).is_ok());
  Promotion promotion;
  promotion.set_promotion_id(receipt.promotion_id());
  ASSERT_TRUE(GatewayClient(open_operator_session(*gateway)).finish_promotion_blocking(promotion).is_ok());

  crpc::testing::Node& next_standby = add_shard(0);
  pair_shards(standby, next_standby);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());
  lose_disk(next_standby);
  get_options(standby).standby.reset();
  standby.restart();
  simulation.run_for(15s);
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 5)));
}

class PaymentsShardTest : public ::testing::Test, public Deployment {
 protected:
  PaymentsShardTest() : Deployment(1) {}
};

TEST_F(PaymentsShardTest, ShardOnAnOldOrEmptyJournalRepeatsNoDebit) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string old_backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  for (const bool is_empty : {false, true}) {
    restore_journal(*shards[0], old_backup_path);
    if (is_empty) lose_disk(*shards[0]);
    shards[0]->start();
    EXPECT_FALSE(try_transfer(make_transfer(2, 0, 2, 5)));
    EXPECT_THAT(read_own_total(*shards[0]).error_message, HasSubstr("lacks confirmed entries"));
  }
}

TEST_F(PaymentsShardTest, ShardOnAnOldJournalReversesNoDecline) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_EQ(run_transfer(make_transfer(2, 0, 1, 5000)).error_code, INSUFFICIENT_FUNDS);
  restore_journal(*shards[0], backup_path);
  shards[0]->start();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 5)));
}

TEST_F(PaymentsShardTest, RestartedShardAnswersNoReadBeforeTheGatewayHasCalled) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  for (crpc::testing::Node* shard : {shards[0], shards[1]}) {
    simulation.partition_nodes(*gateway, *shard);
    shard->restart();
  }
  simulation.run_for(3s);
  EXPECT_THAT(read_total(0).error_message, HasSubstr("no gateway has called"));
  simulation.heal_partitions();
  simulation.run_for(3s);
  EXPECT_THAT(read_total(0).error_message, HasSubstr("lacks confirmed entries"));
  EXPECT_EQ(read_total(1).get_response().amount(), 800);
}

TEST(PaymentsRestoreTest, JournalFromBeforeTheStandbyServesNoRestartedGateway) {
  // The downtime decides how soon after the start the standby's next call arrives.
  for (auto downtime = 0ms; downtime < 40s; downtime += downtime < 3s ? 70ms : 2870ms) {
    Deployment deployment(1);
    crpc::testing::Node& primary = *deployment.shards[0];
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    const std::string backup_path = deployment.back_up_journal(primary);
    deployment.pair_shards(primary, deployment.add_shard(0));
    ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
    deployment.restore_journal(primary, backup_path);
    deployment.get_options(primary).standby.reset();
    deployment.lose_gateway_disk();
    deployment.simulation.run_for(downtime);
    primary.start();
    deployment.gateway->start();
    EXPECT_FALSE(deployment.try_transfer(make_transfer(3, 0, 1, 700))) << downtime.count() << " ms";
    EXPECT_THAT(deployment.read_own_total(primary).error_message, HasSubstr("lacks confirmed entries"));
  }
}

TEST(PaymentsRestoreTest, DistantStandbyCallsWithinTheStartDelay) {
  // The offset decides how soon after the standby's last call the primary restarts.
  for (auto offset = 0ms; offset < 300ms; offset += 10ms) {
    Deployment deployment(1);
    crpc::testing::Node& primary = *deployment.shards[0];
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    const std::string backup_path = deployment.back_up_journal(primary);
    crpc::testing::Node& standby = deployment.add_shard(0);
    deployment.simulation.set_link(primary, standby, {.latency = 50ms});
    deployment.pair_shards(primary, standby);
    ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
    deployment.lose_gateway_disk();
    deployment.simulation.run_for(1s + offset);
    deployment.restore_journal(primary, backup_path);
    deployment.get_options(primary).standby.reset();
    primary.start();
    deployment.gateway->start();
    EXPECT_FALSE(deployment.try_transfer(make_transfer(3, 0, 1, 700))) << offset.count() << " ms";
  }
}

TEST(PaymentsRestoreTest, DistantStandbyCallsWithinTheStartDelayAfterADowntime) {
  // The downtime decides how far the standby's retransmissions have backed off.
  for (auto downtime = 0ms; downtime < 3s; downtime += 50ms) {
    Deployment deployment(1);
    crpc::testing::Node& primary = *deployment.shards[0];
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    const std::string backup_path = deployment.back_up_journal(primary);
    crpc::testing::Node& standby = deployment.add_shard(0);
    deployment.simulation.set_link(standby, primary, {.latency = 50ms});
    deployment.simulation.set_link(primary, standby, {.latency = 50ms});
    deployment.pair_shards(primary, standby);
    ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
    deployment.lose_gateway_disk();
    deployment.simulation.run_for(2s);
    deployment.restore_journal(primary, backup_path);
    deployment.get_options(primary).standby.reset();
    // The partition also drops the ICMP errors.
    deployment.simulation.partition_nodes(primary, standby);
    deployment.simulation.run_for(downtime);
    deployment.simulation.heal_partitions();
    primary.start();
    deployment.gateway->start();
    EXPECT_FALSE(deployment.try_transfer(make_transfer(3, 0, 1, 700))) << downtime.count() << " ms";
  }
}

TEST_F(PaymentsRoleTest, EmptyPrimaryWaitsTheWholeStartDelayForItsStandby) {
  lose_gateway_disk();
  lose_disk(primary);
  simulation.partition_nodes(primary, standby);
  simulation.schedule_task(700ms, [this] { simulation.heal_partitions(); });
  restart_without_standby();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 1000)));
  EXPECT_EQ(std::filesystem::file_size(get_options(primary).journal_path), 0);
}

TEST_F(PaymentsShardTest, RestartedGatewayDetectsAnOldJournal) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  gateway->restart();
  shards[0]->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  EXPECT_THAT(read_own_total(*shards[0]).error_message, HasSubstr("lacks confirmed entries"));
  EXPECT_TRUE(try_transfer(make_transfer(4, 1, 2, 5)));

  // The README's procedure to accept the loss.
  std::filesystem::remove(get_receipt_directory() + "/shard-0");
  get_options(*shards[0]).force_primary = accepts_journals = true;
  gateway->restart();
  shards[0]->restart();
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 700)));
}

TEST_F(PaymentsShardTest, DebitIsNotCreditedUntilItsReceiptIsStored) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  simulation.set_link(*shards[0], *gateway, {.latency = 50ms});
  const std::string& path = get_options(*shards[0]).journal_path;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path);
  const auto result = submit_transfer(make_transfer(2, 0, 1, 700));
  ASSERT_TRUE(simulation.run_until([&] { return std::filesystem::file_size(path) > size_bytes; }, 1s));
  // A credit in this time would fail, and shard 1 would write nothing more.
  run_with_failing_writes([&] { simulation.run_for(2s); });
  EXPECT_FALSE(result->has_value());
  simulation.run_for(2s);
  EXPECT_TRUE(result->has_value() && result->value().is_ok());
  EXPECT_EQ(read_balances(), (Balances{-800, 800, 0}));
}

TEST(PaymentsRestoreTest, RetriedCallWithAnOldReceiptConfirmsNothingAndAllowsNoRead) {
  // The offset decides whether a heartbeat with the latest receipt precedes the retry.
  for (auto offset = 0ms; offset < 150ms; offset += 10ms) {
    SCOPED_TRACE(offset.count());
    Deployment deployment(1);
    crpc::testing::Simulation& simulation = deployment.simulation;
    crpc::testing::Node& shard = *deployment.shards[0];
    ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
    const std::string backup_path = deployment.back_up_journal(shard);
    simulation.set_link(shard, *deployment.gateway, {.latency = 2ms});
    simulation.run_for(1s + offset);
    const std::string& path = deployment.get_options(shard).journal_path;
    const std::uintmax_t size_bytes = std::filesystem::file_size(path);
    const auto has_new_entry = [&] { return std::filesystem::file_size(path) > size_bytes; };
    // Without the credit there is no settlement, which would bring the latest receipt.
    deployment.shards[1]->crash();
    deployment.submit_transfer(make_transfer(2, 0, 1, 700));
    ASSERT_TRUE(simulation.run_until(has_new_entry, 1s));
    simulation.run_for(100us);
    std::filesystem::copy_file(path, path + ".complete");
    // The answer to that debit is in flight, so the next debit has the receipt of the backup.
    std::ignore = deployment.get_server(shard).drain(0s);
    deployment.submit_transfer(make_transfer(3, 0, 2, 700));
    simulation.run_for(1ms);
    deployment.restore_journal(shard, backup_path);
    shard.start();
    std::ignore = deployment.read_own_total(shard);  // Opens the connection.
    std::ignore = simulation.run_until(has_new_entry, 1s);
    EXPECT_FALSE(deployment.read_own_total(shard).is_ok());
    simulation.run_for(2s);
    ASSERT_EQ(deployment.read_total(2).get_response().amount(), 0);

    deployment.restore_journal(shard, path + ".complete");
    shard.start();
    deployment.shards[1]->start();
    simulation.run_for(2s);
    EXPECT_EQ(deployment.read_balances(), (Deployment::Balances{-800, 800, 0}));
  }
}

TEST_F(PaymentsShardTest, LateAnswerIsDiscardedAfterAnotherProcessAnsweredWithTheSameEntryCount) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  crpc::testing::Node& shard = *shards[0];
  crpc::testing::Node& copy = add_shard(0);
  restore_journal(copy, back_up_journal(shard));
  copy.start();
  simulation.run_for(3s);

  const std::string& path = get_options(shard).journal_path;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path);
  simulation.set_link(shard, *gateway, {.latency = 500ms});
  submit_transfer(make_transfer(2, 0, 1, 700));
  ASSERT_TRUE(simulation.run_until([&] { return std::filesystem::file_size(path) > size_bytes; }, 1s));
  frontend->crash();
  ASSERT_TRUE(move_shard(0, copy).is_ok());
  simulation.run_for(3s);
  EXPECT_EQ(read_balances(), (Balances{-100, 100, 0}));
}

/// Sends InitializeShard with `receipt` as a gateway. Without a `process_id`, it is one of an earlier
/// version.
crpc::TypedResult<Receipt> send_heartbeat(Deployment& deployment, const crpc::testing::Node& shard,
                                          const Receipt& receipt) {
  crpc::testing::Node& caller =
      deployment.simulation.add_client({.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}});
  crpc::Metadata metadata;
  metadata.set(kShardCountKey, std::to_string(Deployment::kShardCount));
  metadata.set(kMinEntryCountKey, std::to_string(receipt.entry_count()));
  metadata.set(kChecksumKey, std::to_string(receipt.checksum()));
  if (!receipt.process_id().empty()) metadata.set(kReceiptProcessIdKey, receipt.process_id());
  return ShardClient(caller.open_session(shard)).initialize_shard_blocking({}, {.metadata = metadata});
}

TEST_F(PaymentsShardTest, ReceiptOfAnEarlierProcessAllowsNoReadAfterTheStartDelay) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const Receipt receipt = get_latest_receipt(0);
  gateway->crash();
  shards[0]->restart();
  simulation.run_for(3s);
  ASSERT_TRUE(send_heartbeat(*this, *shards[0], receipt).is_ok());
  EXPECT_THAT(read_total(0).error_message, HasSubstr("no gateway has called"));
}

TEST_F(PaymentsRoleTest, GatewayOfAnEarlierVersionAllowsReadsOnlyWithAReceiptOfTheDrop) {
  gateway->crash();
  Receipt receipt = read_first_receipt(primary);
  restart_without_standby();
  simulation.run_for(3s);
  for (const bool is_readable : {false, true}) {
    const auto result = send_heartbeat(*this, primary, receipt);
    ASSERT_TRUE(result.is_ok()) << result.error_message;
    EXPECT_EQ(read_own_total(primary).is_ok(), is_readable);
    receipt = result.get_response();
    receipt.clear_process_id();
  }
}

TEST_F(PaymentsRoleTest, GatewayOfAnEarlierVersionAllowsReadsAfterARestartOfTheStandby) {
  gateway->crash();
  standby.restart();
  simulation.run_for(3s);
  ASSERT_TRUE(send_heartbeat(*this, primary, read_first_receipt(primary)).is_ok());
  EXPECT_EQ(read_own_total(primary).get_response().amount(), -100);
}

using KnownIssuePaymentsShardTest = PaymentsShardTest;

TEST_F(PaymentsShardTest, GatewayWithoutReceiptsDetectsAnOldJournal) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  lose_gateway_disk(/*passes_flag=*/false);
  shards[0]->start();
  for (int start_count = 0; start_count < 2; ++start_count) {
    gateway->restart();
    EXPECT_THAT(run_transfer(make_transfer(3, 0, 1, 700)).error_message, HasSubstr("--accept-journals"));
  }
}

TEST_F(PaymentsShardTest, GatewayNeedsToAcceptJournalsOnlyOnce) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  replace_gateway();
  gateway->start();
  simulation.run_for(1s);
  accepts_journals = false;
  gateway->restart();
  EXPECT_TRUE(try_transfer(make_transfer(2, 0, 2, 100)));
}

TEST_F(KnownIssuePaymentsShardTest, GatewayWithOldReceiptsDetectsAnOldJournal) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  const std::string backup_directory = get_receipt_directory() + ".backup";
  std::filesystem::copy(get_receipt_directory(), backup_directory);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  lose_gateway_disk(/*passes_flag=*/false);
  std::filesystem::rename(backup_directory, get_receipt_directory());
  gateway->start();
  shards[0]->start();
  const bool is_confirmed = try_transfer(make_transfer(3, 0, 1, 700));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed) << "an overdraft", "an overdraft");
}

TEST_F(PaymentsShardTest, GatewayThatAcceptsJournalsDetectsAnOldJournal) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  replace_gateway();
  gateway->start();
  shards[0]->start();
  const bool is_confirmed = try_transfer(make_transfer(3, 0, 1, 700));
  EXPECT_FALSE(is_confirmed);
}

TEST_F(KnownIssuePaymentsShardTest, GatewayThatAcceptsJournalsDetectsALossWithinOneShard) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 3, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  replace_gateway();
  gateway->start();
  shards[0]->start();
  const bool is_confirmed = try_transfer(make_transfer(3, 0, 1, 700));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed) << "an overdraft", "an overdraft");
}

TEST_F(PaymentsShardTest, GatewayDetectsAJournalThatIsReplacedAfterTheComparison) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 2, 0, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[2]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 2, 0, 700)).is_ok());
  replace_gateway();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  restore_journal(*shards[2], backup_path);
  simulation.run_for(5s);
  shards[2]->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 700)));
  gateway->restart();
  EXPECT_FALSE(try_transfer(make_transfer(3, 2, 0, 700)));
}

TEST_F(PaymentsShardTest, AcceptedLossOfAnInitializedJournalNeedsBothFlags) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  gateway->crash();
  std::filesystem::remove(get_receipt_directory() + "/shard-0");
  accepts_journals = true;
  gateway->start();
  shards[0]->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 5)));
  EXPECT_FALSE(read_total(0).is_ok());
  EXPECT_TRUE(try_transfer(make_transfer(4, 1, 2, 5)));

  for (const bool is_forced : {true, false}) {
    get_options(*shards[0]).force_primary = accepts_journals = is_forced;
    shards[0]->restart();
    gateway->restart();
    EXPECT_TRUE(try_transfer(make_transfer(is_forced ? 3 : 5, 0, 1, 5)));
  }
}

TEST_F(PaymentsShardTest, GatewayThatAcceptsJournalsWaitsForEveryShardAndCompletesPendingTransfers) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  shards[2]->crash();
  ASSERT_FALSE(try_transfer(make_transfer(2, 0, 2, 50)));
  replace_gateway();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 5)));
  shards[2]->start();
  simulation.run_for(5s);
  EXPECT_EQ(read_balances(), (Balances{-150, 100, 50}));
}

TEST_F(PaymentsShardTest, EarlierForcedStartExemptsNoJournalFromTheComparison) {
  get_options(*shards[0]).force_primary = true;
  shards[0]->restart();
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  crpc::testing::Node& successor = add_shard(0);
  restore_journal(successor, back_up_journal(*shards[0]));
  get_options(successor).force_primary = true;
  successor.start();
  shard_addresses[0] = successor.get_address();
  gateway->restart();
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());

  replace_gateway();
  shard_addresses[0] = shards[0]->get_address();
  gateway->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  // A new start with the flag accepts the loss.
  shards[0]->restart();
  EXPECT_TRUE(try_transfer(make_transfer(3, 0, 1, 700)));
}

TEST_F(PaymentsShardTest, AcceptedLossOutlastsAnInterruptedComparison) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 2, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 2, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  replace_gateway();
  get_options(*shards[0]).force_primary = true;
  shards[0]->start();
  gateway->start();
  ASSERT_TRUE(wait_for_comparison());
  shards[1]->crash();
  ASSERT_TRUE(try_transfer(make_transfer(3, 0, 3, 5)));
  gateway->restart();
  shards[1]->start();
  EXPECT_TRUE(try_transfer(make_transfer(4, 2, 0, 5)));
}

TEST_F(PaymentsShardTest, GatewayRestoresDeletedReceipts) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  std::filesystem::remove_all(get_receipt_directory());
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 3, 700)).is_ok());
  simulation.run_for(1s);  // Heartbeats restore the files of the other shards.
  restore_journal(*shards[0], backup_path);
  gateway->restart();
  shards[0]->start();
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 700)));
  EXPECT_THAT(read_own_total(*shards[0]).error_message, HasSubstr("lacks confirmed entries"));
  EXPECT_TRUE(try_transfer(make_transfer(4, 1, 2, 5)));
}

TEST_F(PaymentsShardTest, GatewayRestoresTheDeletedReceiptOfADeadShard) {
  std::uint64_t transfer_id = 1;
  ASSERT_TRUE(run_transfer(make_transfer(transfer_id, 1, 0, 100)).is_ok());
  for (const bool restarts_gateway : {false, true}) {
    shards[1]->crash();
    if (restarts_gateway) gateway->restart();
    std::filesystem::remove_all(get_receipt_directory());
    simulation.run_for(2 * kHeartbeatInterval);
    gateway->restart();
    shards[1]->start();
    ASSERT_TRUE(try_transfer(make_transfer(++transfer_id, 1, 0, 100))) << restarts_gateway;
  }
}

TEST_F(PaymentsShardTest, PrimaryRefusesCallsUntilItsStandbyHasConfirmedTheOldEntries) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  crpc::testing::Node& primary = *shards[0];
  primary.crash();
  {
    Journal journal(get_options(primary).journal_path);
    JournalEntry entry;
    entry.set_step(JournalEntry::DECLINE);
    for (std::uint64_t transfer_id = 2; transfer_id < 5000; ++transfer_id) {
      *entry.mutable_transfer() = make_transfer(transfer_id, 0, 1, 5000);
      journal.append_entry(entry);
    }
  }
  crpc::testing::Node& standby = add_shard(0);
  simulation.set_link(standby, primary, {.latency = 100ms});
  pair_shards(primary, standby);
  const auto has_entries = [&] { return std::filesystem::file_size(get_options(standby).journal_path) > 0; };
  ASSERT_TRUE(simulation.run_until(has_entries, 10s));
  EXPECT_THAT(read_own_total(primary).error_message, HasSubstr("the standby is unavailable"));
  EXPECT_TRUE(run_transfer(make_transfer(5000, 0, 1, 5)).is_ok());
}

TEST_F(PaymentsShardTest, GatewayAcceptsMetadataNearTheSizeLimit) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const GatewayClient client(frontend->open_session(*gateway, crpc::kUnnamedSession));
  for (std::size_t size_bytes = 600; size_bytes <= 1010; size_bytes += 10) {
    crpc::Metadata metadata;
    metadata.set("baggage", std::string(size_bytes, 'x'));
    const auto result =
        client.transfer_funds_blocking(make_transfer(size_bytes, 0, 1, 1), {.metadata = metadata});
    ASSERT_TRUE(result.is_ok()) << size_bytes << ": " << result.error_message;
  }
}

TEST_F(PaymentsShardTest, GatewayForwardsATraceparentAfterLargeMetadata) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  auto traceparent = std::make_shared<std::string>();
  const crpc::testing::Node& shard = simulation.add_service(
      [traceparent](crpc::Server& server, crpc::Client& /*client*/) {
        server.register_method(ShardService::kDebitAccount.id, [traceparent](crpc::ServerCall call) {
          *traceparent = call.get_metadata().find("traceparent").value_or("");
          call.fail("this server only records the metadata");
        });
        return traceparent;
      },
      {.credentials = crpc::ClusterKey{{std::byte{1}}, "gateway"}, .service_name = get_shard_service_name(0)},
      {.credentials = crpc::ClusterKey{{std::byte{3}}, "shard"}});
  ASSERT_TRUE(move_shard(0, shard).is_ok());
  shards[0]->crash();
  simulation.run_for(3s);
  crpc::Metadata metadata;
  metadata.set("baggage", std::string(600, 'x'));
  metadata.set("traceparent", std::string(55, '0'));
  std::ignore = GatewayClient(frontend->open_session(*gateway, crpc::kUnnamedSession))
                    .transfer_funds_blocking(make_transfer(2, 0, 1, 1), {.metadata = metadata});
  EXPECT_EQ(*traceparent, std::string(55, '0'));
}

TEST_F(PaymentsShardTest, ForcedShardAnswersNoReadBeforeTheGatewayHasCalled) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  const std::string backup_path = back_up_journal(*shards[0]);
  ASSERT_TRUE(run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  restore_journal(*shards[0], backup_path);
  simulation.partition_nodes(*gateway, *shards[0]);
  get_options(*shards[0]).force_primary = true;
  shards[0]->start();
  EXPECT_THAT(read_total(0).error_message, HasSubstr("no gateway has called"));
}

TEST_F(PaymentsShardTest, ShardListOfAnotherLengthMovesNoMoney) {
  // Shard 0 has no part in this transfer.
  ASSERT_TRUE(run_transfer(make_transfer(1, 1, 2, 900)).is_ok());
  const std::vector complete_addresses = shard_addresses;
  const crpc::Address extra_address = add_shard(3).get_address();
  for (const std::size_t shard_count : {1, 2, 4}) {
    shard_addresses = complete_addresses;
    shard_addresses.resize(shard_count, extra_address);
    gateway->restart();
    EXPECT_FALSE(try_transfer(make_transfer(1, 1, 2, 900))) << shard_count;
    EXPECT_FALSE(try_transfer(make_transfer(1, 3, 7, 900))) << shard_count;
  }
  shard_addresses = complete_addresses;
  gateway->restart();
  EXPECT_TRUE(try_transfer(make_transfer(1, 1, 2, 900)));
  EXPECT_EQ(read_balances(), (Balances{0, -900, 900}));
}

TEST_F(PaymentsShardTest, RestartedGatewayDoesNotNeedShardZeroForOtherShards) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 1, 2, 100)).is_ok());
  shards[0]->crash();
  gateway->restart();
  EXPECT_TRUE(try_transfer(make_transfer(2, 1, 2, 100)));
}

TEST_F(PaymentsShardTest, TransfersToADeadShardDelayNoOtherCredit) {
  simulation.run_for(3s);  // The first start needs every shard.
  shards[1]->crash();
  shards[0]->crash();
  {
    Journal journal(get_options(*shards[0]).journal_path);
    JournalEntry entry;
    entry.set_step(JournalEntry::DEBIT);
    // The only transfer to shard 2 has the highest key.
    for (std::uint32_t index = 0; index <= 1000; ++index) {
      *entry.mutable_transfer() = make_transfer(1, 3 * index, index < 1000 ? 1 : 2, 5);
      journal.append_entry(entry);
    }
  }
  shards[0]->start();
  simulation.run_for(3s);
  EXPECT_EQ(read_total(2).get_response().amount(), 5);
}

TEST_F(PaymentsShardTest, ExtremeAmountsAreDeclined) {
  ASSERT_TRUE(run_transfer(make_transfer(1, 0, 1, Shard::kOverdraftLimit)).is_ok());
  EXPECT_EQ(run_transfer(make_transfer(2, 0, 1, 1)).error_code, INSUFFICIENT_FUNDS);
  EXPECT_EQ(run_transfer(make_transfer(3, 0, 1, INT32_MAX)).error_code, INSUFFICIENT_FUNDS);
  EXPECT_EQ(run_transfer(make_transfer(4, 0, 1, INT32_MIN)).error_code, INVALID_AMOUNT);
  EXPECT_EQ(run_transfer(make_transfer(5, 0, 1, 0)).error_code, INVALID_AMOUNT);
  EXPECT_TRUE(run_transfer(make_transfer(UINT64_MAX, UINT32_MAX, 2, 1)).is_ok());
  shards[0]->restart();
  EXPECT_EQ(read_balances(), (Balances{-1001, 1000, 1}));
}

}  // namespace
}  // namespace payments
