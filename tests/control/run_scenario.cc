#include <algorithm>
#include <cmath>
#include <deque>

#include "control/loss_based_flow.h"
#include "control/scenario.h"
#include "control/workload.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

constexpr double kPacketBytes = 1500;
/// Four such requests fill a datagram.
constexpr std::uint32_t kSmallRequestBytes = 336;
/// The payload's share of a full IP packet.
constexpr double kPayloadFraction = 0.93;
constexpr double kLightCallCount = 400;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
Duration to_duration(double seconds) { return Duration(static_cast<Duration::rep>(seconds * 1e9)); }

/// The rates, durations and sizes that follow from a scenario.
struct Plan {
  explicit Plan(const Scenario& scenario) {
    const double sender_count = scenario.sender_count;
    const double link_rate = scenario.link_bits_per_second / 8;
    const double bottleneck_rate = link_rate * (scenario.processor_limit > 0 ? scenario.processor_limit : 1);
    const double share = sender_count / (sender_count + scenario.tcp_flow_count);
    const double path_bytes = bottleneck_rate * (to_seconds(scenario.rtt) * scenario.rtt_ratio +
                                                 to_seconds(scenario.link.faults.jitter));
    const auto queue_bytes = static_cast<double>(scenario.queue_bytes);
    // A sawtooth of TCP takes hundreds of round trips through the full queue.
    const double total_bytes =
        scenario.duration_scale *
        std::max({40000 * kPacketBytes, 300 * kPacketBytes * sender_count, 150 * path_bytes,
                  scenario.tcp_flow_count > 0 ? 500 * queue_bytes : 0});
    duration = to_duration(total_bytes / bottleneck_rate);
    payload_rate = kPayloadFraction * bottleneck_rate * share;
    // A request whose answer is lost crosses the link again.
    if (scenario.traffic == Traffic::kSmallCalls) payload_rate *= 1 - scenario.link.faults.loss;

    // Each sender completes enough messages for their count to measure its rate.
    message_bytes =
        scenario.traffic == Traffic::kSmallCalls
            ? kSmallRequestBytes
            : static_cast<std::uint32_t>(std::clamp(total_bytes * share / sender_count / 100, 32e3, 1e6));
    const double backlog_bytes = (4 * path_bytes + 2 * queue_bytes + 500e3) / sender_count;
    depth = static_cast<std::uint32_t>(std::max(backlog_bytes, 10e3) / message_bytes) + 2;
    timeout = scenario.offered_load > 1 ? duration / 4 : 4 * duration + 1s;
  }

  Duration duration;
  /// The feasible goodput of all senders, in bytes per second.
  double payload_rate;
  std::uint32_t message_bytes;
  /// Calls in flight per sender, enough to overflow the queue.
  std::uint32_t depth;
  Duration timeout;
};

class ScenarioRun {
 public:
  explicit ScenarioRun(const Scenario& scenario) : scenario_(scenario), plan_(scenario) {}

  ScenarioResult measure_steady_state() {
    for (int index = 0; index < scenario_.tcp_flow_count; ++index)
      tcp_flows_.emplace_back(simulation_, receiver_, scenario_.rtt, scenario_.link.faults.loss,
                              workload_.random);
    for (int index = 0; index < scenario_.sender_count; ++index) start_sender(index);
    simulation_.run_for(plan_.duration / 2);
    Node& light_client = add_peer(1);
    light_calls_.emplace(simulation_, light_client.open_session(receiver_),
                         CallShape{.options = {.timeout = plan_.timeout}});
    light_calls_->start_open_loop(light_client, kLightCallCount / to_seconds(plan_.duration),
                                  workload_.random);
    simulation_.run_for(plan_.duration / 2);

    light_calls_->reset_results();
    const double tcp_bytes_before = sum_tcp_bytes();
    simulation_.set_receive_observer([this, address = receiver_.get_address()](const Datagram& datagram) {
      if (datagram.destination.ip == address.ip) ++received_count_;
    });
    workload_.measure_interval(0s, plan_.duration);
    return summarize_results(sum_tcp_bytes() - tcp_bytes_before);
  }

