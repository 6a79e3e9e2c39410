#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

/// The time of a scheduled task, and a number that orders tasks of equal time.
using TimerId = std::pair<TimePoint, std::uint64_t>;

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

  TimerId schedule_task(TimePoint time, Task task, bool runs_at_shutdown = false) {
    const TimerId id(time, ++scheduled_task_count_);
    scheduled_tasks_.emplace(id, ScheduledTask{std::move(task), runs_at_shutdown});
    return id;
  }
  void cancel_task(TimerId id) { scheduled_tasks_.erase(id); }

  /// Moves the scheduled tasks with `runs_at_shutdown` to `tasks`.
  void take_shutdown_tasks(std::vector<Task>& tasks) {
    for (auto& [id, scheduled] : scheduled_tasks_) {
      if (scheduled.runs_at_shutdown) tasks.push_back(std::move(scheduled.task));
    }
    std::erase_if(scheduled_tasks_, [](const auto& entry) { return entry.second.runs_at_shutdown; });
  }

  TimePoint get_next_deadline() const {
    if (has_posted_tasks_.load()) return TimePoint{};
    return scheduled_tasks_.empty() ? TimePoint::max() : scheduled_tasks_.begin()->first.first;
  }

  std::vector<Task> take_due_tasks(TimePoint now) {
    std::vector<Task> tasks;
    if (has_posted_tasks_.load()) {
      const std::scoped_lock lock(mutex_);
      tasks.swap(posted_tasks_);
      has_posted_tasks_.store(false);
    }
    while (!scheduled_tasks_.empty() && scheduled_tasks_.begin()->first.first <= now) {
      tasks.push_back(std::move(scheduled_tasks_.extract(scheduled_tasks_.begin()).mapped().task));
    }
    return tasks;
  }

 private:
  struct ScheduledTask {
    Task task;
    bool runs_at_shutdown;
  };

  std::map<TimerId, ScheduledTask> scheduled_tasks_;
  std::uint64_t scheduled_task_count_ = 0;
  std::atomic<bool> has_posted_tasks_{false};
  std::mutex mutex_;
  std::vector<Task> posted_tasks_;
};

}  // namespace crpc::detail
