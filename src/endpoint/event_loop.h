#pragma once

#include <atomic>
#include <memory>

#include "core/client/client_engine.h"
#include "core/server/server_engine.h"
#include "crpc/endpoint.h"
#include "crpc/idle_waiter.h"
#include "endpoint/call_source.h"
#include "endpoint/endpoint_session.h"
#include "endpoint/environment.h"
#include "endpoint/loop_handle.h"
#include "endpoint/memory_trimmer.h"
#include "endpoint/pool_thread.h"
#include "endpoint/task_queue.h"
#include "endpoint/thread_ownership.h"
#include "endpoint/waker.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// Drives the client and server engines with a transport and a clock.
class EventLoop {
 public:
  EventLoop(Endpoint& owner, const EndpointOptions& options, Environment&& environment);
  ~EventLoop();

  static Endpoint* get_current_endpoint();
  /// Requires a current endpoint.
  static EventLoop& get_current() { return get_loop(*get_current_endpoint()); }
  static EventLoop& get_loop(Endpoint& endpoint) { return *endpoint.loop_; }

  bool is_simulated() const { return static_cast<bool>(wait_until_); }
  bool is_inherited() const { return fork_detector_.is_inherited(); }
  /// Closes the descriptors in a child process, so that it does not keep the parent's port bound.
  void close_inherited_descriptors();
  const std::shared_ptr<LoopHandle>& get_handle() const { return handle_; }
  const std::shared_ptr<Waker>& get_waker() const { return waker_; }
  ThreadOwnership& get_ownership() { return ownership_; }
  /// `source` outlives the last poll.
  void set_call_source(CallSource& source) { call_source_ = &source; }
  /// See Endpoint::open_session, and ClientSession for the last two parameters.
  std::shared_ptr<SessionBackend> open_session(const ServerName& server, const SessionOptions& options,
                                               bool follows_redirects,
                                               KeyScope key_scope = KeyScope::kAllKeys) {
    validate_server(server);
    const auto session = std::make_shared<EndpointSession>(*this, handle_);
    session->follows_redirects = follows_redirects;
    session->key_scope = key_scope;
    client_.open_session(session, server, options);
    const NameState* const name = NameState::find_state(server);
    if (name != nullptr && name->resolver_factory && !session->peer->resolver) {
      has_had_resolver_ = true;
      session->peer->resolver = name->resolver_factory(*this, *session);
    }
    // A resolver's connection follows a takeover, and the others include those to the backups.
    if (has_had_resolver_)
      session->peer->resumption_role =
          session->peer->resolver ? ResumptionRole::kResumes : ResumptionRole::kKeepsSecrets;
    sessions_.push_back(*session);
    return EndpointSession::make_handle(session);
  }
  /// See Endpoint::post_task.
  void post_task(std::function<void()> task);
  /// As post_task, but `task` runs before the loop reads a datagram or transmits a call that arrives after
  /// this call.
  void post_urgent_task(std::function<void()> task);
  /// See SessionBackend::post_continuation.
  bool post_continuation(std::function<void()> continuation);
  /// Runs `task` at `time` or when the endpoint is destroyed. Returns nothing, and discards `task`, if that
  /// destruction has begun.
  std::optional<TimerId> start_timer(TimePoint time, std::function<void()> task) {
    if (is_shut_down_) return std::nullopt;
    const TimerId id = tasks_.schedule_task(time, std::move(task), true);
    wake_foreign_loop();
    return id;
  }
  /// A timer that is due in the current poll may still run.
  void cancel_timer(TimerId id) { tasks_.cancel_task(id); }
  /// True if the last poll left due tasks.
  bool has_task_backlog() const { return tasks_.has_backlog(); }
  CoreContext& get_context() { return context_; }

  TimePoint get_time() const { return owner_.get_time(); }
  bool poll_once();
  void run_once(Duration max_wait);
  TimePoint get_next_deadline() const;
  /// Runs `task` outside a poll, with this endpoint as the current one, as callbacks require.
  void run_in_poll_scope(const std::function<void()>& task);
  /// Completes every call. Callbacks can still use the owner meanwhile.
  void shut_down();

  /// As Endpoint::set_credentials, without the validation and the sockets of a pool.
  void set_own_credentials(const Credentials& credentials);

