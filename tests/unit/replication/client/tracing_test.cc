#include <sstream>

#include "replication/wire/client_methods.h"
#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

/// Returns the latest record of the bank's method.
SlowCall find_slow_command(crpc::testing::Node& node, std::size_t thread_count = 1) {
  Statistics total;
  for (std::size_t index = 0; index < thread_count; ++index)
    total += node.get_endpoint(index).get_statistics();
  std::vector<SlowCall> calls = total.slow_calls.list_calls();
  std::erase_if(calls, [](const SlowCall& call) { return call.method != kWholeBankMethod; });
  if (calls.empty()) throw Error("the node has no slow command");
  return calls.back();
}

/// Returns the sum of the series in Prometheus text whose name or labels contain `filter`.
double sum_series(const std::string& metrics, std::string_view filter) {
  double sum = 0;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(filter) != std::string::npos) sum += std::stod(line.substr(line.rfind(' ')));
  }
  return sum;
}

class ShardedTracingTest : public ShardedTest {
 protected:
  /// It outlasts a commit for which a held call is deferred.
  void start_cluster_with_long_election_timeout() {
    testing::ClusterOptions options;
    options.replica.election_timeout = 120ms;
    start_cluster(options);
  }
  /// Runs one command whose commit takes `commit_duration`.
  void run_slow_commit(Duration commit_duration, std::size_t request_bytes = 0) {
    const Session session = connect_shard();
    simulation_.run_for(1s);
    const std::vector<Node*> replicas = list_replicas();
    for (Node* backup : {replicas[1], replicas[2]}) backup->pause();
    const TrackedCall& call = submit_command(session, {}, request_bytes);
    simulation_.run_for(commit_duration);
    for (Node* backup : {replicas[1], replicas[2]}) backup->resume();
    expect_success(call);
  }
};

TEST_F(ShardedTracingTest, SlowCommitIsNamedByThePrimary) {
  start_cluster_with_long_election_timeout();
  for (const std::size_t request_bytes : {0, 20'000}) {
    run_slow_commit(75ms, request_bytes);
    const SlowCall incoming = find_slow_command(get_primary());
    EXPECT_GT(incoming.get_duration(CallStage::kCommit), 74ms);
    EXPECT_LT(incoming.get_latency() - incoming.get_duration(CallStage::kCommit), 1ms);
    const SlowCall outgoing = find_slow_command(client_);
    // The primary holds a small call for 50 ms before it reports it as deferred.
    const Duration hold_duration = request_bytes == 0 ? 50ms : 0ms;
    EXPECT_NEAR(outgoing.get_duration(CallStage::kServer) / 1.0ms, hold_duration / 1.0ms, 1);
    EXPECT_NEAR(outgoing.get_duration(CallStage::kDeferred) / 1.0ms, (75ms - hold_duration) / 1.0ms, 1);
    EXPECT_EQ(outgoing.peer, get_primary().get_address());
  }
}

TEST_F(ShardedTracingTest, SlowCommitWithinTheHoldCountsAsServerTime) {
  start_cluster();
  run_slow_commit(30ms);
  const SlowCall incoming = find_slow_command(get_primary());
  EXPECT_GT(incoming.get_duration(CallStage::kCommit), 29ms);
  EXPECT_LT(incoming.get_latency() - incoming.get_duration(CallStage::kCommit), 1ms);
  const SlowCall outgoing = find_slow_command(client_);
  EXPECT_GT(outgoing.get_duration(CallStage::kServer), 29ms);
  EXPECT_LT(outgoing.get_latency() - outgoing.get_duration(CallStage::kServer), 1ms);
  EXPECT_EQ(outgoing.peer, get_primary().get_address());
}

TEST_F(ShardedTracingTest, CommitOfAHeldCallIsNamed) {
  testing::ClusterOptions options;
  options.replica.server.tuning.slow_call_threshold = 1ms;
  start_cluster(options);
  run_slow_commit(3ms);
  EXPECT_GT(find_slow_command(get_primary()).get_duration(CallStage::kCommit), 2500us);
}

// The client asks the backups for a newer epoch, and they defer their answers for much longer than the call.
TEST_F(ShardedTracingTest, LongPollsCountAsNoLatency) {
  start_cluster_with_long_election_timeout();
  run_slow_commit(75ms);
  simulation_.run_for(1s);
  const Statistics statistics = client_.get_endpoint().get_statistics();
  const auto list_methods = [](const Statistics& source) {
    std::vector<MethodId> methods;
    for (const SlowCall& call : source.slow_calls.list_calls()) methods.push_back(call.method);
    return methods;
  };
  EXPECT_THAT(list_methods(statistics), ::testing::ElementsAre(kWholeBankMethod));
  const std::string metrics = format_prometheus(statistics);
  EXPECT_NEAR(sum_series(metrics, "crpc_call_latency_seconds_sum"), 0.08, 0.01);
  EXPECT_NEAR(sum_series(metrics, "crpc_peer_latency_seconds_sum"), 0.08, 0.01);
  // The 75 ms of the commit, without the 50 ms for which the primary holds the call.
  EXPECT_NEAR(sum_series(metrics, R"(phase="deferred")"), 0.025, 0.002);
  for (Node* replica : list_replicas()) {
    EXPECT_THAT(list_methods(replica->get_endpoint().get_statistics()),
                ::testing::Not(::testing::Contains(detail::kGetShardMapMethod)));
  }
}

TEST_F(ShardedTracingTest, LongPollOfACrashedBackupIsNoUnknownOutcome) {
  start_cluster();
  run_slow_commit(30ms);
  list_replicas()[1]->crash();
  simulation_.run_for(3s);
  const Statistics statistics = client_.get_endpoint().get_statistics();
  EXPECT_GT(statistics.calls_failed.get_value(), 0U);
  EXPECT_EQ(statistics.calls_unknown.get_value(), 0U);
}

TEST_F(ShardedTracingTest, CallIsInterceptedOnceAcrossATakeover) {
  start_cluster();
  std::vector<MethodId> methods;
  Node& client = simulation_.add_client({.client_interceptor = [&](ClientCall& call) {
    methods.push_back(call.get_method());
    call.set_metadata("traceparent", "7");
  }});
  const Session session =
      ShardedSession(client.get_endpoint(), get_machines().get_seeds(), kBankService).get_shard(0);
  expect_success(submit_command(session));
  get_primary().crash();
  expect_success(submit_command(session, {.timeout = 10s}));
  EXPECT_THAT(methods, ::testing::ElementsAre(kWholeBankMethod, kWholeBankMethod));
  const SlowCall outgoing = find_slow_command(client);
  EXPECT_GT(outgoing.get_duration(CallStage::kRequeued), outgoing.get_latency() * 9 / 10);
  client.crash();
}

}  // namespace
}  // namespace crpc::replication::test
