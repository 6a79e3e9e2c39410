#include <tuple>
#include <utility>

#include "crpc/testing.h"
#include "testing/virtual_resolver.h"
#include "testing/virtual_service.h"

namespace crpc::testing {

struct Simulation::State final : detail::VirtualWaiter {
  explicit State(const SimulationOptions& options)
      : scheduler(options.isolated_endpoints), network(scheduler, options.seed) {
    network.fill_random(shared_key.bytes);
  }

  ~State() {
    if (current == this) current = nullptr;
    resolver->detach_simulation();
  }

  void wait_until(const std::function<bool()>& condition, Duration timeout) override {
    run_until(condition, timeout);
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    if (network.is_inside_poll()) {
      throw Error("Simulation::run_for and run_until cannot be called inside a handler, callback or filter");
    }
    const TimePoint limit = detail::add_saturating(scheduler.get_time(), timeout);
    scheduler.invalidate_due_times();
    while (!condition()) {
      if (!scheduler.run_step(limit)) return condition();
    }
    return true;
  }

  Node& add_node(NodeOptions options, bool is_server, StartCallback on_start) {
    if (!options.credentials) options.credentials = shared_key;
    Node& node = *nodes.emplace_back(
        std::make_unique<detail::VirtualNode>(network, options, is_server, std::move(on_start)));
    node.start();
    return node;
  }

  detail::Scheduler scheduler;
  detail::VirtualNetwork network;
  const std::shared_ptr<detail::VirtualResolver> resolver =
      std::make_shared<detail::VirtualResolver>(scheduler, network.statistics.dns_lookups);
  ClusterKey shared_key;
  std::vector<std::unique_ptr<detail::VirtualNode>> nodes;
};

Simulation::Simulation(const SimulationOptions& options) : state_(std::make_unique<State>(options)) {}

Simulation::~Simulation() {
  for (const auto& node : state_->nodes) node->crash();
  state_->scheduler.discard_tasks();
}

Node& Simulation::add_server(StartCallback on_start, const NodeOptions& options) {
  return state_->add_node(options, true, std::move(on_start));
}

Node& Simulation::add_client(const NodeOptions& options, StartCallback on_start) {
  return state_->add_node(options, false, std::move(on_start));
}

Node& Simulation::add_service(ServiceCallback on_start, const ServerOptions& server_options,
                              const ClientOptions& client_options, const HardwareOptions& hardware) {
  const auto select_credentials = [this](const Credentials& credentials) {
    return credentials.is_insecure() || !credentials.get_keys().empty() ? credentials : state_->shared_key;
  };
  ClientOptions keyed_client_options = client_options;
  keyed_client_options.credentials = select_credentials(client_options.credentials);
  detail::VirtualWaiter::current = state_.get();
  const auto start_service = [this, node_index = state_->nodes.size(), on_start = std::move(on_start),
                              server_options, keyed_client_options](const Endpoint& endpoint) {
    detail::VirtualNode& node = *state_->nodes[node_index];
    if (&endpoint != &node.get_endpoint(0)) return;
    const auto service = std::make_shared<detail::VirtualService>(state_->scheduler, node, server_options,
                                                                  keyed_client_options);
    node.attach_process(service);
    service->start_application(on_start);
  };
  return add_server(start_service, {.credentials = select_credentials(server_options.credentials),
                                    .limits = server_options.limits,
                                    .tuning = server_options.tuning,
                                    .log = server_options.log,
                                    .thread_count = server_options.thread_count,
                                    .hardware = hardware,
                                    .interceptor = server_options.interceptor,
                                    .service_name = server_options.service_name,
                                    .on_security_event = server_options.on_security_event,
                                    .client_interceptor = server_options.client_interceptor});
}

void Simulation::set_default_link(const LinkOptions& options) { state_->network.set_default_link(options); }

void Simulation::set_link(const Node& source, const Node& destination, const LinkOptions& options) {
  state_->network.set_link(source.get_address(), destination.get_address(), options);
}

void Simulation::partition_one_way(const Node& source, const Node& destination) {
  state_->network.add_partition(source.get_address(), destination.get_address());
}

void Simulation::partition_nodes(const Node& first, const Node& second) {
  partition_one_way(first, second);
  partition_one_way(second, first);
}

void Simulation::heal_partitions() { state_->network.heal_partitions(); }

void Simulation::set_dns_record(const std::string& name, std::vector<Address> addresses) {
  state_->resolver->records[name] = std::move(addresses);
}

void Simulation::set_dns_latency(Duration latency) {
  if (latency < Duration::zero()) throw Error("the DNS latency must not be negative");
  state_->resolver->latency = latency;
}

ServerName Simulation::resolve_name(const std::string& name) {
  const std::vector<Address>& addresses = state_->resolver->records[name];
  const auto state = std::make_shared<detail::NameState>(name, addresses, state_->resolver);
  state->lookup_error = "the simulation has no DNS record for \"" + name + "\"";
  return detail::NameState::make_name(state);
}

void Simulation::set_send_filter(DatagramFilter filter) {
  state_->network.send_filter = filter ? std::make_shared<DatagramFilter>(std::move(filter)) : nullptr;
}

void Simulation::set_receive_observer(DatagramObserver observer) {
  state_->network.receive_observer =
      observer ? std::make_shared<DatagramObserver>(std::move(observer)) : nullptr;
}

void Simulation::inject_datagram(const Datagram& datagram, Duration delay) {
  state_->network.inject_datagram(datagram, delay);
}

std::optional<Duration> Simulation::inject_cross_traffic(const Node& node, std::size_t packet_bytes) {
  return state_->network.enqueue_ingress_packet(node.get_address(), packet_bytes);
}

void Simulation::schedule_task(SaturatingDuration delay, OnceCallback<> task) {
  detail::Scheduler& scheduler = state_->scheduler;
  scheduler.schedule_task(detail::add_saturating(get_time(), delay),
                          [&scheduler, task = OnceCallback<>::Function(std::move(task))] {
                            task();
                            scheduler.invalidate_due_times();
                          });
}

void Simulation::run_for(SaturatingDuration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Simulation::run_until(const std::function<bool()>& condition, SaturatingDuration timeout) {
  return state_->run_until(condition, timeout);
}

TimePoint Simulation::get_time() const { return state_->scheduler.get_time(); }

const NetworkStatistics& Simulation::get_statistics() const { return state_->network.statistics; }

}  // namespace crpc::testing
