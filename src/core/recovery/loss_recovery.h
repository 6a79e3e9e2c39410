#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <utility>

#include "core/congestion/congestion_controller.h"
#include "core/congestion/delay_tail_estimator.h"
#include "crpc/statistics.h"
#include "util/ring_queue.h"
#include "wire/datagram.h"

namespace crpc::detail {

enum class TrafficClass : std::uint8_t { kSmall, kBulk };

/// What the sender of a packet knows about its effect. A packet can be acknowledged and its answers lost.
struct PacketVerdict {
  bool is_settled = false;
  double lost_fraction = 0;
};

/// The properties of a packet for which a path may drop it every time.
struct PacketShape {
  /// Without padding.
  std::uint16_t plaintext_bytes : 15 = 0;
  bool is_in_gso_batch : 1 = false;
};

/// The packets in flight on one connection: round-trip time, loss detection, the probe timer, the
/// congestion window and its pacing. Timers are compared with the receive horizon, the time up to which
/// every arrived datagram has been handled, so a client that falls behind does not mistake that for loss.
class LossRecovery {
 public:
  LossRecovery(CongestionControl control, Duration initial_rtt, std::uint32_t jitter_seed,
               Statistics& statistics, DelayTailEstimator& delay_tail, Duration idle_timeout);

  /// `cost_bytes` is the larger of the packet's size and the expected size of its answers.
  void record_packet(TrafficClass traffic_class, std::size_t cost_bytes, TimePoint now);
  /// Records get_datagram_suffix of the latest packet.
  void record_suffix(std::uint64_t suffix) { packets_.back().suffix = suffix; }
  void record_shape(PacketShape shape) { packets_.back().shape = shape; }
  /// Requires that the packet is not settled yet.
  PacketShape get_shape(std::uint64_t packet_number) const { return get_packet(packet_number).shape; }
  void record_probe(TimePoint now);
  /// Keeps the bulk window short for the next 16 MB.
  void record_small_call() { shared_bulk_bytes_ = std::size_t{16} << 20; }
  void record_idle_period(Duration duration) { controller_->record_idle_period(duration); }

  /// False if `ack` names a packet that was never sent.
  bool is_ack_valid(const AckHeader& ack) const {
    return ack.largest_acked < first_packet_number_ + packets_.size();
  }
  void handle_ack(const AckHeader& ack, bool has_local_overflow, TimePoint arrival_time);
  /// Widens the time that a packet may lag behind a later one before it counts as lost.
  void record_reordering();
  /// The server's packet numbers have a gap. Call it before handle_ack.
  void record_missing_reply() {
    if (probe_count_ > 0 && is_long()) delay_tail_.record_lost_packet();
  }
  /// True if `reset` was caused by a packet of this path that the server has not acked.
  bool is_reset_current(const Reset& reset) const;

  /// Retires packets in order, up to the first whose fate is still open. For each it calls
  /// `settle_packet(packet_number, is_acked, is_overdue)`, which returns a PacketVerdict. An overdue packet
  /// must be settled.
  template <class SettlePacket>
  void settle_packets(TimePoint receive_horizon, SettlePacket settle_packet) {
    while (get_loss_time() != TimePoint::max()) {
      const SentPacket& packet = packets_.front();
      const bool is_overdue = receive_horizon >= packet.loss_time;
      if (!packet.is_received && !is_overdue) return;
      const PacketVerdict verdict = settle_packet(first_packet_number_, packet.is_received, is_overdue);
      if (!verdict.is_settled) return;
      retire_packet(verdict.lost_fraction);
    }
  }

  TimePoint get_loss_time() const { return packets_.empty() ? TimePoint::max() : packets_.front().loss_time; }
  TimePoint get_probe_time() const;
  /// Returns the number of probes since the last ack of a new packet.
  std::uint32_t get_probe_count() const { return probe_count_; }
  /// Returns the sum of the timeouts of those probes. A pause of the client does not add to it.
  Duration get_silence_duration() const { return silence_duration_; }
  std::uint64_t get_largest_acked() const { return largest_acked_; }
  /// Returns when the latest acked packet was sent, or TimePoint{}.
  TimePoint get_acked_send_time() const { return acked_send_time_; }

  /// Returns the bytes that `traffic_class` may put in flight. Each class keeps a quarter of the window.
  std::size_t get_free_window(TrafficClass traffic_class) const;
  std::size_t get_bulk_window() const;
  std::size_t get_bytes_in_flight() const { return in_flight_bytes_[0] + in_flight_bytes_[1]; }
  std::size_t get_window_bytes() const { return controller_->get_window_bytes(); }
  bool is_pacing() const { return controller_->is_pacing(); }
  /// Returns the earliest departure time that the congestion controller allows.
  TimePoint get_departure_time() const { return departure_time_; }
  Duration get_probe_timeout() const { return rtt_.get_probe_timeout() + probe_margin_; }
  const RttEstimator& get_rtt() const { return rtt_; }

 private:
  struct SentPacket {
    TimePoint send_time;
    /// Set once the server has acked this packet or a later one.
    TimePoint loss_time;
    std::uint64_t suffix;
    std::uint32_t cost_bytes;
    TrafficClass traffic_class;
    bool is_received;
    PacketShape shape{};
  };

  SentPacket& get_packet(std::uint64_t packet_number) const {
    return packets_[packet_number - first_packet_number_];
  }
  void record_rtt_sample(const SentPacket& packet, Duration endpoint_delay, TimePoint arrival_time);
  bool is_long() const { return rtt_.get_base_rtt() >= DelayTailEstimator::kMinBaseRtt; }
  /// `ack` names a new packet.
  void update_delay_tail(const AckHeader& ack, TimePoint arrival_time);
  Duration compute_first_probe_timeout() const;
  void retire_packet(double lost_fraction);
  Duration add_jitter(Duration duration);

  Statistics& statistics_;
  DelayTailEstimator& delay_tail_;
  std::unique_ptr<CongestionController> controller_;
  bool has_fixed_timer_;
  bool is_window_limited_ = false;
  bool has_overflow_ = false;
  int client_count_ = 1;
  int sender_count_ = 1;
  RttEstimator rtt_;
  std::minstd_rand jitter_source_;

  RingQueue<SentPacket> packets_;
  std::uint64_t first_packet_number_ = 1;
  std::uint64_t last_awaited_packet_number_ = 0;
  std::uint64_t first_probe_number_ = 0;
  std::uint64_t largest_acked_ = 0;
  std::uint64_t ack_mask_ = 1;
  std::array<std::size_t, 2> in_flight_bytes_{};
  std::size_t unsampled_bytes_ = 0;
  std::size_t shared_bulk_bytes_ = 0;

  Duration reorder_window_{};
  /// Grows with the number of clients of the server, whose probes after a short stall would prolong it.
  Duration probe_margin_{};
  Duration max_probe_delay_;
  TimePoint last_ack_time_;
  TimePoint acked_send_time_;
  TimePoint departure_time_;
  TimePoint probe_time_ = TimePoint::max();
  std::uint32_t probe_count_ = 0;
  Duration silence_duration_{};
};

}  // namespace crpc::detail
