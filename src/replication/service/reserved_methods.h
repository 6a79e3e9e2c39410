#pragma once

#include "replication/service/log_thread.h"

namespace crpc::replication::detail {

/// Serves the methods that clients, peers and operators call on every replica.
class ReservedMethods {
 public:
  /// The references outlive this object and the log thread.
  ReservedMethods(const ReplicaOptions& options, LogThread& log_thread, std::shared_ptr<LogMailbox> mailbox);

  /// Before the server starts.
  void register_methods(Endpoint& endpoint);
  /// Before the log thread starts.
  void register_log_port(Endpoint& log_endpoint);
  /// The first key names the replicas.
  void set_credentials(const Credentials& credentials);

 private:
  enum class Callers : std::uint8_t { kAny, kAdministrators };

  /// Makes `handler` run on the log thread.
  void register_log_method(Endpoint& endpoint, MethodId method, const char* name, Callers callers,
                           std::function<void(ServerCall&)> handler);
  template <class Request, class Response, class Function>
  void register_operator_method(Endpoint& endpoint, const Method<Request, Response>& method, const char* name,
                                Function handler);
  void forward_call(ServerCall& call, std::function<void(ServerCall&)> handler);
  void handle_fragment(ServerCall& call);
  /// Refuses `call` and returns false unless its caller is a replica or an operator.
  bool authorize_call(ServerCall& call) const;

  const ReplicaOptions& options_;
  LogThread& log_thread_;
  const std::shared_ptr<LogMailbox> mailbox_;
  mutable std::mutex identity_mutex_;
  std::string replica_identity_;
  FragmentAssembler fragments_;
};

}  // namespace crpc::replication::detail
