#include <gtest/gtest.h>

#include "core/congestion/link_load.h"
#include "core/recovery/rtt_estimator.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

/// Returns the probe timeout of a 1 ms path after two samples of 50 ms that arrive `interval` apart.
Duration compute_timeout_after_outliers(Duration interval) {
  RttEstimator estimator(1ms);
  TimePoint now{1h};
  for (int index = 0; index < 100; ++index) estimator.record_sample(1ms, 1ms, now += 1ms);
  estimator.record_sample(50ms, 1ms, now += 50ms);
  estimator.record_sample(50ms, 1ms, now + interval);
  return estimator.get_probe_timeout();
}

TEST(RttEstimator, ClipsTheSamplesOfOneStall) { EXPECT_LT(compute_timeout_after_outliers(1ms), 10ms); }
TEST(RttEstimator, FollowsTheSecondLongRoundTrip) { EXPECT_GT(compute_timeout_after_outliers(50ms), 30ms); }

}  // namespace
}  // namespace crpc::detail
