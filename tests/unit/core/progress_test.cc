// No call holds back another, or its own resources, for longer than its cause lasts.

#include "unit/core/backlog_fixtures.h"
#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class ProgressTest : public SimulationTest {
 public:
  /// Makes kCustom answer with `response`.
  void register_fixed_response(const std::string& response) const {
    server->get_endpoint().register_method(
        kCustom, [buffer = Buffer::copy_from(as_bytes(response))](ServerCall call) { call.respond(buffer); });
  }
};

TEST_F(ProgressTest, UndefinedStatusKeepsItsExecutionAndSparesItsDatagram) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.refuse("text", Status{200}); });
  connect_session();
  const TrackedCall& earlier_call = submit_call(kEcho, "a");
  const TrackedCall& refused_call = submit_call(kCustom, "");
  const TrackedCall& later_call = submit_call(kEcho, "b");
  EXPECT_THAT(wait_for_completion(refused_call), match_refusal(Status::kUnavailable, "text"));
  EXPECT_THAT(earlier_call.completions, ElementsAre(HasResponse("a")));
  EXPECT_THAT(later_call.completions, ElementsAre(HasResponse("b")));
  EXPECT_EQ(get_client_statistics().retransmissions, 0U);
}

TEST_F(ProgressTest, UndeliverableResponseEndsConnectionAlthoughProbesAreAcknowledged) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  register_fixed_response(make_payload(400));
  connect_session();
  drop_filter = [](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kServerData && datagram.bytes.size() > 400;
  };
  const TimePoint start_time = simulation.get_time();
  const TrackedCall& call = submit_call(kCustom, "");
  EXPECT_THAT(wait_for_resolution(call), HasError(Status::kSessionReset, Execution::kUnknown, "no progress"));
  EXPECT_LT(simulation.get_time() - start_time, 10s);
  EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ProgressTest, AbandonedCallsOfAHungHandlerFreeTheirSlotsAfterGiveUpTimeout) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}}, {.slot_count = 4});
  for (int count = 0; count < 4; ++count) start_deferred_call("", {.timeout = 10ms});
  simulation.run_for(1900ms);
  EXPECT_THAT(calls[0].resolutions, IsEmpty());
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  for (std::size_t index = 0; index < 4; ++index) {
    EXPECT_THAT(calls[index].resolutions,
                ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "give_up_timeout of 2000")));
  }
  EXPECT_EQ(execution_count, 5U);
}

TEST_F(ProgressTest, HungHandlerFailsNoCallOfAnotherSession) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  const TrackedCall& slow_call = start_deferred_call("", {.timeout = 60s});
  session = client->open_session(*server);
  const TrackedCall& hung_call = start_deferred_call("", {.timeout = 10ms});
  simulation.run_for(20s);
  deferred_calls[0].respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(slow_call), HasResponse("a"));
  EXPECT_THAT(wait_for_resolution(hung_call), HasError(Status::kSessionReset, Execution::kUnknown, ""));
}

TEST_F(ProgressTest, SlowCallOfAnotherSessionDoesNotProlongTheBlockOfAHungHandler) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  start_deferred_call("", {.timeout = 1h});
  session = client->open_session(*server, {.slot_count = 1});
  start_deferred_call("", {.timeout = 10ms});
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 5s}), HasResponse("a"));
}

TEST_F(ProgressTest, HungHandlerThatBlocksASessionFailsNoTransferOfAnother) {
  // Each poll of the slow client reads several datagrams.
  start_nodes({}, {.tuning = {.give_up_timeout = 100ms}, .hardware = {.cpu_per_poll = 1ms}},
              {.slot_count = 1});
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.respond(as_bytes(make_payload(4'000'000))); });
  start_deferred_call("", {.timeout = 10ms});
  const TrackedCall& blocked_call = submit_call(kEcho, "a", {.timeout = 5s});
  session = client->open_session(*server);
  for (int count = 0; count < 30; ++count) submit_call(kCustom, "", {.timeout = 5s});
  EXPECT_THAT(wait_for_completion(blocked_call), HasResponse("a"));
  EXPECT_EQ(wait_for_completion(calls.back()).status, Status::kOk);
}

