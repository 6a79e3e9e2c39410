#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Measures how fast the consumer of a ring works off a backlog, so that producers can predict a record's
/// wait. There is no estimate while the consumer keeps up.
class DrainRateEstimator {
 public:
  /// Returns the bytes that the consumer takes in `duration`, or `max_bytes` if that is less. Thread-safe.
  std::size_t predict_bytes(Duration duration, std::size_t max_bytes) const {
    const double rate = bytes_per_ns_.load(std::memory_order_relaxed);
    if (rate == 0) [[likely]]
      return max_bytes;
    return static_cast<std::size_t>(
        std::min(rate * static_cast<double>(duration.count()), static_cast<double>(max_bytes)));
  }

  /// Records a poll that left records in the ring, from `read_position` on.
  void record_backlog(std::uint64_t read_position, TimePoint now) {
    if (sample_time_ != TimePoint{}) {
      if (now - sample_time_ < kSampleDuration) return;
      const double rate = static_cast<double>(read_position - sample_position_) /
                          static_cast<double>((now - sample_time_).count());
      // The higher of two samples excludes one that spans a pause.
      if (const double previous_rate = std::exchange(last_rate_, rate); previous_rate > 0)
        bytes_per_ns_.store(std::max(rate, previous_rate), std::memory_order_relaxed);
    }
    sample_time_ = now;
    sample_position_ = read_position;
  }

  /// Records a poll that left the ring empty. If it took records, that may be because producers were refused.
  void record_empty_ring(bool has_taken_records) {
    sample_time_ = {};
    if (!has_taken_records && std::exchange(last_rate_, 0) > 0)
      bytes_per_ns_.store(0, std::memory_order_relaxed);
  }

 private:
  /// Covers several polls.
  static constexpr Duration kSampleDuration = std::chrono::milliseconds(1);

  alignas(128) std::atomic<double> bytes_per_ns_{0};
  alignas(128) TimePoint sample_time_;
  std::uint64_t sample_position_ = 0;
  double last_rate_ = 0;
};

}  // namespace crpc::detail
