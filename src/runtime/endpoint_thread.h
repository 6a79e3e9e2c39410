#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "crpc/endpoint.h"
#include "runtime/thread_joiner.h"
#include "util/fork_detector.h"

namespace crpc::detail {

using EndpointTask = std::function<void(Endpoint&)>;

/// An Endpoint and the thread that runs and destroys it. Owned by a std::shared_ptr. The owner serializes
/// start and join; other public members are thread-safe.
class EndpointThread : public std::enable_shared_from_this<EndpointThread> {
 public:
  /// The thread keeps a HeapReserve of `reserved_bytes`.
  EndpointThread(const EndpointOptions& options, Environment&& environment, std::size_t reserved_bytes);
  /// Refers to an endpoint that a Host runs and destroys. This object is never started.
  explicit EndpointThread(Endpoint& endpoint) : endpoint_(std::shared_ptr<void>(), &endpoint) {}
  EndpointThread(const EndpointThread&) = delete;
  EndpointThread& operator=(const EndpointThread&) = delete;
  virtual ~EndpointThread() = default;

  /// True if the calling thread runs any event loop, and therefore must not block.
  static bool is_any_current() { return current_thread != nullptr || Endpoint::get_current() != nullptr; }
  bool is_current() const { return current_thread == this; }
  /// If this is true, the thread does not exist and `mutex_` may be locked for ever.
  bool is_inherited() const { return fork_detector_.is_inherited(); }
  void close_inherited_descriptors();

  /// For the thread itself, or for the owner before start.
  Endpoint& get_endpoint() { return *endpoint_; }

  /// Throws Error if the thread cannot be created, or cannot be pinned to `cpu`; it then runs unpinned.
  void start(const std::string& name, std::optional<int> cpu);
  /// Waits until a started thread has reserved its memory. Call it once.
  void wait_until_ready() { readiness_.get_future().wait(); }
  /// Ends the thread after the tasks that were posted before.
  void request_stop();
  /// Waits until the endpoint is destroyed. On the thread itself it returns at once.
  void join(const ThreadJoiner& joiner = {});

  /// Returns false after request_stop or fork. Otherwise `task` runs, in order, if the thread is ever
  /// started.
  bool post_task(EndpointTask task);
  /// As post_task, for EventLoop::post_urgent_task. Requires !is_inherited().
  bool post_urgent_task(EndpointTask task);
  virtual void add_statistics(Statistics& total) const;

 protected:
  /// Runs first in request_stop, so a thread whose post_task has failed sees its effect.
  virtual void close_submissions() {}
  /// Runs before the endpoint is destroyed. The default transmits the last deferred replies.
  virtual void finish_work() { endpoint_->poll(); }

 private:
  void run_event_loop();
  void destroy_endpoint();

  static inline thread_local const EndpointThread* current_thread = nullptr;

  const ForkDetector fork_detector_;
  /// Guards the next three members against other threads.
  mutable std::mutex mutex_;
  std::shared_ptr<Endpoint> endpoint_;
  std::shared_ptr<const Statistics> final_statistics_;
  bool accepts_tasks_ = true;

  const std::size_t reserved_bytes_ = 0;
  std::promise<void> readiness_;
  bool is_running_ = true;
  bool is_joined_ = false;
  std::jthread thread_;
  std::jthread previous_orphaned_thread_;
};

}  // namespace crpc::detail
