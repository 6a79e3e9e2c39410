#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "simulation/fleet.h"

namespace crpc::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kRowFormat = "{:<28}{:>10}{:>11}{:>12}{:>11}{:>13}{:>10}{:>13}  {}\n";

void print_phase(std::string_view name, const PhaseReport& report) {
  std::string failures;
  for (const auto& [status, count] : report.failure_counts)
    failures += fmt::format("{}={} ", to_string(status), count);
  fmt::print(kRowFormat, name, fmt::format("{:.1f}", report.duration / 1.0ms), report.success_count,
             report.handshake_count, report.datagram_count, report.queue_drop_count, report.poll_count,
             report.server_connection_count, failures.empty() ? "none" : failures);
}

/// Returns the heap bytes that `action` frees.
double measure_freed_bytes(const std::function<void()>& action) {
  const auto get_heap_bytes = [] {
    const struct mallinfo2 info = mallinfo2();
    return static_cast<double>(info.uordblks + info.hblkhd);
  };
  const double before = get_heap_bytes();
  action();
  return before - get_heap_bytes();
}

int run_fleet(const FleetOptions& options) {
  const std::size_t pair_count = options.server_count * options.client_count;
  fmt::print("{} servers, {} clients, {} pairs; times are virtual\n", options.server_count,
             options.client_count, pair_count);
  fmt::print(kRowFormat, "phase", "ms", "responses", "handshakes", "datagrams", "queue drops", "polls",
             "connections", "failed calls");
  Fleet fleet(options);
  bool is_complete = true;
  const auto call_all_servers = [&](std::string_view name) {
    const PhaseReport report = fleet.call_all_servers();
    print_phase(name, report);
    is_complete = is_complete && report.success_count == pair_count;
  };
  call_all_servers("simultaneous start-up");
  print_phase("first 10 s of idleness", fleet.run_idle(10s));
  call_all_servers("calls on open connections");
  print_phase("first 10 s of idleness", fleet.run_idle(10s));
  print_phase("next 120 s of idleness", fleet.run_idle(120s));
  call_all_servers("calls after idleness");
  fleet.run_idle(10s);
  // A restart replaces each endpoint by one without peers, so it frees exactly the memory of the peers.
  const double server_bytes = measure_freed_bytes([&] { fleet.restart_servers(); });
  call_all_servers("restart of all servers");
  fleet.run_idle(10s);
  const double client_bytes = measure_freed_bytes([&] { fleet.restart_clients(); });
  fmt::print("heap per peer with one session: {:.0f} B on a server, {:.0f} B on a client\n",
             server_bytes / static_cast<double>(pair_count), client_bytes / static_cast<double>(pair_count));
  if (!is_complete) fmt::print(stderr, "error: some pairs had no response within 60 s\n");
  return is_complete ? 0 : 1;
}

}  // namespace
}  // namespace crpc::simulation

int main(int argc, char** argv) {
  crpc::simulation::FleetOptions options;
  CLI::App app(
      "Connects every client to every server in virtual time: start-up, idleness, restart and memory.");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", options.server_count, "Server nodes")->check(CLI::Range(1, 2000));
  app.add_option("--clients", options.client_count, "Client nodes")->check(CLI::Range(1, 2000));
  app.add_option("--seed", options.seed, "Seeds loss, jitter and nonces");
  app.add_option("--loss", options.loss, "Loss probability per datagram")->check(CLI::Range(0.0, 0.5));
  app.add_option("--receive-queue-bytes", options.receive_queue_bytes, "Payload bytes that a socket holds")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  return crpc::simulation::run_fleet(options);
}
