#include "simulation/control/response_incast.h"

namespace crpc::testing {
namespace {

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

}  // namespace
}  // namespace crpc::testing
