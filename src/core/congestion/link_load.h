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

}  // namespace crpc::detail
