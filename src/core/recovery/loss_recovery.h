#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/congestion/flow_pair.h"
#include "core/recovery/gap_tracker.h"
#include "core/recovery/rtt_estimator.h"
#include "crpc/statistics.h"
#include "util/ring_queue.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// What the sender of a packet knows about its effect. A packet can be acknowledged and its answers lost.
struct PacketVerdict {
  bool is_settled = false;
  double lost_fraction = 0;
  /// Its loss is no sign of congestion.
  bool is_mtu_probe = false;
};

/// The properties of a packet for which a path may drop it every time.
struct PacketShape {
  /// Without padding.
  std::uint16_t plaintext_bytes : 15 = 0;
  bool is_in_gso_batch : 1 = false;
};

/// The packets in flight on one connection: round-trip time, loss detection and the probe timeout (PTO) of
/// RFC 9002. It reports them to the congestion controller. Timers are compared with the receive horizon, the
/// time up to which every arrived datagram has been handled, so a client that falls behind does not mistake
/// that for loss.
class LossRecovery {
 public:
  LossRecovery(Duration initial_rtt, FlowPair& flows, Statistics& statistics)
      : statistics_(statistics), flows_(flows), rtt_(initial_rtt) {}

  /// `cost_bytes` is the larger of the packet's size and the expected size of its answers.
  void record_packet(TrafficClass traffic_class, std::size_t cost_bytes, TimePoint now);
  /// Records get_datagram_suffix of the latest packet.
  void record_suffix(std::uint64_t suffix) { packets_.back().suffix = suffix; }
  void record_shape(PacketShape shape) { packets_.back().shape = shape; }
  /// Requires that the packet is not settled yet.
  PacketShape get_shape(std::uint64_t packet_number) const { return get_packet(packet_number).shape; }
  /// Requires that the packet is not settled yet.
  bool is_acked(std::uint64_t packet_number) const { return get_packet(packet_number).is_received; }
  /// Requires that the packet is not settled yet.
  TimePoint get_send_time(std::uint64_t packet_number) const { return get_packet(packet_number).send_time; }
  /// Returns true if the probe should copy unanswered frames.
  bool record_probe();
  /// The probe timeout has expired. The next one follows after about `backoff`: at least one PTO, and at most
  /// `max_interval`.
  void schedule_probe(TimePoint now, Duration backoff, Duration max_interval);

  /// The probe timeout has expired, but the probe waits until `time`, which counts as silence too.
  void defer_probe(TimePoint time) { silence_duration_ += time - std::exchange(probe_time_, time); }

  void record_handshake_rtt(Duration rtt, TimePoint now) { rtt_.record_handshake_rtt(rtt, now); }

  /// Starts to load what handle_ack needs from outside this object.
  void prefetch_state() const { packets_.prefetch_front(); }
  /// False if `ack` names a packet that was never sent.
  bool is_ack_valid(const AckHeader& ack) const {
    return ack.largest_acked < first_packet_number_ + packets_.size();
  }
  /// `hold_duration` is that of the HoldFrame in the datagram of `ack`.
  void handle_ack(const AckHeader& ack, TimePoint arrival_time, TimePoint now, Duration hold_duration = {});
  /// The server's packet `number` has arrived. `highest_number` is the highest one before it. Precedes the
  /// handle_ack of that packet.
  void record_reply(std::uint64_t number, std::uint64_t highest_number, TimePoint arrival_time);
  /// True if `reset` was caused by a packet of this path that the server has not acked.
  bool is_reset_current(const Reset& reset) const;

  /// Retires packets in order, up to the first whose fate is still open. For each it calls
  /// `settle_packet(packet_number, is_acked, is_overdue)`, which returns a PacketVerdict. An overdue packet
  /// must be settled. At an acked bulk packet it first calls `settle_run(packet_number)`, which returns how
  /// many acked packets from that one on it has settled without loss.
  template <class SettlePacket, class SettleRun>
  void settle_packets(TimePoint receive_horizon, SettlePacket settle_packet, SettleRun settle_run) {
    while (get_loss_time() != TimePoint::max()) {
      const SentPacket& packet = packets_.front();
      const bool is_overdue = receive_horizon >= packet.loss_time;
      if (!packet.is_received && !is_overdue) break;
      if (packet.traffic_class == TrafficClass::kBulk && packet.is_received) {
        if (const std::size_t packet_count = settle_run(first_packet_number_); packet_count > 0) {
          retire_bulk_run(packet_count);
          continue;
        }
      }
      const PacketVerdict verdict = settle_packet(first_packet_number_, packet.is_received, is_overdue);
      if (!verdict.is_settled) break;
      retire_packet(verdict);
    }
    if (pending_sample_) apply_sample();
  }

  TimePoint get_loss_time() const { return packets_.empty() ? TimePoint::max() : packets_.front().loss_time; }
  /// Returns when the latest unsettled packet left, or TimePoint::max() if there is none.
  TimePoint get_last_send_time() const {
    return packets_.empty() ? TimePoint::max() : packets_.back().send_time;
  }
  TimePoint get_probe_time() const { return probe_time_; }
  /// Returns when the current probe timeout began. Neither a further packet nor defer_probe changes it.
  TimePoint get_timer_start_time() const { return timer_start_time_; }
  /// Returns the number of probes since the last ack of a new packet.
  std::uint32_t get_probe_count() const { return probe_count_; }
  /// While this is true, new calls stay queued, where they remain safe to issue again.
  bool is_silent() const {
    return probe_count_ >= kSilentProbeCount && silence_duration_ >= kSilentProbeCount * get_probe_timeout();
  }
  /// Returns the sum of the timeouts of those probes. A pause of the client does not add to it.
  Duration get_silence_duration() const { return silence_duration_; }
  /// Returns when the latest acked packet was sent, or TimePoint{}.
  TimePoint get_acked_send_time() const { return acked_send_time_; }

