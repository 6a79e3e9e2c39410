#pragma once

#include <cstddef>
#include <memory>

#include "core/congestion/link_load.h"

namespace crpc::detail {

/// About one full packet.
inline constexpr double kDatagramBytes = 1400;
/// A time without calls counts as an idle period from this many round trips on.
inline constexpr int kIdleRounds = 4;
/// A congested connection keeps its rate over an idle period of up to this length.
inline constexpr Duration kMaxWaveInterval = std::chrono::seconds(1);

/// What one ack shows.
struct AckSample {
  TimePoint send_time;
  TimePoint now;
  /// The round-trip time less `ack_delay`, and the minimum of that.
  Duration network_rtt;
  Duration base_rtt;
  /// The time that the packet spent in the server.
  Duration ack_delay;
  /// The time that the ack waited in the client's socket, after `now`.
  Duration client_delay;
  /// These two cover the time since the previous sample. Lost packets count too.
  std::size_t acked_bytes;
  std::size_t max_bytes_in_flight;
  /// Of the endpoint with more backlogged connections.
  LinkLoad load;
  /// An upper estimate of the server's active connections.
  int client_count;
  /// The acknowledged packet belongs to a transfer.
  bool is_bulk = false;
};

/// The defaults set no limit.
struct SendLimits {
  /// A datagram may leave while fewer bytes than this are in flight. Never zero.
  std::size_t window_bytes = std::size_t{1} << 30;
  /// Bulk may have this in flight even if the window has less room.
  std::size_t bulk_reserve_bytes = 0;
  /// What a datagram takes from the window at least.
  std::size_t min_cost_bytes = 0;
  /// The size of one GSO batch, or of the answers that it draws.
  std::size_t burst_bytes = std::size_t{1} << 30;
  /// The gap after each byte that is sent, and after each that is acknowledged.
  double send_gap_ns_per_byte = 0;
  double ack_gap_ns_per_byte = 0;
  /// Until `drain_end_time`, this gap follows each byte that is sent.
  double drain_gap_ns_per_byte = 0;
  TimePoint drain_end_time;
  /// The network round-trip time, which bounds the bulk data that is not waiting in a socket.
  Duration path_rtt{};
  /// The connection's rate while it fills its window, and otherwise zero. See encode_rate.
  std::uint8_t backlogged_rate = 0;
};

enum class PathDirection : std::uint8_t { kToServer, kToClient };

struct DeliveryCounts {
  double datagram_count = 0;
  double lost_count = 0;
};

/// Sets the SendLimits of one connection. This base class sets none.
class CongestionController {
 public:
  virtual ~CongestionController() = default;
  virtual void record_ack(const AckSample& sample) { limits_.path_rtt = sample.base_rtt; }

  /// `lost_count` of `datagram_count` datagrams were lost.
  void record_delivery(PathDirection direction, double datagram_count, double lost_count) {
    DeliveryCounts& counts = deliveries_[static_cast<std::size_t>(direction)];
    counts.datagram_count += datagram_count;
    counts.lost_count += lost_count;
  }
  /// The connection has no calls.
  void record_idle_state() { has_been_idle_ = true; }
  const SendLimits& get_limits() const { return limits_; }
  /// True if a packet counts as lost after a fixed time, without a probe.
  virtual bool has_fixed_timer() const { return false; }

 protected:
  SendLimits limits_;
  // A controller that reads these resets them.
  std::array<DeliveryCounts, 2> deliveries_;  ///< By PathDirection.
  bool has_been_idle_ = false;
};

std::unique_ptr<CongestionController> make_queue_budget_controller();
std::unique_ptr<CongestionController> make_timely_controller();
/// Returns the controller that set_congestion_control has selected.
std::unique_ptr<CongestionController> make_congestion_controller();

}  // namespace crpc::detail
