#pragma once

#include <mutex>

#include "crpc/endpoint.h"

namespace crpc::replication::detail {

/// Passes tasks to the log thread. Thread-safe. Sockets, stores and disks may hold it longer than that thread
/// exists.
class LogMailbox {
 public:
  explicit LogMailbox(Endpoint& endpoint) : endpoint_(&endpoint) {}

  /// Returns false, and discards `task`, after close.
  bool post_task(OnceCallback<> task) {
    const std::scoped_lock lock(mutex_);
    if (endpoint_ == nullptr) return false;
    endpoint_->post_task(std::move(task));
    return true;
  }
  /// Precedes the destruction of the endpoint.
  void close() {
    const std::scoped_lock lock(mutex_);
    endpoint_ = nullptr;
  }

 private:
  std::mutex mutex_;
  Endpoint* endpoint_;
};

}  // namespace crpc::replication::detail
