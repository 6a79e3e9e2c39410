#include <gmock/gmock.h>

#include <numeric>

#include "process/payments/payments_deployment.h"

namespace payments {
namespace {

/// The whole crash test takes over five minutes per seed under a sanitizer. Each step then gets one seed.
#ifdef PAYMENTS_HAS_SANITIZER
constexpr bool kIsShortened = true;
#else
constexpr bool kIsShortened = false;
#endif

using namespace std::chrono_literals;
using Balances = Deployment::Balances;

/// The parameter of both is the seed.
class PaymentsCrashTest : public ::testing::TestWithParam<std::uint64_t> {};
class PaymentsSimulationTest : public ::testing::TestWithParam<std::uint64_t> {};

void crash_shard(Deployment& deployment, std::uint32_t shard_index, crpc::Duration downtime = 20ms) {
  for (std::size_t index = 0; index < 3; ++index)
    deployment.crash_node(deployment.cluster.get_machine(shard_index, index).get_node(), downtime);
}

/// Runs `hook` before any node sends a datagram.
void set_send_hook(Deployment& deployment, const std::function<void()>& hook) {
  deployment.simulation.set_send_filter([hook](const crpc::testing::Datagram& /*datagram*/) {
    hook();
    return crpc::testing::Verdict::kForward;
  });
}

/// Crashes a gateway, a primary or a whole shard before datagram number `step` of a transfer. Returns false
/// if the transfer has fewer.
bool check_crash_at_step(Deployment& deployment, std::uint32_t victim, std::size_t step,
                         bool crashes_frontend) {
  const TransferRequest transfer = make_transfer(1, 0, 1, 250);
  std::size_t datagram_count = 0;
  Node& node = victim < 2 ? deployment.cluster.find_primary(victim)->get_node() : *deployment.gateways[0];
  set_send_hook(deployment, [&] {
    if (datagram_count++ != step) return;
    victim <= 2 ? deployment.crash_node(node, 20ms) : crash_shard(deployment, victim - 3);
    if (crashes_frontend) deployment.crash_node(*deployment.frontend, 20ms);
  });
  const auto first_result = deployment.run_transfer(transfer);
  deployment.simulation.set_send_filter({});
  if (!kIsShortened || !first_result.is_ok()) deployment.simulation.run_for(5s);

  const Balances transferred{-250, 250};
  const Balances balances = deployment.read_balances();
  EXPECT_TRUE(first_result.is_ok() || crashes_frontend) << first_result.error_message;
  if (first_result.is_ok() || balances != Balances(2)) {
    EXPECT_EQ(balances, transferred);
  }
  EXPECT_TRUE(deployment.run_transfer(transfer).is_ok());
  EXPECT_EQ(deployment.read_balances(), transferred);
  return datagram_count > step;
}

TEST_P(PaymentsCrashTest, CrashAtEveryStepKeepsTheSumOfBalances) {
  for (const bool crashes_frontend : {false, true}) {
    for (std::uint32_t victim = 0; victim < 5; ++victim) {
      // The five seeds divide the steps for the crash of a whole shard.
      const bool divides_steps = kIsShortened || victim > 2;
      for (std::size_t step = divides_steps ? GetParam() - 1 : 0; !HasFailure();
           step += divides_steps ? 5 : 1) {
        SCOPED_TRACE(::testing::Message() << "victim " << victim << ", step " << step << ", crashes_frontend "
                                          << crashes_frontend);
        Deployment deployment(GetParam() * 1000 + step, 2);
        if (!check_crash_at_step(deployment, victim, step, crashes_frontend)) break;
      }
    }
  }
}

TEST_P(PaymentsSimulationTest, ResultsAreFinalAndExplainTheBalancesUnderOverlappingFaults) {
  Deployment deployment(GetParam());
  std::mt19937_64& random = deployment.random;
  deployment.simulation.set_default_link({.faults = {.loss = 0.05}});
  std::vector nodes{deployment.gateways[0], deployment.gateways[1], deployment.frontend};
  for (Machine* machine : deployment.list_machines()) nodes.push_back(&machine->get_node());
  set_send_hook(deployment, [&] {
    if (random() % 40 != 0) return;
    const crpc::Duration downtime = 1ms * (random() % 20);
    deployment.crash_node(*nodes[random() % nodes.size()], downtime);
  });
  std::vector<std::pair<TransferRequest, std::shared_ptr<Deployment::Result>>> history;
  // Short gaps overlap more transfers, and long ones give more crashes.
  const std::uint64_t max_gap_ms = GetParam() % 2 == 0 ? 5 : 40;
  // The amounts differ, so the transfers are distinct, although many of them share an id.
  for (std::int32_t amount = 400; amount < 460; ++amount) {
    deployment.simulation.run_for(1ms * (random() % max_gap_ms));
    ASSERT_TRUE(deployment.simulation.run_until([&] { return deployment.frontend->is_running(); }));
    TransferRequest transfer = make_transfer(random() % 30, 0, 0, amount);
    transfer.set_source_account(random() % 3);
    transfer.set_destination_account(random() % 3);
    history.emplace_back(transfer, deployment.submit_transfer(transfer, deployment.gateways[amount % 2]));
  }
  deployment.simulation.set_send_filter({});
  deployment.simulation.run_for(20s);
  const Balances balances = deployment.read_balances();
  EXPECT_EQ(std::accumulate(balances.begin(), balances.end(), std::int64_t{0}), 0);

  Balances expected_balances(3);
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
  EXPECT_NE(expected_balances, Balances(3));
  EXPECT_EQ(deployment.read_balances(), expected_balances);
  for (const std::int64_t balance : expected_balances) EXPECT_GE(balance, -ShardState::kOverdraftLimit);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PaymentsCrashTest, ::testing::Range<std::uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, PaymentsSimulationTest, ::testing::Range<std::uint64_t>(1, 16));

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
  crash_shard(deployment, 0);
  EXPECT_EQ(deployment.run_transfer(transfer).error_code, INSUFFICIENT_FUNDS);
  EXPECT_EQ(deployment.run_transfer(make_transfer(3, 0, 1, -5)).error_code, INVALID_AMOUNT);
  EXPECT_EQ(deployment.read_balances(), (Balances{900, 0, -900}));
}

TEST(PaymentsTest, InvalidAmountSharesItsKeyWithNoOtherTransfer) {
  Deployment deployment(1);
  EXPECT_EQ(deployment.run_transfer(make_transfer(1, 2, 0, -250)).error_code, INVALID_AMOUNT);
  crash_shard(deployment, 0);
  EXPECT_EQ(deployment.run_transfer(make_transfer(1, 2, 0, 250)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.run_transfer(make_transfer(1, 2, 0, -250)).error_code, INVALID_AMOUNT);
  ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 2, 0, 100)).is_ok());
  EXPECT_EQ(deployment.run_transfer(make_transfer(2, 2, 0, 0)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.read_balances(), (Balances{100, 0, -100}));
}

