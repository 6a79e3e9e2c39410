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

}  // namespace
}  // namespace crpc::detail
