#include "simulation/control/simulator/scenario.h"

#include <fmt/format.h>

#include <array>

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

std::string describe_duration(Duration duration) {
  return duration < 1ms ? fmt::format("{:.3g} us", duration / 1.0us)
                        : fmt::format("{:.4g} ms", duration / 1.0ms);
}

std::string describe_port(std::string_view name, double bits_per_second, std::size_t queue_bytes) {
  if (bits_per_second == 0) return "";
  return fmt::format(", {} {:.0f} Mbit/s with {} KB", name, bits_per_second / 1e6, queue_bytes / 1000);
}

std::string describe_link(const LinkOptions& link) {
  std::string text;
  if (link.faults.loss > 0) text += fmt::format(", loss {:.1f}%", 100 * link.faults.loss);
  if (link.faults.burst_length > 1) text += fmt::format(" in bursts of {:.0f}", link.faults.burst_length);
  if (link.faults.jitter > 0us) text += ", jitter " + describe_duration(link.faults.jitter);
  if (link.faults.reorder > 0) text += ", reordering " + describe_duration(link.faults.reorder_delay);
  if (link.mean_stall_duration > 0us) {
    text += fmt::format(", link stalls {} per {}", describe_duration(link.mean_stall_duration),
                        describe_duration(link.mean_stall_interval));
  }
  return text;
}

std::string describe_incident(const Incident& incident) {
  constexpr std::array kKindNames{"hub pause",  "peer pause",    "partition",  "restart",
                                  "load spike", "link slowdown", "longer path"};
  std::string text =
      fmt::format("; {} of {} at {}", kKindNames.at(static_cast<std::size_t>(incident.kind)),
                  describe_duration(incident.duration), describe_duration(incident.start_time));
  if (incident.bits_per_second > 0) text += fmt::format(" to {:.0f} Mbit/s", incident.bits_per_second / 1e6);
  if (incident.added_rtt > 0us) text += " by " + describe_duration(incident.added_rtt);
  return text;
}

}  // namespace

std::string describe_group(const CallGroup& group) {
  constexpr std::array kRoleNames{"load", "bystander", "background", "disturbance"};
  std::string text = fmt::format(
      "{} on peers {}-{}: {}/{} B, ", kRoleNames.at(static_cast<std::size_t>(group.role)), group.first_peer,
      group.first_peer + group.peer_count - 1, group.shape.request_bytes, group.shape.response_bytes);
  text +=
      group.call_rate > 0 ? fmt::format("{:.0f}/s", group.call_rate) : fmt::format("depth {}", group.depth);
  if (group.burst_size > 1) text += fmt::format(" in bursts of {}", group.burst_size);
  if (group.shape.method == kHangingMethod) text += ", hanging";
  if (group.rtt_ratio > 1) text += fmt::format(", rtt up to {:.1f}x", group.rtt_ratio);
  if (group.start_spread > 0us) text += ", staggered";
  return text + ", timeout " + describe_duration(group.shape.options.timeout);
}

std::string describe_scenario(const Scenario& scenario) {
  const HardwareOptions& hardware = scenario.hub_hardware;
  std::string text =
      fmt::format("{}-thread {}", scenario.hub_thread_count, scenario.is_fan_out ? "client" : "server");
  text += describe_port("ingress", hardware.ingress_bits_per_second, hardware.ingress_queue_bytes);
  text += describe_port("egress", hardware.egress_bits_per_second, hardware.egress_queue_bytes);
  text += ", rtt " + describe_duration(scenario.rtt) + describe_link(scenario.link);
  if (scenario.handler_time >= 1us) text += ", handler " + describe_duration(scenario.handler_time);
  if (const Backend& backend = scenario.backend; backend.kind != HandlerKind::kInline) {
    text += fmt::format(", {} {} x {} + {}", backend.kind == HandlerKind::kWorker ? "workers" : "deferred",
                        backend.concurrency, describe_duration(backend.service_time),
                        describe_duration(backend.latency));
  }
  if (scenario.callback_time >= 1us) text += ", callback " + describe_duration(scenario.callback_time);
  if (hardware.cpu_per_datagram >= 1us) text += ", datagram " + describe_duration(hardware.cpu_per_datagram);
  if (hardware.cpu_per_sent_batch >= 5us || hardware.cpu_per_sent_datagram >= 1us) {
    text += fmt::format(", send {} + {} per datagram", describe_duration(hardware.cpu_per_sent_batch),
                        describe_duration(hardware.cpu_per_sent_datagram));
  }
  if (scenario.tcp_flow_count > 0) text += fmt::format(", {} TCP", scenario.tcp_flow_count);
  if (scenario.stalls) {
    text += fmt::format(", {} stalls {} per {}", scenario.stalls->affects_hub ? "hub" : "peer",
                        describe_duration(scenario.stalls->duration),
                        describe_duration(scenario.stalls->mean_interval));
  }
  for (const CallGroup& group : scenario.groups) text += "; " + describe_group(group);
  if (scenario.incident) text += describe_incident(*scenario.incident);
  return text;
}

}  // namespace crpc::testing
