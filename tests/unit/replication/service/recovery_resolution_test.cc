// The outcomes of calls that are in flight during an operator's recovery.

#include "crpc/retry.h"
#include "unit/replication/service/recovered_shard_fixture.h"

namespace crpc::replication::test {
namespace {

class RecoveryResolutionTest : public RecoveredShardFixture {};

// See journal/bugs/second-recovery-executes-rejected-calls.md.
TEST_F(RecoveryResolutionTest, CallThatALaterRecoveryCanRestoreEndsAsUnknown) {
  simulation.partition_nodes(get_node(0), get_node(2));
  simulation.partition_one_way(get_node(0), *client);
  const auto resolution = std::make_shared<std::string>();
  wait_for_outcome(start_call(session, kAppendMethod, "b",
                              {.timeout = 10ms, .on_resolution = [=](const CallResult& result) {
                                 *resolution = describe_result(result);
                               }}));
  get_node(1).crash();
  replace_disk(0);
  simulation.heal_partitions();
  simulation.run_for(1s);
  recover_shard(2, false);
  EXPECT_THAT(wait_for_outcome(resolution), HasSubstr("outcome_unknown/unknown: the shard was recovered"));
  EXPECT_EQ(call_method(open_plain_session(2), kListMethod), "a");

  for (const std::size_t index : {0, 2}) replace_disk(index);
  get_node(1).start();
  simulation.run_for(1s);
  recover_shard(1, false);
  EXPECT_EQ(call_method(open_plain_session(1), kListMethod), "a,b");
}

TEST_F(RecoveryResolutionTest, CallIsRepeatedAfterLosslessRecoveries) {
  simulation.partition_one_way(*client, get_node(0));
  const auto outcome = start_call(session, kAppendMethod, "b");
  for (int count = 0; count < 2; ++count) recover_shard(0, true);
  simulation.heal_partitions();
  EXPECT_EQ(wait_for_outcome(outcome), "2");
}

// See journal/bugs/new-call-after-recovery-is-unknown.md.
TEST_F(RecoveryResolutionTest, FirstCallsOfAnIdleClientSucceedAfterALossyRecovery) {
  recover_after_disk_loss();
  const auto query_outcome = start_call(session, kListMethod, "");
  EXPECT_EQ(append_item("b"), "2");
  EXPECT_THAT(wait_for_outcome(query_outcome), ::testing::AnyOf("a", "a,b"));
  EXPECT_EQ(list_items(), "a,b");
}

TEST_F(RecoveryResolutionTest, FirstCallOfARetryingSessionSucceedsAfterALossyRecovery) {
  recover_after_disk_loss();
  EXPECT_EQ(call_method(make_retrying_session(session), kAppendMethod, "b"), "2");
}

TEST_F(RecoveryResolutionTest, FirstCallOfAnIdleClientSucceedsAfterALosslessRecoveryAndACrash) {
  crash_after_lossless_recovery();
  EXPECT_EQ(append_item("b"), "2");
}

TEST_F(RecoveryResolutionTest, ExpiredQueryIsNotExecutedAfterALossyRecovery) {
  recover_after_disk_loss();
  EXPECT_THAT(resolve_expired_call(kListMethod), HasSubstr("/not_executed"));
}

class RefusedRepetitionTest : public RecoveredShardFixture {
 protected:
  static constexpr MethodId kGuardedMethod = 900;

  RefusedRepetitionTest() {
    configure_replica = [this](ListReplica& application) {
      application.replica.register_method(kGuardedMethod, [this](ServerCall& call, Proposal& proposal) {
        if (is_refusing) return call.refuse("is_refusing is true");
        proposal.set_command(call.request());
      });
    };
  }

  bool is_refusing = false;
};

TEST_F(RefusedRepetitionTest, CallThatAnotherCopyMayHaveEndsAsUnknown) {
  simulation.partition_nodes(get_node(0), get_node(2));
  simulation.partition_one_way(get_node(0), *client);
  const auto outcome = start_call(session, kGuardedMethod, "b", {.timeout = 10s});
  const auto retried_outcome =
      start_call(make_retrying_session(session), kGuardedMethod, "c", {.timeout = 10s});
  simulation.run_for(10ms);
  is_refusing = true;
  get_node(1).crash();
  replace_disk(0);
  simulation.heal_partitions();
  simulation.run_for(1s);
  recover_shard(2, false);
  EXPECT_THAT(wait_for_outcome(outcome), HasSubstr("outcome_unknown/unknown: the shard was recovered"));
  EXPECT_THAT(wait_for_outcome(retried_outcome), HasSubstr("outcome_unknown/unknown"));
  EXPECT_THAT(call_method(session, kGuardedMethod, "d"), HasSubstr("/not_executed: is_refusing is true"));
}

TEST_F(RecoveryResolutionTest, RepeatedCallHasOneEffectAfterEachRecovery) {
  simulation.partition_nodes(get_node(0), get_node(2));
  simulation.partition_one_way(get_node(0), *client);
  const auto outcome = start_call(session, kAppendMethod, "b", {.timeout = 10s});
  simulation.run_for(10ms);
  get_node(1).crash();
  replace_disk(0);
  simulation.heal_partitions();
  simulation.run_for(1s);
  recover_shard(2, false);
  EXPECT_EQ(wait_for_outcome(outcome), "2");
  EXPECT_EQ(list_items(), "a,b");

  for (const std::size_t index : {0, 2}) replace_disk(index);
  get_node(1).start();
  simulation.run_for(1s);
  recover_shard(1, false);
  EXPECT_EQ(call_method(open_plain_session(1), kListMethod), "a,b");
}

}  // namespace
}  // namespace crpc::replication::test
