#include <gtest/gtest.h>

#include "core/congestion/base_rtt_filter.h"
#include "core/congestion/overflow_detector.h"
#include "core/congestion/rtt_estimator.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

/// Returns for how long a steady stream of 1,250-byte packets keeps the verdict after its loss has ended.
Duration measure_verdict_duration(Duration packet_interval) {
  OverflowDetector detector;
  TimePoint now{1h};
  std::uint64_t number = 0;
  for (; number < 2048; number += 2) detector.record_packet(number + 2, number, 1250, now += packet_interval);
  const TimePoint loss_end_time = now;
  for (; detector.has_recent_overflow() && now < loss_end_time + 60s; ++number)
    detector.record_packet(number + 1, number, 1250, now += packet_interval);
  return now - loss_end_time;
}

TEST(OverflowDetector, FullLinkOf50MegabitsRenewsTheVerdictFor30Seconds) {
  EXPECT_NEAR(measure_verdict_duration(200us) / 1.0s, 30, 1);
}

TEST(OverflowDetector, LightTrafficDoesNotRenewTheVerdict) {
  EXPECT_NEAR(measure_verdict_duration(800us) / 1.0s, 0.5, 0.25);
}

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

TEST(BaseRttFilter, CapReturnsWithBackoffAfterAnOverflowHasEnded) {
  BaseRttFilter filter(1500);
  DelaySample sample{.now = TimePoint{1h}, .sender_count = 512};
  const auto discount_after = [&](Duration interval, bool has_overflow) {
    sample.now += interval;
    sample.has_overflow = has_overflow;
    filter.record_sample(sample);
    return filter.discount_rtt(sample, 90000);
  };
  discount_after(0s, true);
  EXPECT_EQ(discount_after(1s, true), 1500);
  for (const Duration cap_delay : {500ms, 8000ms}) {
    EXPECT_EQ(discount_after(1s, false), 90000);
    discount_after(1s, true);
    EXPECT_EQ(discount_after(cap_delay - 1ms, true), 90000);
    EXPECT_EQ(discount_after(1ms, true), 1500);
  }
}

}  // namespace
}  // namespace crpc::detail
