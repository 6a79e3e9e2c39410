#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "core/server/server_group.h"
#include "core/simulation_fixture.h"
#include "crypto/key_ring.h"

namespace crpc::test {
namespace {

class SuccessionTest : public SimulationTest {
 public:
  void open_connections(std::uint32_t connection_count) {
    for (std::uint32_t index = 0; index < connection_count; ++index) {
      session = sessions.emplace_back(client->open_session(*server, {.connection_index = index}));
      connect_session();
    }
  }

  /// Starts nodes with `old_key_first`. Another client takes `used_entry_count` further entries.
  void start_nodes_with_free_entries(std::size_t free_count) {
    start_nodes({.credentials = old_key_first, .limits = {.max_connections = used_entry_count + free_count}});
    if (used_entry_count == 0) return;
    testing::Node& other_client = simulation.add_client({.credentials = old_key_first});
    for (std::uint32_t index = 0; index < used_entry_count; ++index) {
      sessions.push_back(other_client.open_session(*server, {.connection_index = index}));
      ASSERT_TRUE(sessions.back().call_blocking(kEcho, ByteView{}).is_ok());
    }
  }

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
  /// A server also keeps one replaced connection per entry of max_connections.
  std::uint32_t used_entry_count = 0;
};

TEST_F(SuccessionTest, RotationOfManyConnectionsFailsNoCall) {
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

TEST_F(SuccessionTest, IdentityChangeOfManyConnectionsAppliesAtOnceAndFailsNoCall) {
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

TEST_F(SuccessionTest, SecondKeyChangeAppliesToEveryConnection) {
  simulation.set_default_link({.latency = 500us});
  start_nodes({.credentials = old_key_first});
  open_connections(100);
  client->set_credentials(new_key_first);
  simulation.run_for(10ms);
  client->set_credentials(old_key_first);
  simulation.run_for(100ms);
  EXPECT_EQ(count_connections(new_key), 0);
}

TEST_F(SuccessionTest, NoticesOfAFirstNamedKeyArePaced) {
  start_nodes();
  open_connections(1000);
  simulation.run_for(1s);
  datagrams.clear();
  server->set_credentials(Credentials({key, ClusterKey{new_key.bytes, "gateway"}}));
  simulation.run_for(1ms);
  EXPECT_LT(datagrams.size(), 100U);
  simulation.run_for(1s);
  EXPECT_EQ(datagrams.size(), 4000U);
}

TEST_F(SuccessionTest, RotationDuringAPauseOfAFullServerFailsNoCall) {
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

TEST_F(SuccessionTest, RotationDoesNotReopenAnExpiredConnection) {
  start_nodes(
      {.credentials = old_key_first, .limits = {.max_connections = 1}, .tuning = {.idle_timeout = 2s}});
  connect_session();
  simulation.run_for(3s);
  client->set_credentials(new_key_first);
  simulation.run_for(100ms);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
  const Session idle_session = std::exchange(session, add_client().open_session(*server));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(SuccessionTest, ConnectionStaysIfTheServerRejectsEveryEarlierKey) {
  start_nodes({.limits = {.max_connections = 1}}, {.credentials = new_key_first});
  for (int round = 0; round < 3; ++round) {
    start_deferred_call("", {.timeout = 3s});
    client->set_credentials(new_key_first);
    simulation.run_for(10ms);
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(SuccessionTest, OtherClientCannotTakeTheEntryOfASuccessor) {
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

TEST_F(SuccessionTest, SuccessorThatItsDuplicateHelloEvictsDelaysNoCall) {
  simulation.set_default_link({.latency = 5ms});
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}});
  connect_session();
  client->set_credentials(new_key_first);
  for (int count = 0; count < 200; ++count) {
    submit_call(kEcho, "a", {.timeout = 15ms});
    simulation.run_for(1ms);
    if (count == 0) inject_datagram(find_last_datagram(DatagramType::kHello), 6ms);
  }
  for (std::size_t index = 1; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
  EXPECT_EQ(count_connections(key), 0);
}

TEST_F(SuccessionTest, PredecessorDoesNotCountAfterADuplicateHello) {
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 2}});
  start_deferred_call();
  simulation.set_default_link({.latency = 500us, .faults = {.duplicate = 1}});
  client->set_credentials(new_key_first);
  simulation.run_for(10ms);
  ASSERT_EQ(count_connections(new_key), 1);
  simulation.set_default_link({});
  const Session first_session = std::exchange(session, add_client().open_session(*server));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(SuccessionTest, LateCopyOfAHelloDoesNotReplaceItsOwnConnection) {
  used_entry_count = 4;
  start_nodes_with_free_entries(1);
  start_deferred_call();
  client->set_credentials(new_key_first);
  simulation.run_for(10ms);
  ASSERT_EQ(get_server_statistics().server_connections, 6U);
  inject_datagram(find_last_datagram(DatagramType::kHello));
  simulation.run_for(1ms);
  EXPECT_EQ(get_server_statistics().server_connections, 6U);
}

TEST(ServerGroupTest, SuccessorWaitsForItsBlockedSocketIfTheOthersAreFull) {
  detail::ServerGroup group(2, 2, detail::fill_from_system_entropy);
  const detail::Hello hello{.handshake = {1}, .predecessor_id = 1, .predecessor_thread_index = 1};
  const TimePoint start_time = TimePoint{} + 1s;
  group.get_inbox(1).set_wake_callback([] {});
  group.get_inbox(1).add_hello({hello}, start_time);
  EXPECT_EQ(group.assign_socket(hello, start_time + 1s), 0U);
  group.get_load(0).is_full = true;
  EXPECT_EQ(group.assign_socket(hello, start_time + 1s), 1U);
}

using KnownIssueSecondRotationTest = SuccessionTest;

TEST_F(KnownIssueSecondRotationTest, SecondRotationDuringALongCallFailsNoCall) {
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}});
  for (const Credentials& credentials : {new_key_first, old_key_first}) {
    start_deferred_call("", {.timeout = 3s});
    client->set_credentials(credentials);
    simulation.run_for(10ms);
  }
  const CallResult result = run_call(kEcho, "a");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasResponse("a")), "max_connections is 1");
}

