// The gap that clients under load see when a replica fails.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

enum class Failure : std::uint8_t {
  kCrash,
  kPause,
  kOutgoingPartition,
  kIncomingPartition,
  kPartitionFromBackups,
  kHandover,
  kDrain,
  kBackupCrash,
};

struct TakeoverCase {
  const char* name;
  Failure failure;
  Duration max_gap;
};

void PrintTo(const TakeoverCase& takeover, std::ostream* output) {  // NOLINT(readability-identifier-naming)
  *output << takeover.name;
}

class TakeoverTest : public ShardedTest, public ::testing::WithParamInterface<TakeoverCase> {
 protected:
  void inject_failure(const std::vector<Node*>& clients) {
    const std::vector<Node*> replicas = list_replicas();
    Node& primary = *replicas[0];
    std::vector<Node*> peers{replicas[1], replicas[2]};
    if (GetParam().failure != Failure::kPartitionFromBackups)
      peers.insert(peers.end(), clients.begin(), clients.end());
    switch (GetParam().failure) {
      case Failure::kCrash:
        return primary.crash();
      case Failure::kPause:
        return primary.pause();
      case Failure::kHandover:
        return cluster_->start_handover(0);
      case Failure::kDrain:
        return get_machines().find_primary()->find_replica()->start_drain();
      case Failure::kBackupCrash:
        return replicas[1]->crash();
      default:
        for (const Node* peer : peers) {
          if (GetParam().failure != Failure::kIncomingPartition)
            simulation_.partition_one_way(primary, *peer);
          if (GetParam().failure != Failure::kOutgoingPartition)
            simulation_.partition_one_way(*peer, primary);
        }
    }
  }
};

TEST_P(TakeoverTest, EveryCallSucceedsOnceAfterShortGap) {
  simulation_.set_default_link({.latency = 100us, .faults = {.loss = 0.01}});
  start_cluster();
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                        {.client_count = 8, .sessions_per_client = 20, .mean_burst_interval = 1ms});
  simulation_.run_for(150ms);
  const Node* const first_primary = &get_primary();
  inject_failure(workload.get_clients());
  simulation_.run_for(250ms);
  workload.stop_submitting();
  ASSERT_TRUE(simulation_.run_until([&] { return workload.is_settled(); }));

  EXPECT_EQ(&get_primary() == first_primary, GetParam().failure == Failure::kBackupCrash);
  EXPECT_THAT(check_history(workload.get_calls(), cluster_->get_commands()), IsEmpty());
  EXPECT_GT(workload.get_calls().size(), 5000U);
  for (const CallRecord& call : workload.get_calls())
    ASSERT_EQ(call.completions.at(0).status, Status::kOk) << call.completions[0].error_message;
  const Duration gap = find_longest_gap(workload.get_calls(), 0);
  RecordProperty("gap_us", static_cast<int>(gap / 1us));
  EXPECT_LE(gap / 1us, GetParam().max_gap / 1us);
}

INSTANTIATE_TEST_SUITE_P(
    Failures, TakeoverTest,
    ::testing::Values(TakeoverCase{"Crash", Failure::kCrash, 100ms},
                      TakeoverCase{"Pause", Failure::kPause, 100ms},
                      TakeoverCase{"OutgoingPartition", Failure::kOutgoingPartition, 100ms},
                      TakeoverCase{"IncomingPartition", Failure::kIncomingPartition, 100ms},
                      TakeoverCase{"PartitionFromBackups", Failure::kPartitionFromBackups, 100ms},
                      TakeoverCase{"Handover", Failure::kHandover, 20ms},
                      TakeoverCase{"Drain", Failure::kDrain, 20ms},
                      TakeoverCase{"BackupCrash", Failure::kBackupCrash, 10ms}),
    ::testing::PrintToStringParamName());

// With hundreds of clients, each further handshake adds about 10 ms to the gap.
TEST_P(TakeoverTest, ClientsNeedAboutOneHandshakeEach) {
  simulation_.set_default_link({.latency = 100us});
  start_cluster();
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                        {.client_count = 4, .mean_burst_interval = 1ms});
  const auto count_handshakes = [&] {
    std::uint64_t count = 0;
    for (Node* client : workload.get_clients())
      count += client->get_endpoint().get_statistics().handshakes_completed;
    return count;
  };
  simulation_.run_for(1s);
  const std::uint64_t earlier_count = count_handshakes();
  inject_failure(workload.get_clients());
  simulation_.run_for(150ms);
  const bool is_reachable = GetParam().failure == Failure::kPartitionFromBackups;
  // A primary that refuses for longer than a tick gets a connection too.
  EXPECT_LE(count_handshakes() - earlier_count, is_reachable ? 8U : 5U);
}

