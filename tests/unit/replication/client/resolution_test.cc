// What becomes of single calls whose connection ends.

#include "crpc/retry.h"
#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class ShardedResolutionTest : public ShardedTest {
 protected:
  ShardedResolutionTest() {
    start_cluster();
    session_ = connect_shard();
  }

  /// Returns a command that is committed, and whose answer is lost.
  TrackedCall& submit_unanswered_command(const CallOptions& options = {}) {
    simulation_.partition_one_way(get_primary(), client_);
    TrackedCall& call = submit_command(session_, options);
    EXPECT_TRUE(simulation_.run_until([&] { return count_effects(call) == 1; }));
    return call;
  }
  /// Returns a command that is transmitted, and never arrives.
  TrackedCall& submit_lost_command(const CallOptions& options = {}) {
    simulation_.partition_one_way(client_, get_primary());
    TrackedCall& call = submit_command(session_, options);
    simulation_.run_for(20us);
    return call;
  }
  /// Ends the client's connection, and keeps it from the next primary until the partitions heal.
  void fail_over_without_resolution() {
    const std::vector<Node*> replicas = list_replicas();
    replicas[0]->restart();
    simulation_.heal_partitions();
    for (const Node* backup : {replicas[1], replicas[2]}) simulation_.partition_nodes(client_, *backup);
    simulation_.run_for(100ms);
    ASSERT_EQ(client_.get_endpoint().get_statistics().connections_lost, 1U);
  }

  Session session_;
};

TEST_F(ShardedResolutionTest, CommittedCallGetsItsResultFromTheNewPrimary) {
  const TrackedCall& call = submit_unanswered_command({.timeout = 100ms});
  get_primary().crash();
  expect_success(call);
  EXPECT_EQ(client_.get_endpoint().get_statistics().calls_retried, 0U);
}

TEST_F(ShardedResolutionTest, LostCallIsRepeatedAtTheNewPrimary) {
  const TrackedCall& call = submit_lost_command({.record_timing = true});
  const TimePoint start_time = simulation_.get_time();
  get_primary().crash();
  expect_success(call);
  EXPECT_EQ(call.result->get_timing().retry_count, 1U);
  EXPECT_NEAR(call.result->get_timing().get_total() / 1.0ms, (simulation_.get_time() - start_time) / 1.0ms,
              1);
}

TEST_F(ShardedResolutionTest, LateRequestDoesNotRunWhenItsPrimaryIsElectedAgain) {
  Node& first_primary = get_primary();
  std::vector<std::pair<Address, Buffer>> delayed_datagrams;
  simulation_.set_send_filter([&](const crpc::testing::Datagram& datagram) {
    if (datagram.source.ip != client_.get_address().ip || datagram.destination != first_primary.get_address())
      return crpc::testing::Verdict::kForward;
    delayed_datagrams.emplace_back(datagram.source, Buffer::copy_from(datagram.bytes));
    return crpc::testing::Verdict::kDrop;
  });
  const TrackedCall& call = submit_command(session_);
  simulation_.run_for(1ms);
  cluster_->start_handover(0);
  expect_success(call);
  for (int count = 0; &get_primary() != &first_primary; ++count) {
    ASSERT_LT(count, 20);
    cluster_->start_handover(0);
    simulation_.run_for(100ms);
  }
  simulation_.set_send_filter({});
  for (const auto& [source, bytes] : delayed_datagrams)
    simulation_.inject_datagram({source, first_primary.get_address(), bytes.get_view()});
  simulation_.run_for(100ms);
  EXPECT_EQ(count_effects(call), 1U);
}

TEST_F(ShardedResolutionTest, LargeCallSurvivesCrashAtEveryStage) {
  simulation_.set_default_link({.latency = 100us});
  std::size_t interrupted_count = 0;
  for (Duration delay = 100us; delay < 100ms; delay = delay * 3 / 2) {
    const TrackedCall& call = submit_command(session_, {.timeout = 5s}, 300'000, 300'000);
    simulation_.run_for(delay);
    if (call.result) break;
    ++interrupted_count;
    get_primary().restart();
    expect_success(call);
    wait_until_healthy();
  }
  EXPECT_GE(interrupted_count, 5U);
}

