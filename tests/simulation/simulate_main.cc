#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <csignal>
#include <mutex>
#include <thread>
#include <tuple>
#include <vector>

#include "simulation/replication/limit_seed.h"
#include "simulation/replication/replication_seed.h"
#include "simulation/run_seed.h"

namespace crpc::simulation {
namespace {

struct Arguments {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  std::uint64_t max_failures = 10;
  bool trace = false;
  bool is_routing = false;
  bool is_replication = false;
  bool is_resumption = false;
  bool is_at_limits = false;
};

thread_local std::uint64_t current_seed = 0;

void report_fatal_signal(int signal_number) {
  std::array<char, 64> text{};
  const char* end = fmt::format_to(text.data(), "seed {}: crash: signal {}\n", current_seed, signal_number);
  std::ignore = write(STDOUT_FILENO, text.data(), end - text.data());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

int run_seeds(const Arguments& arguments) {
  const auto start_time = std::chrono::steady_clock::now();
  std::atomic<std::uint64_t> next_offset = 0;
  std::mutex mutex;
  EventCounts totals;
  std::uint64_t finished_count = 0;
  std::uint64_t failure_count = 0;
  auto* run_scenario = arguments.is_routing ? run_routing_seed : run_seed;
  if (arguments.is_replication) run_scenario = run_replication_seed;
  if (arguments.is_resumption) run_scenario = run_resumption_seed;
  if (arguments.is_at_limits) run_scenario = run_limit_seed;
  const auto run_job = [&] {
    for (std::uint64_t offset = next_offset++; offset < arguments.seed_count; offset = next_offset++) {
      current_seed = arguments.first_seed + offset;
      const SeedResult result = run_scenario(current_seed, arguments.trace ? stdout : nullptr);
      const std::lock_guard lock(mutex);
      ++finished_count;
      for (const auto& [key, count] : result.counts) totals[key] += count;
      if (!result.violation.empty()) {
        ++failure_count;
        fmt::print("seed {}: {}\n", current_seed, result.violation);
      }
      if (failure_count >= arguments.max_failures) return;
    }
  };
  std::vector<std::thread> jobs(arguments.job_count);
  for (std::thread& job : jobs) job = std::thread(run_job);
  for (std::thread& job : jobs) job.join();

  for (const auto& [key, count] : totals) fmt::print("{:<16}{:<28}{:>14}\n", key.first, key.second, count);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("{} seeds from {} in {:.1f} s: {} failed\n", finished_count, arguments.first_seed,
             elapsed.count(), failure_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace crpc::simulation

int main(int argc, char** argv) {
  crpc::simulation::Arguments arguments;
  CLI::App app(
      "Runs crpc endpoints under random faults in virtual time and checks the protocol's invariants.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.first_seed, "The first seed");
  app.add_option("--seed-count", arguments.seed_count, "Consecutive seeds to run")
      ->check(CLI::PositiveNumber);
  auto* jobs = app.add_option("--jobs", arguments.job_count, "Threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", arguments.max_failures, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--routing", arguments.is_routing, "Simulate exchanged addresses, stale DNS and redirects");
  app.add_flag("--replication", arguments.is_replication, "Simulate replicated shards and sharded sessions")
      ->excludes("--routing");
  app.add_flag("--resumption", arguments.is_resumption, "Add connections that resume without a key exchange")
      ->excludes("--routing", "--replication");
  app.add_flag("--limits", arguments.is_at_limits, "Simulate a loaded shard with a lasting impairment")
      ->excludes("--routing", "--replication", "--resumption");
  app.add_flag("--trace", arguments.trace, "Print every call, fault and decoded datagram")->excludes(jobs);
  CLI11_PARSE(app, argc, argv);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE}) {
    std::signal(signal_number, crpc::simulation::report_fatal_signal);
  }
  return crpc::simulation::run_seeds(arguments);
}
