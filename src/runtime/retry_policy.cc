#include "runtime/retry_policy.h"

#include <fmt/format.h>

namespace crpc {

void validate_options(const RetryOptions& options) {
  const auto check_minimum = [](std::string_view name, auto value, decltype(value) minimum) {
    if (!(value >= minimum))
      throw Error(fmt::format("{} is {}, but must be at least {}", name, value, minimum));
  };
  check_minimum("max_attempts", options.max_attempts, 1);
  check_minimum("initial_backoff in ns", options.initial_backoff.count(), 1);
  check_minimum("max_backoff in ns", options.max_backoff.count(), options.initial_backoff.count());
  check_minimum("budget_ratio", options.budget_ratio, 0);
  check_minimum("resolution_timeout in ns", options.resolution_timeout.count(), 0);
}

namespace detail {

bool RetryPolicy::is_retryable(const CallResult& result) {
  // If each hop of a chain repeated the attempts of the next, their number would grow exponentially.
  if (result.execution != Execution::kNotExecuted || result.get_completion().is_retry_exhausted) return false;
  switch (result.status) {
    case Status::kTimeout:
    case Status::kQueueFull:
    case Status::kServerOverloaded:
    case Status::kServerDraining:
    case Status::kUnavailable:
    case Status::kSessionReset:
    case Status::kServerRestarted:
    case Status::kResourceExhausted:
    case Status::kWrongService:
    case Status::kRedirected:
      return true;
    default:
      return false;
  }
}

Duration RetryPolicy::get_backoff(std::uint32_t attempt_count) const {
  const std::uint32_t shift = std::min(attempt_count - 1, 63U);
  const Duration::rep initial_ns = options_.initial_backoff.count();
  const Duration::rep max_ns = options_.max_backoff.count();
  return Duration(initial_ns > max_ns >> shift ? max_ns : initial_ns << shift);
}

bool RetryPolicy::can_retry(std::uint32_t attempt_count, Duration remaining_time) const {
  return attempt_count < options_.max_attempts && get_backoff(attempt_count) / 2 < remaining_time &&
         budget_->has_token() && waiting_call_count_ < options_.budget_burst;
}

Duration RetryPolicy::draw_delay(std::uint32_t attempt_count, const EntropySource& entropy) const {
  const Duration backoff = get_backoff(attempt_count);
  return backoff - Duration(draw_random<std::uint64_t>(entropy) % (backoff.count() / 2 + 1));
}

}  // namespace detail
}  // namespace crpc
