#include "replication/service/peer_sessions.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class LogPortTest : public ShardFixture {
 protected:
  Address get_log_address(std::size_t index) { return get_node(index).get_endpoint(1).get_local_address(); }
  void block_log_ports() {
    simulation.set_send_filter(
        [this, port = get_log_address(0).port](const crpc::testing::Datagram& datagram) {
          return datagram.destination.port == port && datagram.source.port != get_node(0).get_address().port
                     ? crpc::testing::Verdict::kDrop
                     : crpc::testing::Verdict::kForward;
        });
  }
  /// Runs 100 commands and 100 queries, and returns the calls that the main port of a backup got meanwhile.
  std::uint64_t count_main_port_calls() {
    const auto count_calls = [this] { return get_replica(1).get_server().get_statistics().handlers_run; };
    const std::uint64_t previous_count = count_calls();
    for (int index = 0; index < 100; ++index) {
      EXPECT_EQ(append_item("x"), std::to_string(++item_count_));
      EXPECT_EQ(list_items().size(), 2 * item_count_ - 1);
    }
    return count_calls() - previous_count;
  }

  std::size_t item_count_ = 0;
};

TEST_F(LogPortTest, EntriesAndBarriersBypassTheEndpointThreadsOfABackup) {
  start_shard();
  EXPECT_LT(count_main_port_calls(), 10);
  simulation.run_for(10s);
  EXPECT_LT(count_main_port_calls(), 10);
}

TEST_F(LogPortTest, AShardUsesTheMainPortsWhileItsLogPortsAreBlocked) {
  start_shard();
  const Epoch epoch = get_replica(0).get_status().epoch;
  block_log_ports();
  const TimePoint block_time = simulation.get_time();
  EXPECT_GE(count_main_port_calls(), 190);
  EXPECT_LT(simulation.get_time() - block_time, 2 * options.replica.election_timeout);
  simulation.run_for(10s);
  EXPECT_GE(count_main_port_calls(), 200);

  simulation.set_send_filter({});
  simulation.run_for(2s);
  count_main_port_calls();
  EXPECT_LT(count_main_port_calls(), 10);
  EXPECT_EQ(get_replica(0).get_status().epoch, epoch);
  EXPECT_EQ(log_text, "");
}

TEST_F(LogPortTest, ARestartedBackupGetsEntriesOnItsNewLogPort) {
  start_shard();
  get_node(1).crash();
  get_node(1).start();
  wait_until_healthy();
  simulation.run_for(2s);
  count_main_port_calls();
  EXPECT_LT(count_main_port_calls(), 10);
}

TEST_F(LogPortTest, TheSlotLimitForClientsDoesNotSlowTheLog) {
  options.replica.server.limits.max_slots_per_session = 2;
  simulation.set_default_link({.latency = 200us});
  start_shard();
  const std::string command(1000, 'x');
  for (int index = 0; index < 5000; ++index) {
    get_replica(0).submit_command(kAppendMethod, as_bytes(command), [](const CallResult&) {});
    simulation.run_for(20us);
  }
  EXPECT_GT(get_replica(0).get_statistics().commands_applied, 4900);
}

TEST_F(LogPortTest, TheSlotLimitForClientsDoesNotSlowTheLogOnTheMainPorts) {
  options.replica.server.limits.max_slots_per_session = 2;
  options.replica.server.limits.max_credits_per_session = 2;
  simulation.set_default_link({.latency = 200us});
  start_shard();
  block_log_ports();
  simulation.run_for(100ms);
  const std::string command(1000, 'x');
  for (int index = 0; index < 5000; ++index) {
    get_replica(0).submit_command(kAppendMethod, as_bytes(command), [](const CallResult&) {});
    simulation.run_for(20us);
  }
  EXPECT_GT(get_replica(0).get_statistics().commands_applied, 4900);
  EXPECT_TRUE(cluster->is_healthy());
}

TEST_F(LogPortTest, ALogPortRequiresAReplicasKeyAndItsToken) {
  std::vector<ClusterKey> keys;
  for (const char* name : {"replica", "frontend"}) keys.emplace_back(ClusterKey::generate()).name = name;
  options.replica.server.credentials = Credentials(keys);
  client_options.credentials = keys[1];
  start_shard();
  EXPECT_THAT(call_method(open_plain_session(1), detail::kGetLogPortMethod), HasSubstr("permission_denied"));
  const std::string response = call_method(
      simulation.add_client({.credentials = keys[0]}).open_session(get_node(1)), detail::kGetLogPortMethod);
  const auto log_port = detail::FieldReader(as_bytes(response)).read_value<detail::LogPort>();
  ASSERT_EQ(log_port.port, get_log_address(1).port);

  const auto send_fragment = [&](const ClusterKey& key, std::uint64_t token) {
    detail::ByteBuffer fragment;
    fragment.append_value(detail::FragmentHeader{1, 1, 0, token});
    fragment.append_value(std::byte{0});
    const Session caller = simulation.add_client({.credentials = key})
                               .get_endpoint()
                               .open_session(get_log_address(1), {.service_name = detail::kLogServiceName});
    return call_method(caller, detail::kConsensusFragmentMethod, as_text(fragment.get_view()));
  };
  EXPECT_THAT(send_fragment(keys[1], log_port.token), HasSubstr("permission_denied/not_executed"));
  EXPECT_THAT(send_fragment(keys[0], log_port.token + 1),
              HasSubstr("the token is not that of this log port"));
  EXPECT_EQ(send_fragment(keys[0], log_port.token), "");
}

}  // namespace
}  // namespace crpc::replication::test
