#include "testing/virtual_node.h"

#include <fmt/format.h>

#include <utility>

namespace crpc::detail {
namespace {

constexpr std::uint16_t kFirstPort = 7400;
constexpr std::size_t kMaxThreadCount = 256;

template <class Value>
void require_at_least(std::string_view name, Value value, Value minimum) {
  if (!(value >= minimum)) throw Error(fmt::format("{} is {}; the minimum is {}", name, value, minimum));
}

void validate_node_options(const testing::NodeOptions& options) {
  if (options.thread_count < 1 || options.thread_count > kMaxThreadCount) {
    throw Error(
        fmt::format("thread_count is {}; the range is 1 to {}", options.thread_count, kMaxThreadCount));
  }
  const testing::HardwareOptions& hardware = options.hardware;
  require_at_least("ingress_bits_per_second", hardware.ingress_bits_per_second, 0.0);
  require_at_least<std::size_t>("receive_queue_bytes", hardware.receive_queue_bytes, 1);
  require_at_least<Duration::rep>("cpu_per_poll in ns", hardware.cpu_per_poll.count(), 1);
  require_at_least<Duration::rep>("cpu_per_batch in ns", hardware.cpu_per_batch.count(), 0);
  require_at_least<Duration::rep>("cpu_per_datagram in ns", hardware.cpu_per_datagram.count(), 0);
  require_at_least("egress_bits_per_second", hardware.egress_bits_per_second, 0.0);
  require_at_least<Duration::rep>("coalescing_time in ns", hardware.coalescing_time.count(), 0);
  require_at_least<Duration::rep>("cpu_per_sent_batch in ns", hardware.cpu_per_sent_batch.count(), 0);
  require_at_least<Duration::rep>("cpu_per_sent_datagram in ns", hardware.cpu_per_sent_datagram.count(), 0);
}

}  // namespace

VirtualNode::VirtualNode(VirtualNetwork& network, const testing::NodeOptions& options, bool is_server,
                         testing::StartCallback on_start)
    : network_(network),
      state_{.hardware = options.hardware},
      address_(network.add_host(options.hardware)),
      endpoint_options_{.credentials = options.credentials.value(),
                        .limits = options.limits,
                        .tuning = options.tuning,
                        .log = options.log,
                        .interceptor = options.interceptor,
                        .service_name = options.service_name,
                        .on_security_event = options.on_security_event,
                        .client_interceptor = options.client_interceptor},
      thread_count_(options.thread_count),
      on_start_(std::move(on_start)) {
  validate_node_options(options);
  address_.port = kFirstPort;
  if (is_server) endpoint_options_.listen = address_.to_string();
}

Endpoint& VirtualNode::get_endpoint(std::size_t thread_index) {
  if (!is_running()) throw Error(fmt::format("node {} is not running", address_.to_string()));
  if (thread_index >= threads_.size()) {
    throw Error(fmt::format("thread_index is {}; thread_count is {}", thread_index, threads_.size()));
  }
  return threads_[thread_index]->get_endpoint();
}

void VirtualNode::start() {
  if (is_running()) throw Error(fmt::format("node {} is already running", address_.to_string()));
  const bool is_server = !endpoint_options_.listen.empty();
  VirtualSocketPool* sockets =
      is_server && thread_count_ > 1 ? &socket_pools_.emplace_back(network_, state_, address_) : nullptr;
  const std::shared_ptr<SocketPool> pool =
      sockets != nullptr ? sockets->create_pool(endpoint_options_, thread_count_) : nullptr;
  const auto client_group = std::make_shared<ClientGroup>();
  for (std::uint16_t index = 0; index < static_cast<std::uint16_t>(thread_count_); ++index) {
    Address address = address_;
    if (!is_server) address.port += index;
    threads_.push_back(std::make_unique<VirtualThread>(
        network_, state_, address, endpoint_options_,
        Environment{.pool = pool, .thread_index = index, .client_group = client_group}, sockets));
  }
  if (is_server) network_.bind_socket(address_, *this);
  set_paused(false);
  for (std::size_t index = 0; on_start_ && index < threads_.size(); ++index) on_start_(get_endpoint(index));
}

Endpoint& VirtualNode::add_client_endpoint(EndpointOptions options) {
  const Address address = get_client_address();
  if (client_service_name_) {
    options.listen = address.to_string();
    options.service_name = *client_service_name_;
  }
  threads_.push_back(std::make_unique<VirtualThread>(network_, state_, address, options));
  if (client_service_name_) network_.bind_socket(address, *threads_.back());
  return threads_.back()->get_endpoint();
}

bool VirtualNode::enqueue_batch(VirtualBatch& batch) {
  return socket_pools_.empty() ? threads_.front()->enqueue_batch(batch)
                               : socket_pools_.back().enqueue_batch(batch);
}

void VirtualNode::rebind_ports() {
  for (const auto& thread : threads_) thread->rebind_ports();
}

void VirtualNode::terminate_threads(bool mute) {
  if (!endpoint_options_.listen.empty()) network_.unbind_socket(address_);
  if (client_service_name_) network_.unbind_socket(get_client_address());
  if (!socket_pools_.empty()) socket_pools_.back().discard_batches();
  if (released_process_count_ < processes_.size()) processes_[released_process_count_++]->release_endpoints();
  for (auto& thread : std::exchange(threads_, {})) {
    thread->terminate(mute);
    terminated_threads_.push_back(std::move(thread));
  }
  set_paused(false);
  Scheduler& scheduler = network_.get_scheduler();
  if (network_.is_inside_poll()) {
    scheduler.schedule_task(scheduler.get_time(), [this] { destroy_terminated_endpoints(); });
  } else {
    destroy_terminated_endpoints();
  }
}

void VirtualNode::destroy_terminated_endpoints() {
  // NOLINTNEXTLINE(modernize-loop-convert): a callback that the destructor runs may append to the vector.
  for (std::size_t index = 0; index < terminated_threads_.size(); ++index) {
    if (!terminated_threads_[index]->is_blocked()) terminated_threads_[index]->destroy_endpoint();
  }
  while (finished_process_count_ < released_process_count_)
    processes_[finished_process_count_++]->finish_process();
  network_.get_scheduler().invalidate_due_times();
}

void VirtualNode::set_paused(bool is_paused) {
  state_.is_paused = is_paused;
  network_.get_scheduler().invalidate_due_times();
}

void VirtualNode::advance_clock(Duration jump) {
  require_at_least<Duration::rep>("the clock jump in ns", jump.count(), 0);
  state_.clock_offset += jump;
  network_.get_scheduler().invalidate_due_times();
}

void VirtualNode::consume_cpu_time(Duration duration, std::size_t thread_index) {
  require_at_least<Duration::rep>("the CPU time in ns", duration.count(), 0);
  get_endpoint(thread_index);  // Validates thread_index.
  threads_[thread_index]->consume_cpu_time(duration);
  if (Endpoint::get_current() != &get_endpoint(thread_index)) threads_[thread_index]->finish_work();
}

void VirtualNode::set_ingress_rate(double bits_per_second) {
  require_at_least("bits_per_second", bits_per_second, 0.0);
  network_.set_ingress_rate(address_, bits_per_second);
}

void VirtualNode::set_credentials(const Credentials& credentials) {
  for (std::size_t index = 0; index < thread_count_ && is_running(); ++index)
    get_endpoint(index).set_credentials(credentials);
  endpoint_options_.credentials = credentials;
  network_.get_scheduler().invalidate_due_times();
}

}  // namespace crpc::detail
