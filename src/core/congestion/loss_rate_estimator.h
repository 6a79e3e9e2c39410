#pragma once

#include <utility>

#include "core/congestion/ack_sample.h"

namespace crpc::detail {

/// Averages the loss rate of each direction of a path. Each result is that of the worse direction.
class LossRateEstimator {
 public:
  /// Consumes the counts of one round.
  void record_round(std::array<DeliveryCounts, 2>& deliveries) {
    round_fraction_ = 0;
    current_rate_ = 0;
    for (std::size_t index = 0; index < deliveries.size(); ++index) {
      const auto [count, lost_count] = std::exchange(deliveries[index], {});
      auto& [rate, sample_count] = averages_[index];
      sample_count = std::min(kMaxSampleCount, sample_count + count);
      // The threshold avoids slow subnormal arithmetic.
      if (lost_count == 0 && rate < 1e-4) continue;
      rate = std::max(0.0, rate + (lost_count - count * rate) / std::max(count, sample_count));
      if (lost_count <= 0) continue;
      round_fraction_ = std::max(round_fraction_, lost_count / count);
      current_rate_ = std::max(current_rate_, rate);
    }
  }
  void clear_rates() {
    for (Average& average : averages_) average.rate = 0;
  }

  bool has_full_sample() const { return averages_[0].sample_count == kMaxSampleCount; }
  double get_mean_rate() const { return std::max(averages_[0].rate, averages_[1].rate); }
  /// As get_mean_rate, among the directions that lost a datagram in the latest round, or zero.
  double get_current_rate() const { return current_rate_; }
  /// Returns the lost part of the latest round alone.
  double get_round_fraction() const { return round_fraction_; }

 private:
  /// A sender of an incast needs a second for 64 samples, so the average starts shorter.
  static constexpr double kInitialSampleCount = 8;
  static constexpr double kMaxSampleCount = 64;

  struct Average {
    double rate = 0;
    double sample_count = kInitialSampleCount;
  };

  std::array<Average, 2> averages_{};
  double round_fraction_ = 0;
  double current_rate_ = 0;
};

}  // namespace crpc::detail
