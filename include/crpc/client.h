#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "crpc/endpoint.h"

namespace crpc {

struct ClientOptions {
  /// Endpoint threads: 1 to 256. Each server name or address is assigned to one of them, round-robin.
  std::size_t thread_count = 1;
  Credentials credentials{};
  /// Endpoint thread `i` is pinned to `cpus[i % cpus.size()]`. If empty, no thread is pinned.
  std::vector<int> cpus{};
  /// Size of each thread's submission ring: a power of two from 16 KiB to 1 GiB. A call occupies about
  /// 150 bytes plus a small request. With the ring full, a call is refused with Status::kQueueFull.
  std::size_t ring_bytes = std::size_t{4} << 20;
  /// Applies to each endpoint thread.
  Limits limits{};
  Tuning tuning{};
  /// Each endpoint thread derives its own seed from `faults.seed`.
  FaultOptions faults{};
  /// If empty, warnings and errors go to standard error.
  LogCallback log{};
  /// Runs for the calls of every session.
  ClientInterceptor client_interceptor{};
};

/// A client with its own endpoint threads. It has one connection per server and `connection_index`, and adds
/// parallel ones if that saturates a server thread. The client and its sessions are thread-safe. Members
/// marked as blocking throw Error on an endpoint thread.
class Client {
 public:
  /// Opens the sockets and starts the threads. Throws Error.
  explicit Client(const ClientOptions& options);
  /// For crpc::testing.
  Client(const ClientOptions& options, detail::Host& host);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  /// Completes every call with Status::kClosed and waits for the threads to end; called from a callback,
  /// it does not wait for that callback's thread. Sessions may outlive the client and refuse every call.
  ~Client();

  /// Does not wait for the server: the first call establishes the connection. Throws Error.
  Session open_session(const ServerName& server, const SessionOptions& options);
  Session open_session(std::string_view server, const SessionOptions& options) {
    return open_session(ServerName::resolve(server), options);
  }
  template <class Server>
  Session open_session(const Server& /*server*/) {
    detail::require_session_options<Server>();
    return {};
  }

  /// True in a child process that inherited this object through fork. There its sessions refuse calls with
  /// Status::kClosed, its other members throw Error, and its destructor runs no callback.
  bool is_inherited() const;

  /// As Endpoint::set_credentials on every thread. Calls that are submitted after it has returned use the new
  /// keys. It waits for a blocked thread for at most 0.5 s.
  void set_credentials(const Credentials& credentials);

  /// Runs `task(endpoint, thread_index)` on each endpoint thread in turn and rethrows its exception.
  /// Blocking.
  void run_on_endpoints(const Callback<Endpoint&, std::size_t>& task);

  /// Returns the sum over all threads. A call is counted when it leaves the submission ring.
  Statistics get_statistics() const;
  /// Returns the connections of all threads. Blocking.
  std::vector<ConnectionInfo> list_connections() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace crpc
