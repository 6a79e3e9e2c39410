#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "util/start_thread.h"

namespace crpc::replication::detail {

/// Runs blocking tasks in order on a thread of its own. The destructor waits for a running task, and drops
/// the others.
class TaskThread {
 public:
  explicit TaskThread(const std::string& name)
      : thread_(crpc::detail::start_thread(name, [this](const std::stop_token& stop) { run_tasks(stop); })) {}

  /// Thread-safe. `task` must not throw.
  void post_task(std::function<void()> task) {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    condition_.notify_one();
  }

  /// As the destructor. Later tasks are accepted, and never run.
  void stop_tasks() { thread_ = {}; }

 private:
  void run_tasks(const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, stop, [this] { return !tasks_.empty(); });
      if (stop.stop_requested()) return;
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace crpc::replication::detail
