#include <unistd.h>

#include <fstream>

#include "simulation/control/control_fixture.h"
#include "util/block_pool.h"

namespace crpc::testing {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20;

using MemoryOverload = ControlTest;

TEST_F(MemoryOverload, PausedClientHoldsHalfOfTheLimitAtMost) {
  start_inline_server(0s, {.limits = {.max_server_memory_bytes = 64 * kMiB}});
  add_client({4, kMiB, {}}, {.slot_count = 512}).start_closed_loop(512);
  ASSERT_TRUE(simulation.run_until([&] { return workload.streams[0].failure_count > 0; }));
  last_client->pause();
  simulation.run_for(100ms);
  EXPECT_GT(get_server_statistics().server_memory_bytes, 16 * kMiB);
  EXPECT_LT(get_server_statistics().server_memory_bytes, 32 * kMiB);

  add_client({4, kMiB, {}}).start_closed_loop(8);
  EXPECT_GT(measure_goodput(0s, 20ms), 500);
  EXPECT_EQ(count_failures(), 0);
  EXPECT_EQ(get_server_statistics().handlers_failed, 0U);
}

TEST_F(MemoryOverload, ClientWithSeveralConnectionsHoldsHalfOfTheLimitAtMost) {
  start_inline_server(0s, {.limits = {.max_server_memory_bytes = 64 * kMiB}});
  last_client = &simulation.add_client();
  for (std::uint32_t index = 0; index < 4; ++index) {
    const Session session =
        last_client->open_session(*server, {.slot_count = 128, .connection_index = index});
    workload.add_stream(session, {4, kMiB, {}}).start_closed_loop(128);
  }
  ASSERT_TRUE(simulation.run_until([&] { return workload.streams[3].failure_count > 0; }));
  last_client->pause();
  simulation.run_for(100ms);
  const std::uint64_t held_bytes = get_server_statistics().server_memory_bytes;
  EXPECT_LE(held_bytes, 64 * kMiB);
  EXPECT_LT(held_bytes, 40 * kMiB);
}

class DeferredResponsesOfPausedClient : public MemoryOverload {
 protected:
  /// Pauses a client with 100 calls for 1 MiB each, and starts another client.
  void pause_first_client(const MethodOptions& options) {
    const auto register_method = [options](Endpoint& endpoint) {
      endpoint.register_method(
          kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 1ms, std::move(call)); },
          options);
    };
    server = &simulation.add_server(register_method, {.limits = {.max_server_memory_bytes = 64 * kMiB}});
    add_client({4, kMiB, {}}, {.slot_count = 100}).start_closed_loop(100);
    ASSERT_TRUE(simulation.run_until([&] {
      return get_server_statistics().deferred_calls == 100 || get_server_statistics().calls_refused > 0;
    }));
    last_client->pause();
    add_client({4, kMiB, {}}).start_closed_loop(1);
  }
};

TEST_F(DeferredResponsesOfPausedClient, LeaveRoomForOthersIfTheirSizeIsDeclared) {
  pause_first_client({.max_response_bytes = kMiB});
  EXPECT_GT(measure_goodput(0s, 50ms), 500);
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(DeferredResponsesOfPausedClient, UndeclaredResponsesLeaveRoomForOthers) {
  pause_first_client({});
  EXPECT_GT(measure_goodput(0s, 50ms), 500);
  // The responses expire with the timeout of their calls.
  EXPECT_GT(measure_goodput(1500ms, 50ms), 500);
}

TEST_F(DeferredResponsesOfPausedClient, OfTwoClientsStopTheirMethod) {
  pause_first_client({});
  workload.streams.back().stop_calls();
  simulation.run_for(10ms);
  CallStream& burst = add_client({4, kMiB, {}}, {.slot_count = 100});
  for (int count = 0; count < 100; ++count) burst.issue_call();
  ASSERT_TRUE(simulation.run_until([&] { return get_server_statistics().deferred_calls == 100; }));
  last_client->pause();
  simulation.run_for(10ms);
  add_open_loop_clients(10, 1000, {4, kMiB, {}});
  EXPECT_EQ(measure_goodput(0s, 200ms), 0);
  EXPECT_LT(get_server_statistics().server_memory_bytes, 201 * kMiB);
}

/// A client issues calls for responses of 1 MiB, and is cut off for longer than their timeout.
class UnreadResponses : public ControlTest {
 public:
  static constexpr int kCallCount = 14;

  void SetUp() override {
    const auto register_method = [](Endpoint& endpoint) {
      endpoint.register_method(
          kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 10ms, std::move(call)); });
    };
    server = &simulation.add_server(register_method, {.limits = {.max_server_memory_bytes = 64 * kMiB}});
  }
  /// The remaining calls resolve while `resolutions` exists.
  void TearDown() override { last_client->crash(); }

  /// Issues kCallCount calls without `on_resolution`, and as many with it, on one connection.
  void abandon_calls() {
    const auto record_resolution = [this](const CallResult& result) { resolutions.push_back(result); };
    CallStream& stream = add_client({4, kMiB, {.timeout = 100ms, .on_resolution = record_resolution}});
    CallStream& other_stream =
        workload.add_stream(last_client->open_session(*server), {4, kMiB, {.timeout = 100ms}});
    for (int count = 0; count < kCallCount; ++count) {
      stream.issue_call();
      other_stream.issue_call();
    }
    simulation.run_for(5ms);
    simulation.partition_nodes(*last_client, *server);
    simulation.run_for(90ms);
    ASSERT_EQ(get_server_statistics().server_memory_bytes / kMiB, 2U * kCallCount);
    simulation.run_for(30ms);
  }

  std::vector<CallResult> resolutions;
};

