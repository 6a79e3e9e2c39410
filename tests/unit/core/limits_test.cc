#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using LimitsTest = SimulationTest;

TEST_F(LimitsTest, EverySizeAroundFrameAndBatchBoundariesIsEchoed) {
  for (const Credentials& credentials : {Credentials(key), Credentials::make_insecure()}) {
    for (const std::uint32_t mtu : {576U, 1500U, 9000U}) {
      const testing::NodeOptions options{.credentials = credentials, .tuning = {.mtu = mtu}};
      start_nodes(options, options);
      const std::size_t fragment_bytes = mtu - (credentials.is_insecure() ? 92 : 104);
      std::vector<std::size_t> boundaries{1, 512, 1536, fragment_bytes + 8};
      for (const std::size_t count : {1U, 2U, 7U, 44U, 64U, 65U})
        boundaries.push_back(count * fragment_bytes);
      for (const std::size_t boundary : boundaries) {
        for (const std::size_t size : {boundary - 1, boundary, boundary + 1}) {
          session = client->open_session(*server);  // An OPEN frame must fit as well.
          const std::string payload = make_payload(size);
          ASSERT_THAT(run_call(kEcho, payload, {.record_timing = true}), HasResponse(payload)) << size;
        }
      }
      for (const RecordedDatagram& datagram : std::exchange(datagrams, {}))
        ASSERT_LE(datagram.bytes.size() + 28, mtu);
    }
  }
}

TEST_F(LimitsTest, LargestMessagePassesFaultyLinkAndOneMoreByteIsRefused) {
  simulation.set_default_link(
      {.faults = {.loss = 0.01, .duplicate = 0.01, .corrupt = 0.01, .reorder = 0.01}});
  start_nodes();
  std::string payload = make_payload(16 << 20);
  const CallResult result = run_call(kEcho, payload, {.timeout = 60s});
  EXPECT_TRUE(as_text(result.response()) == payload);
  EXPECT_EQ(execution_count, 1U);
  payload += 'x';
  EXPECT_THAT(run_call(kEcho, payload),
              match_refusal(Status::kRequestTooLarge,
                            "16777217 bytes, but the client's max_message_bytes is 16777216"));
}

TEST_F(LimitsTest, LowerMtuOfEitherPeerApplies) {
  for (const auto& [server_mtu, client_mtu] : {std::pair(700U, 9000U), std::pair(9000U, 700U)}) {
    simulation.set_default_link({.mtu = 700});
    start_nodes({.tuning = {.mtu = server_mtu}}, {.tuning = {.mtu = client_mtu}});
    EXPECT_THAT(run_call(kEcho, make_payload(5000)), HasResponse(make_payload(5000)));
  }
  EXPECT_EQ(simulation.get_statistics().link_drops, 0U);
}

TEST_F(LimitsTest, LowerMessageLimitOfEitherPeerApplies) {
  for (const std::size_t limit : {100U, 5000U}) {
    const testing::NodeOptions limited{.limits = {.max_message_bytes = limit}};
    const std::string limit_text = fmt::format("max_message_bytes is {}", limit);
    start_nodes(limited, {});
    EXPECT_THAT(run_call(kEcho, make_payload(limit + 1)),
                match_refusal(Status::kRequestTooLarge, "server's " + limit_text));
    EXPECT_THAT(run_call(kEcho, make_payload(limit)), HasResponse(make_payload(limit)));

    start_nodes({}, limited);
    const TrackedCall& call = start_deferred_call();
    deferred_calls.back().respond(as_bytes(make_payload(limit + 1)));
    EXPECT_THAT(wait_for_completion(call),
                HasError(Status::kResponseTooLarge, Execution::kExecuted, limit_text));
  }
}

TEST_F(LimitsTest, LowerSlotCountOfEitherPeerBoundsCallsInFlight) {
  for (const auto& [server_slots, client_slots] : {std::pair(7U, 32U), std::pair(32U, 7U)}) {
    start_nodes({.limits = {.max_slots_per_session = server_slots}}, {}, {.slot_count = client_slots});
    for (int count = 0; count < 21; ++count) submit_call(kDefer, "");
    for (const std::uint64_t queued_count : {14U, 7U, 0U}) {
      simulation.run_for(10ms);
      EXPECT_EQ(deferred_calls.size(), 7U);
      EXPECT_EQ(get_client_statistics().queued_calls, queued_count);
      deferred_calls.clear();
    }
  }
}

