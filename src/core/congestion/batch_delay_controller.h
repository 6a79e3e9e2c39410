#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "crpc/types.h"
#include "util/tunable.h"

namespace crpc::detail {

/// Counts the distinct connections of the current and the previous period.
class ActivityCounter {
 public:
  explicit ActivityCounter(Duration period) : period_(period) {}

  /// `previous_time` is the connection's previous activity.
  void record_activity(TimePoint previous_time, TimePoint now) {
    advance_period(now);
    if (previous_time >= start_time_) return;
    ++counts_.current;
    ++unmerged_counts_.current;
  }
  /// Adds the connections since the previous merge to `total`, and takes over its counts.
  void merge_counts(ActivityCounter& total, TimePoint now) {
    total.advance_period(now);
    advance_period(total.start_time_);
    total.counts_.current += unmerged_counts_.current;
    total.counts_.previous += unmerged_counts_.previous;
    counts_ = total.counts_;
    unmerged_counts_ = {};
  }

  /// Periods start at multiples of their length, so that all counters agree on them.
  void advance_period(TimePoint now) {
    if (now < start_time_ + period_) return;
    for (Counts* counts : {&counts_, &unmerged_counts_})
      *counts = {.previous = now < start_time_ + 2 * period_ ? counts->current : 0};
    start_time_ = now - now.time_since_epoch() % period_;
  }

  std::int64_t count_connections() const { return std::max(counts_.current, counts_.previous); }

 private:
  struct Counts {
    std::int64_t current = 0;
    std::int64_t previous = 0;
  };

  Duration period_;
  TimePoint start_time_;
  Counts counts_;
  Counts unmerged_counts_;
};

/// Selects the interval that clients should leave between their datagrams. It integrates the time that
/// batches wait behind others, in a server's socket or for their turn on a client's thread. The wait thus
/// moves to where it fills datagrams, and delays neither answers nor retransmissions.
class BatchDelayController {
 public:
  explicit BatchDelayController(Duration max_delay) : max_delay_(max_delay) {}

  /// Records a batch that has no small calls. Transfers follow the delay too, so it must end with the small
  /// calls.
  void record_activity(TimePoint previous_time, TimePoint now) {
    active_connections_.record_activity(previous_time, now);
    busy_connections_.advance_period(now);
    set_delay(delay_, next_interval_ - delay_);
  }
  /// Records one batch. `previous_time` is when its connection was last served.
  void record_batch(TimePoint previous_time, Duration queue_delay, TimePoint now) {
    busy_connections_.record_activity(previous_time, now);
    last_batch_time_ = now;
    active_connections_.record_activity(previous_time, now);
    const Duration target = std::max(kMinTargetQueueDelay, delay_ / TUNE(target, 10));
    const Duration change = std::min(queue_delay - target, kMaxError) / TUNE(gain, 64);
    unmerged_change_ += change;
    set_delay(delay_ + change / thread_count_, queue_delay * TUNE(own_wait, 4) / 4);
  }

  /// The sockets of a multi-threaded server have one batch delay, `total`. Each adds what it has recorded at
  /// intervals, which keeps the threads from contending for it.
  bool is_merge_due(TimePoint now) const { return now >= merge_time_; }
  void merge_state(BatchDelayController& total, std::int64_t thread_count, TimePoint now) {
    thread_count_ = thread_count;
    merge_time_ = now + kMergeInterval;
    busy_connections_.merge_counts(total.busy_connections_, now);
    active_connections_.merge_counts(total.active_connections_, now);
    set_delay(total.delay_ + std::exchange(unmerged_change_, {}) / thread_count, next_interval_ - delay_);
    total.delay_ = delay_;
  }

  /// Returns the interval for the sender of the latest batch. It includes that batch's wait, so that the next
  /// one arrives after the batches that it waited for. A backlog thus ends within one interval.
  Duration get_next_interval() const { return next_interval_; }
  Duration get_delay() const { return delay_; }
  /// As get_delay, but zero once no batch has come for that long. Only batches lower the delay.
  Duration get_current_delay(TimePoint now) const {
    return now < last_batch_time_ + delay_ ? delay_ : Duration::zero();
  }

  /// Returns the number of connections per thread, less one, that sent something in the last tenth of a
  /// second.
  std::int64_t count_other_connections() const { return count_others(active_connections_); }
  /// As count_other_connections, for the whole server.
  std::int64_t count_other_clients() const {
    return std::max<std::int64_t>(active_connections_.count_connections() - 1, 0);
  }

 private:
  // journal/pacing-policy.md compares these values with others.
  static constexpr Duration kMinTargetQueueDelay = std::chrono::microseconds(8);
  static constexpr std::int64_t kTargetDivisor = 10;
  static constexpr Duration kMaxError = std::chrono::microseconds(100);
  static constexpr std::int64_t kGainDivisor = 64;
  /// About four times the cost of one exchange. Beyond that, fewer datagrams would not shorten the
  /// queue: its cause is handler time or bulk data.
  static constexpr Duration kMaxDelayPerConnection = std::chrono::microseconds(28);
  static constexpr Duration kMergeInterval = std::chrono::microseconds(500);

  std::int64_t count_others(const ActivityCounter& counter) const {
    return std::max<std::int64_t>(counter.count_connections() - 1, 0) / thread_count_;
  }
  void set_delay(Duration delay, Duration queue_delay) {
    const Duration limit = std::min(count_others(busy_connections_) * Duration(1000 * TUNE(cap, 28)), max_delay_ == std::chrono::milliseconds(2) ? Duration(1000 * TUNE(most, 2000)) : max_delay_);
    delay_ = std::clamp(delay, Duration::zero(), limit);
    next_interval_ = std::clamp(delay_ + queue_delay, delay_, limit * TUNE(extra, 1));
  }

  Duration max_delay_;
  std::int64_t thread_count_ = 1;
  Duration unmerged_change_{};
  TimePoint merge_time_;
  Duration delay_{};
  Duration next_interval_{};
  TimePoint last_batch_time_;
  ActivityCounter busy_connections_{std::chrono::milliseconds(4)};
  ActivityCounter active_connections_{std::chrono::milliseconds(100)};
};

}  // namespace crpc::detail
