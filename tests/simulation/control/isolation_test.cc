#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr std::uint32_t kBulkBytes = 4 << 20;

struct IsolationResult {
  Duration small_call_p99;
  std::uint64_t bulk_count;
};

IsolationResult run_shared_session(const CallShape& bulk_shape, std::size_t bulk_depth,
                                   double small_call_rate) {
  Workload workload;
  Node& server = workload.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
  const Session session = workload.simulation.add_client({.hardware = kKernelCosts}).open_session(server);
  CallStream& small_calls = workload.add_stream(session);
  CallStream& bulk_calls = workload.add_stream(session, bulk_shape);
  small_calls.start_open_loop(small_call_rate, workload.random);
  bulk_calls.start_closed_loop(bulk_depth);
  workload.measure_interval(3ms, 20ms);
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
  return {small_calls.latency.get_quantile(0.99), bulk_calls.ok_count};
}

TEST(Isolation, BulkOnTheSameSessionAddsUnder100Microseconds) {
  for (const CallShape& shape : {CallShape{kBulkBytes, 32}, CallShape{32, kBulkBytes}}) {
    const IsolationResult mixed = run_shared_session(shape, 2, 20000);
    EXPECT_LT(mixed.small_call_p99, run_shared_session(shape, 0, 20000).small_call_p99 + 100us);
    EXPECT_GT(2 * mixed.bulk_count, run_shared_session(shape, 2, 1).bulk_count);
  }
}

/// A server that needs 100 us per datagram of four calls, so that tests saturate it with few calls.
constexpr HardwareOptions kSlowServer{.cpu_per_datagram = 100us};
constexpr double kSlowServerCapacity = 40000;
constexpr std::uint32_t kQuarterDatagramBytes = 320;

TEST(Overload, GoodputHoldsAtTenTimesCapacity) {
  Workload workload;
  Node& server = workload.simulation.add_server(register_sized_method, {.hardware = kSlowServer});
  for (int index = 0; index < 4; ++index) {
    const Session session =
        workload.simulation.add_client().open_session(server, {.max_queued_calls = index == 0 ? 64U : 4096U});
    workload.add_stream(session, {kQuarterDatagramBytes, 32, {.timeout = 20ms}})
        .start_open_loop(10 * kSlowServerCapacity / 4, workload.random);
  }
  workload.measure_interval(50ms, 100ms);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 0.8 * kSlowServerCapacity * 0.1);
  EXPECT_THAT(workload.streams[0].last_failure->get_error_message(),
              ::testing::HasSubstr("client's session queue is full: max_queued_calls is 64"));
  EXPECT_LT(server.get_endpoint().get_statistics().server_memory_bytes, 100000U);
}

TEST(Failover, OtherServersAreNotDelayedAndCallsResumeAfterARestart) {
  Workload workload;
  Node& healthy_server = workload.simulation.add_server(register_sized_method);
  Node& failing_server = workload.simulation.add_server(register_sized_method);
  Node& client = workload.simulation.add_client();
  CallStream& healthy_calls = workload.add_stream(client.open_session(healthy_server));
  CallStream& failing_calls =
      workload.add_stream(client.open_session(failing_server), {.options = {.timeout = 20ms}});
  for (CallStream& stream : workload.streams) stream.start_open_loop(10000, workload.random);
  workload.simulation.run_for(10ms);

  failing_server.crash();
  workload.measure_interval(0ms, 500ms);
  EXPECT_EQ(healthy_calls.failure_count, 0U);
  EXPECT_LT(healthy_calls.latency.get_quantile(1), 50us);

  failing_server.start();
  workload.measure_interval(100ms, 10ms);
  EXPECT_GT(failing_calls.ok_count, 0U);
  EXPECT_EQ(failing_calls.failure_count, 0U);
}

