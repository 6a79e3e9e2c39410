#include "unit/core/simulation_fixture.h"
#include "wire/entries.h"

namespace crpc::test {
namespace {

using ConnectionTest = SimulationTest;

TEST_F(ConnectionTest, RestartFailsTransmittedCallAndMovesQueuedCall) {
  start_nodes({}, {}, {.slot_count = 1});
  server->drop_next_reply();
  const TrackedCall& transmitted = start_deferred_call();
  const TrackedCall& queued = submit_call(kEcho, "a");
  server->restart();
  deferred_calls.at(0).respond(as_bytes("to a destroyed endpoint"));
  EXPECT_THAT(wait_for_completion(transmitted),
              HasError(Status::kServerRestarted, Execution::kUnknown, "restarted"));
  EXPECT_EQ(wait_for_resolution(transmitted).execution, Execution::kUnknown);
  EXPECT_THAT(wait_for_completion(queued), HasResponse("a"));
  EXPECT_EQ(get_server_statistics().handlers_run, 1U);
}

TEST_F(ConnectionTest, ClientsOfEveryServerThreadDetectRestart) {
  server = &add_server({.thread_count = 8});
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < 8; ++index) {
    session = sessions.emplace_back(add_client().open_session(*server));
    start_deferred_call();
    EXPECT_EQ(server->get_endpoint(index).get_statistics().handlers_run, 1U);
  }
  server->restart();
  for (const TrackedCall& call : calls) EXPECT_EQ(wait_for_completion(call).status, Status::kServerRestarted);
  for (const Session& other : sessions)
    EXPECT_THAT(other.call_blocking(kEcho, as_bytes("a")), HasResponse("a"));
}

TEST_F(ConnectionTest, PinnedSessionSurvivesExpiryButNotRestart) {
  start_nodes({}, {}, {.pin_incarnation = true});
  connect_session();
  simulation.run_for(2min);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  server->restart();
  EXPECT_EQ(run_call(kEcho, "").status, Status::kServerRestarted);
  EXPECT_THAT(run_call(kEcho, make_payload(5000)), match_refusal(Status::kServerRestarted, "pinned"));
  EXPECT_EQ(execution_count, 1U);
  session = client->open_session(*server, {.pin_incarnation = true});
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

TEST_F(ConnectionTest, IdleClientSeesNoErrorAroundExpiry) {
  start_nodes({.tuning = {.idle_timeout = 1s}});
  for (Duration idle_time = 400ms; idle_time < 1500ms; idle_time += 10ms) {
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a")) << idle_time.count();
    simulation.run_for(idle_time);
  }
  EXPECT_GT(get_server_statistics().connections_expired, 0U);
  EXPECT_EQ(execution_count, calls.size());
}

TEST_F(ConnectionTest, LostReleaseIsRepeatedAndIdleConnectionThenSendsNothing) {
  start_nodes();
  run_call(kEcho, "a");
  drop_datagrams(DatagramType::kClientData);
  simulation.run_for(1s);
  EXPECT_GT(get_server_statistics().server_memory_bytes, 0U);
  drop_filter = {};
  simulation.run_for(1s);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
  datagrams.clear();
  simulation.run_for(10min);
  EXPECT_EQ(datagrams.size(), 0U);
}

TEST_F(ConnectionTest, ExpiryFreesStateOfCrashedClient) {
  start_nodes();
  submit_call(kEcho, make_payload(1 << 20));
  wait_until([&] { return get_server_statistics().server_memory_bytes >= 1 << 20; });
  client->crash();
  simulation.run_for(59s);
  EXPECT_EQ(get_server_statistics().server_connections, 1U);
  simulation.run_for(6s);
  EXPECT_EQ(get_server_statistics().connections_expired, 1U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(ConnectionTest, HandlerMayOutlastIdleAndGiveUpTimeouts) {
  start_nodes({.tuning = {.idle_timeout = 100ms}}, {.tuning = {.give_up_timeout = 100ms}});
  const TrackedCall& call = start_deferred_call("", {.timeout = 10s});
  simulation.run_for(2s);
  deferred_calls.at(0).respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(ConnectionTest, PacedProbesKeepConnectionAliveAtShortestIdleTimeout) {
  // Every fragment is lost, so the pacing gap grows to many times the idle timeout.
  simulation.set_default_link({.latency = 1ms, .mtu = 500});
  start_nodes({.tuning = {.idle_timeout = 100ms}});
  EXPECT_THAT(run_call(kEcho, make_payload(1 << 20), {.timeout = 20s}),
              HasError(Status::kTimeout, Execution::kNotExecuted, "timeout"));
  EXPECT_EQ(get_server_statistics().connections_expired, 0U);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ConnectionTest, ResumedServerReadsSocketBeforeExpiry) {
  start_nodes({.tuning = {.idle_timeout = 1s}});
  connect_session();
  server->pause();
  for (int index = 0; index < 500; ++index)
    inject_datagram({client->get_address(), server->get_address(), "x"});
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s});
  simulation.run_for(5s);
  server->resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(ConnectionTest, SilenceFreesSlotOnlyAtGiveUpTimeout) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  connect_session();
  simulation.partition_nodes(*client, *server);
  const TrackedCall& call = submit_call(kEcho, "");
  simulation.run_for(1900ms);
  EXPECT_EQ(get_client_statistics().slots_in_use, 1U);
  simulation.run_for(200ms);
  EXPECT_THAT(call.resolutions, ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown,
                                                     "give_up_timeout of 2000 ms")));
  EXPECT_EQ(get_client_statistics().connections_lost, 1U);
  simulation.heal_partitions();
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ConnectionTest, ServerAcceptsNoConnectionOnItsSourcePort) {
  server = &add_server({.thread_count = 2});
  session = server->open_session(*server);
  connect_session();
  RecordedDatagram hello = find_last_datagram(DatagramType::kHello);
  std::swap(hello.source, hello.destination);
  datagrams.clear();
  deliver_datagram(hello);
  EXPECT_EQ(datagrams.size(), 0U);
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 1U);
}

