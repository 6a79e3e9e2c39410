#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "core/admission/quota.h"

namespace crpc::detail {

/// The state of a ServerMemory for worker threads, which start handlers long after the calls' admission. The
/// sockets that share a limit share one. Thread-safe.
class PublishedMemory : public std::enable_shared_from_this<PublishedMemory> {
 public:
  /// `free_bytes` is what large messages may still take.
  void publish_usage(std::size_t used_bytes, std::size_t free_bytes, bool is_nearly_empty) {
    is_nearly_empty_.store(is_nearly_empty, std::memory_order_relaxed);
    used_bytes_.store(used_bytes, std::memory_order_relaxed);
    free_bytes_.store(free_bytes, std::memory_order_relaxed);
  }
  std::size_t get_free_bytes() const { return free_bytes_.load(std::memory_order_relaxed); }

  /// Pending bytes are of large responses that publish_usage does not include yet.
  void add_pending_bytes(std::size_t byte_count) { pending_bytes_ += byte_count; }
  void remove_pending_bytes(std::size_t byte_count) { pending_bytes_ -= byte_count; }

  /// Precedes a handler. Returns false if a response of `response_bytes` would be discarded.
  /// `initial_free_bytes` was get_free_bytes at the admission of the call.
  bool try_reserve_bytes(std::size_t response_bytes, std::size_t initial_free_bytes) {
    // Read in the order in which a response is counted, so that none is missed.
    const std::size_t reserved_bytes = reserved_bytes_.fetch_add(response_bytes);
    std::size_t other_bytes = pending_bytes_.load();
    const std::size_t used_bytes = used_bytes_.load(std::memory_order_relaxed);
    const std::size_t free_bytes = get_free_bytes();
    // As in AdmissionController::has_response_memory, running handlers count once half of the memory is used.
    if (2 * (used_bytes + other_bytes) >= used_bytes + free_bytes) other_bytes += reserved_bytes;
    // The call's connection held at most `initial_free_bytes` then, and can have taken as much since.
    const std::size_t max_held_bytes = std::min(used_bytes + other_bytes, 2 * initial_free_bytes);
    const std::size_t margin_bytes = max_held_bytes / static_cast<std::size_t>(Quota::Share::kMost);
    // No later call would find more memory than one on an empty server.
    if (other_bytes + response_bytes + margin_bytes <= free_bytes ||
        (other_bytes == 0 && is_nearly_empty_.load(std::memory_order_relaxed)))
      return true;
    unreserve_bytes(response_bytes);
    return false;
  }
  void unreserve_bytes(std::size_t response_bytes) { reserved_bytes_ -= response_bytes; }

 private:
  std::atomic<std::size_t> used_bytes_{0};
  std::atomic<std::size_t> free_bytes_{0};
  std::atomic<bool> is_nearly_empty_{true};
  std::atomic<std::size_t> pending_bytes_{0};
  /// The expected responses of the running worker-pool handlers.
  std::atomic<std::size_t> reserved_bytes_{0};
};

}  // namespace crpc::detail
