#include "simulation/run_seed.h"

#include "simulation/fault_injector.h"
#include "simulation/liveness_checker.h"
#include "simulation/wire_checker.h"
#include "simulation/workload.h"

namespace crpc::simulation {
namespace {

/// Only new responses may take the memory beyond its limit, so the allowance falls with the excess.
void lower_memory_allowance(Machine& machine) {
  std::size_t max_memory_bytes = 0;
  for (std::size_t index = 0; index < machine.options.thread_count; ++index) {
    const Statistics& statistics = machine.node->get_endpoint(index).get_statistics();
    // The gauge may not include the response of a deferred call yet.
    if (statistics.deferred_calls > 0) return;
    max_memory_bytes = std::max<std::size_t>(max_memory_bytes, statistics.server_memory_bytes);
  }
  // Small calls keep a sixteenth of the limit.
  const std::size_t limit_bytes = machine.options.limits.max_server_memory_bytes;
  const std::size_t excess_bytes = std::max(max_memory_bytes + limit_bytes / 16, limit_bytes) - limit_bytes;
  machine.large_response_bytes = std::min(machine.large_response_bytes, excess_bytes);
}

void check_limits(Cluster& cluster, CallHistory& history, const Process& process) {
  const Statistics& statistics = process.endpoint->get_statistics();
  const Limits& limits = process.machine->options.limits;
  const auto check_gauge = [&](std::string_view name, std::uint64_t value, std::size_t limit) {
    cluster.require(value <= limit, "limit", "{} of m{} is {}; the limit is {}", name, process.machine->index,
                    value, limit);
  };

  Machine& machine = *process.machine;
  lower_memory_allowance(machine);
  check_gauge("server_memory_bytes", statistics.server_memory_bytes,
              limits.max_server_memory_bytes + machine.large_response_bytes);
  check_gauge("deferred_calls", statistics.deferred_calls,
              limits.max_deferred_calls + process.machine->unforeseen_deferral_count);
  check_gauge("server_connections", statistics.server_connections, limits.max_connections);
  // A single response may exceed the limit.
  const auto is_only_response = [&](const CallRecord& call) {
    return call.is_answered && !call.is_finished() &&
           call.plan.response_bytes == statistics.response_memory_bytes;
  };
  if (statistics.response_memory_bytes > 0 &&
      std::none_of(history.get_calls().begin(), history.get_calls().end(), is_only_response))
    check_gauge("response_memory_bytes", statistics.response_memory_bytes, limits.max_response_memory_bytes);
}

void run_random_steps(Cluster& cluster, CallHistory& history, Workload& workload, FaultInjector& injector) {
  Random& random = cluster.random;
  const double fault_probability = random.draw_value({0.02, 0.1, 0.3});
  const Duration max_interval =
      cluster.has_overload ? 100ms : cluster.latency * random.draw_value({1, 10, 100});
  if (cluster.has_overload) workload.start_overload();
  for (std::size_t count = random.draw_log_uniform(10, 150); count > 0 && !cluster.has_violation(); --count) {
    if (random.draw_event(fault_probability)) {
      injector.inject_random_fault();
    } else {
      workload.run_random_action();
    }
    if (random.draw_event(0.7)) cluster.run_for(random.draw_duration(cluster.latency / 10, max_interval));
    for (const Process& process : workload.get_processes()) {
      if (process.is_alive()) check_limits(cluster, history, process);
    }
  }
}

void count_outcomes(Cluster& cluster, CallHistory& history) {
  for (const CallRecord& call : history.get_calls()) {
    if (call.completion) {
      cluster.count_event("status", to_string(call.completion->status));
      cluster.count_event("execution", to_string(call.completion->execution));
    }
    if (call.resolution) cluster.count_event("resolution", to_string(call.resolution->execution));
  }
  const testing::NetworkStatistics& network = cluster.simulation.get_statistics();
  cluster.count_event("total", "calls", history.get_calls().size());
  cluster.count_event("total", "datagrams", network.datagrams_sent);
  cluster.count_event("total", "polls", network.poll_count);
  cluster.count_event("drop", "link", network.link_drops);
  cluster.count_event("drop", "ingress_queue", network.ingress_queue_drops);
  cluster.count_event("drop", "receive_queue", network.receive_queue_drops);
}

SeedResult run_cluster(std::uint64_t seed, std::FILE* trace, bool resumes_connections) {
  Cluster cluster(seed, trace);
  cluster.resumes_connections = resumes_connections;
  CallHistory history(cluster);
  WireChecker wire_checker(cluster, history);
  Workload workload(cluster, history);
  FaultInjector injector(cluster);
  cluster.simulation.set_send_filter([&](const testing::Datagram& datagram) {
    wire_checker.check_sent_datagram(datagram);
    return injector.filter_datagram(datagram);
  });
  cluster.simulation.set_receive_observer(
      [&](const testing::Datagram& datagram) { wire_checker.record_received_datagram(datagram); });
  cluster.start_machines(
      [&](Machine& machine, Endpoint& endpoint) { workload.start_endpoint(machine, endpoint); });

  run_random_steps(cluster, history, workload, injector);
  workload.stop_random_actions();
  injector.end_faults();

  LivenessChecker liveness(cluster, history, workload);
  liveness.check_drains_finish();
  liveness.check_calls_finish();
  liveness.check_new_calls_succeed();
  liveness.check_resources_return();
  if (cluster.random.draw_event(0.2)) injector.replay_all_datagrams();

  for (Machine& machine : cluster.machines) cluster.terminate_process(machine, true);
  cluster.require(history.find_unfinished_call() == nullptr, "completion", "a call outlived its endpoint");
  count_outcomes(cluster, history);
  return std::move(cluster.result);
}

}  // namespace

SeedResult run_seed(std::uint64_t seed, std::FILE* trace) { return run_cluster(seed, trace, false); }

SeedResult run_resumption_seed(std::uint64_t seed, std::FILE* trace) {
  return run_cluster(seed, trace, true);
}

}  // namespace crpc::simulation
