#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "crpc/testing.h"
#include "testing/virtual_socket_pool.h"
#include "testing/virtual_thread.h"

namespace crpc::detail {

/// The objects of one incarnation that use its endpoints.
class VirtualProcess {
 public:
  virtual ~VirtualProcess() = default;
  /// These run before and after the endpoints are destroyed.
  virtual void release_endpoints() = 0;
  virtual void finish_process() = 0;
};

/// The life cycle of a simulated process.
class VirtualNode final : public testing::Node, private VirtualSocket {
 public:
  /// `options.credentials` is set. Throws Error on an invalid option.
  VirtualNode(VirtualNetwork& network, const testing::NodeOptions& options, bool is_server,
              testing::StartCallback on_start);

  Address get_address() const override { return address_; }
  const ServiceName& get_service_name() const override { return endpoint_options_.service_name; }
  Endpoint& get_endpoint(std::size_t thread_index) override;
  bool is_running() const override { return !threads_.empty(); }
  void crash() override { terminate_threads(true); }
  void stop() override { terminate_threads(false); }
  void start() override;
  void pause() override { set_paused(true); }
  void resume() override { set_paused(false); }
  bool is_paused() const override { return state_.is_paused; }
  void advance_clock(Duration jump) override;
  void consume_cpu_time(Duration duration, std::size_t thread_index) override;
  void set_credentials(const Credentials& credentials) override;
  void set_service_name(const ServiceName& service_name) override {
    endpoint_options_.service_name = service_name;
  }
  void drop_next_reply() override { ++state_.replies_to_drop; }
  void set_ingress_rate(double bits_per_second) override;

  NodeState& get_state() { return state_; }
  /// Adds the endpoint of a Client to the current incarnation. At most once per incarnation.
  Endpoint& add_client_endpoint(EndpointOptions options);
  /// Makes that endpoint listen in later incarnations, as a replica's log thread does.
  void set_client_service_name(const ServiceName& name) { client_service_name_ = name; }
  /// Ends `process` with the current incarnation, and destroys it with the node.
  void attach_process(std::shared_ptr<VirtualProcess> process) {
    state_.actor_group.shares_work = true;
    processes_.push_back(std::move(process));
  }

  void rebind_ports() override;

 private:
  /// Takes the datagrams for a server's port.
  bool enqueue_batch(VirtualBatch& batch) override;
  Address get_client_address() const {
    Address address = address_;
    --address.port;
    return address;
  }
  void set_paused(bool is_paused);
  void terminate_threads(bool mute);
  /// Destroys the endpoints of earlier incarnations that are not on the call stack.
  void destroy_terminated_endpoints();

  VirtualNetwork& network_;
  NodeState state_;
  Address address_;
  EndpointOptions endpoint_options_;
  std::optional<ServiceName> client_service_name_;
  std::size_t thread_count_;
  testing::StartCallback on_start_;
  /// One for each incarnation of a multi-threaded server.
  std::deque<VirtualSocketPool> socket_pools_;
  std::vector<std::unique_ptr<VirtualThread>> threads_;
  std::vector<std::unique_ptr<VirtualThread>> terminated_threads_;
  std::vector<std::shared_ptr<VirtualProcess>> processes_;
  /// How many of `processes_` have released their endpoints, and how many have finished.
  std::size_t released_process_count_ = 0;
  std::size_t finished_process_count_ = 0;
};

}  // namespace crpc::detail
