#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

struct FragmentRange {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

inline std::uint32_t count_fragments(std::size_t message_bytes, std::size_t fragment_bytes) {
  return static_cast<std::uint32_t>((message_bytes + fragment_bytes - 1) / fragment_bytes);
}

/// Returns fragment `index` of `message`, or no bytes if `index` is past the end.
inline ByteView get_fragment(ByteView message, std::size_t index, std::size_t fragment_bytes) {
  const std::size_t offset = std::min(index * fragment_bytes, message.size());
  return message.subspan(offset, std::min(fragment_bytes, message.size() - offset));
}

}  // namespace crpc::detail