// The watermark passes a large request while it arrives, long before the client has its outcome.
TEST_F(ShardedResolutionTest, LargeRequestWhoseRefusalWasLostIsResolvedAsNotExecuted) {
  std::size_t fragment_count = 0;
  simulation_.set_send_filter([&](const crpc::testing::Datagram& datagram) {
    const bool is_fragment = datagram.source.ip == client_.get_address().ip && datagram.bytes.size() > 1000;
    return is_fragment && ++fragment_count > 1 ? crpc::testing::Verdict::kDrop
                                               : crpc::testing::Verdict::kForward;
  });
  const TrackedCall& large_call = submit_command(session_, {}, 4000);
  simulation_.run_for(50us);
  simulation_.partition_one_way(get_primary(), client_);
  session_.cancel(large_call.id);
  expect_failure(large_call.result, Status::kCancelled, Execution::kUnknown);
  const TrackedCall& later_call = submit_unanswered_command();
  get_primary().crash();
  expect_success(later_call);
  expect_failure(large_call.resolution, Status::kCancelled, Execution::kNotExecuted);
  simulation_.set_send_filter({});
}

TEST_F(ShardedResolutionTest, ResultsBeyondOneMessageAreResolvedInParts) {
  simulation_.partition_one_way(get_primary(), client_);
  const std::size_t first_index = calls_.size();
  for (int count = 0; count < 3; ++count) submit_command(session_, {.timeout = 20s}, 0, std::size_t{6} << 20);
  ASSERT_TRUE(simulation_.run_until([&] { return count_effects(calls_.back()) == 1; }));
  get_primary().crash();
  for (std::size_t index = first_index; index < calls_.size(); ++index) expect_success(calls_[index]);
}

TEST_F(ShardedResolutionTest, ResolutionsFitTheClientsMaxMessageBytes) {
  Node& client = simulation_.add_client({.limits = {.max_message_bytes = 500}});
  const Session session = ShardedSession(client.get_endpoint(), get_machines().get_seeds(), kBankService,
                                         {.session = {.slot_count = 64}})
                              .get_shard(0);
  expect_success(submit_command(session));
  // The backups store the commands, and only the next primary commits them.
  const std::vector<Node*> replicas = list_replicas();
  for (const Node* backup : {replicas[1], replicas[2]}) simulation_.partition_one_way(*backup, *replicas[0]);
  const std::size_t first_index = calls_.size();
  for (int count = 0; count < 50; ++count) submit_command(session, {}, 0, 200);
  const TrackedCall& large_call = submit_command(session, {}, 0, 600);
  simulation_.run_for(10ms);
  replicas[0]->crash();
  for (std::size_t index = first_index; index + 1 < calls_.size(); ++index) expect_success(calls_[index]);
  expect_failure(large_call.result, Status::kResponseTooLarge, Execution::kExecuted,
                 "max_message_bytes of 500");
}