TEST_F(ConnectionTest, SessionChurnReusesConnectionAndIndexes) {
  start_nodes({.credentials = Credentials::make_insecure()}, {.credentials = Credentials::make_insecure()});
  for (std::uint32_t index = 0; index < 100; ++index) {
    session = client->open_session(*server, {.slot_count = 1 + index % 7});
    for (int count = 0; count < 8; ++count) submit_call(kEcho, std::to_string(index));
    ASSERT_THAT(wait_for_completion(calls.back()), HasResponse(std::to_string(index)));
  }
  EXPECT_EQ(execution_count, 800U);
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
  EXPECT_LE(get_client_statistics().client_sessions, 2U);
  submit_call(kEcho, "last request");
  wait_until([&] { return datagrams.back().bytes.find("last request") != std::string::npos; });
  const std::string_view bytes = datagrams.back().bytes;
  const ByteView entry = as_bytes(bytes.substr(bytes.find("last request") - sizeof(detail::RequestEntry)));
  EXPECT_LT(detail::read_layout<detail::RequestEntry>(entry)->get_session_index(), 2U);
}

TEST_F(ConnectionTest, DrainFinishesRunningCallAndRefusesNewCalls) {
  start_nodes();
  const TrackedCall& running = start_deferred_call();
  server->get_endpoint().start_drain();
  // The first call uses the old connection, and the second a new handshake.
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kServerDraining, "draining"));
  }
  EXPECT_FALSE(server->get_endpoint().is_drained());
  deferred_calls.at(0).respond(as_bytes(make_payload(100'000)));
  EXPECT_THAT(wait_for_completion(running), HasResponse(make_payload(100'000)));
  simulation.run_for(1ms);
  EXPECT_TRUE(server->get_endpoint().is_drained());
}

class LongProbeTimeoutTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    connect_session();
    simulation.set_default_link({.latency = 100ms});
    for (int index = 0; index < 20; ++index)
      ASSERT_THAT(run_call(kEcho, "", {.timeout = 10s}), HasResponse(""));
    // The ack of the last outcome gives one short round trip, after which the PTO still covers the long ones.
    simulation.set_default_link({.latency = 10us});
    simulation.run_for(2s);
    drop_datagrams(DatagramType::kClientData);
    submit_call(kEcho, request, {.timeout = 10s});
    wait_for_datagram();
    server->get_endpoint().start_drain();
  }
  void expect_refusal_within_the_drain() {
    wait_until([&] { return server->get_endpoint().is_drained_without_loss(); });
    EXPECT_THAT(calls.back().completions, ElementsAre(match_refusal(Status::kServerDraining, "draining")));
  }

  const std::string request = make_payload(500);
};

TEST_F(LongProbeTimeoutTest, DrainWaitsForALostRequest) {
  drop_filter = {};
  expect_refusal_within_the_drain();
}

TEST_F(LongProbeTimeoutTest, DrainWaitsForAClientThatItHasHeardOnce) {
  drop_filter = [this, end_time = simulation.get_time() + 1s,
                 count = 0](const RecordedDatagram& datagram) mutable {
    return datagram.get_type() == DatagramType::kClientData && ++count != 2 &&
           simulation.get_time() < end_time;
  };
  expect_refusal_within_the_drain();
}

TEST_F(LongProbeTimeoutTest, DrainCausesFewPackets) {
  datagrams.clear();
  simulation.run_for(300ms);
  EXPECT_EQ(std::ranges::count(datagrams, DatagramType::kClientData, &RecordedDatagram::get_type), 3);
}

TEST_F(ConnectionTest, IdleClientSeesNoErrorFromDrainedRestart) {
  start_nodes();
  connect_session();
  drop_datagrams(DatagramType::kServerData);
  server->get_endpoint().start_drain();
  wait_for_datagram();
  drop_filter = {};
  simulation.run_for(100ms);
  EXPECT_TRUE(server->get_endpoint().is_drained());
  server->restart();
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

// The first round-trip samples give a probe timeout above idle_timeout.
TEST_F(ConnectionTest, ProbeOfALostRequestPrecedesTheIdleTimeout) {
  simulation.set_default_link({.latency = 22ms});
  start_nodes({.tuning = {.idle_timeout = 100ms}});
  drop_filter = [has_dropped = false](const RecordedDatagram& datagram) mutable {
    return datagram.bytes.size() > 1000 && !std::exchange(has_dropped, true);
  };
  const std::string request = make_payload(1000);
  EXPECT_THAT(run_call(kEcho, request, {.timeout = 10s}), HasResponse(request));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

}  // namespace
}  // namespace crpc::test
