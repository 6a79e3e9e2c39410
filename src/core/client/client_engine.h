#pragma once

#include <functional>
#include <vector>

#include "core/client/address_balancer.h"
#include "core/client/capacity_waiters.h"
#include "core/client/connection_pool.h"

namespace crpc::detail {

/// The client half of an endpoint: what the application asks of its sessions, and deadlines. The members
/// that callbacks can reach only append work, which run_pending_work carries out.
class ClientEngine {
 public:
  ClientEngine(CoreContext& context, std::size_t max_pulled_bytes)
      : context_(context), queues_(context), connections_(context, queues_, max_pulled_bytes) {}

  ConnectionPool& get_connections() { return connections_; }
  CallQueues& get_queues() { return queues_; }

  /// Takes a new session, and keeps it at least until release_session. Throws Error.
  void open_session(const std::shared_ptr<ClientSession>& session, const ServerName& server,
                    const SessionOptions& options);
  void release_session(ClientSession& session) { queues_.release_session(session); }
  void close_session(ClientSession& session);

  CallId submit_call(ClientSession& owner, const Submission& submission, const CallOptions& options,
                     CallCallback&& callback);
  void cancel_call(ClientSession& session, CallId id);
  /// Runs `callback` once the queues have room for `call_count` calls with `request_bytes` in total.
  void notify_on_capacity(ClientSession& session, std::size_t request_bytes, std::function<void()> callback,
                          std::size_t call_count = 1);
  /// Returns why `session` cannot queue `call_count` calls with `request_bytes` in total now.
  std::optional<CallError> check_admission(const ClientSession& owner, std::size_t request_bytes,
                                           std::size_t call_count = 1) const;
  /// True if check_admission refuses the calls of `session` because of ExpiryLimiter::is_over_limit.
  /// The backlogs of other servers do not count against one that answers.
  bool is_over_expiry_limit(const ClientSession& session) const {
    if (!queues_.is_over_expiry_limit(session)) return false;
    return queues_.has_backlog(*session.peer) || !is_answering(*session.peer);
  }
  /// Shares the queue's limits among servers from now on, also while only one has an open session.
  void expect_several_peers() {
    expects_several_peers_ = true;
    queues_.set_shared(true);
  }
  /// No call that is still untransmitted will run under an earlier choice of key.
  void handle_key_change() { has_key_change_ = true; }

  /// Runs deadlines, commands and transmissions. Every datagram that arrived before `receive_horizon`
  /// has been handled. `apply_key_changes` runs between callbacks and transmissions. Returns whether there
  /// was work.
  bool run_pending_work(TimePoint receive_horizon, TimePoint now,
                        const std::function<void()>& apply_key_changes);
  TimePoint get_next_deadline() const;
  /// Returns how many calls were queued or refused while their connection was waiting for a poll.
  std::uint64_t get_overflow_count() const { return overflow_count_; }

  /// Completes every call. Call it before destruction.
  void shut_down();

 private:
  /// As check_admission, for the queue of `session` itself, whatever its balancer would choose.
  std::optional<CallError> check_own_queue(const ClientSession& session, std::size_t request_bytes,
                                           std::size_t call_count) const;
  struct RefusedCall {
    CallCallback callback;
    Completion completion;
    /// CallError::message, whose peer may be destroyed first.
    std::string message;
  };
  struct Abandonment {
    ClientSession* session;
    CallId id;
  };
  /// As check_admission, without the expiry limit.
  std::optional<CallError> check_limits(const ClientSession& session, std::size_t request_bytes,
                                        std::size_t call_count) const;
  bool is_queue_shared() const { return expects_several_peers_ || connections_.get_peer_count() > 1; }
  /// If the endpoint's queue has no room for these calls, reduces the server that had the whole queue to its
  /// share.
  void reclaim_queue_space(const ClientSession& session, std::size_t request_bytes, std::size_t call_count);
  RefusedCall record_refusal(const NewCall& call, const CallError& error);
  /// Makes run_commands complete `down_server_calls_`.
  void release_down_server_calls();
  void refuse_call(const NewCall& call, const CallError& error);
  void deliver_refusal(RefusedCall& refused_call);
  /// Makes run_commands complete the call `id` of `session`, or all its calls if the session is closed.
  void schedule_abandonment(ClientSession& session, CallId id);
  void abandon_calls(TimePoint now);
  /// Returns the session that takes a call to `owner`: itself, or a member of its AddressBalancer.
  ClientSession& select_session(ClientSession& owner, const Submission& submission);
  void check_balancers(TimePoint now);
  /// True if a new call may pass the queued calls of the established `connection`.
  bool may_overtake(const ClientConnection& connection, const ClientSession& session,
                    const Submission& submission) const;
  /// The slow part of submit_call.
  void queue_call(const NewCall& call);
  void update_standby_state(Peer& peer, MethodId method, TimePoint now);
  bool expire_calls(TimePoint now);
  static bool is_answering(const Peer& peer) {
    return peer.connection != nullptr && peer.connection->is_server_answering();
  }
  bool has_commands() const;
  void run_commands(TimePoint now);
  void notify_capacity_waiters();

  CoreContext& context_;
  CallQueues queues_;
  ConnectionPool connections_;
  /// All sessions share it, which CallIdIndex and redirected calls rely on.
  CallId last_call_id_ = 0;
  std::uint64_t overflow_count_ = 0;
  /// The peer that has queued calls while it was the only one, and may thus exceed its share, or zero.
  std::uint64_t unshared_peer_id_ = 0;
  bool is_shut_down_ = false;
  bool is_delivering_refusal_ = false;
  bool expects_several_peers_ = false;
  bool has_key_change_ = false;
  std::vector<Abandonment> abandonments_;
  std::vector<RefusedCall> refused_calls_;
  /// Calls that were submitted while their server was down, and when they complete.
  std::vector<RefusedCall> down_server_calls_;
  TimePoint down_server_refusal_time_ = TimePoint::max();
  /// Those with AddressBalancer::is_scheduled. Each holds a reference to its owner.
  std::vector<AddressBalancer*> scheduled_balancers_;
  TimePoint balancer_check_time_ = TimePoint::max();
  CapacityWaiters capacity_waiters_;
  /// CallQueues::get_dequeue_count when the waiters were last checked. Empty forces a check.
  std::optional<std::uint64_t> checked_dequeue_count_;
  /// When to check the waiters again, because time alone lifts the expiry limit.
  TimePoint capacity_check_time_ = TimePoint::max();
  /// When expire_calls last found an overdue call.
  TimePoint last_expiry_time_;
};

inline constexpr CallError kCallCancelled{Status::kCancelled, {"the call was cancelled"}};
inline constexpr CallError kEndpointDestroyed{Status::kClosed, {"the endpoint was destroyed"}};

}  // namespace crpc::detail
