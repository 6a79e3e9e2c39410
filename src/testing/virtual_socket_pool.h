#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "endpoint/socket_pool.h"
#include "testing/virtual_receive_queue.h"

namespace crpc::detail {

/// The sockets of one incarnation of a simulated multi-threaded server. Each takes its time, its CPU and its
/// way to the network from the thread that runs it.
class VirtualSocketPool final : public Clock {
 public:
  VirtualSocketPool(VirtualNetwork& network, const NodeState& node, const Address& address)
      : network_(network), node_(node), address_(address) {}

  /// Call it once. The threads' endpoints own the result.
  std::shared_ptr<SocketPool> create_pool(const EndpointOptions& options, std::size_t thread_count);
  /// Steers `batch` to a socket, as SocketGroup does. Returns false if its queue is full.
  bool enqueue_batch(VirtualBatch& batch);
  void discard_batches();
  /// A poll may give any thread work.
  void update_due_times() const;

  TimePoint get_time() const override;

  std::vector<VirtualThread*> threads;

 private:
  class SocketTransport;

  /// Returns the thread that polls or destroys its endpoint, or null.
  VirtualThread* find_running_thread() const;

  VirtualNetwork& network_;
  const NodeState& node_;
  Address address_;
  std::deque<VirtualReceiveQueue> queues_;
  /// Valid until the node terminates.
  SocketPool* pool_ = nullptr;
  std::size_t hello_count_ = 0;
};

}  // namespace crpc::detail
