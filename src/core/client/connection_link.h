#pragma once

#include "core/client/send_scheduler.h"
#include "core/connection/client_handshake.h"
#include "core/connection/key_prover.h"
#include "core/connection/liveness.h"

namespace crpc::detail {

/// The data path of an outgoing connection from its WELCOME on: it passes each datagram to the parts that it
/// concerns, and sends the datagrams that are outside the congestion window. ClientConnection decides when.
class ConnectionLink {
 public:
  /// What a datagram of the server means for the connection as a whole.
  struct Reply {
    /// Without the time for which the server held calls.
    std::optional<Duration> ack_delay;
    bool is_closed = false;
    bool has_retire_flag = false;
    /// The server has proven none of the client's keys.
    bool lacks_common_key = false;
    /// A parallel connection would raise the throughput.
    bool is_saturated = false;
  };

  /// The references outlive the link.
  ConnectionLink(CoreContext& context, CallQueues& queues, const Peer& peer, Liveness& liveness,
                 const Channel& opened_channel, const Welcome& welcome, Duration initial_rtt);
  ConnectionLink(const ConnectionLink&) = delete;
  ConnectionLink& operator=(const ConnectionLink&) = delete;
  ~ConnectionLink() { context_.protector.erase_keys(channel.keys); }

  /// Returns nothing if `datagram` is forged, repeated or malformed.
  std::optional<Reply> handle_datagram(const DataHeader& header, ByteView datagram, TimePoint arrival_time,
                                       Duration queue_delay, TimePoint now);
  /// Applies what several datagrams of a reply can share: the watermark and the verdicts on packets. Call it
  /// after the last handle_datagram of a poll.
  void settle_datagrams();
  /// Answers a path challenge, and runs the timers of lost packets and of calls.
  void run_timers(TimePoint receive_horizon, TimePoint now);
  /// Returns when run_timers, a probe or a batch is next due. `is_validated` tells that calls may leave.
  TimePoint get_next_timeout(bool is_validated, TimePoint now) const;
  bool has_path_challenge() const { return challenge_token_.has_value(); }
  /// True if only enough sequences and packet numbers are left to finish the current calls.
  bool is_exhausted() const;

  /// Sends one datagram with copies of the oldest unanswered frames, or an empty one.
  void send_probe(bool copies_frames, TimePoint now);
  /// See CloseFrame::kFinalFlag.
  void send_close(bool is_final, TimePoint now);

  /// Gives `call`, the next of `session`, a slot, or fails it if it cannot succeed on this connection.
  void admit_queued_call(ClientSession& session, DetachedCall& call, TimePoint now);
  /// Returns the error of a call whose deadline has passed.
  CallError record_timeout(const Call& call);

  Channel channel;
  CallExchange exchange;
  FlowPair flows;
  LossRecovery recovery;
  MtuDiscovery mtu;
  SendScheduler scheduler;
  KeyProver keys;

  // The server has stated these.
  const std::uint64_t incarnation;
  const std::uint16_t thread_count;
  /// Per session.
  const std::uint16_t max_slots;
  const std::uint16_t max_credits;
  /// The server does not listen on the dialled address, as behind NAT. Only the source address of its
  /// datagrams then shows that the dialled address leads to it.
  const bool is_translated;

 private:
  /// Applies the header of a valid datagram, and starts its delay measurement.
  void handle_ack(const AckHeader& ack, std::uint64_t packet_number, Duration hold_duration,
                  TimePoint arrival_time, Duration queue_delay, TimePoint now);
  void handle_path_frames(ByteView frames);
  void detect_losses(TimePoint receive_horizon);
  /// The datagram repeats a pending key offer, without which the server would drop it.
  PacketBuilder begin_control_datagram(TimePoint now);

  CoreContext& context_;
  CallQueues& queues_;
  Liveness& liveness_;
  /// Of the ClientConnection.
  std::uint64_t connection_id_;
  /// Of the latest datagram, until settle_datagrams.
  std::optional<TimePoint> unsettled_arrival_time_;
  /// The ReplySummary::commit_duration of the latest RTT sample.
  Duration commit_duration_{};
  /// Of a PATH_CHALLENGE that is not answered yet.
  std::optional<std::uint64_t> challenge_token_;
};

}  // namespace crpc::detail
