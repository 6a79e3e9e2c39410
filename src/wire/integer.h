#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "crpc/types.h"

namespace crpc::detail {

static_assert(std::endian::native == std::endian::little, "crpc supports little-endian processors only");

/// An unaligned little-endian integer of `kBytes` bytes. Structs of these have no padding, so they are
/// the wire layout.
template <std::size_t kBytes>
class WireInteger {
 public:
  using Value = std::conditional_t<(kBytes <= 2), std::uint16_t,
                                   std::conditional_t<(kBytes <= 4), std::uint32_t, std::uint64_t>>;
  static constexpr auto kMax = static_cast<Value>(~std::uint64_t{0} >> (64 - 8 * kBytes));

  WireInteger() = default;
  WireInteger(std::uint64_t value) {  // NOLINT(google-explicit-constructor)
    std::memcpy(bytes_, &value, kBytes);
  }

  operator Value() const {  // NOLINT(google-explicit-constructor)
    // Two power-of-two loads: an odd-sized memcpy goes through the stack and stalls store forwarding.
    constexpr std::size_t kLowBytes = std::bit_floor(kBytes);
    Value low = 0;
    std::memcpy(&low, bytes_, kLowBytes);
    if constexpr (kLowBytes < kBytes) {
      Value high = 0;
      std::memcpy(&high, bytes_ + kLowBytes, kBytes - kLowBytes);
      low |= high << (8 * kLowBytes);
    }
    return low;
  }

 private:
  std::byte bytes_[kBytes];
};

/// Returns the wire struct at the start of `bytes`, or null if `bytes` is too short.
template <class Layout>
const Layout* read_layout(ByteView bytes) {
  static_assert(alignof(Layout) == 1);
  return bytes.size() >= sizeof(Layout) ? reinterpret_cast<const Layout*>(bytes.data()) : nullptr;
}

template <class Layout>
ByteView get_layout_bytes(const Layout& layout) {
  static_assert(alignof(Layout) == 1);
  return std::as_bytes(std::span(&layout, 1));
}

}  // namespace crpc::detail
