#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string_view>

namespace chaos {

/// A datagram does not follow docs/protocol.md.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Reads little-endian fields. Throws ProtocolError past the end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool is_empty() const { return remaining_.empty(); }

  std::string_view read_bytes(std::size_t size) {
    if (size > remaining_.size()) {
      throw ProtocolError(fmt::format("a field has {} bytes, but {} remain", size, remaining_.size()));
    }
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  std::uint64_t read_integer(std::size_t size) {
    std::uint64_t value = 0;
    std::memcpy(&value, read_bytes(size).data(), size);
    return value;
  }

  /// Reads `length 2, payload`.
  std::string_view read_payload() { return read_bytes(read_integer(2)); }

 private:
  std::string_view remaining_;
};

}  // namespace chaos
