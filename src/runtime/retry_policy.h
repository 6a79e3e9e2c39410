#pragma once

#include <algorithm>
#include <optional>

#include "crpc/retry.h"
#include "util/entropy.h"

namespace crpc::detail {

/// Decides whether and when a session repeats a call.
class RetryPolicy {
 public:
  explicit RetryPolicy(const RetryOptions& options) : options_(options), token_count_(options.budget_burst) {}

  /// True if the handler did not run and another attempt may succeed.
  static bool is_retryable(const CallResult& result);

  void record_call() {
    token_count_ = std::min<double>(token_count_ + options_.budget_ratio, options_.budget_burst);
  }
  /// Returns the delay before the next attempt and charges the budget, or nothing if the call must end.
  std::optional<Duration> reserve_retry(std::uint32_t attempt_count, Duration remaining_time,
                                        const EntropySource& entropy);

 private:
  RetryOptions options_;
  double token_count_;
};

}  // namespace crpc::detail