TEST(PaymentsTest, GatewayAuditsADebitWhoseAnswerNoGatewayHasSeen) {
  Deployment deployment(1);
  ASSERT_TRUE(deployment.open_shard_client().debit_account_blocking(make_transfer(7, 0, 1, 250)).is_ok());
  deployment.simulation.run_for(3s);
  EXPECT_THAT(deployment.audited_transfer_ids, ::testing::ElementsAre(7));
  EXPECT_EQ(deployment.read_balances(), (Balances{-250, 250, 0}));
}

TEST(PaymentsTest, DebitAfterAnInvalidAmountOfAnEarlierGatewaySurvivesTheReplay) {
  Deployment deployment(1);
  const ShardClient shard = deployment.open_shard_client();
  ASSERT_EQ(shard.debit_account_blocking(make_transfer(1, 0, 1, -250)).error_code, INVALID_AMOUNT);
  ASSERT_TRUE(shard.debit_account_blocking(make_transfer(1, 0, 1, 250)).is_ok());
  crash_shard(deployment, 0);
  deployment.simulation.run_for(5s);
  EXPECT_EQ(deployment.read_balances(), (Balances{-250, 250, 0}));
}

TEST(PaymentsTest, OtherGatewayCompletesATransferWhoseOutcomeTheFrontendReportsAsUnknown) {
  Deployment deployment(1);
  const TransferRequest transfer = make_transfer(1, 0, 1, 250);
  crash_shard(deployment, 1, 1s);
  deployment.submit_transfer(transfer);
  deployment.simulation.run_for(100ms);
  deployment.frontend->restart();
  deployment.gateways[0]->crash();
  EXPECT_EQ(deployment.run_transfer(transfer).execution, crpc::Execution::kUnknown);
  deployment.simulation.run_for(3s);
  EXPECT_EQ(deployment.read_balances(), (Balances{-250, 250, 0}));
}

