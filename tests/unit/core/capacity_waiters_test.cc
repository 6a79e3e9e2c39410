#include "core/client/capacity_waiters.h"

#include <gtest/gtest.h>

#include <set>

namespace crpc::detail {
namespace {

/// The `request_bytes` of a waiter are its index.
class CapacityWaitersTest : public ::testing::Test {
 public:
  static constexpr std::size_t kWaiterCount = 10'000;

  CapacityWaitersTest() {
    for (std::size_t index = 0; index < kWaiterCount; ++index) waiters.add_waiter({nullptr, index, 1, {}});
  }

  CapacityWaiters waiters;
};

TEST_F(CapacityWaitersTest, BacklogIsNotifiedInOrderWithBoundedWorkPerCheck) {
  constexpr std::size_t kCapacity = 32;
  for (std::size_t notified_count = 0; notified_count < kWaiterCount;) {
    const std::size_t end_index = notified_count + kCapacity;
    std::size_t check_count = 0;
    waiters.start_pass();
    waiters.check_waiters([&](const CapacityWaiter& waiter) {
      ++check_count;
      if (notified_count == end_index) return false;
      EXPECT_EQ(waiter.request_bytes, notified_count++);
      return true;
    });
    ASSERT_EQ(notified_count, std::min(end_index, kWaiterCount));
    ASSERT_LE(check_count, kCapacity + 2 * CapacityWaiters::kMaxSkipCount);
  }
  EXPECT_TRUE(waiters.empty());
}

TEST_F(CapacityWaitersTest, PassReachesEveryWaiterAlsoIfItRestarts) {
  for (const bool restarts : {true, false}) {
    const std::size_t offset = restarts ? 0 : 1;
    std::set<std::size_t> ready_indices{200 + offset, 5000 + offset, kWaiterCount - 1 - offset};
    waiters.start_pass();
    for (std::size_t count = 0; count < kWaiterCount / CapacityWaiters::kMaxSkipCount + 10; ++count) {
      if (restarts) waiters.start_pass();
      waiters.check_waiters(
          [&](const CapacityWaiter& waiter) { return ready_indices.erase(waiter.request_bytes) != 0; });
    }
    EXPECT_TRUE(ready_indices.empty());
    EXPECT_EQ(waiters.is_pass_complete(), !restarts);
  }
}

}  // namespace
}  // namespace crpc::detail