TEST_F(UnreadResponses, AreFreedAfterTheirDeadlinesUnlessTheClientAwaitsTheirResolution) {
  abandon_calls();
  EXPECT_EQ(get_server_statistics().server_memory_bytes / kMiB, 1U * kCallCount);
}

TEST_F(UnreadResponses, ReachTheirResolutionAfterALongPartition) {
  abandon_calls();
  simulation.run_for(20s);
  simulation.heal_partitions();
  simulation.run_for(5s);
  EXPECT_EQ(std::ranges::count_if(resolutions, &CallResult::is_ok), kCallCount);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(MemoryOverload, LateResponsesReachTheResolutionsOfALiveClient) {
  client_options.hardware.ingress_bits_per_second = 200e6;
  server = &simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 200ms, std::move(call)); });
  });
  std::vector<Status> statuses;
  const auto record_status = [&](const CallResult& result) { statuses.push_back(result.status); };
  CallStream& stream = add_client({4, 4 * kMiB, {.timeout = 100ms, .on_resolution = record_status}});
  for (int count = 0; count < 16; ++count) stream.issue_call();
  simulation.run_for(10s);
  EXPECT_EQ(statuses, std::vector(16, Status::kOk));
}

TEST_F(MemoryOverload, IncompleteRequestsOfPausedClientAreRefusedAfterTheirDeadlines) {
  start_inline_server(0s, {.limits = {.max_server_memory_bytes = 64 * kMiB}});
  add_client({16 * kMiB, 4, {.timeout = 100ms}}).issue_call();
  ASSERT_TRUE(simulation.run_until([&] { return get_server_statistics().server_memory_bytes > kMiB; }));
  last_client->pause();
  simulation.run_for(120ms);
  EXPECT_LT(get_server_statistics().server_memory_bytes, kMiB);
  EXPECT_EQ(get_server_statistics().calls_refused, 1U);
}

TEST_F(MemoryOverload, ResponseThatNoLongerFitsDoesNotDisableItsMethod) {
  start_inline_server(0s, {.limits = {.max_server_memory_bytes = kMiB}});
  add_client({4, kMiB * 15 / 16 - 1000, {}}).issue_call();
  ASSERT_EQ(measure_goodput(0s, 1s), 1);
  // These calls grow a sequence window.
  const Session session = last_client->open_session(*server, {.slot_count = 1000});
  for (int count = 0; count < 1000; ++count)
    session.call(kSizedMethod + 1, ByteView(), {}, [](const CallResult& /*result*/) {});
  simulation.run_for(1s);
  add_client({}).issue_call();
  EXPECT_EQ(measure_goodput(0s, 1s), 1);
}

/// A paused client holds a response, beside which no second one fits.
class ExhaustedMemory : public ControlTest {
 public:
  static constexpr std::uint32_t kLargeBytes = 600'000;

  void SetUp() override {
    start_inline_server(0s, {.limits = {.max_server_memory_bytes = kMiB}});
    add_paused_client();
  }
  void add_paused_client() {
    const std::uint64_t run_count = get_server_statistics().handlers_run;
    add_client({4, kLargeBytes, {.timeout = 1h}}).issue_call();
    ASSERT_TRUE(simulation.run_until([&] { return get_server_statistics().handlers_run > run_count; }));
    last_client->pause();
  }
};

