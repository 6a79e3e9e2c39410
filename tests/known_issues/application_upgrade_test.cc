// Wrong rollouts that the safeguards of docs/upgrades.md miss.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/application_upgrade_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueApplicationUpgradeTest : public ApplicationUpgradeFixture {};

// See journal/bugs/rollback-skips-confirmed-commands.md.
TEST_F(KnownIssueApplicationUpgradeTest, RollbackStopsAtACommandThatACheckpointCovers) {
  options.replica.data_directory = "data";
  options.replica.max_log_bytes = 64 << 10;
  configure_replica = add_command;
  start_shard();
  ASSERT_EQ(call_method(session, kAddedMethod, "a"), "1");
  for (int count = 2; count <= 40; ++count)
    ASSERT_EQ(append_item(std::string(1000, 'x')), std::to_string(count));
  simulation.run_for(1s);
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    ASSERT_GT(get_replica(index).get_statistics().checkpoints_written, 0);
  configure_replica = {};
  const bool is_rolled_back = roll_out();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_rolled_back), "is_rolled_back");
}

// See journal/bugs/unknown-profile-bypasses-method-check.md.
TEST_F(KnownIssueApplicationUpgradeTest, NewCommandStopsNoMemberThatWasSilent) {
  start_shard();
  configure_replica = add_command;
  restart_replica(0);
  wait_until_healthy();
  if (wait_for_primary() != 0) transfer_primary(0);
  // Replica 2 lacks the command, and never answers the replacement of replica 1.
  get_node(2).pause();
  cluster->replace_machine(0, 1);
  simulation.run_for(2s);
  ASSERT_EQ(kTransferPrimary.call_blocking(open_plain_session(0), {get_node(1).get_address()}).error_message,
            "");
  simulation.run_for(1s);
  ASSERT_EQ(wait_for_primary(), 1);
  call_method(session, kAddedMethod, "a");
  get_node(2).resume();
  simulation.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_replica(2).is_ready()) << get_replica(2).get_status().reason,
                          "which this replica has not");
}

}  // namespace
}  // namespace crpc::replication::test
