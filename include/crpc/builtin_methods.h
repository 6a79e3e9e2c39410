#pragma once

#include <cstddef>

#include "crpc/types.h"

namespace crpc {

/// True for the numbers from 0xFF00 to 0xFFFF. Every Server answers the methods below, to any client that has
/// its key; a bare Endpoint answers them with Status::kUnknownMethod.
constexpr bool is_reserved_method(MethodId method) { return method >= 0xFF00 && method <= kLastMethodNumber; }

/// The health check. Responds with the request, or refuses it with Status::kUnavailable while a thread of the
/// server is stuck.
inline constexpr MethodId kPingMethod = 0xFF00;
/// Responds with format_prometheus of Server::get_statistics.
inline constexpr MethodId kStatisticsMethod = 0xFF01;
/// Responds with format_connections of the busiest kMaxListedConnections connections. If there are more,
/// a last line starts with "# " and their number.
inline constexpr MethodId kConnectionsMethod = 0xFF02;
/// Responds with format_slow_calls of Server::get_statistics.
inline constexpr MethodId kSlowCallsMethod = 0xFF03;

/// True for the methods that a draining server still answers.
constexpr bool is_inspection_method(MethodId method) {
  return method == kStatisticsMethod || method == kConnectionsMethod || method == kSlowCallsMethod;
}

/// Bounds the time that kConnectionsMethod spends formatting on an endpoint thread.
inline constexpr std::size_t kMaxListedConnections = 2000;

}  // namespace crpc
