#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Counts the distinct connections of the current and the previous period.
class ActivityCounter {
 public:
  explicit ActivityCounter(Duration period) : period_(period) {}

  /// `previous_time` is the connection's previous activity.
  void record_activity(TimePoint previous_time, TimePoint now) {
    if (now >= start_time_ + period_) {
      previous_count_ = now < start_time_ + 2 * period_ ? count_ : 0;
      count_ = 0;
      start_time_ = now;
    }
    if (previous_time < start_time_) ++count_;
  }

  /// Returns the larger count, less one.
  std::int64_t count_others() const { return std::max({count_, previous_count_, std::int64_t{1}}) - 1; }

 private:
  Duration period_;
  TimePoint start_time_;
  std::int64_t count_ = 0;
  std::int64_t previous_count_ = 0;
};

/// Selects the interval that clients should leave between their datagrams. It integrates the time that
/// batches wait behind others, in a server's socket or for their turn on a client's thread. The wait thus
/// moves to where it fills datagrams, and delays neither answers nor retransmissions.
class BatchDelayController {
 public:
  explicit BatchDelayController(Duration max_delay) : max_delay_(max_delay) {}

  /// Records one batch. `previous_time` is when its connection was last served.
  void record_batch(TimePoint previous_time, Duration queue_delay, TimePoint now) {
    busy_connections_.record_activity(previous_time, now);
    last_batch_time_ = now;
    active_connections_.record_activity(previous_time, now);
    const Duration limit =
        std::clamp(busy_connections_.count_others() * kMaxDelayPerConnection, Duration::zero(), max_delay_);
    const Duration target = std::max(kMinTargetQueueDelay, delay_ / kTargetDivisor);
    delay_ = std::clamp(delay_ + std::min(queue_delay - target, kMaxError) / kGainDivisor, Duration::zero(),
                        limit);
    next_interval_ = std::clamp(delay_ + queue_delay, delay_, limit);
  }

  /// Returns the interval for the sender of the latest batch. It includes that batch's wait, so that the next
  /// one arrives after the batches that it waited for. A backlog thus ends within one interval.
  Duration get_next_interval() const { return next_interval_; }
  Duration get_delay() const { return delay_; }
  /// As get_delay, but zero once no batch has come for that long. Only batches lower the delay.
  Duration get_current_delay(TimePoint now) const {
    return now < last_batch_time_ + delay_ ? delay_ : Duration::zero();
  }

  /// Returns the number of connections, less one, that sent something in the last tenth of a second.
  std::int64_t count_other_connections() const { return active_connections_.count_others(); }

 private:
  // journal/pacing-policy.md compares these values with others.
  static constexpr Duration kMinTargetQueueDelay = std::chrono::microseconds(8);
  static constexpr std::int64_t kTargetDivisor = 10;
  static constexpr Duration kMaxError = std::chrono::microseconds(100);
  static constexpr std::int64_t kGainDivisor = 64;
  /// About four times the cost of one exchange. Beyond that, fewer datagrams would not shorten the
  /// queue: its cause is handler time or bulk data.
  static constexpr Duration kMaxDelayPerConnection = std::chrono::microseconds(28);

  Duration max_delay_;
  Duration delay_{};
  Duration next_interval_{};
  TimePoint last_batch_time_;
  ActivityCounter busy_connections_{std::chrono::milliseconds(4)};
  ActivityCounter active_connections_{std::chrono::milliseconds(100)};
};

}  // namespace crpc::detail
