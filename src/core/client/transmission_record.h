#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// What the SlowCallLog needs to know about a transmitted call, in the 16 bits that a Call has to spare.
class TransmissionRecord {
 public:
  static constexpr std::uint16_t kDeferred = 1 << 15;
  /// The call was retransmitted, or one of its messages is large.
  static constexpr std::uint16_t kFurtherRoundTrips = 1 << 14;

  TransmissionRecord() = default;
  /// Keeps 5 bits of the exponent and 9 of the mantissa of `queue_time`, which covers 1 us to an hour.
  explicit TransmissionRecord(Duration queue_time) {
    const Duration time = std::clamp<Duration>(queue_time, kMinQueueTime, std::chrono::hours(1));
    bits_ = static_cast<std::uint16_t>(
        (std::bit_cast<std::uint32_t>(static_cast<float>(time.count())) - kBias) >> kShift);
  }

  Duration get_queue_time() const {
    const std::uint32_t code = bits_ % kFurtherRoundTrips;
    return code == 0 ? Duration::zero()
                     : Duration(static_cast<Duration::rep>(std::bit_cast<float>((code << kShift) + kBias)));
  }
  /// Records a transmission of a small request, `elapsed_time` after its submission.
  void record_request(bool is_first, Duration elapsed_time) {
    if (!is_first) [[unlikely]]
      return set_flag(kFurtherRoundTrips);
    *this = TransmissionRecord(elapsed_time);
  }
  void set_flag(std::uint16_t flag) { bits_ |= flag; }
  bool has_flag(std::uint16_t flag) const { return (bits_ & flag) != 0; }

 private:
  static constexpr Duration kMinQueueTime{1024};
  static constexpr auto kBias = std::bit_cast<std::uint32_t>(1024.0F);
  static constexpr unsigned kShift = 14;

  std::uint16_t bits_ = 0;
};

}  // namespace crpc::detail
