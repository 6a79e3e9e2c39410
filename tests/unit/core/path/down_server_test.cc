// A server is down after failure_timeout without an answer, and up with its next one.

#include "crpc/retry.h"
#include "unit/core/path/naming_fixture.h"

namespace crpc::test {
namespace {

/// The default failure_timeout, and the probes that follow it.
constexpr Duration kDetectionDuration = 400ms;

class DownServerTest : public NamingTest {
 public:
  DownServerTest() { open_session(first.get_address(), {.slot_count = 1}); }

  /// Pauses `first` until it is down. Returns the call that was transmitted to it.
  const TrackedCall& pause_until_down() {
    connect_session();
    first.pause();
    const TrackedCall& call = submit_call(kEcho, "transmitted", {.timeout = 1h});
    simulation.run_for(kDetectionDuration);
    return call;
  }

  void expect_immediate_refusal() {
    const TrackedCall& call = submit_call(kEcho, "a");
    simulation.run_for(1100us);
    EXPECT_THAT(call.completions, ElementsAre(match_down_server()));
  }

  static ::testing::Matcher<CallResult> match_down_server() {
    return match_refusal(Status::kUnavailable, "failure_timeout of 250 ms");
  }
};

TEST_F(DownServerTest, OnlyUntransmittedCallsThatDoNotWaitFail) {
  connect_session();
  first.pause();
  const TrackedCall& transmitted_call = submit_call(kEcho, "a", {.timeout = 10s});
  const TrackedCall& waiting_call = submit_call(kEcho, "b", {.timeout = 10s, .wait_for_ready = true});
  const TrackedCall& small_call = submit_call(kEcho, "c", {.timeout = 10s});
  const TrackedCall& large_call = submit_call(kEcho, make_payload(100'000), {.timeout = 10s});
  simulation.run_for(250ms);
  EXPECT_THAT(small_call.completions, IsEmpty());
  simulation.run_for(kDetectionDuration - 250ms);
  EXPECT_THAT(small_call.completions, ElementsAre(match_down_server()));
  EXPECT_THAT(large_call.completions, ElementsAre(match_down_server()));
  expect_immediate_refusal();
  const TrackedCall& later_call = submit_call(kEcho, "d", {.timeout = 10s, .wait_for_ready = true});

  simulation.run_for(3s);
  first.resume();
  EXPECT_THAT(wait_for_completion(transmitted_call), HasResponse("a"));
  EXPECT_THAT(wait_for_completion(waiting_call), HasResponse("b"));
  EXPECT_THAT(wait_for_completion(later_call), HasResponse("d"));
  EXPECT_EQ(execution_count, 3U);
}

// Until then, a gateway's calls to this server fill the slots of the gateway's own callers.
TEST_F(DownServerTest, CallsFailPromptlyAfterTheFailureTimeout) {
  connect_session();
  first.pause();
  const TimePoint pause_time = simulation.get_time();
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  EXPECT_THAT(wait_for_completion(submit_call(kEcho, "a", {.timeout = 10s})), match_down_server());
  const auto detection_ms = (simulation.get_time() - pause_time) / 1ms;
  EXPECT_LE(detection_ms, 300);
}

TEST_F(DownServerTest, CallsWithFreeSlotsFailToo) {
  open_session(first.get_address());
  connect_session();
  first.pause();
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  simulation.run_for(100ms);
  const TrackedCall& unsent_call = submit_call(kEcho, "a", {.timeout = 10s});
  simulation.run_for(kDetectionDuration - 100ms);
  EXPECT_THAT(unsent_call.completions, ElementsAre(match_down_server()));
  expect_immediate_refusal();
}

// The route search starts after three lost probes, which on some of these paths is just before the verdict.
TEST_F(DownServerTest, RouteProbesGetTheirRoundTripBeforeTheVerdict) {
  for (Duration latency = 20ms; latency <= 50ms; latency += 1ms) {
    simulation.set_default_link({.latency = latency});
    start_nodes({}, {}, {.slot_count = 1});
    for (int count = 0; count < 50; ++count) ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    simulation.run_for(1s);
    drop_filter = [drop_count = 0](const RecordedDatagram& datagram) mutable {
      return datagram.get_type() == DatagramType::kClientData && ++drop_count <= 6;
    };
    submit_call(kEcho, "transmitted", {.timeout = 10s});
    EXPECT_THAT(run_call(kEcho, "queued", {.timeout = 10s}), HasResponse("queued"))
        << latency.count() << " ns";
    drop_filter = {};
  }
}

TEST_F(DownServerTest, ServerThatStatesItsIncarnationIsUp) {
  drop_filter = [](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kServerData ||
           (datagram.get_type() == DatagramType::kNotice &&
            detail::read_layout<detail::Notice>(as_bytes(datagram.bytes))->reason ==
                detail::NoticeReason::kRouteAlive);
  };
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s});
  simulation.run_for(2s);
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(DownServerTest, ServerIsUpWithItsNextPacket) {
  const TrackedCall& call = pause_until_down();
  expect_immediate_refusal();
  first.resume();
  wait_for_completion(call);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DownServerTest, PacketThatAcksNothingNewRestartsTheTimeout) {
  open_session(first.get_address(), {.slot_count = 2});
  start_deferred_call("", {.timeout = 10s});
  drop_filter = [this](const RecordedDatagram& datagram) {
    return datagram.destination == first.get_address();
  };
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  simulation.run_for(200ms);
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s});
  deferred_calls.back().respond(as_bytes(""));
  simulation.run_for(240ms);
  EXPECT_THAT(call.completions, IsEmpty());
  EXPECT_THAT(wait_for_completion(call), match_down_server());
}

TEST_F(DownServerTest, LoopThatRepeatsRefusedCallsSeesTheServerReturn) {
  pause_until_down();
  simulation.schedule_task(1s, [this] { first.resume(); });
  int refusal_count = 0;
  while (!run_call(kEcho, "a").is_ok()) ASSERT_LT(++refusal_count, 1100);
  EXPECT_GT(refusal_count, 900);
}

TEST_F(DownServerTest, RefusedCallCompletesByItsDeadline) {
  pause_until_down();
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 100us});
  simulation.run_for(110us);
  EXPECT_THAT(call.completions, ElementsAre(match_down_server()));
}

