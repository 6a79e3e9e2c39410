// The limit of completion records, and what frees them.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class RecordLimitTest : public ShardFixture {
 protected:
  RecordLimitTest() {
    configure_replica = [](ListReplica& application) {
      application.machine.command_hook = [](Operation& command) {
        if (as_text(command.get_input()) != "large") return false;
        std::ranges::fill(command.allocate_result(kLargeResultBytes), std::byte{1});
        return true;
      };
      // Only the record is large.
      application.replica.register_command(
          kSummaryMethod,
          {.respond = [](ByteView, ByteView, Responder& responder) { responder.respond(as_bytes("done")); }});
    };
    start_shard();
  }

  Session open_session(crpc::testing::Node& node) {
    return ShardedSession(node.get_endpoint(), cluster->get_seeds(), "list").get_shard(0);
  }
  std::uint64_t get_record_bytes() { return get_replica(1).get_statistics().completion_record_bytes; }

  static constexpr MethodId kSummaryMethod = 3;
  static constexpr std::size_t kLargeResultBytes = std::size_t{8} << 20;
};

TEST_F(RecordLimitTest, AClientThatIsDestroyedLeavesNoRecord) {
  crpc::testing::Node& node = simulation.add_client();
  ASSERT_EQ(call_method(open_session(node), kAppendMethod, std::string(100'000, 'x')), "1");
  node.stop();
  simulation.run_for(50ms);
  EXPECT_EQ(get_record_bytes(), 0);
  EXPECT_EQ(get_replica(1).get_statistics().connections, 0);
}

TEST_F(RecordLimitTest, ASessionThatIsClosedLeavesNoRecord) {
  ASSERT_EQ(append_item(std::string(100'000, 'x')), "1");
  session = {};
  simulation.run_for(2s);
  EXPECT_EQ(get_record_bytes(), 0);
}

TEST_F(RecordLimitTest, IdleClientsDoNotFillTheRecords) {
  std::vector<Session> sessions;
  for (int count = 0; count < 40; ++count) {
    sessions.push_back(open_session(simulation.add_client()));
    ASSERT_EQ(call_method(sessions.back(), kSummaryMethod, "large"), "done");
    simulation.run_for(100ms);
  }
  simulation.run_for(1s);
  EXPECT_LT(get_record_bytes(), 2 * kLargeResultBytes);
  EXPECT_EQ(get_replica(1).get_statistics().connections, sessions.size());
}

TEST_F(RecordLimitTest, AnUnacknowledgedRecordOutlivesTheLoggingOfAcknowledgements) {
  ASSERT_EQ(append_item("a"), "1");
  simulation.partition_one_way(get_node(0), *client);
  std::vector<std::shared_ptr<std::string>> outcomes;
  outcomes.reserve(3);
  for (int count = 0; count < 3; ++count)
    outcomes.push_back(start_call(session, kSummaryMethod, "large", {.timeout = 10s}));
  simulation.run_for(500ms);
  ASSERT_GT(get_record_bytes(), 3 * kLargeResultBytes);
  get_node(0).crash();
  for (const auto& outcome : outcomes) EXPECT_EQ(wait_for_outcome(outcome), "done");
  EXPECT_EQ(get_replica(1).get_statistics().commands_applied, 4);
}

TEST_F(RecordLimitTest, ABurstOfLargeResultsStaysWithinTheLimitAndFinishes) {
  ASSERT_EQ(append_item("a"), "1");
  std::vector<std::shared_ptr<std::string>> outcomes;
  for (int count = 0; count < 40; ++count) {
    const Session other = open_session(simulation.add_client());
    outcomes.push_back(start_call(other, kSummaryMethod, "large", {.timeout = 10s}));
    outcomes.push_back(start_call(other, kSummaryMethod, "large", {.timeout = 10s}));
  }
  std::uint64_t max_record_bytes = 0;
  for (const auto& outcome : outcomes) {
    ASSERT_TRUE(simulation.run_until([&] {
      max_record_bytes = std::max(max_record_bytes, get_record_bytes());
      return !outcome->empty();
    }));
    EXPECT_EQ(*outcome, "done");
  }
  EXPECT_GT(max_record_bytes, 192 << 20);
  EXPECT_LT(max_record_bytes, (256 << 20) + kLargeResultBytes);
  EXPECT_EQ(get_replica(wait_for_primary()).get_statistics().commands_applied, outcomes.size() + 1);
}

}  // namespace
}  // namespace crpc::replication::test
