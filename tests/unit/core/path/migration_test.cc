#include <map>
#include <set>

#include "unit/core/path/path_fixture.h"

namespace crpc::test {
namespace {

class MigrationTest : public PathTest {
 public:
  /// Opens `session` through a load balancer that binds each new client address to the current `backend`.
  void connect_through_load_balancer(SessionOptions options = {}) {
    options.service_name = ServiceName::make_unnamed();
    start_nodes();
    backend = server;
    const Address service = service_address = {.ip = client->get_address().ip, .port = 9000};
    drop_filter = [this, service, flows = std::map<Address, Address>()](RecordedDatagram datagram) mutable {
      if (datagram.destination == service) {
        datagram.destination = flows.try_emplace(datagram.source, backend->get_address()).first->second;
      } else {
        datagram.source = service;
      }
      inject_datagram(datagram, 10us);
      return true;
    };
    session = client->get_endpoint().open_session(service, options);
    connect_session();
  }

  /// Makes the server ignore the first connection of a new `session`, as a thread that hangs would, while it
  /// answers HELLOs. Returns once the client has noticed the silence.
  const TrackedCall& submit_call_to_hung_thread(const SessionOptions& options) {
    start_nodes({}, {}, options);
    connect_session();
    const auto read_connection_id = [](const RecordedDatagram& datagram) -> std::uint64_t {
      return detail::read_layout<detail::DataHeader>(as_bytes(datagram.bytes))->connection_id;
    };
    drop_filter = [=, hung_id = read_connection_id(find_last_datagram(DatagramType::kClientData))](
                      const RecordedDatagram& datagram) {
      return datagram.get_type() == DatagramType::kClientData && read_connection_id(datagram) == hung_id;
    };
    const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 60s});
    simulation.run_for(10ms);
    return call;
  }

  std::uint64_t count_calls_on_other_server() const {
    return other_server.get_endpoint().get_statistics().handlers_run;
  }

  testing::Node& other_server = add_server();
  testing::Node* backend = nullptr;
  Address service_address;
};

TEST_F(MigrationTest, CallsSurviveNatRebindingAtAnyMoment) {
  start_nodes({.thread_count = 3});
  for (int index = 0; index < 40; ++index) {
    submit_mixed_calls();
    simulation.run_for(25us + index * 5us);
    const TimePoint start_time = simulation.get_time();
    client->rebind_ports();
    expect_submitted_calls_to_succeed();
    EXPECT_LT(simulation.get_time() - start_time, 100ms);
  }
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
  EXPECT_EQ(execution_count, calls.size());
}

TEST_F(MigrationTest, DeferredResponseArrivesAfterNatExpiry) {
  start_nodes();
  const TrackedCall& call = start_deferred_call("", {.timeout = 12s});
  simulation.run_for(10s);
  client->rebind_ports();
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(get_server_statistics().address_migrations, 1U);
}

