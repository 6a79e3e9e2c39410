#pragma once

#include <endian.h>
#include <isa-l/crc.h>

#include <array>
#include <bit>
#include <cstdint>
#include <initializer_list>

#include "crpc/types.h"

namespace crpc::detail {

using Checksum = std::array<std::byte, 4>;

/// Returns the little-endian CRC32C of the concatenation of `parts`.
inline Checksum compute_crc32c(std::initializer_list<ByteView> parts) {
  std::uint32_t remainder = ~std::uint32_t{0};
  for (const ByteView part : parts) {
    // ISA-L only reads the buffer.
    auto* bytes = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(part.data()));
    remainder = crc32_iscsi(bytes, static_cast<int>(part.size()), remainder);
  }
  return std::bit_cast<Checksum>(htole32(~remainder));
}

}  // namespace crpc::detail
