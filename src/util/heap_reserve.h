#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace crpc::detail {

/// Heap memory that a thread touches at its start, and frees piece by piece just before its pools grow. The
/// allocator then hands out those pages, so a load step causes neither a page fault nor a change of the
/// address space, whose lock would stall the other threads too (journal/cold-start.md).
///
/// Unlike an arena, it serves every size, and its blocks can outlive the thread. It applies to the thread
/// that constructs it, which must also destroy it.
class HeapReserve {
 public:
  explicit HeapReserve(std::size_t byte_count);
  HeapReserve(const HeapReserve&) = delete;
  HeapReserve& operator=(const HeapReserve&) = delete;
  ~HeapReserve() { current_reserve = nullptr; }

  static bool has_current() { return current_reserve != nullptr; }
  static bool has_remaining_chunks() { return has_current() && !current_reserve->chunks_.empty(); }
  /// Calls operator new, after freeing as much of the calling thread's reserve, if it has any.
  static void* allocate_bytes(std::size_t byte_count);
  /// Restores the calling thread's reserve, if it has one.
  static void refill_current();

 private:
  static inline constinit thread_local HeapReserve* current_reserve = nullptr;

  std::size_t chunk_count_;
  /// By descending address: the allocator would return a free chunk at the top of its heap to the kernel.
  std::vector<std::unique_ptr<std::byte[]>> chunks_;
  /// Freed and not yet allocated again.
  std::size_t free_bytes_ = 0;
};

}  // namespace crpc::detail
