#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "calls/payments_deployment.h"

namespace payments {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using Balances = Deployment::Balances;

/// The parameter of both is the seed.
class PaymentsCrashTest : public ::testing::TestWithParam<std::uint64_t> {};
class PaymentsSimulationTest : public ::testing::TestWithParam<std::uint64_t> {};

/// With a delay, most crashes hit a shard that still refuses every call, so the tests also run without it.
constexpr crpc::Duration kNoStartDelay{};

/// Crashes one node before datagram number `step` of a transfer. Returns false if the transfer has fewer.
bool check_crash_at_step(Deployment& deployment, crpc::testing::Node& node, std::size_t step,
                         bool crashes_frontend) {
  const TransferRequest transfer = make_transfer(1, 0, 1, 250);
  std::size_t datagram_count = 0;
  deployment.before_send = [&] {
    if (datagram_count++ != step) return;
    deployment.crash_node(node, 20ms);
    if (crashes_frontend) deployment.crash_node(*deployment.frontend, 20ms);
  };
  const auto first_result = deployment.run_transfer(transfer);
  deployment.before_send = nullptr;
  deployment.simulation.run_for(5s);

  const Balances transferred{-250, 250, 0};
  const Balances balances = deployment.read_balances();
  EXPECT_TRUE(first_result.is_ok() || crashes_frontend) << first_result.error_message;
  if (first_result.is_ok() || balances != Balances{}) {
    EXPECT_EQ(balances, transferred);
  }
  EXPECT_TRUE(deployment.run_transfer(transfer).is_ok());
  EXPECT_EQ(deployment.read_balances(), transferred);
  return datagram_count > step;
}

/// Returns the number of torn writes.
std::size_t check_crashes(std::uint64_t seed, crpc::Duration start_delay, std::size_t first_step,
                          std::size_t stride) {
  std::size_t torn_write_count = 0;
  for (const bool crashes_frontend : {false, true}) {
    for (std::size_t node_index = 0; node_index < 3; ++node_index) {
      for (std::size_t step = first_step; !::testing::Test::HasFailure(); step += stride) {
        SCOPED_TRACE(::testing::Message() << "node_index " << node_index << ", step " << step
                                          << ", crashes_frontend " << crashes_frontend);
        Deployment deployment(seed * 1000 + step, false, start_delay);
        const std::array nodes{deployment.shards[0], deployment.shards[1], deployment.gateway};
        if (!check_crash_at_step(deployment, *nodes[node_index], step, crashes_frontend)) break;
        torn_write_count += deployment.torn_write_count;
      }
    }
  }
  return torn_write_count;
}

TEST_P(PaymentsCrashTest, CrashAtEveryStepKeepsTheSumOfBalances) {
  EXPECT_GE(check_crashes(GetParam(), kNoStartDelay, 0, 1), 2U);
}

TEST_P(PaymentsCrashTest, CrashAtEveryStepWithTheStartDelayKeepsTheSumOfBalances) {
  // The delay adds many steps, so the five seeds divide them.
  check_crashes(GetParam(), ShardOptions().start_delay, GetParam() - 1, 5);
}

/// Promotes a standby while its primary may still run. Then that primary either stays and redirects, or is
/// cut off for ever. For the last 100 attempts, `exempt_nodes` holds the shard's two processes.
void fail_over_shard(Deployment& deployment, std::uint32_t index,
                     std::vector<crpc::testing::Node*>& crashing_nodes,
                     std::set<crpc::testing::Node*>& exempt_nodes) {
  for (int attempt = 0; !deployment.promote_standby(*deployment.standbys[index]).is_ok(); ++attempt) {
    ASSERT_LT(attempt, 1000);
    if (attempt == 900) exempt_nodes = {deployment.shards[index], deployment.standbys[index]};
    deployment.simulation.run_for(10ms);
  }
  exempt_nodes.clear();
  if (deployment.random() % 2 == 0) return;
  for (const crpc::testing::Node* node : crashing_nodes)
    deployment.simulation.partition_nodes(*deployment.shards[index], *node);
  while (!deployment.move_shard(index, *deployment.standbys[index]).is_ok())
    deployment.simulation.run_for(10ms);
}

void check_history_under_faults(std::uint64_t seed, bool has_standbys, crpc::Duration start_delay,
                                bool initializes_first = false) {
  Deployment deployment(seed, has_standbys, start_delay);
  if (initializes_first) deployment.simulation.run_for(3s);
  std::mt19937_64& random = deployment.random;
  deployment.simulation.set_default_link({.faults = {.loss = 0.05}});
  std::vector nodes = deployment.shards;
  nodes.insert(nodes.end(), deployment.standbys.begin(), deployment.standbys.end());
  nodes.insert(nodes.end(), {deployment.gateway, deployment.frontend});
  std::set<crpc::testing::Node*> exempt_nodes;
  deployment.before_send = [&] {
    if (random() % 40 != 0) return;
    const crpc::Duration downtime = 1ms * (random() % 20);
    crpc::testing::Node* node = nodes[random() % nodes.size()];
    // The mean uptime is about 150 ms, and a standby must not catch up before `start_delay` has passed.
    if (start_delay == kNoStartDelay || !exempt_nodes.contains(node)) deployment.crash_node(*node, downtime);
  };
  std::vector<std::pair<TransferRequest, std::shared_ptr<Deployment::Result>>> history;
  // The amounts differ, so the transfers are distinct, although many of them share an id.
  for (std::int32_t amount = 400; amount < 460; ++amount) {
    deployment.simulation.run_for(1ms * (random() % 5));
    if (has_standbys && amount % 20 == 15)
      fail_over_shard(deployment, (amount - 400) / 20, nodes, exempt_nodes);
    ASSERT_TRUE(deployment.simulation.run_until([&] { return deployment.frontend->is_running(); }));
    TransferRequest transfer = make_transfer(random() % 30, 0, 0, amount);
    transfer.set_source_account(random() % Deployment::kShardCount);
    transfer.set_destination_account(random() % Deployment::kShardCount);
    history.emplace_back(transfer, deployment.submit_transfer(transfer));
  }
  deployment.before_send = nullptr;
  deployment.simulation.run_for(20s);
  const Balances balances = deployment.read_balances();
  EXPECT_EQ(std::accumulate(balances.begin(), balances.end(), std::int64_t{0}), 0);

  Balances expected_balances{};
  for (const auto& [transfer, first_result] : history) {
    const auto result = deployment.run_transfer(transfer);
    ASSERT_EQ(result.execution, crpc::Execution::kExecuted) << result.error_message;
    if (first_result->value().execution != crpc::Execution::kUnknown) {
      EXPECT_EQ(first_result->value().status, result.status) << transfer.ShortDebugString();
      EXPECT_EQ(first_result->value().error_code, result.error_code);
    }
    if (!result.is_ok()) continue;
    expected_balances[transfer.source_account()] -= transfer.amount();
    expected_balances[transfer.destination_account()] += transfer.amount();
  }
  EXPECT_NE(expected_balances, Balances{});
  EXPECT_EQ(deployment.read_balances(), expected_balances);
  for (const std::int64_t balance : expected_balances) EXPECT_GE(balance, -Shard::kOverdraftLimit);
}

TEST_P(PaymentsSimulationTest, ResultsAreFinalAndExplainTheBalancesUnderOverlappingFaults) {
  check_history_under_faults(GetParam(), false, kNoStartDelay);
  check_history_under_faults(GetParam(), false, kNoStartDelay, /*initializes_first=*/true);
  check_history_under_faults(GetParam(), false, ShardOptions().start_delay);
}

TEST_P(PaymentsSimulationTest, ResultsAreFinalAndExplainTheBalancesAcrossFailovers) {
  check_history_under_faults(GetParam(), true, kNoStartDelay);
  // The other two configurations rarely write a transfer before a promotion, so this one has three seeds.
  for (const std::uint64_t seed_offset : {0, 100, 200})
    check_history_under_faults(GetParam() + seed_offset, true, kNoStartDelay, /*initializes_first=*/true);
  check_history_under_faults(GetParam(), true, ShardOptions().start_delay);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PaymentsCrashTest, ::testing::Range<std::uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, PaymentsSimulationTest, ::testing::Range<std::uint64_t>(1, 6));

TEST(PaymentsTest, ReusedTransferIdIsDeclined) {
  Deployment deployment(1);
  ASSERT_TRUE(deployment.run_transfer(make_transfer(7, 0, 1, 100)).is_ok());
  EXPECT_EQ(deployment.run_transfer(make_transfer(7, 0, 1, 900)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.run_transfer(make_transfer(7, 0, 2, 100)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.read_balances(), (Balances{-100, 100, 0}));
}

TEST(PaymentsTest, EachSourceAccountHasItsOwnTransferIds) {
  Deployment deployment(1);
  EXPECT_TRUE(deployment.run_transfer(make_transfer(7, 0, 1, 100)).is_ok());
  EXPECT_TRUE(deployment.run_transfer(make_transfer(7, 2, 1, 30)).is_ok());
  EXPECT_EQ(deployment.read_balances(), (Balances{-100, 130, -30}));
}

TEST(PaymentsTest, DeclineStaysFinalAfterFundsArrive) {
  Deployment deployment(1);
  const TransferRequest transfer = make_transfer(1, 0, 1, 1500);
  EXPECT_EQ(deployment.run_transfer(transfer).error_code, INSUFFICIENT_FUNDS);
  ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 2, 0, 900)).is_ok());
  deployment.shards[0]->restart();
  EXPECT_EQ(deployment.run_transfer(transfer).error_code, INSUFFICIENT_FUNDS);
  EXPECT_EQ(deployment.run_transfer(make_transfer(3, 0, 1, -5)).error_code, INVALID_AMOUNT);
  EXPECT_EQ(deployment.read_balances(), (Balances{900, 0, -900}));
}

