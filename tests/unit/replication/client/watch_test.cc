// The requests with which a client looks for a new primary must not overload a shard that is only slow.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class WatchTest : public ShardedTest {
 protected:
  /// Includes the library's own calls.
  std::uint64_t count_submitted_calls() { return client_.get_endpoint().get_statistics().calls_submitted; }

  std::vector<Session> connect_sessions(std::uint32_t connection_count) {
    std::vector<Session> sessions;
    for (std::uint32_t index = 0; index < connection_count; ++index) {
      sessions.push_back(open_session({.session = {.connection_index = index}}).get_shard(0));
      expect_success(submit_command(sessions.back()));
    }
    return sessions;
  }
  /// Makes a call every 100 ms, until the connections to the backups are open.
  void connect_backups(const Session& session) {
    for (int count = 0; count < 10; ++count) {
      expect_success(submit_command(session));
      simulation_.run_for(100ms);
    }
  }
};

TEST_F(WatchTest, SparseCallsToSlowPrimaryCauseNoWatch) {
  constexpr std::size_t kCallCount = 20;
  simulation_.set_default_link({.latency = 8ms});
  start_cluster({.replica = {.election_timeout = 500ms}});
  const Session session = connect_shard();
  simulation_.run_for(1s);
  expect_success(submit_command(session));
  const std::uint64_t earlier_count = count_submitted_calls();
  for (std::size_t count = 0; count < kCallCount; ++count) {
    simulation_.run_for(50ms);
    expect_success(submit_command(session));
  }
  EXPECT_EQ(count_submitted_calls() - earlier_count, kCallCount);
}

TEST_F(WatchTest, SimultaneousConnectionsToSlowShardsCauseNoWatch) {
  constexpr std::uint32_t kShardCount = 12;
  simulation_.set_default_link({.latency = 8ms});
  start_cluster({.replica = {.election_timeout = 500ms}, .shard_count = kShardCount});
  const ShardedSession shards = open_session();
  const std::uint64_t earlier_count = count_submitted_calls();
  for (std::uint32_t index = 0; index < kShardCount; ++index) submit_command(shards.get_shard(index));
  for (const TrackedCall& call : calls_) expect_success(call);
  // Each shard gets the command, and the call that opens the connection.
  EXPECT_EQ(count_submitted_calls() - earlier_count, 2 * kShardCount);
}

TEST_F(WatchTest, DeadPrimaryAmongSimultaneousConnectionsIsReplacedPromptly) {
  constexpr std::uint32_t kShardCount = 30;
  start_cluster({.shard_count = kShardCount});
  const ShardedSession shards = open_session();
  get_primary().crash();
  const TimePoint crash_time = simulation_.get_time();
  for (std::uint32_t index = 0; index < kShardCount; ++index) submit_command(shards.get_shard(index));
  for (const TrackedCall& call : calls_) expect_success(call);
  EXPECT_LE((simulation_.get_time() - crash_time) / 1ms, 100);
}

TEST_F(WatchTest, SearchForUnreachableShardBacksOff) {
  start_cluster();
  const Session session = connect_shard();
  for (Node* replica : list_replicas()) simulation_.partition_nodes(client_, *replica);
  const std::uint64_t earlier_count = count_submitted_calls();
  const TrackedCall& call = submit_command(session, {.timeout = 20s});
  simulation_.run_for(10s);
  // Each second has up to one search at four addresses, and one watch at each replica.
  EXPECT_LE(count_submitted_calls() - earlier_count, 100U);
  simulation_.heal_partitions();
  expect_success(call);
}

TEST_F(WatchTest, ConnectionsToOneShardShareAWatch) {
  start_cluster({.replica = {.election_timeout = 500ms}});
  const std::vector<Session> sessions = connect_sessions(50);
  Node& primary = get_primary();
  primary.pause();
  const std::uint64_t earlier_count = count_submitted_calls();
  for (const Session& session : sessions) submit_command(session);
  simulation_.run_for(150ms);
  EXPECT_EQ(count_submitted_calls() - earlier_count, sessions.size() + kReplicaCount - 1);
  primary.resume();
  for (const TrackedCall& call : calls_) expect_success(call);
}

