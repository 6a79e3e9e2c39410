#include "simulation/control/simulator/families.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "simulation/control/simulator/sampler.h"
#include "simulation/control/simulator/shapes.h"
#include "simulation/control/simulator/shared_link.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// The link rate at which one thread is about 70% busy if each datagram needs an exchange of its own.
constexpr double kBitsPerSecondPerThread = 8.5e8;

/// Gives the families different draws for one seed.
constexpr std::uint64_t kSeedStride = 7;

Direction draw_direction(Sampler& sampler) {
  return sampler.draw_element({Direction::kPush, Direction::kPull, Direction::kFanOut});
}

/// Stalls take at most 2% of the time.
void draw_stalls(Sampler& sampler, Duration max_duration, Scenario& scenario) {
  if (!sampler.draw_event(0.25)) return;
  const Duration duration = sampler.draw_duration(max_duration / 5, max_duration);
  scenario.stalls = {sampler.draw_event(0.5), sampler.draw_duration(50 * duration, 500 * duration), duration};
}

IsolationShape draw_isolation_shape(Sampler& sampler) {
  return {.direction = draw_direction(sampler),
          .bits_per_second = sampler.draw_log_uniform(1e9, 10e9),
          .queue_bytes = static_cast<std::size_t>(sampler.draw_log_uniform(65536, 4e6)),
          .thread_count = sampler.draw_element({1, 1, 4, 12}),
          .sender_count = sampler.draw_count(1, 32),
          .shares_connection = sampler.draw_event(0.4)};
}

/// Draws the round trip, jitter and stalls of an isolation scenario.
void draw_path(Sampler& sampler, Scenario& scenario) {
  scenario.rtt = sampler.draw_duration(20us, 200us);
  if (sampler.draw_event(0.3)) scenario.link.faults.jitter = sampler.draw_duration(2us, 30us);
  draw_stalls(sampler, 200us, scenario);
}

Scenario draw_isolation(Sampler& sampler) {
  IsolationShape shape = draw_isolation_shape(sampler);
  if (sampler.draw_event(0.35)) {
    // The background calls take at most half of the hub's time.
    const double max_fraction = 0.2 * kBitsPerSecondPerThread * shape.thread_count / shape.bits_per_second;
    shape.background_fraction = std::min(sampler.draw_log_uniform(0.05, 0.4), max_fraction);
  }
  Scenario scenario = make_isolation_scenario(shape);
  draw_path(sampler, scenario);
  return scenario;
}

IsolationShape draw_many_callers_shape(Sampler& sampler) {
  IsolationShape shape = draw_isolation_shape(sampler);
  shape.bystander_count = sampler.draw_element({4, 20, 40, 100, 100, 300, 600, 600});
  return shape;
}

Scenario complete_many_callers(Sampler& sampler, const IsolationShape& shape) {
  Scenario scenario = make_isolation_scenario(shape);
  CallShape& small_call = scenario.groups[0].shape;
  (shape.direction == Direction::kPush ? small_call.response_bytes : small_call.request_bytes) =
      sampler.draw_element({32U, 272U, 512U});
  scenario.link.faults.loss = sampler.draw_element({0.0, 0.01, 0.01});
  draw_path(sampler, scenario);
  return scenario;
}

/// The small calls are spread over many connections, and take at most 40% of the hub's time.
Scenario draw_many_callers(Sampler& sampler) {
  IsolationShape shape = draw_many_callers_shape(sampler);
  shape.bystander_fraction =
      std::min(sampler.draw_log_uniform(0.01, 0.3), 0.4 * compute_saturating_fraction(shape));
  return complete_many_callers(sampler, shape);
}

/// As draw_many_callers, on a hub whose sends cost so much that transfers saturate it before its link.
Scenario draw_slow_sends(Sampler& sampler) {
  IsolationShape shape = draw_many_callers_shape(sampler);
  shape.bits_per_second = sampler.draw_log_uniform(1e9, 4e9);
  shape.thread_count = sampler.draw_element({1, 1, 1, 2});
  if (sampler.draw_event(0.5)) {
    shape.added_batch_cost = sampler.draw_duration(5us, 25us);
  } else {
    shape.added_datagram_cost = sampler.draw_duration(1500ns, 5us);
  }
  shape.bystander_fraction = sampler.draw_log_uniform(0.15, 0.6) * compute_saturating_fraction(shape);
  return complete_many_callers(sampler, shape);
}

Scenario draw_incast(Sampler& sampler) {
  IncastShape shape{
      .direction = sampler.draw_element({Direction::kPush, Direction::kPush, Direction::kFanOut}),
      .thread_count = sampler.draw_element({1, 4, 8, 12, 12}),
      .sender_count = sampler.draw_element({100, 300, 300, 300}),
      .message_bytes = sampler.draw_element({272U, 65536U})};
  shape.bits_per_second =
      sampler.draw_log_uniform(250e6, std::min(10e9, kBitsPerSecondPerThread * shape.thread_count));
  Scenario scenario = make_incast_scenario(shape);
  scenario.rtt = sampler.draw_duration(20us, 200us);
  if (sampler.draw_event(0.3)) scenario.groups[0].start_spread = scenario.warmup / 3;
  draw_stalls(sampler, 500us, scenario);
  return scenario;
}

