#include "util/slab_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <set>
#include <span>

namespace crpc::detail {
namespace {

class SlabPoolTest : public ::testing::Test {
 protected:
  struct Block {
    std::span<std::byte> bytes;
    std::byte value;
  };

  ~SlabPoolTest() override { free_blocks(blocks.size()); }

  void allocate_block(std::size_t size) {
    const Block block{{static_cast<std::byte*>(slabs.allocate_block(pool, size)), size},
                      static_cast<std::byte>(generator())};
    std::fill(block.bytes.begin(), block.bytes.end(), block.value);
    blocks.push_back(block);
  }

  /// Frees `count` random blocks, and checks that their bytes are unchanged.
  void free_blocks(std::size_t count) {
    for (; count > 0; --count, blocks.pop_back()) {
      std::swap(blocks[generator() % blocks.size()], blocks.back());
      const auto [bytes, value] = blocks.back();
      EXPECT_EQ(static_cast<std::size_t>(std::count(bytes.begin(), bytes.end(), value)), bytes.size());
      slabs.free_block(pool, bytes.data(), bytes.size());
    }
  }

  std::set<std::byte*> list_used_pages() const {
    std::set<std::byte*> pages;
    for (const Block& block : blocks)
      pages.insert(block.bytes.data() - reinterpret_cast<std::uintptr_t>(block.bytes.data()) % page_bytes);
    return pages;
  }

  std::size_t count_resident_bytes(const std::set<std::byte*>& pages) const {
    return page_bytes * static_cast<std::size_t>(std::ranges::count_if(pages, [](std::byte* page) {
             unsigned char flags = 0;
             return mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
           }));
  }

  const std::size_t page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  BlockPool pool{std::size_t{1} << 20};
  SlabPool slabs;
  std::minstd_rand generator{1};
  std::vector<Block> blocks;
};

TEST_F(SlabPoolTest, BlocksKeepTheirBytesAcrossRegionsAndTrims) {
  TimePoint now;
  for (const std::size_t peak_count : {36'000, 100, 5'000, 9'000}) {
    while (blocks.size() < peak_count) {
      for (int count = 0; count < 3; ++count) allocate_block(1 + generator() % SlabPool::kMaxBlockBytes);
      free_blocks(1);
    }
    free_blocks(blocks.size() - 20);
    for (int count = 0; count < 200; ++count) slabs.trim_slabs(now += std::chrono::milliseconds(10));
  }
}

TEST_F(SlabPoolTest, ScatteredSurvivorsDoNotMakeLaterBlocksUseMorePages) {
  if (!BlockPool::kIsCaching) GTEST_SKIP() << "blocks are not recycled under AddressSanitizer";
  std::set<std::byte*> pages;
  for (int round = 0; round < 20; ++round) {
    while (blocks.size() < 8000) allocate_block(512);
    pages.merge(list_used_pages());
    free_blocks(7500);
  }
  EXPECT_LT(pages.size() * page_bytes, 8000 * 512 * 5 / 4);
}

TEST_F(SlabPoolTest, PagesOfAnEndedBacklogAreReturnedGradually) {
  if (!BlockPool::kIsCaching) GTEST_SKIP() << "blocks are not recycled under AddressSanitizer";
  constexpr std::size_t kBacklogBytes = std::size_t{16} << 20;
  while (blocks.size() < kBacklogBytes / 512) allocate_block(512);
  const std::set<std::byte*> pages = list_used_pages();
  free_blocks(blocks.size());
  slabs.trim_slabs(TimePoint{});
  slabs.trim_slabs(slabs.get_trim_time());
  EXPECT_GT(count_resident_bytes(pages), kBacklogBytes * 9 / 10);

  TimePoint now;
  while (slabs.get_trim_time() != TimePoint::max()) slabs.trim_slabs(now = slabs.get_trim_time());
  EXPECT_LT(now, TimePoint{} + std::chrono::seconds(2));
  EXPECT_LT(count_resident_bytes(pages), kBacklogBytes / 10);
}

}  // namespace
}  // namespace crpc::detail