TEST_F(SuccessionTest, ReplacedConnectionsAreLimited) {
  start_nodes({.credentials = old_key_first, .limits = {.max_connections = 1}});
  connect_session();
  simulation.run_for(1s);
  std::vector<std::uint64_t> blocked_ids;
  const auto get_connection_id = [](const RecordedDatagram& datagram) -> std::uint64_t {
    return detail::read_layout<detail::DataHeader>(as_bytes(datagram.bytes))->connection_id;
  };
  drop_filter = [&](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kClientData &&
           std::ranges::count(blocked_ids, get_connection_id(datagram)) > 0;
  };
  for (int round = 0; round < 6; ++round) {
    const RecordedDatagram welcome = find_last_datagram(DatagramType::kWelcome);
    blocked_ids.push_back(detail::read_layout<detail::Welcome>(as_bytes(welcome.bytes))->connection_id);
    client->set_credentials(round % 2 == 0 ? new_key_first : old_key_first);
    simulation.run_for(10ms);
  }
  EXPECT_EQ(get_server_statistics().server_connections, 2U);
  drop_filter = {};
}

TEST_F(SuccessionTest, UnknownPredecessorDoesNotSelectTheSocket) {
  start_nodes({.thread_count = 2});
  connect_session();
  RecordedDatagram datagram = find_last_datagram(DatagramType::kHello);
  detail::Hello hello = *detail::read_layout<detail::Hello>(as_bytes(datagram.bytes));
  hello.predecessor_id = 1;
  std::set<std::uint8_t> socket_indices;
  for (std::uint64_t connection_id = 1; connection_id <= 4; ++connection_id) {
    hello.handshake.client_connection_id = connection_id;
    const ByteView body = std::as_bytes(std::span(&hello, 1));
    datagram.bytes = as_text(body);
    datagram.bytes += as_text(detail::KeyRing(key).compute_tag(hello.header.key_id, body));
    inject_datagram(datagram);
    simulation.run_for(1ms);
    const RecordedDatagram welcome = find_last_datagram(DatagramType::kWelcome);
    socket_indices.insert(detail::read_layout<detail::Welcome>(as_bytes(welcome.bytes))->thread_index);
  }
  EXPECT_EQ(socket_indices.size(), 4U);
}

