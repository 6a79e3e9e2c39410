#include "simulation/control/simulator/shapes.h"

#include <algorithm>

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// An exchange of two datagrams costs each side about 7 us.
constexpr HardwareOptions kHostCosts{.cpu_per_poll = 300ns,
                                     .cpu_per_batch = 2500ns,
                                     .cpu_per_datagram = 400ns,
                                     .coalescing_time = 20us,
                                     .cpu_per_sent_batch = 3500ns,
                                     .cpu_per_sent_datagram = 300ns};
constexpr Duration kExchangeTime = kHostCosts.cpu_per_poll + kHostCosts.cpu_per_batch +
                                   kHostCosts.cpu_per_datagram + kHostCosts.cpu_per_sent_batch +
                                   kHostCosts.cpu_per_sent_datagram;
constexpr std::uint32_t kSmallMessageBytes = 272;
/// A small call in a datagram of its own, and in a full one.
constexpr double kSingleCallBytes = 372;
constexpr double kBatchedCallBytes = 303;

Scenario make_link_scenario(Direction direction, double bits_per_second, std::size_t queue_bytes,
                            int thread_count) {
  Scenario scenario = make_empty_scenario();
  scenario.is_fan_out = direction == Direction::kFanOut;
  scenario.hub_thread_count = thread_count;
  HardwareOptions& hardware = scenario.hub_hardware;
  const bool is_egress = direction == Direction::kPull;
  (is_egress ? hardware.egress_bits_per_second : hardware.ingress_bits_per_second) = bits_per_second;
  (is_egress ? hardware.egress_queue_bytes : hardware.ingress_queue_bytes) = queue_bytes;
  return scenario;
}

/// Returns a call whose message of `message_bytes` crosses the limited port.
CallShape make_call_shape(Direction direction, std::uint32_t message_bytes, Duration timeout) {
  CallShape shape{.options = {.timeout = timeout}};
  (direction == Direction::kPush ? shape.request_bytes : shape.response_bytes) = message_bytes;
  return shape;
}

/// Returns the bytes per second that transfers move in the time that the bystanders leave the hub. A full GSO
/// batch would overrun the queue target of a link, so a batch has about that target's size.
double compute_spare_cpu_rate(const IsolationShape& shape) {
  constexpr int kBatchDatagramCount = 8;
  constexpr double kFragmentBytes = 1400;
  const int sent_count = shape.direction == Direction::kPull ? kBatchDatagramCount : 1;
  const Duration batch_time = kExchangeTime + shape.added_batch_cost +
                              sent_count * shape.added_datagram_cost +
                              kBatchDatagramCount * kHostCosts.cpu_per_datagram;
  const double spare_fraction = 1 - shape.bystander_fraction / compute_saturating_fraction(shape);
  return spare_fraction * std::min(shape.thread_count, shape.sender_count) * kBatchDatagramCount *
         kFragmentBytes / to_seconds(batch_time);
}

Targets select_load_targets(double load_factor) {
  return load_factor <= 0.9 ? Targets{.is_below_capacity = true}
                            : Targets{.min_goodput_fraction = 0.8, .max_unknown_fraction = 0.01};
}

/// Adds the load of `shape` to a scenario that can finish `capacity` of `call` per second.
void add_queue_load(const QueueLoadShape& shape, CallShape call, double capacity, Scenario& scenario) {
  call.options.timeout = shape.timeout;
  const CallGroup& group = scenario.groups.emplace_back(
      CallGroup{.peer_count = shape.peer_count, .shape = call, .call_rate = shape.load_factor * capacity});
  // A slight overload needs several timeouts to build its queue.
  scenario.warmup = std::max<Duration>(300ms, 8 * shape.timeout);
  scenario.duration = std::max<Duration>(300ms, 6 * shape.timeout);
  scenario.feasible_goodput = std::min(capacity, group.call_rate) * group.get_message_bytes();
  scenario.targets = select_load_targets(shape.load_factor);
}

/// `timeout` is the longest of the scenario's calls.
void add_incident(Incident incident, Duration timeout, Scenario& scenario) {
  incident.start_time = 800ms;
  scenario.warmup = 300ms;
  scenario.duration = incident.get_end_time() + 2s + timeout - scenario.warmup;
  if (incident.kind == IncidentKind::kLinkSlowdown) {
    const auto queue_bytes = static_cast<double>(scenario.hub_hardware.ingress_queue_bytes);
    incident.backlog_time = from_seconds(8 * queue_bytes / incident.bits_per_second);
  } else if (incident.kind == (scenario.is_fan_out ? IncidentKind::kHubPause : IncidentKind::kPeerPause)) {
    // A client that resumes issues the calls of its pause at once, each with a whole timeout.
    incident.backlog_time = timeout;
  }
  scenario.incident = incident;
}

}  // namespace

