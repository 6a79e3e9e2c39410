#include <crpc/testing.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "payments/frontend.h"
#include "payments/gateway.h"
#include "payments/shard.h"

namespace payments {
namespace {

using namespace std::chrono_literals;

class PaymentsSimulationTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  crpc::testing::Node& add_shard(const std::string& name) {
    const auto start_shard = [path = directory + "/" + name](crpc::Server& server, crpc::Client& /*client*/) {
      return std::make_shared<Shard>(server, path);
    };
    return simulation.add_service(start_shard, {.credentials = gateway_key});
  }

  static void discard_log(crpc::LogLevel /*level*/, std::string_view /*message*/) {}

  std::string directory = ::testing::TempDir() + "crpc-payments-XXXXXX";
  const crpc::ClusterKey gateway_key{{std::byte{1}}, "gateway"};
  const crpc::ClusterKey frontend_key{{std::byte{2}}, "frontend"};
  crpc::testing::Simulation simulation{{.seed = GetParam()}};
};

TEST_P(PaymentsSimulationTest, BalancesMatchTheResultsUnderLossAndRestarts) {
  simulation.set_default_link({.faults = {.loss = 0.05}});
  crpc::testing::Node& source = add_shard("source");
  crpc::testing::Node& destination = add_shard("destination");
  const std::vector addresses{source.get_address().to_string(), destination.get_address().to_string()};
  crpc::testing::Node& gateway = simulation.add_service(
      [&](crpc::Server& server, crpc::Client& client) {
        return std::make_shared<Gateway>(server, client, addresses);
      },
      {.credentials = frontend_key}, {.credentials = gateway_key, .log = discard_log});
  const crpc::Session session = crpc::make_retrying_session(
      simulation.add_client({.credentials = frontend_key, .log = discard_log}).open_session(gateway));

  std::mt19937_64 random(GetParam());
  std::int64_t transferred_amount = 0;
  for (std::uint64_t transfer_id = 1; transfer_id <= 30; ++transfer_id) {
    TransferRequest transfer;
    transfer.set_transfer_id(transfer_id);
    transfer.set_destination_account(1);
    transfer.set_amount(static_cast<std::int32_t>(transfer_id));
    crpc::testing::Node* node = std::array{&source, &destination, &gateway}[random() % 3];
    simulation.schedule_task(1us * (random() % 100), [node] { node->restart(); });
    const auto result = crpc::sync_wait(complete_transfer(session, transfer, ""));
    ASSERT_TRUE(result.is_ok() || result.execution == crpc::Execution::kNotExecuted) << result.error_message;
    if (result.is_ok()) transferred_amount += transfer.amount();
  }
  simulation.run_for(1s);

  crpc::testing::Node& auditor = simulation.add_client({.credentials = gateway_key});
  EXPECT_GT(transferred_amount, 0);
  EXPECT_EQ(ShardClient(auditor.open_session(source)).get_total_blocking({}).response.amount(),
            -transferred_amount);
  EXPECT_EQ(ShardClient(auditor.open_session(destination)).get_total_blocking({}).response.amount(),
            transferred_amount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PaymentsSimulationTest, ::testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace payments