TEST_F(ShardedResolutionTest, ResponsesUpToMaxMessageBytesSurviveATakeover) {
  constexpr std::size_t kMaxBytes = 5000;
  constexpr std::size_t kMaxFillerBytes = kMaxBytes - sizeof(BankResult);
  Node& client = simulation_.add_client({.limits = {.max_message_bytes = kMaxBytes}});
  const Session session =
      ShardedSession(client.get_endpoint(), get_machines().get_seeds(), kBankService).get_shard(0);
  expect_success(submit_command(session, {}, 0, kMaxFillerBytes));
  const std::vector<Node*> replicas = list_replicas();
  for (const Node* backup : {replicas[1], replicas[2]}) simulation_.partition_one_way(*backup, *replicas[0]);
  const std::size_t first_index = calls_.size();
  for (const std::size_t margin_bytes : {0, 4000, 1, 63, 64, 0})
    submit_command(session, {}, 0, kMaxFillerBytes - margin_bytes);
  const TrackedCall& excessive_call = submit_command(session, {}, 0, kMaxFillerBytes + 1);
  simulation_.run_for(10ms);
  replicas[0]->crash();
  for (std::size_t index = first_index; index + 1 < calls_.size(); ++index) expect_success(calls_[index]);
  expect_failure(excessive_call.result, Status::kResponseTooLarge, Execution::kExecuted);
  EXPECT_GE(get_machines().find_primary()->find_replica()->get_statistics().calls_resolved, 5U);
}

TEST_F(ShardedResolutionTest, CallThatTimesOutBeforeTheTakeoverIsResolvedAfterIt) {
  const TrackedCall& committed_call = submit_unanswered_command({.timeout = 5ms});
  const TrackedCall& lost_call = submit_lost_command({.timeout = 5ms});
  get_primary().crash();
  expect_failure(committed_call.result, Status::kTimeout, Execution::kUnknown);
  expect_failure(lost_call.result, Status::kTimeout, Execution::kUnknown);
  expect_success(committed_call, &TrackedCall::resolution);
  expect_failure(lost_call.resolution, Status::kCancelled, Execution::kNotExecuted);
  expect_success(submit_command(session_));
  EXPECT_EQ(count_effects(lost_call), 0U);
}

TEST_F(ShardedResolutionTest, UnresolvedCallKeepsItsDeadline) {
  const TimePoint deadline = simulation_.get_time() + 300ms;
  const TrackedCall& call = submit_unanswered_command({.deadline = deadline});
  fail_over_without_resolution();
  expect_failure(call.result, Status::kTimeout, Execution::kUnknown);
  EXPECT_LT(simulation_.get_time() - deadline, 1ms);
  simulation_.heal_partitions();
  expect_success(call, &TrackedCall::resolution);
}

TEST_F(ShardedResolutionTest, UnresolvedCallCanBeCancelledAndIsThenNotRepeated) {
  const TrackedCall& call = submit_lost_command();
  fail_over_without_resolution();
  session_.cancel(call.id);
  expect_failure(call.result, Status::kCancelled, Execution::kUnknown);
  simulation_.heal_partitions();
  expect_failure(call.resolution, Status::kCancelled, Execution::kNotExecuted);
  simulation_.run_for(100ms);
  EXPECT_EQ(count_effects(call), 0U);
}

TEST_F(ShardedResolutionTest, CloseCompletesUnresolvedCallWhoseResolutionFollows) {
  const TrackedCall& call = submit_unanswered_command();
  fail_over_without_resolution();
  std::exchange(session_, Session()).close();
  expect_failure(call.result, Status::kClosed, Execution::kUnknown);
  simulation_.heal_partitions();
  expect_success(call, &TrackedCall::resolution);
  simulation_.run_for(5s);
  EXPECT_EQ(client_.get_endpoint().get_statistics().client_sessions, 0U);
}

TEST_F(ShardedResolutionTest, DestroyingTheEndpointEndsUnresolvedAndQueuedCalls) {
  const TrackedCall& unresolved_call = submit_unanswered_command();
  fail_over_without_resolution();
  const TrackedCall& queued_call = submit_command(session_);
  client_.stop();
  expect_failure(unresolved_call.result, Status::kClosed, Execution::kUnknown);
  expect_failure(unresolved_call.resolution, Status::kClosed, Execution::kUnknown);
  expect_failure(queued_call.result, Status::kClosed, Execution::kNotExecuted);
}

