#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Detects heavy loss on the way to an endpoint from the packet numbers of all its connections. One of
/// hundreds of senders sees too few packets to tell an overflowing queue from jitter and random loss, and
/// all senders must reach the same verdict to share the link fairly.
class OverflowDetector {
 public:
  /// `highest_number` is the highest packet number that the connection had received before.
  void record_packet(std::uint64_t packet_number, std::uint64_t highest_number, std::size_t byte_count,
                     TimePoint now) {
    byte_count_ += byte_count;
    last_packet_time_ = now;
    // The cap keeps one outage or one dropped train from deciding. A late packet was not lost after all.
    missing_count_ += packet_number > highest_number
                          ? static_cast<int>(std::min(packet_number - highest_number - 1, kMaxGap))
                          : -1;
    if (++received_count_ + std::max(missing_count_, 0) < kSampleCount) return;

    // The verdict stands while the link stays about as full, so it need not overflow again to renew it.
    const double rate =
        static_cast<double>(byte_count_) / static_cast<double>((now - sample_start_time_).count() + 1);
    peak_rate_ = std::max(rate, has_recent_overflow() ? peak_rate_ : kMinPeakRate);
    const bool has_heavy_loss = missing_count_ > kSampleCount / 12;
    if (has_heavy_loss) renewal_end_time_ = now + kMaxRenewalDuration;
    if (has_heavy_loss || (has_recent_overflow() && rate > 0.7 * peak_rate_ && now < renewal_end_time_))
      overflow_end_time_ = now + kOverflowDuration;
    sample_start_time_ = now;
    byte_count_ = 0;
    received_count_ = 0;
    missing_count_ = 0;
  }

  /// As of the latest packet.
  bool has_recent_overflow() const { return last_packet_time_ < overflow_end_time_; }

 private:
  static constexpr int kSampleCount = 512;
  static constexpr std::uint64_t kMaxGap = 8;
  static constexpr Duration kOverflowDuration = std::chrono::milliseconds(500);
  /// Rates are in bytes per nanosecond. This is 24 Mbit/s.
  static constexpr double kMinPeakRate = 0.003;
  /// The loss may have had another cause, and the steady rate may be the result of the verdict itself.
  static constexpr Duration kMaxRenewalDuration = std::chrono::seconds(30);

  int received_count_ = 0;
  int missing_count_ = 0;
  std::size_t byte_count_ = 0;
  double peak_rate_ = 0;
  TimePoint sample_start_time_;
  TimePoint last_packet_time_;
  TimePoint overflow_end_time_;
  TimePoint renewal_end_time_;
};

}  // namespace crpc::detail
