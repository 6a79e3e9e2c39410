#include "simulation/control/simulator/named_scenarios.h"

#include <fmt/format.h>

#include "simulation/control/simulator/shapes.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFewSlots = 32;

/// Returns `shape` with the load factor that gives `call_rate`.
CpuLoadShape set_call_rate(CpuLoadShape shape, double call_rate) {
  shape.load_factor = call_rate / compute_capacity(shape);
  return shape;
}

/// One session has `depth` calls outstanding. The feasible rate is what 32 of them, one per slot, reach.
Scenario make_queued_calls(std::uint32_t depth) {
  Scenario scenario = make_empty_scenario();
  scenario.rtt = 10us;
  scenario.groups = {{.shape = {512, 512}, .depth = depth}};
  for (CallGroup& group : scenario.groups) group.session.slot_count = kFewSlots;
  scenario.warmup = 100ms;
  scenario.duration = 300ms;
  scenario.feasible_goodput = 512 * 740000;
  scenario.targets = {.is_below_capacity = true, .min_goodput_fraction = 0.9};
  return scenario;
}

Scenario make_backlog_after_pause() {
  Scenario scenario =
      make_recovery_scenario(set_call_rate({.peer_count = 1, .call_time = 300ns, .timeout = 1s}, 560000),
                             {.kind = IncidentKind::kHubPause, .duration = 20ms});
  scenario.rtt = 10us;
  scenario.groups[0].shape.request_bytes = 512;
  scenario.groups[0].shape.response_bytes = 512;
  for (CallGroup& group : scenario.groups) group.session.slot_count = kFewSlots;
  scenario.feasible_goodput = 512 * 560000;
  scenario.warmup = 100ms;
  scenario.incident->start_time = 200ms;
  scenario.duration = 700ms;
  return scenario;
}

/// Each second, 20 clients together send 200 ms of work, which fits their timeout.
Scenario make_bursts_beside_light_client() {
  Scenario scenario = make_empty_scenario();
  scenario.handler_time = 20us;
  scenario.groups = {{.role = Role::kBackground,
                      .first_peer = 20,
                      .shape = {.options = {.timeout = 10ms}},
                      .call_rate = 1000},
                     {.role = Role::kBackground, .peer_count = 20, .call_rate = 20000, .burst_size = 500}};
  scenario.warmup = 400ms;
  scenario.duration = 3s;
  scenario.targets = {.is_below_capacity = true};
  return scenario;
}

/// A burst needs three quarters of its timeout, beside a session of the same client whose calls hang.
Scenario make_hanging_method() {
  Scenario scenario = make_empty_scenario();
  scenario.link = {};
  scenario.rtt = 3ms;
  scenario.groups = {{.role = Role::kBackground,
                      .shape = {.options = {.timeout = 100ms}},
                      .call_rate = 1600,
                      .burst_size = 800},
                     {.role = Role::kDisturbance,
                      .shape = {.options = {.timeout = 100ms}, .method = kHangingMethod},
                      .call_rate = 1000}};
  for (CallGroup& group : scenario.groups) group.session.slot_count = kFewSlots;
  scenario.warmup = 900ms;
  scenario.duration = 2s;
  scenario.targets = {.is_below_capacity = true};
  return scenario;
}

/// The feasible goodput is what a tenth of the server's time yields in full GSO batches.
Scenario make_transfers_beside_saturating_calls() {
  Scenario scenario = make_empty_scenario();
  scenario.handler_time = 1us;
  scenario.groups = {{.first_peer = 75, .shape = {32, 4'000'000, {.timeout = 10s}}},
                     {.role = Role::kBackground, .peer_count = 75, .shape = {272, 272}, .depth = 64}};
  scenario.warmup = 100ms;
  scenario.duration = 400ms;
  scenario.feasible_goodput = 300e6;
  scenario.targets = {.is_below_capacity = true, .min_goodput_fraction = 0.7};
  return scenario;
}

Scenario make_longer_path(Duration added_rtt) {
  Scenario scenario =
      make_recovery_scenario(set_call_rate({.peer_count = 1, .call_time = 300ns, .timeout = 200ms}, 30000),
                             {.kind = IncidentKind::kLongerPath, .duration = 3s, .added_rtt = added_rtt});
  scenario.groups[0].sessions_per_peer = 64;
  return scenario;
}

