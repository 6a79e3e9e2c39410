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
/// A number that the application chooses, up to kLastMethodNumber, or derive_method_id of a name.
using MethodId = std::uint64_t;
inline constexpr MethodId kLastMethodNumber = 0xFFFF;

/// A Duration that any std::chrono::duration converts to without overflow: `hours::max()` becomes
/// Duration::max().
class SaturatingDuration : public Duration {
 public:
  constexpr SaturatingDuration() : Duration(0) {}
  template <class Rep, class Period>
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr SaturatingDuration(std::chrono::duration<Rep, Period> value) : Duration(convert_value(value)) {}

 private:
  static constexpr Duration convert_value(Duration value) { return value; }
  template <class Rep, class Period>
  static constexpr Duration convert_value(std::chrono::duration<Rep, Period> value) {
    constexpr double kLimit = 0x1.fffffp62;  // Below 2^63 by more than the rounding error of `count`.
    const double count = std::chrono::duration<double, Duration::period>(value).count();
    if (count > -kLimit && count < kLimit) return std::chrono::duration_cast<Duration>(value);
    return count > 0 ? Duration::max() : Duration::min();
  }
};

/// Identifies a call within its session, for Session::cancel. Never zero.
using CallId = std::uint64_t;
/// Names the responses that an endpoint withholds together; see ServerCall::try_withhold_response.
using ResponseGroupId = std::uint64_t;

/// Thrown for set-up failures, such as an invalid option or a busy port, and for misuse of the API. A
/// failed call never throws; it completes with a Status.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline ByteView as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace crpc