TEST_F(ExhaustedMemory, RefusalsEndWhenTheMemoryReturns) {
  add_paused_client();
  Node& paused_client = *last_client;
  add_open_loop_clients(1, 100, {});
  simulation.run_for(2s);
  EXPECT_EQ(get_server_statistics().handlers_run, 2U);
  paused_client.resume();
  EXPECT_GT(measure_goodput(1s, 2s), 70);
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(ExhaustedMemory, RefusalsEndWhenThePausedClientExpires) {
  add_paused_client();
  add_open_loop_clients(1, 100, {});
  EXPECT_GT(measure_goodput(70s, 2s), 70);
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(ExhaustedMemory, SmallCallsSucceedWhileAPausedClientHoldsMemory) {
  add_open_loop_clients(1, 100, {});
  const double goodput = measure_goodput(3s, 2s);
  const auto failure_count = count_failures();
  EXPECT_EQ(failure_count, 0);
  EXPECT_GT(goodput, 70);
}

TEST_F(ExhaustedMemory, NoResponseIsDiscarded) {
  add_open_loop_clients(10, 1000, {4, kLargeBytes, {}});
  simulation.run_for(5s);
  EXPECT_EQ(get_server_statistics().handlers_failed, 0U);
}

TEST_F(ExhaustedMemory, ManyPausedClientsExceedTheLimitByOneResponse) {
  for (int count = 0; count < 20; ++count) {
    CallStream& stream = add_client({4, kLargeBytes, {.timeout = 1h}});
    const std::uint64_t call_count =
        get_server_statistics().handlers_run + get_server_statistics().calls_refused;
    for (int index = 0; index < 8; ++index) stream.issue_call();
    ASSERT_TRUE(simulation.run_until([&] {
      return get_server_statistics().handlers_run + get_server_statistics().calls_refused > call_count;
    }));
    last_client->pause();
  }
  EXPECT_LT(get_server_statistics().server_memory_bytes, kMiB + kLargeBytes);
}

TEST_F(ExhaustedMemory, LastingRefusalsFailQueuedTransfersEarly) {
  CallStream& stream = add_client({kLargeBytes * 2 / 3, 4, {.timeout = 1h}}, {.slot_count = 64});
  for (int count = 0; count < 500; ++count) stream.issue_call();
  simulation.run_for(3s);
  EXPECT_EQ(stream.failure_count, 500U);
  EXPECT_EQ(stream.last_failure->status, Status::kServerOverloaded);
  EXPECT_EQ(stream.last_failure->execution, Execution::kNotExecuted);
  EXPECT_THAT(stream.last_failure->get_error_message(),
              ::testing::HasSubstr("max_server_memory_bytes is 1048576"));
  EXPECT_LT(get_server_statistics().calls_refused, 10U);
}

TEST_F(ExhaustedMemory, BriefRefusalsSpareQueuedTransfers) {
  Node& paused_client = *last_client;
  CallStream& stream = add_client({kLargeBytes * 2 / 3, 4, {.timeout = 1h}}, {.slot_count = 2});
  for (int count = 0; count < 100; ++count) stream.issue_call();
  simulation.run_for(200ms);
  paused_client.resume();
  simulation.run_for(1s);  // One admitted transfer ends the backoff.
  EXPECT_GT(stream.ok_count, 90U);
}

class MemoryReturn : public ControlTest, public ::testing::WithParamInterface<std::uint32_t> {
 public:
  static double read_resident_mib() {
    std::size_t total_page_count = 0;
    std::size_t resident_page_count = 0;
    std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
    return static_cast<double>(resident_page_count) * getpagesize() / kMiB;
  }
};

TEST_P(MemoryReturn, ResidentMemoryFallsAfterPeak) {
#if defined(__SANITIZE_THREAD__) || CRPC_HAS_FEATURE(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer replaces the allocator";
#endif
  if (!detail::BlockPool::kIsCaching) GTEST_SKIP() << "AddressSanitizer replaces the allocator";
  start_inline_server(0s);
  client_options.limits.max_response_memory_bytes = kMiB;  // The responses accumulate in the server.
  const std::uint32_t slot_count = 32 * kMiB / GetParam();
  for (int index = 0; index < 4; ++index) {
    CallStream& stream = add_client({4, GetParam(), {.timeout = 10s}}, {.slot_count = slot_count});
    for (std::uint32_t count = 0; count < slot_count; ++count) stream.issue_call();
  }
  ASSERT_TRUE(simulation.run_until(
      [&] { return get_server_statistics().handlers_run == std::size_t{4} * slot_count; }));
  record_value("peak_mib", static_cast<double>(get_server_statistics().server_memory_bytes) / kMiB);
  const Buffer heap_top(30'000);  // As the application's own allocations, it keeps the heap from shrinking.
  const double peak_mib = read_resident_mib();
  simulation.run_for(3s);
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 4.0 * slot_count);
  EXPECT_GT(record_value("returned_mib", peak_mib - read_resident_mib()), 100);
}

INSTANTIATE_TEST_SUITE_P(ResponseBytes, MemoryReturn, ::testing::Values(8192, kMiB),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace crpc::testing
