#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>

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
  std::shared_ptr<RetryBudget> share_budget(std::string server_name, double ratio, std::uint32_t burst) {
    const std::scoped_lock lock(mutex_);
    if (budgets_.size() > 2 * retained_count_) {
      std::erase_if(budgets_, [](const auto& entry) {
        return !entry.second || (entry.second.use_count() == 1 && entry.second->is_full());
      });
      retained_count_ = budgets_.size();
    }
    std::shared_ptr<RetryBudget>& budget = budgets_[{std::move(server_name), ratio, burst}];
    if (!budget) budget = std::make_shared<RetryBudget>(ratio, burst);
    return budget;
  }

 private:
  std::mutex mutex_;
  std::map<std::tuple<std::string, double, std::uint32_t>, std::shared_ptr<RetryBudget>> budgets_;
  /// The size after the latest removal of unused budgets.
  std::size_t retained_count_ = 0;
};

}  // namespace crpc::detail
