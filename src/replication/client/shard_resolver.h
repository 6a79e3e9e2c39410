#pragma once

#include <map>
#include <memory>
#include <optional>

#include "endpoint/event_loop.h"
#include "replication/client/retained_calls.h"
#include "replication/client/rollback_witness.h"
#include "replication/client/shard_locator.h"

namespace crpc::replication::detail {

using crpc::detail::ClientConnection;

/// Takes the calls of one endpoint to one shard across takeovers. It directs their peer to the primary, opens
/// each connection in the shard's log, and resolves the calls of a connection that has ended.
///
/// The core's notifications and the callbacks of its own calls only record facts. run_step acts on them, from
/// a timer that runs only while the shard has calls.
class ShardResolver final : public crpc::detail::CallResolver,
                            public ShardLocator::Listener,
                            public std::enable_shared_from_this<ShardResolver> {
 public:
  /// Returns the name with which a session reaches the primary of a shard through a resolver.
  static ServerName make_shard_name(const std::shared_ptr<const ShardDirectory>& directory,
                                    std::uint32_t shard_index);

  ShardResolver(crpc::detail::EventLoop& loop, const crpc::detail::ClientSession& session, ServerName name,
                const std::shared_ptr<const ShardDirectory>& directory, std::uint32_t shard_index);
  ~ShardResolver() override { set_connecting(false); }

  bool handle_queue_change(TimePoint now) override;
  void handle_connection_change(ClientConnection& connection, TimePoint now) override;
  bool handle_connect_error(const CallError& error) override;
  std::optional<CallError> explain_queue_timeout() const override;
  bool handle_refusal(std::uint64_t connection_id, const Call& call, const Completion& refusal,
                      bool is_from_handler, TimePoint now) override;
  void take_refused_call(DetachedCall& call, const Completion& refusal, TimePoint now) override;
  void take_unresolved_call(std::uint64_t connection_id, DetachedCall& call) override;
  void abandon_calls(const CallSelector& select_call, TimePoint now) override;
  void fail_calls(const CallError& error, TimePoint now) override;

  void handle_new_primary() override;
  void handle_end_of_wait() override;
  void set_refusal_reason(Status status, std::string reason) override;
  bool is_primary_silent() const override;
  bool is_cut_off() const override;
  bool is_primary_slow() const override;
  bool is_refused() const override { return is_refused_; }
  /// The client does not follow the primary of an earlier epoch. If that commits, the shard was rolled back.
  void handle_serving_location(const ShardLocation& location) override;

 private:
  enum class ConnectionState : std::uint8_t {
    kUnopened,  ///< It takes no call until kOpenConnectionMethod has succeeded.
    kOpen,
    kRefusing,  ///< It is to be retired, and its calls still get their answers.
    kDeposed,   ///< It is to be aborted.
    kEnded,     ///< Its calls are being resolved, and then it is released.
  };

  struct Connection {
    /// Null in kEnded.
    ClientConnection* core = nullptr;
    ConnectionState state = ConnectionState::kUnopened;
    ConnectionProof proof;
    /// Zero unless the log has opened the connection.
    std::uint64_t epoch = 0;
    /// See OpenResponse.
    TailField<std::vector<MethodId>> replicated_methods{};
    std::vector<MethodId> query_methods{};
    /// The next request fetches the response of this call, which did not fit its resolution.
    std::optional<UnresolvedCall> withheld_call{};
    /// Of the next call that opens, resolves or releases it, or TimePoint::max() while one is outstanding.
    TimePoint request_time;
    /// The result of an earlier request does not change `request_time`.
    std::uint64_t request_number = 0;
    TimePoint end_time;
    /// Of its oldest call at the latest tick, or TimePoint::max().
    TimePoint oldest_submit_time = TimePoint::max();
  };

  crpc::detail::ConnectionPool& get_pool() const { return loop_.get_client().get_connections(); }
  bool has_connection(ConnectionState state) const;
  /// True if `predicate` holds for a connection to the primary that has calls or resolutions of this peer.
  template <class Predicate>
  bool has_primary_connection(Predicate predicate) const;
  /// The primary has just answered what left at `send_time`.
  void record_answer(TimePoint send_time);
  /// The primary has answered a step of an opening, which ends a stall without a failure.
  void record_opening_progress(TimePoint now);
  void schedule_step(TimePoint time);
  void start_ticks(TimePoint now);
  void set_tick_time(TimePoint time);
  /// See ShardLocator::add_connecting_listeners.
  void set_connecting(bool is_connecting);
  void run_step();
  void advance_calls(TimePoint now);
  /// Tells the ClusterView when the open connections were last acknowledged.
  void record_contact();
  void run_tick(TimePoint now);
  Duration compute_tick_interval(TimePoint now) const;
  bool detect_stall(TimePoint now);
  /// Requires that calls wait for a resolution or for an open connection.
  bool is_wait_overdue(bool awaits_connection, TimePoint horizon) const;
  /// Starts or ends this listener's stall at the locator.
  void report_stall(TimePoint now);
  /// Returns when a stall without a failure is reported, while the connection is being opened.
  TimePoint compute_connecting_watch_time();
  void follow_new_primary(TimePoint now);
  /// Ends the connections in kRefusing and kDeposed.
  void end_connections(TimePoint now);
  void send_requests(TimePoint now);
  void send_next_request(std::uint64_t id, Connection& connection);
  /// Adds a request to the next datagram of `core`. It goes to no other connection.
  void submit_request(ClientConnection& core, MethodId method, ByteView request, CallCallback callback);
  /// Returns a connection in `state` on which `request` would be a small call and leave now, or null.
  ClientConnection* find_connection(ConnectionState state, ByteView request) const;
  /// True if a new connection is on its way, and has met no error or delay.
  bool is_opening_promptly() const;
  void open_connection(std::uint64_t connection_id, Connection& connection);
  void handle_open_result(std::uint64_t connection_id, Connection& connection, const CallResult& result,
                          const RollbackWitness::ConnectionIds& checked_ids);
  void resolve_calls(std::uint64_t connection_id, Connection& connection);
  void fetch_response(std::uint64_t connection_id, Connection& connection);
  ResolveRequest make_resolve_request(const Connection& connection, std::vector<UnresolvedCall> calls) const;
  void release_connection(std::uint64_t connection_id, Connection& connection);
  /// See RollbackWitness::list_claims.
  std::vector<CommitClaim> list_claims(RollbackWitness::ConnectionIds& connection_ids) const;
  /// Asks the primary how far the connections' commands are committed.
  void confirm_commands();
  Session open_primary_session() { return locator_->open_replica_session(locator_->get_location()->primary); }
  /// Returns a callback that passes the result to `handler` if the resolver still has the connection.
  template <class Handler>
  CallCallback make_callback(std::uint64_t connection_id, Connection& connection, Handler handler);

  /// Starts or continues a stall. Returns the time of the next attempt, which backs off as the stall lasts.
  /// `error_code` is that of the primary's refusal, if there was one.
  TimePoint record_failure(TimePoint now, std::uint32_t error_code = 0);

  crpc::detail::EventLoop& loop_;
  /// It owns this object, and lives while run_step runs.
  crpc::detail::Peer& peer_;
  const ServerName name_;
  const std::uint32_t connection_index_;
  const std::string service_name_;
  RollbackWitness witness_;
  const std::shared_ptr<ShardLocator> locator_;
  ControlBudget::Share tick_share_;
  RetainedCalls retained_calls_;
  /// By ClientConnection::get_id.
  std::map<std::uint64_t, Connection> connections_;

  std::optional<crpc::detail::TimerId> timer_;
  /// TimePoint::max() while the shard has no call.
  TimePoint tick_time_ = TimePoint::max();
  /// Since when calls have been refused or unanswered, or TimePoint::max().
  TimePoint stall_time_ = TimePoint::max();
  /// The peer opens no connection before this time.
  TimePoint connect_time_ = TimePoint::max();
  /// Since when calls have waited for a resolution or for an open connection, or TimePoint::max().
  TimePoint wait_time_ = TimePoint::max();
  /// Of the latest handle_queue_change.
  TimePoint queue_change_time_;
  /// The latest of the connections' LossRecovery::get_acked_send_time.
  TimePoint acked_send_time_;
  /// At the delay of its latest answer, the primary's next one is not overdue before this time.
  TimePoint overdue_time_;
  /// The locator learns of no stall before this time.
  TimePoint watch_time_;
  /// The earliest for the next confirm_commands, and for the next request of handle_serving_location.
  TimePoint confirm_time_;
  TimePoint claim_time_;
  /// The first counts the intervals with unconfirmed successes. The second is its value at the latest request
  /// that has succeeded.
  std::uint32_t confirmation_number_ = 0;
  std::uint32_t confirmed_number_ = 0;
  bool is_connecting_ = false;
  /// The present stall has had a record_failure.
  bool has_failure_ = false;
  /// The latest of those had kNotServingErrorCode.
  bool is_refused_ = false;
  /// Since the latest tick.
  bool has_queue_change_ = false;
  bool has_new_primary_ = false;
  bool is_shut_down_ = false;
  Status refusal_status_ = Status::kUnavailable;
  /// Why the shard takes no calls, or empty.
  std::string refusal_reason_;
};

}  // namespace crpc::replication::detail