TEST_F(MigrationTest, CallsInFlightMoveToANewSourcePortOfTheSameServer) {
  start_nodes();
  connect_session();
  drop_filter = [this](const RecordedDatagram& datagram) {
    return datagram.destination == client->get_address();
  };
  expect_mixed_calls_to_succeed();
  EXPECT_EQ(get_client_statistics().route_changes, 1U);
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(MigrationTest, FlowLeavesALossyEcmpMember) {
  start_nodes();
  connect_session();
  // The member of the first three source ports is lossy.
  drop_filter = [this, random = std::minstd_rand(),
                 ports = std::map<Address, std::size_t>()](const RecordedDatagram& datagram) mutable {
    if (datagram.destination != server->get_address()) return false;
    return ports.try_emplace(datagram.source, ports.size()).first->second < 3 && random() % 100 < 60;
  };
  const auto count_failures = [this](Duration duration) {
    const std::uint64_t failure_count = get_client_statistics().calls_failed;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      submit_call(kEcho, "a", {.timeout = 200us});
      simulation.run_for(1ms);
    }
    return get_client_statistics().calls_failed - failure_count;
  };
  EXPECT_GT(count_failures(2s), 100U);
  EXPECT_EQ(count_failures(1s), 0U);
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(MigrationTest, LossOnEveryPortMovesNothingAndTheTrialsBackOff) {
  start_nodes();
  connect_session();
  simulation.set_default_link({.faults = {.loss = 0.3}});
  for (int count = 0; count < 6000; ++count) {
    submit_call(kEcho, "a");
    simulation.run_for(10ms);
  }
  std::set<Address> sources;
  for (const RecordedDatagram& datagram : datagrams) sources.insert(datagram.source);
  EXPECT_LE(sources.size(), 15U);
  EXPECT_EQ(get_client_statistics().route_changes, 0U);
}

TEST_F(MigrationTest, UntransmittedCallsLeaveAHungServerThread) {
  const TrackedCall& transmitted_call = submit_call_to_hung_thread({.slot_count = 2});
  EXPECT_THAT(run_call(kEcho, "b", {.timeout = 500ms}), HasResponse("b"));
  simulation.run_for(10s);
  drop_filter = nullptr;
  EXPECT_THAT(wait_for_completion(transmitted_call), HasResponse("a"));
}

TEST_F(MigrationTest, HungServerThreadBlocksASessionForTwoSecondsAtMost) {
  const TrackedCall& transmitted_call = submit_call_to_hung_thread({.slot_count = 1});
  const TrackedCall& queued_call = submit_call(kEcho, "b", {.timeout = 20s});
  simulation.run_for(2s);
  EXPECT_THAT(queued_call.completions, ElementsAre(HasResponse("b")));
  EXPECT_THAT(transmitted_call.completions,
              ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "blocked for 1500 ms")));
}

TEST_F(MigrationTest, CallWithATimeoutOfTwoSecondsPassesAHungServerThread) {
  submit_call_to_hung_thread({.slot_count = 1});
  EXPECT_THAT(run_call(kEcho, "b", {.timeout = 2s}), HasResponse("b"));
}

TEST_F(MigrationTest, CallOnABrieflyHungServerThreadKeepsItsSlotAndItsResponse) {
  const TrackedCall& transmitted_call = submit_call_to_hung_thread({.slot_count = 1});
  const TrackedCall& queued_call = submit_call(kEcho, "b", {.timeout = 20s});
  simulation.run_for(1400ms);
  EXPECT_THAT(queued_call.completions, IsEmpty());
  drop_filter = nullptr;
  EXPECT_THAT(wait_for_completion(transmitted_call), HasResponse("a"));
  EXPECT_THAT(wait_for_completion(queued_call), HasResponse("b"));
}

TEST_F(MigrationTest, NewRouteIsSearchedForALargerMtu) {
  simulation.set_default_link({.mtu = 1280});
  start_nodes();
  expect_mixed_calls_to_succeed(5);
  simulation.set_default_link({});
  drop_filter = [this](const RecordedDatagram& datagram) { return datagram.source == client->get_address(); };
  expect_mixed_calls_to_succeed(5);
  EXPECT_EQ(describe_connection().send_mtu, 1500U);
}

TEST_F(MigrationTest, NewBackendMayAcceptOnlyALaterKey) {
  const ClusterKey new_key = ClusterKey::generate();
  connect_through_load_balancer();
  client->set_credentials(Credentials({key, new_key}));
  other_server.set_credentials(new_key);
  server->crash();
  backend = &other_server;
  run_call(kEcho, "a");
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

TEST_F(MigrationTest, PausedOrRestartedServerKeepsItsRoute) {
  start_nodes();
  for (int index = 0; index < 20; ++index) {
    index % 2 == 0 ? server->pause() : server->crash();
    const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s});
    simulation.run_for(index * 77ms);
    index % 2 == 0 ? server->resume() : server->start();
    wait_for_completion(call);
    EXPECT_THAT(run_call(kEcho, "b", {.timeout = 100ms}), HasResponse("b"));
  }
  EXPECT_EQ(get_client_statistics().route_changes, 0U);
}

