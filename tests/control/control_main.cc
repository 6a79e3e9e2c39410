#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <numeric>
#include <thread>
#include <vector>

#include "control/scenario.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

struct Row {
  Scenario scenario;
  ScenarioResult result;

  bool has_tcp() const { return scenario.tcp_flow_count > 0; }
  /// Backlogged senders beside TCP need half of a TCP flow's rate.
  bool has_goodput() const {
    return result.goodput_fraction >= 0.85 || (scenario.offered_load == 0 && result.tcp_rate_ratio >= 0.5);
  }
  /// TCP causes drops by design.
  bool has_few_drops() const { return has_tcp() || result.drop_fraction < 0.02; }
  /// Random loss limits TCP's rate by itself, so the ratio to TCP counts only without it.
  bool is_fair() const {
    return (scenario.rtt_ratio > 1 || result.jain_index >= 0.9) &&
           (scenario.link.faults.loss > 0 || result.tcp_rate_ratio <= 2);
  }
  bool meets_targets() const { return has_goodput() && has_few_drops() && is_fair(); }
  bool has_collapsed() const { return result.goodput_fraction < 0.5; }
};

void print_row(const Row& row) {
  const ScenarioResult& result = row.result;
  fmt::print("{:6} {:6.0f}% {:5.1f}% {:5.2f} {:8} {:6.1f}% {:6.2f}  {:4}  {}\n", row.scenario.seed,
             100 * result.goodput_fraction, 100 * result.drop_fraction, result.jain_index,
             result.small_call_p99 / 1us, 100 * result.unknown_fraction, result.tcp_rate_ratio,
             row.meets_targets() ? "met" : "miss", describe_scenario(row.scenario));
}

void print_summary(const std::vector<Row>& rows) {
  const auto count_rows = [&](auto predicate) {
    return std::count_if(rows.begin(), rows.end(), std::mem_fn(predicate));
  };
  fmt::print(
      "{} of {} scenarios meet all targets (goodput {}, drops {}, fairness {}); {} are below 50% goodput\n",
      count_rows(&Row::meets_targets), rows.size(), count_rows(&Row::has_goodput),
      count_rows(&Row::has_few_drops), count_rows(&Row::is_fair), count_rows(&Row::has_collapsed));
  double goodput_sum = 0;
  double drop_sum = 0;
  double unknown_sum = 0;
  std::vector<Duration> latencies;
  for (const Row& row : rows) {
    goodput_sum += std::min(1.0, row.result.goodput_fraction);
    drop_sum += row.result.drop_fraction;
    unknown_sum += row.result.unknown_fraction;
    latencies.push_back(row.result.small_call_p99);
  }
  std::sort(latencies.begin(), latencies.end());
  const double scale = 100 / static_cast<double>(rows.size());
  fmt::print("mean goodput {:.1f}%, drops {:.2f}%, unknown {:.2f}%; median small-call p99 {} us\n",
             scale * goodput_sum, scale * drop_sum, scale * unknown_sum, latencies[rows.size() / 2] / 1us);
}

int run_command(int argument_count, char** arguments) {
  std::uint64_t first_seed = 1;
  std::size_t seed_count = 100;
  std::vector<std::uint64_t> seeds;
  std::size_t row_count = 20;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  double duration_scale = 1;
  CLI::App app(
      "Measures congestion control on scenarios drawn from seeds. The targets are 85% of the feasible "
      "goodput, "
      "under 2% queue drops, a Jain index of 0.9 among equal senders, and 0.5 to 2 times a TCP flow's rate.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", first_seed, "Seed of the first scenario");
  app.add_option("--seed-count", seed_count, "Number of scenarios")->check(CLI::Range(1, 1000000));
  app.add_option("--seed", seeds, "These seeds instead of a range");
  app.add_option("--rows", row_count, "Number of scenarios to print, the worst first");
  app.add_option("--jobs", job_count, "Number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--duration-scale", duration_scale, "Factor on the simulated time")
      ->check(CLI::Range(0.1, 100.0));
  CLI11_PARSE(app, argument_count, arguments);

  if (seeds.empty()) {
    seeds.resize(seed_count);
    std::iota(seeds.begin(), seeds.end(), first_seed);
  }
  std::vector<Row> rows(seeds.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::thread> threads(job_count);
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      for (std::size_t index = next_index++; index < rows.size(); index = next_index++) {
        Scenario scenario = draw_scenario(seeds[index]);
        scenario.duration_scale = duration_scale;
        rows[index] = {scenario, run_scenario(scenario)};
      }
    });
  }
  for (std::thread& thread : threads) thread.join();

  std::sort(rows.begin(), rows.end(), [](const Row& left, const Row& right) {
    return std::pair(left.meets_targets(), left.result.goodput_fraction) <
           std::pair(right.meets_targets(), right.result.goodput_fraction);
  });
  if (row_count > 0) fmt::print("  seed goodput  drops  Jain   p99 us unknown vs TCP  goal  scenario\n");
  for (std::size_t index = 0; index < std::min(row_count, rows.size()); ++index) print_row(rows[index]);
  print_summary(rows);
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
