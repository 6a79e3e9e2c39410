// See journal/bugs/second-recovery-executes-rejected-calls.md.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/recovery_fixture.h"
#include "simulation/consensus/simulated_operator.h"

namespace crpc::replication::detail::simulation {
namespace {

class KnownIssueOperatorRecoveryTest : public ShardRecoveryTest {
 protected:
  void replace_disk(std::size_t node_index) {
    cut_power(node_index);
    shard->get_disk(node_index).erase();
    shard->start_process(node_index);
  }
};

TEST_F(KnownIssueOperatorRecoveryTest, SecondRecoveryKeepsNoEntryThatTheFirstHasDiscarded) {
  options.has_disks = true;
  start_shard();
  run_for(seconds(1));
  cut_power(kC);
  commit_command();
  run_for(seconds(1));
  cut_power(kB);
  replace_disk(kA);
  shard->start_process(kC);
  SimulatedOperator tool(*shard);
  const crpc_tool::RecoveryProposal first = SimulatedOperator::choose_proposal(tool.fetch_delayed_report());
  ASSERT_EQ(first.source, get_node_address(kC));
  ASSERT_EQ(tool.execute_proposal(first), "");
  wait_for_primary();
  commit_command();

  for (const std::size_t node_index : {kA, kC}) cut_power(node_index);
  for (const std::size_t node_index : {kA, kC}) replace_disk(node_index);
  shard->start_process(kB);
  const crpc_tool::RecoveryProposal second = SimulatedOperator::choose_proposal(tool.fetch_delayed_report());
  ASSERT_EQ(second.source, get_node_address(kB));
  EXPECT_THAT(second.description, HasSubstr("calls that have ended as not executed take effect"));
  const LogIndex kept_index = std::min(second.plan.last_index, second.plan.max_index);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(kept_index, first.plan.last_index), "kept_index");
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
