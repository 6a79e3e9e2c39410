#pragma once

#include <algorithm>
#include <functional>
#include <list>

namespace crpc::detail {

struct ClientSession;

struct CapacityWaiter {
  ClientSession* session;
  std::size_t request_bytes;
  std::size_t call_count;
  std::function<void()> callback;
};

/// The waiters for queue space, oldest first. A check skips a bounded number of them, so that a poll costs
/// the same however many wait.
class CapacityWaiters {
 public:
  static constexpr std::size_t kMaxSkipCount = 128;

  CapacityWaiters() = default;
  CapacityWaiters(const CapacityWaiters&) = delete;
  CapacityWaiters& operator=(const CapacityWaiters&) = delete;

  bool empty() const { return waiters_.empty() && new_waiters_.empty(); }
  /// A check that is in progress does not see `waiter`.
  void add_waiter(CapacityWaiter&& waiter) { new_waiters_.push_back(std::move(waiter)); }
  /// Makes the next checks cover every waiter.
  void start_pass() {
    waiters_.splice(waiters_.end(), new_waiters_);
    unchecked_count_ = waiters_.size();
  }
  bool is_pass_complete() const { return unchecked_count_ == 0; }

  /// Checks the oldest waiters, and then the next part of the pass. Removes those for which `try_notify`
  /// returns true.
  template <class Function>
  void check_waiters(Function try_notify) {
    if (is_pass_complete()) return;
    Iterator position = waiters_.begin();
    check_range(position, try_notify);
    if (position == waiters_.end()) {
      unchecked_count_ = 0;
      return;
    }
    if (cursor_ == waiters_.end()) cursor_ = waiters_.begin();
    unchecked_count_ -= std::min(unchecked_count_, check_range(cursor_, try_notify));
  }

 private:
  using Iterator = std::list<CapacityWaiter>::iterator;

  /// Advances `position`, which may be `cursor_`. Returns the number of checked waiters.
  template <class Function>
  std::size_t check_range(Iterator& position, Function& try_notify) {
    std::size_t checked_count = 0;
    for (std::size_t skip_count = 0; position != waiters_.end() && skip_count < kMaxSkipCount;
         ++checked_count) {
      const auto waiter = position++;
      if (!try_notify(*waiter)) {
        ++skip_count;
        continue;
      }
      if (cursor_ == waiter) ++cursor_;
      waiters_.erase(waiter);
    }
    return checked_count;
  }

  std::list<CapacityWaiter> waiters_;
  std::list<CapacityWaiter> new_waiters_;
  /// A new pass continues from here, so that frequent passes reach the last waiter too.
  Iterator cursor_ = waiters_.end();
  std::size_t unchecked_count_ = 0;
};

}  // namespace crpc::detail
