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

TEST_F(RecordLimitTest, TheRecordOfAHungCallOutlivesTheWatermark) {
  options.replica.data_directory = "data";
  options.replica.election_timeout = 1s;
  start_shard();
  crpc::testing::NodeOptions node_options;
  node_options.tuning.give_up_timeout = 1s;
  const Session hung_session = open_session(simulation.add_client(node_options));
  ASSERT_EQ(call_method(hung_session, kAppendMethod, "a"), "1");
  // These records stay, so the primary logs acknowledgements throughout.
  ASSERT_EQ(append_item("b"), "2");
  simulation.partition_one_way(get_node(0), *client);
  for (int count = 0; count < 3; ++count) start_call(session, kSummaryMethod, "large", {.timeout = 100s});
  simulation.run_for(500ms);
  for (const std::size_t index : {1, 2}) get_machine(index).set_disk_delay(15s);
  std::vector<std::string> resolutions;
  const CallOptions call_options{.timeout = 100ms, .on_resolution = [&](const CallResult& result) {
                                   resolutions.push_back(describe_result(result));
                                 }};
  const auto outcome = start_call(hung_session, kAppendMethod, "c", call_options);
  simulation.run_for(900ms);
  ASSERT_THAT(*outcome, HasSubstr("timeout/unknown"));
  // This call keeps the connection open until the hung one has finished.
  const auto later_outcome = start_call(hung_session, kAppendMethod, "d", {.timeout = 100s});
  ASSERT_TRUE(simulation.run_until([&] { return get_state(0).items.size() == 3; }, 20s));
  simulation.run_for(500ms);
  ASSERT_EQ(*later_outcome, "");
  ASSERT_THAT(resolutions, ::testing::IsEmpty());
  for (const std::size_t index : {1, 2}) get_machine(index).set_disk_delay(500us);
  ASSERT_TRUE(simulation.run_until([&] { return !resolutions.empty(); }, 20s));
  EXPECT_THAT(resolutions, ::testing::ElementsAre("3"));
  EXPECT_GT(get_record_bytes(), 3 * kLargeResultBytes);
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
