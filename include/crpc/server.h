#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "crpc/endpoint.h"

namespace crpc {

class Server;

namespace detail {
/// Returns an inline handler that runs `handler` as `dispatch` says. Throws Error unless `server` is in
/// setup.
Handler apply_dispatch(Server& server, MethodId method, const Handler& handler, Dispatch dispatch);
}  // namespace detail

struct ServerOptions {
  /// The address to serve, such as "0.0.0.0:7400"; port 0 selects a free port.
  std::string listen{};
  /// Endpoint threads: 1 to 256. They share the port of `listen`.
  std::size_t thread_count = 1;
  Credentials credentials{};
  /// Endpoint thread `i` is pinned to `cpus[i % cpus.size()]`. If empty, no thread is pinned.
  std::vector<int> cpus{};
  /// Threads for Dispatch::kWorkerPool: 1 to 4,096. They start only if a method uses the pool.
  std::size_t worker_thread_count = 4;
  /// Calls that wait for a worker. Beyond this a call is refused with Status::kServerOverloaded.
  std::size_t max_queued_worker_calls = 65536;
  /// Applies to each endpoint thread.
  Limits limits{};
  Tuning tuning{};
  /// Each endpoint thread derives its own seed from `faults.seed`.
  FaultOptions faults{};
  /// If empty, warnings and errors go to standard error.
  LogCallback log{};
  /// Runs on each endpoint thread, for the built-in methods too.
  Interceptor interceptor{};
  /// Required: the name that sessions must expect, such as "balances/shard-7", or
  /// ServiceName::make_unnamed(). Servers share a name only if any of them may run its calls.
  ServiceName service_name{};
  /// Gets the denied calls and wrong keys that `log` gets as warnings (docs/security.md).
  SecurityEventCallback on_security_event{};
  /// Runs for the calls of the sessions that the server's own endpoints open.
  ClientInterceptor client_interceptor{};
};

/// A server with one address, several endpoint threads and a worker pool. Members are thread-safe,
/// except register_method. Those marked as blocking throw Error on an endpoint thread. A child process can
/// only stop and destroy a server that it inherited through fork, which does not affect the parent.
class Server {
 public:
  /// Binds the sockets. Throws Error.
  explicit Server(const ServerOptions& options);
  /// For crpc::testing.
  Server(const ServerOptions& options, detail::Host& host);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  /// Calls stop. Deferred calls may outlive the server.
  ~Server();

  /// Each thread gets its own copy of `handler`, and the copies run concurrently. Throws Error after start,
  /// if `method` is already registered or reserved (0xFF00 to 0xFFFF), or if several threads would copy a
  /// std::function, which may be `mutable`.
  void register_method(MethodId method, Handler handler, MethodOptions options = {});
  void register_method(MethodId method, Handler handler, Dispatch dispatch) {
    register_method(method, std::move(handler), MethodOptions{.dispatch = dispatch});
  }
  /// Each thread would modify its own copy of a `mutable` handler's state. Capture shared state by reference,
  /// or register a handler on each endpoint in run_on_endpoints.
  template <detail::MutableFunction<ServerCall> Function>
  void register_method(MethodId, Function, MethodOptions = {}) = delete;  // The handler must not be mutable.
  template <detail::MutableFunction<ServerCall> Function>
  void register_method(MethodId, Function, Dispatch) = delete;  // The handler must not be mutable.

  /// Starts the threads and returns. Throws Error if the server was started or stopped before.
  void start();
  /// Refuses the calls that wait for a worker, waits for running handlers, ends the threads and closes
  /// the sockets. Throws Error on one of this server's own threads.
  void stop();
  /// Refuses new calls as not executed, and waits until every handler has answered and every client has
  /// closed its connection or is silent, as in Endpoint::is_drained. Returns false if `timeout` or stop comes
  /// first, or if a silent client has not acknowledged an outcome. Call stop next. Blocking.
  bool drain(SaturatingDuration timeout);

  /// As Endpoint::set_credentials on every thread. It blocks for at most 0.5 s. A blocked thread applies
  /// the keys before it reads another datagram.
  void set_credentials(const Credentials& credentials);

  /// Runs `task(endpoint, thread_index)` on each endpoint thread in turn and rethrows its exception. Before
  /// start it runs on the calling thread; after stop it does not run. Blocking.
  void run_on_endpoints(const Callback<Endpoint&, std::size_t>& task);
  /// Runs `task` later on one endpoint thread. Returns false, and discards `task`, after stop.
  bool post_task(std::size_t thread_index, OnceCallback<Endpoint&> task);

  std::size_t get_thread_count() const;
  /// Returns the address that clients connect to, with the port that was bound.
  Address get_local_address() const;
  /// Returns the sum over all threads; after stop, the final numbers.
  Statistics get_statistics() const;
  /// Returns the connections of all threads. Blocking.
  std::vector<ConnectionInfo> list_connections() const;

 private:
  friend Handler detail::apply_dispatch(Server& server, MethodId method, const Handler& handler,
                                        Dispatch dispatch);

  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace crpc
