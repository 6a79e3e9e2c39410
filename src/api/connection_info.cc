#include "crpc/connection_info.h"

#include <fmt/format.h>

#include <array>

namespace crpc {

std::string_view to_string(Bottleneck bottleneck) {
  constexpr std::array kNames{"application",       "handshake",   "peer_silent", "slots",         "credits",
                              "congestion_window", "batch_delay", "handler",     "server_memory", "draining"};
  static_assert(kNames.size() == static_cast<std::size_t>(Bottleneck::kDraining) + 1);
  return kNames.at(static_cast<std::size_t>(bottleneck));
}

std::string format_connections(std::span<const ConnectionInfo> connections) {
  static constexpr std::string_view kRow =
      "{:<22} {:<9} {:<17} {:>8} {:>7} {:>9} {:>12} {:>15} {:>7} {:>14} {:>8} {:>11} {:>10} {}\n";
  constexpr std::chrono::microseconds kMicrosecond(1);
  std::string table = fmt::format(kRow, "peer", "direction", "limited_by", "sessions", "queued", "in_flight",
                                  "window_bytes", "bytes_in_flight", "rtt_us", "batch_delay_us", "send_mtu",
                                  "receive_mtu", "key_id", "key_name");
  for (const ConnectionInfo& info : connections) {
    table += fmt::format(kRow, info.peer.to_string(), info.is_outgoing ? "outgoing" : "incoming",
                         to_string(info.bottleneck), info.session_count, info.queued_calls,
                         info.calls_in_flight, info.window_bytes, info.bytes_in_flight,
                         info.smoothed_rtt / kMicrosecond, info.batch_delay / kMicrosecond, info.send_mtu,
                         info.receive_mtu, info.key_id, info.key_name.empty() ? "(none)" : info.key_name);
  }
  return table;
}

}  // namespace crpc
