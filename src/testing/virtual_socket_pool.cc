#include "testing/virtual_socket_pool.h"

#include "testing/virtual_thread.h"
#include "wire/datagram.h"

namespace crpc::detail {

class VirtualSocketPool::SocketTransport final : public Transport {
 public:
  SocketTransport(VirtualSocketPool& pool, VirtualReceiveQueue& queue) : pool_(pool), queue_(queue) {}

  void send_batches(std::span<const OutgoingBatch> batches) override { get_thread().send_batches(batches); }
  std::span<const ReceivedBatch> receive_batches(TimePoint /*now*/) override {
    const std::span<ReceivedBatch> batches = queue_.receive_batches(get_thread());
    for (ReceivedBatch& batch : batches) batch.destination = {};
    return batches;
  }
  TimePoint get_next_deadline() const override { return queue_.empty() ? TimePoint::max() : TimePoint{}; }
  Address get_local_address() const override { return pool_.address_; }
  std::size_t get_receive_capacity() const override { return pool_.node_.hardware.receive_queue_bytes; }

 private:
  /// Only a poll or the destruction of an endpoint uses the transport.
  VirtualThread& get_thread() const { return *pool_.find_running_thread(); }

  VirtualSocketPool& pool_;
  VirtualReceiveQueue& queue_;
};

std::shared_ptr<SocketPool> VirtualSocketPool::create_pool(const EndpointOptions& options,
                                                           std::size_t thread_count) {
  const EntropySource entropy = [this](std::span<std::byte> output) { network_.fill_random(output); };
  auto pool = std::make_shared<SocketPool>(options, thread_count, entropy, [&](std::size_t /*socket_index*/) {
    return Environment{
        .transport = std::make_unique<SocketTransport>(*this, queues_.emplace_back(network_, node_)),
        .clock = std::shared_ptr<const Clock>(std::shared_ptr<void>(), this),
        .entropy = entropy};
  });
  pool_ = pool.get();
  return pool;
}

bool VirtualSocketPool::enqueue_batch(VirtualBatch& batch) {
  std::size_t index = 0;
  if (batch.bytes.size() > kThreadIndexOffset) {
    const bool is_hello = static_cast<DatagramType>(batch.bytes.front()) == DatagramType::kHello;
    index = is_hello ? ++hello_count_ : std::to_integer<std::size_t>(batch.bytes[kThreadIndexOffset]);
  }
  index %= queues_.size();
  if (!queues_[index].enqueue_batch(batch)) return false;
  SocketSignal& signal = pool_->get_socket(index).get_signal();
  if (signal.is_raised()) return true;
  signal.raise_signal();
  update_due_times();
  return true;
}

void VirtualSocketPool::discard_batches() {
  for (VirtualReceiveQueue& queue : queues_) queue.discard_batches();
}

void VirtualSocketPool::update_due_times() const {
  for (VirtualThread* thread : threads) thread->update_due_time();
}

VirtualThread* VirtualSocketPool::find_running_thread() const {
  const Endpoint* endpoint = Endpoint::get_current();
  if (endpoint == nullptr) return nullptr;
  for (VirtualThread* thread : threads) {
    if (thread->has_endpoint(endpoint)) return thread;
  }
  return nullptr;
}

TimePoint VirtualSocketPool::get_time() const {
  const VirtualThread* thread = find_running_thread();
  return thread != nullptr ? thread->get_time() : network_.get_scheduler().get_time() + node_.clock_offset;
}

}  // namespace crpc::detail
