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

  /// Bounds the time for which tasks keep a poll from its socket and its deadlines.
  static constexpr std::size_t kMaxTasksPerPoll = 256;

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
    if (has_backlog_ || has_posted_tasks_.load()) return TimePoint{};
    return scheduled_tasks_.empty() ? TimePoint::max() : scheduled_tasks_.begin()->first.first;
  }
  /// True if the last take_due_tasks left due tasks.
  bool has_backlog() const { return has_backlog_; }

  /// Returns up to kMaxTasksPerPoll posted tasks, and as many scheduled ones.
  std::vector<Task> take_due_tasks(TimePoint now) {
    if (next_task_index_ == taken_tasks_.size() && has_posted_tasks_.load()) {
      taken_tasks_ = {};
      next_task_index_ = 0;
      const std::scoped_lock lock(mutex_);
      taken_tasks_.swap(posted_tasks_);
      has_posted_tasks_.store(false);
    }
    std::vector<Task> tasks;
    while (next_task_index_ < taken_tasks_.size() && tasks.size() < kMaxTasksPerPoll)
      tasks.push_back(std::exchange(taken_tasks_[next_task_index_++], nullptr));
    const auto has_due_task = [&] {
      return !scheduled_tasks_.empty() && scheduled_tasks_.begin()->first.first <= now;
    };
    for (std::size_t count = 0; count < kMaxTasksPerPoll && has_due_task(); ++count)
      tasks.push_back(std::move(scheduled_tasks_.extract(scheduled_tasks_.begin()).mapped().task));
    has_backlog_ = next_task_index_ < taken_tasks_.size() || has_due_task();
    return tasks;
  }

 private:
  struct ScheduledTask {
    Task task;
    bool runs_at_shutdown;
  };

  std::map<TimerId, ScheduledTask> scheduled_tasks_;
  std::uint64_t scheduled_task_count_ = 0;
  /// The posted tasks that have left `posted_tasks_`. Those from `next_task_index_` on have not run.
  std::vector<Task> taken_tasks_;
  std::size_t next_task_index_ = 0;
  bool has_backlog_ = false;
  std::atomic<bool> has_posted_tasks_{false};
  std::mutex mutex_;
  std::vector<Task> posted_tasks_;
};

}  // namespace crpc::detail
