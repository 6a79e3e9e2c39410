#include "testing/virtual_thread.h"

#include <utility>

#include "endpoint/event_loop.h"
#include "testing/virtual_socket_pool.h"

namespace crpc::detail {
namespace {

constexpr std::uint16_t kFirstEphemeralPort = 32768;

}  // namespace

class VirtualThread::SocketTransport final : public Transport {
 public:
  explicit SocketTransport(VirtualThread& thread) : thread_(thread) {}

  void send_batches(std::span<const OutgoingBatch> batches) override { thread_.send_batches(batches); }
  std::span<const ReceivedBatch> receive_batches(TimePoint /*now*/) override {
    return thread_.receive_batches();
  }
  Address get_local_address() const override { return thread_.address_; }
  std::uint32_t read_route_mtu(const Address& /*destination*/) override { return thread_.node_.hardware.mtu; }
  std::uint16_t open_source_port() override { return thread_.open_source_port(); }
  void close_source_port(std::uint16_t port) override { thread_.close_source_port(port); }
  std::size_t get_receive_capacity() const override { return thread_.node_.hardware.receive_queue_bytes; }

 private:
  VirtualThread& thread_;
};

VirtualThread::VirtualThread(VirtualNetwork& network, NodeState& node, const Address& address,
                             const EndpointOptions& options, Environment environment,
                             VirtualSocketPool* sockets)
    : Actor(network.get_scheduler(), node.actor_group),
      network_(network),
      scheduler_(network.get_scheduler()),
      node_(node),
      address_(address),
      receive_queue_(network, node),
      sockets_(sockets) {
  environment.transport = std::make_unique<SocketTransport>(*this);
  environment.clock = std::shared_ptr<const Clock>(std::shared_ptr<void>(), this);
  environment.entropy = [&network](std::span<std::byte> output) { network.fill_random(output); };
  environment.wait_until = [this](TimePoint time) { wait_until(time); };
  endpoint_ = std::make_unique<Endpoint>(options, std::move(environment));
  endpoint_address_ = endpoint_.get();
  pool_thread_ = EventLoop::get_loop(*endpoint_).get_pool_thread();
  if (sockets_ != nullptr) sockets_->threads.push_back(this);
  if (!options.listen.empty()) return;
  network_ports_[0] = address_.port;
  network_.bind_socket(address_, *this);
}

VirtualThread::~VirtualThread() {
  terminate(true);
  destroy_endpoint();
  if (sockets_ != nullptr) std::erase(sockets_->threads, this);
}

void VirtualThread::terminate(bool mute) {
  is_muted_ = is_muted_ || mute;
  if (std::exchange(is_terminated_, true)) return;
  for (const auto& entry : network_ports_) unbind_port(entry.second);
  receive_queue_.discard_batches();
  retire_actor();
}

std::uint16_t VirtualThread::bind_ephemeral_port() {
  const auto port = static_cast<std::uint16_t>(kFirstEphemeralPort | node_.opened_port_count++);
  if (is_terminated_ || network_ports_.contains(port) || !node_.ephemeral_ports.insert(port).second) return 0;
  network_.bind_socket({.ip = address_.ip, .port = port}, *this);
  return port;
}

void VirtualThread::unbind_port(std::uint16_t port) {
  node_.ephemeral_ports.erase(port);
  network_.unbind_socket({.ip = address_.ip, .port = port});
}

void VirtualThread::rebind_ports() {
  for (auto& entry : network_ports_) {
    if (const std::uint16_t port = bind_ephemeral_port()) unbind_port(std::exchange(entry.second, port));
  }
}

std::uint16_t VirtualThread::open_source_port() {
  const std::uint16_t port = bind_ephemeral_port();
  if (port != 0) network_ports_[port] = port;
  return port;
}

void VirtualThread::close_source_port(std::uint16_t port) {
  if (!is_terminated_) unbind_port(network_ports_.at(port));
  network_ports_.erase(port);
}

TimePoint VirtualThread::compute_due_time() const {
  if (is_terminated_ || node_.is_paused) return TimePoint::max();
  if (!receive_queue_.empty()) return busy_until_;
  TimePoint deadline = endpoint_->get_next_deadline();
  if (pool_thread_ != nullptr) deadline = std::min(deadline, pool_thread_->find_steal_time(get_time()));
  if (deadline == TimePoint::max()) return deadline;
  return std::max(deadline, busy_until_ + node_.clock_offset) - node_.clock_offset;
}

void VirtualThread::update_due_time() { set_due_time(is_blocked_ ? TimePoint::max() : compute_due_time()); }

void VirtualThread::run_step() {
  // A filter or observer may have paused the node since its due time was computed.
  if (!node_.is_paused) {
    ++network_.statistics.poll_count;
    busy_until_ = get_cpu_time() + node_.hardware.cpu_per_poll;
    endpoint_->poll();
  }
  finish_work(/*updates_pool=*/!scheduler_.is_updated_alone(node_.actor_group));
}

void VirtualThread::finish_work(bool updates_pool) {
  if (sockets_ == nullptr || is_terminated_) return update_due_time();
  // A poll that follows at once continues the round.
  pool_thread_->record_wait(get_time() + node_.hardware.cpu_per_poll);
  if (updates_pool) sockets_->update_due_times();
}

// The caller polls this endpoint itself, so the scheduler runs everything else until it has work.
void VirtualThread::wait_until(TimePoint local_time) {
  if (scheduler_.is_inside_actor()) throw Error("a simulated endpoint cannot block inside a poll");
  busy_until_ = get_cpu_time() + node_.hardware.cpu_per_poll;
  const ScopedFlag blocked(is_blocked_);
  scheduler_.invalidate_due_times();
  TimePoint limit;
  do {
    limit = local_time == TimePoint::max() ? local_time : local_time - node_.clock_offset;
    limit = std::min(std::max(limit, busy_until_), compute_due_time());
  } while (scheduler_.run_step(limit));
  scheduler_.invalidate_due_times();
  if (limit == TimePoint::max())
    throw Error("deadlock: an endpoint blocks without a timeout and no event is pending");
}

bool VirtualThread::enqueue_batch(VirtualBatch& batch) {
  if (!receive_queue_.enqueue_batch(batch)) return false;
  update_due_time();
  return true;
}

std::span<const ReceivedBatch> VirtualThread::receive_batches() {
  is_dropping_replies_ = false;
  if (endpoint_) handlers_run_before_poll_ = endpoint_->get_statistics().handlers_run;
  const std::span<ReceivedBatch> batches = receive_queue_.receive_batches(*this);
  for (ReceivedBatch& batch : batches) {
    const std::uint16_t port = batch.destination.port;
    // The source port of a server may have been closed or rebound since the batch arrived.
    if (network_ports_.contains(0) || port == address_.port) batch.destination.port = 0;
    for (const auto& [local_port, network_port] : network_ports_) {
      if (network_port == port) batch.destination.port = local_port;
    }
  }
  return batches;
}

void VirtualThread::send_batches(std::span<const OutgoingBatch> batches) {
  if (node_.replies_to_drop > 0 && !is_dropping_replies_ && !is_terminated_ &&
      endpoint_->get_statistics().handlers_run != handlers_run_before_poll_) {
    --node_.replies_to_drop;
    is_dropping_replies_ = true;
  }
  if (is_dropping_replies_) return;
  for (const OutgoingBatch& batch : batches) {
    const auto datagram_count =
        static_cast<Duration::rep>((batch.bytes.size() + batch.segment_size - 1) / batch.segment_size);
    consume_cpu_time(node_.hardware.cpu_per_sent_batch +
                     node_.hardware.cpu_per_sent_datagram * datagram_count);
    Address source = address_;
    const auto entry = network_ports_.find(batch.source.port);
    if (entry != network_ports_.end()) source.port = entry->second;
    if (entry != network_ports_.end() || batch.source.port == 0)
      network_.send_batch(source, batch, get_cpu_time(), is_muted_);
  }
}

}  // namespace crpc::detail
