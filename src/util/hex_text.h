#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <span>
#include <string>

#include "crpc/types.h"

namespace crpc::detail {

/// Returns two lowercase hexadecimal digits per byte.
inline std::string format_hex(ByteView bytes) {
  // fmt 12 does not accept a format specification for joined std::byte values.
  const std::span values(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return fmt::format("{:02x}", fmt::join(values, ""));
}

}  // namespace crpc::detail
