#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

/// Application tasks for an endpoint's thread: posted from any thread, or scheduled for a time.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  /// Thread-safe.
  void post_task(Task task) {
    const std::scoped_lock lock(mutex_);
    posted_tasks_.push_back(std::move(task));
    has_posted_tasks_.store(true);
  }

  void schedule_task(TimePoint time, Task task) { scheduled_tasks_.emplace(time, std::move(task)); }

  TimePoint get_next_deadline() const {
    if (has_posted_tasks_.load()) return TimePoint{};
    return scheduled_tasks_.empty() ? TimePoint::max() : scheduled_tasks_.begin()->first;
  }

  std::vector<Task> take_due_tasks(TimePoint now) {
    std::vector<Task> tasks;
    if (has_posted_tasks_.load()) {
      const std::scoped_lock lock(mutex_);
      tasks.swap(posted_tasks_);
      has_posted_tasks_.store(false);
    }
    while (!scheduled_tasks_.empty() && scheduled_tasks_.begin()->first <= now) {
      tasks.push_back(std::move(scheduled_tasks_.extract(scheduled_tasks_.begin()).mapped()));
    }
    return tasks;
  }

 private:
  std::multimap<TimePoint, Task> scheduled_tasks_;
  std::atomic<bool> has_posted_tasks_{false};
  std::mutex mutex_;
  std::vector<Task> posted_tasks_;
};

}  // namespace crpc::detail
