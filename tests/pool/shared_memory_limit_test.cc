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
  std::atomic<std::size_t> window_bytes{0};
  ServerMemory blocked_memory(pool, gauge, 1 << 20);
  ServerMemory other_memory(pool, gauge, 1 << 20);
  blocked_memory.share_limit(total_bytes, window_bytes, 2);
  other_memory.share_limit(total_bytes, window_bytes, 2);
  blocked_memory.charge_bytes(kHeldBytes);
  blocked_memory.return_lease();

  EXPECT_EQ(blocked_memory.has_room_for_message(GetParam(), kHeldBytes, Quota::Share::kHalf),
            GetParam() < kHeldBytes);
  EXPECT_TRUE(other_memory.has_room_for_message(300'000));
  EXPECT_FALSE(other_memory.has_room_for_message(600'000));
}

INSTANTIATE_TEST_SUITE_P(RequestBytes, SharedMemoryLimitTest, ::testing::Values(3000, 500'000),
                         ::testing::PrintToStringParamName());

class ResponseLeaseTest : public ::testing::TestWithParam<std::size_t> {};

// The parameter is what the other socket holds when the handler starts.
TEST_P(ResponseLeaseTest, SmallCallsOfAnotherSocketDoNotRevokeTheLease) {
  constexpr std::size_t kResponseBytes = 250'000;
  BlockPool pool(0);
  Counter gauge;
  std::atomic<std::size_t> total_bytes{0};
  std::atomic<std::size_t> window_bytes{0};
  ServerMemory memory(pool, gauge, 1 << 20);
  ServerMemory other_memory(pool, gauge, 1 << 20);
  memory.share_limit(total_bytes, window_bytes, 2);
  other_memory.share_limit(total_bytes, window_bytes, 2);
  other_memory.charge_bytes(GetParam());
  other_memory.return_lease();

  ASSERT_TRUE(memory.lease_response_bytes(kResponseBytes, 0, Quota::Share::kHalf));
  while (other_memory.lease_free_bytes(2000, 1) >= 2000) other_memory.charge_bytes(2000);
  EXPECT_TRUE(memory.has_room_for_message(kResponseBytes));
  EXPECT_FALSE(memory.has_room_for_message(kResponseBytes + 20'000));
  memory.charge_bytes(kResponseBytes);
  EXPECT_LE(memory.get_used_bytes(), 1U << 20);

  memory.return_lease();
  memory.refund_bytes(kResponseBytes);
  EXPECT_FALSE(memory.has_room_for_message(kResponseBytes));
}

INSTANTIATE_TEST_SUITE_P(UsedBytes, ResponseLeaseTest, ::testing::Values(0, 400'000),
                         ::testing::PrintToStringParamName());

TEST(PublishedMemoryTest, NearlyEmptyServerRefusesAResponseThatDoesNotFit) {
  BlockPool pool(0);
  Counter gauge;
  ServerMemory memory(pool, gauge, 1 << 20);
  PublishedMemory published_memory;
  const PublishedMemory::CallUsage usage{&published_memory.add_connection()};
  memory.charge_bytes(50'000);
  memory.publish_usage(published_memory);
  EXPECT_FALSE(published_memory.try_reserve_bytes(usage, 950'000));
  EXPECT_TRUE(published_memory.try_reserve_bytes(usage, 930'000));
}

}  // namespace
}  // namespace crpc::detail
