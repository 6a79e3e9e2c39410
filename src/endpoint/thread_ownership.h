#pragma once

#include <atomic>

#include "crpc/types.h"

namespace crpc::detail {

/// Records which thread runs an endpoint, to detect its use by another. It is not a lock: between two polls
/// no thread owns the endpoint, and the application may pass it on.
class ThreadOwnership {
 public:
  /// Makes the calling thread the owner. Scopes nest. Throws Error if another thread is the owner.
  class Scope {
   public:
    explicit Scope(ThreadOwnership& ownership)
        : ownership_(ownership), outer_owner_(ownership.owner_.load(std::memory_order_relaxed)) {
      if (is_other_thread(outer_owner_)) throw_ownership_error();
      ownership_.owner_.store(&thread_marker, std::memory_order_relaxed);
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { ownership_.owner_.store(outer_owner_, std::memory_order_relaxed); }

   private:
    ThreadOwnership& ownership_;
    const void* outer_owner_;
  };

  bool is_owned_by_other_thread() const { return is_other_thread(owner_.load(std::memory_order_relaxed)); }
  void check_access() const {
    if (is_owned_by_other_thread()) throw_ownership_error();
  }

 private:
  static bool is_other_thread(const void* owner) { return owner != &thread_marker && owner != nullptr; }
  [[noreturn, gnu::noinline]] static void throw_ownership_error() {
    throw Error(
        "an Endpoint or one of its sessions was used while another thread runs that endpoint: use "
        "Endpoint::post_task, or a session of a Client");
  }

  /// Its address identifies a thread.
  static inline constinit thread_local char thread_marker = 0;

  std::atomic<const void*> owner_{nullptr};
};

}  // namespace crpc::detail
