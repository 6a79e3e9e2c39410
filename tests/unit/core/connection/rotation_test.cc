#include <cstring>

#include "crypto/key_ring.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class RotationTest : public SimulationTest {
 public:
  const ClusterKey new_key{{std::byte{1}}};
};

TEST_F(RotationTest, RotationUnderLoadAndLossFailsNoCall) {
  simulation.set_default_link({.faults = {.loss = 0.01, .duplicate = 0.01, .reorder = 0.01}});
  for (const bool is_server_first : {true, false}) {
    start_nodes({.thread_count = 2});
    const auto submit_load = [&] {
      for (int count = 0; count < 200; ++count) {
        submit_call(kEcho, make_payload(calls.size() % 50 == 49 ? 200'000 : 100, calls.size()));
        simulation.run_for(10us);
      }
      EXPECT_GT(get_client_statistics().slots_in_use + get_client_statistics().queued_calls, 0U);
    };
    submit_load();
    for (const Credentials& step :
         {Credentials({key, new_key}), Credentials({new_key, key}), Credentials(new_key)}) {
      for (const bool is_server : {is_server_first, !is_server_first}) {
        (is_server ? server : client)->set_credentials(step);
        submit_load();
      }
    }
    EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
  }
  for (std::size_t index = 0; index < calls.size(); ++index) {
    ASSERT_THAT(wait_for_completion(calls[index]),
                HasResponse(make_payload(index % 50 == 49 ? 200'000 : 100, index)));
  }
  EXPECT_EQ(execution_count, calls.size());
}

TEST_F(RotationTest, RetiredKeyStopsWorkingAndRunningCallFinishes) {
  start_nodes();
  const TrackedCall& running = start_deferred_call("", {.timeout = 10s});
  server->set_credentials(new_key);
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kAuthenticationFailed, "retired"));
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kAuthenticationFailed, "accepts none"));
  deferred_calls.at(0).respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(running), HasResponse("a"));
  simulation.run_for(1ms);
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(RotationTest, RestoredKeyWorksOnItsEarlierConnections) {
  start_nodes();
  connect_session();
  simulation.run_for(300ms);
  drop_datagrams(DatagramType::kServerData);
  server->set_credentials(new_key);
  simulation.run_for(100ms);
  server->set_credentials(Credentials({key, new_key}));
  simulation.run_for(501ms);
  drop_filter = {};
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(RotationTest, RequestThatIsIncompleteWhenItsKeyIsDroppedIsRefused) {
  start_nodes();
  connect_session();
  const TrackedCall& call = submit_call(kEcho, make_payload(4'000'000), {.timeout = 10s});
  wait_until([&] { return get_server_statistics().datagrams_received > 20; });
  client->pause();
  server->set_credentials(new_key);
  simulation.run_for(1ms);
  client->resume();
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kAuthenticationFailed, "retired"));
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(RotationTest, CallsDoNotWaitForTheProofOfTheNewKey) {
  simulation.set_default_link({.latency = 5ms});
  start_nodes({.credentials = Credentials({key, new_key})});
  connect_session();
  client->set_credentials(Credentials({new_key, key}));
  for (int count = 0; count < 100; ++count) {
    submit_call(kEcho, "a", {.timeout = 15ms});
    simulation.run_for(1ms);
  }
  for (std::size_t index = 1; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
  EXPECT_EQ(get_client_statistics().client_connections, 1U);
}

class IdentityChangeTest : public SimulationTest {
 public:
  IdentityChangeTest() {
    simulation.set_default_link({.latency = 5ms});
    const auto register_methods = [](Endpoint& endpoint) {
      endpoint.register_method(kCustom, [](ServerCall call) { call.respond(as_bytes(call.get_identity())); });
    };
    server = &simulation.add_server(register_methods, {.credentials = Credentials({admin_key, reader_key})});
  }

  void start_client(const ClusterKey& first_key) {
    client = &add_client({.credentials = first_key});
    session = client->open_session(*server);
  }

  const ClusterKey admin_key{{std::byte{1}}, "admin"};
  const ClusterKey reader_key{{std::byte{2}}, "reader"};
};

TEST_F(IdentityChangeTest, NextCallHasTheIdentityOfTheNewFirstKey) {
  start_client(admin_key);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("admin"));
  client->set_credentials(Credentials({reader_key, admin_key}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, HandshakeInProgressDoesNotKeepTheOldKey) {
  start_client(admin_key);
  submit_call(kCustom, "");
  simulation.run_for(1ms);
  client->set_credentials(Credentials({reader_key, admin_key}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, EndpointWithUnnamedKeysChangesItsIdentityAtOnce) {
  start_client(ClusterKey{admin_key.bytes});
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("admin"));
  client->set_credentials(Credentials({ClusterKey{reader_key.bytes}, ClusterKey{admin_key.bytes}}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
  simulation.run_for(20ms);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, EndpointWithUnnamedKeysChangesItsIdentityBeforeTheFirstAck) {
  start_client(ClusterKey{admin_key.bytes});
  submit_call(kCustom, "");
  wait_until([this] { return get_client_statistics().handshakes_completed == 1; });
  client->set_credentials(Credentials({ClusterKey{reader_key.bytes}, ClusterKey{admin_key.bytes}}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, IdleEndpointChangesToAKeyThatItsServerHasAdded) {
  const ClusterKey unnamed_key{admin_key.bytes};
  server->set_credentials(unnamed_key);
  start_client(unnamed_key);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse(""));
  simulation.run_for(1s);
  drop_datagrams(DatagramType::kServerData);
  server->set_credentials(Credentials({unnamed_key, reader_key}));
  simulation.run_for(100us);
  drop_filter = {};
  simulation.run_for(100ms);
  client->set_credentials(Credentials({ClusterKey{reader_key.bytes}, unnamed_key}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, NoCallKeepsTheOldIdentityAfterAnyLossOrOverlappingChanges) {
  start_client(admin_key);
  connect_session();
  simulation.set_default_link({.latency = 200us, .faults = {.loss = 0.3, .duplicate = 0.1, .reorder = 0.2}});
  for (int round = 0; round < 400; ++round) {
    for (int count = 0; count <= round % 3; ++count) {
      const bool is_admin = (round + count - round % 3) % 2 != 0;
      client->set_credentials(is_admin ? Credentials({admin_key, reader_key})
                                       : Credentials({reader_key, admin_key}));
      simulation.run_for(round % 7 * 50us);
    }
    ASSERT_THAT(run_call(kCustom, "", {.timeout = 10s}), HasResponse(round % 2 != 0 ? "admin" : "reader"))
        << "round " << round;
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(IdentityChangeTest, RotationOfANamedKeyDelaysNoCall) {
  const ClusterKey next_key{{std::byte{3}}, "admin"};
  start_client(admin_key);
  connect_session();
  server->set_credentials(Credentials({admin_key, reader_key, next_key}));
  client->set_credentials(Credentials({next_key, admin_key}));
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 15ms}), HasResponse("admin"));
}

TEST_F(RotationTest, KeyChangeKeepsTheWindows) {
  simulation.set_default_link({.latency = 5ms});
  start_nodes({.credentials = Credentials({key, new_key})}, {}, {.slot_count = 1024});
  const std::string request = make_payload(400);
  const auto submit_load = [&](Duration timeout) {
    for (int count = 0; count < 10'000; ++count) {
      submit_call(kEcho, request, {.timeout = timeout});
      simulation.run_for(50us);
    }
  };
  submit_load(10s);
  submit_load(20ms);
  client->set_credentials(Credentials({new_key, key}));
  submit_load(20ms);
  for (std::size_t index = 0; index < calls.size(); ++index)
    ASSERT_EQ(wait_for_completion(calls[index]).status, Status::kOk) << "call " << index;
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(RotationTest, RotationsAtMaxConnectionsOfSeveralThreadsFailNoCall) {
  constexpr std::uint32_t kConnectionCount = 40;
  start_nodes({.credentials = Credentials({key, new_key}),
               .limits = {.max_connections = kConnectionCount / 2},
               .thread_count = 2});
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
    session = sessions.emplace_back(client->open_session(*server, {.connection_index = index}));
    connect_session();
  }
  simulation.set_default_link({.latency = 200us, .faults = {.loss = 0.1}});
  for (int round = 0; round < 60; ++round) {
    client->set_credentials(round % 2 == 0 ? Credentials({new_key, key}) : Credentials({key, new_key}));
    for (std::size_t index = 0; index < 4 * kConnectionCount; ++index) {
      session = sessions[index % kConnectionCount];
      submit_call(kEcho, "a");
      simulation.run_for(5us * (1 + round % 5));
    }
    simulation.run_for(500ms);
  }
  for (std::size_t index = kConnectionCount; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
}

TEST_F(RotationTest, ClientTriesLaterKeysAndKeysAddedDuringHandshake) {
  start_nodes({.credentials = new_key, .thread_count = 2});
  const TrackedCall& call = submit_call(kEcho, "a");
  simulation.run_for(100ms);
  client->set_credentials(Credentials({key, other_key, new_key}));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(RotationTest, RestartWithOnlyNewKeyIsDetected) {
  start_nodes({}, {.credentials = Credentials({key, new_key})});
  const TrackedCall& call = start_deferred_call();
  server->crash();
  server->set_credentials(new_key);
  server->start();
  EXPECT_EQ(wait_for_completion(call).status, Status::kServerRestarted);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(RotationTest, RestartWithoutAnyKeyOfTheClientFailsAuthentication) {
  start_nodes();
  connect_session();
  server->crash();
  server->set_credentials(new_key);
  server->start();
  for (int index = 0; index < 40; ++index) submit_call(kEcho, "a");
  simulation.run_for(2s);
  const CallResult result = run_call(kEcho, "a");
  EXPECT_EQ(result.status, Status::kAuthenticationFailed);
  EXPECT_EQ(result.execution, Execution::kNotExecuted);
  client->set_credentials(new_key);
  simulation.run_for(2s);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(RotationTest, RejectedKeyIsReportedAlthoughTheOldConnectionHoldsEverySlot) {
  start_nodes({}, {}, {.slot_count = 1});
  start_deferred_call();
  server->crash();
  server->set_credentials(new_key);
  server->start();
  simulation.run_for(3s);
  EXPECT_THAT(run_call(kEcho, "a"),
              HasError(Status::kAuthenticationFailed, Execution::kNotExecuted, "cluster key"));
}

TEST_F(RotationTest, StoppedServerIsNotReportedAsARejectedKey) {
  start_nodes({}, {}, {.slot_count = 1});
  start_deferred_call();
  server->crash();
  server->set_credentials(new_key);
  server->start();
  simulation.run_for(3s);
  server->crash();
  simulation.run_for(10s);
  EXPECT_EQ(run_call(kEcho, "a", {.wait_for_ready = true}).status, Status::kTimeout);
}

TEST_F(RotationTest, LongHandshakeForgetsTheKeyRejectionOfAStoppedServer) {
  start_nodes({.credentials = new_key});
  submit_call(kEcho, "a", {.timeout = 60s});
  ASSERT_EQ(run_call(kEcho, "a").status, Status::kAuthenticationFailed);
  server->crash();
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kUnavailable, "host is down"));
  server->start();
  EXPECT_EQ(run_call(kEcho, "a", {.wait_for_ready = true}).status, Status::kAuthenticationFailed);
}

TEST_F(RotationTest, LongHandshakeForgetsTheServiceOfAStoppedServer) {
  start_nodes();
  testing::Node& dead_server = add_server();
  dead_server.crash();
  const MutableServerName name({server->get_address(), dead_server.get_address()});
  session = client->get_endpoint().open_session(name, {.service_name = "shard-1"});
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s, .wait_for_ready = true});
  ASSERT_EQ(run_call(kEcho, "a", {.timeout = 10ms}).status, Status::kWrongService);
  server->crash();
  EXPECT_EQ(wait_for_completion(call).status, Status::kTimeout);
}

TEST_F(RotationTest, ResetReachesClientAlthoughUnknownKeyMatchesItsHint) {
  const auto compute_hint = [](const ClusterKey& cluster_key) {
    return static_cast<std::uint8_t>(detail::KeyRing(cluster_key).get_key_ids().front());
  };
  ClusterKey colliding_key = other_key;
  for (std::uint32_t counter = 2; compute_hint(colliding_key) != compute_hint(key); ++counter)
    std::memcpy(colliding_key.bytes.data(), &counter, sizeof(counter));

  start_nodes({.tuning = {.idle_timeout = 100ms}}, {.credentials = Credentials({key, new_key})});
  const TrackedCall& call = start_deferred_call("", {.timeout = 2s});
  simulation.partition_nodes(*client, *server);
  server->set_credentials(Credentials({colliding_key, new_key}));
  wait_until([&] { return get_server_statistics().connections_expired == 1; });
  simulation.heal_partitions();
  EXPECT_THAT(wait_for_completion(call),
              HasError(Status::kSessionReset, Execution::kUnknown, "no longer has the connection"));
}

TEST_F(RotationTest, RunningEndpointCannotLoseItsKeys) {
  start_nodes();
  EXPECT_THAT([&] { server->set_credentials(Credentials::make_insecure()); }, match_error("insecure"));
  EXPECT_THAT([&] { server->set_credentials({}); }, match_error("credentials are missing"));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(IdentityChangeTest, RetransmissionAfterTwoLostOffersHasTheNewIdentity) {
  start_client(admin_key);
  connect_session();
  const auto ignore_result = [](const CallResult&) {};
  const CallId other_id = session.call(kCustom, ByteView{}, {}, ignore_result);
  // An offer is larger than this empty request, and a CANCEL is not.
  const std::size_t empty_request_bytes = wait_for_datagram().bytes.size();
  const std::string request(500, 'x');
  drop_filter = [&](const RecordedDatagram& datagram) {
    return datagram.source == client->get_address() && datagram.bytes.size() > empty_request_bytes &&
           datagram.bytes.size() < request.size();
  };
  client->set_credentials(Credentials({reader_key, admin_key}));
  const TrackedCall& call = submit_call(kCustom, request);
  wait_until([&] { return datagrams.back().bytes.size() > request.size(); });
  client->set_credentials(reader_key);
  simulation.run_for(1ms);
  session.cancel(other_id);  // The ack of its CANCEL would reveal the loss of `call`.
  simulation.run_for(150ms);
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("reader"));
}

TEST_F(IdentityChangeTest, KeyChangeInTheResolutionOfAHungCallAppliesToOtherConnections) {
  const testing::Node& hung_server = add_server({.credentials = admin_key});
  client = &add_client({.credentials = admin_key, .tuning = {.give_up_timeout = 400ms}});
  session = client->open_session(*server);
  connect_session();
  // Each datagram of `hung_server` arrives in a poll in which the other connection has a call to send.
  drop_filter = [&](const RecordedDatagram& datagram) {
    if (datagram.source != hung_server.get_address()) return false;
    client->get_endpoint().schedule_task(4950us, [this] { client->consume_cpu_time(100us, 0); });
    client->get_endpoint().schedule_task(5ms, [this] { submit_call(kCustom, ""); });
    return false;
  };
  const TrackedCall* call = nullptr;
  const auto change_key = [&](const CallResult&) {
    client->get_endpoint().set_credentials(Credentials({reader_key, admin_key}));
    call = &submit_call(kCustom, "");
  };
  client->open_session(hung_server)
      .call(kDefer, ByteView{}, {.timeout = 50ms, .on_resolution = change_key}, [](const CallResult&) {});
  wait_until([&] { return call != nullptr; });
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(*call), HasResponse("reader"));
}

}  // namespace
}  // namespace crpc::test
