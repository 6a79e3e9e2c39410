// Open bugs of sharded sessions.

#include <gtest/gtest-spi.h>

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueShardedTest : public ShardedTest {};

/// See journal/bugs/former-replica-delays-search.md.
TEST_F(KnownIssueShardedTest, ClientWithManyWatchesFindsMovedReplicasWithinFiveSeconds) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency_ms, 5000), "latency_ms");
}

/// See journal/bugs/waiting-calls-end-unknown.md.
TEST_F(KnownIssueShardedTest, CallsThatWaitOutsideTheLogAreNotExecutedAfterBothBackupsDie) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(to_string(execution), "not_executed"), "unknown");
}

}  // namespace
}  // namespace crpc::replication::test
