#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace crpc::detail {

using Nonce = std::array<std::byte, 16>;
using PresharedKey = std::array<std::byte, 32>;
using TrafficKey = std::array<std::byte, 16>;

/// A public identifier derived from a cluster key. Only insecure mode uses kInsecureKeyId.
using KeyId = std::uint32_t;
inline constexpr KeyId kInsecureKeyId = 0;

enum class Role : std::uint8_t { kClient, kServer };

/// A key phase has 2^22 packets, half of the confidentiality limit of AES-GCM (RFC 9001, section 6.6).
inline constexpr int kKeyPhaseShift = 22;

/// The secrets of one side of a connection. A server keeps one per connection, so it stays small.
struct ConnectionKeys {
  TrafficKey send_key{};
  TrafficKey receive_key{};
  /// Private to PacketProtector: where it last kept the key of the current phase. Any value is safe.
  std::uint32_t send_hint = 0;
  std::uint32_t receive_hint = 0;
};
static_assert(sizeof(ConnectionKeys) == 40);

}  // namespace crpc::detail
