#pragma once

#include <memory>
#include <utility>

namespace crpc::detail {

/// Temporary storage that the endpoints of one thread take turns with, so that it stays in the cache. An
/// owner that finds it in use allocates another.
template <class Storage>
class ThreadScratch {
 public:
  /// The contents are unspecified after a release. New storage is cleared, so that no later use faults.
  Storage& acquire_storage() {
    if (!storage_) storage_.reset(spare_ != nullptr ? std::exchange(spare_, nullptr) : new Storage());
    return *storage_;
  }

  void release_storage() {
    if (!storage_ || spare_ != nullptr || is_thread_ending_) return;
    thread_local const SpareOwner owner;
    spare_ = storage_.release();
  }

 private:
  struct SpareOwner {
    ~SpareOwner() {
      delete std::exchange(spare_, nullptr);
      is_thread_ending_ = true;
    }
  };

  // These have no destructors, because a static endpoint outlives the thread-local objects.
  static inline thread_local Storage* spare_ = nullptr;
  static inline thread_local bool is_thread_ending_ = false;

  std::unique_ptr<Storage> storage_;
};

}  // namespace crpc::detail