Scenario make_empty_scenario() {
  return {.hub_hardware = kHostCosts,
          .peer_hardware = kHostCosts,
          .handler_time = 300ns,
          .callback_time = 300ns,
          .link = {.faults = {.loss = 0.01}}};
}

double compute_saturating_fraction(const IsolationShape& shape) {
  const Duration call_time = kExchangeTime + shape.added_batch_cost + shape.added_datagram_cost;
  return 8 * kSingleCallBytes * shape.thread_count / to_seconds(call_time) / shape.bits_per_second;
}

Scenario make_isolation_scenario(const IsolationShape& shape) {
  constexpr double kMeasuredBytes = 200e6;
  constexpr int kBackgroundPeerCount = 75;
  Scenario scenario =
      make_link_scenario(shape.direction, shape.bits_per_second, shape.queue_bytes, shape.thread_count);
  scenario.hub_hardware.cpu_per_sent_batch += shape.added_batch_cost;
  scenario.hub_hardware.cpu_per_sent_datagram += shape.added_datagram_cost;
  const double link_rate = shape.bits_per_second / 8;
  scenario.duration = from_seconds(kMeasuredBytes / link_rate);
  scenario.warmup = scenario.duration / 2;
  // Each sender completes a few messages.
  const double message_bytes =
      std::min(4e6, kMeasuredBytes * (1 - shape.background_fraction) / 4 / shape.sender_count);
  const double bystander_rate = shape.bystander_fraction * link_rate / kSingleCallBytes;
  const CallShape small_call = make_call_shape(shape.direction, kSmallMessageBytes, 100ms);
  scenario.groups = {
      {.role = Role::kBystander,
       .first_peer = shape.shares_connection ? 0 : shape.sender_count,
       .peer_count = shape.bystander_count,
       .shape = small_call,
       .call_rate = bystander_rate},
      {.peer_count = shape.sender_count,
       .shape = make_call_shape(shape.direction, static_cast<std::uint32_t>(message_bytes), 10s)}};
  if (shape.background_fraction > 0) {
    scenario.groups.push_back({.role = Role::kBackground,
                               .first_peer = shape.sender_count + shape.bystander_count,
                               .peer_count = kBackgroundPeerCount,
                               .shape = small_call,
                               .call_rate = shape.background_fraction * link_rate / kSingleCallBytes});
  }
  scenario.feasible_goodput =
      kPayloadFraction * (link_rate * (1 - shape.background_fraction) - bystander_rate * kSingleCallBytes);
  if (shape.added_batch_cost + shape.added_datagram_cost > 0us)
    scenario.feasible_goodput = std::min(scenario.feasible_goodput, compute_spare_cpu_rate(shape));
  scenario.targets = {.max_added_p99 = 500us, .is_below_capacity = true, .min_goodput_fraction = 0.7};
  return scenario;
}

Scenario make_incast_scenario(const IncastShape& shape) {
  Scenario scenario = make_link_scenario(shape.direction, shape.bits_per_second, 65536, shape.thread_count);
  const double link_rate = shape.bits_per_second / 8;
  const bool is_small = shape.message_bytes < 1000;
  const std::uint32_t depth = is_small ? 16 : 1;
  // A message whose other half is lost crosses the link again.
  const double payload_fraction =
      is_small ? 0.99 * shape.message_bytes / kBatchedCallBytes : kPayloadFraction;
  scenario.feasible_goodput = payload_fraction * link_rate;
  const Duration wire_time =
      from_seconds(shape.sender_count * (depth * shape.message_bytes / scenario.feasible_goodput));
  scenario.duration = std::max(from_seconds(60e6 / link_rate), 5 * wire_time);
  scenario.warmup = scenario.duration * 3 / 4;
  scenario.groups = {{.peer_count = shape.sender_count,
                      .shape = make_call_shape(shape.direction, shape.message_bytes,
                                               std::max<Duration>(4 * wire_time, 50ms)),
                      .depth = depth}};
  scenario.targets = {.is_below_capacity = true, .max_drop_fraction = 0.02, .min_goodput_fraction = 0.9};
  return scenario;
}

