#include "simulation_fixture.h"

namespace crpc::test {
namespace {

class StarvationTest : public SimulationTest {
 public:
  /// Keeps the session's queue filled with large requests of `priority`, each replaced when it succeeds.
  void start_large_requests(std::uint32_t slot_count, Priority priority) {
    start_nodes({}, {}, {.slot_count = slot_count});
    for (int index = 0; index < 8; ++index) submit_large_request(priority);
  }

  void submit_large_request(Priority priority) {
    if (++large_request_count > kMaxLargeRequestCount) return;
    session.call(kEcho, as_bytes(make_payload(5000)), {.priority = priority},
                 [this, priority](const CallResult& result) {
                   if (result.is_ok()) submit_large_request(priority);
                 });
  }

  void expect_call_precedes_large_requests(const std::string& request, Priority priority) {
    EXPECT_THAT(run_call(kEcho, request, {.priority = priority}), HasResponse(request));
    EXPECT_LT(large_request_count, kMaxLargeRequestCount);
  }

  static constexpr int kMaxLargeRequestCount = 100;
  int large_request_count = 0;
};

TEST_F(StarvationTest, LowPriorityRequestGetsSlotBesideNormalOnes) {
  start_large_requests(4, Priority::kNormal);
  expect_call_precedes_large_requests(make_payload(6000), Priority::kLow);
}

TEST_F(StarvationTest, NormalRequestGetsSlotBesideHighPriorityOnes) {
  start_large_requests(4, Priority::kHigh);
  expect_call_precedes_large_requests(make_payload(6000), Priority::kNormal);
}

TEST_F(StarvationTest, SmallCallGetsOnlySlotBesideLargeRequests) {
  start_large_requests(1, Priority::kNormal);
  expect_call_precedes_large_requests("small", Priority::kNormal);
}

// An ordered stream with a full window is such a load.
TEST_F(StarvationTest, LongTransferGetsHalfOfConnectionBesideSaturatingShortOnes) {
  start_nodes();
  const Session short_session = client->open_session(*server, {.slot_count = 128});
  simulation.set_default_link({.latency = 200us});
  const std::string short_payload = make_payload(32'000);
  const std::string long_payload = make_payload(4'000'000);
  std::size_t short_bytes = 0;
  std::function<void()> submit_short_call = [&] {
    short_session.call(kEcho, as_bytes(short_payload), {}, [&](const CallResult& result) {
      if (!result.is_ok()) return;
      short_bytes += short_payload.size();
      submit_short_call();
    });
  };
  for (int index = 0; index < 128; ++index) submit_short_call();
  wait_until([&] { return short_bytes > long_payload.size(); });
  short_bytes = 0;
  EXPECT_TRUE(run_call(kEcho, long_payload).is_ok());
  EXPECT_GT(short_bytes, long_payload.size() * 2 / 3);
  EXPECT_LT(short_bytes, long_payload.size() * 3 / 2);
  short_session.close();
  simulation.run_for(10ms);
}

TEST_F(StarvationTest, OccasionalShortTransfersOvertakeLongOne) {
  start_nodes();
  simulation.set_default_link({.latency = 200us});
  const TrackedCall& long_call = submit_call(kEcho, make_payload(16'000'000));
  simulation.run_for(5ms);
  session = client->open_session(*server);
  for (int index = 0; index < 20; ++index) {
    const TimePoint start_time = simulation.get_time();
    EXPECT_TRUE(run_call(kEcho, make_payload(32'000)).is_ok());
    EXPECT_LT(simulation.get_time() - start_time, 1500us);
  }
  EXPECT_TRUE(long_call.completions.empty());
}

TEST_F(StarvationTest, LargeResponseGetsClientMemoryBesideSmallerOnes) {
  start_nodes({}, {.limits = {.max_response_memory_bytes = 500'000}});
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.respond(as_bytes(make_payload(100'000))); });
  std::function<void()> request_response = [&] {
    if (++large_request_count > kMaxLargeRequestCount) return;
    session.call(kCustom, ByteView(), {}, [&](const CallResult& result) {
      if (result.is_ok()) request_response();
    });
  };
  const TrackedCall& call = start_deferred_call();
  simulation.set_default_link({.latency = 1ms});
  for (int index = 0; index < 4; ++index) request_response();
  wait_until([&] { return large_request_count > 8; });
  deferred_calls.back().respond(as_bytes(make_payload(450'000)));
  EXPECT_TRUE(wait_for_completion(call).is_ok());
  EXPECT_LT(large_request_count, kMaxLargeRequestCount);
}

TEST_F(StarvationTest, BacklogsForOneServerDelayACallToAnotherByAFewBatches) {
  constexpr Duration kSendTime = 50us;
  start_nodes({}, {.hardware = {.cpu_per_sent_batch = kSendTime}});
  connect_session();
  const Session light_session = session;
  testing::Node& busy_server = add_server();
  const std::string request = make_payload(1000);
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < 30; ++index) {
    session = sessions.emplace_back(
        client->open_session(busy_server, {.slot_count = 1000, .connection_index = index}));
    for (int count = 0; count < 1000; ++count) submit_call(kEcho, request, {.timeout = 10s});
  }
  session = light_session;
  simulation.run_for(20ms);
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(1ms);
    const TimePoint start_time = simulation.get_time();
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    EXPECT_LT(simulation.get_time() - start_time, 10 * kSendTime);
  }
  EXPECT_GT(get_client_statistics().queued_calls, 0U);
}

using TransferShareTest = SimulationTest;

TEST_F(TransferShareTest, LargeRequestBesideSlowInlineCallsSucceedsOrIsRefused) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
    server->consume_cpu_time(700us, 0);
    call.respond(ByteView());
  });
  const std::string request = make_payload(4 << 20);
  ASSERT_THAT(run_call(kCustom, request), HasResponse(""));
  const std::function<void()> submit_small_call = [&] {
    session.call(kCustom, ByteView(), {}, [&](const CallResult& result) {
      if (result.status != Status::kClosed) submit_small_call();
    });
  };
  for (int index = 0; index < 32; ++index) submit_small_call();
  simulation.run_for(1s);
  const CallResult result = run_call(kCustom, request);
  client->crash();
  EXPECT_NE(result.execution, Execution::kUnknown) << result;
}

}  // namespace
}  // namespace crpc::test
