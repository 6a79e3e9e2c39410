#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// Limits work that the server cannot refuse once it has started: deferred calls, counted in calls, or
/// transfers, counted in bytes. During overload it admits work only while the backlog needs at most half of
/// its timeout at the measured throughput (Little's law).
///
/// The *demand* of a backlog is its size divided by its timeout. Demand and throughput are per second.
class BacklogLimiter {
 public:
  static double compute_rate(double amount, Duration duration) {
    return amount / std::chrono::duration<double>(std::max(duration, Duration(1))).count();
  }

  double get_throughput() const { return throughput_; }
  /// True if the latest sample far exceeded the earlier ones, as while congestion windows grow.
  bool is_throughput_growing() const { return is_growing_; }
  bool is_overloaded(TimePoint now) const { return detector_.is_overloaded(now); }

  bool admit_work(double demand, TimePoint now) {
    if (!is_overloaded(now) || demand <= throughput_ / 2) return true;
    // The current sample may already show a higher throughput, and lasts for seconds with a long timeout.
    if (demand <= compute_rate(sample_amount_, get_sample_duration()) / 2) return true;
    has_refusal_ = true;
    return false;
  }

  /// `amount` of work is done, for a call that was admitted with `timeout`. Returns true if that has
  /// completed a sample of the throughput.
  bool record_progress(double amount, Duration timeout, TimePoint now) {
    detector_.record_timeout(timeout);
    // A refusal counts only here, so that the overload cannot outlast the measurements.
    if (std::exchange(has_refusal_, false)) detector_.record_long_queue(now);
    if (now - std::exchange(progress_time_, now) > detector_.get_median_timeout()) [[unlikely]] {
      throughput_ = kUnknownThroughput;
      sample_start_time_ = now;
      sample_amount_ = 0;
      return false;
    }
    sample_amount_ += amount;
    if (now - sample_start_time_ < get_sample_duration()) [[likely]]
      return false;
    end_sample(now);
    return true;
  }
  /// Follows record_progress.
  void record_lateness(bool is_late, TimePoint now) {
    is_late ? detector_.record_late_call(now) : detector_.record_short_queue();
  }

 private:
  static constexpr int kSamplesPerTimeout = 6;
  /// After a pause, until the first sample. It refuses nothing.
  static constexpr double kUnknownThroughput = std::numeric_limits<double>::infinity();

  Duration get_sample_duration() const { return detector_.get_median_timeout() / kSamplesPerTimeout; }
  void end_sample(TimePoint now) {
    const double sample =
        compute_rate(std::exchange(sample_amount_, 0), now - std::exchange(sample_start_time_, now));
    is_growing_ = sample > 2 * throughput_;
    // It falls slowly, because refusals cause a dip while the remaining congestion windows grow.
    throughput_ = throughput_ == kUnknownThroughput
                      ? sample
                      : std::max(sample, throughput_ + (sample - throughput_) / 4);
    max_throughput_ = is_overloaded(now) ? std::max(max_throughput_, throughput_) : throughput_;
    // If refusals cost the throughput this much, the calls are slow and not queued.
    if (5 * throughput_ < 3 * max_throughput_) detector_ = {};
  }

  OverloadDetector detector_;
  bool has_refusal_ = false;
  bool is_growing_ = false;
  /// Of the previous sample, and its maximum during the overload.
  double throughput_ = kUnknownThroughput;
  double max_throughput_ = 0;
  TimePoint progress_time_;
  TimePoint sample_start_time_;
  double sample_amount_ = 0;
};

}  // namespace crpc::detail