TEST(PaymentsTest, RestartedFrontendReportsRefusedTransferAsUnknown) {
  Deployment deployment(1, false, kNoStartDelay);
  const TransferRequest transfer = make_transfer(1, 0, 1, 250);
  deployment.simulation.run_for(1s);  // The first start needs every shard.
  deployment.shards[1]->crash();
  deployment.submit_transfer(transfer);
  deployment.simulation.run_for(100ms);
  deployment.frontend->restart();
  deployment.gateway->crash();
  EXPECT_EQ(deployment.run_transfer(transfer).execution, crpc::Execution::kUnknown);

  deployment.gateway->start();
  deployment.shards[1]->start();
  deployment.simulation.run_for(10s);
  EXPECT_EQ(deployment.read_balances(), (Balances{-250, 250, 0}));
}

TEST(PaymentsTest, FieldOfANewerFrontendIsIgnored) {
  Deployment deployment(1, true);
  TransferRequest transfer = make_transfer(1, 0, 1, 100);
  ASSERT_TRUE(transfer.MergeFromString("\x7a\x01x"));  // Field 15, a string.
  ASSERT_TRUE(deployment.run_transfer(transfer).is_ok());
  deployment.shards[0]->restart();
  deployment.standbys[1]->restart();
  EXPECT_TRUE(deployment.run_transfer(transfer).is_ok());
  EXPECT_EQ(deployment.read_balances(), (Balances{-100, 100, 0}));
}

