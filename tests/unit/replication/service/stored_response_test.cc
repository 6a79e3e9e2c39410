// A former primary whose memory holds the responses of crashed clients. See
// journal/bugs/stored-responses-block-the-log.md.

#include "replication/wire/client_methods.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class StoredResponseTest : public ShardFixture {
 protected:
  static constexpr std::size_t kMemoryBytes = 4 << 20;
  static constexpr std::size_t kMaxMessageBytes = 2 << 20;

  /// Afterwards replica 0 is a backup without room for a large request.
  void fill_memory_of_former_primary() {
    options.replica.server.limits.max_server_memory_bytes = kMemoryBytes;
    configure_replica = [](ListReplica& application) {
      application.machine.query_hook = [](Operation& query) {
        query.set_result(as_bytes(std::string(900 << 10, 'x')));
        return true;
      };
    };
    start_shard();
    // Each client crashes before it has pulled its response.
    for (int count = 0; count < 4; ++count) {
      crpc::testing::Node& reader = simulation.add_client();
      const std::uint64_t query_count = get_replica(0).get_statistics().queries_run;
      start_call(reader.open_session(get_node(0)), kListMethod, "", {.timeout = 60s});
      ASSERT_TRUE(
          simulation.run_until([&] { return get_replica(0).get_statistics().queries_run > query_count; }));
      reader.crash();
    }
    transfer_primary(1);
  }
};

TEST_F(StoredResponseTest, ResponsesOfAFormerPrimaryDoNotBlockItsLog) {
  fill_memory_of_former_primary();
  ASSERT_EQ(append_item(std::string(1 << 20, 'x')), "1");
  simulation.run_for(100ms);
  EXPECT_EQ(get_state(0).items.size(), 1);
}

TEST_F(StoredResponseTest, ResponsesOfAFormerPrimaryDoNotBlockASnapshot) {
  options.replica.max_log_bytes = 1 << 20;
  fill_memory_of_former_primary();
  get_node(0).pause();
  for (int count = 1; count <= 16; ++count)
    ASSERT_EQ(append_item(std::string(512 << 10, 'x')), std::to_string(count));
  simulation.run_for(2s);
  get_node(0).resume();
  EXPECT_TRUE(simulation.run_until([&] { return get_state(0).items.size() == 16; }, 2s));
  EXPECT_GT(get_replica(0).get_statistics().snapshot_bytes_read, 0);
}

TEST_F(StoredResponseTest, ControlRequestsExceedTheLimitByAtMostTwoMessages) {
  options.replica.server.limits.max_message_bytes = kMaxMessageBytes;
  fill_memory_of_former_primary();
  // Each sender crashes before its request has arrived.
  get_node(0).set_ingress_rate(50e6);
  const std::string request(1 << 20, 'x');
  for (int count = 0; count < 12; ++count) {
    crpc::testing::Node& sender = simulation.add_client();
    start_call(sender.open_session(get_node(0)), detail::kResolveCallsMethod, request, {.timeout = 60s});
    simulation.run_for(20ms);
    sender.crash();
  }
  const std::uint64_t used_bytes = get_replica(0).get_server().get_statistics().server_memory_bytes;
  EXPECT_GT(used_bytes, kMemoryBytes);
  EXPECT_LE(used_bytes, kMemoryBytes + 2 * kMaxMessageBytes);
}

}  // namespace
}  // namespace crpc::replication::test
