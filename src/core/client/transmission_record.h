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
    const auto code = std::bit_cast<std::int32_t>(static_cast<float>(queue_time.count())) >> kShift;
    bits_ = static_cast<std::uint16_t>(std::min<int>(std::max(code - kBias, 0), kFurtherRoundTrips - 1));
  }

  Duration get_queue_time() const {
    const std::int32_t code = bits_ % kFurtherRoundTrips;
    return code == 0 ? Duration::zero()
                     : Duration(static_cast<Duration::rep>(std::bit_cast<float>((code + kBias) << kShift)));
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
  static constexpr unsigned kShift = 14;
  static constexpr std::int32_t kBias = std::bit_cast<std::int32_t>(1024.0F) >> kShift;

  std::uint16_t bits_ = 0;
};

}  // namespace crpc::detail
