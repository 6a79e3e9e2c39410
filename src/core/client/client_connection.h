#pragma once

#include <boost/intrusive/set.hpp>
#include <optional>

#include "core/client/connection_route.h"
#include "core/connection/resumption_source.h"

namespace crpc::detail {

struct BulkTag;
struct DeadlineTag;
using DeadlineHook =
    boost::intrusive::set_base_hook<boost::intrusive::tag<DeadlineTag>,
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
using TimerHook = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// The state machine of one outgoing connection. Its parts do the work: Handshake opens it, ConnectionLink
/// carries its datagrams, Liveness judges its server, and ConnectionRoute chooses its path.
class ClientConnection : public TimerHook, public DeadlineHook, public ListHook<BulkTag> {
 public:
  /// A connection only moves down this list.
  enum class State : std::uint8_t {
    kConnecting,
    /// It was opened with HelloPurpose::kInspect, and has had no ack without the retire flag. A drain does
    /// not wait for such a connection, so it carries one inspection call and no other.
    kInspecting,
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
  const Route& get_route() const { return route_.get_route(); }
  Handshake& get_handshake() { return handshake_; }
  /// These three return null until the server has sent WELCOME.
  const ConnectionLink* find_link() const { return link_ ? &*link_ : nullptr; }
  const Channel* get_channel() const { return link_ ? &link_->channel : nullptr; }
  CallExchange* find_exchange() { return link_ ? &link_->exchange : nullptr; }
  /// See ConnectionRoute::find_probe.
  RouteProbe* find_probe(const ProbeNonce& nonce) { return route_.find_probe(nonce); }

  bool is_awaiting_answer() const { return state_ == State::kConnecting; }
  bool takes_new_calls() const { return state_ == State::kEstablished || state_ == State::kInspecting; }
  /// True if it is in Peer::parallel_connections.
  bool is_parallel() const { return state_ <= State::kEstablished && peer_.connection != this; }
  bool is_server_answering() const { return link_ && !link_->recovery.is_silent(); }
  /// True if calls may be transmitted. Requires a link.
  bool is_validated(TimePoint now) const {
    return link_->keys.allows_calls() && liveness_.has_recent_ack(now);
  }
  std::size_t get_call_count() const { return link_ ? link_->exchange.get_call_count() : 0; }
  bool can_take_call() const {
    return takes_new_calls() && link_->exchange.has_room() && is_server_answering();
  }
  bool has_queued_calls() const { return takes_new_calls() && !peer_.ready_sessions.empty(); }
  /// False if the server is silent, or if no call has a slot or could take one.
  bool has_sendable_calls() const {
    return is_server_answering() && (has_queued_calls() || link_->exchange.get_unsent_count() > 0);
  }

  // Each of these takes a datagram whose tag is valid, except handle_data, which verifies it.
  /// The server has passed Handshake::verify_answer and the peer's ServerVerifier.
  void handle_welcome(const ReceivedWelcome& received);
  /// As handle_welcome, for the answer to a repeated HELLO.
  void handle_repeated_welcome() {
    if (link_) liveness_.record_repeated_welcome();
  }
  void handle_notice(const Notice& notice, Duration retry_delay, const Address& source, TimePoint now);
  void handle_reset(const Reset& reset, const Address& source, TimePoint now);
  void handle_data(const DataHeader& header, ByteView datagram, const Address& source, TimePoint arrival_time,
                   Duration queue_delay, TimePoint now);
  /// See ConnectionLink::settle_datagrams.
  void settle_datagrams() {
    if (link_ && state_ != State::kClosed) link_->settle_datagrams();
  }

