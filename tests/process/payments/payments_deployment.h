#pragma once

#include <crpc/replication/testing.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "payments/frontend.h"
#include "payments/gateway.h"
#include "payments/import.h"
#include "payments/shard.h"

namespace payments {

using crpc::replication::testing::Machine;
using crpc::testing::Node;

inline TransferRequest make_transfer(std::uint64_t transfer_id, std::uint32_t source_account,
                                     std::uint32_t destination_account, std::int32_t amount) {
  return Transfer{source_account, transfer_id, destination_account, amount}.make_step(Step::DEBIT).transfer();
}

/// The processes of the payments example on a virtual network, with simulated disks and two gateways.
class Deployment {
 public:
  /// The total of each shard.
  using Balances = std::vector<std::int64_t>;
  using Result = std::optional<crpc::TypedResult<Receipt>>;

  /// Without `initial_steps`, the shards are not initialized.
  explicit Deployment(std::uint64_t seed, std::uint32_t shard_count = 3,
                      const std::optional<std::vector<Step>>& initial_steps = std::vector<Step>())
      : shard_count_(shard_count),
        random(seed),
        simulation({.seed = seed}),
        cluster(simulation, make_cluster_options(seed),
                [](const auto& options) { return std::make_shared<Shard>(options); }) {
    for (Node*& gateway : gateways) gateway = &add_gateway(cluster.get_seeds(), shard_count);
    frontend = &simulation.add_client({.credentials = frontend_key_, .log = discard_log});
    operator_node = &simulation.add_client({.credentials = operator_key_, .log = discard_log});
    wait_until_healthy();
    if (initial_steps) initialize_shards(open_operator_session(), *initial_steps);
  }

  Node& add_gateway(const crpc::ServerName& seeds, std::uint32_t shard_count) {
    return simulation.add_service(
        [this, seeds, shard_count](crpc::Server& server, crpc::Client& client) {
          return std::make_shared<Gateway>(
              server,
              crpc::replication::ShardedSession(client, seeds, "payments", {.shard_count = shard_count}),
              [this](const TransferRequest& transfer) {
                audited_transfer_ids.insert(transfer.transfer_id());
              });
        },
        {.credentials = frontend_key_, .log = discard_log, .service_name = kGatewayServiceName},
        {.credentials = gateway_key_, .log = discard_log});
  }

  void wait_until_healthy() {
    ASSERT_TRUE(simulation.run_until([this] { return cluster.is_healthy(); }, std::chrono::seconds(30)));
  }

  /// Starts `transfer` on the frontend. The returned object is set when the frontend has a result or crashes.
  std::shared_ptr<Result> submit_transfer(const TransferRequest& transfer,
                                          const Node* gateway = nullptr) const {
    auto result = std::make_shared<Result>();
    const crpc::Session session = frontend->open_session(gateway != nullptr ? *gateway : *gateways[0]);
    crpc::spawn_task(store_result(crpc::make_retrying_session(session), transfer, result));
    return result;
  }

  crpc::TypedResult<Receipt> run_transfer(const TransferRequest& transfer, const Node* gateway = nullptr) {
    const auto result = submit_transfer(transfer, gateway);
    EXPECT_TRUE(simulation.run_until([&] { return result->has_value(); }, std::chrono::minutes(10)));
    return result->value();
  }

  /// Returns whether a transfer has a final result within 3 s. Afterwards the frontend abandons it.
  bool is_transfer_decided(const TransferRequest& transfer, const Node* gateway = nullptr) {
    const auto result = submit_transfer(transfer, gateway);
    simulation.run_for(std::chrono::seconds(3));
    frontend->restart();
    return result->value().execution != crpc::Execution::kUnknown;
  }

  /// Crashes `node`, and restarts it after `downtime`. A replica loses what it has not synced.
  void crash_node(Node& node, crpc::Duration downtime) {
    if (!node.is_running()) return;
    node.crash();
    for (Machine* machine : list_machines()) {
      if (&machine->get_node() == &node) machine->lose_power();
    }
    simulation.schedule_task(downtime, [&node] { node.start(); });
  }

  std::vector<Machine*> list_machines() {
    std::vector<Machine*> machines;
    for (std::uint32_t index = 0; index < 3 * shard_count_; ++index)
      machines.push_back(&cluster.get_machine(index / 3, index % 3));
    return machines;
  }

  crpc::replication::ShardedSession open_operator_session() {
    return {operator_node->get_endpoint(), cluster.get_seeds(), "payments", {.shard_count = shard_count_}};
  }

  /// Calls shard 0 as a gateway would.
  ShardClient open_shard_client() {
    Node& node = simulation.add_client({.credentials = gateway_key_, .log = discard_log});
    return ShardClient(
        crpc::replication::ShardedSession(node.get_endpoint(), cluster.get_seeds(), "payments").get_shard(0));
  }

  Balances read_balances() {
    const crpc::replication::ShardedSession shards = open_operator_session();
    Balances balances;
    for (std::uint32_t index = 0; index < shard_count_; ++index) {
      const auto total =
          ShardClient(shards.get_shard(index)).get_total_blocking({}, {.timeout = std::chrono::seconds(10)});
      EXPECT_TRUE(total.is_ok()) << total.error_message;
      balances.push_back(total.is_ok() ? total.get_response().amount() : 0);
    }
    return balances;
  }

 private:
  static void discard_log(crpc::LogLevel /*level*/, std::string_view /*message*/) {}
  static crpc::Task<> store_result(crpc::Session session, TransferRequest transfer,
                                   std::shared_ptr<Result> result) {
    *result = co_await complete_transfer(session, transfer, "");
  }

  crpc::replication::testing::ClusterOptions make_cluster_options(std::uint64_t seed) const {
    return {
        .replica = {.server = {.credentials = crpc::Credentials({shard_key_, gateway_key_, operator_key_}),
                               .log = discard_log,
                               .service_name = "payments"},
                    .data_directory = "data",
                    // Heartbeats take most of the running time.
                    .election_timeout = std::chrono::milliseconds(250)},
        .shard_count = shard_count_,
        .seed = seed};
  }

  const crpc::ClusterKey gateway_key_{{std::byte{1}}, "gateway"};
  const crpc::ClusterKey frontend_key_{{std::byte{2}}, "frontend"};
  const crpc::ClusterKey shard_key_{{std::byte{3}}, "shard"};
  const crpc::ClusterKey operator_key_{{std::byte{4}}, "operator"};
  std::uint32_t shard_count_;

 public:
  std::set<std::uint64_t> audited_transfer_ids;
  std::mt19937_64 random;
  crpc::testing::Simulation simulation;
  crpc::replication::testing::SimulatedCluster cluster;
  std::array<Node*, 2> gateways{};
  Node* frontend = nullptr;
  Node* operator_node = nullptr;
};

}  // namespace payments
