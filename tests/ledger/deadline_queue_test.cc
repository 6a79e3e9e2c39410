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

}  // namespace
}  // namespace ledger
