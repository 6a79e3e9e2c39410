// A default session adds slots for the latency of commits, but not for the log thread's queue.

#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

class CommitSlotsTest : public ShardLoadFixture {
 protected:
  void delay_backups(Duration latency) {
    for (const std::size_t index : {1, 2})
      simulation.set_link(get_node(0), get_node(index), {.latency = latency});
  }
};

TEST_F(CommitSlotsTest, DefaultSessionAddsSlotsForCommitsOf3Milliseconds) {
  start_shard();
  delay_backups(3ms);
  start_commands(*client, 20'000);
  simulation.run_for(2s);
  EXPECT_GT(measure_goodput(500ms), 18'000);
  EXPECT_EQ(count_failures(), 0U);
}

// 64 commands take 3.2 ms, so none is held for long enough to be deferred, which would add a slot too.
TEST_F(CommitSlotsTest, BusyLogThreadAtMostDoublesTheSlots) {
  configure_replica = [this](ListReplica& application) {
    application.machine.command_hook = [this](Operation& /*command*/) {
      consume_log_thread_time(50us);
      return true;
    };
  };
  start_shard();
  start_commands(*client, 40'000);
  simulation.run_for(500ms);
  ASSERT_GT(measure_goodput(200ms), 10'000);
  ASSERT_GT(client->get_endpoint().get_statistics().queued_calls, 1000U);
  EXPECT_LE(client->get_endpoint().get_statistics().slots_in_use, 64U);
}

}  // namespace
}  // namespace crpc::replication::test
