#include <numeric>

#include "calls/payments_deployment.h"

namespace payments {
namespace {

using namespace std::chrono_literals;
using Balances = Deployment::Balances;

class PaymentsSimulationTest : public ::testing::TestWithParam<std::uint64_t> {};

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

TEST_P(PaymentsSimulationTest, CrashAtEveryStepKeepsTheSumOfBalances) {
  std::size_t torn_write_count = 0;
  for (const bool crashes_frontend : {false, true}) {
    for (std::size_t node_index = 0; node_index < 3; ++node_index) {
      for (std::size_t step = 0; !HasFailure(); ++step) {
        SCOPED_TRACE(::testing::Message() << "node_index " << node_index << ", step " << step
                                          << ", crashes_frontend " << crashes_frontend);
        Deployment deployment(GetParam() * 1000 + step);
        const std::array nodes{deployment.shards[0], deployment.shards[1], deployment.gateway};
        if (!check_crash_at_step(deployment, *nodes[node_index], step, crashes_frontend)) break;
        torn_write_count += deployment.torn_write_count;
      }
    }
  }
  EXPECT_GE(torn_write_count, 2U);
}

TEST_P(PaymentsSimulationTest, ResultsAreFinalAndExplainTheBalancesUnderOverlappingFaults) {
  Deployment deployment(GetParam());
  std::mt19937_64& random = deployment.random;
  deployment.simulation.set_default_link({.faults = {.loss = 0.05}});
  std::vector nodes = deployment.shards;
  nodes.insert(nodes.end(), {deployment.gateway, deployment.frontend});
  deployment.before_send = [&] {
    if (random() % 40 == 0) deployment.crash_node(*nodes[random() % nodes.size()], 1ms * (random() % 20));
  };
  std::vector<std::pair<TransferRequest, std::shared_ptr<Deployment::Result>>> history;
  // The amounts differ, so the transfers are distinct, although many of them share an id.
  for (std::int32_t amount = 400; amount < 460; ++amount) {
    deployment.simulation.run_for(1ms * (random() % 5));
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
  Deployment deployment(1);
  const TransferRequest transfer = make_transfer(1, 0, 1, 250);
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

}  // namespace
}  // namespace payments