/// A call takes at most a hundredth of its timeout, and the offered calls stay within `max_call_rate`.
CpuLoadShape draw_cpu_load(Sampler& sampler, double load_factor, double max_call_rate, int max_peer_count) {
  CpuLoadShape shape{.is_fan_out = sampler.draw_event(0.2),
                     .thread_count = sampler.draw_element({1, 1, 2, 4}),
                     .timeout = sampler.draw_duration(3ms, 1s),
                     .load_factor = load_factor};
  shape.peer_count = sampler.draw_count(10, shape.is_fan_out ? 400 : max_peer_count);
  shape.peer_count += (shape.thread_count - shape.peer_count % shape.thread_count) % shape.thread_count;
  const double simulated_seconds = 0.8 + 2 * to_seconds(shape.timeout);
  const Duration max_call_time = std::min<Duration>(shape.timeout / 100, 200us);
  const Duration min_call_time =
      from_seconds(load_factor * shape.thread_count * simulated_seconds / max_call_rate);
  shape.call_time =
      sampler.draw_duration(std::clamp<Duration>(min_call_time, 2us, max_call_time), max_call_time);
  return shape;
}

Scenario draw_cpu_load_scenario(Sampler& sampler, double load_factor) {
  const CpuLoadShape shape = draw_cpu_load(sampler, load_factor, 400000, 2000);
  Scenario scenario = make_cpu_load_scenario(shape);
  draw_stalls(sampler, std::min<Duration>(shape.timeout / 10, 20ms), scenario);
  return scenario;
}

Scenario draw_capacity(Sampler& sampler) {
  return draw_cpu_load_scenario(sampler, 0.9 - 0.4 * sampler.draw_fraction());
}

Scenario draw_overload(Sampler& sampler) {
  return draw_cpu_load_scenario(sampler, sampler.draw_log_uniform(1.1, 10));
}

Scenario draw_recovery(Sampler& sampler) {
  using enum IncidentKind;
  CpuLoadShape shape = draw_cpu_load(sampler, sampler.draw_log_uniform(0.1, 0.7), 30000, 400);
  Incident incident{.kind = sampler.draw_element({kHubPause, kPeerPause, kPartition, kRestart, kLoadSpike,
                                                  kLinkSlowdown, kLongerPath}),
                    .duration = sampler.draw_duration(10ms, 5s)};
  const double call_rate = shape.load_factor * compute_capacity(shape);
  const double spike_factor = sampler.draw_log_uniform(1.5, 10);
  if (incident.kind == kLoadSpike) {
    incident.duration =
        std::min(incident.duration, from_seconds(300000 / (spike_factor * compute_capacity(shape))));
  } else if (incident.kind == kLinkSlowdown) {
    incident.bits_per_second =
        sampler.draw_log_uniform(0.1, 0.7) * call_rate * (shape.is_fan_out ? 50 : 300) * 8;
  } else if (incident.kind == kLongerPath) {
    // The timeout allows several retransmissions, and the calls of one round trip fit a session's slots.
    shape.timeout = std::max<Duration>(shape.timeout, 10ms);
    const Duration max_added_rtt =
        std::min({shape.timeout / 20, Duration(10ms), from_seconds(8 * shape.peer_count / call_rate)});
    incident.added_rtt = sampler.draw_duration(max_added_rtt / 4, max_added_rtt);
  }
  return make_recovery_scenario(shape, incident, spike_factor);
}

Scenario draw_transfer_recovery(Sampler& sampler) {
  using enum IncidentKind;
  IsolationShape shape{.direction = draw_direction(sampler),
                       .queue_bytes = static_cast<std::size_t>(sampler.draw_log_uniform(65536, 1e6)),
                       .thread_count = sampler.draw_element({1, 4}),
                       .sender_count = sampler.draw_count(1, 32),
                       .shares_connection = sampler.draw_event(0.5)};
  Incident incident{
      .kind = sampler.draw_element({kHubPause, kPeerPause, kPartition, kRestart, kLinkSlowdown, kLongerPath}),
      .duration = sampler.draw_duration(10ms, 5s)};
  if (incident.kind == kLinkSlowdown) {
    // Only an ingress port can change its rate.
    if (shape.direction == Direction::kPull) shape.direction = Direction::kFanOut;
    incident.bits_per_second = sampler.draw_log_uniform(30e6, 300e6);
  } else if (incident.kind == kLongerPath) {
    incident.added_rtt = sampler.draw_duration(500us, 5ms);
  }
  return make_transfer_recovery_scenario(shape, sampler.draw_log_uniform(0.2, 0.5), incident);
}

