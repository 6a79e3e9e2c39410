// Key changes at max_connections, with many connections, and during faults.

#include <map>

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class RotationLimitsTest : public SimulationTest {
 public:
  void open_connections(std::uint32_t connection_count) {
    for (std::uint32_t index = 0; index < connection_count; ++index) {
      session = sessions.emplace_back(client->open_session(*server, {.connection_index = index}));
      connect_session();
    }
  }

  void start_full_server() { start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}}); }

  std::ptrdiff_t count_connections(const ClusterKey& cluster_key) const {
    return std::ranges::count(client->get_endpoint().list_connections(),
                              detail::KeyRing(cluster_key).get_key_ids().front(), &ConnectionInfo::key_id);
  }

  /// Returns the number of the server's recorded data datagrams per connection id.
  std::map<std::uint64_t, int> count_notices() const {
    std::map<std::uint64_t, int> notice_counts;
    for (const RecordedDatagram& datagram : datagrams) {
      if (datagram.get_type() == DatagramType::kServerData)
        ++notice_counts[detail::read_layout<detail::DataHeader>(as_bytes(datagram.bytes))->connection_id];
    }
    return notice_counts;
  }

  const ClusterKey new_key{{std::byte{2}}};
  const Credentials old_key_first{{key, new_key}};
  const Credentials new_key_first{{new_key, key}};
  std::vector<Session> sessions;
};

TEST_F(RotationLimitsTest, RotationOfManyConnectionsFailsNoCall) {
  start_nodes({.credentials = old_key_first}, {.hardware = {.cpu_per_batch = 20us}});
  open_connections(400);
  client->set_credentials(new_key_first);
  for (std::size_t index = 0; index < 3000; ++index) {
    session = sessions[index * 7 % sessions.size()];
    submit_call(kEcho, "a", {.timeout = 2ms});
    simulation.run_for(100us);
  }
  for (std::size_t index = sessions.size(); index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
  EXPECT_EQ(count_connections(key), 0);
  EXPECT_EQ(count_connections(new_key), 400);
}

TEST_F(RotationLimitsTest, IdentityChangeOfManyConnectionsAppliesAtOnceAndFailsNoCall) {
  const Credentials reader_key_first({ClusterKey{new_key.bytes, "reader"}, key});
  start_nodes({.credentials = reader_key_first}, {.hardware = {.cpu_per_batch = 20us}});
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.respond(as_bytes(call.get_identity())); });
  open_connections(400);
  client->set_credentials(reader_key_first);
  for (std::size_t index = 0; index < sessions.size(); index += 10) {
    session = sessions[index];
    ASSERT_THAT(run_call(kCustom, "", {.timeout = 2ms}), HasResponse("reader"));
  }
  simulation.run_for(300ms);
  EXPECT_EQ(count_connections(key), 0);
}

TEST_F(RotationLimitsTest, SecondKeyChangeAppliesToEveryConnection) {
  simulation.set_default_link({.latency = 500us});
  start_nodes({.credentials = old_key_first});
  open_connections(100);
  client->set_credentials(new_key_first);
  simulation.run_for(10ms);
  client->set_credentials(old_key_first);
  simulation.run_for(100ms);
  EXPECT_EQ(count_connections(new_key), 0);
}

