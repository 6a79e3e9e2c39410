#pragma once

#include <functional>
#include <vector>

#include "core/client/connection_pool.h"

namespace crpc::detail {

/// The client half of an endpoint: what the application asks of its sessions, and deadlines. The members
/// that callbacks can reach only append work, which run_pending_work carries out.
class ClientEngine {
 public:
  ClientEngine(CoreContext& context, std::size_t max_pulled_bytes)
      : context_(context), calls_(context), connections_(context, calls_, max_pulled_bytes) {}

  ConnectionPool& get_connections() { return connections_; }

  /// Returns a session that is valid until release_session. Throws Error.
  ClientSession& open_session(const Address& server, const SessionOptions& options);
  void release_session(ClientSession& session) { calls_.release_session(session); }
  void close_session(ClientSession& session);

  CallId submit_call(ClientSession& session, const Submission& submission, const CallOptions& options,
                     CallCallback&& callback);
  void cancel_call(ClientSession& session, CallId id);
  void notify_on_capacity(ClientSession& session, std::size_t request_bytes, std::function<void()> callback);
  void handle_key_change();

  /// Runs deadlines, commands and transmissions. Every datagram that arrived before `receive_horizon`
  /// has been handled. Returns whether there was work.
  bool run_pending_work(TimePoint receive_horizon, TimePoint now);
  TimePoint get_next_deadline() const;

  /// Completes every call. Call it before destruction.
  void shut_down();

 private:
  struct RefusedCall {
    CallCallback callback;
    Completion completion;
  };
  struct CapacityWaiter {
    ClientSession* session;
    std::size_t request_bytes;
    std::function<void()> callback;
  };

  /// Returns why `session` cannot queue a request of `request_bytes` now.
  std::optional<ConnectionError> check_admission(const ClientSession& session,
                                                 std::size_t request_bytes) const;
  void refuse_call(CallCallback&& callback, const ConnectionError& error);
  void deliver_refusal(RefusedCall& refused_call);
  /// Completes the calls of `session` that have the given id, or all of them for id zero.
  void schedule_abandonment(ClientSession& session, CallId id, const ConnectionError& error);
  void abandon_call(Call& call, const ConnectionError& error, TimePoint now);
  bool expire_calls(TimePoint now);
  bool has_commands() const;
  void run_commands(TimePoint now);
  void notify_capacity_waiters();

  CoreContext& context_;
  CallTable calls_;
  ConnectionPool connections_;
  bool is_shut_down_ = false;
  bool is_delivering_refusal_ = false;
  std::vector<std::function<void(TimePoint)>> commands_;
  std::vector<RefusedCall> refused_calls_;
  std::vector<CapacityWaiter> capacity_waiters_;
  /// CallTable::get_dequeue_count when the waiters were last checked. Empty forces a check.
  std::optional<std::uint64_t> checked_dequeue_count_;
};

inline constexpr ConnectionError kEndpointDestroyed{Status::kClosed, {"the endpoint was destroyed"}};

}  // namespace crpc::detail
