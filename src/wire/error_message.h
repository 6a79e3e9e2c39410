#pragma once

#include <algorithm>

#include "wire/entries.h"

namespace crpc::detail {

/// Returns the longest prefix of `message` that has at most kMaxErrorMessageBytes and splits no UTF-8
/// character.
inline ByteView cut_error_message(ByteView message) {
  std::size_t size = std::min(message.size(), kMaxErrorMessageBytes);
  while (size > 0 && size < message.size() && (message[size] >> 6) == std::byte{2}) --size;
  return message.first(size);
}

}  // namespace crpc::detail
