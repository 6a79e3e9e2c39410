#include <gtest/gtest.h>

#include <vector>

#include "core/address_space_limit.h"
#include "util/large_block_pool.h"

namespace crpc::test {
namespace {

TEST(AddressSpaceTest, LargeBlocksLeaveRoomForSmallAllocations) {
  if (!AddressSpaceLimit::kIsSupported) GTEST_SKIP() << "sanitizers need an unlimited address space";
  for (const std::size_t block_bytes : {70'000, 4'200'000}) {
    detail::LargeBlockPool pool(std::size_t{256} << 20);
    std::vector<void*> blocks;
    blocks.reserve(100'000);
    {
      const AddressSpaceLimit limit(std::size_t{100} << 20);
      try {
        while (true) blocks.push_back(pool.allocate_block(block_bytes));
      } catch (const std::bad_alloc&) {
        EXPECT_GT(blocks.size() * block_bytes, std::size_t{16} << 20);
      }
      std::vector<std::vector<char>> small_blocks;
      EXPECT_NO_THROW(small_blocks.assign(6000, std::vector<char>(1000)));
    }
    for (void* block : blocks) pool.free_block(block, block_bytes);
  }
}

}  // namespace
}  // namespace crpc::test
