#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "simulation/replication/bank_cluster.h"

namespace crpc::replication::test {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// The results of one call.
struct TrackedCall {
  BankRequest request;
  CallId id = 0;
  std::optional<CallResult> result{};
  std::optional<CallResult> resolution{};
};

class ShardedTest : public ::testing::Test {
 protected:
  using Node = crpc::testing::Node;
  /// Above the ids of a BankWorkload.
  static constexpr std::uint64_t kFirstCallId = std::uint64_t{1} << 32;

  void start_cluster(const testing::ClusterOptions& options = {}) {
    cluster_.emplace(simulation_, options);
    wait_until_healthy();
  }
  void wait_until_healthy() {
    for (int count = 0; count < 1000 && !get_machines().is_healthy(); ++count) simulation_.run_for(10ms);
    ASSERT_TRUE(get_machines().is_healthy()) << cluster_->describe_replicas();
  }
  testing::SimulatedCluster& get_machines() { return cluster_->get_machines(); }
  Node& get_primary() { return get_machines().find_primary()->get_node(); }
  /// Returns the three nodes of shard 0, the primary first.
  std::vector<Node*> list_replicas() {
    std::vector<Node*> nodes{&get_primary()};
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (Node* node = &get_machines().get_machine(0, index).get_node(); node != nodes[0])
        nodes.push_back(node);
    }
    return nodes;
  }

  /// A primary that most of its clients cannot reach would hand over.
  void add_other_clients() {
    BankWorkload(simulation_, get_machines().get_seeds(), kBankService, 1, {.mean_burst_interval = 20ms});
  }
  ShardedSession open_session(const ShardedSessionOptions& options = {}) {
    return {client_.get_endpoint(), get_machines().get_seeds(), kBankService, options};
  }
  /// Returns shard 0, with an open connection.
  Session connect_shard() {
    Session session = open_session().get_shard(0);
    expect_success(submit_command(session));
    return session;
  }

  TrackedCall& submit_command(const Session& session, CallOptions options = {}, std::size_t request_bytes = 0,
                              std::size_t response_bytes = 0) {
    TrackedCall& call = calls_.emplace_back();
    call.request = {{kFirstCallId + calls_.size() - 1, 0, 1}, response_bytes};
    options.on_resolution = [&call](const CallResult& result) { call.resolution = result; };
    call.id = session.call(kWholeBankMethod, encode_bank_request(call.request, request_bytes), options,
                           [&call](const CallResult& result) {
                             EXPECT_FALSE(call.result);
                             call.result = result;
                           });
    return call;
  }
  const CallResult& wait_for_result(const std::optional<CallResult>& result) {
    if (!simulation_.run_until([&] { return result.has_value(); }, 100s))
      throw Error("no result within 100 s");
    return *result;
  }
  std::size_t count_effects(const TrackedCall& call) const {
    std::size_t count = 0;
    for (const auto& commands : cluster_->get_commands())
      count += std::ranges::count(commands, call.request.operation);
    return count;
  }
  /// Expects an intact response and one effect.
  void expect_success(const TrackedCall& call,
                      std::optional<CallResult> TrackedCall::*member = &TrackedCall::result) {
    const CallResult& result = wait_for_result(call.*member);
    ASSERT_EQ(result.status, Status::kOk) << result.get_error_message();
    const std::optional<BankResult> response = decode_bank_response(call.request, result.response());
    ASSERT_TRUE(response);
    EXPECT_EQ(response->call_id, call.request.operation.call_id);
    EXPECT_EQ(count_effects(call), 1U);
  }
  void expect_failure(const std::optional<CallResult>& pending_result, Status status, Execution execution,
                      const std::string& message = "") {
    const CallResult& result = wait_for_result(pending_result);
    EXPECT_EQ(to_string(result.status), to_string(status)) << result.get_error_message();
    EXPECT_EQ(to_string(result.execution), to_string(execution));
    EXPECT_THAT(result.get_error_message(), HasSubstr(message));
  }

  std::deque<TrackedCall> calls_;
  crpc::testing::Simulation simulation_;
  std::optional<BankCluster> cluster_;
  Node& client_ = simulation_.add_client();
};

}  // namespace crpc::replication::test
