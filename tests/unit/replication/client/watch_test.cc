// The requests with which a client looks for a new primary must not overload a shard that is only slow.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class WatchTest : public ShardedTest {
 protected:
  /// Includes the library's own calls.
  std::uint64_t count_submitted_calls() { return client_.get_endpoint().get_statistics().calls_submitted; }
};

TEST_F(WatchTest, SparseCallsToSlowPrimaryCauseNoWatch) {
  constexpr std::size_t kCallCount = 20;
  simulation_.set_default_link({.latency = 8ms});
  start_cluster({.replica = {.election_timeout = 500ms}});
  const Session session = connect_shard();
  // The next refresh of the addresses follows the first by at least 2.5 s.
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

}  // namespace
}  // namespace crpc::replication::test