TEST_F(LimitsTest, CreditsBoundUnacknowledgedFragments) {
  for (const std::uint32_t shared_credits : {0U, 3U}) {
    start_nodes({}, {}, {.slot_count = 2, .credit_count = 2 + shared_credits});
    connect_session();
    server->pause();
    const TrackedCall& call = submit_call(kEcho, make_payload(100'000));
    simulation.run_for(100ms);
    EXPECT_EQ(get_client_statistics().fragments_transferred, 1 + shared_credits);
    server->resume();
    EXPECT_THAT(wait_for_completion(call), HasResponse(make_payload(100'000)));
  }
}

TEST_F(LimitsTest, SmallAndHighPriorityCallsOvertakeBulkCalls) {
  start_nodes({}, {}, {.slot_count = 4});
  const std::string payload = make_payload(1 << 20);
  for (int count = 0; count < 5; ++count) submit_call(kEcho, payload);
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_TRUE(run_call(kEcho, payload, {.priority = Priority::kHigh}).is_ok());
  EXPECT_EQ(get_client_statistics().calls_succeeded, 2U);
  for (const TrackedCall& call : calls) EXPECT_TRUE(wait_for_completion(call).is_ok());
}

TEST_F(LimitsTest, FullQueueRefusesAtOnceAndNotifiesOnCapacity) {
  const std::vector<std::tuple<Limits, SessionOptions, std::string>> cases{
      {{}, {.max_queued_calls = 2}, "session queue is full: max_queued_calls is 2"},
      {{.max_queued_calls = 2}, {}, "endpoint queue is full: max_queued_calls is 2"},
      {{.max_queued_bytes = 8}, {}, "4 bytes: max_queued_bytes is 8"}};
  for (const auto& [limits, session_options, message] : cases) {
    start_nodes({}, {.limits = limits}, session_options);
    server->pause();
    for (int count = 0; count < 2; ++count) EXPECT_THAT(submit_call(kEcho, "abcd").completions, IsEmpty());
    EXPECT_THAT(submit_call(kEcho, "abcd").completions,
                ElementsAre(match_refusal(Status::kQueueFull, message)));
    int notification_count = 0;
    session.notify_on_capacity(4, [&] {
      ++notification_count;
      submit_call(kEcho, "next");
    });
    simulation.run_for(100ms);
    EXPECT_EQ(notification_count, 0);
    server->resume();
    simulation.run_for(100ms);
    EXPECT_EQ(notification_count, 1);
    EXPECT_THAT(calls.back().completions, ElementsAre(HasResponse("next")));
    EXPECT_THAT(run_call(kEcho, "more than 8 bytes"), HasResponse("more than 8 bytes"));
  }
}

TEST_F(LimitsTest, CloseNotifiesCapacityWaiter) {
  start_nodes({}, {.limits = {.max_queued_calls = 1}});
  server->pause();
  submit_call(kEcho, "");
  const Session other = client->open_session(*server);
  bool is_notified = false;
  other.notify_on_capacity(0, [&] { is_notified = true; });
  simulation.run_for(1ms);
  EXPECT_FALSE(is_notified);
  other.close();
  simulation.run_for(1ms);
  EXPECT_TRUE(is_notified);
}

TEST_F(LimitsTest, ServerAtLimitRefusesByNameAndKeepsExistingCall) {
  const std::vector<std::pair<Limits, std::string>> cases{
      {{.max_server_memory_bytes = 100'000}, "60000 bytes: max_server_memory_bytes is 100000"},
      {{.max_deferred_calls = 1}, "max_deferred_calls is 1"},
      {{.max_connections = 1}, "max_connections is 1"}};
  const std::string payload = make_payload(60'000);
  for (const auto& [limits, message] : cases) {
    start_nodes({.limits = limits});
    const TrackedCall& existing = start_deferred_call(payload);
    session = add_client().open_session(*server);
    EXPECT_THAT(run_call(kDefer, payload), match_refusal(Status::kServerOverloaded, message));
    deferred_calls.back().respond(as_bytes("a"));
    EXPECT_THAT(wait_for_completion(existing), HasResponse("a"));
    client->stop();
    simulation.run_for(1ms);
    EXPECT_TRUE(run_call(kEcho, payload).is_ok()) << message;
  }
}

TEST_F(LimitsTest, DeferredRequestCountsAgainstMemoryLimitAfterItsConnectionCloses) {
  start_nodes({.limits = {.max_server_memory_bytes = 100'000}});
  start_deferred_call(make_payload(60'000));
  client->stop();
  session = add_client().open_session(*server);
  EXPECT_THAT(run_call(kDefer, make_payload(60'000)),
              match_refusal(Status::kServerOverloaded, "max_server_memory_bytes"));
  deferred_calls.clear();
  simulation.run_for(1s);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

// The server repeats a large response's start until the client pulls it, which here waits for memory.
TEST_F(LimitsTest, PollRepeatsEachWaitingResponseOnceAndBriefly) {
  constexpr std::size_t kWaitingCount = 100;
  start_nodes({}, {.limits = {.max_response_memory_bytes = 1024}}, {.slot_count = 1, .credit_count = 1});
  simulation.set_link(*server, *client, {.latency = 50ms});  // Its response holds the memory for 350 ms.
  const auto respond_large = [](ServerCall call) { call.respond(as_bytes(make_payload(10'000))); };
  server->get_endpoint().register_method(kCustom, respond_large);
  submit_call(kCustom, "", {.timeout = 60s});
  wait_until([&] { return get_client_statistics().response_memory_bytes > 0; });

  server = &add_server();
  server->get_endpoint().register_method(kCustom, respond_large);
  session = client->open_session(*server, {.slot_count = kWaitingCount + 1});
  start_deferred_call("", {.timeout = 60s});
  for (std::size_t count = 0; count < kWaitingCount; ++count) submit_call(kCustom, "", {.timeout = 60s});
  simulation.run_for(100ms);
  const std::uint64_t previous_bytes = get_server_statistics().bytes_sent;
  simulation.run_for(100ms);  // The poll interval has grown to 50 ms.
  EXPECT_LT(get_server_statistics().bytes_sent - previous_bytes, 3 * kWaitingCount * 100);
}

TEST_F(LimitsTest, RequestsThatCanNeverFitServerMemoryDelayNoOtherTransfer) {
  start_nodes({.limits = {.max_server_memory_bytes = 100'000}});
  for (int count = 0; count < 20; ++count) {
    ASSERT_THAT(run_call(kEcho, make_payload(100'000), {.timeout = 4ms}),
                match_refusal(Status::kServerOverloaded, "max_server_memory_bytes"));
  }
  EXPECT_TRUE(run_call(kEcho, make_payload(10'000), {.timeout = 4ms}).is_ok());
}

TEST_F(LimitsTest, EarlierBurstsOfOpenConnectionsLeaveANewOneItsWindow) {
  start_nodes({.limits = {.max_server_memory_bytes = 1 << 20}});
  std::vector<Session> sessions;
  for (int index = 0; index < 100; ++index) {
    const Session& next = sessions.emplace_back(add_client().open_session(*server, {.slot_count = 1024}));
    for (int count = 0; count < 1024; ++count) next.call(kEcho, ByteView(), {}, [](const CallResult&) {});
    simulation.run_for(10ms);
  }
  simulation.set_link(*client, *server, {.latency = 10ms});
  for (int count = 0; count < 32; ++count) submit_call(kEcho, "");
  wait_for_completion(calls.back());
  const TimePoint start_time = simulation.get_time();
  for (int count = 0; count < 32; ++count) submit_call(kEcho, "");
  EXPECT_THAT(wait_for_completion(calls.back()), HasResponse(""));
  EXPECT_LT(simulation.get_time() - start_time, 15ms);
}

TEST_F(LimitsTest, ResponseOverMemoryLimitIsDelivered) {
  start_nodes({.limits = {.max_server_memory_bytes = 100'000}});
  const TrackedCall& call = start_deferred_call();
  deferred_calls.at(0).respond(as_bytes(make_payload(100'000)));
  EXPECT_THAT(wait_for_completion(call), HasResponse(make_payload(100'000)));
}

TEST_F(LimitsTest, SmallDeferredCallsOfOneClientTakeHalfOfTheMemory) {
  start_nodes({.limits = {.max_server_memory_bytes = 1 << 20}}, {}, {.slot_count = 1024});
  for (int count = 0; count < 1000; ++count) submit_call(kDefer, make_payload(500), {.timeout = 10s});
  simulation.run_for(1s);
  EXPECT_NEAR(static_cast<double>(get_server_statistics().server_memory_bytes) / (1 << 20), 0.5, 0.06);
  session = add_client().open_session(*server);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(LimitsTest, ConnectionsOfOneClientShareHalfOfTheMemory) {
  start_nodes({.limits = {.max_server_memory_bytes = 1 << 20}});
  // The second round shows that the answered calls of the first no longer count.
  for (std::uint32_t round = 0; round < 2; ++round) {
    for (std::uint32_t index = 0; index < 8; ++index) {
      session = client->open_session(*server, {.slot_count = 1024, .connection_index = 8 * round + index});
      for (int count = 0; count < 200; ++count) submit_call(kDefer, make_payload(500), {.timeout = 10s});
    }
    simulation.run_for(1s);
    EXPECT_NEAR(static_cast<double>(get_server_statistics().server_memory_bytes) / (1 << 20), 0.5, 0.06);
    deferred_calls.clear();
    simulation.run_for(11s);
    deferred_calls.clear();
    simulation.run_for(1s);
  }
}

TEST_F(LimitsTest, RetainedAnswersOfADeadClientLeaveMemoryForOthers) {
  start_nodes({.limits = {.max_server_memory_bytes = 100'000}}, {}, {.slot_count = 1024});
  const std::string response = make_payload(1000);
  server->get_endpoint().register_method(kCustom, [&](ServerCall call) { call.respond(as_bytes(response)); });
  for (int count = 0; count < 2000; ++count) submit_call(kEcho, "");  // These grow the client's windows.
  wait_for_completion(calls.back());
  drop_datagrams(DatagramType::kServerData);
  for (int count = 0; count < 500; ++count) submit_call(kCustom, "");
  simulation.run_for(10ms);
  client->crash();
  drop_filter = {};
  EXPECT_NEAR(static_cast<double>(get_server_statistics().server_memory_bytes), 50'000, 6000);
  session = add_client().open_session(*server);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