TEST_F(SuccessionTest, RotationDuringAPartitionOfAFullServerFailsNoCall) {
  const ClusterKey other_identity{new_key.bytes, "reader"};
  start_nodes({.credentials = Credentials({key, other_identity}), .limits = {.max_connections = 1}});
  connect_session();
  simulation.partition_nodes(*client, *server);
  submit_call(kEcho, "a", {.timeout = 3s});
  simulation.run_for(100ms);
  client->set_credentials(Credentials({other_identity, key}));
  const TrackedCall& call = submit_call(kEcho, "b", {.timeout = 3s});
  simulation.run_for(100ms);
  // The partition ends just before a HELLO, which therefore precedes the next probe of the predecessor.
  drop_filter = [this](const RecordedDatagram& datagram) {
    if (datagram.get_type() == DatagramType::kHello) simulation.heal_partitions();
    return false;
  };
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

class InterruptedRotationTest : public SuccessionTest {
 public:
  /// Starts a partition at each step of the handshake. Returns the errors of the calls after those.
  std::vector<std::string> collect_errors(Duration partition_duration) {
    simulation.set_default_link({.latency = 500us});
    std::vector<std::string> errors;
    for (int step = 0; step < 12; ++step) {
      start_nodes_with_free_entries(1);
      connect_session();
      simulation.run_for(100ms);
      client->set_credentials(new_key_first);
      simulation.run_for(step * 250us);
      simulation.partition_nodes(*client, *server);
      simulation.run_for(partition_duration);
      simulation.heal_partitions();
      const CallResult result = run_call(kEcho, "a");
      if (as_text(result.response()) != "a")
        errors.push_back("step " + std::to_string(step) + ": " + std::string(result.get_error_message()));
    }
    return errors;
  }
};

// The longer partitions outlast the repetitions of CLOSE.
TEST_F(InterruptedRotationTest, IdleClientKeepsItsEntryIfAPartitionInterruptsTheRotation) {
  for (const Duration duration : {100ms, 1500ms}) EXPECT_THAT(collect_errors(duration), IsEmpty());
  used_entry_count = 4;
  for (const Duration duration : {100ms, 1500ms, 3000ms, 20'000ms})
    EXPECT_THAT(collect_errors(duration), IsEmpty()) << duration.count() << " ns";
}

using KnownIssueInterruptedRotationTest = InterruptedRotationTest;

TEST_F(KnownIssueInterruptedRotationTest, IdleClientKeepsTheOnlyEntryAfterALongPartition) {
  for (const Duration duration : {3s, 20s}) {
    const std::vector<std::string> errors = collect_errors(duration);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(errors, IsEmpty()), "max_connections is 1");
  }
}

TEST_F(SuccessionTest, NoticesOfADroppedKeyTakeSeveralPolls) {
  start_nodes({.credentials = old_key_first, .hardware = {.cpu_per_poll = 100us}});
  open_connections(1000);
  simulation.run_for(1s);
  datagrams.clear();
  server->set_credentials(new_key);
  simulation.run_for(500us);
  EXPECT_LT(std::ranges::count(datagrams, DatagramType::kServerData, &RecordedDatagram::get_type), 250);
  simulation.run_for(50ms);
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(SuccessionTest, DrainNotifiesEveryIdleClientBeforeItEnds) {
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

TEST_F(SuccessionTest, RepeatedStartOfADrainDoesNotRestartItsNotices) {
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

TEST_F(SuccessionTest, BusyServerAnnouncesADroppedKeyWithinTheGracePeriod) {
  start_nodes(
      {.credentials = old_key_first, .tuning = {.idle_timeout = 1h}, .hardware = {.cpu_per_poll = 20ms}},
      {.credentials = old_key_first});
  open_connections(1000);
  simulation.run_for(6s);  // The connections of repeated HELLOs expire.
  ASSERT_EQ(get_server_statistics().server_connections, 1000U);
  datagrams.clear();
  server->set_credentials(new_key);
  simulation.run_for(500ms);
  EXPECT_EQ(count_notices().size(), 1000U);
}

using KnownIssueSuccessionTest = SuccessionTest;

TEST_F(KnownIssueSuccessionTest, DroppedKeyOfVeryManyConnectionsIsAnnouncedInTime) {
  start_nodes({.credentials = old_key_first});
  open_connections(17'000);
  simulation.run_for(1s);
  datagrams.clear();
  server->set_credentials(new_key);
  simulation.run_for(500ms);
  ASSERT_GT(count_notices().size(), 15'000U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_notices().size(), 17'000U), "count_notices");
}

class AbandonedConnectionTest : public SuccessionTest {
 public:
  /// The server keeps a connection that the client has closed during a partition.
  void abandon_connection(std::size_t free_count) {
    start_nodes_with_free_entries(free_count);
    connect_session();
    simulation.run_for(100ms);
    simulation.partition_nodes(*client, *server);
    client->set_credentials(new_key);
    simulation.run_for(5s);
    ASSERT_EQ(get_client_statistics().client_connections, 0U);
    simulation.heal_partitions();
  }

  /// Forwards only the first data datagram of each connection, which confirms it to the server.
  void drop_data_after_confirmation() {
    drop_filter = [confirmed_ids = std::set<std::uint64_t>()](const RecordedDatagram& datagram) mutable {
      if (datagram.get_type() != DatagramType::kClientData)
        return datagram.get_type() == DatagramType::kServerData;
      const std::uint64_t id =
          detail::read_layout<detail::DataHeader>(as_bytes(datagram.bytes))->connection_id;
      return !confirmed_ids.insert(id).second;
    };
  }

  /// Clears the features of each WELCOME, as a server of the first release does.
  void remove_server_features() {
    drop_filter = [this](RecordedDatagram datagram) {
      if (datagram.get_type() != DatagramType::kWelcome) return false;
      detail::Welcome welcome = *detail::read_layout<detail::Welcome>(as_bytes(datagram.bytes));
      if (std::exchange(welcome.features, 0) == 0) return false;
      const ByteView body = std::as_bytes(std::span(&welcome, 1));
      datagram.bytes = as_text(body);
      datagram.bytes += as_text(detail::KeyRing(key).compute_tag(welcome.header.key_id, body));
      inject_datagram(datagram);
      return true;
    };
  }

  /// Drops each HELLO that asks for a connection, up to the first one after a route probe.
  void drop_hellos_until_route_probe() {
    drop_filter = [has_route_probe = false, is_healed = false](const RecordedDatagram& datagram) mutable {
      if (is_healed || datagram.get_type() != DatagramType::kHello) return false;
      const bool is_route_probe = detail::read_layout<detail::Hello>(as_bytes(datagram.bytes))->purpose ==
                                  detail::HelloPurpose::kProbeRoute;
      is_healed = has_route_probe && !is_route_probe;
      has_route_probe |= is_route_probe;
      return !is_route_probe;
    };
  }

  /// Models a server that steers each HELLO with a predecessor to a blocked thread.
  void drop_successor_hellos() {
    drop_filter = [](const RecordedDatagram& datagram) {
      return datagram.get_type() == DatagramType::kHello &&
             detail::read_layout<detail::Hello>(as_bytes(datagram.bytes))->predecessor_id != 0;
    };
  }
};

TEST_F(AbandonedConnectionTest, HandshakeLeavesItsBlockedThread) {
  remove_server_features();
  abandon_connection(2);
  drop_successor_hellos();
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 400ms}), HasResponse("a"));
}

TEST_F(AbandonedConnectionTest, HandshakeWaitsForItsBlockedThreadIfTheServerIsFull) {
  for (const Duration latency : {1ms, 60ms}) {
    remove_server_features();
    simulation.set_default_link({});
    abandon_connection(1);
    simulation.set_default_link({.latency = latency});
    drop_successor_hellos();
    simulation.schedule_task(2s, [this] { drop_filter = {}; });
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 5s}), HasResponse("a"));
  }
}

