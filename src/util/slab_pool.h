#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "crpc/types.h"
#include "util/block_pool.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

/// A single-threaded allocator of small blocks whose number may grow by thousands per millisecond. It maps
/// address space in large regions, and divides them into slabs of one size class each. glibc would extend the
/// thread's heap page by page, and each of those system calls locks the address space against the page
/// faults of all threads (journal/backlog-memory.md).
///
/// A block comes from a slab only if its BlockPool would have to extend the heap, and only beyond
/// kMaxHeapGrowthBytes, so an owner of few blocks maps nothing. No block may outlive this object.
class SlabPool {
 public:
  static constexpr std::size_t kMaxBlockBytes = 4096;
  static constexpr std::size_t kMaxHeapGrowthBytes = std::size_t{256} << 10;

  SlabPool() = default;
  SlabPool(const SlabPool&) = delete;
  SlabPool& operator=(const SlabPool&) = delete;
  ~SlabPool();

  /// `size` is at most kMaxBlockBytes. If no slab can be mapped, it extends the heap. Throws std::bad_alloc.
  void* allocate_block(BlockPool& pool, std::size_t size) {
    void* const block =
        needs_slab(pool, size) && reserve_slab(size) ? allocate_in_slab(size) : pool.allocate_block(size);
    used_bytes_ += size;
    return block;
  }
  /// False if a block of `size` needs a slab, and none can be mapped. New work that is refused then leaves
  /// the rest of the heap to the work in progress.
  bool has_room(const BlockPool& pool, std::size_t size) {
    return !needs_slab(pool, size) || reserve_slab(size);
  }

  /// `size` is the size that `block` was allocated with.
  void free_block(BlockPool& pool, void* block, std::size_t size) {
    used_bytes_ -= size;
    for (std::byte* region : regions_) {
      const std::uintptr_t offset =
          reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(region);
      if (offset < kRegionBytes) return free_in_slab(region + offset / kSlabBytes * kSlabBytes, block);
    }
    pool.free_block(block, size);
  }

  /// Returns the pages of empty slabs to the kernel, one slab at a time, because that interrupts all threads
  /// of the process. Call it after blocks were freed, and at get_trim_time.
  void trim_slabs(TimePoint now) {
    if (!empty_slabs_.empty()) [[unlikely]]
      trim_empty_slabs(now);
  }
  TimePoint get_trim_time() const { return trim_time_; }

 private:
  static constexpr std::size_t kSlabBytes = std::size_t{256} << 10;
  static constexpr std::size_t kRegionBytes = std::size_t{64} << 20;

  struct FreeBlock {
    FreeBlock* next;
  };
  struct SlabTag;
  /// The first bytes of a slab that has pages.
  struct alignas(64) Slab : ListHook<SlabTag> {
    BlockPool::SizeClass size_class{};
    FreeBlock* free_blocks = nullptr;
    /// Of the first block that was never allocated.
    std::size_t unused_offset = 0;
    std::size_t block_count = 0;
  };
  using SlabList = IntrusiveList<Slab, SlabTag>;

  bool needs_slab(const BlockPool& pool, std::size_t size) const {
    return BlockPool::kIsCaching && used_bytes_ >= kMaxHeapGrowthBytes && pool.needs_growth(size);
  }
  /// Returns false if no slab has room for `size` bytes, and no region can be mapped.
  bool reserve_slab(std::size_t size);
  /// Requires reserve_slab.
  void* allocate_in_slab(std::size_t size);
  void free_in_slab(std::byte* slab_start, void* block);
  Slab& take_empty_slab();
  bool map_region();
  void trim_empty_slabs(TimePoint now);

  std::size_t used_bytes_ = 0;
  std::vector<std::byte*> regions_;
  TimePoint trim_time_ = TimePoint::max();
  SlabList empty_slabs_;
  /// Slabs without pages.
  std::vector<std::byte*> unused_slabs_;
  /// By size class. A full slab is in no list.
  std::array<SlabList, BlockPool::get_size_class(kMaxBlockBytes).index + 1> partial_slabs_;
};

}  // namespace crpc::detail
