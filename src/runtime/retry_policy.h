#pragma once

#include <algorithm>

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
  /// False if the call must end.
  bool can_retry(std::uint32_t attempt_count, Duration remaining_time) const;
  /// Charges the budget for another attempt. Requires can_retry.
  void begin_backoff() {
    token_count_ -= 1;
    ++waiting_call_count_;
  }
  /// Follows each begin_backoff, when the call stops waiting.
  void end_backoff() { --waiting_call_count_; }
  Duration draw_delay(std::uint32_t attempt_count, const EntropySource& entropy) const;

 private:
  Duration get_backoff(std::uint32_t attempt_count) const;

  const RetryOptions options_;
  double token_count_;
  std::uint32_t waiting_call_count_ = 0;
};

}  // namespace crpc::detail
