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

/// Only the two ends of a connection know it, so a client can prove to a third party that the connection
/// was its own. The third party stores only the ResolutionDigest.
using ResolutionSecret = std::array<std::byte, 16>;
using ResolutionDigest = std::array<std::byte, 16>;

/// Returns the same value on both ends, for the whole life of the connection; `role` is the owner of `keys`.
/// It costs one SHA-256, so a connection does not store it. Call it before PacketProtector::erase_keys.
ResolutionSecret export_resolution_secret(const ConnectionKeys& keys, Role role);
ResolutionDigest hash_resolution_secret(const ResolutionSecret& secret);

}  // namespace crpc::detail
