#pragma once

#include "crpc/endpoint.h"

namespace crpc::detail {

class ThreadGroup;
class WorkerPool;

/// Runs the endpoints and workers of one Server and one Client, which then have no threads or sockets of
/// their own. crpc::testing implements it.
class Host {
 public:
  /// Each of these two adds the host's endpoints to `threads`, and stops `threads` before it destroys them.
  virtual void attach_server(ThreadGroup& threads, WorkerPool& workers) = 0;
  virtual void attach_client(ThreadGroup& threads) = 0;
  /// Throws Error after the process has ended.
  virtual Endpoint& get_client_endpoint() = 0;
  /// See Server::stop.
  virtual void stop_server() = 0;

 protected:
  ~Host() = default;
};

}  // namespace crpc::detail
