#include "simulation/control/simulator/shared_link.h"

#include <algorithm>

#include "simulation/control/simulator/shapes.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// These bound the number of packets, and so the processor time, of a scenario.
constexpr double kMaxBandwidthDelayBytes = 2e6;
constexpr double kMaxQueueBytes = 8e6;
constexpr double kMaxQueueBytesBesideTcp = 1e6;
constexpr double kPacketBytes = 1500;
/// Four such requests fill a datagram.
constexpr std::uint32_t kSmallRequestBytes = 336;
constexpr double kBystanderCallCount = 400;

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

/// The rates, durations and sizes that follow from a SharedLink.
struct Plan {
  explicit Plan(const SharedLink& shape) {
    const double sender_count = shape.sender_count;
    const double link_rate = shape.link_bits_per_second / 8;
    const double bottleneck_rate = link_rate * (shape.processor_limit > 0 ? shape.processor_limit : 1);
    const double share = sender_count / (sender_count + shape.tcp_flow_count);
    const double path_bytes =
        bottleneck_rate * (to_seconds(shape.rtt) * shape.rtt_ratio + to_seconds(shape.link.faults.jitter));
    const auto queue_bytes = static_cast<double>(shape.queue_bytes);
    // A sawtooth of TCP takes hundreds of round trips through the full queue.
    const double total_bytes =
        shape.duration_scale * std::max({40000 * kPacketBytes, 300 * kPacketBytes * sender_count,
                                         150 * path_bytes, shape.tcp_flow_count > 0 ? 500 * queue_bytes : 0});
    duration = from_seconds(total_bytes / bottleneck_rate);
    payload_rate = kPayloadFraction * bottleneck_rate * share;
    // A request whose answer is lost crosses the link again.
    if (shape.traffic == Traffic::kSmallCalls) payload_rate *= 1 - shape.link.faults.loss;

    // Each sender completes enough messages for their count to measure its rate.
    message_bytes =
        shape.traffic == Traffic::kSmallCalls
            ? kSmallRequestBytes
            : static_cast<std::uint32_t>(std::clamp(total_bytes * share / sender_count / 100, 32e3, 1e6));
    const double backlog_bytes = (4 * path_bytes + 2 * queue_bytes + 500e3) / sender_count;
    depth = static_cast<std::uint32_t>(std::max(backlog_bytes, 10e3) / message_bytes) + 2;
    timeout = shape.offered_load > 1 ? duration / 4 : 4 * duration + 1s;
  }

  Duration duration;
  /// The feasible goodput of all senders, in bytes per second.
  double payload_rate;
  std::uint32_t message_bytes;
  /// Calls in flight per sender, enough to overflow the queue.
  std::uint32_t depth;
  Duration timeout;
};

/// Beside TCP, small calls below an equal share must be served, and transfers must keep progressing.
Targets select_targets(const SharedLink& shape) {
  const bool is_below_capacity = shape.offered_load > 0 && shape.offered_load <= 0.9;
  if (shape.tcp_flow_count > 0)
    return {.is_below_capacity = is_below_capacity, .min_goodput_fraction = is_below_capacity ? 0.9 : 0.05};
  return {.is_below_capacity = is_below_capacity, .max_drop_fraction = 0.02, .min_goodput_fraction = 0.8};
}

}  // namespace

SharedLink draw_shared_link(Sampler& sampler, bool has_tcp) {
  SharedLink shape;
  shape.traffic = static_cast<Traffic>(static_cast<int>(3 * sampler.draw_fraction()));
  if (has_tcp) shape.tcp_flow_count = static_cast<int>(sampler.draw_log_uniform(1, 9));
  shape.sender_count = static_cast<int>(sampler.draw_log_uniform(1, has_tcp ? 9 : 1001));
  shape.link_bits_per_second = sampler.draw_log_uniform(50e6, 25e9);
  const double bytes_per_second = shape.link_bits_per_second / 8;
  shape.queue_bytes = static_cast<std::size_t>(sampler.draw_log_uniform(
      32768, std::min(0.1 * bytes_per_second, has_tcp ? kMaxQueueBytesBesideTcp : kMaxQueueBytes)));
  if (sampler.draw_event(0.25) && shape.sender_count > 1) shape.rtt_ratio = sampler.draw_log_uniform(1.5, 8);
  const auto max_rtt = std::min(0.02, kMaxBandwidthDelayBytes / bytes_per_second) * 1.0s;
  shape.rtt = sampler.draw_duration(20us, max_rtt / shape.rtt_ratio);
  if (sampler.draw_event(0.5)) shape.start_spread = sampler.draw_log_uniform(0.05, 0.5);
  shape.link = draw_link(sampler, shape.rtt);
  if (shape.traffic == Traffic::kSmallCalls) {
    if (sampler.draw_event(0.2) && !has_tcp) shape.processor_limit = sampler.draw_log_uniform(0.2, 0.8);
    if (sampler.draw_event(0.5)) shape.offered_load = sampler.draw_log_uniform(0.5, has_tcp ? 1 : 10);
  }
  return shape;
}

Scenario make_shared_link_scenario(const SharedLink& shape) {
  const Plan plan(shape);
  Scenario scenario{.is_fan_out = shape.traffic == Traffic::kPulls,
                    .hub_hardware = {.ingress_bits_per_second = shape.link_bits_per_second,
                                     .ingress_queue_bytes = shape.queue_bytes,
                                     .receive_queue_bytes = std::size_t{16} << 20},
                    .rtt = shape.rtt,
                    .link = shape.link,
                    .tcp_flow_count = shape.tcp_flow_count,
                    .duration = plan.duration,
                    .feasible_goodput =
                        plan.payload_rate * (shape.offered_load > 0 ? std::min(1.0, shape.offered_load) : 1),
                    .targets = select_targets(shape)};
  if (shape.processor_limit > 0) {
    scenario.hub_hardware.cpu_per_datagram = from_seconds(
        8 * 4 * kSmallRequestBytes / kPayloadFraction / (shape.processor_limit * shape.link_bits_per_second));
  }
  const Duration start_spread = from_seconds(to_seconds(plan.duration) * shape.start_spread);
  scenario.warmup = start_spread + plan.duration;

  CallShape call{.options = {.timeout = plan.timeout}};
  (scenario.is_fan_out ? call.response_bytes : call.request_bytes) = plan.message_bytes;
  // Large requests may use half of a session's slots, of which there are at most 4,096.
  const std::uint32_t session_count = plan.depth / 2048 + 1;
  const std::uint32_t depth = plan.depth / session_count;
  scenario.groups = {{.peer_count = shape.sender_count,
                      .shape = call,
                      .call_rate = shape.offered_load * plan.payload_rate / plan.message_bytes,
                      .depth = depth,
                      .sessions_per_peer = static_cast<int>(session_count),
                      .session = {.slot_count = 2 * depth, .credit_count = 16384},
                      .rtt_ratio = shape.rtt_ratio,
                      .start_spread = start_spread},
                     {.role = Role::kBystander,
                      .first_peer = shape.sender_count,
                      .shape = {.options = {.timeout = plan.timeout}},
                      .call_rate = kBystanderCallCount / to_seconds(plan.duration),
                      .start_time = start_spread + plan.duration / 2}};
  return scenario;
}

}  // namespace crpc::testing
