#pragma once

#include <boost/intrusive/set.hpp>
#include <optional>

#include "core/client/send_scheduler.h"
#include "core/client/silent_peer_entry.h"
#include "core/connection/client_handshake.h"
#include "core/connection/key_prover.h"
#include "core/path/port_comparison.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

struct BulkTag;
struct DeadlineTag;
using DeadlineHook =
    boost::intrusive::set_base_hook<boost::intrusive::tag<DeadlineTag>,
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
using TimerHook = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// The lifetime of one outgoing connection: its handshake, its probes and its end.
/// client_connection_route.cc has the handshake's timer and the changes of route, and
/// client_connection_parallel.cc what concerns a peer's parallel connections.
class ClientConnection : public TimerHook, public DeadlineHook, public ListHook<BulkTag> {
 public:
  enum class State : std::uint8_t {
    kConnecting,
    kEstablished,
    kRetiring,  ///< Finishes its calls and takes no new ones.
    kClosing,   ///< Repeats CLOSE.
    kClosed,    ///< Holds no call, and can be destroyed.
  };

  /// Becomes the peer's connection for new calls, or a parallel connection if it has one.
  ClientConnection(std::uint64_t id, CoreContext& context, CallQueues& queues, Peer& peer);
  ~ClientConnection();

  std::uint64_t get_id() const { return id_; }
  State get_state() const { return state_; }
  Peer& get_peer() const { return peer_; }
  /// Returns null until the connection is established.
  const Channel* get_channel() const { return link_ ? &link_->channel : nullptr; }
  CallExchange* find_exchange() { return link_ ? &link_->exchange : nullptr; }

  bool is_parallel() const { return is_parallel_; }
  /// Returns the connection of `peer` that has room and the fewest calls, or else Peer::connection.
  static ClientConnection* find_least_loaded(const Peer& peer);
  /// Returns whether the peer is to open a parallel connection now.
  bool take_parallel_request() {
    return std::exchange(requests_parallel_connection_, false) && state_ == State::kEstablished;
  }
  /// Closes this connecting parallel connection unless the server of `incarnation` is that of
  /// Peer::connection.
  bool verify_parallel_server(std::uint64_t incarnation);

  /// See KeyProver::handle_key_change.
  void handle_key_change(TimePoint idle_offer_time, TimePoint now);
  /// True while the server cannot have expired the connection.
  bool has_recent_ack(TimePoint now) const;

  Handshake& get_handshake() { return handshake_; }
  bool is_awaiting_answer() const { return state_ == State::kConnecting; }
  /// The server of the handshake is another service. If `fails_calls`, the queued calls get that error.
  void handle_wrong_service(bool fails_calls, TimePoint now);
  /// Retires the connection if its peer has changed to another route.
  void follow_route_change();
  /// Returns the probe with `nonce` that this connection sent for itself and not for its peer, or null.
  RouteProbe* find_probe(const ProbeNonce& nonce);

  // Each of these takes a datagram whose tag is valid, except handle_data, which verifies it.
  /// The server has passed Handshake::verify_answer and the peer's ServerVerifier.
  void handle_welcome(const ReceivedWelcome& received);
  void handle_notice(const Notice& notice, const Address& source, TimePoint now);
  void handle_reset(const Reset& reset, const Address& source, TimePoint now);
  void handle_data(const DataHeader& header, ByteView datagram, const Address& source, TimePoint arrival_time,
                   Duration queue_delay, TimePoint now);

  /// Writes a small call straight into the open block. Returns null if the call must wait in its session's
  /// queue.
  [[gnu::always_inline]] const Call* try_submit_call(const NewCall& call) {
    const ClientSession& session = call.session;
    const Submission& submission = call.submission;
    if (state_ != State::kEstablished || awaits_inspection_ ||
        session.used_slot_count >= session.slot_limit || !peer_.ready_sessions.empty() ||
        !link_->exchange.has_room() ||
        !link_->exchange.is_small_call(submission.method, submission.request.size(),
                                       call.options.metadata.get_bytes().size()) ||
        (session.is_pinned && session.pinned_incarnation != link_->incarnation)) [[unlikely]] {
      return nullptr;
    }
    return &link_->exchange.admit_new_call(call);
  }
  /// These start to load what try_submit_call reads and then what it writes.
  void prefetch_submission_state() const {
    prefetch_for_read(this, static_cast<std::size_t>(reinterpret_cast<const std::byte*>(&link_) -
                                                     reinterpret_cast<const std::byte*>(this)));
    if (state_ != State::kEstablished) return;
    prefetch_for_read(&link_->channel.max_plaintext_bytes, 1);
    link_->exchange.prefetch_submission_state();
  }
  /// Starts to load what the datagrams of a batch will need, so that the cache misses overlap.
  void prefetch_receive_state() {
    prefetch_for_write(this, sizeof(*this) - sizeof(handshake_));
    if (!link_) return;
    context_.protector.prefetch_keys(link_->channel.keys);
    link_->exchange.prefetch_oldest_calls();
    prefetch_for_write(&link_->exchange.get_delays().get_statistics(), sizeof(PeerStatistics));
    link_->recovery.prefetch_state();
  }
  void prefetch_open_block(std::size_t request_bytes) const {
    if (state_ == State::kEstablished) link_->exchange.prefetch_open_block(request_bytes);
  }
  /// False if the server is silent, or if no call has a slot or could take one.
  bool has_sendable_calls() const {
    return link_ && !is_silent() && (has_queued_calls() || link_->exchange.get_unsent_count() > 0);
  }
  bool is_server_answering() const { return link_ && !is_silent(); }
  bool is_key_rejected() const { return key_rejection_lifetime_ > 0 && is_silent(); }
  bool has_queued_calls() const { return state_ == State::kEstablished && !peer_.ready_sessions.empty(); }
  /// True if submitting `call` may have made get_next_timeout earlier than `wake_time`, or
  /// get_min_deadline earlier than `indexed_deadline`.
  bool needs_scheduling(const Call& call) const {
    if (call.deadline < indexed_deadline) return true;
    return wake_time > call.submit_time &&
           (link_->exchange.get_unsent_count() == 1 || call.deadline < wake_time ||
            call.priority == Priority::kHigh || SendScheduler::is_batch_full(link_->exchange, peer_));
  }

