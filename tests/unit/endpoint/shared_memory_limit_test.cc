// A simulated handler never overlaps the poll of another socket, so these tests use ServerMemory directly.

#include <gtest/gtest.h>

#include "core/server/server_memory.h"

namespace crpc::detail {
namespace {

class SharedMemoryLimitTest : public ::testing::TestWithParam<std::size_t> {
 protected:
  BlockPool pool{0};
  Counter gauge;
  MemoryAccount account{{.max_server_memory_bytes = 1 << 20}};
  ServerMemory memory{pool, gauge, account, 2};
  ServerMemory other_memory{pool, gauge, account, 2};
};

// The parameter is the size of a request that the blocked socket has checked in its unfinished poll.
TEST_P(SharedMemoryLimitTest, BlockedSocketLeavesFreeMemoryToTheOthers) {
  constexpr std::size_t kHeldBytes = 400'000;
  memory.charge_message({.client_id = 1, .byte_count = kHeldBytes});

  EXPECT_EQ(memory.has_room({.client_id = 1, .byte_count = GetParam(), .is_new_call = true}),
            GetParam() < kHeldBytes);
  EXPECT_TRUE(other_memory.has_room({.client_id = 2, .byte_count = 300'000}));
  EXPECT_FALSE(other_memory.has_room({.client_id = 2, .byte_count = 600'000}));
}

INSTANTIATE_TEST_SUITE_P(RequestBytes, SharedMemoryLimitTest, ::testing::Values(3000, 500'000),
                         ::testing::PrintToStringParamName());

TEST_F(SharedMemoryLimitTest, ExcessOfResponsesLeavesSmallCallsOnlyTheirReserve) {
  memory.charge_message({.client_id = 1, .byte_count = 5 << 20});
  EXPECT_FALSE(other_memory.has_room({.client_id = 2, .byte_count = 3000}));
  while (other_memory.lease_free_bytes(2000, 1) >= 2000) other_memory.charge_bytes(2000);
  EXPECT_NEAR(static_cast<double>(gauge - (5 << 20)), 32768.0, 2000);
}

}  // namespace
}  // namespace crpc::detail
