#pragma once

#include <functional>
#include <mutex>

#include "endpoint/retry_budget.h"
#include "util/fork_detector.h"

namespace crpc::detail {

class EventLoop;

/// A reference to an event loop for objects that outlive it. Thread-safe, also during the loop's destruction.
class LoopHandle {
 public:
  explicit LoopHandle(EventLoop& loop) : loop_(&loop) {}

  /// Runs `task` at once inside a poll of the loop, and otherwise posts it. Discards it if the loop was
  /// destroyed or inherited through fork.
  void dispatch_task(const std::function<void()>& task);
  /// The loop's destructor calls this first.
  void detach_from_loop();

  RetryBudgetTable retry_budgets;

 private:
  const ForkDetector fork_detector_;
  std::mutex mutex_;
  EventLoop* loop_;
};

}  // namespace crpc::detail
