#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

#include "crpc/types.h"

namespace crpc {

/// Identifies a service, such as "balances/shard-7": 1 to 64 letters, digits and ._:/-. Or the explicit
/// choice to have no name. Servers and sessions refuse a default-constructed or empty value.
///
/// Unlike std::string it is trivially copyable, so options that contain it can be `constexpr`, and are safe
/// inside `co_await` with GCC 12 (see detail/braced_temporary.h).
class ServiceName {
 public:
  static constexpr std::size_t kMaxBytes = 64;

  constexpr ServiceName() = default;
  /// Throws Error if `name` has more than kMaxBytes.
  template <std::convertible_to<std::string_view> Text>
  constexpr ServiceName(const Text& name) {  // NOLINT(google-explicit-constructor)
    const std::string_view text = name;
    if (text.size() > kMaxBytes) throw_size_error(text.size());
    std::copy(text.begin(), text.end(), characters_.begin());
    size_ = static_cast<std::uint8_t>(text.size());
  }

  /// Turns the check off. An unnamed session calls whichever server answers at its address, even another
  /// shard. An unnamed server gets calls only from unnamed sessions.
  static constexpr ServiceName make_unnamed() {
    ServiceName name;
    name.is_unnamed_ = true;
    return name;
  }

  /// True unless this is a name or make_unnamed().
  constexpr bool is_missing() const { return size_ == 0 && !is_unnamed_; }
  /// Empty for make_unnamed(). The view lives as long as this object.
  constexpr std::string_view get_text() const { return {characters_.data(), size_}; }
  operator std::string() const { return std::string(get_text()); }  // NOLINT(google-explicit-constructor)

 private:
  [[noreturn]] static void throw_size_error(std::size_t size);

  std::array<char, kMaxBytes> characters_{};
  std::uint8_t size_ = 0;
  bool is_unnamed_ = false;
};

}  // namespace crpc