TEST_F(ShardedTest, MoveOfABackupLeavesTheGapOfAHandover) {
  simulation_.set_default_link({.latency = 100us, .faults = {.loss = 0.01}});
  start_cluster();
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                        {.client_count = 8, .sessions_per_client = 20, .mean_burst_interval = 2ms});
  simulation_.run_for(100ms);
  get_machines().replace_machine(0, 2);
  simulation_.run_for(1500ms);
  workload.stop_submitting();
  ASSERT_TRUE(simulation_.run_until([&] { return workload.is_settled(); }));

  EXPECT_EQ(get_machines().find_primary()->find_replica()->get_status().epoch, 3U);
  EXPECT_THAT(check_history(workload.get_calls(), cluster_->get_commands()), IsEmpty());
  for (const CallRecord& call : workload.get_calls())
    ASSERT_EQ(call.completions.at(0).status, Status::kOk) << call.completions[0].error_message;
  const Duration gap = find_longest_gap(workload.get_calls(), 0);
  RecordProperty("gap_us", static_cast<int>(gap / 1us));
  EXPECT_LE(gap / 1us, 20'000);
}

/// The parameter is the longest delay of the disks. The longer one makes the client's watches frequent.
class SlowDiskOverloadTest : public ShardedTest, public ::testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(DiskDelays, SlowDiskOverloadTest, ::testing::Values(100ms, 400ms),
                         [](const auto& test) { return std::to_string(test.param / 1ms) + "Milliseconds"; });

TEST_P(SlowDiskOverloadTest, OverloadAfterATakeoverIsNotReportedWithTheOldPrimarysReason) {
  start_cluster({.replica = {.data_directory = "data"}});
  const Session session = open_session({.session = {.slot_count = 1}}).get_shard(0);
  expect_success(submit_command(session));
  const std::vector<Node*> replicas = list_replicas();
  for (const Node* backup : {replicas[1], replicas[2]}) {
    simulation_.partition_one_way(*replicas[0], *backup);
    simulation_.partition_one_way(*backup, *replicas[0]);
  }
  simulation_.run_for(200ms);
  expect_success(submit_command(session));
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    get_machines().get_machine(0, index).set_disk_delay(GetParam());
  for (int count = 0; count < 600; ++count) {
    // A client watches for a takeover once a call that the primary holds is a second old.
    submit_command(session, {.timeout = 3s});
    simulation_.run_for(15ms);
  }
  std::map<std::string, int> status_counts;
  for (const TrackedCall& call : calls_)
    ++status_counts[std::string(to_string(wait_for_result(call.result).status))];
  EXPECT_EQ(status_counts["unavailable"], 0);
  EXPECT_GT(status_counts["server_overloaded"], 100);
}

// The deposed primary answers the client's watches, with its lack of a majority as the reason.
TEST_F(ShardedTest, CallBehindALongCommandIsNotReportedWithTheOldPrimarysReason) {
  start_cluster({.replica = {.server = {.thread_count = 2}}});
  const Session session = open_session({.session = {.slot_count = 1}}).get_shard(0);
  expect_success(submit_command(session));
  const std::vector<Node*> replicas = list_replicas();
  for (const Node* backup : {replicas[1], replicas[2]}) simulation_.partition_nodes(*replicas[0], *backup);
  simulation_.run_for(1s);
  expect_success(submit_command(session));
  testing::Machine& primary = *get_machines().find_primary();
  cluster_->get_resource_model(primary) = {&primary.get_node(), 1, 4s};
  submit_command(session, {.timeout = 10s});
  simulation_.run_for(100ms);
  cluster_->get_resource_model(primary) = {};
  const TrackedCall& held_call = submit_command(session, {.timeout = 10s});
  const CallResult& result = wait_for_result(submit_command(session, {.timeout = 3s}).result);
  EXPECT_NE(result.status, Status::kUnavailable) << result.get_error_message();
  EXPECT_EQ(result.execution, Execution::kNotExecuted);
  expect_success(held_call);
}

