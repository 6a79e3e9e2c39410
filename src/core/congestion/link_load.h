#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "crpc/types.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// IP, UDP, the data header and the tag.
inline constexpr std::size_t kPacketHeaderBytes = 60;
inline constexpr Duration kLoadClockTick{1 << 17};

inline double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) * 1e-3; }
inline Duration from_microseconds(double value) { return Duration(static_cast<Duration::rep>(value * 1e3)); }

// A rate code is the five low exponent bits and the three high mantissa bits of a float, in bytes per
// microsecond. Code 0 stands for no rate.
inline constexpr std::uint32_t kRateCodeOffset = (127 - 14) << 3;
/// In a ClientHeader: the previous code still applies, but the connection was idle until this packet.
inline constexpr std::uint8_t kResumedRateCode = 255;

inline std::uint8_t encode_rate(double rate) {
  const std::uint32_t code = (std::bit_cast<std::uint32_t>(static_cast<float>(rate)) + (1U << 19)) >> 20;
  return static_cast<std::uint8_t>(
      std::clamp(code, kRateCodeOffset + 1, kRateCodeOffset + kResumedRateCode - 1) - kRateCodeOffset);
}

inline double decode_rate(std::uint8_t code) { return std::bit_cast<float>((code + kRateCodeOffset) << 20); }

/// Measures the LinkLoad of an endpoint's backlogged connections. It needs no state per connection, because
/// each packet comes with the rate of its own.
class LoadMeter {
 public:
  enum Direction : std::uint8_t { kReceived, kSent };

  /// Ignores the packet if `rate_code` is zero.
  void record_packet(Direction direction, std::size_t byte_count, std::uint8_t rate_code) {
    if (rate_code == 0) return;
    byte_counts_[direction] += byte_count;
    weighted_rate_sum_ += static_cast<double>(byte_count) * decode_rate(rate_code);
  }

  /// Records when a packet arrived, unless `rate_code` is zero. If that is kResumedRateCode, most of the
  /// pause before the packet leaves the sample, because idle time says nothing about the link's rate.
  void record_arrival(TimePoint arrival_time, std::uint8_t rate_code) {
    if (rate_code == kResumedRateCode && has_complete_sample_) [[unlikely]] {
      const TimePoint pause_time = std::max(arrival_time_, start_time_);
      const Duration kept_duration = std::max(kMinPause, (pause_time - start_time_) / 16);
      start_time_ += std::max(Duration::zero(), arrival_time - pause_time - kept_duration);
    }
    if (rate_code != 0) arrival_time_ = std::max(arrival_time_, arrival_time);
  }

  void update_load(TimePoint now) {
    load_.clock = static_cast<std::uint16_t>(now.time_since_epoch() / kLoadClockTick);
    const std::size_t byte_count = std::max(byte_counts_[kReceived], byte_counts_[kSent]);
    if (byte_count == 0) {
      load_.total_rate = 0;
      load_.mean_rate = 0;
      start_time_ = now;
      has_complete_sample_ = false;
      return;
    }
    // The current pause may yet turn out to be idle time.
    if (now - arrival_time_ < kMaxSampleDuration) now = arrival_time_;
    const Duration elapsed = now - start_time_;
    const bool is_complete =
        elapsed >= (byte_count >= kSampleBytes ? kMinSampleDuration : kMaxSampleDuration);
    // Until the first figures, each sender of an incast takes the link for its own, so those cannot wait.
    if (!is_complete && (has_complete_sample_ || byte_count < kFirstSampleBytes || elapsed < kMinPause))
      return;
    load_.total_rate = encode_rate(static_cast<double>(byte_count) / to_microseconds(elapsed));
    load_.mean_rate =
        encode_rate(weighted_rate_sum_ / static_cast<double>(byte_counts_[kReceived] + byte_counts_[kSent]));
    if (!is_complete) return;
    has_complete_sample_ = true;
    // Half of a sample stays in the next, and less of it after a pause.
    const int shift =
        static_cast<int>(std::clamp<Duration::rep>(2 * elapsed / kMaxSampleDuration - 1, 1, 32));
    start_time_ = now - std::min(elapsed, kMaxSampleDuration) / 2;
    for (std::size_t& count : byte_counts_) count >>= shift;
    weighted_rate_sum_ = std::ldexp(weighted_rate_sum_, -shift);
  }

  /// As of the latest update_load.
  const LinkLoad& get_load() const { return load_; }

 private:
  static constexpr std::size_t kFirstSampleBytes = 8000;
  static constexpr std::size_t kSampleBytes = 500000;
  static constexpr Duration kMinPause = std::chrono::microseconds(200);
  static constexpr Duration kMinSampleDuration = std::chrono::milliseconds(1);
  static constexpr Duration kMaxSampleDuration = std::chrono::milliseconds(100);

  LinkLoad load_{};
  bool has_complete_sample_ = false;
  TimePoint start_time_;
  TimePoint arrival_time_;
  std::array<std::size_t, 2> byte_counts_{};
  double weighted_rate_sum_ = 0;
};

}  // namespace crpc::detail
