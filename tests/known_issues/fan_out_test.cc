// Shapes that keep less than the promised 80% of their rate at 1% loss.

#include <gtest/gtest-spi.h>

#include "simulation/control/fan_out_loop.h"

namespace crpc::testing {
namespace {

void expect_missed_promise(const FanOutShape& shape) {
  const double fraction = measure_rate_fraction(shape);
  ASSERT_GT(fraction, 0.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(fraction, kPromisedRateFraction) << "rate under loss", "rate under loss");
}

// Nearly every burst has a loss, whose copy waits for up to half a round trip behind the first transmissions.
TEST(KnownIssue, WideFanOutLoopKeepsItsRateIfItsBurstTakesHalfARoundTrip) {
  expect_missed_promise({.rtt = 1ms, .server_count = 128, .call_count = 128, .bits_per_second = 1e9});
}

// The same with busy processors: a copy in its original's GSO batch would be lost with it.
TEST(KnownIssue, WideFanOutLoopKeepsItsRateWhenWholeBatchesAreLost) {
  expect_missed_promise({.rtt = 500us, .server_count = 128, .call_count = 128, .drops_batches = true});
}

}  // namespace
}  // namespace crpc::testing
