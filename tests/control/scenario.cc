#include "control/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// These bound the number of packets, and so the processor time, of a scenario.
constexpr double kMaxBandwidthDelayBytes = 2e6;
constexpr double kMaxQueueBytes = 8e6;
constexpr double kMaxQueueBytesBesideTcp = 1e6;

class Sampler {
 public:
  explicit Sampler(std::uint64_t seed) : random_(seed) {}

  double draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  bool draw_event(double probability) { return draw_fraction() < probability; }
  double draw_log_uniform(double low, double high) { return low * std::pow(high / low, draw_fraction()); }
  template <class Low, class High>
  Duration draw_duration(Low low, High high) {
    return Duration(static_cast<Duration::rep>(draw_log_uniform(low / 1.0ns, high / 1.0ns)));
  }

 private:
  std::mt19937_64 random_;
};

LinkOptions draw_link(Sampler& sampler, Duration rtt) {
  LinkOptions link;
  if (sampler.draw_event(0.6)) {
    link.faults.loss = sampler.draw_event(0.5) ? 0.01 : sampler.draw_log_uniform(0.001, 0.1);
    if (sampler.draw_event(0.25)) link.faults.burst_length = sampler.draw_log_uniform(2, 8);
  }
  if (sampler.draw_event(0.25))
    link.faults.jitter = sampler.draw_duration(5us, std::max<Duration>(300us, rtt / 4));
  if (sampler.draw_event(0.1)) {
    link.faults.reorder = 0.01;
    link.faults.reorder_delay = sampler.draw_duration(rtt / 8, rtt);
  }
  if (sampler.draw_event(0.2)) {
    link.mean_stall_duration = sampler.draw_duration(rtt / 8, 8 * rtt);
    link.mean_stall_interval =
        sampler.draw_duration(20 * link.mean_stall_duration, 200 * link.mean_stall_duration);
  }
  return link;
}

}  // namespace

Scenario draw_scenario(std::uint64_t seed) {
  Sampler sampler(seed);
  Scenario scenario{.seed = seed};
  scenario.traffic = static_cast<Traffic>(static_cast<int>(3 * sampler.draw_fraction()));
  const bool has_tcp = sampler.draw_event(0.15);
  if (has_tcp) scenario.tcp_flow_count = static_cast<int>(sampler.draw_log_uniform(1, 9));
  scenario.sender_count = static_cast<int>(sampler.draw_log_uniform(1, has_tcp ? 9 : 1001));
  scenario.link_bits_per_second = sampler.draw_log_uniform(50e6, 25e9);
  const double bytes_per_second = scenario.link_bits_per_second / 8;
  scenario.queue_bytes = static_cast<std::size_t>(sampler.draw_log_uniform(
      32768, std::min(0.1 * bytes_per_second, has_tcp ? kMaxQueueBytesBesideTcp : kMaxQueueBytes)));
  if (sampler.draw_event(0.25) && scenario.sender_count > 1)
    scenario.rtt_ratio = sampler.draw_log_uniform(1.5, 8);
  const auto max_rtt = std::min(0.02, kMaxBandwidthDelayBytes / bytes_per_second) * 1.0s;
  scenario.rtt = sampler.draw_duration(20us, max_rtt / scenario.rtt_ratio);
  if (sampler.draw_event(0.5)) scenario.start_spread = sampler.draw_log_uniform(0.05, 0.5);
  scenario.link = draw_link(sampler, scenario.rtt);
  if (scenario.traffic == Traffic::kSmallCalls) {
    if (sampler.draw_event(0.2) && !has_tcp) scenario.processor_limit = sampler.draw_log_uniform(0.2, 0.8);
    if (sampler.draw_event(0.5)) scenario.offered_load = sampler.draw_log_uniform(0.5, has_tcp ? 1 : 10);
  }
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  constexpr std::array kTrafficNames{"small", "push", "pull"};
  const LinkOptions& link = scenario.link;
  std::string text =
      fmt::format("{} x {}, {:.0f} Mbit/s, queue {} KB, rtt {} us", scenario.sender_count,
                  kTrafficNames.at(static_cast<std::size_t>(scenario.traffic)),
                  scenario.link_bits_per_second / 1e6, scenario.queue_bytes / 1000, scenario.rtt / 1us);
  if (scenario.rtt_ratio > 1) text += fmt::format(" to {:.1f}x", scenario.rtt_ratio);
  if (scenario.start_spread > 0) text += ", staggered";
  if (link.faults.loss > 0) text += fmt::format(", loss {:.1f}%", 100 * link.faults.loss);
  if (link.faults.burst_length > 1) text += fmt::format(" in bursts of {:.0f}", link.faults.burst_length);
  if (link.faults.jitter > 0us) text += fmt::format(", jitter {} us", link.faults.jitter / 1us);
  if (link.faults.reorder > 0) text += fmt::format(", reordering {} us", link.faults.reorder_delay / 1us);
  if (link.mean_stall_duration > 0us)
    text += fmt::format(", stalls {} us per {} us", link.mean_stall_duration / 1us,
                        link.mean_stall_interval / 1us);
  if (scenario.tcp_flow_count > 0) text += fmt::format(", {} TCP", scenario.tcp_flow_count);
  if (scenario.processor_limit > 0) text += fmt::format(", processor {:.2f}", scenario.processor_limit);
  if (scenario.offered_load > 0) text += fmt::format(", load {:.1f}x", scenario.offered_load);
  return text;
}

}  // namespace crpc::testing