double compute_capacity(const CpuLoadShape& shape) {
  const double collection_time = to_seconds(std::min<Duration>(shape.timeout / 4, 25ms));
  double capacity = shape.thread_count / to_seconds(shape.call_time);
  for (int step = 0; step < 20; ++step) {
    const double batch_size = std::min(16.0, 1 + capacity / shape.peer_count * collection_time);
    capacity = shape.thread_count / (to_seconds(shape.call_time) + to_seconds(kExchangeTime) / batch_size);
  }
  return capacity;
}

Scenario make_cpu_load_scenario(const CpuLoadShape& shape) {
  constexpr double kMeasuredCallCount = 150000;
  Scenario scenario = make_empty_scenario();
  scenario.is_fan_out = shape.is_fan_out;
  scenario.hub_thread_count = shape.thread_count;
  (shape.is_fan_out ? scenario.callback_time : scenario.handler_time) = shape.call_time;
  const double capacity = compute_capacity(shape);
  const double call_rate = shape.load_factor * capacity;
  scenario.duration = std::clamp<Duration>(from_seconds(kMeasuredCallCount / call_rate), 400ms, 3s);
  scenario.warmup = std::max<Duration>(400ms, 2 * shape.timeout);
  scenario.groups = {{.peer_count = shape.peer_count,
                      .shape = {kSmallMessageBytes, 32, {.timeout = shape.timeout}},
                      .call_rate = call_rate}};
  scenario.feasible_goodput = std::min(capacity, call_rate) * kSmallMessageBytes;
  scenario.targets = select_load_targets(shape.load_factor);
  return scenario;
}

Scenario make_recovery_scenario(const CpuLoadShape& shape, const Incident& incident, double spike_factor) {
  Scenario scenario = make_cpu_load_scenario(shape);
  if (incident.kind == IncidentKind::kLinkSlowdown) scenario.hub_hardware.ingress_bits_per_second = 10e9;
  add_incident(incident, shape.timeout, scenario);
  if (incident.kind == IncidentKind::kLoadSpike) {
    CallGroup spike = scenario.groups[0];
    spike.role = Role::kDisturbance;
    spike.call_rate = spike_factor * compute_capacity(shape) - spike.call_rate;
    spike.start_time = scenario.incident->start_time;
    spike.stop_time = scenario.incident->get_end_time();
    scenario.groups.push_back(spike);
  } else if (incident.kind == IncidentKind::kLongerPath) {
    scenario.groups[0].role = Role::kBystander;
    scenario.targets.max_added_p99 = 2 * incident.added_rtt;
  }
  return scenario;
}

Scenario make_backend_scenario(const QueueLoadShape& shape, const Backend& backend) {
  Scenario scenario = make_empty_scenario();
  scenario.backend = backend;
  add_queue_load(shape, {kSmallMessageBytes, 32}, backend.concurrency / to_seconds(backend.service_time),
                 scenario);
  return scenario;
}

Scenario make_late_response_scenario(const QueueLoadShape& shape, Duration latency, double bits_per_second,
                                     std::size_t queue_bytes) {
  // A response in a datagram of its own, and the ack of its request.
  constexpr double kLateResponseBytes = 660;
  Scenario scenario = make_link_scenario(Direction::kPull, bits_per_second, queue_bytes, 1);
  scenario.backend = {.kind = HandlerKind::kDeferred, .latency = latency};
  add_queue_load(shape, {32, 500}, bits_per_second / 8 / kLateResponseBytes, scenario);
  return scenario;
}

Scenario make_transfer_load_scenario(const QueueLoadShape& shape, const IsolationShape& link,
                                     std::uint32_t message_bytes) {
  Scenario scenario = make_isolation_scenario(link);
  scenario.groups.pop_back();
  scenario.groups[0].first_peer = link.shares_connection ? 0 : shape.peer_count;
  add_queue_load(shape, make_call_shape(link.direction, message_bytes, shape.timeout),
                 scenario.feasible_goodput / message_bytes, scenario);
  return scenario;
}

Scenario make_transfer_recovery_scenario(const IsolationShape& shape, double load_factor,
                                         const Incident& incident) {
  constexpr std::uint32_t kMessageBytes = 500'000;
  constexpr Duration kTimeout = 1s;
  Scenario scenario = make_isolation_scenario(shape);
  scenario.feasible_goodput *= load_factor;
  CallGroup& transfers = scenario.groups[1];
  transfers.shape = make_call_shape(shape.direction, kMessageBytes, kTimeout);
  transfers.call_rate = scenario.feasible_goodput / kMessageBytes;
  scenario.targets = {.is_below_capacity = true};
  add_incident(incident, kTimeout, scenario);
  return scenario;
}

}  // namespace crpc::testing
