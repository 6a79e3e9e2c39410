#pragma once

#include <algorithm>
#include <utility>

namespace crpc::detail {

/// Keeps the highest delivery rate of a flow or its link, in bytes per microsecond: a lower bound of the
/// link's capacity.
class PeakRateEstimator {
 public:
  void record_round(double delivered_bytes, double duration) {
    sample_bytes_ += delivered_bytes;
    sample_duration_ += duration;
    if (sample_bytes_ >= kMinSampleBytes)
      rate_ = std::max(rate_, std::exchange(sample_bytes_, 0) / std::exchange(sample_duration_, 0));
  }
  /// `rate` is that of all cwnd-limited flows together.
  void record_link_rate(double rate) { rate_ = std::max(rate_, rate); }
  /// Replaces all samples with `rate`.
  void reset_rate(double rate) {
    rate_ = rate;
    sample_bytes_ = sample_duration_ = 0;
  }
  double get_rate() const { return rate_; }

 private:
  /// A shorter burst passes a token bucket faster than the bucket's rate.
  static constexpr double kMinSampleBytes = 64000;

  double rate_ = 0;
  double sample_bytes_ = 0;
  double sample_duration_ = 0;
};

}  // namespace crpc::detail
