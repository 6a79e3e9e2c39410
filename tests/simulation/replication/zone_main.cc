#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "simulation/replication/zone_failure.h"

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

/// 250 ms more than the default election_timeout.
constexpr Duration kMaxGap = 300ms;

std::string format_time(Duration time) {
  return time == Duration::max() ? "never" : fmt::format("{:.0f}", time / 1.0ms);
}

void print_step(std::string_view name, const ZoneReport& report, Duration TakeoverTimes::*step) {
  std::vector<Duration> times;
  for (const TakeoverTimes& takeover : report.takeovers) times.push_back(takeover.*step);
  std::ranges::sort(times);
  fmt::print("{:<32}", name);
  for (const std::size_t percentage : {0, 50, 90, 100})
    fmt::print("{:>7}", format_time(times[(times.size() - 1) * percentage / 100]));
  fmt::print("\n");
}

int run_zone_failure(const ZoneOptions& options) {
  const ZoneReport report = simulate_zone_failure(options);
  for (const std::string& violation : report.violations) fmt::print(stderr, "violation: {}\n", violation);
  if (report.takeovers.empty()) return 1;
  fmt::print("{} of {} shards lose their primary; times are virtual\n", report.takeovers.size(),
             options.shard_count);
  fmt::print("{:<32}{:>7}{:>7}{:>7}{:>7}\n", "ms from the fault until", "first", "half", "90%", "last");
  print_step("the swap has landed", report, &TakeoverTimes::swap);
  print_step("the new primary serves", report, &TakeoverTimes::serving);
  print_step("one client has a success", report, &TakeoverTimes::first_success);
  print_step("all waiting clients have one", report, &TakeoverTimes::last_client_success);
  const bool is_met = report.longest_gap <= kMaxGap && report.needless_takeover_count == 0;
  fmt::print(
      "longest gap {} ms, in other shards {} ms; {} needless takeovers; healthy {} ms after the return; {} "
      "of {} "
      "calls failed; target {}\n",
      format_time(report.longest_gap), format_time(report.longest_other_gap), report.needless_takeover_count,
      format_time(report.rebuild_time), report.failed_call_count, report.call_count,
      is_met ? "met" : "MISSED");
  return report.violations.empty() && report.rebuild_time != Duration::max() ? 0 : 1;
}

}  // namespace
}  // namespace crpc::replication::test

int main(int argc, char** argv) {
  crpc::replication::test::ZoneOptions options;
  CLI::App app("Crashes a third of the replicas of many shards in virtual time, and restarts them empty.");
  app.option_defaults()->always_capture_default();
  const auto add_duration = [&](const std::string& name, crpc::Duration& duration, const std::string& text) {
    using Milliseconds = std::chrono::duration<double, std::milli>;
    const auto set_duration = [&duration](double value) {
      duration = std::chrono::duration_cast<crpc::Duration>(Milliseconds(value));
    };
    app.add_option_function<double>(name, set_duration, text)
        ->check(CLI::Range(0.0, 60'000.0))
        ->default_str(fmt::format("{}", Milliseconds(duration).count()));
  };
  app.add_option("--shards", options.shard_count, "Shards of three replicas")->check(CLI::Range(1, 1000));
  app.add_option("--clients", options.client_count, "Client nodes, each of which calls all shards")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--rate", options.calls_per_second_per_shard, "Calls per second per shard")
      ->check(CLI::Range(1.0, 1e6));
  app.add_option("--seed", options.seed, "Seeds the calls, the losses and the store's delays");
  app.add_option("--loss", options.loss, "Loss probability per datagram")->check(CLI::Range(0.0, 0.5));
  add_duration("--latency-ms", options.latency, "One-way delay between machines");
  add_duration("--datagram-ms", options.cpu_per_datagram, "A replica's CPU time to send or receive one");
  add_duration("--key-exchange-ms", options.cpu_per_key_exchange, "A replica's CPU time for one");
  add_duration("--warm-up-ms", options.warm_up, "The load before the fault");
  add_duration("--store-outage-ms", options.store_outage, "The store answers nothing for this long");
  add_duration("--zone-outage-ms", options.zone_outage, "The replicas restart after this long");
  CLI11_PARSE(app, argc, argv);
  return crpc::replication::test::run_zone_failure(options);
}