  /// Returns a time that is not after the deadline of any call that holds a slot.
  TimePoint get_min_deadline() const { return link_ ? link_->exchange.get_min_deadline() : TimePoint::max(); }
  /// Completes the calls whose deadline has passed. Returns false if there can be none. Call it before
  /// poll_transmit.
  bool expire_calls(TimePoint now);
  /// Runs the timers that are due and sends at most one batch of small frames.
  void poll_transmit(TimePoint receive_horizon, TimePoint now);
  /// Returns when poll_transmit next has work.
  TimePoint get_next_timeout(TimePoint now) const;
  /// Describes the first transfer that can move now.
  TransferSet::Demand get_bulk_demand(TimePoint now) const;
  void send_bulk_batch(std::size_t max_pull_bytes, TimePoint now);
  /// Returns the response bytes that were pulled and are expected to arrive.
  std::size_t get_pulled_bytes() const;
  /// Requires an established connection.
  Duration get_smoothed_rtt() const { return link_->recovery.get_rtt().get_smoothed_rtt(); }

  /// See CallExchange.
  void abandon_calls(const CallExchange::CallSelector& select_call, TimePoint now) {
    if (link_) link_->exchange.abandon_calls(select_call, now);
  }
  /// Returns the error of a call whose deadline has passed.
  CallError record_timeout(const Call& call);
  /// A session of the peer has begun to wait for a slot. Returns true if the connection must be scheduled
  /// again, because it may have to end for that.
  bool request_preemption();
  /// Leaves new calls to another connection, and closes once the current ones are resolved.
  void start_retirement();
  /// Fails the transmitted calls and returns the others to their queues.
  void abort_connection(const CallError& error, TimePoint now);
  /// Sends CLOSE and aborts the connection.
  void close_immediately(const CallError& error, TimePoint now);

  ConnectionInfo describe_connection(TimePoint now) const;

  // ConnectionScheduler maintains these.
  TimePoint wake_time = TimePoint::max();
  /// Not after get_min_deadline.
  TimePoint indexed_deadline = TimePoint::max();
  bool is_in_backlog_set = false;
  bool has_slow_pulls = false;
  std::size_t accounted_pull_bytes = 0;

 private:
  /// The parts that exist once the server has answered with WELCOME.
  struct Link {
    Link(CoreContext& context, CallQueues& queues, const Peer& peer, const Channel& opened_channel,
         const Welcome& welcome, Duration initial_rtt);

    Channel channel;
    CallExchange exchange;
    FlowPair flows;
    LossRecovery recovery;
    MtuDiscovery mtu;
    SendScheduler scheduler;
    KeyProver keys;
    /// Of a PATH_CHALLENGE that is not answered yet.
    std::optional<std::uint64_t> challenge_token;
    std::uint64_t incarnation;
    /// Of the server.
    std::uint16_t thread_count;
    /// The server's limits per session.
    std::uint16_t max_slots;
    std::uint16_t max_credits;
    /// The server does not listen on the dialled address, as behind NAT. Only the source address of its
    /// datagrams then shows that the dialled address leads to it.
    bool is_translated;
    /// Half of the server's idle timeout.
    Duration validity_period;
  };

  /// From `start_time` on, the connection ends with `error` once a session needs what its calls hold.
  struct Preemption {
    TimePoint start_time;
    CallError error;
    /// Otherwise the server is silent, and every call counts.
    bool is_for_hung_calls;
    /// Otherwise only a wait for credits ends the connection.
    bool is_for_slots = true;
    /// When check_preemption is due, or TimePoint::max().
    TimePoint check_time = start_time;
  };

