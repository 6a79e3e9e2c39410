#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "core/path/name_state.h"

namespace crpc::detail {

/// The token bucket of RetryOptions. Thread-safe.
class RetryBudget {
 public:
  RetryBudget(double ratio, std::uint32_t burst) : ratio_(ratio), burst_(burst), token_count_(burst) {}

  bool is_full() const { return token_count_.load(std::memory_order_relaxed) >= burst_; }
  /// A full bucket is only read, so the threads of its sessions do not contend for it.
  void record_call() {
    double count = token_count_.load(std::memory_order_relaxed);
    while (count < burst_ && !token_count_.compare_exchange_weak(count, std::min(count + ratio_, burst_),
                                                                 std::memory_order_relaxed)) {
    }
  }
  bool has_token() const { return token_count_.load(std::memory_order_relaxed) >= 1; }
  /// Threads that race for the last token overdraw the bucket, which later calls repay.
  void take_token() { token_count_.fetch_sub(1, std::memory_order_relaxed); }

 private:
  const double ratio_;
  const double burst_;
  std::atomic<double> token_count_;
};

/// The retry budgets of an endpoint's servers. A budget outlives its sessions, so neither more sessions nor
/// new ones add retries. Thread-safe.
class RetryBudgetTable {
 public:
  std::shared_ptr<RetryBudget> share_budget(const ServerName& server, double ratio, std::uint32_t burst) {
    const std::scoped_lock lock(mutex_);
    if (budgets_.size() > 2 * retained_count_) {
      const bool is_over_limit = budgets_.size() > kMaxRetainedCount;
      std::erase_if(budgets_, [&](const auto& entry) {
        return entry.second.is_erasable() || (is_over_limit && entry.second.budget.use_count() == 1);
      });
      retained_count_ = budgets_.size();
    }
    Entry& entry = budgets_[{server.to_string(), ratio, burst}];
    if (!entry.budget) {
      entry.budget = std::make_shared<RetryBudget>(ratio, burst);
      NameState* const state = NameState::find_state(server);
      if (state != nullptr && state->is_mutable()) entry.mutable_name = state->weak_from_this();
    }
    return entry.budget;
  }

 private:
  /// A larger table drops every budget that has no session.
  static constexpr std::size_t kMaxRetainedCount = 1024;

  struct Entry {
    /// No later name equals a destroyed MutableServerName.
    bool is_erasable() const {
      return !budget || (mutable_name && mutable_name->expired()) ||
             (budget.use_count() == 1 && budget->is_full());
    }

    std::shared_ptr<RetryBudget> budget;
    std::optional<std::weak_ptr<NameState>> mutable_name;
  };

  std::mutex mutex_;
  std::map<std::tuple<std::string, double, std::uint32_t>, Entry> budgets_;
  /// The size after the latest removal of unused budgets.
  std::size_t retained_count_ = 0;
};

}  // namespace crpc::detail