TEST_F(WatchTest, WaitingWatchDrawsFewPolls) {
  start_cluster({.replica = {.election_timeout = 500ms}});
  const Session session = connect_shard();
  get_primary().pause();
  const Statistics& statistics = client_.get_endpoint().get_statistics();
  const std::uint64_t earlier_count = statistics.polls_sent;
  submit_command(session);
  simulation_.run_for(200ms);
  EXPECT_LE(statistics.polls_sent - earlier_count, 2 * (kReplicaCount - 1));
}

TEST_F(WatchTest, ClientThatIsBehindConnectsToTheBackupsSlowly) {
  constexpr std::uint32_t kShardCount = 20;
  start_cluster({.shard_count = kShardCount});
  const auto count_handshakes = [&](Duration cpu_per_datagram) {
    BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, kShardCount,
                          {.client_count = 1, .node = {.hardware = {.cpu_per_datagram = cpu_per_datagram}}});
    simulation_.run_for(2s);
    workload.stop_submitting();
    return workload.get_clients()[0]->get_endpoint().get_statistics().handshakes_completed;
  };
  EXPECT_GE(count_handshakes(0ms), kReplicaCount * kShardCount);
  EXPECT_LT(count_handshakes(2ms), 2 * kShardCount);
}

TEST_F(WatchTest, ManyClientsThatConnectAtOnceLeaveTheBackupsAlone) {
  constexpr std::uint32_t kShardCount = 10;
  constexpr std::size_t kClientCount = 150;
  simulation_.set_default_link({.latency = 1ms});
  start_cluster({.replica = {.election_timeout = 500ms},
                 .shard_count = kShardCount,
                 .hardware = {.cpu_per_datagram = 120us, .cpu_per_sent_datagram = 120us}});
  std::vector<Node*> clients;
  std::vector<ShardedSession> sessions;
  for (std::size_t count = 0; count < kClientCount; ++count) {
    clients.push_back(&simulation_.add_client());
    sessions.emplace_back(clients.back()->get_endpoint(), get_machines().get_seeds(), kBankService);
  }
  for (const ShardedSession& shards : sessions) {
    for (std::uint32_t index = 0; index < kShardCount; ++index)
      submit_command(shards.get_shard(index), {.timeout = 10s});
  }
  for (const TrackedCall& call : calls_) ASSERT_EQ(wait_for_result(call.result).status, Status::kOk);
  std::uint64_t handshake_count = 0;
  for (Node* client : clients)
    handshake_count += client->get_endpoint().get_statistics().handshakes_completed;
  EXPECT_LT(handshake_count, 3 * kClientCount * kShardCount / 2);
}

TEST_F(WatchTest, IdleConnectionFollowsThePrimaryThatAnotherHasFound) {
  start_cluster();
  const std::vector<Session> sessions = connect_sessions(2);
  get_primary().crash();
  expect_success(submit_command(sessions[0]));
  simulation_.run_for(100ms);
  const TimePoint start_time = simulation_.get_time();
  expect_success(submit_command(sessions[1]));
  EXPECT_LT((simulation_.get_time() - start_time) / 1ms, 5);
}

TEST_F(WatchTest, StalledShardsShareOneRateOfRequests) {
  constexpr std::uint32_t kShardCount = 50;
  start_cluster({.replica = {.election_timeout = 2s}, .shard_count = kShardCount});
  const ShardedSession shards = open_session();
  for (std::uint32_t index = 0; index < kShardCount; ++index) submit_command(shards.get_shard(index));
  for (const TrackedCall& call : calls_) expect_success(call);
  for (std::uint32_t index = 0; index < kShardCount; ++index) {
    get_machines().get_machine(index, 0).get_node().pause();
    submit_command(shards.get_shard(index), {.timeout = 10s});
  }
  simulation_.run_for(300ms);
  const std::uint64_t earlier_count = count_submitted_calls();
  simulation_.run_for(800ms);
  // 125 shards per second ask their three replicas.
  EXPECT_LE(count_submitted_calls() - earlier_count, 300U);
}

