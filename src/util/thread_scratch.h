#pragma once

#include <memory>
#include <utility>

#include "util/thread_object.h"

namespace crpc::detail {

/// Temporary storage that the endpoints of one thread take turns with, so that it stays in the cache. An
/// owner that finds it in use allocates another.
template <class Storage>
class ThreadScratch {
 public:
  /// The contents are unspecified after a release. New storage is cleared, so that no later use faults.
  Storage& acquire_storage() {
    if (!storage_) storage_ = get_spare() ? std::move(get_spare()) : std::make_unique<Storage>();
    return *storage_;
  }

  void release_storage() {
    if (storage_ && !get_spare()) get_spare() = std::move(storage_);
  }

 private:
  static std::unique_ptr<Storage>& get_spare() { return get_thread_object<std::unique_ptr<Storage>>(); }

  std::unique_ptr<Storage> storage_;
};

}  // namespace crpc::detail
