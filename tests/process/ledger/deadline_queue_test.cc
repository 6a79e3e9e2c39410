#include "load/deadline_queue.h"

#include <gtest/gtest.h>

namespace ledger {
namespace {

TEST(DeadlineQueue, ReturnsTheEndpointsOfOverdueCallsInOrder) {
  const crpc::TimePoint first_deadline{std::chrono::seconds(1)};
  const crpc::TimePoint second_deadline{std::chrono::seconds(2)};
  DeadlineQueue queue;
  for (const std::uint32_t endpoint_index : {7, 8, 9}) queue.add_call(endpoint_index);
  queue.set_deadline(first_deadline);
  queue.set_deadline(first_deadline);
  queue.add_call(3);
  queue.set_deadline(second_deadline);
  queue.add_call(4);
  queue.remove_call(1);
  EXPECT_EQ(queue.take_overdue_call(first_deadline - crpc::Duration(1)), std::nullopt);
  EXPECT_EQ(queue.take_overdue_call(first_deadline), 7U);
  queue.remove_call(0);
  EXPECT_EQ(queue.take_overdue_call(first_deadline), 9U);
  EXPECT_EQ(queue.take_overdue_call(first_deadline), std::nullopt);
  EXPECT_EQ(queue.take_overdue_call(second_deadline), 3U);
  // The last call has no deadline yet.
  EXPECT_EQ(queue.take_overdue_call(crpc::TimePoint::max()), std::nullopt);
  queue.set_deadline(second_deadline);
  queue.remove_call(4);
  EXPECT_EQ(queue.take_overdue_call(second_deadline), std::nullopt);
}

TEST(DeadlineQueue, ReportsADeadlineUntilItsCallsAreTaken) {
  const crpc::TimePoint deadline{std::chrono::seconds(1)};
  DeadlineQueue queue;
  queue.add_call(0);
  queue.add_call(1);
  queue.set_deadline(deadline);
  EXPECT_FALSE(queue.has_deadline_before(deadline - crpc::Duration(1)));
  for (std::uint32_t index = 0; index < 2; ++index) {
    EXPECT_TRUE(queue.has_deadline_before(deadline));
    EXPECT_EQ(queue.take_overdue_call(deadline), index);
  }
  EXPECT_FALSE(queue.has_deadline_before(crpc::TimePoint::max()));
}

}  // namespace
}  // namespace ledger
