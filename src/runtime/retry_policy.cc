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
  if (result.execution != Execution::kNotExecuted) return false;
  switch (result.status) {
    case Status::kTimeout:
    case Status::kQueueFull:
    case Status::kServerOverloaded:
    case Status::kServerDraining:
    case Status::kUnavailable:
    case Status::kSessionReset:
    case Status::kServerRestarted:
    case Status::kResourceExhausted:
      return true;
    default:
      return false;
  }
}

std::optional<Duration> RetryPolicy::reserve_retry(std::uint32_t attempt_count, Duration remaining_time,
                                                   const EntropySource& entropy) {
  if (attempt_count >= options_.max_attempts || token_count_ < 1) return std::nullopt;
  const std::uint32_t shift = std::min(attempt_count - 1, 63U);
  const auto initial_ns = static_cast<std::uint64_t>(options_.initial_backoff.count());
  const auto max_ns = static_cast<std::uint64_t>(options_.max_backoff.count());
  const std::uint64_t backoff_ns = initial_ns > max_ns >> shift ? max_ns : initial_ns << shift;
  const Duration delay(backoff_ns - draw_random<std::uint64_t>(entropy) % (backoff_ns / 2 + 1));
  if (delay >= remaining_time) return std::nullopt;
  token_count_ -= 1;
  return delay;
}

}  // namespace detail
}  // namespace crpc
