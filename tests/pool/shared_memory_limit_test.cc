// A simulated handler never overlaps the poll of another socket, so these tests use ServerMemory directly.

#include <gtest/gtest.h>

#include "core/server/server_memory.h"

namespace crpc::detail {
namespace {

class SharedMemoryLimitTest : public ::testing::TestWithParam<std::size_t> {};

// The parameter is the size of a request that the blocked socket has checked in its unfinished poll.
TEST_P(SharedMemoryLimitTest, BlockedSocketLeavesFreeMemoryToTheOthers) {
  constexpr std::size_t kHeldBytes = 400'000;
  BlockPool pool(0);
  Counter gauge;
  std::atomic<std::size_t> total_bytes{0};
  ServerMemory blocked_memory(pool, gauge, 1 << 20);
  ServerMemory other_memory(pool, gauge, 1 << 20);
  blocked_memory.share_limit(total_bytes, 2);
  other_memory.share_limit(total_bytes, 2);
  blocked_memory.charge_bytes(kHeldBytes);
  blocked_memory.return_lease();

  EXPECT_EQ(blocked_memory.has_room_for_message(GetParam(), kHeldBytes, Quota::Share::kHalf),
            GetParam() < kHeldBytes);
  EXPECT_TRUE(other_memory.has_room_for_message(300'000));
  EXPECT_FALSE(other_memory.has_room_for_message(600'000));
}

INSTANTIATE_TEST_SUITE_P(RequestBytes, SharedMemoryLimitTest, ::testing::Values(3000, 500'000),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace crpc::detail
