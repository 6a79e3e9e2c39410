#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace crpc {

/// An IPv4 or IPv6 address and a UDP port.
struct Address {
  /// Network byte order. IPv4 is stored in mapped form, ::ffff:a.b.c.d.
  std::array<std::uint8_t, 16> ip{};
  std::uint32_t scope_id = 0;
  std::uint16_t port = 0;

  /// Parses "10.0.0.1:7400", "[::1]:7400" or "host:7400". A host name blocks on the resolver. Addresses
  /// with a route come first, and among equals IPv4. The result is not empty. Throws Error.
  static std::vector<Address> resolve_all(std::string_view text);
  /// Returns the first result of resolve_all.
  static Address resolve(std::string_view text);

  bool is_ipv4() const;
  std::string to_string() const;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares an ordering with 0.
  friend auto operator<=>(const Address&, const Address&) = default;
};

}  // namespace crpc
