#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "crpc/server_call.h"

namespace crpc::detail {

/// Threads that run blocking handlers from one bounded FIFO queue. The owner serializes wrap_handler,
/// start and stop.
class WorkerPool {
 public:
  WorkerPool(std::size_t thread_count, std::size_t max_queued_calls)
      : thread_count_(thread_count), max_queued_calls_(max_queued_calls) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { stop(); }

  /// Returns an inline handler that queues its calls for `handler`. It must not outlive the pool.
  Handler wrap_handler(const Handler& handler);

  /// Starts the threads if wrap_handler was called.
  void start();
  /// Refuses queued and later calls, and waits for running handlers.
  void stop();
  bool is_current() const;

 private:
  struct QueuedCall {
    ServerCall call;
    const Handler* handlers = nullptr;  ///< One copy per worker.
  };

  void enqueue_call(ServerCall& call, const Handler* handlers);
  /// Blocks until a call is queued. Returns nothing after stop.
  std::optional<QueuedCall> dequeue_call();
  /// Releases `lock`, and wakes a worker if a call is queued and no other worker is about to wake.
  void unlock_and_wake(std::unique_lock<std::mutex>& lock);
  void run_worker(std::size_t worker_index);

  const std::size_t thread_count_;
  const std::size_t max_queued_calls_;
  std::deque<std::vector<Handler>> handlers_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<QueuedCall> queue_;
  std::size_t idle_worker_count_ = 0;
  /// A worker is spinning or was notified, and will look at the queue.
  bool is_wake_pending_ = false;
  bool is_stopped_ = false;
  /// Lets the spinning worker poll without the mutex.
  alignas(64) std::atomic<bool> has_queued_calls_{false};
};

}  // namespace crpc::detail
