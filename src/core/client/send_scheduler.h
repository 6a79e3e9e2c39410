#pragma once

#include "core/client/call_exchange.h"
#include "core/path/mtu_discovery.h"

namespace crpc::detail {

/// Decides what one connection sends next, and when. Small frames leave when their batch is due, and byte
/// ranges fill the time between. Each needs room in the window of its own flow, and waits for that flow's
/// pacer.
///
/// `is_validated` is false while the server may have forgotten the connection. No new call leaves then.
class SendScheduler {
 public:
  /// All of them outlive the scheduler.
  SendScheduler(CoreContext& context, const Peer& peer, Channel& channel, CallExchange& exchange,
                FlowPair& flows, LossRecovery& recovery, MtuDiscovery& mtu)
      : context_(context),
        peer_(peer),
        channel_(channel),
        exchange_(exchange),
        flows_(flows),
        recovery_(recovery),
        mtu_(mtu) {}

  void handle_ack(const AckHeader& ack, TimePoint arrival_time, Duration hold_duration);
  /// A new ack of a packet that left at `send_time` is handled at `now`.
  void record_burst_lag(TimePoint send_time, Duration network_rtt, Duration hold_duration, TimePoint now);
  /// The server's packet `packet_number` has arrived, after `highest_packet_number`.
  void record_reply(std::uint64_t packet_number, std::uint64_t highest_packet_number);
  /// Follows loss detection. Shortens the ack gap if the next small call has spent half of its timeout.
  void expedite_late_call();
  /// Tells the flows that they have no calls, if that is so. Call it after the frames of an ack.
  void detect_idle_flows();

  /// True if waiting longer could add little to the unsent calls.
  static bool is_batch_full(const CallExchange& exchange, const Peer& peer) {
    return exchange.get_requests().get_unsent_bytes() >= kFullBatchBytes ||
           exchange.get_call_count() >= peer.total_slot_count || !exchange.has_room();
  }
  /// Returns when the next batch of small frames leaves, or TimePoint::max() if it awaits a call or an ack.
  TimePoint compute_small_batch_time(bool is_validated) const;
  /// Sends that batch if it is due. Returns whether it was.
  bool send_due_small_batch(bool is_validated, TimePoint now);

  /// Returns when send_copies is due.
  TimePoint get_copy_time() const { return burst_.copy_time; }
  /// Sends the unanswered requests of the latest burst a second time.
  void send_copies(TimePoint now);

  /// Returns the earliest time of the next bulk batch.
  TimePoint get_bulk_time() const;
  /// Describes the first transfer that can move now. Requires a validated connection.
  TransferSet::Demand get_bulk_demand(TimePoint now) const;
  void send_bulk_batch(std::size_t max_pull_bytes, TimePoint now);

  /// Begins a single datagram outside the congestion window, for a probe or a control frame.
  PacketBuilder begin_datagram(TimePoint now) { return make_builder(TrafficClass::kSmall, 0, now); }

  /// Returns the batch delay that the server asks for.
  Duration get_batch_delay() const { return batch_delay_; }
  TimePoint get_last_batch_time() const { return last_batch_time_; }

 private:
  /// This connection's part of the endpoint's latest burst.
  struct Burst {
    TimePoint start_time;
    TimePoint last_send_time;
    TimePoint copy_time = TimePoint::max();
    /// When the answers should have arrived. An earlier `copy_time` is that of an early copy.
    TimePoint overdue_time;
    Range copied_sequences;
    /// Of a copy in its original's GSO batch, until an ack has passed it. Otherwise zero.
    std::uint64_t joined_packet_number = 0;
    bool is_in_second_half = false;
  };

  const Pacer& get_small_pacer() const { return flows_.get_pacer(TrafficClass::kSmall); }
  TimePoint get_batch_end_time() const;
  /// Returns when the CallBackoff lets the unsent calls leave. Requires one.
  TimePoint get_backoff_end_time() const;
  /// Returns the interval that transfers leave per full GSO batch.
  Duration get_bulk_interval(TimePoint now) const;
  /// Returns how long the unsent calls have waited only for the client's thread. Requires one.
  Duration compute_lateness(TimePoint due_time, TimePoint now) const;
  void update_client_batch_delay(Duration lateness, TimePoint now);
  /// Returns the bytes that a small batch may take, which leaves `lateness` after it was due.
  std::size_t compute_small_window(Duration lateness) const;
  /// True if the unsent calls should leave without waiting for the batch delay.
  bool is_batch_complete() const;
  std::size_t compute_batch_call_limit() const;
  void send_small_batch(bool is_validated, Duration lateness, TimePoint now);
  /// `builder` has `call_count` new calls. Decides whether and when they are sent again as part of a burst.
  void schedule_copies(PacketBuilder& builder, std::size_t call_count);
  /// Returns the delay of early copies for a batch with `call_count` of the burst's `burst_count` calls, or
  /// Duration::max() if it gets none.
  Duration compute_early_copy_delay(std::size_t call_count, std::size_t burst_count) const;
  /// `ack` has passed Burst::joined_packet_number.
  void settle_joined_copy(const AckHeader& ack);
  /// False if the link, the server or the client's thread is known to be busy.
  bool has_spare_capacity() const;
  PacketBuilder begin_batch(TrafficClass traffic_class, std::size_t window_bytes, TimePoint now);
  /// As begin_batch, but sends no MTU probe first.
  PacketBuilder make_builder(TrafficClass traffic_class, std::size_t window_bytes, TimePoint now);

  CoreContext& context_;
  const Peer& peer_;
  Channel& channel_;
  CallExchange& exchange_;
  FlowPair& flows_;
  LossRecovery& recovery_;
  MtuDiscovery& mtu_;

  TimePoint last_batch_time_;
  TimePoint ack_arrival_time_;
  /// What the server asks for, and what the client's own load calls for. The longer one applies.
  Duration batch_delay_{};
  Duration client_batch_delay_{};
  /// Consecutive small batches of the current batch that left ready calls queued.
  std::uint32_t truncated_batch_count_ = 0;
  /// Positive while recent batches collected separate calls.
  int collection_score_ = 0;
  /// A busy server or client thread lets no bulk batch leave before this time.
  TimePoint next_bulk_time_;
  /// The bulk interval that gives the rate of the latest GRANT, which lasts a sixteenth of the timeout.
  Duration granted_interval_{};
  TimePoint grant_end_time_;
  Burst burst_;
};

}  // namespace crpc::detail