TEST_F(WatchTest, ClientThatIsBehindDoesNotWatchAnsweringPrimaries) {
  constexpr std::uint32_t kShardCount = 12;
  start_cluster({.shard_count = kShardCount});
  Node& client = simulation_.add_client({.hardware = {.cpu_per_datagram = 5ms}});
  const ShardedSession shards(client.get_endpoint(), get_machines().get_seeds(), kBankService);
  const Statistics& statistics = client.get_endpoint().get_statistics();
  const std::uint64_t earlier_count = statistics.calls_submitted;
  for (std::uint32_t index = 0; index < kShardCount; ++index) submit_command(shards.get_shard(index));
  for (const TrackedCall& call : calls_) expect_success(call);
  EXPECT_EQ(statistics.calls_submitted - earlier_count, 2 * kShardCount);
}

TEST_F(WatchTest, RareCallsNeedFewOtherDatagrams) {
  constexpr std::size_t kCallCount = 80;
  start_cluster();
  const Session session = connect_shard();
  connect_backups(session);
  const Statistics& statistics = client_.get_endpoint().get_statistics();
  const std::uint64_t earlier_count = statistics.call_datagrams_sent;
  for (std::size_t count = 0; count < kCallCount; ++count) {
    simulation_.schedule_task(750ms, [&] { submit_command(session); });
    simulation_.run_for(750ms);
  }
  simulation_.run_for(10ms);
  for (const TrackedCall& call : calls_) expect_success(call);
  // Each backup's connection is renewed once in this minute.
  EXPECT_EQ(statistics.call_datagrams_sent - earlier_count, kCallCount + 2);
}

TEST_F(WatchTest, DeadReplicaGetsFewDatagrams) {
  start_cluster();
  for (const bool is_primary : {true, false}) {
    client_.restart();
    const Session session = connect_shard();
    connect_backups(session);
    simulation_.run_for(5s);
    Node& replica = *list_replicas()[is_primary ? 0 : 1];
    replica.crash();
    const auto datagram_count = std::make_shared<int>(0);
    simulation_.set_send_filter([datagram_count, client = client_.get_address(),
                                 address = replica.get_address()](const crpc::testing::Datagram& datagram) {
      *datagram_count += datagram.source.ip == client.ip && datagram.destination == address ? 1 : 0;
      return crpc::testing::Verdict::kForward;
    });
    for (int count = 0; count < 50; ++count) {
      expect_success(submit_command(session));
      simulation_.run_for(1s);
    }
    // On 20 seeds, a backup gets 53 to 106 datagrams. A primary gets 65 to 71, or 74 to 81 if its silent
    // connection stays open.
    EXPECT_LT(*datagram_count, is_primary ? 75 : 125) << is_primary;
    replica.start();
    wait_until_healthy();
  }
}

TEST_F(WatchTest, TakeoverOnASlowPathNeedsOneWatchAndNoDatagramForTheRelease) {
  simulation_.set_default_link({.latency = 4ms});
  start_cluster({.replica = {.election_timeout = 100ms}});
  const Session session = connect_shard();
  connect_backups(session);
  get_primary().crash();
  const std::uint64_t earlier_count = count_submitted_calls();
  expect_success(submit_command(session));
  const std::uint64_t datagram_count = client_.get_endpoint().get_statistics().call_datagrams_sent;
  simulation_.run_for(500ms);
  EXPECT_EQ(client_.get_endpoint().get_statistics().call_datagrams_sent, datagram_count);
  // The command, a watch at each backup, the resolution, the opening and the release.
  EXPECT_EQ(count_submitted_calls() - earlier_count, 6U);
}

// The dead shards make each watch of shard 0 last 512 ms, which is longer than a primary tolerates cut-off
// clients. See journal/bugs/stale-watches-cause-handovers.md.
class LongWatchTest : public WatchTest {
 protected:
  static constexpr std::uint32_t kShardCount = 64;