TEST_F(MigrationTest, ReplacedBackendGetsOnlyUntransmittedCallsWithinTwoSeconds) {
  connect_through_load_balancer({.slot_count = 1});
  server->crash();
  backend = &other_server;
  const TrackedCall& transmitted_call = submit_call(kEcho, "a", {.timeout = 60s});
  EXPECT_THAT(run_call(kEcho, "b", {.timeout = 2s}), HasResponse("b"));
  EXPECT_THAT(wait_for_completion(transmitted_call),
              HasError(Status::kSessionReset, Execution::kUnknown, "give_up_timeout"));
  EXPECT_EQ(count_calls_on_other_server(), 1U);
}

TEST_F(MigrationTest, SlotsOnReplacedBackendBlockNoCallWhileAnotherSessionIsBacklogged) {
  connect_through_load_balancer({.slot_count = 1});
  const Session busy_session = client->get_endpoint().open_session(
      service_address, {.slot_count = 1024, .service_name = ServiceName::make_unnamed()});
  server->crash();
  backend = &other_server;
  submit_call(kEcho, "a", {.timeout = 60s});
  const TrackedCall& blocked_call = submit_call(kEcho, "b", {.timeout = 2s});
  simulation.run_for(1s);
  other_server.pause();
  for (int count = 0; count < 1000; ++count) {
    busy_session.call(kEcho, as_bytes(make_payload(1000)), {.timeout = 60s},
                      [](const CallResult& /*result*/) {});
  }
  simulation.schedule_task(700ms, [&] { other_server.resume(); });
  EXPECT_THAT(wait_for_completion(blocked_call), HasResponse("b"));
}

TEST_F(MigrationTest, BackendThatAppearsAfterALongOutageIsReachedWithinTwoSeconds) {
  connect_through_load_balancer();
  server->crash();
  for (int count = 0; count < 100; ++count)
    EXPECT_FALSE(run_call(kEcho, "a", {.wait_for_ready = true}).is_ok());
  backend = &other_server;
  EXPECT_THAT(run_call(kEcho, "b", {.timeout = 2s, .wait_for_ready = true}), HasResponse("b"));
}

TEST_F(MigrationTest, PausedBackendStillAnswersItsCallAfterAnotherHasTakenOver) {
  connect_through_load_balancer();
  server->pause();
  backend = &other_server;
  const TrackedCall& transmitted_call = submit_call(kEcho, "a", {.timeout = 60s});
  simulation.run_for(10ms);
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
  simulation.run_for(10s);
  server->resume();
  EXPECT_THAT(wait_for_completion(transmitted_call), HasResponse("a"));
  EXPECT_EQ(count_calls_on_other_server(), 1U);
}

TEST_F(MigrationTest, PinnedSessionFailsInsteadOfMoving) {
  connect_through_load_balancer({.pin_incarnation = true});
  server->pause();
  backend = &other_server;
  EXPECT_EQ(run_call(kEcho, "a").status, Status::kTimeout);
  EXPECT_THAT(run_call(kEcho, "b"), match_refusal(Status::kServerRestarted, "pinned"));
  EXPECT_EQ(count_calls_on_other_server(), 0U);
}

TEST_F(MigrationTest, ClientLeavesADrainingBackend) {
  connect_through_load_balancer();
  backend = &other_server;
  server->get_endpoint().start_drain();
  simulation.run_for(1ms);
  for (int count = 0; count < 3; ++count)
    EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerDraining, ""));
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

TEST_F(MigrationTest, FirstCallReachesTheLastAddressOfAName) {
  start_nodes();
  server->crash();
  session = client->get_endpoint().open_session(
      ServerName(
          {server->get_address(), {.ip = server->get_address().ip, .port = 1}, other_server.get_address()}),
      kUnnamedSession);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
