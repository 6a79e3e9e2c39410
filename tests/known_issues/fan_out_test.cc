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

// A copy in the same GSO batch is lost with its original, and second batches cost more than they save.
TEST(KnownIssue, FanOutLoopKeepsItsRateWhenWholeBatchesAreLost) {
  expect_missed_promise({.rtt = 200us, .drops_batches = true});
}

// The link has no time for copies, and nearly every burst waits for a retransmission.
TEST(KnownIssue, WideFanOutLoopKeepsItsRateOnABusyLink) {
  expect_missed_promise({.rtt = 500us, .server_count = 128, .call_count = 128, .bits_per_second = 1e9});
}

}  // namespace
}  // namespace crpc::testing