TEST(PaymentsTest, ExchangedShardAddressesMoveNoMoney) {
  Deployment deployment(1);
  ASSERT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  std::swap(deployment.shard_addresses[0], deployment.shard_addresses[1]);
  deployment.gateway->restart();
  EXPECT_THAT(deployment.run_transfer(make_transfer(1, 0, 1, 100)).error_message,
              HasSubstr("payments/shard-1"));
  std::swap(deployment.shard_addresses[0], deployment.shard_addresses[1]);
  EXPECT_EQ(deployment.read_balances(), (Balances{-100, 100, 0}));
}

class PaymentsStandbyTest : public ::testing::Test, public Deployment {
 protected:
  PaymentsStandbyTest() : Deployment(1, true) {
    EXPECT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  }
};

TEST_F(PaymentsStandbyTest, PromotedStandbyHasEveryConfirmedTransferAndGetsItsOwnStandby) {
  lose_disk(*shards[0]);
  ASSERT_TRUE(promote_standby(*standbys[0]).is_ok());
  standbys[0]->restart();
  ASSERT_TRUE(move_shard(0, *standbys[0]).is_ok());
  EXPECT_TRUE(run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  EXPECT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());

  pair_shards(*standbys[0], *shards[0]);
  EXPECT_TRUE(run_transfer(make_transfer(3, 0, 1, 5)).is_ok());
  lose_disk(*standbys[0]);
  ASSERT_TRUE(promote_standby(*shards[0]).is_ok());
  ASSERT_TRUE(move_shard(0, *shards[0]).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-110, 110, 0}));
}

