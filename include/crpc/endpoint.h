#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "crpc/address.h"
#include "crpc/connection_info.h"
#include "crpc/options.h"
#include "crpc/server_call.h"
#include "crpc/server_name.h"
#include "crpc/session.h"
#include "crpc/statistics.h"

namespace crpc {
namespace detail {
struct Environment;
class EventLoop;
class Host;
}  // namespace detail

/// One socket and its event loop: a client, a server or both. One thread at a time may use an endpoint
/// and its sessions, except for the members marked thread-safe. Handlers and callbacks run inside poll;
/// they may use every member except those that poll and the destructor. While a thread runs the endpoint,
/// the other members throw Error on other threads.
///
/// In a child process, an endpoint inherited through fork sends nothing: its sessions refuse calls with
/// Status::kClosed, its members throw Error or do nothing, and its destructor runs no callback.
class Endpoint {
 public:
  /// Opens the socket. Throws Error.
  explicit Endpoint(const EndpointOptions& options);
  /// For Server and crpc::testing.
  Endpoint(const EndpointOptions& options, detail::Environment&& environment);
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  /// Completes every call with Status::kClosed. Sessions and deferred calls may outlive the endpoint.
  ~Endpoint();

  /// Returns the endpoint whose handler, callback or task is running on this thread, or null.
  static Endpoint* get_current();

  /// Throws Error if `method` is already registered, and for Dispatch::kWorkerPool.
  void register_method(MethodId method, Handler handler, const MethodOptions& options = {});
  /// `callback` sees each single-datagram request before any handler of its datagram runs, so that it can
  /// prefetch what the handler will read and the cache misses overlap. It also sees duplicates and requests
  /// that are then refused, and misses the first calls of a named method on a connection, so it must have no
  /// other effect. It must not throw or use the endpoint.
  void set_prefetch_callback(PrefetchCallback callback);
  /// Sends the responses that ServerCall::try_withhold_response has stored under `group_id` on this
  /// endpoint, if any. The id can then be reused.
  void send_withheld_responses(ResponseGroupId group_id);

  /// Sessions to the same address or name share one connection, which the first call establishes. Throws
  /// Error.
  Session open_session(const ServerName& server, const SessionOptions& options);
  Session open_session(std::string_view server, const SessionOptions& options) {
    return open_session(ServerName::resolve(server), options);
  }
  template <class Server>
  Session open_session(const Server& /*server*/) {
    detail::require_session_options<Server>();
    return {};
  }

  /// Runs one bounded iteration without blocking: receives, runs timers and transmits. Calls leave only
  /// here. Returns whether it did any work.
  bool poll();
  /// Polls once. If the endpoint is idle, it then blocks until a datagram, a timer, wake or `max_wait`.
  /// It may return earlier, so call it in a loop.
  void run_once(SaturatingDuration max_wait = Duration::max());
  /// Runs the event loop until stop.
  void run();
  /// Makes the current or next run return. Thread-safe and async-signal-safe.
  void stop();
  /// Keeps the current or next run_once from blocking. Thread-safe; a system call only if it is blocked.
  void wake();
  /// Runs `task` inside a later poll. Thread-safe. The destructor discards tasks that have not run.
  void post_task(OnceCallback<> task);
  /// Runs `task` inside the first poll after `delay`.
  void schedule_task(SaturatingDuration delay, OnceCallback<> task);

  /// For a foreign event loop: call poll when this descriptor is readable or at get_next_deadline.
  int get_file_descriptor();
  /// As above, but returns the socket itself, which saves two descriptors per endpoint. It does not become
  /// readable for work from other threads: wake, post_task and deferred replies. Nor does it for this
  /// thread's tasks and cancellations, so read get_next_deadline before each wait. While a connection uses
  /// another source port, get_next_deadline polls that port, which adds up to an eighth to its latency.
  int get_socket_descriptor() const;
  /// Returns when poll next has work: a past time if it has work now, TimePoint::max() for never.
  /// Submitting a call changes it.
  TimePoint get_next_deadline() const;

  /// Refuses new calls and connections as not executed, and asks clients to close their connections.
  void start_drain();
  /// True after start_drain once every handler has answered and every client has closed its connection or
  /// has been silent: for 100 ms, or for 2 s if it has not acknowledged an outcome or has sent since
  /// start_drain.
  bool is_drained() const;
  /// As is_drained, but false if a silent client has not acknowledged an outcome. Destroying the endpoint
  /// would lose that outcome.
  bool is_drained_without_loss() const;

  /// Replaces the keys, and keeps the connections. Later calls use the first key that their server has. An
  /// incoming connection whose client has proven none of the keys runs no new call. Throws Error on a change
  /// between keys and insecure.
  void set_credentials(const Credentials& credentials);

  /// Thread-safe.
  Address get_local_address() const;
  /// Returns the endpoint's clock: steady_clock, or virtual time under crpc::testing. Thread-safe.
  TimePoint get_time() const;
  /// Returns the live numbers. Thread-safe.
  const Statistics& get_statistics() const;
  /// Returns how long this server asks its clients to collect calls, which is zero unless it is busy. A
  /// service can scale its own batching with it, such as a group commit.
  Duration get_batch_delay() const;
  std::vector<ConnectionInfo> list_connections() const;

 private:
  friend class detail::EventLoop;

  /// Throws Error if another thread runs the endpoint, or if it was inherited through fork.
  detail::EventLoop& get_loop() const;

  std::unique_ptr<detail::EventLoop> loop_;
};

}  // namespace crpc
