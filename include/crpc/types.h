#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string_view>

namespace crpc {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using ByteView = std::span<const std::byte>;
using MethodId = std::uint16_t;

/// Identifies a call within its session, for Session::cancel. Never zero.
using CallId = std::uint64_t;

/// Thrown for set-up failures: an invalid option, address or key, or a busy port. A failed call never
/// throws; it completes with a Status.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline ByteView as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace crpc
