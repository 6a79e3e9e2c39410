// Incasts in which the responses cross the bottleneck: 250 Mbit/s with a queue of 64 KB, at 1% loss.

#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr HardwareOptions kResponseLink{.egress_bits_per_second = 250e6};
const CallShape kIncastCall{272, 272, {.timeout = 100ms}};

void start_incast_senders(Star& star) {
  for (int index = 0; index < 300; ++index) star.add_client(kIncastCall).start_closed_loop(8);
}

/// The deferred calls finish 5 us apart, as on a worker pool. Their responses leave at multiples of `period`.
void start_worker_incast(Star& star, Duration period = 1ns) {
  star.simulation.set_default_link({.faults = kStandardLoss});
  const auto register_method = [period](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint, period, end_time = TimePoint{}](ServerCall call) mutable {
          end_time = std::max(end_time, endpoint.get_time()) + 5us;
          const Duration wait = (period - end_time.time_since_epoch() % period) % period;
          respond_after(endpoint, end_time - endpoint.get_time() + wait + 50us, std::move(call));
        });
  };
  star.server = &star.simulation.add_server(register_method, {.hardware = kResponseLink});
  start_incast_senders(star);
}

using ResponseIncast = ControlTest;

TEST_F(ResponseIncast, OverflowEndsBesideLightClients) {
  start_server({.faults = kStandardLoss}, kResponseLink);
  add_open_loop_clients(40, 4000, kIncastCall);
  simulation.run_for(200ms);
  const std::size_t light_count = workload.streams.size();
  start_incast_senders(*this);
  const double ok_count = measure_goodput(1s, 1s);
  ASSERT_GT(ok_count, 90'000);
  EXPECT_EQ(count_failures(), 0);
  const auto drop_count = static_cast<double>(simulation.get_statistics().egress_queue_drops -
                                              workload.network_before.egress_queue_drops);
  // Five responses share a datagram.
  EXPECT_LT(record_value("drop_ratio", drop_count / (ok_count / 5)), 0.02);
  LatencyHistogram light_latency;
  for (std::size_t index = 0; index < light_count; ++index) light_latency += workload.streams[index].latency;
  EXPECT_LT(record_value("light_p99_ms", static_cast<double>(light_latency.get_quantile(0.99) / 1.0ms)), 10);
}

TEST(WorkerIncast, CallsRarelyTimeOutAfterTheStart) {
  Star star(true, 1);
  start_worker_incast(star);
  ASSERT_GT(star.measure_goodput(400ms, 600ms), 65'000);
  EXPECT_LT(star.count_failures(), 30);
}

// Inline handlers reach 105,000 calls/s.
TEST(WorkerIncast, IncastOfWorkerResponsesKeepsItsGoodput) {
  Star star(true, 1);
  start_worker_incast(star);
  EXPECT_GT(star.measure_goodput(500ms, 500ms), 95'000);
}

TEST(WorkerIncast, IncastOfWorkerResponsesStartsWithoutTimeouts) {
  Star star(true, 1);
  start_worker_incast(star);
  ASSERT_GT(star.measure_goodput(0s, 300ms), 40'000);
  EXPECT_EQ(star.count_failures(), 0);
}

// As if the workers shared their CPUs with other threads. One period's responses exceed the queue.
TEST(KnownIssue, IncastOfResponsesInBurstsKeepsItsGoodput) {
  Star star(true, 1);
  start_worker_incast(star, 3ms);
  const double goodput = star.measure_goodput(500ms, 500ms);
  ASSERT_GT(goodput, 65'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 95'000) << "outcomes are not paced", "outcomes are not paced");
}

}  // namespace
}  // namespace crpc::testing
