#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

#include "simulation/consensus/run_consensus_seed.h"

int main(int argument_count, char** arguments) {
  using crpc::replication::detail::simulation::run_consensus_seed;
  using crpc::replication::detail::simulation::SeedResult;
  using crpc::replication::detail::simulation::ShardCounters;

  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::uint64_t max_failure_count = 10;
  unsigned job_count = 1;
  int trace_level = 0;
  bool has_resource_faults = false;
  CLI::App app("Runs the agreement protocol of one shard under random faults, in virtual time.");
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--seed-count", seed_count, "How many seeds to run")->capture_default_str();
  app.add_option("--max-failures", max_failure_count, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_option("--jobs", job_count, "Threads")->check(CLI::Range(1, 1024))->capture_default_str();
  app.add_flag("-v,--trace", trace_level, "Print faults, roles and records; twice, also each message");
  app.add_flag("--limits", has_resource_faults,
               "Add slow apply, slow links, large entries and failing snapshots");
  CLI11_PARSE(app, argument_count, arguments);

  std::atomic<std::uint64_t> next_offset = 0;
  std::atomic<std::uint64_t> failure_count = 0;
  std::mutex mutex;
  ShardCounters total;
  std::uint64_t run_count = 0;
  std::uint64_t recovery_count = 0;
  const auto run_seeds = [&] {
    for (std::uint64_t offset = 0;
         failure_count < max_failure_count && (offset = next_offset++) < seed_count;) {
      const SeedResult result = run_consensus_seed(first_seed + offset, trace_level, has_resource_faults);
      const std::lock_guard lock(mutex);
      ++run_count;
      recovery_count += result.was_recovered;
      total.committed_commands += result.counters.committed_commands;
      total.answered_queries += result.counters.answered_queries;
      total.takeovers += result.counters.takeovers;
      total.member_changes += result.counters.member_changes;
      total.snapshots += result.counters.snapshots;
      if (result.violation.empty()) continue;
      ++failure_count;
      fmt::print("seed {}: {}\n", first_seed + offset, result.violation);
      std::fflush(stdout);
    }
  };
  {
    std::vector<std::jthread> threads(job_count);
    for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  }
  fmt::print(
      "{} of {} seeds failed: {} commands, {} queries, {} takeovers, {} changes of members, "
      "{} snapshots written or read, {} recoveries\n",
      failure_count.load(), run_count, total.committed_commands, total.answered_queries, total.takeovers,
      total.member_changes, total.snapshots, recovery_count);
  return failure_count == 0 ? 0 : 1;
}
