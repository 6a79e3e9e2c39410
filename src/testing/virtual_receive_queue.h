#pragma once

#include <deque>
#include <span>
#include <vector>

#include "crpc/testing.h"
#include "testing/virtual_network.h"

namespace crpc::detail {

class VirtualThread;
struct NodeState;

/// The receive queue of a simulated socket.
class VirtualReceiveQueue {
 public:
  VirtualReceiveQueue(VirtualNetwork& network, const NodeState& node) : network_(network), node_(node) {}

  bool empty() const { return queue_.empty(); }
  /// Returns false if the queue is full.
  bool enqueue_batch(VirtualBatch& batch);
  /// Charges the CPU time to `reader`. The result is valid until the next call. Its destinations have the
  /// ports of the network.
  std::span<ReceivedBatch> receive_batches(VirtualThread& reader);
  void discard_batches();

 private:
  VirtualNetwork& network_;
  const NodeState& node_;
  std::deque<VirtualBatch*> queue_;
  std::size_t queued_bytes_ = 0;
  std::vector<VirtualBatch*> batch_storage_;
  std::vector<ReceivedBatch> batches_;
};

}  // namespace crpc::detail
