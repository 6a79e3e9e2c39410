#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "crpc/crpc.h"
#include "unit/core/address_space_limit.h"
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

// A thread's first allocation makes glibc map an arena of 64 MiB.
TEST(AddressSpaceTest, IdleWorkersMapOnlyTheirStacks) {
  if (!AddressSpaceLimit::kIsSupported) GTEST_SKIP() << "sanitizers replace the allocator";
  constexpr std::size_t kWorkerCount = 16;
  pthread_attr_t attributes;
  std::size_t stack_bytes = 0;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  ASSERT_EQ(pthread_attr_getstacksize(&attributes, &stack_bytes), 0);
  pthread_attr_destroy(&attributes);
  Server server({.listen = "127.0.0.1:0",
                 .thread_count = 1,
                 .credentials = ClusterKey::generate(),
                 .worker_thread_count = kWorkerCount,
                 .service_name = ServiceName::make_unnamed()});
  server.register_method(1, [](ServerCall call) { call.respond(call.request()); },
                         {.dispatch = Dispatch::kWorkerPool});
  const std::size_t initial_bytes = read_mapped_bytes();
  server.start();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_LT(read_mapped_bytes(), initial_bytes + (kWorkerCount + 1) * stack_bytes + (std::size_t{256} << 20));
}

}  // namespace
}  // namespace crpc::test
