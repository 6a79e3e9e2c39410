#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace crpc::detail {

using Nonce = std::array<std::byte, 16>;
using TrafficKey = std::array<std::byte, 16>;

/// A public identifier derived from a cluster key. Only insecure mode uses kInsecureKeyId.
using KeyId = std::uint32_t;
inline constexpr KeyId kInsecureKeyId = 0;

enum class Role : std::uint8_t { kClient, kServer };

/// Private to PacketProtector: the current key phase of one direction of a connection.
struct KeyPhase {
  /// A phase has 2^22 packets, half of the confidentiality limit of AES-GCM (RFC 9001, section 6.6).
  static constexpr int kPacketNumberBits = 22;

  /// The packet number without its low kPacketNumberBits. Packet numbers are below 2^54.
  std::uint32_t number = 0;
  /// Where the expanded key was last cached. Any value is safe.
  std::uint32_t cache_hint = 0;
  /// Unused in phase 0, whose key is the traffic key.
  TrafficKey derived_key{};
};

/// The secrets of one side of a connection. A server keeps one per connection, so it stays small.
struct ConnectionKeys {
  TrafficKey send_key{};
  TrafficKey receive_key{};
  KeyPhase send_phase;
  KeyPhase receive_phase;
};
static_assert(sizeof(ConnectionKeys) == 80);

}  // namespace crpc::detail