  /// Replaces Tuning::busy_poll.
  void set_busy_poll(bool is_enabled) { options_.tuning.busy_poll = is_enabled; }

  /// For a task that has done the work of `call_count` calls. The thread may spin as if it had received them.
  void record_task_calls(std::uint64_t call_count) { task_call_count_ += call_count; }

  ClientEngine& get_client() { return client_; }
  /// See BatchReceiver::get_horizon.
  TimePoint get_receive_horizon() const { return receiver_.get_horizon(); }
  /// Returns what the CallResolvers of this endpoint share. They own it.
  std::weak_ptr<void>& get_resolver_state() { return resolver_state_; }
  std::shared_ptr<const Statistics> share_statistics() const { return statistics_; }
  /// Accompanies all new work but a submission, because a foreign loop may wait for an outdated deadline.
  void wake_foreign_loop() {
    if (!is_polling_ && waker_->has_combined_descriptor() && get_next_deadline() < reported_deadline_)
      waker_->wake_endpoint();
  }
  /// Returns null unless the endpoint is a thread of a multi-threaded server.
  PoolThread* get_pool_thread() const { return pool_thread_.get(); }
  /// kStatisticsMethod appends the result of `format_metrics` to the server's own metrics.
  void set_extra_metrics(std::function<std::string()> format_metrics) {
    format_extra_metrics_ = std::move(format_metrics);
  }
  std::string format_extra_metrics() const { return format_extra_metrics_ ? format_extra_metrics_() : ""; }
  /// See HeldCalls::list_sockets.
  std::vector<HeldCalls*> list_held_calls() const;

 private:
  friend class crpc::Endpoint;
  class PollScope;

  void block_for(Duration timeout);
  /// Throws Error if the transport can never send to any address of `server`.
  void validate_server(const ServerName& server) const;
  /// Returns whether there were any.
  bool run_continuations();
  /// Returns whether there were any.
  bool run_urgent_tasks(TimePoint now);
  /// Returns whether any datagram arrived.
  bool receive_datagrams(TimePoint now);

  // See Endpoint. The first four throw Error if it does not listen.
  ThreadContext& get_thread_context() const;
  void start_drain();
  DrainState get_drain_state() const;
  Duration get_batch_delay() const;
  void set_credentials(const Credentials& credentials);
  std::vector<ConnectionInfo> list_connections();

  const ForkDetector fork_detector_;
  ThreadOwnership ownership_;
  Endpoint& owner_;
  EndpointOptions options_;
  std::shared_ptr<Statistics> statistics_;
  /// The last result of Endpoint::get_next_deadline.
  TimePoint reported_deadline_ = TimePoint::max();
  std::unique_ptr<Transport> transport_;
  std::function<void(TimePoint)> wait_until_;
  std::shared_ptr<Waker> waker_;
  const std::shared_ptr<LoopHandle> handle_ = std::make_shared<LoopHandle>(*this);
  CoreContext context_;
  ClientEngine client_;
  std::unique_ptr<ThreadContext> thread_context_;
  /// An endpoint that listens has one of these two.
  std::unique_ptr<ServerEngine> server_;
  std::unique_ptr<PoolThread> pool_thread_;
  std::function<std::string()> format_extra_metrics_;
  BatchReceiver receiver_;
  CallSource* call_source_ = nullptr;
  std::weak_ptr<void> resolver_state_;
  TaskQueue tasks_;
  TaskQueue urgent_tasks_;
  std::vector<std::function<void()>> continuations_;
  IntrusiveList<EndpointSession, EndpointSession> sessions_;

  /// The start of the current run of non-empty receives, or TimePoint::max().
  TimePoint busy_start_time_ = TimePoint::max();
  TimePoint poll_time_;
  IdleWaiter idle_waiter_;
  std::uint64_t task_call_count_ = 0;
  MemoryTrimmer memory_trimmer_;
  bool has_had_resolver_ = false;
  bool is_polling_ = false;
  /// The application may watch only the main socket.
  std::atomic<bool> is_socket_exposed_{false};
  bool is_shut_down_ = false;
  std::atomic<bool> is_stop_requested_{false};
};

}  // namespace crpc::detail
