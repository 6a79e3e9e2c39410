#pragma once

#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "crpc/replication/administration.h"
#include "crpc/replication/sharded_session.h"
#include "crpc/replication/testing.h"
#include "unit/replication/service/list_machine.h"

namespace crpc::replication::test {

using ::testing::HasSubstr;
using namespace std::chrono_literals;

/// Returns the response, or else the status, the execution and the message.
inline std::string describe_result(const CallResult& result) {
  if (result.is_ok()) return std::string(as_text(result.response()));
  return std::string(to_string(result.status)) + "/" + std::string(to_string(result.execution)) + ": " +
         result.get_error_message();
}

/// One simulated shard of ListMachines, and a client node.
class ShardFixture : public ::testing::Test {
 protected:
  void start_shard() {
    options.replica.server.service_name = "list";
    options.replica.server.log = [this](LogLevel level, std::string_view message) {
      if (level != LogLevel::kInfo) log_text.append(message).append("\n");
    };
    cluster.emplace(simulation, options, [this](const ReplicaOptions& replica_options) {
      auto application = std::make_shared<ListReplica>(replica_options);
      applications[&application->replica] = application.get();
      if (configure_replica) configure_replica(*application);
      application->replica.start();
      return application;
    });
    wait_until_healthy();
    client = &simulation.add_client(client_options);
    session =
        ShardedSession(client->get_endpoint(), cluster->get_seeds(), "list", {.shard_count = 1}).get_shard(0);
  }
  void wait_until_healthy() {
    ASSERT_TRUE(simulation.run_until([this] { return cluster->is_healthy(); })) << log_text;
  }

  testing::Machine& get_machine(std::size_t index) { return cluster->get_machine(0, index); }
  crpc::testing::Node& get_node(std::size_t index) { return get_machine(index).get_node(); }
  Replica& get_replica(std::size_t index) { return *get_machine(index).find_replica(); }
  ListMachine& get_state(std::size_t index) { return applications.at(&get_replica(index))->machine; }
  /// Waits until one of the replicas other than `excluded_index` serves, and returns its index.
  std::size_t wait_for_primary(std::size_t excluded_index = kReplicaCount) {
    std::size_t index = 0;
    EXPECT_TRUE(simulation.run_until([&] {
      for (index = 0; index < kReplicaCount; ++index) {
        if (index != excluded_index && cluster->find_primary() == &get_machine(index)) return true;
      }
      return false;
    }));
    return index;
  }
  void transfer_primary(std::size_t index) {
    const Session operator_session = open_plain_session(wait_for_primary());
    ASSERT_EQ(kTransferPrimary.call_blocking(operator_session, {get_node(index).get_address()}).error_message,
              "");
    ASSERT_TRUE(simulation.run_until([&] { return cluster->find_primary() == &get_machine(index); }));
    wait_until_healthy();
  }

  /// For a state machine of a replica with one endpoint thread.
  void consume_log_thread_time(Duration duration) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (Endpoint::get_current() == &get_node(index).get_endpoint(1))
        get_node(index).consume_cpu_time(duration, 1);
    }
  }

  /// Each has a connection of its own.
  Session open_plain_session(std::size_t index) {
    return client->open_session(get_node(index), {.connection_index = ++connection_count});
  }
  static std::string call_method(const Session& target, MethodId method, std::string_view request = "") {
    return describe_result(target.call_blocking(method, as_bytes(request)));
  }
  std::string append_item(std::string_view item) { return call_method(session, kAppendMethod, item); }
  std::string list_items() { return call_method(session, kListMethod); }
  /// The result is empty until the call has completed.
  static std::shared_ptr<std::string> start_call(const Session& target, MethodId method,
                                                 std::string_view request,
                                                 const CallOptions& call_options = {}) {
    auto outcome = std::make_shared<std::string>();
    target.call(method, as_bytes(request), call_options,
                [outcome](const CallResult& result) { *outcome = describe_result(result); });
    return outcome;
  }
  std::string wait_for_outcome(const std::shared_ptr<std::string>& outcome) {
    EXPECT_TRUE(simulation.run_until([&] { return !outcome->empty(); }));
    return *outcome;
  }

  testing::ClusterOptions options;
  crpc::testing::NodeOptions client_options;
  std::function<void(ListReplica&)> configure_replica;
  std::string log_text;
  std::map<const Replica*, ListReplica*> applications;
  crpc::testing::Simulation simulation;
  std::optional<testing::SimulatedCluster> cluster;
  crpc::testing::Node* client = nullptr;
  Session session;
  std::uint32_t connection_count = 0;
};

}  // namespace crpc::replication::test
