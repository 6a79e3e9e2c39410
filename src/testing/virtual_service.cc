#include "testing/virtual_service.h"

#include <algorithm>

#include "crpc/task.h"
#include "runtime/thread_group.h"

namespace crpc::detail {

VirtualService::VirtualService(Scheduler& scheduler, VirtualNode& node, const ServerOptions& server_options,
                               const ClientOptions& client_options)
    : scheduler_(scheduler),
      node_(node),
      server_thread_count_(server_options.thread_count),
      client_endpoint_(node.add_client_endpoint(make_endpoint_options(client_options, 0))),
      client_(client_options, *this),
      server_(server_options, *this) {
  for (std::size_t index = 0; index < server_options.worker_thread_count; ++index)
    workers_.emplace_back(scheduler, node.get_state(), *pool_, index);
}

void VirtualService::start_application(const testing::ServiceCallback& on_start) {
  is_running_ = true;
  application_ = on_start(server_, client_);
}

void VirtualService::release_endpoints() {
  is_running_ = false;
  pool_->stop();
  server_threads_->stop();
  client_threads_->stop();
}

void VirtualService::finish_process() {
  workers_.clear();
  application_.reset();
}

void VirtualService::attach_server(ThreadGroup& threads, WorkerPool& workers) {
  server_threads_ = &threads;
  pool_ = &workers;
  for (std::size_t index = 0; index < server_thread_count_; ++index)
    threads.add_thread(std::make_shared<EndpointThread>(node_.get_endpoint(index)));
}

void VirtualService::attach_client(ThreadGroup& threads) {
  client_threads_ = &threads;
  threads.add_thread(std::make_shared<EndpointThread>(client_endpoint_));
}

Endpoint& VirtualService::get_client_endpoint() {
  if (!is_running_) throw Error("the simulated process of this Client has ended");
  return client_endpoint_;
}

void VirtualService::stop_server() {
  if (!is_running_) return;
  check_blocking_allowed("Server::stop");
  pool_->stop();
  VirtualWaiter::current->wait_until(
      [this] { return std::all_of(workers_.begin(), workers_.end(), std::mem_fn(&VirtualWorker::is_idle)); },
      Duration::max());
  // Transmits the last replies.
  for (std::size_t index = 0; index < server_thread_count_ && is_running_; ++index)
    node_.get_endpoint(index).poll();
  // The caller may be a member function of the application.
  scheduler_.schedule_task(scheduler_.get_time(), [application = application_] {});
  if (is_running_) node_.stop();
}

}  // namespace crpc::detail