TEST(PaymentsTest, RestartedStandbyIsPromotableOneReconnectionAfterItsStartDelay) {
  for (auto offset = 0ms; offset < ShardOptions().start_delay; offset += 30ms) {
    for (const bool restarts_primary : {false, true}) {
      Deployment deployment(1, true);
      deployment.simulation.run_for(2s + offset);
      deployment.standbys[0]->restart();
      if (restarts_primary)
        deployment.simulation.schedule_task(offset, [&] { deployment.shards[0]->restart(); });
      deployment.simulation.run_for(ShardOptions().start_delay + 110ms);
      const auto result = deployment.promote_standby(*deployment.standbys[0]);
      EXPECT_TRUE(result.is_ok()) << "offset " << offset.count() << " ms: " << result.error_message;
    }
  }
}

TEST_F(PaymentsStandbyTest, StandbyAndOldPrimaryRedirect) {
  ASSERT_TRUE(move_shard(1, *standbys[1]).is_ok());
  ASSERT_TRUE(promote_standby(*standbys[0]).is_ok());
  EXPECT_TRUE(run_transfer(make_transfer(2, 0, 1, 5)).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-105, 105, 0}));
}

TEST_F(PaymentsStandbyTest, DebitThatOnlyThePrimaryHasIsNeverCredited) {
  simulation.partition_nodes(*shards[0], *standbys[0]);
  EXPECT_FALSE(try_transfer(make_transfer(2, 0, 1, 5)));
  lose_disk(*shards[0]);
  ASSERT_TRUE(promote_standby(*standbys[0]).is_ok());
  ASSERT_TRUE(move_shard(0, *standbys[0]).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-100, 100, 0}));
}

TEST_F(PaymentsStandbyTest, ProcessWithAnEmptyDiskNeitherAnswersNorIsPromoted) {
  lose_disk(*shards[0]);
  shards[0]->start();
  EXPECT_EQ(read_total(0).status, crpc::Status::kUnavailable);
  EXPECT_FALSE(try_transfer(make_transfer(1, 0, 1, 7)));
  ASSERT_TRUE(promote_standby(*standbys[0]).is_ok());

  shards[1]->crash();
  lose_disk(*standbys[1]);
  standbys[1]->start();
  EXPECT_THAT(promote_standby(*standbys[1]).error_message, HasSubstr("has not caught up"));
  shards[1]->start();
  simulation.run_for(2s);
  ASSERT_TRUE(promote_standby(*standbys[1]).is_ok());
  EXPECT_EQ(read_balances(), (Balances{-100, 100, 0}));
}

TEST_F(PaymentsStandbyTest, OldPrimaryWithAnUnconfirmedEntryIsNotUsedAsAStandby) {
  simulation.partition_nodes(*shards[0], *standbys[0]);
  submit_transfer(make_transfer(2, 0, 1, 5));
  simulation.run_for(1ms);
  EXPECT_FALSE(try_transfer(make_transfer(4, 0, 1, 6)));
  ASSERT_TRUE(promote_standby(*standbys[0]).is_ok());
  ASSERT_TRUE(move_shard(0, *standbys[0]).is_ok());
  EXPECT_TRUE(try_transfer(make_transfer(4, 0, 1, 6)));  // Both journals now have its debit at one position.
  simulation.heal_partitions();
  pair_shards(*standbys[0], *shards[0]);
  EXPECT_FALSE(try_transfer(make_transfer(3, 0, 1, 7)));
  EXPECT_FALSE(promote_standby(*shards[0]).is_ok());
}

}  // namespace
}  // namespace payments
