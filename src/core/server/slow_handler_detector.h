#pragma once

#include "crpc/statistics.h"
#include "util/clock.h"

namespace crpc::detail {

/// Counts the inline handlers that hold one thread for kThreshold or longer, without a clock reading per
/// call.
///
/// It times *intervals* of consecutive handlers. An interval ends with its batch, and as soon as its handlers
/// are expected to have taken a fraction of kThreshold, so a longer one contains a slow handler. To tell the
/// methods apart, it also ends with each run of one method, as far as one reading per kReadingSpacing allows.
class SlowHandlerDetector {
 public:
  static constexpr Duration kThreshold = std::chrono::milliseconds(1);

  explicit SlowHandlerDetector(Statistics& statistics) : statistics_(statistics) {}

  /// These two enclose consecutive handlers of one method. `known_time` is the caller's latest clock reading,
  /// which it renews as handler time accumulates.
  void begin_run(ServerMethodStatistics& method, TimePoint known_time) {
    if (known_time > start_time_) [[unlikely]]
      end_interval(known_time);
    if (method_ == nullptr) method_ = &method;
    is_mixed_ |= method_ != &method;
  }
  void end_run(const Clock& clock, TimePoint known_time) {
    if (known_time > start_time_) [[unlikely]] {
      end_interval(known_time);
    } else if (next_reading_time_ <= start_time_) {
      next_reading_time_ = std::max(next_reading_time_, start_time_ - kMaxBurstDuration) + kReadingSpacing;
      end_interval(clock.get_coarse_time());
    }
  }
  /// Call it before the thread turns to other work, or to a handler that is expected to be slow.
  void end_interval(const Clock& clock) {
    if (method_ != nullptr) end_interval(clock.get_coarse_time());
  }
  TimePoint get_latest_reading() const { return start_time_; }
  /// True if the current interval has handlers of several methods.
  bool is_mixed() const { return is_mixed_; }

 private:
  /// Limits the readings to 1% of the thread's time (journal/diagnosis.md).
  static constexpr Duration kReadingSpacing = std::chrono::nanoseconds(1500);
  /// Readings that were not used within this time lapse.
  static constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(20);

  void end_interval(TimePoint now) {
    if (method_ != nullptr && now - start_time_ >= kThreshold) [[unlikely]]
      count_slow_handler(now);
    start_time_ = std::max(start_time_, now);
    method_ = nullptr;
    is_mixed_ = false;
  }

  void count_slow_handler(TimePoint now) {
    const auto nanoseconds = static_cast<std::uint64_t>((now - start_time_).count());
    ++statistics_.slow_handlers;
    statistics_.slow_handler_nanoseconds += nanoseconds;
    if (is_mixed_) return;
    ++method_->slow_handlers;
    method_->slow_handler_nanoseconds += nanoseconds;
  }

  /// The first method of the current interval, or null between intervals.
  ServerMethodStatistics* method_ = nullptr;
  bool is_mixed_ = false;
  TimePoint start_time_;
  TimePoint next_reading_time_;
  Statistics& statistics_;
};

}  // namespace crpc::detail
