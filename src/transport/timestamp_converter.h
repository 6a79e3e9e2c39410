#pragma once

#include <algorithm>
#include <optional>

#include "crpc/types.h"

namespace crpc::detail {

/// Converts kernel receive timestamps from the realtime clock to the steady clock.
///
/// The clocks run at the same rate, so their offset changes only when the realtime clock is stepped. A
/// queued datagram may be stamped before or after such a step. Of the two interpretations, the latest
/// one that is not in the future is used: a step can hide queueing delay, but never adds any.
class TimestampConverter {
 public:
  /// Records a reading `realtime` that was taken between the steady times `before` and `after`.
  void record_clocks(TimePoint before, Duration realtime, TimePoint after) {
    const Duration min_offset = realtime - after.time_since_epoch();
    const Duration max_offset = realtime - before.time_since_epoch();
    const bool is_first_reading = latest_arrival_ == TimePoint{};
    if (is_first_reading || offset_ < min_offset || offset_ > max_offset) offset_ = min_offset;
    if (is_first_reading) offset_at_drain_ = offset_;
    latest_arrival_ = after;
  }

  /// Records that the receive queue was empty at `time` or later.
  void record_drain(TimePoint time) {
    earliest_arrival_ = time;
    offset_at_drain_ = offset_;
  }

  /// Converts the timestamp of a datagram that was received before the last record_clocks.
  TimePoint convert_timestamp(Duration timestamp) const {
    TimePoint arrival(timestamp - std::min(offset_, offset_at_drain_));
    if (arrival > latest_arrival_) arrival = TimePoint(timestamp - std::max(offset_, offset_at_drain_));
    return std::min(std::max(arrival, earliest_arrival_), latest_arrival_);
  }

  /// Converts a timestamp without a new reading of the clocks, if the queue was empty just before the steady
  /// time `now`. The datagram then arrived at about that time, so a result that agrees confirms the offset.
  std::optional<TimePoint> convert_recent_timestamp(Duration timestamp, TimePoint now) const {
    const TimePoint arrival(timestamp - offset_);
    if (now - earliest_arrival_ > kMaxRecentError || arrival > now + kMaxRecentError ||
        arrival < earliest_arrival_ - kMaxDeliveryTime)
      return std::nullopt;
    return std::min(std::max(arrival, earliest_arrival_), now);
  }

 private:
  static constexpr Duration kMaxRecentError = std::chrono::microseconds(1);
  /// From the timestamp until the datagram is in the socket's queue.
  static constexpr Duration kMaxDeliveryTime = std::chrono::microseconds(10);

  /// Lower bounds of realtime minus steady time.
  Duration offset_{};
  Duration offset_at_drain_{};
  TimePoint earliest_arrival_;
  TimePoint latest_arrival_;
};

}  // namespace crpc::detail