TEST(Failover, RetransmissionsEndAfterAServerStall) {
  Workload workload;
  workload.simulation.set_default_link({.faults = {.loss = 0.01}});
  Node& server = workload.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
  for (int index = 0; index < 20; ++index) {
    workload.add_stream(workload.simulation.add_client().open_session(server), {272, 272})
        .start_open_loop(10000, workload.random);
  }
  workload.simulation.run_for(10ms);
  server.pause();
  workload.simulation.run_for(100ms);
  server.resume();
  workload.measure_interval(30ms, 30ms);

  for (const CallStream& stream : workload.streams) EXPECT_LT(stream.latency.get_quantile(0.99), 1ms);
  const Statistics& statistics = server.get_endpoint().get_statistics();
  EXPECT_GT(statistics.handlers_run, 30000U);
  EXPECT_LT(statistics.duplicate_requests, statistics.handlers_run / 20);
}

double count_deferred_calls(double loss) {
  Workload workload;
  workload.simulation.set_default_link({.faults = {.loss = loss}});
  Node& server = workload.simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 20us, std::move(call)); });
  });
  workload.add_stream(workload.simulation.add_client().open_session(server)).start_closed_loop(1);
  workload.measure_interval(10ms, 100ms);
  return workload.sum_counts(&CallStream::ok_count);
}

TEST(Loss, DeferredRepliesKeepNinetyPercentOfTheRate) {
  EXPECT_GT(count_deferred_calls(0.01), 0.9 * count_deferred_calls(0));
}

TEST(MediumResponses, RepeatedSizesTakeOneRoundTrip) {
  Workload workload;
  Node& server = workload.simulation.add_server(register_sized_method);
  for (const std::uint32_t request_bytes : {32, 2000}) {
    workload.add_stream(workload.simulation.add_client().open_session(server), {request_bytes, 4000})
        .start_closed_loop(1);
  }
  workload.measure_interval(1ms, 1ms);
  for (const CallStream& stream : workload.streams) {
    EXPECT_GT(stream.ok_count, 40U);  // The round trip is 20 us.
  }
}

TEST(MediumResponses, MispredictedSizesReturnTheirCreditsUnderLoss) {
  Workload workload;
  workload.simulation.set_default_link({.faults = {.loss = 0.1}});
  Node& server = workload.simulation.add_server(register_sized_method);
  Node& client = workload.simulation.add_client();
  const Session session = client.open_session(server, {.slot_count = 4, .credit_count = 40});
  for (const std::uint32_t response_bytes : {32, 3000, 8000})
    workload.add_stream(session, {32, response_bytes}).start_closed_loop(1);
  const Statistics& statistics = client.get_endpoint().get_statistics();
  EXPECT_FALSE(workload.simulation.run_until([&] { return statistics.shared_credits_in_use > 36; }, 50ms));
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count), 1000);
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
}

TEST(Sessions, ResponsesGoWhenAcknowledgedAndSessionsWhenTheClientExpires) {
  constexpr std::uint64_t kSessionCount = 20000;
  std::uint64_t ok_count = 0;
  Simulation simulation;
  Node& server = simulation.add_server(register_sized_method, {.tuning = {.idle_timeout = 2s}});
  Node& client = simulation.add_client();
  std::vector<Session> sessions;
  const std::uint32_t response_bytes = 512;
  while (sessions.size() < kSessionCount) {
    sessions.emplace_back(client.open_session(server))
        .call(kSizedMethod, std::as_bytes(std::span(&response_bytes, 1)), {},
              [&](const CallResult& result) { ok_count += result.is_ok() ? 1 : 0; });
  }
  simulation.run_for(500ms);
  const Statistics& statistics = server.get_endpoint().get_statistics();
  EXPECT_EQ(ok_count, kSessionCount);
  EXPECT_EQ(statistics.server_connections, 1U);
  EXPECT_EQ(statistics.server_memory_bytes, 0U);

  client.crash();
  simulation.run_for(2500ms);
  EXPECT_EQ(statistics.server_connections, 0U);
}

}  // namespace
}  // namespace crpc::testing