TEST_F(RotationLimitsTest, RotationDuringAPauseOfAFullServerFailsNoCall) {
  const ClusterKey other_identity{new_key.bytes, "reader"};
  start_nodes({.credentials = Credentials({key, other_identity}), .limits = {.max_connections = 1}});
  connect_session();
  server->pause();
  submit_call(kEcho, "a", {.timeout = 3s});
  simulation.run_for(100ms);
  client->set_credentials(Credentials({other_identity, key}));
  const TrackedCall& call = submit_call(kEcho, "b", {.timeout = 3s});
  simulation.run_for(100ms);
  server->resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(RotationLimitsTest, RotationDoesNotReopenAnExpiredConnection) {
  start_nodes(
      {.credentials = old_key_first, .limits = {.max_connections = 1}, .tuning = {.idle_timeout = 2s}});
  connect_session();
  simulation.run_for(3s);
  client->set_credentials(new_key_first);
  simulation.run_for(100ms);
  EXPECT_EQ(get_server_statistics().resets_sent, 0U);
  const Session idle_session = std::exchange(session, add_client().open_session(*server));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(RotationLimitsTest, ConnectionStaysIfTheServerRejectsEveryEarlierKey) {
  start_nodes({.limits = {.max_connections = 1}}, {.credentials = new_key_first});
  for (int round = 0; round < 3; ++round) {
    start_deferred_call("", {.timeout = 3s});
    client->set_credentials(new_key_first);
    simulation.run_for(10ms);
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(RotationLimitsTest, OtherClientCannotTakeTheEntryOfARotatingClient) {
  simulation.set_default_link({.latency = 500us});
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}});
  open_connections(1);
  const Session other_session = add_client().open_session(*server);
  for (int round = 0; round < 20; ++round) {
    client->set_credentials(round % 2 == 0 ? new_key_first : old_key_first);
    simulation.run_for(round * 150us);
    session = other_session;
    ASSERT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerOverloaded, "max_connections is 1"));
    simulation.run_for(10ms);
    session = sessions[0];
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }
}