  /// True if calls may be transmitted.
  bool is_validated(TimePoint now) const { return link_->keys.allows_calls() && has_recent_ack(now); }
  /// Returns when a connection that has calls, but no packet in flight, sends a probe.
  TimePoint get_keepalive_time() const;
  bool is_silent() const { return link_->recovery.is_silent(); }
  /// Returns the minimum time from a probe or HELLO to the next.
  Duration compute_min_backoff(Duration silence_duration, TimePoint now) const;
  std::size_t get_call_count() const { return link_ ? link_->exchange.get_call_count() : 0; }
  bool can_admit_queued_call(TimePoint now) const;
  void admit_queued_calls(TimePoint now);
  /// An ack has named a later packet. That waited `answer_delay` in the server, if known, and the ack
  /// `queue_delay` here.
  void record_new_ack(std::optional<Duration> answer_delay, TimePoint arrival_time, Duration queue_delay,
                      TimePoint now);
  void handle_retirement_notice(TimePoint now);
  void detect_losses(TimePoint receive_horizon);
  /// Sends one datagram outside the window, with copies of the oldest unanswered frames or empty.
  void send_probe(bool copies_frames, TimePoint now);
  void send_close(TimePoint now);
  bool needs_validation(TimePoint now) const;
  /// Starts a datagram outside the window. It repeats a pending key offer, without which the server would
  /// drop it.
  PacketBuilder begin_control_datagram(TimePoint now);
  TimePoint get_key_offer_time() const {
    return link_->keys.get_offer_time(has_queued_calls() || get_call_count() > 0);
  }
  bool is_searching_other_address() const;
  void run_handshake(TimePoint receive_horizon, TimePoint now);
  /// Reports a timeout or a refusal to the peer's RouteSelector. Returns whether that now prefers another
  /// route.
  bool report_route_failure(bool is_definite, TimePoint now);
  /// As report_route_failure, after the selector has had its turn. It counts and logs a change.
  bool detect_route_change();
  void report_route_progress();
  /// Moves a silent connection to another route to its server, or leaves new calls to another connection.
  void handle_silence(TimePoint now);
  /// Moves the connection if another source port is less lossy.
  void compare_source_ports(TimePoint now);
  /// True if the server has acked a packet that another connection of the peer sent since `min_send_time`.
  bool has_progress_on_other_connection(TimePoint min_send_time) const;
  /// Tries other source ports to the server of a connection that its peer has left.
  void search_own_server(TimePoint now);
  void move_to_route(const Route& route, TimePoint now);
  void handle_path_frames(ByteView frames);
  void send_path_response(TimePoint now);
  void give_up_hung_calls(TimePoint now);
  /// Requires `preemption_`.
  void check_preemption(TimePoint now);
  void handle_probe_timeout(TimePoint now);
  void record_saturation(TimePoint now);
  bool can_take_call() const {
    return state_ == State::kEstablished && link_->exchange.has_room() && !is_silent();
  }
  /// True if the next queued call is for this connection and not for another of its peer.
  bool is_due_for_queued_call() const;
  /// True if Peer::connection has ended, or leads elsewhere than this parallel connection.
  bool is_orphaned() const;
  /// Returns when check_parallel_retirement has work.
  TimePoint get_parallel_check_time() const;
  void check_parallel_retirement(TimePoint now);
  void run_parallel_handshake(TimePoint receive_horizon, TimePoint now);
  void set_state(State state);
  void select_peer_statistics();
  void apply_server_limits();
  Bottleneck find_bottleneck(TimePoint now) const;

  std::uint64_t id_;
  CoreContext& context_;
  CallQueues& queues_;
  Peer& peer_;
  SilentPeerEntry silent_peer_entry_{context_.silent_peer_count};
  State state_ = State::kConnecting;
  /// It is in Peer::parallel_connections.
  bool is_parallel_ = peer_.connection != nullptr;
  bool requests_parallel_connection_ = false;
  /// The connection was opened with HelloPurpose::kInspect, and has had no ack without the retire flag. A
  /// drain does not wait for such a connection, so it carries one inspection call and no other.
  bool awaits_inspection_ = false;
  bool has_hung_call_ = false;
  /// An empty packet answers a retirement notice while an earlier packet is in flight.
  bool is_notice_answer_due_ = false;
  std::uint8_t notice_answer_count_ = 0;
  bool is_comparing_ports_ = false;
  /// The handshake has outlasted its calls, for a route search.
  bool is_search_only_ = false;
  /// Consecutive probe timeouts although the server answers route probes.
  std::uint8_t stuck_probe_count_ = 0;
  /// The peer had parallel connections when this one retired for its stuck thread.
  bool had_parallel_connections_ = false;
  /// The server has rejected the key after the handshake. That expires after this many further probes.
  std::uint8_t key_rejection_lifetime_ = 0;
  /// Set from a valid RESET until the server sends data again.
  const CallError* reset_error_ = nullptr;
  std::optional<Link> link_;
  Handshake handshake_;
  Address welcome_source_;
  /// Only a retiring connection has one.
  std::optional<Preemption> preemption_;
  TimePoint preemption_check_time_;
  /// When `stuck_probe_count_` last reached RouteSearch::kAttemptCount.
  TimePoint stuck_time_;
  std::unique_ptr<RouteSearch> own_search_;
  std::unique_ptr<PortComparison> port_comparison_;
};

}  // namespace crpc::detail
