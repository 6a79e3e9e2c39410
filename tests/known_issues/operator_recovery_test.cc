// See journal/bugs/recover-misses-a-silent-backup.md.

#include <gtest/gtest-spi.h>

#include "simulation/consensus/recovery_fixture.h"
#include "simulation/consensus/simulated_operator.h"

namespace crpc::replication::detail::simulation {
namespace {

class KnownIssueOperatorRecoveryTest : public ShardRecoveryTest {};

TEST_F(KnownIssueOperatorRecoveryTest, RecoverFindsABackupBeforeItsElectionTimeout) {
  options.has_disks = true;
  start_shard();
  const ShardRecord earlier = shard->get_stored_record().value();
  cut_power(kC);
  move_shard(kA, kB, kD);
  expect_convergence();
  commit_command();

  // Only D keeps that command, and the restored record has the former member C instead of D.
  for (const std::size_t node_index : {kA, kB}) {
    cut_power(node_index);
    shard->get_disk(node_index).erase();
  }
  shard->get_store().set_records(kService, {earlier});
  start_all_processes();
  run_for(options.consensus.election_timeout / 2);
  const SimulatedOperator tool(*shard);
  const crpc_tool::RecoveryProposal proposal = SimulatedOperator::choose_proposal(tool.fetch_report());
  const auto expect_no_violation = [&] {
    try {
      tool.check_proposal(proposal);
    } catch (const Violation& violation) {
      ADD_FAILURE() << violation.what();
    }
  };
  EXPECT_NONFATAL_FAILURE(expect_no_violation(), "D has a better copy");

  run_for(seconds(1));
  EXPECT_EQ(SimulatedOperator::choose_proposal(tool.fetch_report()).source, get_node_address(kD));
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