  LongWatchTest() {
    start_cluster({.replica = {.election_timeout = 500ms}, .shard_count = kShardCount});
    const ShardedSession shards = open_session();
    session_ = shards.get_shard(0);
    expect_success(submit_command(session_));
    for (std::uint32_t shard_index = 1; shard_index < kShardCount; ++shard_index) {
      for (std::size_t index = 0; index < kReplicaCount; ++index)
        get_machines().get_machine(shard_index, index).get_node().crash();
      submit_command(dead_sessions_.emplace_back(shards.get_shard(shard_index)), {.timeout = 60s});
    }
    connect_backups(session_);
  }

  /// Makes a call while the client cannot reach `nodes` for `duration`. Returns true if that moves the
  /// primary.
  bool causes_handover(const std::vector<Node*>& nodes, Duration duration) {
    const Node* const primary = &get_primary();
    for (Node* node : nodes) simulation_.partition_nodes(client_, *node);
    const TrackedCall& call = submit_command(session_, {.timeout = 10s});
    simulation_.run_for(duration);
    simulation_.heal_partitions();
    expect_success(call);
    simulation_.run_for(600ms);
    return &get_primary() != primary;
  }

  Session session_;
  std::vector<Session> dead_sessions_;
};

TEST_F(LongWatchTest, OnlyALastingLossOfThePrimaryAloneCausesAHandover) {
  for (const Duration duration : {1s, 3s, 5s})
    EXPECT_FALSE(causes_handover(list_replicas(), duration)) << duration / 1ms;
  // The primary answers again just after the second watch, which reports its silence, has left.
  EXPECT_FALSE(causes_handover({&get_primary()}, 500ms));
  EXPECT_TRUE(causes_handover({&get_primary()}, 1200ms));
}

// The watermark after the last call finds the primary dead, so the connection transmits no later call.
// See journal/bugs/silent-connection-hides-takeover.md.
TEST_F(ShardedTest, CallsThatASilentConnectionDoesNotTransmitCauseAWatch) {
  start_cluster();
  const Session session = connect_shard();
  for (const Duration idle_duration : {0ms, 3ms, 10ms, 30ms, 100ms, 1100ms}) {
    for (const std::size_t request_bytes : {0, 50'000, 500'000}) {
      expect_success(submit_command(session, {}, request_bytes, request_bytes));
      Node& primary = get_primary();
      primary.crash();
      simulation_.run_for(idle_duration);
      SCOPED_TRACE(std::to_string(idle_duration / 1ms) + " ms, " + std::to_string(request_bytes));
      expect_success(submit_command(session, {.timeout = 700ms}, request_bytes));
      primary.start();
      wait_until_healthy();
    }
  }
}

class UnconnectedClientTest : public ShardedTest {
 protected:
  /// Returns the sessions of a client that knows the former primaries, which have stopped, and no connection.
  std::vector<Session> open_outdated_sessions(std::uint32_t shard_count) {
    start_cluster({.shard_count = shard_count});
    const ShardedSession shards = open_session();
    std::vector<Session> sessions;
    for (std::uint32_t index = 0; index < shard_count; ++index) {
      sessions.push_back(shards.get_shard(index));
      get_machines().find_primary(index)->get_node().crash();
    }
    simulation_.run_for(500ms);
    return sessions;
  }
};

// See journal/bugs/unconnected-client-never-watches.md.
TEST_F(UnconnectedClientTest, CallThatExpiresBeforeAStallFindsTheNewPrimaryForTheNext) {
  const Session session = open_outdated_sessions(1).front();
  EXPECT_EQ(wait_for_result(submit_command(session, {.timeout = 5ms}).result).status, Status::kTimeout);
  simulation_.run_for(100ms);
  expect_success(submit_command(session, {.timeout = 5ms}));
}

TEST_F(UnconnectedClientTest, CallsToManyDeadPrimariesDoNotPostponeEachOthersWatches) {
  std::vector<const TrackedCall*> calls;
  for (const Session& session : open_outdated_sessions(30))
    calls.push_back(&submit_command(session, {.timeout = 200ms}));
  for (const TrackedCall* call : calls) expect_success(*call);
}

}  // namespace
}  // namespace crpc::replication::test