TEST_F(ShardedResolutionTest, CallIsResolvedAtTheSamePrimaryAfterItsConnectionWasGivenUp) {
  add_other_clients();
  const Node* const primary = &get_primary();
  const TrackedCall& call = submit_unanswered_command({.timeout = 60s});
  simulation_.run_for(Tuning().give_up_timeout + 2s);
  ASSERT_EQ(&get_primary(), primary);
  simulation_.heal_partitions();
  expect_success(call);
}

TEST_F(ShardedResolutionTest, ResolvedOutcomesAreReleased) {
  const TrackedCall& call = submit_unanswered_command();
  get_primary().crash();
  expect_success(call);
  simulation_.run_for(100ms);
  const ReplicaStatistics statistics = get_machines().find_primary()->find_replica()->get_statistics();
  EXPECT_EQ(statistics.connections, 1U);
  EXPECT_EQ(statistics.completion_record_bytes, 0U);
  // That connection is the new one, which opened during the resolution.
  expect_success(submit_command(session_));
  simulation_.run_for(100ms);
  EXPECT_EQ(get_machines().find_primary()->find_replica()->get_statistics().connections, 1U);
}

TEST_F(ShardedResolutionTest, RetryingSessionAroundShardGivesTheSameResult) {
  session_ = make_retrying_session(session_);
  const TrackedCall& committed_call = submit_unanswered_command();
  const TrackedCall& lost_call = submit_lost_command();
  get_primary().crash();
  expect_success(committed_call);
  expect_success(lost_call);
}

TEST_F(ShardedResolutionTest, ClusterThatWasCreatedAnewNeitherResolvesNorRunsACall) {
  cluster_->start_handover(0);
  simulation_.run_for(100ms);
  expect_success(submit_command(session_));
  const TrackedCall& call = submit_unanswered_command({.timeout = 20s});
  const std::vector<Node*> replicas = list_replicas();
  for (Node* replica : replicas) replica->crash();
  ShardRecord record;
  record.cluster_id = get_machines().get_records()[0].cluster_id + 1;
  record.shard_count = 1;
  record.revision = 1;
  record.addresses = get_machines().get_records()[0].addresses;
  get_machines().set_records({record});
  simulation_.heal_partitions();
  for (Node* replica : replicas) replica->start();
  expect_failure(call.result, Status::kTimeout, Execution::kUnknown, "cluster");
  EXPECT_FALSE(call.resolution);
  expect_failure(submit_command(session_).result, Status::kWrongService, Execution::kNotExecuted, "cluster");
  EXPECT_EQ(get_machines().get_records()[0].epoch, 1U);
}

TEST_F(ShardedTest, OutcomeIsUnknownOnceTheShardHasExpiredTheConnection) {
  start_cluster({.replica = {.server = {.tuning = {.idle_timeout = 2s}}, .resolution_timeout = 1s}});
  const Session session = connect_shard();
  simulation_.partition_one_way(get_primary(), client_);
  const TrackedCall& call = submit_command(session, {.timeout = 60s});
  simulation_.run_for(1ms);
  client_.pause();
  get_primary().crash();
  simulation_.run_for(5s);
  client_.resume();
  expect_failure(call.result, Status::kOutcomeUnknown, Execution::kUnknown, "no longer has the outcomes");
  EXPECT_EQ(count_effects(call), 1U);
}

TEST_F(ShardedTest, NewCallOfAnIdleClientRunsAtAnyTimeAfterATakeover) {
  start_cluster({.replica = {.server = {.tuning = {.idle_timeout = 8s}}, .resolution_timeout = 500ms}});
  const Session session = connect_shard();
  for (const Duration idle_duration : {1000ms, 2900ms, 3100ms, 6000ms}) {
    simulation_.run_for(1s);  // The client acknowledges its last call, and then sends nothing.
    Node& primary = get_primary();
    primary.crash();
    simulation_.run_for(idle_duration);
    expect_success(submit_command(session));
    primary.start();
    simulation_.run_for(1s);
    expect_success(submit_command(session));
  }
}

}  // namespace
}  // namespace crpc::replication::test
