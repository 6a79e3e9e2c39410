// Open bugs of congestion and admission control. The seeds are fixed, and each test sums over enough calls
// that only a fix changes its result.

#include <gtest/gtest-spi.h>

#include "simulation/control/goal_expectations.h"
#include "simulation/control/response_incast.h"

namespace crpc::testing {
namespace {

// All outstanding calls together need 77 ms of the link, and their timeout is 100 ms.
TEST(KnownIssue, ThousandSendersOnASlowLinkTimeNoCallOut) {
  Star star;
  star.start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = 250e6});
  for (int index = 0; index < 1000; ++index)
    star.add_client({272, 32, {.timeout = 100ms}}).start_closed_loop(8);
  ASSERT_GT(star.measure_goodput(1s, 500ms), 60'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(star.count_failures(), 0), "count_failures");
}

// As Incast.RepeatedWavesDoNotSlowDown, with more loss, so that every seed has consecutive losses.
TEST(KnownIssue, ConsecutiveLossesDoNotDelayTheEndOfAWave) {
  constexpr Duration kWireTime = Duration(300 * 2 * 1212 * 8);
  Star star(true, 1);
  star.start_server({.faults = {.loss = 0.06}}, {.ingress_bits_per_second = 1e9});
  for (int index = 0; index < 300; ++index) star.add_client({272, 32});
  int late_wave_count = 0;
  for (int wave = 0; wave < 30; ++wave) {
    for (CallStream& stream : star.workload.streams) {
      for (int index = 0; index < 8; ++index) stream.issue_call();
    }
    star.workload.measure_interval(0s, 2 * kWireTime + 2ms);
    if (star.workload.sum_counts(&CallStream::ok_count) < 300 * 8) ++late_wave_count;
    star.simulation.run_for(100ms);
    ASSERT_EQ(star.workload.sum_counts(&CallStream::ok_count), 300 * 8);
  }
  Star::record_value("late_wave_count", late_wave_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_wave_count, 0) << "probe backoff and ack gaps add up",
                          "probe backoff and ack gaps add up");
}

// As if the workers shared their CPUs with other threads. One period's responses exceed the queue.
TEST(KnownIssue, IncastOfResponsesInBurstsKeepsItsGoodput) {
  Star star(true, 1);
  start_worker_incast(star, 3ms);
  const double goodput = star.measure_goodput(500ms, 500ms);
  ASSERT_GT(goodput, 65'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 95'000) << "outcomes are not paced", "outcomes are not paced");
}

// The deferred calls first finish 15 us apart, which is slower than the link, and then 5 us apart.
TEST(KnownIssue, IncastWhoseBottleneckMovesToTheLinkTimesNoCallOut) {
  Duration handler_time = 15us;
  const auto register_method = [&handler_time](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint, &handler_time, end_time = TimePoint{}](ServerCall call) mutable {
          end_time = std::max(end_time, endpoint.get_time()) + handler_time;
          respond_after(endpoint, end_time - endpoint.get_time() + 50us, std::move(call));
        });
  };
  Star star(true, 1);
  star.simulation.set_default_link({.faults = kStandardLoss});
  star.server = &star.simulation.add_server(register_method, {.hardware = kResponseLink});
  start_incast_senders(star);
  ASSERT_GT(star.measure_goodput(700ms, 300ms), 60'000);
  ASSERT_EQ(star.count_failures(), 0);
  handler_time = 5us;
  ASSERT_GT(star.measure_goodput(0s, 500ms), 45'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(star.count_failures(), 0), "count_failures");
}

}  // namespace
}  // namespace crpc::testing
