#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "crpc/testing.h"
#include "endpoint/environment.h"
#include "testing/virtual_receive_queue.h"

namespace crpc::detail {

class PoolThread;
class VirtualSocketPool;

/// What the threads of one node share.
struct NodeState {
  testing::HardwareOptions hardware;
  Duration clock_offset{};
  bool is_paused = false;
  std::size_t replies_to_drop = 0;
  std::size_t opened_port_count = 0;
  std::set<std::uint16_t> ephemeral_ports;
  Scheduler::ActorGroup actor_group{};
};

/// One endpoint with its virtual socket, clock and CPU.
class VirtualThread final : public Scheduler::Actor, public VirtualSocket, public Clock {
 public:
  /// `sockets` is null unless `environment` has a pool.
  VirtualThread(VirtualNetwork& network, NodeState& node, const Address& address,
                const EndpointOptions& options, Environment environment = {},
                VirtualSocketPool* sockets = nullptr);
  ~VirtualThread() override;

  Endpoint& get_endpoint() { return *endpoint_; }
  /// Also true while `endpoint` is being destroyed.
  bool has_endpoint(const Endpoint* endpoint) const { return endpoint == endpoint_address_; }
  /// Stops polling and receiving. With `mute`, also stops sending.
  void terminate(bool mute);
  bool is_terminated() const { return is_terminated_; }
  /// True while a blocking member of the endpoint is advancing the simulation.
  bool is_blocked() const { return is_blocked_; }
  /// Deferred calls that outlive the endpoint still read this object's clock.
  void destroy_endpoint() {
    endpoint_.reset();
    endpoint_address_ = nullptr;
  }

  /// See Node::rebind_ports.
  void rebind_ports();

  void update_due_time() override;
  void run_step() override;
  bool enqueue_batch(VirtualBatch& batch) override;
  TimePoint get_time() const override { return get_cpu_time() + node_.clock_offset; }
  void consume_cpu_time(Duration duration) { busy_until_ = get_cpu_time() + duration; }
  /// Call it after a poll, and after CPU time was consumed outside of one. Without `updates_pool`, the
  /// scheduler is about to update the due times of the pool's threads.
  void finish_work(bool updates_pool = true);
  void send_batches(std::span<const OutgoingBatch> batches);

 private:
  class SocketTransport;

  /// Returns the virtual time, including the CPU time that the current poll has taken.
  TimePoint get_cpu_time() const { return std::max(scheduler_.get_time(), busy_until_); }
  TimePoint compute_due_time() const;
  void wait_until(TimePoint local_time);
  /// Returns a port that the node does not use, or zero.
  std::uint16_t bind_ephemeral_port();
  void unbind_port(std::uint16_t port);
  std::uint16_t open_source_port();
  void close_source_port(std::uint16_t port);
  std::span<const ReceivedBatch> receive_batches();

  VirtualNetwork& network_;
  Scheduler& scheduler_;
  NodeState& node_;
  Address address_;
  /// From LocalAddress::port to the port on the network. It omits a server's own port, which the node binds.
  std::map<std::uint16_t, std::uint16_t> network_ports_;
  bool is_terminated_ = false;
  bool is_muted_ = false;
  bool is_blocked_ = false;
  bool is_dropping_replies_ = false;
  std::uint64_t handlers_run_before_poll_ = 0;
  TimePoint busy_until_;
  VirtualReceiveQueue receive_queue_;
  VirtualSocketPool* sockets_;
  /// Null without `sockets_`.
  PoolThread* pool_thread_ = nullptr;
  const Endpoint* endpoint_address_ = nullptr;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace crpc::detail
