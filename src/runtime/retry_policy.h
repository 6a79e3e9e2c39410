#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "crpc/retry.h"
#include "endpoint/retry_budget.h"
#include "util/entropy.h"

namespace crpc::detail {

/// Decides whether and when a session repeats a call.
class RetryPolicy {
 public:
  /// Without `budget` the session has one of its own.
  RetryPolicy(const RetryOptions& options, std::span<const MethodId> idempotent_methods,
              std::shared_ptr<RetryBudget> budget)
      : options_(options),
        idempotent_methods_(idempotent_methods.begin(), idempotent_methods.end()),
        budget_(budget ? std::move(budget)
                       : std::make_shared<RetryBudget>(options.budget_ratio, options.budget_burst)) {}

  /// True if the handler did not run and another attempt may succeed.
  static bool is_retryable(const CallResult& result);

  /// True if a call to `method` may be repeated although `resolution` leaves its outcome unknown.
  bool is_repeatable(MethodId method, const CallResult& resolution) const {
    return (resolution.status == Status::kSessionReset || resolution.status == Status::kServerRestarted) &&
           is_idempotent(method);
  }
  bool is_idempotent(MethodId method) const {
    return std::ranges::count(idempotent_methods_, method) != 0 ||
           (options_.is_idempotent != nullptr && options_.is_idempotent(method));
  }
  bool has_further_attempt(std::uint32_t attempt_count) const {
    return attempt_count < options_.max_attempts;
  }

  /// The budget is thread-safe, unlike the members below.
  RetryBudget& get_budget() const { return *budget_; }
  /// False if the call must end.
  bool can_retry(std::uint32_t attempt_count, Duration remaining_time) const;
  /// Charges the budget for another attempt. Requires can_retry.
  void begin_backoff() {
    budget_->take_token();
    ++waiting_call_count_;
  }
  /// Follows each begin_backoff, when the call stops waiting.
  void end_backoff() { --waiting_call_count_; }
  Duration draw_delay(std::uint32_t attempt_count, const EntropySource& entropy) const;

 private:
  Duration get_backoff(std::uint32_t attempt_count) const;

  const RetryOptions options_;
  const std::vector<MethodId> idempotent_methods_;
  const std::shared_ptr<RetryBudget> budget_;
  std::uint32_t waiting_call_count_ = 0;
};

}  // namespace crpc::detail