TEST_F(ProgressTest, GatewayThatGivesUpOnAHungHandlerKeepsItsOpenReply) {
  start_nodes();
  testing::Node& gateway =
      add_server({.tuning = {.give_up_timeout = 100ms}, .hardware = {.cpu_per_poll = 1ms}});
  session = gateway.open_session(*server);
  const TrackedCall& hung_call = start_deferred_call("", {.timeout = 10ms});
  session = client->open_session(gateway, {.slot_count = 1024});
  // Each poll of the gateway reads requests before and after its server's datagram.
  for (int count = 0; count < 2000; ++count) {
    submit_call(kEcho, "a", {.priority = Priority::kHigh});
    simulation.run_for(200us);
  }
  EXPECT_THAT(hung_call.resolutions, ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "")));
  for (std::size_t index = 1; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("a"));
}

TEST_F(ProgressTest, LostProbesOnLongPathDoNotLetTheConnectionExpire) {
  simulation.set_default_link({.latency = 25ms});
  start_nodes({.tuning = {.idle_timeout = 200ms}});
  connect_session();
  drop_filter = [drop_count = 0](const RecordedDatagram& datagram) mutable {
    return datagram.get_type() == DatagramType::kClientData && ++drop_count <= 5;
  };
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ProgressTest, UploadThatEndsInTheGracePeriodSurvivesADroppedKey) {
  start_nodes({.hardware = {.ingress_bits_per_second = 100e6}});
  const std::string request = make_payload(std::size_t{4} << 20);
  const TrackedCall& call = submit_call(kDefer, request, {.timeout = 10s});
  simulation.run_for(100ms);
  ASSERT_THAT(deferred_calls, IsEmpty());
  const ClusterKey new_key{{std::byte{1}}};
  server->set_credentials(new_key);
  client->set_credentials(new_key);
  simulation.run_for(1s);
  ASSERT_EQ(deferred_calls.size(), 1U);
  EXPECT_TRUE(as_text(deferred_calls[0].request()) == request);
  deferred_calls[0].respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(ProgressTest, UploadOutlastsADroppedKey) {
  start_nodes({.hardware = {.ingress_bits_per_second = 100e6}});
  const std::string request = make_payload(std::size_t{16} << 20);
  const TrackedCall& call = submit_call(kDefer, request, {.timeout = 10s});
  simulation.run_for(100ms);
  const ClusterKey new_key{{std::byte{1}}};
  server->set_credentials(new_key);
  client->set_credentials(new_key);
  simulation.run_for(1s);
  ASSERT_THAT(deferred_calls, IsEmpty());
  wait_until([&] { return !deferred_calls.empty() || !call.completions.empty(); });
  for (ServerCall& deferred_call : deferred_calls) {
    EXPECT_TRUE(as_text(deferred_call.request()) == request);
    deferred_call.respond(as_bytes("a"));
  }
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_client_statistics().connections_lost, 0U);
}

// The server drops the old key while the client's proof of the new one is in flight.
TEST_F(ProgressTest, CallAfterAKeyChangeUsesTheNewKey) {
  const ClusterKey new_key{{std::byte{1}}};
  simulation.set_default_link({.latency = 5ms});
  start_nodes({.credentials = Credentials({key, new_key})});
  connect_session();
  client->set_credentials(Credentials({new_key, key}));
  simulation.run_for(1ms);
  server->set_credentials(new_key);
  simulation.run_for(1ms);
  server->advance_clock(600ms);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ProgressTest, DownloadOutlastsADroppedKey) {
  start_nodes({}, {.hardware = {.ingress_bits_per_second = 100e6}});
  const std::string response = make_payload(std::size_t{16} << 20);
  const TrackedCall& call = start_deferred_call("", {.timeout = 10s});
  deferred_calls[0].respond(as_bytes(response));
  simulation.run_for(100ms);
  const ClusterKey new_key{{std::byte{1}}};
  server->set_credentials(new_key);
  client->set_credentials(new_key);
  simulation.run_for(1s);
  ASSERT_THAT(call.completions, IsEmpty());
  const CallResult result = wait_for_completion(call);
  EXPECT_TRUE(as_text(result.response()) == response) << result;
}