  /// Returns the class of that packet.
  TrafficClass get_acked_class() const { return acked_class_; }
  /// Returns the latest batch delay that the server has asked of the class.
  Duration get_batch_delay(TrafficClass traffic_class) const {
    return batch_delays_[static_cast<std::size_t>(traffic_class)];
  }

  Duration get_probe_timeout() const { return std::min(rtt_.get_probe_timeout(), max_probe_timeout_); }
  /// Returns the longest interval between probes that the calls' timeouts allow.
  Duration get_max_probe_interval() const;
  /// A call with `timeout` has left or expired. No probe interval, and no pacing gap of its own flow, then
  /// exceeds a quarter of it, so none fails calls after its cause has ended.
  void record_call_timeout(TrafficClass traffic_class, Duration timeout) {
    max_waits_[static_cast<std::size_t>(traffic_class)] = timeout / 4;
  }
  /// The oldest call of the next small batch has waited for `duration` since its submission.
  void record_batch_wait(Duration duration) { batch_wait_ = duration; }
  /// Returns a quarter of the shortest such timeout.
  Duration get_max_wait() const { return std::ranges::min(max_waits_); }
  /// Returns the number of the server's clients, as it last stated it.
  int get_client_count() const { return client_count_; }
  void set_max_probe_timeout(Duration timeout) { max_probe_timeout_ = timeout; }
  /// Returns the sum of both directions' loss rates over about the last thousand packets.
  double get_round_trip_loss_rate() const {
    return request_gaps_.get_loss_rate() + reply_gaps_.get_loss_rate();
  }
  /// Of both directions. See GapTracker::get_missing_count.
  std::int64_t get_missing_count() const {
    return request_gaps_.get_missing_count() + reply_gaps_.get_missing_count();
  }
  /// See GapTracker::get_unsampled_fraction.
  double get_unsampled_fraction() const { return request_gaps_.get_unsampled_fraction(); }
  /// Returns how long a packet may lag behind a later one before it counts as lost.
  Duration get_reorder_window() const { return std::min(reorder_window_, rtt_.get_smoothed_rtt()); }
  const RttEstimator& get_rtt() const { return rtt_; }

 private:
  static constexpr std::uint32_t kSilentProbeCount = 3;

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

  /// The packets of one flow that acks have passed since its latest AckSample.
  struct UnsampledPackets {
    std::size_t byte_count = 0;
    /// Of the latest one, or TimePoint{}.
    TimePoint send_time;
  };

  SentPacket& get_packet(std::uint64_t packet_number) const {
    return packets_[packet_number - first_packet_number_];
  }
  /// Frees the window at once, because the packet may wait behind a missing one for the reordering window.
  void mark_received(SentPacket& packet) {
    if (!std::exchange(packet.is_received, true))
      flows_[packet.traffic_class].get_pacer().release_packet(packet.cost_bytes);
  }
  void record_rtt_sample(const SentPacket& packet, const AckHeader& ack, Duration hold_duration,
                         TimePoint arrival_time, TimePoint now);
  void apply_sample();
  /// Handles an ack that a later one has overtaken, or that names packets which arrived after that one's.
  void handle_late_ack(const AckHeader& ack, TimePoint arrival_time);
  void record_late_request(std::uint64_t packet_number, TimePoint arrival_time);
  /// A packet has arrived `lag` after a later one. Widens the reordering window to cover that.
  void record_reordering(Duration lag);
  /// As get_reorder_window, for the packets of transfers.
  Duration get_bulk_reorder_window() const;
  Duration get_probe_interval() const { return std::min(get_probe_timeout(), get_max_probe_interval()); }
  Duration get_first_probe_interval() const;
  bool has_short_timeout() const;
  void retire_packet(const PacketVerdict& verdict);
  void retire_bulk_run(std::size_t packet_count);
  void record_delivery(const SentPacket& packet, double lost_fraction);

  Statistics& statistics_;
  FlowPair& flows_;
  bool has_loss_since_probe_ = false;
  bool has_had_loss_ = false;
  /// Of the latest record_reply.
  bool is_reply_after_gap_ = false;
  /// By TrafficClass.
  std::array<Duration, 2> batch_delays_{};
  TrafficClass acked_class_ = TrafficClass::kSmall;
  Duration max_probe_timeout_ = Duration::max();
  int client_count_ = 1;
  RttEstimator rtt_;

  RingQueue<SentPacket> packets_;
  std::uint64_t first_packet_number_ = 1;
  std::uint64_t last_awaited_packet_number_ = 0;
  std::uint64_t largest_acked_ = 0;
  std::uint64_t ack_mask_ = 1;
  /// By TrafficClass.
  std::array<UnsampledPackets, 2> unsampled_;
  /// Waits for settle_packets, so that the controller also sees the losses that its ack reveals.
  std::optional<AckSample> pending_sample_;

  GapTracker request_gaps_;
  GapTracker reply_gaps_;
  Duration reorder_window_{};
  /// By TrafficClass.
  std::array<Duration, 2> max_waits_{Duration::max(), Duration::max()};
  Duration batch_wait_{};
  TimePoint acked_send_time_;
  TimePoint timer_start_time_;
  TimePoint probe_time_ = TimePoint::max();
  std::uint32_t probe_count_ = 0;
  Duration silence_duration_{};
};

}  // namespace crpc::detail