TEST_F(AbandonedConnectionTest, LostHelloTakesNoSecondEntry) {
  abandon_connection(2);
  drop_hellos_until_route_probe();
  ASSERT_THAT(run_call(kEcho, "a", {.timeout = 3s}), HasResponse("a"));
  simulation.run_for(10s);
  session = client->open_session(*server, {.connection_index = 1});
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

using KnownIssueAbandonedConnectionTest = AbandonedConnectionTest;

// A HELLO that is lost beside an answered route probe looks like one that waits for a blocked thread.
TEST_F(KnownIssueAbandonedConnectionTest, LostHelloTakesNoSecondEntryOfTheFirstRelease) {
  remove_server_features();
  abandon_connection(2);
  drop_hellos_until_route_probe();
  ASSERT_THAT(run_call(kEcho, "a", {.timeout = 3s}), HasResponse("a"));
  simulation.run_for(10s);
  session = client->open_session(*server, {.connection_index = 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b")) << "no free entry",
                          "no free entry");
}

// The server gets the CLOSE of the predecessor, which the HELLO names, but not that of its confirmed
// successor.
TEST_F(KnownIssueAbandonedConnectionTest, LostCloseOfASuccessorWithoutAnAckFailsNoCall) {
  used_entry_count = 4;
  start_nodes_with_free_entries(1);
  connect_session();
  simulation.run_for(100ms);
  drop_data_after_confirmation();
  client->set_credentials(new_key_first);
  simulation.run_for(5ms);
  client->set_credentials(new_key);
  simulation.schedule_task(1ms, [this] { drop_filter = {}; });
  const CallResult result = run_call(kEcho, "a");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasResponse("a")), "max_connections is 5");
}