 private:
  Node& add_receiver() {
    HardwareOptions hardware{.ingress_bits_per_second = scenario_.link_bits_per_second,
                             .ingress_queue_bytes = scenario_.queue_bytes,
                             .receive_queue_bytes = std::size_t{16} << 20};
    if (scenario_.processor_limit > 0) {
      hardware.cpu_per_datagram = to_duration(8 * 4 * kSmallRequestBytes / kPayloadFraction /
                                              (scenario_.processor_limit * scenario_.link_bits_per_second));
    }
    return simulation_.add_server(register_sized_method, {.hardware = hardware});
  }

  Node& add_peer(double rtt_factor) {
    Node& peer = simulation_.add_server(register_sized_method);
    LinkOptions link = scenario_.link;
    link.latency = to_duration(to_seconds(scenario_.rtt) * rtt_factor / 2);
    simulation_.set_link(peer, receiver_, link);
    simulation_.set_link(receiver_, peer, link);
    return peer;
  }

  void start_sender(int index) {
    Node& sender = add_peer(1 + (scenario_.rtt_ratio - 1) * index / std::max(1, scenario_.sender_count - 1));
    const bool is_pull = scenario_.traffic == Traffic::kPulls;
    Node& client = is_pull ? receiver_ : sender;
    CallShape shape{.options = {.timeout = plan_.timeout}};
    (is_pull ? shape.response_bytes : shape.request_bytes) = plan_.message_bytes;
    // Large requests may use half of a session's slots, of which there are at most 4,096.
    session_count_ = plan_.depth / 2048 + 1;
    const std::uint32_t depth = plan_.depth / session_count_;
    for (std::uint32_t session_index = 0; session_index < session_count_; ++session_index) {
      CallStream& stream = workload_.add_stream(
          client.open_session(is_pull ? sender : receiver_, {.slot_count = 2 * depth, .credit_count = 16384}),
          shape);
      if (scenario_.offered_load > 0) {
        const double call_rate = scenario_.offered_load * plan_.payload_rate / plan_.message_bytes;
        stream.start_open_loop(client, call_rate / scenario_.sender_count / session_count_, workload_.random);
      } else {
        stream.start_closed_loop(depth);
      }
    }
    if (scenario_.start_spread > 0)
      simulation_.run_for(
          to_duration(to_seconds(plan_.duration) * scenario_.start_spread / scenario_.sender_count));
  }

  double sum_tcp_bytes() const {
    double sum = 0;
    for (const LossBasedFlow& flow : tcp_flows_) sum += static_cast<double>(flow.get_delivered_bytes());
    return sum;
  }

  ScenarioResult summarize_results(double tcp_bytes) const {
    const double ok_count = workload_.sum_counts(&CallStream::ok_count);
    const double failure_count = workload_.sum_counts(&CallStream::failure_count);
    const double call_count = std::max(1.0, ok_count + failure_count);
    const double payload_bytes = ok_count * plan_.message_bytes;
    const double demand = scenario_.offered_load > 0 ? std::min(1.0, scenario_.offered_load) : 1;
    const auto drop_count = static_cast<double>(simulation_.get_statistics().ingress_queue_drops -
                                                workload_.network_before.ingress_queue_drops);
    return {.goodput_fraction = payload_bytes / (demand * plan_.payload_rate * to_seconds(plan_.duration)),
            .drop_fraction = drop_count / std::max(1.0, drop_count + received_count_),
            .jain_index = ok_count > 0 ? workload_.compute_jain_index(session_count_) : 0,
            .small_call_p99 = light_calls_->latency.get_quantile(0.99),
            .unknown_fraction = workload_.sum_counts(&CallStream::unknown_count) / call_count,
            .failure_fraction = failure_count / call_count,
            .tcp_rate_ratio = payload_bytes / kPayloadFraction / scenario_.sender_count *
                              scenario_.tcp_flow_count / std::max(1.0, tcp_bytes)};
  }

  Scenario scenario_;
  Plan plan_;
  std::optional<CallStream> light_calls_;
  std::deque<LossBasedFlow> tcp_flows_;
  std::uint32_t session_count_ = 1;
  double received_count_ = 0;
  Workload workload_{{.seed = scenario_.seed, .isolated_endpoints = true}};
  Simulation& simulation_ = workload_.simulation;
  Node& receiver_ = add_receiver();
};

}  // namespace

ScenarioResult run_scenario(const Scenario& scenario) { return ScenarioRun(scenario).measure_steady_state(); }

}  // namespace crpc::testing