// Refused attempts to open a connection must not teach its congestion control that the path is slow.
TEST_F(ShardedTest, BacklogLeavesPromptlyAfterTheShardHasRefusedForLong) {
  simulation_.set_default_link({.latency = 1ms, .faults = {.loss = 0.03}});
  start_cluster();
  std::vector<ShardedSession> sessions(40);
  for (ShardedSession& session : sessions) {
    session = ShardedSession(simulation_.add_client().get_endpoint(), get_machines().get_seeds(),
                             kBankService, ShardedSessionOptions{.shard_count = 1});
  }
  const std::vector<Node*> replicas = list_replicas();
  // The backoff of the attempts alone is up to 50 ms.
  int slow_round_count = 0;
  for (Duration outage = 300ms; outage < 1200ms; outage += 20ms) {
    for (Node* backup : {replicas[1], replicas[2]}) backup->pause();
    simulation_.run_for(550ms);  // The primary holds calls for 500 ms before it refuses them.
    const std::size_t first_index = calls_.size();
    for (const ShardedSession& session : sessions) {
      for (int count = 0; count < 20; ++count) submit_command(session.get_shard(0), {.timeout = 20s}, 200);
    }
    simulation_.run_for(outage);
    for (Node* backup : {replicas[1], replicas[2]}) backup->resume();
    const TimePoint resume_time = simulation_.get_time();
    for (std::size_t index = first_index; index < calls_.size(); ++index)
      ASSERT_EQ(wait_for_result(calls_[index].result).status, Status::kOk);
    if (simulation_.get_time() - resume_time > 80ms) ++slow_round_count;
  }
  EXPECT_LE(slow_round_count, 6) << "of 45 rounds";
}

// A connection that waits for its opening has queued calls, but it is idle, which discards its loss rate.
TEST_F(ShardedTest, LossDuringAnOutageDoesNotSlowTheBacklog) {
  simulation_.set_default_link({.latency = 1ms});
  start_cluster();
  const std::vector<Node*> replicas = list_replicas();
  for (Node* backup : {replicas[1], replicas[2]}) backup->pause();
  simulation_.run_for(100ms);
  const Session session = open_session({.session = {.slot_count = 256}, .shard_count = 1}).get_shard(0);
  for (int count = 0; count < 60; ++count) submit_command(session, {.timeout = 20s}, 1000);
  simulation_.run_for(100ms);
  simulation_.partition_one_way(client_, *replicas[0]);
  simulation_.run_for(1500ms);
  simulation_.heal_partitions();
  simulation_.run_for(300ms);
  for (Node* backup : {replicas[1], replicas[2]}) backup->resume();
  expect_success(calls_.front());
  const TimePoint start_time = simulation_.get_time();
  for (const TrackedCall& call : calls_) ASSERT_EQ(wait_for_result(call.result).status, Status::kOk);
  EXPECT_LT((simulation_.get_time() - start_time) / 1ms, 35);
}

/// See journal/bugs/waiting-calls-end-unknown.md.
TEST_F(ShardedTest, CallsThatWaitOutsideTheLogAreNotExecutedAfterBothBackupsDie) {
  start_cluster();
  const Session session = connect_shard();
  const Session other_session =
      ShardedSession(simulation_.add_client().get_endpoint(), get_machines().get_seeds(), kBankService)
          .get_shard(0);
  expect_success(submit_command(other_session));
  const std::vector<Node*> nodes = list_replicas();
  for (Node* backup : {nodes[1], nodes[2]}) backup->crash();
  const TrackedCall& logged_call = submit_command(session, {.timeout = 2s});
  // The primary stops appending after its election timeout of 50 ms, and closes its connections after 500 ms.
  simulation_.run_for(250ms);
  const TrackedCall& waiting_call = submit_command(session, {.timeout = 2s});
  const TrackedCall& other_call = submit_command(other_session, {.timeout = 2s});
  // The connection of `other_call` has no command in the log.
  ASSERT_EQ(wait_for_result(other_call.result).execution, Execution::kNotExecuted);
  ASSERT_EQ(wait_for_result(logged_call.result).execution, Execution::kUnknown);
  const Execution execution = wait_for_result(waiting_call.result).execution;
  EXPECT_EQ(to_string(execution), "not_executed");
}

}  // namespace
}  // namespace crpc::replication::test
