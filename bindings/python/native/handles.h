#pragma once

// The objects of the module crpc._native. The GIL protects their members.

#include <atomic>
#include <memory>

#include "arguments.h"
#include "crpc/client.h"
#include "crpc/replication/sharded_session.h"
#include "pending_result.h"

namespace crpc::python {

/// These three resolve host names without the GIL.
ServerName resolve_seeds(py::handle text);
ServerName resolve_server_name(py::handle text);
std::vector<Address> resolve_addresses(const py::list& texts);

/// A Client that can be closed while sessions and calls still refer to it.
class ClientHandle {
 public:
  explicit ClientHandle(const ClientOptions& options);

  /// Creates a client that close_all_clients closes.
  static std::shared_ptr<ClientHandle> create_client(const ClientOptions& options);
  static void close_all_clients();

  /// Throws Error in a child process that inherited the client.
  void check_process() const;
  Session open_session(const ServerName& server, const SessionOptions& options) const;
  /// Waits without the GIL, and runs Python's signal handlers, whose exceptions it propagates.
  std::vector<Session> open_shard_sessions(const ServerName& seeds, const std::string& service,
                                           const replication::ShardedSessionOptions& options) const;
  void set_credentials(const Credentials& credentials) const;
  Statistics get_statistics() const { return share_client()->get_statistics(); }
  /// Returns once the client is destroyed, so it waits for a set_credentials or close of another thread.
  void close();

 private:
  /// Returns a reference that stays valid while the GIL is released. Throws Error after close.
  std::shared_ptr<Client> share_client() const;
  bool is_inherited() const;

  pid_t process_id_;
  std::atomic<bool> is_destroyed_{false};
  std::shared_ptr<Client> client_;
};

/// A session that keeps its client alive.
struct SessionHandle {
  std::shared_ptr<ClientHandle> client;
  Session session;
};

/// The result of a call or, if it comes from get_resolution, the final outcome after an unknown one.
class ResultHandle {
 public:
  /// Submits the call.
  ResultHandle(SessionHandle session, MethodId method, ByteView request, CallOptions options);

  void cancel_call() const;
  ResultHandle get_resolution() const;

  /// Throws Error in a child process, where the result would never arrive.
  PendingResult& get_pending_result() const;
  /// Waits without the GIL, and runs Python's signal handlers, whose exceptions it propagates. Returns
  /// whether the result became ready within `timeout`.
  bool wait_until_ready(Duration timeout) const;
  /// Calls PendingResult::spin_until_ready without the GIL.
  bool spin_until_ready() const;

 private:
  struct CallState {
    PendingResult result;
    PendingResult resolution;
  };

  SessionHandle session_;
  std::shared_ptr<CallState> state_ = std::make_shared<CallState>();
  PendingResult* pending_result_ = &state_->result;
  CallId call_id_ = 0;
};

}  // namespace crpc::python
