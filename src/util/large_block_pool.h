#pragma once

#include <array>
#include <atomic>
#include <cstddef>

#include "util/fork_mutex.h"

namespace crpc::detail {

/// A thread-safe cache of blocks of 32 KiB to 64 MiB; other sizes pass through to operator new. The first
/// write to a page costs more than receiving its contents, and an unwritten page costs nothing. Each size
/// class therefore spans a factor of 4, so that messages of varying size reuse the same pages. A block whose
/// class would exceed `max_idle_bytes` or the free memory has its exact size, and is not cached.
class LargeBlockPool {
 public:
  /// `max_idle_bytes` bounds get_idle_bytes.
  explicit LargeBlockPool(std::size_t max_idle_bytes) : max_idle_bytes_(max_idle_bytes) {}
  LargeBlockPool(const LargeBlockPool&) = delete;
  LargeBlockPool& operator=(const LargeBlockPool&) = delete;
  ~LargeBlockPool() { free_cached_blocks(); }

  /// Throws std::bad_alloc.
  void* allocate_block(std::size_t size);
  /// `size` is the size that `block` was allocated with.
  void free_block(void* block, std::size_t size) noexcept;

  void free_cached_blocks();

  /// Returns the bytes that are allocated and not in use: cached blocks, and the tails of the others.
  std::size_t get_idle_bytes();
  /// For fork handlers, so that a child never inherits the mutex in the locked state.
  ForkMutex& get_mutex() { return mutex_; }

 private:
  /// Precedes each recycled block.
  struct Prefix {
    Prefix* next;
    /// The size of the block's class, or 0 if the block has its exact size.
    std::size_t class_bytes;
  };

  /// Returns null if the memory is nearly exhausted.
  Prefix* create_block(std::size_t size, std::size_t class_bytes);
  /// Returns null if the class of `size` does not fit.
  Prefix* allocate_in_class(std::size_t size);

  std::size_t max_idle_bytes_;
  /// Allocated since the headroom was last found free.
  std::atomic<std::size_t> unchecked_bytes_ = 0;
  ForkMutex mutex_;
  std::size_t idle_bytes_ = 0;
  std::array<Prefix*, 6> free_lists_{};
};

/// Returns the pool of all Buffers.
LargeBlockPool& get_buffer_pool();

}  // namespace crpc::detail
