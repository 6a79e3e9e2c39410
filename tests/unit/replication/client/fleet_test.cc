// Takeovers with many shards, or many connections to one.

#include "unit/replication/client/sharded_fixture.h"
#include "wire/datagram.h"

namespace crpc::replication::test {
namespace {

TEST_F(ShardedTest, LossOfZoneDelaysOnlyTheShardsWhosePrimaryWasThere) {
  constexpr std::uint32_t kShardCount = 30;
  simulation_.set_default_link({.latency = 500us, .faults = {.loss = 0.01}});
  start_cluster({.shard_count = kShardCount});
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, kShardCount,
                        {.client_count = 2, .mean_burst_interval = 400us});
  simulation_.run_for(100ms);
  for (std::uint32_t index = 0; index < kShardCount; ++index)
    get_machines().get_machine(index, index % kReplicaCount).get_node().crash();
  simulation_.run_for(200ms);
  workload.stop_submitting();
  ASSERT_TRUE(simulation_.run_until([&] { return workload.is_settled(); }));

  EXPECT_THAT(check_history(workload.get_calls(), cluster_->get_commands()), IsEmpty());
  for (const CallRecord& call : workload.get_calls()) ASSERT_EQ(call.completions.at(0).status, Status::kOk);
  for (std::uint32_t index = 0; index < kShardCount; ++index) {
    const bool has_lost_primary = index % kReplicaCount == 0;
    EXPECT_EQ(get_machines().get_records()[index].epoch > 1, has_lost_primary) << index;
    EXPECT_LE(find_longest_gap(workload.get_calls(), index) / 1ms, has_lost_primary ? 100 : 40) << index;
  }
}

// A thread with thousands of them would otherwise run nothing but their timers.
TEST_F(ShardedTest, WaitingConnectionsWakeTheirThreadRarely) {
  constexpr std::uint32_t kConnectionCount = 100;
  start_cluster();
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
    sessions.push_back(open_session({.session = {.connection_index = index}}).get_shard(0));
    expect_success(submit_command(sessions.back()));
  }
  const std::vector<Node*> replicas = list_replicas();
  for (Node* replica : replicas) replica->pause();
  std::vector<const TrackedCall*> calls;
  for (const Session& session : sessions) {
    calls.push_back(&submit_command(session, {.timeout = 10s}));
    simulation_.run_for(37us);
  }
  const std::uint64_t poll_count = simulation_.get_statistics().poll_count;
  simulation_.run_for(2s);
  EXPECT_LT((simulation_.get_statistics().poll_count - poll_count) / kConnectionCount, 100U);
  for (Node* replica : replicas) replica->resume();
  for (const TrackedCall* call : calls) expect_success(*call);
}

TEST_F(ShardedTest, ConnectionsWithPostponedHandshakesAskTheReplicasRarely) {
  constexpr std::uint32_t kConnectionCount = 1500;
  start_cluster();
  Node& primary = get_primary();
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < kConnectionCount; ++index)
    sessions.push_back(open_session({.session = {.connection_index = index}}).get_shard(0));
  simulation_.set_send_filter([&primary](const crpc::testing::Datagram& datagram) {
    if (datagram.source == primary.get_address() &&
        static_cast<crpc::detail::DatagramType>(datagram.bytes[0]) == crpc::detail::DatagramType::kWelcome)
      primary.consume_cpu_time(1ms, 0);
    return crpc::testing::Verdict::kForward;
  });
  const std::uint64_t initial_count = client_.get_endpoint().get_statistics().calls_submitted;
  for (const Session& session : sessions) submit_command(session, {.timeout = 10s});
  for (const TrackedCall& call : calls_) ASSERT_EQ(wait_for_result(call.result).status, Status::kOk);
  // Four of them need no stall. With watches during the postponement there are 17.
  EXPECT_LT((client_.get_endpoint().get_statistics().calls_submitted - initial_count) / kConnectionCount,
            12U);
}

TEST_F(ShardedTest, CallsOfParallelConnectionsAreResolved) {
  // Slow calls saturate a thread of the first primary.
  const auto slow_down_call = [this](ServerCall& call) {
    Node& node = get_machines().get_machine(0, 0).get_node();
    for (std::size_t index = 0; index < 4 && node.is_running() && !is_reserved_method(call.get_method());
         ++index) {
      if (&node.get_endpoint(index) == Endpoint::get_current()) node.consume_cpu_time(20us, index);
    }
  };
  start_cluster({.replica = {.server = {.thread_count = 5, .interceptor = slow_down_call}}});
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                        {.client_count = 1, .sessions_per_client = 4, .mean_burst_interval = 30us});
  const Endpoint& endpoint = workload.get_clients()[0]->get_endpoint();
  const auto count_busy_connections = [&] {
    return std::ranges::count_if(endpoint.list_connections(), [](const ConnectionInfo& connection) {
      return connection.calls_in_flight > 4;
    });
  };
  for (int count = 0; count < 500 && count_busy_connections() < 2; ++count) simulation_.run_for(1ms);
  ASSERT_GE(count_busy_connections(), 2);
  get_primary().crash();
  workload.stop_submitting();
  ASSERT_TRUE(simulation_.run_until([&] { return workload.is_settled(); }));
  EXPECT_THAT(check_history(workload.get_calls(), cluster_->get_commands()), IsEmpty());
  for (const CallRecord& call : workload.get_calls()) ASSERT_EQ(call.completions.at(0).status, Status::kOk);
}

}  // namespace
}  // namespace crpc::replication::test
