#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc {

/// What keeps a connection from making more progress at this moment.
enum class Bottleneck : std::uint8_t {
  kApplication,       ///< Nothing waits to be sent.
  kHandshake,         ///< The connection is not established yet.
  kPeerSilent,        ///< Probes are unanswered.
  kSlots,             ///< Calls are queued in sessions whose slots are all in use.
  kCredits,           ///< A large message has used its session's credits.
  kCongestionWindow,  ///< The window or its pacing gap.
  kBatchDelay,        ///< The interval between datagrams that the busy server asked for.
  kHandler,           ///< Deferred handlers have not answered.
  kServerMemory,      ///< Limits::max_server_memory_bytes.
  kDraining,          ///< The connection accepts no new calls.
};

std::string_view to_string(Bottleneck bottleneck);

/// A snapshot of one connection. Round-trip time, window and MTUs exist only on outgoing connections.
struct ConnectionInfo {
  Address peer;
  bool is_outgoing = false;
  /// A hash of the connection's key that is no secret. Zero if insecure, and during an outgoing handshake.
  std::uint32_t key_id = 0;
  /// The local ClusterKey::name. The view stays valid until the process exits.
  std::string_view key_name{};
  Bottleneck bottleneck = Bottleneck::kApplication;
  std::uint64_t server_incarnation = 0;
  std::size_t session_count = 0;
  std::size_t queued_calls = 0;
  /// Outgoing: calls that hold a slot. Incoming: deferred calls.
  std::size_t calls_in_flight = 0;
  std::size_t window_bytes = 0;
  std::size_t bytes_in_flight = 0;
  Duration smoothed_rtt{};
  Duration batch_delay{};
  /// The size of the largest IP packet in each direction, as found by path MTU discovery.
  std::uint32_t send_mtu = 0;
  std::uint32_t receive_mtu = 0;
};

/// Returns a table with a header line and one line per connection.
std::string format_connections(std::span<const ConnectionInfo> connections);

}  // namespace crpc
