#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Selects the interval that clients should leave between their datagrams. It integrates the time that
/// datagrams wait behind others, so that the wait moves to the clients, where it fills datagrams.
class BatchDelayController {
 public:
  explicit BatchDelayController(Duration max_delay) : max_delay_(max_delay) {}

  /// Records one received train. `connection_epoch` is its connection's activity_epoch.
  void record_train(std::uint32_t& connection_epoch, Duration queue_delay, TimePoint now) {
    if (now >= epoch_end_time_) {
      previous_active_count_ = now < epoch_end_time_ + kEpoch ? active_count_ : 0;
      active_count_ = 0;
      epoch_end_time_ = now + kEpoch;
      ++epoch_;
    }
    if (connection_epoch != epoch_) {
      connection_epoch = epoch_;
      ++active_count_;
    }
    const Duration limit =
        std::clamp(get_other_connection_count() * kMaxDelayPerConnection, Duration::zero(), max_delay_);
    const Duration target = delay_ < kPreferredMaxDelay ? kTargetQueueDelay : delay_ / kOverloadTargetDivisor;
    const Duration error = std::min(queue_delay, kMaxSample) - target;
    delay_ = std::clamp(delay_ + error / kGainDivisor, Duration::zero(), limit);
  }

  Duration get_delay() const { return delay_; }

  /// Returns the number of connections, less one, that sent something in the last few milliseconds.
  std::int64_t get_other_connection_count() const {
    return std::max({active_count_, previous_active_count_, std::int64_t{1}}) - 1;
  }

 private:
  static constexpr Duration kTargetQueueDelay = std::chrono::microseconds(8);
  /// The longest delay that keeps p99 under 1 ms at 1% loss. Only a long queue justifies more.
  static constexpr Duration kPreferredMaxDelay = std::chrono::microseconds(840);
  static constexpr std::int64_t kOverloadTargetDivisor = 12;
  static constexpr Duration kMaxSample = std::chrono::microseconds(200);
  static constexpr std::int64_t kGainDivisor = 64;
  static constexpr Duration kEpoch = std::chrono::milliseconds(4);
  /// About three times the cost of one exchange. Beyond that, fewer datagrams would not shorten the
  /// queue: its cause is handler time or bulk data.
  static constexpr Duration kMaxDelayPerConnection = std::chrono::microseconds(20);

  Duration max_delay_;
  Duration delay_{};
  TimePoint epoch_end_time_;
  std::uint32_t epoch_ = 0;
  std::int64_t active_count_ = 0;
  std::int64_t previous_active_count_ = 0;
};

}  // namespace crpc::detail
