#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <thread>

namespace crpc::detail {

/// Joins the threads of one group. If a handler, callback or task of the calling thread has called `exit`,
/// the others may wait for it for ever, so all joins then share one deadline.
class ThreadJoiner {
 public:
  /// True if the calling thread has left a thread running. What that thread uses must stay allocated.
  static bool has_abandoned_thread();

  void join_thread(std::jthread& thread) const;
  /// Locks a mutex that another thread holds while it joins the group. The result is unlocked after a
  /// timeout.
  std::unique_lock<std::timed_mutex> lock_mutex(std::timed_mutex& mutex) const;

 private:
  using Deadline = std::chrono::system_clock::time_point;

  static std::optional<Deadline> compute_deadline();

  const std::optional<Deadline> deadline_ = compute_deadline();
};

}  // namespace crpc::detail
