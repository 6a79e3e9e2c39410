// Open bugs of sharded sessions.

#include <gtest/gtest-spi.h>

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueShardedTest : public ShardedTest {};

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
