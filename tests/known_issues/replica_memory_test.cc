// Open bugs of the limits on a replica's memory.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueReplicaMemoryTest : public ShardFixture {};

// See journal/bugs/large-results-refuse-small-commands.md.
TEST_F(KnownIssueReplicaMemoryTest, LargeResultsOfManyClientsDoNotBlockSmallCommandsOfTheirMethod) {
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation& command) {
      if (as_text(command.get_input()) != "large") return false;
      std::ranges::fill(command.allocate_result(7 << 20), std::byte{1});
      return true;
    };
  };
  start_shard();
  // Each client crashes before it has pulled its response.
  for (int count = 0; count < 32; ++count) {
    crpc::testing::Node& writer = simulation.add_client();
    const std::uint64_t command_count = get_replica(0).get_statistics().commands_applied;
    start_call(ShardedSession(writer.get_endpoint(), cluster->get_seeds(), "list").get_shard(0),
               kAppendMethod, "large");
    ASSERT_TRUE(simulation.run_until(
        [&] { return get_replica(0).get_statistics().commands_applied > command_count; }));
    writer.crash();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(append_item("small"), "1"), "are reserved for small commands");
}

}  // namespace
}  // namespace crpc::replication::test