/// A quarter of the loads are below the capacity, and at most `max_feasible_load` of it.
QueueLoadShape draw_queue_load(Sampler& sampler, int max_peer_count, double max_feasible_load,
                               double max_load_factor) {
  return {.peer_count = sampler.draw_count(1, max_peer_count),
          .timeout = sampler.draw_duration(20ms, 1s),
          .load_factor = sampler.draw_event(0.25) ? sampler.draw_log_uniform(0.3, max_feasible_load)
                                                  : sampler.draw_log_uniform(1.1, max_load_factor)};
}

/// The backend finishes 100 to 1,000 calls per timeout, and one call takes at most a tenth of it.
Backend draw_backend(Sampler& sampler, HandlerKind kind, Duration timeout) {
  const double calls_per_timeout = sampler.draw_log_uniform(100, 1000);
  const int concurrency = sampler.draw_count(1, 10);
  return {kind, concurrency, from_seconds(to_seconds(timeout) * concurrency / calls_per_timeout)};
}

Scenario draw_deferred(Sampler& sampler) {
  const QueueLoadShape shape = draw_queue_load(sampler, 400, 0.9, 10);
  Backend backend = draw_backend(sampler, HandlerKind::kDeferred, shape.timeout);
  backend.latency = sampler.draw_duration(shape.timeout / 500, shape.timeout / 5);
  Scenario scenario = make_backend_scenario(shape, backend);
  // The slots of few clients must not limit the rate.
  scenario.groups[0].session.slot_count = std::max(32, 1024 / shape.peer_count);
  return scenario;
}

Scenario draw_workers(Sampler& sampler) {
  const QueueLoadShape shape = draw_queue_load(sampler, 40, 0.9, 10);
  return make_backend_scenario(shape, draw_backend(sampler, HandlerKind::kWorker, shape.timeout));
}

Scenario draw_late_responses(Sampler& sampler) {
  QueueLoadShape shape = draw_queue_load(sampler, 300, 0.8, 3);
  shape.timeout = sampler.draw_duration(50ms, 200ms);
  Scenario scenario = make_late_response_scenario(
      shape, sampler.draw_duration(100us, shape.timeout / 4), sampler.draw_log_uniform(50e6, 250e6),
      static_cast<std::size_t>(sampler.draw_log_uniform(65536, 1e6)));
  scenario.groups[0].session.slot_count = std::max(32, 4096 / shape.peer_count);
  return scenario;
}

/// The link carries 15 to 300 transfers per timeout.
Scenario draw_transfer_load(Sampler& sampler) {
  QueueLoadShape shape = draw_queue_load(sampler, 200, 0.6, 6);
  const IsolationShape link{.direction = sampler.draw_element({Direction::kPush, Direction::kPull}),
                            .bits_per_second = sampler.draw_log_uniform(100e6, 500e6),
                            .queue_bytes = static_cast<std::size_t>(sampler.draw_log_uniform(65536, 1e6)),
                            .shares_connection = sampler.draw_event(0.4)};
  shape.timeout = sampler.draw_duration(200ms, 1s);
  const double bytes_per_timeout = link.bits_per_second / 8 * to_seconds(shape.timeout);
  const double message_bytes = std::clamp(bytes_per_timeout / sampler.draw_log_uniform(15, 300), 32e3, 4e6);
  return make_transfer_load_scenario(shape, link, static_cast<std::uint32_t>(message_bytes));
}

Scenario draw_link_scenario(Sampler& sampler) {
  return make_shared_link_scenario(draw_shared_link(sampler, false));
}
Scenario draw_coexistence(Sampler& sampler) {
  return make_shared_link_scenario(draw_shared_link(sampler, true));
}

struct Family {
  std::string_view name;
  Scenario (*draw)(Sampler&);
};

constexpr std::array<Family, 14> kFamilies{{{"isolation", draw_isolation},
                                            {"capacity", draw_capacity},
                                            {"recovery", draw_recovery},
                                            {"incast", draw_incast},
                                            {"overload", draw_overload},
                                            {"coexistence", draw_coexistence},
                                            {"link", draw_link_scenario},
                                            {"transfer-recovery", draw_transfer_recovery},
                                            {"many-callers", draw_many_callers},
                                            {"slow-sends", draw_slow_sends},
                                            {"deferred", draw_deferred},
                                            {"workers", draw_workers},
                                            {"late-responses", draw_late_responses},
                                            {"transfer-load", draw_transfer_load}}};

}  // namespace

std::vector<std::string> list_family_names() {
  std::vector<std::string> names;
  names.reserve(kFamilies.size());
  for (const Family& family : kFamilies) names.emplace_back(family.name);
  return names;
}

Scenario draw_scenario(std::string_view family_name, std::uint64_t seed) {
  for (std::size_t index = 0; index < kFamilies.size(); ++index) {
    if (kFamilies[index].name != family_name) continue;
    Sampler sampler(seed * kSeedStride + index);
    Scenario scenario = kFamilies[index].draw(sampler);
    scenario.name = family_name;
    scenario.seed = seed;
    return scenario;
  }
  throw Error(fmt::format("there is no scenario family named \"{}\"", family_name));
}

}  // namespace crpc::testing
