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

/// Returns the probe timeout of a 100 ms path after samples of 1 ms that arrive `intervals` apart.
Duration compute_timeout_after_collapse(std::initializer_list<Duration> intervals) {
  RttEstimator estimator(1ms);
  TimePoint now{1h};
  for (int index = 0; index < 100; ++index) estimator.record_sample(100ms, 1ms, now += 100ms);
  EXPECT_TRUE(estimator.record_sample(1ms, 1ms, now));
  for (const Duration interval : intervals) estimator.record_sample(1ms, 1ms, now += interval);
  EXPECT_EQ(estimator.get_smoothed_rtt(), 1ms);
  return estimator.get_probe_timeout();
}

TEST(RttEstimator, KeepsItsTimeoutAfterABriefCollapse) {
  EXPECT_GT(compute_timeout_after_collapse({1ms, 1ms}), 100ms);
}
TEST(RttEstimator, FollowsALastingCollapse) { EXPECT_LT(compute_timeout_after_collapse({1ms, 100ms}), 4ms); }

}  // namespace
}  // namespace crpc::detail