TEST_F(RotationLimitsTest, SecondRotationDuringALongCallFailsNoCall) {
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}});
  for (const Credentials& credentials : {new_key_first, old_key_first}) {
    start_deferred_call("", {.timeout = 3s});
    client->set_credentials(credentials);
    simulation.run_for(10ms);
  }
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(RotationLimitsTest, RotationDuringAPartitionOfAFullServerFailsNoCall) {
  const ClusterKey other_identity{new_key.bytes, "reader"};
  start_nodes({.credentials = Credentials({key, other_identity}), .limits = {.max_connections = 1}});
  connect_session();
  simulation.partition_nodes(*client, *server);
  submit_call(kEcho, "a", {.timeout = 3s});
  simulation.run_for(100ms);
  client->set_credentials(Credentials({other_identity, key}));
  const TrackedCall& call = submit_call(kEcho, "b", {.timeout = 3s});
  simulation.run_for(100ms);
  simulation.heal_partitions();
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(RotationLimitsTest, IdleClientKeepsTheOnlyEntryIfAPartitionInterruptsTheRotation) {
  simulation.set_default_link({.latency = 500us});
  for (const Duration duration : {100ms, 1500ms, 3000ms, 20'000ms}) {
    for (int step = 0; step < 12; ++step) {
      start_full_server();
      connect_session();
      simulation.run_for(100ms);
      client->set_credentials(step % 2 == 0 ? new_key_first : Credentials(new_key));
      simulation.run_for(step * 250us);
      simulation.partition_nodes(*client, *server);
      simulation.run_for(duration);
      simulation.heal_partitions();
      ASSERT_THAT(run_call(kEcho, "a", {.wait_for_ready = true}), HasResponse("a"))
          << duration.count() << " ns, step " << step;
    }
  }
}

TEST_F(RotationLimitsTest, DrainNotifiesEveryIdleClientBeforeItEnds) {
  start_nodes({.hardware = {.cpu_per_poll = 5ms}});
  open_connections(500);
  simulation.run_for(1s);
  client->pause();
  datagrams.clear();
  server->get_endpoint().start_drain();
  wait_until([&] { return server->get_endpoint().is_drained(); });
  const auto notice_counts = count_notices();
  EXPECT_EQ(notice_counts.size(), 500U);
  for (const auto& [connection_id, notice_count] : notice_counts) ASSERT_GE(notice_count, 5);
}

TEST_F(RotationLimitsTest, RepeatedStartOfADrainDoesNotRestartItsNotices) {
  start_nodes({.hardware = {.cpu_per_poll = 5ms}});
  open_connections(100);
  simulation.run_for(1s);
  client->pause();
  for (int count = 0; count < 100; ++count) {
    server->get_endpoint().start_drain();
    simulation.run_for(10ms);
  }
  EXPECT_TRUE(server->get_endpoint().is_drained());
}

TEST_F(RotationLimitsTest, DroppedKeyOfVeryManyIdleConnectionsFailsNoCall) {
  start_nodes({.credentials = old_key_first}, {.credentials = old_key_first});
  open_connections(17'000);
  simulation.run_for(1s);
  datagrams.clear();
  server->set_credentials(new_key);
  simulation.run_for(500ms);
  EXPECT_THAT(datagrams, IsEmpty());
  for (const Session& idle_session : sessions) {
    session = idle_session;
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 17'000U);
}

TEST_F(RotationLimitsTest, KeyChangesWithoutAnyAckKeepTheOnlyEntry) {
  start_full_server();
  connect_session();
  drop_datagrams(DatagramType::kServerData);
  for (const Credentials& credentials :
       {new_key_first, Credentials(new_key), Credentials(key), Credentials(new_key)}) {
    client->set_credentials(credentials);
    submit_call(kEcho, "a", {.timeout = 3s});
    simulation.run_for(20ms);
  }
  drop_filter = {};
  for (std::size_t index = 1; index < calls.size(); ++index)
    EXPECT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(RotationLimitsTest, FullServerRefusesNoConnectedClientUnderHeavyLoss) {
  start_full_server();
  connect_session();
  simulation.set_default_link({.faults = {.loss = 0.7}});
  for (int round = 0; round < 200; ++round) {
    if (round % 2 == 0) client->set_credentials(round % 4 == 0 ? new_key_first : old_key_first);
    ASSERT_THAT(run_call(kEcho, "a", {.timeout = 60s}), HasResponse("a")) << "round " << round;
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(RotationLimitsTest, RotationDuringAPartitionTakesNoSecondEntry) {
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 2}});
  connect_session();
  simulation.partition_nodes(*client, *server);
  client->set_credentials(new_key);
  simulation.run_for(5s);
  simulation.heal_partitions();
  ASSERT_THAT(run_call(kEcho, "a", {.wait_for_ready = true}), HasResponse("a"));
  const Session first_session = std::exchange(session, add_client().open_session(*server));
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

TEST_F(RotationLimitsTest, RotationsUnderLoadAndFaultsFailNoCallAndOpenNoConnection) {
  start_nodes({.limits = {.max_connections = 4}, .thread_count = 2});
  open_connections(8);
  simulation.set_default_link({.latency = 200us, .faults = {.loss = 0.2, .duplicate = 0.05, .reorder = 0.1}});
  const auto submit_load = [&](Duration duration) {
    for (int count = 0; count < 20; ++count) {
      session = sessions[calls.size() % sessions.size()];
      submit_call(kEcho, make_payload(calls.size() % 51 == 0 ? 20'000 : 100, calls.size()), {.timeout = 20s});
      simulation.run_for(duration / 20);
    }
  };
  ClusterKey old_key = key;
  for (std::uint8_t round = 0; round < 12; ++round) {
    const ClusterKey next_key{{std::byte{3}, std::byte{round}}};
    for (const Credentials& step :
         {Credentials({old_key, next_key}), Credentials({next_key, old_key}), Credentials(next_key)}) {
      testing::Node* const first_node = round % 2 == 0 ? server : client;
      if (round % 3 == 0) simulation.partition_nodes(*client, *server);
      if (round % 3 == 1) server->pause();
      first_node->set_credentials(step);
      submit_load(20ms);
      (first_node == server ? client : server)->set_credentials(step);
      submit_load(20ms);
      simulation.heal_partitions();
      if (round % 3 == 1) server->resume();
      submit_load(200ms);
    }
    old_key = next_key;
  }
  for (std::size_t index = sessions.size(); index < calls.size(); ++index) {
    ASSERT_THAT(wait_for_completion(calls[index]),
                HasResponse(make_payload(index % 51 == 0 ? 20'000 : 100, index)));
  }
  EXPECT_EQ(execution_count, calls.size() - sessions.size());
  EXPECT_EQ(get_client_statistics().handshakes_completed, sessions.size());
}

}  // namespace
}  // namespace crpc::test
