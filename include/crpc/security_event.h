#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "crpc/address.h"
#include "crpc/callback.h"
#include "crpc/types.h"

namespace crpc {

enum class SecurityEventKind : std::uint8_t {
  kCallDenied,  ///< A call was refused with Status::kPermissionDenied.
  kWrongKey,    ///< A handshake or a call had no key that the server accepts.
};

/// An entry of a server's audit trail.
struct SecurityEvent {
  SecurityEventKind kind = SecurityEventKind::kCallDenied;
  std::chrono::system_clock::time_point time{};
  /// The source of the datagram. That of a failed handshake can be forged.
  Address peer{};
  /// As ServerCall::get_identity; empty for a failed handshake. Valid until the process exits.
  std::string_view identity{};
  /// The id of the key that the peer used or claimed, or zero if it had none.
  std::uint32_t key_id = 0;
  /// Empty for a failed handshake.
  std::optional<MethodId> method{};
  /// MethodOptions::name. Valid until the process exits.
  std::string_view method_name{};
  /// The message of the refusal, or why the key was not accepted.
  std::string reason{};
  /// The events before this one that the rate limit has omitted. They had the same kind, IP address, key and
  /// method, or with `has_mixed_sources` only the same kind.
  std::uint64_t omitted_count = 0;
  bool has_mixed_sources = false;
};

/// Runs on endpoint threads, possibly on several at once. It must not block.
using SecurityEventCallback = ConcurrentCallback<const SecurityEvent&>;

/// Returns "call_denied" or "wrong_key".
std::string_view to_string(SecurityEventKind kind);
/// Returns the line that the log gets: `name=value` pairs, with the time in UTC and text in quotes.
std::string to_string(const SecurityEvent& event);

}  // namespace crpc
