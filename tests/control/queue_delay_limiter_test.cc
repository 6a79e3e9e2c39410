#include "core/admission/queue_delay_limiter.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using Verdict = QueueDelayLimiter::Verdict;

TEST(QueueDelayLimiterTest, OverloadTreatsFreshAndOldCallsAlike) {
  QueueDelayLimiter limiter;
  TimePoint now{1h};
  for (int count = 0; count < 200; ++count) {
    for (const Duration budget : {50ms, 100ms}) limiter.check_call(90ms, budget, {}, now += 1ms);
  }
  for (const Duration budget : {50ms, 100ms}) {
    EXPECT_EQ(limiter.check_call(8ms, budget, {}, now), Verdict::kRun);
    EXPECT_EQ(limiter.check_call(11ms, budget, {}, now), Verdict::kOverloaded);
  }
  EXPECT_EQ(limiter.check_call(11ms, 100ms, {}, now + OverloadDetector::kHoldDuration), Verdict::kRun);
}

TEST(QueueDelayLimiterTest, OneLongTimeoutDoesNotEndTheRefusals) {
  QueueDelayLimiter limiter;
  TimePoint now{1h};
  for (int count = 0; count < 300; ++count) limiter.check_call(90ms, 100ms, {}, now += 1ms);
  limiter.check_call(30ms, 24h, {}, now);
  EXPECT_EQ(limiter.check_call(30ms, 100ms, {}, now), Verdict::kOverloaded);
}

TEST(OverloadDetectorTest, IsolatedMissesAreNoOverload) {
  OverloadDetector detector;
  TimePoint now{1h};
  for (int count = 0; count < 3; ++count) detector.record_miss(now += 2s);
  EXPECT_FALSE(detector.is_overloaded(now));
}

}  // namespace
}  // namespace crpc::detail
