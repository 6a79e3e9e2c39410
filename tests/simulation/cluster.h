#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "crpc/testing.h"
#include "simulation/datagram_cipher.h"
#include "simulation/random.h"
#include "simulation/run_seed.h"
#include "simulation/silence_monitor.h"

namespace crpc::simulation {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline constexpr std::size_t kIpv4AndUdpHeaderBytes = 28;

/// A node, and what has been done to it.
struct Machine {
  std::size_t index = 0;
  bool is_server = false;
  testing::NodeOptions options;
  testing::Node* node = nullptr;
  /// Counts the terminations, so it identifies the current or next process.
  std::uint32_t generation = 0;
  bool is_draining = false;
  bool has_drained = false;
  bool has_stalled = false;
  /// The generations that ended with an exit and not with a crash.
  std::set<std::uint32_t> exited_generations{};
  Duration clock_offset{};
  /// The keys that the machine has dropped in a rotation.
  std::set<detail::KeyId> dropped_key_ids{};
  /// For each thread, the local time at the end of its last pause, clock jump or stall.
  std::vector<TimePoint> stall_ends{};
  /// The local time at the end of the last pause.
  TimePoint resume_time{};
  /// An injected stall, the CPU time of a handler or a clock jump, on the clock of its thread.
  struct Stall {
    std::size_t thread_index;
    TimePoint start_time;
    TimePoint end_time;
  };
  /// Of the current process.
  std::vector<Stall> stalls{};
  /// Every detail::Peer::id that one of its endpoints has used.
  std::set<std::uint64_t> peer_ids{};

  /// The methods that this generation has deferred, and how many first did while a thread was at
  /// max_deferred_calls.
  std::set<MethodId> deferring_methods{};
  std::size_t unforeseen_deferral_count = 0;
  /// By how much its large responses may exceed max_server_memory_bytes.
  std::size_t large_response_bytes = 0;
  /// For how long the next handler blocks its thread.
  Duration handler_stall{};

  std::size_t find_thread_index(const Endpoint& endpoint) const;
  bool is_drained() const;
  bool has_incoming_connections() const;
  std::size_t count_threads_at_deferral_limit() const;
  bool has_small_memory() const {
    return options.limits.max_server_memory_bytes < Limits{}.max_server_memory_bytes;
  }
};

/// The randomly configured machines of one seed, and its result.
class Cluster {
 public:
  Cluster(std::uint64_t seed, std::FILE* trace_file);

  /// Adds the nodes. `on_start` runs for each endpoint of each process.
  void start_machines(const std::function<void(Machine&, Endpoint&)>& on_start);
  void terminate_process(Machine& machine, bool is_crash);
  /// Blocks a thread of `machine`, from its current time on.
  void stall_thread(Machine& machine, std::size_t thread_index, Duration duration);
  Machine& get_machine(const Address& address);
  Machine& draw_server() { return machines[random.draw_index(server_count)]; }
  ClusterKey draw_key();
  TimePoint get_local_time(const Machine& machine) const {
    return simulation.get_time() + machine.clock_offset;
  }

  /// Returns false at `timeout`. Returns true early after a violation.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

  /// Records a violation of `check` unless `condition` holds.
  template <class... Arguments>
  void require(bool condition, std::string_view check, fmt::format_string<Arguments...> format,
               Arguments&&... arguments) {
    if (condition || has_violation()) return;
    result.violation =
        fmt::format("{}: {}", check, fmt::format(format, std::forward<Arguments>(arguments)...));
    write_trace("VIOLATION {}", result.violation);
  }
  bool has_violation() const { return !result.violation.empty(); }
  void count_event(std::string_view category, std::string_view name, std::uint64_t count = 1) {
    result.counts[{category, name}] += count;
  }

  bool is_tracing() const { return trace_file_ != nullptr; }
  template <class... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!is_tracing()) return;
    fmt::print(trace_file_, "{:14.3f} us  {}\n", (simulation.get_time() - start_time_) / 1.0us,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Random random;
  /// For held calls, so that a seed without them keeps its other draws.
  Random holding_random;
  SeedResult result;
  /// Servers come first. Every machine also makes calls.
  std::deque<Machine> machines;
  std::size_t server_count;
  /// The one-way delay of a link without faults.
  Duration latency;
  bool is_insecure;
  /// See run_resumption_seed.
  bool resumes_connections = false;
  /// The links are slow, and the workload exceeds their capacity or that of a server for long enough to start
  /// admission control.
  bool has_overload = random.draw_event(0.04);
  DatagramCipher cipher{is_insecure};
  Credentials credentials;
  /// Set by the first fault that can end a connection. Until then no call may report a lost connection.
  bool may_lose_connections = false;
  /// The clients and servers between which a handler has outlasted its abandoned call by the give_up_timeout.
  /// Only their connections may end for that.
  std::set<std::pair<const Machine*, const Machine*>> hung_pairs;
  /// WireChecker maintains it.
  SilenceMonitor silences;
  /// Set when a machine first gets a key that its peers lack.
  bool may_fail_authentication = false;
  bool has_retired_key = false;
  /// An idle client whose port has changed misses the notice of a drain, which then ends without it.
  bool has_rebound_ports = false;
  /// Set once a datagram has reached the wrong machine and a control reply has had its source address
  /// changed. Together these imitate NAT, so that reply can count as one of the dialled server.
  bool may_impersonate_server = false;
  testing::Simulation simulation;

 private:
  testing::NodeOptions draw_node_options(bool is_server);

  std::FILE* trace_file_;
  TimePoint start_time_ = simulation.get_time();
};

}  // namespace crpc::simulation
