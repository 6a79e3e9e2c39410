#pragma once

#include <isa-l/crc64.h>

#include <cstdint>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Returns the CRC-64/XZ of the bytes that `checksum` covers, followed by `bytes`. That of no bytes is zero.
inline std::uint64_t extend_checksum(std::uint64_t checksum, ByteView bytes) {
  return crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace crpc::replication::detail
