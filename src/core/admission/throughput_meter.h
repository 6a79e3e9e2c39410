#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "core/admission/queue_monitor.h"

namespace crpc::detail {

/// Returns `amount` per second of `duration`.
inline double compute_rate(double amount, Duration duration) {
  return amount / std::chrono::duration<double>(std::max(duration, Duration(1))).count();
}

/// Measures how fast a backlog drains, in samples that follow the median timeout of its calls.
class ThroughputMeter {
 public:
  /// Returns the amount per second, which is infinite from a pause until the first sample. The current sample
  /// counts if it already shows more, because it can last for seconds.
  double get_max_throughput() const {
    return std::max(throughput_, compute_rate(sample_amount_, get_sample_duration()));
  }
  Duration get_median_timeout() const { return median_timeout_; }

  /// `amount` of work is done, for a call with `timeout`. Returns true if that completes a sample.
  bool record_progress(double amount, Duration timeout, TimePoint now) {
    update_median(median_timeout_, timeout);
    if (now - std::exchange(progress_time_, now) > median_timeout_) [[unlikely]] {
      throughput_ = kUnknownThroughput;
      sample_start_time_ = now;
      sample_amount_ = 0;
      return false;
    }
    sample_amount_ += amount;
    if (now - sample_start_time_ < get_sample_duration()) [[likely]]
      return false;
    const double sample =
        compute_rate(std::exchange(sample_amount_, 0), now - std::exchange(sample_start_time_, now));
    // It falls slowly, because refusals cause a dip while the remaining congestion windows grow.
    throughput_ = throughput_ == kUnknownThroughput
                      ? sample
                      : std::max(sample, throughput_ + (sample - throughput_) / 4);
    return true;
  }

 private:
  static constexpr int kSamplesPerTimeout = 8;
  static constexpr double kUnknownThroughput = std::numeric_limits<double>::infinity();

  Duration get_sample_duration() const { return median_timeout_ / kSamplesPerTimeout; }

  Duration median_timeout_{};
  double throughput_ = kUnknownThroughput;
  TimePoint progress_time_;
  TimePoint sample_start_time_;
  double sample_amount_ = 0;
};

}  // namespace crpc::detail
