#include "simulation/cluster.h"

#include <algorithm>

namespace crpc::simulation {
namespace {

/// Far above what any seed needs; an endpoint that spins or a message loop reaches it quickly.
constexpr std::uint64_t kMaxPollCount = 3'000'000;

Limits draw_small_limits(Random& random) {
  Limits limits;
  const auto reduce_limit = [&]<class Value>(Value& limit, std::size_t low, std::size_t high) {
    if (random.draw_event(0.3)) limit = static_cast<Value>(random.draw_log_uniform(low, high));
  };
  reduce_limit(limits.max_message_bytes, 64, 100'000);
  reduce_limit(limits.max_queued_calls, 1, 32);
  reduce_limit(limits.max_queued_bytes, 1024, 200'000);
  reduce_limit(limits.max_server_memory_bytes, 16384, 200'000);
  reduce_limit(limits.max_response_memory_bytes, 1024, 100'000);
  reduce_limit(limits.max_deferred_calls, 1, 8);
  reduce_limit(limits.max_connections, 1, 16);
  reduce_limit(limits.max_unconfirmed_connections, 1, 4);
  reduce_limit(limits.max_slots_per_session, 1, 8);
  if (limits.max_slots_per_session <= 8) {
    reduce_limit(limits.max_credits_per_session, limits.max_slots_per_session, 24);
  }
  return limits;
}

testing::HardwareOptions draw_hardware(Random& random) {
  testing::HardwareOptions hardware{.mtu = random.draw_value<std::uint32_t>({1500, 1500, 9000})};
  if (random.draw_event(0.2)) {
    hardware.ingress_bits_per_second = 1e6 * static_cast<double>(random.draw_log_uniform(100, 25'000));
    hardware.ingress_queue_bytes = random.draw_log_uniform(3000, 65536);
  }
  if (random.draw_event(0.2)) hardware.receive_queue_bytes = random.draw_log_uniform(3000, 212'992);
  if (random.draw_event(0.3)) {
    hardware.cpu_per_batch = random.draw_duration(1us, 50us);
    hardware.cpu_per_datagram = 100ns;
  }
  return hardware;
}

}  // namespace

bool Machine::is_drained() const {
  for (std::size_t thread_index = 0; is_draining && thread_index < options.thread_count; ++thread_index) {
    if (!node->get_endpoint(thread_index).is_drained()) return false;
  }
  return is_draining;
}

std::size_t Machine::find_thread_index(const Endpoint& endpoint) const {
  std::size_t thread_index = 0;
  while (&node->get_endpoint(thread_index) != &endpoint) ++thread_index;
  return thread_index;
}

std::size_t Machine::count_threads_at_deferral_limit() const {
  std::size_t thread_count = 0;
  for (std::size_t thread_index = 0; thread_index < options.thread_count; ++thread_index) {
    if (node->get_endpoint(thread_index).get_statistics().deferred_calls >= options.limits.max_deferred_calls)
      ++thread_count;
  }
  return thread_count;
}

bool Machine::has_incoming_connections() const {
  for (std::size_t thread_index = 0; thread_index < options.thread_count; ++thread_index) {
    if (node->get_endpoint(thread_index).get_statistics().server_connections > 0) return true;
  }
  return false;
}

Cluster::Cluster(std::uint64_t seed, std::FILE* trace_file)
    : random(seed),
      holding_random(~seed),
      server_count(random.draw_value<std::size_t>({1, 1, 2, 3})),
      latency(random.draw_duration(5us, 2ms)),
      is_insecure(random.draw_event(0.5)),
      credentials(is_insecure ? Credentials::make_insecure() : Credentials(draw_key())),
      simulation({.seed = random.draw_bits()}),
      trace_file_(trace_file) {}

ClusterKey Cluster::draw_key() {
  ClusterKey key;
  for (std::byte& byte : key.bytes) byte = static_cast<std::byte>(random.draw_bits());
  cipher.add_key(key);
  return key;
}

testing::NodeOptions Cluster::draw_node_options(bool is_server) {
  testing::NodeOptions options{.credentials = credentials, .hardware = draw_hardware(random)};
  if (has_overload) options.hardware.ingress_bits_per_second = 1e8;
  if (random.draw_event(0.3)) options.limits = draw_small_limits(random);
  if (is_server && random.draw_event(0.25)) options.thread_count = random.draw_uniform(2, 3);
  Tuning& tuning = options.tuning;
  if (random.draw_event(0.4)) tuning.mtu = random.draw_value<std::uint32_t>({576, 577, 1280, 1500, 4000});
  if (random.draw_event(0.1)) tuning.offload = false;
  if (random.draw_event(0.2)) tuning.max_batch_delay = 0ns;
  // Both timeouts stay far above the round-trip time, as in any working configuration.
  const Duration shortest_timeout = std::max<Duration>(100ms, latency * 500);
  if (random.draw_event(0.7)) tuning.idle_timeout = random.draw_duration(shortest_timeout, 2s);
  if (random.draw_event(0.7)) tuning.give_up_timeout = random.draw_duration(shortest_timeout, 2s);
  return options;
}

void Cluster::start_machines(const std::function<void(Machine&, Endpoint&)>& on_start) {
  simulation.set_default_link({.latency = latency});
  count_event("cluster", is_insecure ? "insecure" : "secure");
  write_trace("latency {} ns, insecure {}", latency.count(), is_insecure);
  const std::size_t machine_count = server_count + random.draw_value<std::size_t>({1, 1, 2, 3});
  for (std::size_t index = 0; index < machine_count; ++index) {
    const bool is_server = index < server_count;
    Machine& machine = machines.emplace_back(Machine{index, is_server, draw_node_options(is_server)});
    machine.stall_ends.resize(machine.options.thread_count);
    machine.options.log = [this, index](LogLevel, std::string_view text) {
      write_trace("m{} log: {}", index, text);
      // No callback of the workload throws, so the exception is the library's.
      require(!text.starts_with("a callback threw"), "log", "m{} logged: {}", index, text);
    };
    const auto start_endpoint = [on_start, &machine](Endpoint& endpoint) { on_start(machine, endpoint); };
    machine.node = is_server ? &simulation.add_server(start_endpoint, machine.options)
                             : &simulation.add_client(machine.options, start_endpoint);
    const Limits& limits = machine.options.limits;
    const Tuning& tuning = machine.options.tuning;
    const testing::HardwareOptions& hardware = machine.options.hardware;
    write_trace(
        "m{} server={} threads={} mtu={} idle_ms={} give_up_ms={} ingress_bps={} receive_queue={} "
        "cpu_per_batch_ns={}",
        index, is_server, machine.options.thread_count, tuning.mtu, tuning.idle_timeout / 1ms,
        tuning.give_up_timeout / 1ms, hardware.ingress_bits_per_second, hardware.receive_queue_bytes,
        hardware.cpu_per_batch.count());
    write_trace(
        "m{} limits: message={} queued_calls={} queued_bytes={} memory={} deferred={} connections={} "
        "unconfirmed={} response_memory={} slots={} credits={}",
        index, limits.max_message_bytes, limits.max_queued_calls, limits.max_queued_bytes,
        limits.max_server_memory_bytes, limits.max_deferred_calls, limits.max_connections,
        limits.max_unconfirmed_connections, limits.max_response_memory_bytes, limits.max_slots_per_session,
        limits.max_credits_per_session);
  }
}

void Cluster::stall_thread(Machine& machine, std::size_t thread_index, Duration duration) {
  machine.node->consume_cpu_time(duration, thread_index);
  machine.has_stalled = true;
  // The stall starts after the CPU time that the thread has already consumed.
  const TimePoint end_time = machine.node->get_endpoint(thread_index).get_time();
  machine.stall_ends[thread_index] = end_time;
  machine.stalls.push_back({thread_index, end_time - duration, end_time});
}

void Cluster::terminate_process(Machine& machine, bool is_crash) {
  if (!machine.node->is_running()) return;
  write_trace("m{} {}", machine.index, is_crash ? "crashes" : "exits");
  if (is_crash || !machine.is_drained() || (has_rebound_ports && machine.has_incoming_connections()))
    may_lose_connections = true;
  if (!is_crash) machine.exited_generations.insert(machine.generation);
  ++machine.generation;
  machine.stalls.clear();
  machine.deferring_methods.clear();
  machine.unforeseen_deferral_count = 0;
  machine.is_draining = false;
  if (is_crash) {
    machine.node->crash();
  } else {
    machine.node->stop();
  }
}

Machine& Cluster::get_machine(const Address& address) {
  return *std::find_if(machines.begin(), machines.end(),
                       [&](const Machine& machine) { return machine.node->get_address().ip == address.ip; });
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const std::uint64_t& poll_count = simulation.get_statistics().poll_count;
  return simulation.run_until(
      [&] {
        require(poll_count < kMaxPollCount, "livelock", "the endpoints were polled {} times", poll_count);
        return has_violation() || condition();
      },
      timeout);
}

void Cluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

}  // namespace crpc::simulation
