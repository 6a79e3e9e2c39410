#pragma once

#include <atomic>

#include "core/congestion/link_load.h"

namespace crpc::detail {

/// Spaces the outcomes of a server's deferred calls. The clients pace their requests, but handlers may finish
/// many calls together. Thread-safe, so that all threads of a server share one schedule.
class OutcomePacer {
 public:
  /// Zero turns pacing off. The rate covers only the outcomes' own bytes, so a rate that was measured with
  /// headers and acks leaves room for growth.
  void set_rate_code(std::uint8_t rate_code) { rate_code_.store(rate_code, std::memory_order_relaxed); }
  bool is_enabled() const { return rate_code_.load(std::memory_order_relaxed) != 0; }

  /// Adds `byte_count` bytes to the schedule, and returns how long after `now` they may leave.
  Duration reserve_bytes(std::size_t byte_count, TimePoint now);

 private:
  std::atomic<std::uint8_t> rate_code_ = 0;
  /// When the scheduled bytes will have left.
  alignas(64) std::atomic<TimePoint> end_time_{};
};

}  // namespace crpc::detail
