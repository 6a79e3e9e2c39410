#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"
#include "util/ring_queue.h"

namespace crpc::detail {

/// Measures the reordering and the loss rate of one direction of a path from the gaps in its packet numbers.
class GapTracker {
 public:
  /// The highest packet number has grown by `packet_count`.
  void record_packets(std::uint64_t packet_count) {
    packet_count_ += packet_count;
    lag_window_ -= lag_window_ * static_cast<std::int64_t>(std::min(packet_count, kLagDecayCount / 2)) /
                   std::int64_t{kLagDecayCount};
    if (packet_count_ < kMaxSampleCount) return;
    packet_count_ /= 2;
    missing_count_ /= 2;
    long_lag_count_ /= 2;
  }

  /// A packet that arrived at `now` has overtaken `missing_count` of the packets from `first_number` on.
  /// Gaps older than `rtt` and get_frequent_lag are discarded.
  void record_gap(std::uint64_t first_number, std::uint64_t missing_count, TimePoint now, Duration rtt) {
    const Duration max_lag = std::max(rtt, get_frequent_lag());
    missing_count_ += missing_count;
    total_missing_count_ += static_cast<std::int64_t>(missing_count);
    while (!gaps_.empty() && (gaps_.size() >= kMaxGapCount || now - gaps_.front().time > max_lag))
      gaps_.pop_front();
    gaps_.push_back({first_number, now});
  }

  /// Returns how long ago packet `number` was first overtaken, or Duration::max() if its gap was discarded.
  Duration record_late_packet(std::uint64_t number, TimePoint now) {
    if (missing_count_ > 0) --missing_count_;
    --total_missing_count_;
    for (std::size_t index = gaps_.size(); index > 0; --index) {
      if (gaps_[index - 1].first_number <= number) return now - gaps_[index - 1].time;
    }
    return Duration::max();
  }

  /// A late packet had `lag` on a path with the smoothed round-trip time `rtt`.
  void record_lag(Duration lag, Duration rtt) {
    if (lag > rtt / 2) ++long_lag_count_;
    // A rare outlier raises the window by less than it decays until the next one.
    lag = std::min(lag, std::max(rtt, get_frequent_lag()));
    lag_window_ = std::max(lag_window_, std::min(lag + lag / 2, kMaxLagWindow));
  }
  /// Returns a duration that covers nearly all lags, or zero if few packets lag by half a round trip.
  Duration get_frequent_lag() const {
    return kFrequentLagDivisor * long_lag_count_ > std::max(packet_count_, kMinSampleCount) ? lag_window_
                                                                                            : Duration{};
  }

  /// Since the start. A late packet lowers it again.
  std::int64_t get_missing_count() const { return total_missing_count_; }
  double get_loss_rate() const {
    return static_cast<double>(missing_count_) /
           static_cast<double>(std::max(packet_count_, kMinSampleCount));
  }
  /// Returns the part of the minimum sample that has not been sent yet. get_loss_rate counts it as delivered.
  double get_unsampled_fraction() const {
    return 1 - static_cast<double>(std::min(packet_count_, kMinSampleCount)) / kMinSampleCount;
  }

 private:
  /// A loss rate of 1% needs about a thousand samples.
  static constexpr std::uint64_t kMinSampleCount = 256;
  static constexpr std::uint64_t kMaxSampleCount = 2048;
  static constexpr std::size_t kMaxGapCount = 64;
  /// If one packet in this many counted as lost, the congestion window of a transfer would collapse.
  static constexpr std::uint64_t kFrequentLagDivisor = 6;
  /// Each packet shortens `lag_window_` by one over this.
  static constexpr std::uint64_t kLagDecayCount = 512;
  static constexpr Duration kMaxLagWindow = std::chrono::milliseconds(50);

  struct Gap {
    std::uint64_t first_number;
    TimePoint time;
  };

  RingQueue<Gap> gaps_;
  std::uint64_t packet_count_ = 0;
  std::uint64_t missing_count_ = 0;
  std::int64_t total_missing_count_ = 0;
  std::uint64_t long_lag_count_ = 0;
  Duration lag_window_{};
};

}  // namespace crpc::detail
