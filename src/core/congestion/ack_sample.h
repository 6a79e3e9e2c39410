#pragma once

#include <cstddef>

#include "core/congestion/link_load.h"

namespace crpc::detail {

/// About one full packet.
inline constexpr double kDatagramBytes = 1400;
/// A time without calls counts as an idle period from this many round trips on.
inline constexpr int kIdleRounds = 4;
/// A congested flow keeps its rate over an idle period of up to this length.
inline constexpr Duration kMaxBurstInterval = std::chrono::seconds(1);

/// Shorter times need no timer.
inline constexpr Duration kTimerGranularity = std::chrono::microseconds(5);

enum class TrafficClass : std::uint8_t { kSmall, kBulk };

/// What one ack shows of one flow.
struct AckSample {
  TimePoint send_time;
  TimePoint now;
  /// The round-trip time less `ack_delay`, and the minimum of that.
  Duration network_rtt;
  Duration base_rtt;
  /// Of the whole round trip.
  Duration smoothed_rtt;
  /// The time that the packet spent in the server.
  Duration ack_delay;
  /// The time that the ack waited in the client's socket, after `now`.
  Duration client_delay;
  /// What the server asks of the flow's class.
  Duration batch_delay{};
  /// These two cover the time since the previous sample. Lost packets count too.
  std::size_t acked_bytes;
  std::size_t max_bytes_in_flight;
  /// Bounds every gap of the flow. See LossRecovery::record_call_timeout.
  Duration max_wait = Duration::max();
  /// Of the endpoint with more cwnd-limited flows.
  LinkLoad load;
  /// An upper estimate of the server's active connections.
  int client_count;
  /// See RttEstimator::record_sample.
  bool has_rtt_collapsed = false;
};

enum class PathDirection : std::uint8_t { kToServer, kToClient };

struct DeliveryCounts {
  double datagram_count = 0;
  double lost_count = 0;
};

}  // namespace crpc::detail
