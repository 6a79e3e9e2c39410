#include "util/large_block_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "util/block_pool.h"

namespace crpc::detail {
namespace {

/// From this size on, the allocator would map and unmap pages for each block.
constexpr std::size_t kMinRecycledBytes = std::size_t{32} << 10;
constexpr std::size_t kFirstClassBytes = std::size_t{64} << 10;
constexpr std::size_t kLastClassBytes = std::size_t{64} << 20;
/// Each class is this much larger than a power of 4, to leave room for the caller's header.
constexpr std::size_t kHeaderBytes = 64;
/// New blocks must leave this much memory to the small allocations of calls in progress, which cannot fail.
/// It is checked once per kMaxUncheckedBytes.
constexpr std::size_t kPoolHeadroomBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxUncheckedBytes = kPoolHeadroomBytes / 4;

/// Only a writable mapping counts against every limit. It is unlocked first, because under `mlockall` the
/// kernel would fill it with pages.
bool can_map_bytes(std::size_t byte_count) {
  void* const mapping = mmap(nullptr, byte_count, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return false;
  munlock(mapping, byte_count);
  const bool is_writable = mprotect(mapping, byte_count, PROT_READ | PROT_WRITE) == 0;
  munmap(mapping, byte_count);
  return is_writable;
}

bool is_recycled(std::size_t size) {
  return BlockPool::kIsCaching && size >= kMinRecycledBytes && size <= kLastClassBytes + kHeaderBytes;
}

std::size_t get_class_index(std::size_t size) {
  return (static_cast<std::size_t>(std::bit_width((size - kHeaderBytes - 1) / kFirstClassBytes)) + 1) / 2;
}

}  // namespace

void LargeBlockPool::free_cached_blocks() {
  std::unique_lock lock(mutex_);
  const auto free_lists = std::exchange(free_lists_, {});
  for (const Prefix* prefix : free_lists) {
    for (; prefix != nullptr; prefix = prefix->next) idle_bytes_ -= prefix->class_bytes;
  }
  lock.unlock();
  for (Prefix* prefix : free_lists) {
    while (prefix != nullptr) ::operator delete(std::exchange(prefix, prefix->next));
  }
}

LargeBlockPool::Prefix* LargeBlockPool::create_block(std::size_t size, std::size_t class_bytes) {
  if ((unchecked_bytes_ += size) >= kMaxUncheckedBytes) {
    if (!can_map_bytes(size + kPoolHeadroomBytes)) return nullptr;
    unchecked_bytes_ = 0;
  }
  void* const storage = ::operator new(sizeof(Prefix) + size, std::nothrow);
  return storage != nullptr ? new (storage) Prefix{nullptr, class_bytes} : nullptr;
}

LargeBlockPool::Prefix* LargeBlockPool::allocate_in_class(std::size_t size) {
  const std::size_t class_index = get_class_index(size);
  const std::size_t class_bytes = kHeaderBytes + (kFirstClassBytes << (2 * class_index));
  std::unique_lock lock(mutex_);
  if (Prefix* prefix = free_lists_[class_index]) {
    free_lists_[class_index] = prefix->next;
    idle_bytes_ -= size;
    return prefix;
  }
  if (idle_bytes_ + class_bytes - size > max_idle_bytes_) return nullptr;
  idle_bytes_ += class_bytes - size;
  lock.unlock();
  if (Prefix* prefix = create_block(class_bytes, class_bytes)) return prefix;
  lock.lock();
  idle_bytes_ -= class_bytes - size;
  return nullptr;
}

void* LargeBlockPool::allocate_block(std::size_t size) {
  if (!is_recycled(size)) return ::operator new(size);
  if (Prefix* prefix = allocate_in_class(size)) return prefix + 1;
  if (Prefix* prefix = create_block(size, 0)) return prefix + 1;
  free_cached_blocks();
  if (Prefix* prefix = create_block(size, 0)) return prefix + 1;
  throw std::bad_alloc();
}

void LargeBlockPool::free_block(void* block, std::size_t size) noexcept {
  if (!is_recycled(size)) return ::operator delete(block);
  Prefix* prefix = static_cast<Prefix*>(block) - 1;
  if (prefix->class_bytes != 0) {
    const std::scoped_lock lock(mutex_);
    idle_bytes_ += size;
    if (idle_bytes_ <= max_idle_bytes_) {
      prefix->next = std::exchange(free_lists_[get_class_index(size)], prefix);
      return;
    }
    idle_bytes_ -= prefix->class_bytes;
  }
  ::operator delete(prefix);
}

std::size_t LargeBlockPool::get_idle_bytes() {
  const std::scoped_lock lock(mutex_);
  return idle_bytes_;
}

}  // namespace crpc::detail