class ReplacementChainTest : public AbandonedConnectionTest {
 public:
  /// Changes the key after a reconnection, while the current connection has no ack.
  CallResult run_call_after_reconnection() {
    abandon_connection(1);
    connect_session();
    client->set_credentials(key);
    simulation.run_for(1s);
    EXPECT_EQ(get_client_statistics().client_connections, 0U);
    drop_data_after_confirmation();
    submit_call(kEcho, "a", {.timeout = 3s});
    simulation.run_for(20ms);
    client->set_credentials(new_key);
    simulation.schedule_task(20ms, [this] { drop_filter = {}; });
    return run_call(kEcho, "b", {.timeout = 3s});
  }

  CallResult run_call_after_successors_without_ack() {
    abandon_connection(1);
    drop_data_after_confirmation();
    for (const ClusterKey& cluster_key : {key, new_key, key}) {
      client->set_credentials(cluster_key);
      submit_call(kEcho, "a", {.timeout = 3s});
      simulation.run_for(20ms);
    }
    drop_filter = {};
    return wait_for_completion(calls.back());
  }
};

TEST_F(ReplacementChainTest, AbandonedConnectionIsNotNamedAfterAReconnection) {
  used_entry_count = 4;
  EXPECT_THAT(run_call_after_reconnection(), HasResponse("b"));
}

TEST_F(ReplacementChainTest, EntryPassesThroughSeveralSuccessorsWithoutAnAck) {
  used_entry_count = 4;
  EXPECT_THAT(run_call_after_successors_without_ack(), HasResponse("a"));
}

using KnownIssueReplacementChainTest = ReplacementChainTest;

TEST_F(KnownIssueReplacementChainTest, OnlyEntryPassesToASuccessorAfterAReconnection) {
  const CallResult result = run_call_after_reconnection();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasResponse("b")), "max_connections is 1");
}

TEST_F(KnownIssueReplacementChainTest, OnlyEntryPassesThroughSeveralSuccessorsWithoutAnAck) {
  const CallResult result = run_call_after_successors_without_ack();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasResponse("a")), "max_connections is 1");
}

}  // namespace
}  // namespace crpc::test