TEST(PaymentsTest, SnapshotHasEveryKindOfStep) {
  Deployment deployment(1, 2);
  const TransferRequest declined_transfer = make_transfer(1, 0, 1, 1500);
  const TransferRequest incoming_transfer = make_transfer(2, 1, 0, 900);
  const TransferRequest settled_transfer = make_transfer(3, 0, 1, 30);
  for (const TransferRequest& transfer : {declined_transfer, incoming_transfer, settled_transfer})
    EXPECT_EQ(deployment.run_transfer(transfer).execution, crpc::Execution::kExecuted);
  crash_shard(deployment, 1, 10s);
  EXPECT_FALSE(deployment.is_transfer_decided(make_transfer(4, 0, 1, 4)));

  // Every replica of shard 0 is rebuilt from another while that transfer is pending.
  for (std::size_t index = 0; index < 3; ++index) {
    Machine& machine = deployment.cluster.get_machine(0, index);
    machine.erase_disk();
    machine.get_node().start();
    ASSERT_TRUE(deployment.simulation.run_until([&] { return machine.find_replica()->is_ready(); }));
    ASSERT_GT(machine.find_replica()->get_statistics().snapshot_bytes_read, 0U);
  }
  deployment.simulation.run_for(15s);
  EXPECT_EQ(deployment.read_balances(), (Balances{866, -866}));
  EXPECT_EQ(deployment.run_transfer(declined_transfer).error_code, INSUFFICIENT_FUNDS);
  EXPECT_TRUE(deployment.run_transfer(incoming_transfer).is_ok());
  EXPECT_TRUE(deployment.run_transfer(settled_transfer).is_ok());
  EXPECT_EQ(deployment.read_balances(), (Balances{866, -866}));
}

TEST(PaymentsTest, FieldOfANewerFrontendIsIgnored) {
  Deployment deployment(1);
  TransferRequest transfer = make_transfer(1, 0, 1, 100);
  ASSERT_TRUE(transfer.MergeFromString("\x7a\x01x"));  // Field 15, a string.
  ASSERT_TRUE(deployment.run_transfer(transfer).is_ok());
  crash_shard(deployment, 0);
  EXPECT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 100)).is_ok());
  EXPECT_EQ(deployment.read_balances(), (Balances{-100, 100, 0}));
}

TEST(PaymentsTest, OnlyAGatewayMovesMoney) {
  Deployment deployment(1);
  const ShardClient shard(deployment.open_operator_session().get_shard(0));
  const TransferRequest transfer = make_transfer(1, 0, 3, 100);
  EXPECT_EQ(shard.debit_account_blocking(transfer).status, crpc::Status::kPermissionDenied);
  EXPECT_EQ(shard.credit_account_blocking(transfer).status, crpc::Status::kPermissionDenied);
  EXPECT_EQ(deployment.read_balances(), Balances(3));
}