TEST_F(ProgressTest, UploadOutlastsKeyRotation) {
  start_nodes({.hardware = {.ingress_bits_per_second = 100e6}});
  const std::string request = make_payload(std::size_t{16} << 20);
  const TrackedCall& call = submit_call(kDefer, request, {.timeout = 10s});
  simulation.run_for(100ms);
  const ClusterKey new_key{{std::byte{1}}};
  server->set_credentials(Credentials({new_key, key}));
  client->set_credentials(new_key);
  simulation.run_for(1s);
  ASSERT_THAT(deferred_calls, IsEmpty());
  wait_until([&] { return !deferred_calls.empty(); });
  server->set_credentials(new_key);
  simulation.run_for(1s);
  EXPECT_TRUE(as_text(deferred_calls[0].request()) == request);
  deferred_calls[0].respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(ProgressTest, OverdueCallCompletesInThePollOfAKeyChange) {
  start_nodes();
  connect_session();
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 1ms});
  client->advance_clock(2ms);
  client->set_credentials(ClusterKey{{std::byte{1}}});
  client->get_endpoint().poll();
  EXPECT_THAT(call.completions, ElementsAre(match_refusal(Status::kTimeout, "")));
}

TEST_F(ProgressTest, FramesOfManySessionsStayWithinServerMemoryLimit) {
  constexpr std::size_t kMaxBytes = 1'000'000;
  start_nodes({.limits = {.max_server_memory_bytes = kMaxBytes}});
  FrameClient frame_client(*this);
  frame_client.client_header.window_order = detail::kMaxWindowOrder;
  for (unsigned sequence = 0; sequence < 8000;) {
    std::string frames;
    for (int count = 0; count < 20; ++count, sequence += 2) {
      frames += make_frame<detail::CancelFrame>("", sequence, sequence) +
                make_frame<detail::PullFrame>("", sequence, sequence + 10000, 0U, 0U) +
                make_frame<detail::PushFrame>("a", sequence + 1, sequence + 1, make_parameters(kEcho), 3000U,
                                              0U, 0U, 0U, 0U);
    }
    ASSERT_EQ(frame_client.exchange_frames(frames).size(), 60U);
    ASSERT_LE(get_server_statistics().server_memory_bytes, kMaxBytes);
  }
  EXPECT_GT(get_server_statistics().calls_refused, 7800U);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(ProgressTest, ResponsesBeyondClientMemoryLimitWaitInServer) {
  start_nodes({}, {.limits = {.max_response_memory_bytes = 300'000}});
  const std::string response = make_payload(100'000);
  register_fixed_response(response);
  for (int count = 0; count < 16; ++count) submit_call(kCustom, "");
  std::uint64_t peak_bytes = 0;
  wait_until([&] {
    peak_bytes = std::max(peak_bytes, get_client_statistics().response_memory_bytes.get_value());
    return get_client_statistics().calls_succeeded == calls.size();
  });
  EXPECT_EQ(peak_bytes, 200'000U);
  for (const TrackedCall& call : calls) EXPECT_THAT(call.completions, ElementsAre(HasResponse(response)));
}

// The first 256 calls let the endpoint measure that its callbacks take no time.
TEST_F(QueuedTimeoutTest, EachCallOfALaterBacklogTimesOutAtItsDeadline) {
  for (int index = 0; index < 256; ++index)
    session.call(kEcho, ByteView(), {.timeout = 1ms}, [](const CallResult& /*result*/) {});
  simulation.run_for(2ms);
  EXPECT_LT(measure_max_timeout_error(), 1us);
}

TEST_F(ProgressTest, BacklogOfAnOutageLeavesItsQueueInShortPolls) {
  start_nodes({}, {}, {.slot_count = 4000});
  const std::string request = make_payload(256);
  server->pause();
  for (int count = 0; count < 4000; ++count) submit_call(kEcho, request);
  simulation.run_for(100ms);
  server->resume();
  std::uint64_t queued_count = calls.size();
  std::uint64_t max_dequeued_count = 0;
  wait_until([&] {
    const std::uint64_t previous_count = std::exchange(queued_count, get_client_statistics().queued_calls);
    max_dequeued_count = std::max(max_dequeued_count, previous_count - queued_count);
    return queued_count == 0;
  });
  EXPECT_LE(max_dequeued_count, 64U);
}

TEST_F(ProgressTest, ClosedLoopWithinItsSlotsAndWindowStopsPassingTheQueue) {
  constexpr std::uint32_t kCallCount = 256;
  // The answers to each batch arrive before the next poll, as on a saturated thread.
  start_nodes({}, {.hardware = {.cpu_per_poll = 100us}}, {.slot_count = kCallCount});
  const std::string request = make_payload(280);
  std::uint64_t submitted_count = 0;
  std::uint64_t queued_count = 0;
  std::function<void()> submit_next_call = [&] {
    const std::uint64_t previous_count = get_client_statistics().queued_calls;
    session.call(kEcho, as_bytes(request), {}, [&](const CallResult& result) {
      if (result.is_ok() && submitted_count < 40'000) submit_next_call();
    });
    if (++submitted_count > 20'000) queued_count += get_client_statistics().queued_calls - previous_count;
  };
  for (std::uint32_t count = 0; count < kCallCount; ++count) submit_next_call();
  wait_until([&] { return get_client_statistics().calls_succeeded == 40'000; });
  EXPECT_EQ(queued_count, 0U);
}

TEST_F(ProgressTest, PendingCallsShareOneInfrequentPoll) {
  start_nodes();
  for (int count = 0; count < 32; ++count) start_deferred_call("", {.timeout = 100s});
  simulation.run_for(2s);
  const std::uint64_t previous_count = get_client_statistics().datagrams_sent;
  simulation.run_for(10s);
  EXPECT_LE(get_client_statistics().datagrams_sent - previous_count, 21U);
}

TEST_F(ProgressTest, PendingCallsHoldNoSharedCredits) {
  start_nodes({}, {}, {.slot_count = 128});
  const TrackedCall& first_call = start_deferred_call();
  deferred_calls[0].respond(as_bytes(make_payload(60'000)));  // Later calls carry an allowance.
  ASSERT_TRUE(wait_for_completion(first_call).is_ok());
  for (int count = 0; count < 64; ++count) submit_call(kDefer, "");
  wait_until([&] { return get_client_statistics().shared_credits_in_use > 0; });
  simulation.run_for(50ms);
  EXPECT_EQ(deferred_calls.size(), 65U);
  EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
}

TEST_F(ProgressTest, HighPriorityCallWithoutSlotLeavesBatchingOn) {
  start_nodes({.hardware = {.cpu_per_batch = 20us}}, {}, {.slot_count = 1});
  start_deferred_call();
  const Session other_session = client->open_session(*server, {.slot_count = 256});
  std::vector<Session> neighbor_sessions(30);
  for (Session& neighbor_session : neighbor_sessions) neighbor_session = add_client().open_session(*server);
  const auto count_datagrams = [&] {
    const std::uint64_t previous_count = get_client_statistics().call_datagrams_sent;
    for (std::size_t index = 0; index < 4000; ++index) {
      for (const Session& target : {other_session, neighbor_sessions[index % neighbor_sessions.size()]})
        target.call(kEcho, ByteView(), {}, [](const CallResult& /*result*/) {});
      simulation.run_for(10us);
    }
    return get_client_statistics().call_datagrams_sent - previous_count;
  };
  ASSERT_LT(count_datagrams(), 200U);
  submit_call(kEcho, "", {.priority = Priority::kHigh});
  EXPECT_LT(count_datagrams(), 200U);
}

}  // namespace
}  // namespace crpc::test
