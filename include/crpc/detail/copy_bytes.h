#pragma once

#include <cstring>

#include "crpc/types.h"

namespace crpc::detail {

/// Copies `source`. A short message goes word by word, which avoids a call, and the store-forwarding
/// stall of a vector load from fields that the application has just written.
inline void copy_bytes(std::byte* destination, ByteView source) {
  const std::size_t size = source.size();
  if (size >= 16 && size <= 32) {
    const auto copy_word = [&](std::size_t offset) {
      std::memcpy(destination + offset, source.data() + offset, 8);
    };
    copy_word(0);
    copy_word(8);
    copy_word(size - 16);
    copy_word(size - 8);
  } else if (size > 0) {
    std::memmove(destination, source.data(), size);
  }
}

}  // namespace crpc::detail
