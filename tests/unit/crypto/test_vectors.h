#pragma once

#include <cstdint>
#include <cstring>
#include <string>

#include "crpc/types.h"
#include "crypto/connection_keys.h"
#include "util/hex_text.h"

namespace crpc::detail {

/// Returns the bytes `first`, `first` + 1, and so on.
template <std::size_t kSize>
std::array<std::byte, kSize> make_sequence(std::uint8_t first) {
  std::array<std::byte, kSize> bytes;
  for (std::byte& value : bytes) value = std::byte{first++};
  return bytes;
}

/// Returns a different nonzero key for each `index`.
inline TrafficKey make_traffic_key(std::uint32_t index) {
  TrafficKey key = make_sequence<16>(1);
  std::memcpy(key.data(), &index, sizeof(index));
  return key;
}

/// Calls `check` once per bit of `bytes`, with only that bit inverted.
void for_each_flipped_bit(std::span<std::byte> bytes, const auto& check) {
  for (std::byte& value : bytes) {
    for (int bit = 0; bit < 8; ++bit) {
      value ^= std::byte{1} << bit;
      check();
      value ^= std::byte{1} << bit;
    }
  }
}

}  // namespace crpc::detail
