#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>
#include <vector>

#include "util/heap_reserve.h"
#include "util/prefetch.h"

namespace crpc::detail {

#if defined(__has_feature)
#define CRPC_HAS_FEATURE(feature) __has_feature(feature)
#else
#define CRPC_HAS_FEATURE(feature) 0
#endif

/// A single-threaded cache of freed blocks, in four size classes per power of two. Blocks come from
/// operator new, so one that outlives the pool goes to operator delete.
class BlockPool {
 public:
  explicit BlockPool(std::size_t max_cached_bytes)
      : spare_bytes_(kIsCaching ? max_cached_bytes : 0), max_cached_bytes_(spare_bytes_) {}
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool() { free_cached_blocks(); }

  void free_cached_blocks() {
    for (std::vector<void*>& blocks : free_lists_) {
      for (void* block : std::exchange(blocks, {})) ::operator delete(block);
    }
    spare_bytes_ = max_cached_bytes_;
  }

  struct SizeClass {
    std::size_t index;
    std::size_t bytes;
  };

  static constexpr SizeClass get_size_class(std::size_t size) {
    const std::size_t last_offset = std::max<std::size_t>(size, 32) - 1;
    const auto shift = static_cast<std::size_t>(std::bit_width(last_offset)) - 3;
    const std::size_t step_count = last_offset >> shift;
    return {4 * shift + step_count - 15, (step_count + 1) << shift};
  }

  /// Returns the size of the block that a request for `size` bytes occupies.
  static std::size_t get_block_bytes(std::size_t size) { return get_size_class(size).bytes; }

  /// True if neither a cached block nor the thread's HeapReserve can serve a request for `size` bytes.
  bool needs_growth(std::size_t size) const {
    return free_lists_[get_size_class(size).index].empty() && !HeapReserve::has_remaining_chunks();
  }

  void* allocate_block(std::size_t size) {
    const SizeClass size_class = get_size_class(size);
    std::vector<void*>& blocks = free_lists_[size_class.index];
    if (blocks.empty()) return HeapReserve::allocate_bytes(size_class.bytes);
    spare_bytes_ += size_class.bytes;
    void* const block = blocks.back();
    blocks.pop_back();
    return block;
  }

  /// Starts to load `byte_count` bytes of the block that the next request for `size` bytes gets.
  void prefetch_next_block(std::size_t size, std::size_t byte_count) const {
    const std::vector<void*>& blocks = free_lists_[get_size_class(size).index];
    if (!blocks.empty()) prefetch_for_write(blocks.back(), byte_count);
  }

  /// `size` is the size that `block` was allocated with.
  void free_block(void* block, std::size_t size) {
    const SizeClass size_class = get_size_class(size);
    if (size_class.bytes > spare_bytes_) return ::operator delete(block);
    try {
      free_lists_[size_class.index].push_back(block);
      spare_bytes_ -= size_class.bytes;
    } catch (const std::bad_alloc&) {
      ::operator delete(block);
    }
  }

  /// `trailing_bytes` were allocated after the object.
  template <class Object>
  void destroy_object(Object* object, std::size_t trailing_bytes = 0) {
    object->~Object();
    free_block(object, sizeof(Object) + trailing_bytes);
  }

  static constexpr std::size_t kMaxBlockBytes = std::size_t{1} << 30;

  // Recycling would hide a use after free from AddressSanitizer.
#if defined(__SANITIZE_ADDRESS__) || CRPC_HAS_FEATURE(address_sanitizer)
  static constexpr bool kIsCaching = false;
#else
  static constexpr bool kIsCaching = true;
#endif

 private:
  std::size_t spare_bytes_;
  std::size_t max_cached_bytes_;
  /// Not linked through the blocks, which have often left the cache by the time they are freed or reused.
  std::array<std::vector<void*>, 101> free_lists_;
};

}  // namespace crpc::detail