/// Eight flows fill a queue of 8 ms, beside calls that need four fifths of an equal share of the link.
Scenario make_late_tcp_flows() {
  Scenario scenario = make_empty_scenario();
  scenario.link = {};
  scenario.hub_hardware.ingress_bits_per_second = 1e9;
  scenario.hub_hardware.ingress_queue_bytes = 1'000'000;
  scenario.tcp_flow_count = 8;
  scenario.tcp_start_time = 300ms;
  scenario.groups = {{.role = Role::kBystander,
                      .shape = {272, 272, {.timeout = 200ms}},
                      .call_rate = 31000,
                      .sessions_per_peer = 64}};
  scenario.warmup = 200ms;
  scenario.duration = 2s;
  scenario.targets = {.is_below_capacity = true};
  return scenario;
}

}  // namespace

std::vector<Scenario> list_named_scenarios(std::uint64_t seed) {
  std::vector<Scenario> scenarios;
  const auto add_scenario = [&](std::string_view name, Scenario scenario) {
    scenario.name = name;
    scenario.seed = seed;
    scenarios.push_back(std::move(scenario));
  };
  add_scenario("deep-queue-push", make_isolation_scenario({}));
  add_scenario("deep-queue-pull", make_isolation_scenario({.direction = Direction::kPull}));
  add_scenario("deep-queue-32-senders", make_isolation_scenario({.thread_count = 4, .sender_count = 32}));
  add_scenario("incast-server-threads", make_incast_scenario({}));
  add_scenario("incast-client-threads",
               make_incast_scenario({.direction = Direction::kFanOut, .message_bytes = 65536}));
  add_scenario("server-pause",
               make_recovery_scenario(set_call_rate({.peer_count = 400, .call_time = 300ns}, 10000),
                                      {.kind = IncidentKind::kHubPause, .duration = 3s}));
  add_scenario("load-spike",
               make_recovery_scenario({.peer_count = 200, .timeout = 20ms},
                                      {.kind = IncidentKind::kLoadSpike, .duration = 400ms}, 4));
  add_scenario("queued-calls-32", make_queued_calls(32));
  add_scenario("queued-calls-96", make_queued_calls(96));
  add_scenario("backlog-after-pause", make_backlog_after_pause());
  add_scenario("short-timeouts",
               make_cpu_load_scenario({.peer_count = 200, .timeout = 3ms, .load_factor = 2.3}));
  add_scenario("bursts-beside-light-client", make_bursts_beside_light_client());
  add_scenario("many-light-clients", make_cpu_load_scenario({.peer_count = 400, .load_factor = 0.75}));
  add_scenario("hanging-method", make_hanging_method());
  add_scenario("transfers-beside-saturation", make_transfers_beside_saturating_calls());
  add_scenario("transfers-beside-small-calls", make_isolation_scenario({.direction = Direction::kPull,
                                                                        .bits_per_second = 2.5e9,
                                                                        .queue_bytes = 1'000'000,
                                                                        .background_fraction = 0.25}));
  // 20,000 small calls/s take half of the server's time, and 250 MB/s of transfers all of it.
  add_scenario("transfers-beside-many-callers", make_isolation_scenario({.direction = Direction::kPull,
                                                                         .bits_per_second = 2e9,
                                                                         .sender_count = 3,
                                                                         .bystander_count = 100,
                                                                         .bystander_fraction = 0.03,
                                                                         .added_batch_cost = 20us}));
  add_scenario("longer-path-2ms", make_longer_path(2ms));
  add_scenario("longer-path-10ms", make_longer_path(10ms));
  add_scenario("late-tcp-flows", make_late_tcp_flows());
  return scenarios;
}

Scenario get_named_scenario(std::string_view name, std::uint64_t seed) {
  for (const Scenario& scenario : list_named_scenarios(seed)) {
    if (scenario.name == name) return scenario;
  }
  throw Error(fmt::format("there is no scenario named \"{}\"", name));
}

}  // namespace crpc::testing
