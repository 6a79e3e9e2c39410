#include "simulation/fleet.h"

#include <algorithm>
#include <tuple>

namespace crpc::simulation {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kEchoMethod = 1;

std::uint64_t sum_counter(const std::vector<testing::Node*>& nodes, Counter Statistics::*counter) {
  std::uint64_t sum = 0;
  for (testing::Node* node : nodes) {
    if (node->is_running()) sum += node->get_endpoint().get_statistics().*counter;
  }
  return sum;
}

}  // namespace

Fleet::Fleet(const FleetOptions& options) : simulation_({.seed = options.seed, .isolated_endpoints = true}) {
  simulation_.set_default_link({.latency = 25us, .faults = {.loss = options.loss, .jitter = 10us}});
  // Receiving and answering one datagram costs about 6 us on kernel UDP.
  const testing::NodeOptions node_options{
      .hardware = {.receive_queue_bytes = options.receive_queue_bytes, .cpu_per_batch = 6us}};
  const auto register_echo = [](Endpoint& endpoint) {
    endpoint.register_method(kEchoMethod, [](ServerCall call) { call.respond(call.request()); });
  };
  while (servers_.size() < options.server_count)
    servers_.push_back(&simulation_.add_server(register_echo, node_options));
  while (clients_.size() < options.client_count) clients_.push_back(&simulation_.add_client(node_options));
}

void Fleet::submit_call(std::size_t session_index) {
  sessions_[session_index].call(kEchoMethod, as_bytes(std::to_string(session_index)), {},
                                [this, session_index](const CallResult& result) {
                                  if (result.is_ok()) {
                                    if (as_text(result.response()) == std::to_string(session_index))
                                      ++report_.success_count;
                                  } else if (result.status != Status::kClosed) {
                                    ++report_.failure_counts[result.status];
                                    submit_call(session_index);
                                  }
                                });
}

PhaseReport Fleet::measure_phase(const std::function<void()>& run_phase) {
  report_ = {};
  const TimePoint start_time = simulation_.get_time();
  const testing::NetworkStatistics before = simulation_.get_statistics();
  const std::uint64_t handshakes_before = sum_counter(clients_, &Statistics::handshakes_completed);
  run_phase();
  const testing::NetworkStatistics& after = simulation_.get_statistics();
  report_.duration = simulation_.get_time() - start_time;
  report_.handshake_count = sum_counter(clients_, &Statistics::handshakes_completed) - handshakes_before;
  report_.datagram_count = after.datagrams_sent - before.datagrams_sent;
  report_.queue_drop_count = after.receive_queue_drops - before.receive_queue_drops;
  report_.poll_count = after.poll_count - before.poll_count;
  report_.server_connection_count = sum_counter(servers_, &Statistics::server_connections);
  return report_;
}

PhaseReport Fleet::call_all_servers() {
  if (sessions_.empty()) {
    for (testing::Node* client : clients_) {
      for (const testing::Node* server : servers_) sessions_.push_back(client->open_session(*server));
    }
  }
  return measure_phase([&] {
    for (std::size_t index = 0; index < sessions_.size(); ++index) submit_call(index);
    std::ignore = simulation_.run_until([&] { return report_.success_count == sessions_.size(); }, 60s);
  });
}

PhaseReport Fleet::run_idle(Duration duration) {
  return measure_phase([&] { simulation_.run_for(duration); });
}

void Fleet::restart_servers() {
  for (testing::Node* server : servers_) server->restart();
}

void Fleet::restart_clients() {
  for (testing::Node* client : clients_) client->restart();
  sessions_.clear();
}

}  // namespace crpc::simulation
