// A client that waits for many dead shards sends few watches, but must follow a live shard as fast as any
// other.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

// The dead shards make each watch of shard 0 last 3.2 s.
class ManyWatchesTest : public ShardedTest {
 protected:
  static constexpr std::uint32_t kDeadShardCount = 400;

  ManyWatchesTest() {
    start_cluster({.replica = {.election_timeout = 100ms}, .shard_count = 2});
    session_ = open_session().get_shard(0);
    Node& dead_seed = simulation_.add_client();
    dead_seed.crash();
    const ShardedSession shards(client_.get_endpoint(), dead_seed.get_address(), "other",
                                {.shard_count = kDeadShardCount});
    for (std::uint32_t index = 0; index < kDeadShardCount; ++index)
      submit_command(dead_sessions_.emplace_back(shards.get_shard(index)), {.timeout = 100s});
    // These calls open the connections to the backups.
    for (int count = 0; count < 12; ++count) {
      expect_success(submit_command(session_));
      simulation_.run_for(100ms);
    }
  }

  /// Leaves a watch at each backup of shard 0.
  void stall_briefly() {
    Node& primary = get_primary();
    primary.pause();
    const TrackedCall& call = submit_command(session_);
    simulation_.run_for(50ms);
    primary.resume();
    expect_success(call);
  }
  void restart_backups(void (Node::*stop_node)()) {
    const std::vector<Node*> nodes = list_replicas();
    for (Node* backup : {nodes[1], nodes[2]}) {
      (backup->*stop_node)();
      ASSERT_TRUE(simulation_.run_until([&] { return !backup->is_running(); }, 1s));
      backup->start();
      simulation_.run_for(150ms);
    }
    ASSERT_EQ(&get_primary(), nodes[0]);
  }
  std::int64_t measure_call_ms() {
    const TimePoint start_time = simulation_.get_time();
    expect_success(submit_command(session_, {.timeout = 10s}));
    return (simulation_.get_time() - start_time) / 1ms;
  }
  std::int64_t measure_takeover_ms() {
    get_primary().crash();
    return measure_call_ms();
  }
  std::int64_t measure_handover_ms() {
    simulation_.partition_nodes(client_, get_primary());
    return measure_call_ms();
  }

  Session session_;
  std::vector<Session> dead_sessions_;
};

TEST_F(ManyWatchesTest, StaleConnectionsToTheBackupsDoNotDelayATakeover) {
  restart_backups(&Node::crash);
  EXPECT_LT(measure_takeover_ms(), 300);
}

TEST_F(ManyWatchesTest, WatchesThatStoppingBackupsHaveAnsweredDoNotDelayATakeover) {
  stall_briefly();
  restart_backups(&Node::stop);
  EXPECT_LT(measure_takeover_ms(), 300);
}

TEST_F(ManyWatchesTest, CutOffClientCausesAPromptHandover) { EXPECT_LT(measure_handover_ms(), 700); }

TEST_F(ManyWatchesTest, WatchOfAnEarlierStallDoesNotDelayAHandover) {
  stall_briefly();
  EXPECT_LT(measure_handover_ms(), 900);
}

TEST_F(ManyWatchesTest, StaleConnectionsToTheBackupsDoNotDelayAHandover) {
  restart_backups(&Node::crash);
  EXPECT_LT(measure_handover_ms(), 700);
}

TEST_F(ManyWatchesTest, OutageOfTheClientCausesNoHandover) {
  const Node* const primary = &get_primary();
  for (const bool has_earlier_watch : {false, true}) {
    for (const Duration duration : {300ms, 1100ms, 2300ms, 4700ms}) {
      if (has_earlier_watch) stall_briefly();
      for (Node* replica : list_replicas()) simulation_.partition_nodes(client_, *replica);
      const TrackedCall& call = submit_command(session_, {.timeout = 10s});
      simulation_.run_for(duration);
      simulation_.heal_partitions();
      expect_success(call);
      simulation_.run_for(4s);
      ASSERT_EQ(&get_primary(), primary) << duration / 1ms << " ms, " << has_earlier_watch;
    }
  }
}

TEST_F(ManyWatchesTest, ShardWhoseReplicasHaveAllMovedIsFoundWithinFiveSeconds) {
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    Node& old_node = get_machines().get_machine(0, index).get_node();
    get_machines().replace_machine(0, index);
    wait_until_healthy();
    old_node.crash();
  }
  EXPECT_LT(measure_call_ms(), 5000);
}

TEST_F(ShardedTest, DeadShardsDoNotDelayTheWatchOfANewConnection) {
  constexpr std::uint32_t kShardCount = 30;
  start_cluster({.shard_count = kShardCount});
  const ShardedSession shards = open_session();
  for (std::uint32_t shard_index = 1; shard_index < kShardCount; ++shard_index) {
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      get_machines().get_machine(shard_index, index).get_node().crash();
    submit_command(shards.get_shard(shard_index), {.timeout = 60s});
  }
  simulation_.run_for(2s);
  get_primary().crash();
  const TimePoint crash_time = simulation_.get_time();
  expect_success(submit_command(shards.get_shard(0)));
  EXPECT_LE((simulation_.get_time() - crash_time) / 1ms, 100);
}

// See journal/bugs/former-replica-delays-search.md.
TEST_F(ShardedTest, ClientWithManyWatchesFindsMovedReplicasWithinFiveSeconds) {
  constexpr std::uint32_t kDeadShardCount = 600;
  start_cluster({.replica = {.election_timeout = 100ms}, .shard_count = 2});
  const Session session = open_session().get_shard(1);
  expect_success(submit_command(session));
  Node& dead_seed = simulation_.add_client();
  dead_seed.crash();
  const ShardedSession dead_shards(client_.get_endpoint(), dead_seed.get_address(), "other",
                                   {.shard_count = kDeadShardCount});
  std::vector<Session> dead_sessions;
  for (std::uint32_t index = 0; index < kDeadShardCount; ++index)
    submit_command(dead_sessions.emplace_back(dead_shards.get_shard(index)), {.timeout = 100s});

  // This backup never learns of the move, so it keeps answering with the first record.
  testing::Machine& former_machine = get_machines().get_machine(1, 2);
  former_machine.set_store_reachable(false);
  const auto isolate_from = [&](testing::Machine& machine) {
    simulation_.partition_nodes(former_machine.get_node(), machine.get_node());
  };
  for (const std::size_t index : {0, 1}) isolate_from(get_machines().get_machine(1, index));
  for (const std::size_t index : {2, 1, 0}) {
    Node& old_node = get_machines().get_machine(1, index).get_node();
    isolate_from(get_machines().replace_machine(1, index));
    wait_until_healthy();
    if (index != 2) old_node.crash();
  }
  const TimePoint start_time = simulation_.get_time();
  expect_success(submit_command(session, {.timeout = 60s}));
  const std::int64_t latency_ms = (simulation_.get_time() - start_time) / 1ms;
  EXPECT_LT(latency_ms, 5000);
}

}  // namespace
}  // namespace crpc::replication::test
