#pragma once

#include <cstdint>
#include <span>

#include "crpc/session.h"

namespace crpc {

using MethodPredicate = bool (*)(MethodId method);

struct RetryOptions {
  /// Attempts of one call, the first included: at least 1.
  std::uint32_t max_attempts = 10;
  /// The delay before a retry is uniformly distributed between half the backoff and the backoff, which starts
  /// at `initial_backoff` and doubles up to `max_backoff`.
  SaturatingDuration initial_backoff = std::chrono::milliseconds(2);
  SaturatingDuration max_backoff = std::chrono::milliseconds(500);
  /// The retry budget is a token bucket that starts full, with `budget_burst` tokens. Each call adds
  /// `budget_ratio` tokens and each retry takes one. The sessions of a Client or Endpoint share it if they
  /// have the same server name and these two values. At most `budget_burst` calls of a session are in
  /// backoff.
  double budget_ratio = 0.1;
  std::uint32_t budget_burst = 1000;
  /// How long a call with an unknown outcome waits for its resolution, also beyond its deadline.
  SaturatingDuration resolution_timeout = std::chrono::seconds(1);
  /// Returns true for the methods whose second execution is harmless. Their calls are also repeated if the
  /// outcome is unknown and the connection ends, or the server is down and another address answers. It runs
  /// on the endpoint's thread.
  MethodPredicate is_idempotent = nullptr;
};

/// Throws Error if a value is out of range.
void validate_options(const RetryOptions& options);

/// Returns a session that submits its calls to `session`, and repeats one only after Execution::kNotExecuted
/// with a transient status. So the handler still runs at most once, unless `is_idempotent` allows more.
/// All attempts share the call's deadline, and a retry prefers another address. After a redirect, that call
/// and later ones go to the new address, unless `session` is pinned.
///
/// A call completes with the result of its last attempt or, if that is unknown, with its resolution: at the
/// latest `resolution_timeout` after the deadline. Cancelling or closing ends the backoff and that wait.
/// The result has the thread safety of `session`, and closing it closes `session`. Throws Error.
///
/// `idempotent_methods` is copied, and adds to those of `options.is_idempotent`.
[[nodiscard]] Session make_retrying_session(const Session& session, const RetryOptions& options = {},
                                            std::span<const MethodId> idempotent_methods = {});

}  // namespace crpc