/// Account 0 has a balance of -250 on all replicas and in their backups.
class PaymentsOutdatedCopyTest : public ::testing::Test {
 protected:
  PaymentsOutdatedCopyTest() {
    EXPECT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 250)).is_ok());
    deployment.simulation.run_for(10ms);
    for (Machine* machine : deployment.list_machines()) machine->back_up_disk();
  }

  Node& get_node(std::size_t replica_index) {
    return deployment.cluster.get_machine(0, replica_index).get_node();
  }
  void confirm_second_transfer() {
    ASSERT_TRUE(deployment.run_transfer(make_transfer(2, 0, 1, 700)).is_ok());
  }
  void check_second_transfer_counts(const Node* gateway = nullptr) {
    EXPECT_EQ(deployment.run_transfer(overdraft, gateway).error_code, INSUFFICIENT_FUNDS);
    EXPECT_EQ(deployment.read_balances(), (Balances{-950, 950}));
  }

  Deployment deployment{1, 2};
  const TransferRequest overdraft = make_transfer(3, 0, 1, 700);
};

TEST_F(PaymentsOutdatedCopyTest, SecondGatewayConfirmsNothingThroughACutOffBackup) {
  for (const std::size_t index : {0, 1}) {
    deployment.simulation.partition_nodes(get_node(index), get_node(2));
    deployment.simulation.partition_nodes(get_node(index), *deployment.gateways[1]);
  }
  confirm_second_transfer();
  get_node(0).crash();
  EXPECT_FALSE(deployment.is_transfer_decided(overdraft, deployment.gateways[1]));
  deployment.simulation.heal_partitions();
  check_second_transfer_counts(deployment.gateways[1]);
}

TEST_F(PaymentsOutdatedCopyTest, NewGatewayConfirmsNothingThroughAFormerPrimary) {
  deployment.cluster.get_machine(0, 0).set_store_reachable(false);
  Node& gateway = deployment.add_gateway(get_node(0).get_address(), 2);
  for (const std::size_t index : {1, 2}) {
    deployment.simulation.partition_nodes(get_node(index), get_node(0));
    deployment.simulation.partition_nodes(get_node(index), gateway);
  }
  confirm_second_transfer();
  EXPECT_FALSE(deployment.is_transfer_decided(overdraft, &gateway));
  deployment.simulation.heal_partitions();
  check_second_transfer_counts(&gateway);
}

TEST_F(PaymentsOutdatedCopyTest, NewGatewayConfirmsNothingOnAnOldDisk) {
  get_node(2).crash();
  confirm_second_transfer();
  get_node(1).crash();
  deployment.cluster.get_machine(0, 0).restore_disk();
  get_node(0).start();
  get_node(2).start();
  Node& gateway = deployment.add_gateway(get_node(0).get_address(), 2);
  EXPECT_FALSE(deployment.is_transfer_decided(overdraft, &gateway));
  get_node(1).start();
  check_second_transfer_counts(&gateway);
}

TEST_F(PaymentsOutdatedCopyTest, BackupThatWasPausedLosesNoTransferWhenThePrimaryDies) {
  get_node(1).pause();
  confirm_second_transfer();
  get_node(0).crash();
  get_node(1).resume();
  check_second_transfer_counts();
}

TEST_F(PaymentsOutdatedCopyTest, EmptyReplicaTakesNothingOver) {
  confirm_second_transfer();
  deployment.cluster.get_machine(0, 1).erase_disk();
  get_node(0).pause();
  get_node(1).start();
  EXPECT_FALSE(deployment.is_transfer_decided(make_transfer(2, 0, 1, 500)));
  get_node(0).resume();
  EXPECT_EQ(deployment.run_transfer(make_transfer(2, 0, 1, 500)).error_code, TRANSFER_ID_REUSED);
  check_second_transfer_counts();
}

TEST(PaymentsTest, GatewayWithAWrongShardCountDebitsNothing) {
  Deployment deployment(1);
  const TransferRequest transfer = make_transfer(1, 2, 0, 100);
  ASSERT_TRUE(deployment.run_transfer(transfer).is_ok());
  const Node& gateway = deployment.add_gateway(deployment.cluster.get_seeds(), 2);
  EXPECT_THAT(deployment.run_transfer(transfer, &gateway).error_message,
              ::testing::HasSubstr("has 3 shards"));
  EXPECT_EQ(deployment.read_balances(), (Balances{100, 0, -100}));
}

}  // namespace
}  // namespace payments
