#include "util/slab_pool.h"

#include <sys/mman.h>

#include <memory>

#include "util/assert.h"
#include "util/prefetch.h"

namespace crpc::detail {
namespace {

/// A backlog that returns within this time finds its pages resident.
constexpr Duration kSlabRetention = std::chrono::seconds(1);
constexpr Duration kSlabTrimInterval = std::chrono::milliseconds(2);

}  // namespace

SlabPool::~SlabPool() {
  CRPC_ASSERT(used_bytes_ == 0);
  empty_slabs_.clear();
  for (std::byte* region : regions_) munmap(region, kRegionBytes);
}

bool SlabPool::reserve_slab(std::size_t size) {
  return !partial_slabs_[BlockPool::get_size_class(size).index].empty() || !empty_slabs_.empty() ||
         !unused_slabs_.empty() || map_region();
}

void* SlabPool::allocate_in_slab(std::size_t size) {
  CRPC_ASSERT(size <= kMaxBlockBytes);
  const BlockPool::SizeClass size_class = BlockPool::get_size_class(size);
  SlabList& slabs = partial_slabs_[size_class.index];
  if (slabs.empty()) {
    Slab& slab = take_empty_slab();
    slab.size_class = size_class;
    slab.free_blocks = nullptr;
    slab.unused_offset = sizeof(Slab);
    slabs.push_back(slab);
  }
  Slab& slab = slabs.front();
  void* block = slab.free_blocks;
  if (block != nullptr) {
    slab.free_blocks = slab.free_blocks->next;
    if (slab.free_blocks != nullptr) prefetch_for_write(slab.free_blocks, size);
  } else {
    block = reinterpret_cast<std::byte*>(&slab) + slab.unused_offset;
    slab.unused_offset += size_class.bytes;
  }
  ++slab.block_count;
  if (slab.free_blocks == nullptr && slab.unused_offset + size_class.bytes > kSlabBytes) slabs.pop_front();
  return block;
}

void SlabPool::free_in_slab(std::byte* slab_start, void* block) {
  Slab& slab = *std::launder(reinterpret_cast<Slab*>(slab_start));
  slab.free_blocks = new (block) FreeBlock{slab.free_blocks};
  if (--slab.block_count == 0) {
    slab.unlink();
    empty_slabs_.push_back(slab);
  } else if (!slab.is_linked()) {
    partial_slabs_[slab.size_class.index].push_back(slab);
  }
}

SlabPool::Slab& SlabPool::take_empty_slab() {
  if (empty_slabs_.empty()) {
    Slab& slab = *new (unused_slabs_.back()) Slab;
    unused_slabs_.pop_back();
    return slab;
  }
  Slab& slab = empty_slabs_.back();
  empty_slabs_.pop_back();
  if (empty_slabs_.empty()) trim_time_ = TimePoint::max();
  return slab;
}

bool SlabPool::map_region() {
  regions_.reserve(regions_.size() + 1);
  unused_slabs_.reserve((regions_.size() + 1) * (kRegionBytes / kSlabBytes));
  void* const mapping =
      mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return false;
  madvise(mapping, kRegionBytes, MADV_NOHUGEPAGE);  // The fault of a huge page can take milliseconds.
  regions_.push_back(static_cast<std::byte*>(mapping));
  for (std::size_t offset = kRegionBytes; offset > 0; offset -= kSlabBytes)
    unused_slabs_.push_back(regions_.back() + offset - kSlabBytes);
  return true;
}

void SlabPool::trim_empty_slabs(TimePoint now) {
  trim_time_ = std::min(trim_time_, now + kSlabRetention);
  if (now < trim_time_) return;
  Slab* const slab = &empty_slabs_.front();
  std::destroy_at(slab);
  madvise(slab, kSlabBytes, MADV_DONTNEED);
  unused_slabs_.push_back(reinterpret_cast<std::byte*>(slab));
  trim_time_ = empty_slabs_.empty() ? TimePoint::max() : now + kSlabTrimInterval;
}

}  // namespace crpc::detail
