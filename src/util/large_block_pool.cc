#include "util/large_block_pool.h"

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
  if (void* storage = ::operator new(sizeof(Prefix) + class_bytes, std::nothrow))
    return new (storage) Prefix{nullptr, class_bytes};
  lock.lock();
  idle_bytes_ -= class_bytes - size;
  return nullptr;
}

void* LargeBlockPool::allocate_block(std::size_t size) {
  if (!is_recycled(size)) return ::operator new(size);
  if (Prefix* prefix = allocate_in_class(size)) return prefix + 1;
  void* storage = ::operator new(sizeof(Prefix) + size, std::nothrow);
  if (storage == nullptr) {
    free_cached_blocks();
    storage = ::operator new(sizeof(Prefix) + size);
  }
  return new (storage) Prefix{nullptr, 0} + 1;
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