  /// Writes a small call straight into the open block. Returns null if the call must wait in its session's
  /// queue. `may_overtake` says whether it may pass the queued calls of the peer.
  template <class Predicate>
  [[gnu::always_inline]] const Call* try_submit_call(const NewCall& call, Predicate may_overtake) {
    const ClientSession& session = call.session;
    const Submission& submission = call.submission;
    if (state_ != State::kEstablished || session.usage.slot_count >= session.slot_limit ||
        (!peer_.ready_sessions.empty() && !may_overtake()) || peer_.health.is_down() ||
        !link_->exchange.has_room() ||
        !link_->exchange.is_small_call(session, submission.method, submission.request.size(),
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
    prefetch_for_write(this, static_cast<std::size_t>(reinterpret_cast<const std::byte*>(&handshake_) -
                                                      reinterpret_cast<const std::byte*>(this)));
    if (!link_) return;
    context_.protector.prefetch_keys(link_->channel.keys);
    link_->exchange.prefetch_oldest_calls();
    prefetch_for_write(&link_->exchange.get_delays().get_statistics(), sizeof(PeerStatistics));
    link_->recovery.prefetch_state();
  }
  void prefetch_open_block(std::size_t request_bytes) const {
    if (state_ == State::kEstablished) link_->exchange.prefetch_open_block(request_bytes);
  }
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
  /// Runs the timers that are due and sends at most one batch of small frames. If a timer runs a callback,
  /// which may change the keys or cancel calls, the batch waits for the next poll.
  void poll_transmit(TimePoint receive_horizon, TimePoint now);
  /// Returns when poll_transmit next has work.
  TimePoint get_next_timeout(TimePoint now) const;
  /// Describes the first transfer that can move now.
  TransferSet::Demand get_bulk_demand(TimePoint now) const;
  void send_bulk_batch(std::size_t max_pull_bytes, TimePoint now);
  /// Returns the part of the receive buffer that the pulled response bytes need.
  std::size_t compute_pull_charge() const;

  /// See CallExchange.
  void abandon_calls(const CallExchange::CallSelector& select_call, TimePoint now) {
    if (link_) link_->exchange.abandon_calls(select_call, now);
  }
  /// Returns the error of a call whose deadline has passed.
  CallError record_timeout(const Call& call) {
    context_.answer_delays.record_call_timeout(get_route().address, call.deadline);
    if (link_) return link_->record_timeout(call);
    peer_.health.record_demand(call.deadline);
    liveness_.record_call_timeout(call.deadline - call.submit_time);
    return handshake_.explain_timeout(call.get_timeout_us());
  }

  /// See KeyProver::handle_key_change.
  void handle_key_change(TimePoint idle_offer_time, TimePoint now);
  /// The server of the handshake is another service. If `fails_calls`, the queued calls get that error.
  void handle_wrong_service(bool fails_calls, TimePoint now);
  /// Retires the connection if its peer has changed to another route.
  void follow_route_change() {
    if (route_.detect_change()) start_retirement();
  }
  /// Leaves new calls to another connection, and closes once the current ones are resolved.
  void start_retirement();
  /// Fails the transmitted calls and returns the others to their queues.
  void abort_connection(const CallError& error, TimePoint now);
  /// Sends CLOSE and aborts the connection.
  void close_immediately(const CallError& error, bool is_final, TimePoint now);

  // ConnectionScheduler maintains these.
  TimePoint wake_time = TimePoint::max();
  /// Not after get_min_deadline.
  TimePoint indexed_deadline = TimePoint::max();
  bool is_in_backlog_set = false;
  std::size_t accounted_pull_bytes = 0;

 private:
  void set_state(State state);
  void select_peer_statistics();
  void run_handshake(TimePoint receive_horizon, TimePoint now);
  void run_parallel_handshake(TimePoint receive_horizon, TimePoint now);

  // These require a link.
  bool can_admit_queued_call(TimePoint now) const;
  void admit_queued_calls(TimePoint now);
  /// Returns when a packet without calls is due: a key offer, or one that keeps the connection valid.
  TimePoint get_keepalive_time(TimePoint now) const;
  void handle_retirement_notice(TimePoint now);
  void report_route_progress();
  /// True if a call waits for its first transmission on this connection.
  bool has_waiting_call() const;
  /// True if calls wait for this connection, which has timed out, and its server answers route probes or has
  /// not yet been sent one.
  bool is_stuck_verdict_pending() const;
  void handle_probe_timeout(TimePoint now);
  /// Moves a silent connection to another route to its server, or leaves new calls to another connection.
  void handle_silence(TimePoint now);
  /// The connection has been silent for failure_timeout. Marks the peer as down if no other route answers
  /// within `min_search_duration` either. Call it before the failure is reported to the route search.
  void detect_down_server(Duration min_search_duration, TimePoint now);
  /// Ends the attempts that their retrying sessions may repeat, if another server answers.
  void end_repeatable_calls(TimePoint now);
  void give_up_hung_calls(TimePoint now);

  std::uint64_t id_;
  CoreContext& context_;
  CallQueues& queues_;
  Peer& peer_;
  State state_ = State::kConnecting;
  /// The latest datagram showed it, and give_up_hung_calls has not run since.
  bool has_hung_call_ = false;
  /// The peer's resolver may ask for their outcomes after the connection has closed.
  bool has_given_up_calls_ = false;
  std::optional<ConnectionLink> link_;
  /// After the latest admit_queued_calls.
  std::size_t previous_call_count_ = 0;
  std::size_t previous_queued_count_ = 0;
  Liveness liveness_{context_, peer_.is_standby};
  ConnectionRoute route_{context_, peer_};
  Handshake handshake_;
  /// Null unless other connections can resume from this one.
  std::unique_ptr<ResumptionSource> resumption_source_;
};

}  // namespace crpc::detail
