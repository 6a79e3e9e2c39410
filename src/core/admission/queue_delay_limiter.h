#pragma once

#include <algorithm>
#include <cstdint>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// Returns the moving average `mean`, which is zero without samples, after one more `sample`.
inline Duration smooth_handler_time(Duration mean, Duration sample) {
  return mean == Duration::zero() ? sample : mean + (sample - mean) / 4;
}

/// Decides whether the call at the head of a FIFO queue runs: the socket's or the worker pool's.
class QueueDelayLimiter {
 public:
  enum class Verdict : std::uint8_t { kRun, kLate, kOverloaded };

  /// A shorter wait is never overload.
  static constexpr Duration kShortWait = std::chrono::milliseconds(5);

  /// True if a call cannot finish in time. It had `budget` until its deadline when it entered the queue,
  /// `wait` ago. A quarter of the wait is left for the answer. A call that has not waited runs whatever
  /// `handler_time` is, so that a wrong estimate is corrected.
  static bool is_call_late(Duration wait, Duration budget, Duration handler_time) {
    return wait + wait / 4 + std::min(handler_time, 4 * wait) >= budget;
  }

  bool is_overloaded(TimePoint now) const { return detector_.is_overloaded(now); }

  Verdict check_call(Duration wait, Duration budget, Duration handler_time, TimePoint now) {
    const bool is_late = is_call_late(wait, budget, handler_time);
    if (wait < kShortWait) [[likely]] {
      detector_.record_short_queue();
    } else if (detector_.is_overloaded(now) &&
               wait > update_typical_budget(budget) / kOverloadBudgetDivisor) {
      detector_.record_miss(now);
      return Verdict::kOverloaded;
    } else if (is_late) {
      detector_.record_miss(now);
    }
    return is_late ? Verdict::kLate : Verdict::kRun;
  }

 private:
  /// A call whose datagram is lost passes the queue about three times: a PTO and a second round trip.
  static constexpr int kOverloadBudgetDivisor = 8;

  /// A threshold per call would starve the clients whose calls have waited in their own queues.
  Duration update_typical_budget(Duration budget) {
    typical_budget_ += (std::min(budget, 2 * typical_budget_ + kShortWait) - typical_budget_) / 16;
    return typical_budget_;
  }

  OverloadDetector detector_;
  Duration typical_budget_ = std::chrono::seconds(1);
};

}  // namespace crpc::detail
