#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <numeric>
#include <thread>

#include "simulation/control/simulator/families.h"
#include "simulation/control/simulator/named_scenarios.h"
#include "simulation/control/simulator/report.h"

namespace crpc::testing {
namespace {

constexpr std::string_view kAllNamedScenarios = "named";

std::vector<std::string> list_selectable_names() {
  std::vector<std::string> names = list_family_names();
  names.emplace_back(kAllNamedScenarios);
  for (const Scenario& scenario : list_named_scenarios(1)) names.push_back(scenario.name);
  return names;
}

std::vector<Scenario> select_scenarios(const std::string& name, std::uint64_t seed) {
  if (name == kAllNamedScenarios) return list_named_scenarios(seed);
  const bool is_family = std::ranges::count(list_family_names(), name) > 0;
  return {is_family ? draw_scenario(name, seed) : get_named_scenario(name, seed)};
}

void score_in_parallel(std::vector<ScoredScenario>& results, unsigned job_count) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(job_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < results.size(); index = next_index++)
        results[index].score = score_scenario(results[index].scenario);
    });
  }
}

int run_command(int argument_count, char** arguments) {
  std::vector<std::string> names = list_family_names();
  std::uint64_t first_seed = 1;
  std::size_t seed_count = 20;
  std::vector<std::uint64_t> seeds;
  std::string rows = "auto";
  bool is_verbose = false;
  double trace_milliseconds = 0;
  unsigned job_count = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  CLI::App app(
      "Scores congestion, batching and admission control in virtual time. The goals, in order of rank: the "
      "p99 "
      "that transfers add to a bystander, failures below capacity, failures from 100 ms after an incident, "
      "queue "
      "drops, goodput, and unknown outcomes.");
  app.option_defaults()->always_capture_default();
  app.add_option("names", names, "Families to draw from, named scenarios, or \"named\" for all of those")
      ->check(CLI::IsMember(list_selectable_names()));
  app.add_option("--first-seed", first_seed, "The first seed of the range");
  app.add_option("--seed-count", seed_count, "Number of seeds for each name")->check(CLI::Range(1, 1000000));
  app.add_option("--seed", seeds, "These seeds instead of a range");
  app.add_option("--rows", rows,
                 "Scenarios to print above the summary; auto is all with --seed, otherwise none")
      ->check(CLI::IsMember({"auto", "none", "missed", "all"}));
  app.add_flag("-v,--verbose", is_verbose, "Describe each printed scenario");
  app.add_option(
         "--trace-ms", trace_milliseconds,
         "At this interval, print the network, the first connection and each group of calls (times in us)")
      ->check(CLI::Range(0.0, 1e4));
  app.add_option("--jobs", job_count, "Number of threads")->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argument_count, arguments);

  if (rows == "auto") rows = seeds.empty() ? "none" : "all";
  if (seeds.empty()) {
    seeds.resize(seed_count);
    std::iota(seeds.begin(), seeds.end(), first_seed);
  }
  std::vector<ScoredScenario> results;
  for (const std::string& name : names) {
    for (const std::uint64_t seed : seeds) {
      for (const Scenario& scenario : select_scenarios(name, seed)) results.push_back({scenario, {}});
    }
  }
  if (trace_milliseconds > 0) {
    for (auto& [scenario, score] : results) {
      fmt::print("{}\n", describe_scenario(scenario));
      score =
          score_scenario(scenario, make_printing_tracer(scenario, from_seconds(trace_milliseconds / 1000)));
    }
  } else {
    score_in_parallel(results, job_count);
  }

  std::vector<ScoredScenario> printed_results;
  std::ranges::copy_if(results, std::back_inserter(printed_results), [&rows](const ScoredScenario& result) {
    return rows == "all" || (rows == "missed" && find_missed_goal(result));
  });
  print_results(printed_results, is_verbose);
  if (seeds.size() > 1 || printed_results.empty()) print_summary(results);
  return 0;
}

}  // namespace
}  // namespace crpc::testing

int main(int argc, char** argv) try {
  return crpc::testing::run_command(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
