#pragma once

#include <deque>

#include "runtime/host.h"
#include "testing/virtual_node.h"
#include "testing/virtual_worker.h"

namespace crpc::detail {

/// The Server, Client and application state of one incarnation of a node.
class VirtualService final : public VirtualProcess, private Host {
 public:
  /// `node` is running, and the credentials of `client_options` are set. Throws Error on an invalid option.
  VirtualService(Scheduler& scheduler, VirtualNode& node, const ServerOptions& server_options,
                 const ClientOptions& client_options);

  void start_application(const testing::ServiceCallback& on_start);
  void release_endpoints() override;
  void finish_process() override;

 private:
  void attach_server(ThreadGroup& threads, WorkerPool& workers) override;
  void attach_client(ThreadGroup& threads) override;
  Endpoint& get_client_endpoint() override;
  void stop_server() override;

  Scheduler& scheduler_;
  VirtualNode& node_;
  const std::size_t server_thread_count_;
  Endpoint& client_endpoint_;
  bool is_running_ = false;

  // Parts of `server_` and `client_`.
  ThreadGroup* server_threads_ = nullptr;
  ThreadGroup* client_threads_ = nullptr;
  WorkerPool* pool_ = nullptr;

  Client client_;
  Server server_;
  std::shared_ptr<void> application_;
  std::deque<VirtualWorker> workers_;
};

}  // namespace crpc::detail
