#include <gtest/gtest.h>

#include "core/admission/tracked_transfer.h"
#include "wire/entries.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

TEST(ResponseExpiryTest, IsNeverBeforeTheDeadlineOfTheClient) {
  const TimePoint arrival_time(1h);
  for (Duration timeout = 1us; timeout < 24h; timeout += timeout / 500) {
    const CallParameters parameters{.budget =
                                        CallParameters::encode_budget(timeout, CallParameters::kDiscardFlag)};
    const CallLifetime lifetime{arrival_time, arrival_time + parameters.get_remaining_time()};
    ASSERT_GE(lifetime.get_expiry_time(), arrival_time + timeout)
        << "timeout of " << timeout.count() << " ns";
  }
}

}  // namespace
}  // namespace crpc::detail
