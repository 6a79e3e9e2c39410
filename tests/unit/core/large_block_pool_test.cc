#include "util/large_block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

#include "unit/core/allocation_hooks.h"
#include "util/block_pool.h"

namespace crpc::detail {
namespace {

using test::last_allocation_bytes;
using test::max_allocation_bytes;

constexpr std::size_t kMiB = std::size_t{1} << 20;

class LargeBlockPoolTest : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!BlockPool::kIsCaching) GTEST_SKIP() << "blocks are not recycled under AddressSanitizer";
  }
};

TEST_F(LargeBlockPoolTest, ReusesOneBlockAcrossAFactorOfFour) {
  LargeBlockPool pool(16 * kMiB);
  void* const first_block = pool.allocate_block(2 * kMiB);
  pool.free_block(first_block, 2 * kMiB);
  EXPECT_EQ(pool.get_idle_bytes(), 4 * kMiB + 64);

  ASSERT_EQ(pool.allocate_block(4 * kMiB + 16), first_block);
  EXPECT_EQ(pool.get_idle_bytes(), 48U);
  pool.free_block(first_block, 4 * kMiB + 16);

  ASSERT_EQ(pool.allocate_block(kMiB + 100), first_block);
  EXPECT_EQ(pool.get_idle_bytes(), 3 * kMiB - 36);
  pool.free_block(first_block, kMiB + 100);

  void* const smaller_block = pool.allocate_block(kMiB);
  EXPECT_NE(smaller_block, first_block);
  pool.free_block(smaller_block, kMiB);
}

TEST_F(LargeBlockPoolTest, AllocatesAtMostTheIdleLimitBeyondWhatIsUsed) {
  constexpr std::size_t kSize = 4 * kMiB + 1000;
  LargeBlockPool pool(16 * kMiB);
  std::vector<void*> blocks(8);
  std::size_t allocated_bytes = 0;
  for (void*& block : blocks) {
    block = pool.allocate_block(kSize);
    allocated_bytes += last_allocation_bytes;
  }
  EXPECT_LE(allocated_bytes, blocks.size() * kSize + 16 * kMiB);
  for (void* block : blocks) pool.free_block(block, kSize);
}

TEST_F(LargeBlockPoolTest, AllocatesTheExactSizeIfTheClassDoesNotFit) {
  LargeBlockPool pool(64 * kMiB);
  max_allocation_bytes = 6 * kMiB;
  EXPECT_NO_THROW(pool.free_block(pool.allocate_block(5 * kMiB), 5 * kMiB));
  max_allocation_bytes = SIZE_MAX;
  EXPECT_EQ(pool.get_idle_bytes(), 0U);
}

TEST_F(LargeBlockPoolTest, KeepsBlocksDisjointAndIdleBytesBounded) {
  constexpr std::size_t kMaxIdleBytes = 2 * kMiB;
  LargeBlockPool pool(kMaxIdleBytes);
  std::mt19937 random(1);
  std::vector<std::span<unsigned char>> blocks(16);
  for (int step = 0; step < 400; ++step) {
    const auto index = static_cast<unsigned char>(random() % blocks.size());
    std::span<unsigned char>& block = blocks[index];
    if (block.empty()) {
      // Within 128 bytes of a power of 2, which includes each boundary between size classes.
      const std::size_t size = (std::size_t{16384} << (random() % 7)) - 128 + random() % 256;
      block = {static_cast<unsigned char*>(pool.allocate_block(size)), size};
      std::fill(block.begin(), block.end(), index);
    } else {
      ASSERT_EQ(std::count(block.begin(), block.end(), index), std::ssize(block));
      pool.free_block(block.data(), block.size());
      block = {};
    }
    ASSERT_LE(pool.get_idle_bytes(), kMaxIdleBytes);
  }
  for (const std::span<unsigned char> block : blocks) pool.free_block(block.data(), block.size());
}

}  // namespace
}  // namespace crpc::detail
