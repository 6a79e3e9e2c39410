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

/// The deferred calls finish 5 us apart, as on a worker pool.
void start_worker_incast(Star& star) {
  star.simulation.set_default_link({.faults = kStandardLoss});
  const auto register_method = [](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, end_time = TimePoint{}](ServerCall call) mutable {
      end_time = std::max(end_time, endpoint.get_time()) + 5us;
      respond_after(endpoint, end_time - endpoint.get_time() + 50us, std::move(call));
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
TEST(KnownIssue, IncastOfWorkerResponsesKeepsItsGoodput) {
  Star star(true, 1);
  start_worker_incast(star);
  const double goodput = star.measure_goodput(500ms, 500ms);
  ASSERT_GT(goodput, 65'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 95'000) << "each outcome takes a datagram",
                          "each outcome takes a datagram");
}

TEST(KnownIssue, IncastOfWorkerResponsesStartsWithoutTimeouts) {
  Star star(true, 1);
  start_worker_incast(star);
  ASSERT_GT(star.measure_goodput(0s, 300ms), 40'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(star.count_failures(), 0) << "calls time out", "calls time out");
}

}  // namespace
}  // namespace crpc::testing