TEST_F(DownServerTest, RefusedCallCompletesIfItsEndpointIsDestroyedFirst) {
  pause_until_down();
  const TrackedCall& call = submit_call(kEcho, "a");
  client->crash();
  EXPECT_THAT(call.completions, ElementsAre(match_down_server()));
}

TEST_F(DownServerTest, ServerStaysDownBeyondTheEndOfItsConnectionUntilItRestarts) {
  pause_until_down();
  for (int count = 0; count < 400; ++count) {
    expect_immediate_refusal();
    simulation.run_for(100ms);
  }
  ASSERT_EQ(get_client_statistics().connections_lost, 1U);
  first.restart();
  simulation.run_for(60ms);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DownServerTest, ServerThatNeverAnsweredIsDownOnlyWhileItIsProbed) {
  first.crash();
  EXPECT_THAT(run_call(kEcho, "a"), match_down_server());
  expect_immediate_refusal();
  simulation.run_for(2s);
  datagrams.clear();
  first.start();
  simulation.run_for(10s);
  EXPECT_THAT(datagrams, IsEmpty());
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DownServerTest, PauseOfTheClientDoesNotCount) {
  connect_session();
  first.pause();
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  const TrackedCall& queued_call = submit_call(kEcho, "a", {.timeout = 10s});
  simulation.run_for(50ms);
  client->pause();
  simulation.run_for(2s);
  client->resume();
  simulation.run_for(100ms);
  first.resume();
  EXPECT_THAT(wait_for_completion(queued_call), HasResponse("a"));
}

TEST_F(DownServerTest, FailureTimeoutIsConfigurable) {
  for (const Duration timeout : {20ms, 2000ms}) {
    start_nodes({}, {.tuning = {.failure_timeout = timeout}});
    server->crash();
    const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 10s});
    simulation.run_for(timeout);
    EXPECT_THAT(call.completions, IsEmpty());
    simulation.run_for(150ms);
    EXPECT_THAT(call.completions, ElementsAre(match_refusal(Status::kUnavailable, "the server is down")));
  }
}

TEST_F(DownServerTest, CallsGoToAnotherAddressAndFailOnlyIfAllAreDown) {
  open_session(make_list(), {.slot_count = 1});
  connect_session();
  first.pause();
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  second.pause();
  submit_call(kEcho, "transmitted", {.timeout = 10s});
  EXPECT_THAT(run_call(kEcho, "a"), match_down_server());
  first.resume();
  simulation.run_for(600ms);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DownServerTest, CallThatFollowsSetAddressesReachesTheNewServer) {
  const MutableServerName name({first.get_address()});
  open_session(name);
  pause_until_down();
  expect_immediate_refusal();
  name.set_addresses({second.get_address()});
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DownServerTest, RetryingSessionBacksOffUntilTheServerIsUp) {
  pause_until_down();
  session = make_retrying_session(session);
  const TrackedCall& call = submit_call(kEcho, "a");
  simulation.run_for(100ms);
  first.resume();
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_GT(get_client_statistics().calls_retried, 3U);
}

TEST_F(DownServerTest, DeadBackendFillsNoSlotsOfAGatewaysCallers) {
  testing::Node& gateway = add_server();
  const std::array backends{gateway.open_session(first), gateway.open_session(second)};
  gateway.get_endpoint().register_method(kCustom, [&backends](ServerCall call) {
    const auto deferred_call = std::make_shared<ServerCall>(std::move(call));
    backends.at(deferred_call->request().size())
        .call(kEcho, ByteView(), {.deadline = deferred_call->get_deadline()},
              [deferred_call](const CallResult& result) { deferred_call->forward_result(result); });
  });
  session = client->open_session(gateway);
  ASSERT_TRUE(run_call(kCustom, "x").is_ok());
  second.pause();
  // 2,000 calls/s with timeouts of 1 s would need 2,000 slots.
  for (int count = 0; count < 4000; ++count) {
    submit_call(kCustom, "x");
    const TrackedCall& healthy_call = submit_call(kCustom, "");
    simulation.run_for(500us);
    ASSERT_THAT(healthy_call.completions, ElementsAre(HasResponse(""))) << count;
  }
}

}  // namespace
}  // namespace crpc::test
