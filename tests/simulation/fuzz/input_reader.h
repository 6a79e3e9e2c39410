#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::fuzz {

/// Returns zeros past the end of the input.
class InputReader {
 public:
  explicit InputReader(ByteView bytes) : bytes_(bytes) {}

  bool is_empty() const { return bytes_.empty(); }
  ByteView read_bytes(std::size_t count) {
    const ByteView bytes = bytes_.first(std::min(count, bytes_.size()));
    bytes_ = bytes_.subspan(bytes.size());
    return bytes;
  }
  std::uint32_t read_byte() { return is_empty() ? 0 : static_cast<std::uint32_t>(read_bytes(1).front()); }

 private:
  ByteView bytes_;
};

}  // namespace crpc::fuzz
