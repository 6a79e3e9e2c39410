// A loop that awaits each burst of calls, on hosts that pay for sending too.

#pragma once

#include "simulation/control/control_fixture.h"

namespace crpc::testing {

inline constexpr double kPromisedRateFraction = 0.8;

struct FanOutShape {
  const char* name = "";
  Duration rtt{};
  std::size_t server_count = 32;
  std::size_t call_count = 32;
  /// Of the client's link, in both directions. Zero is unlimited.
  double bits_per_second = 0;
  /// Zero answers inline.
  Duration deferral{};
  /// The loss applies to whole GSO batches.
  bool drops_batches = false;
  /// The path to every second server has a round trip of 20 us.
  bool has_near_servers = false;

  friend std::ostream& operator<<(std::ostream& stream, const FanOutShape& shape) {
    return stream << shape.name;
  }
};

struct FanOutResult {
  Duration burst_duration;
  double bytes_per_burst;
};

inline FanOutResult run_fan_out_loop(const FanOutShape& shape, double loss) {
  constexpr std::size_t kWarmupBurstCount = 300;
  const std::size_t burst_count = loss > 0 ? 1000 : 100;
  HardwareOptions hardware = kKernelCosts;
  hardware.cpu_per_batch = 1500ns;
  hardware.cpu_per_sent_batch = 3us;
  hardware.cpu_per_sent_datagram = 400ns;
  Datagram previous_datagram;
  bool is_dropped = false;
  std::size_t result_count = 0;
  Star star;
  Simulation& simulation = star.simulation;
  const FaultOptions faults{.loss = shape.drops_batches ? 0 : loss};
  simulation.set_default_link({.latency = shape.rtt / 2, .faults = faults});
  if (shape.drops_batches) {
    simulation.set_send_filter([&](const Datagram& datagram) {
      if (datagram.departure_time != previous_datagram.departure_time ||
          datagram.source != previous_datagram.source ||
          datagram.destination != previous_datagram.destination)
        is_dropped = std::bernoulli_distribution(loss)(star.workload.random);
      previous_datagram = datagram;
      return is_dropped ? Verdict::kDrop : Verdict::kForward;
    });
  }
  HardwareOptions client_hardware = hardware;
  client_hardware.ingress_bits_per_second = client_hardware.egress_bits_per_second = shape.bits_per_second;
  client_hardware.ingress_queue_bytes = client_hardware.egress_queue_bytes = std::size_t{256} << 10;
  Node& client = simulation.add_client({.hardware = client_hardware});

  const auto issue_burst = [&] {
    for (std::size_t index = 0; index < shape.call_count; ++index)
      star.workload.streams[index % shape.server_count].issue_call();
  };
  const auto register_method = [deferral = shape.deferral](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, deferral](ServerCall call) {
      deferral > 0s ? respond_after(endpoint, deferral, std::move(call)) : respond_with_requested_size(call);
    });
  };
  for (std::size_t index = 0; index < shape.server_count; ++index) {
    Node& server = simulation.add_server(register_method, {.hardware = hardware});
    if (shape.has_near_servers && index % 2 == 0) {
      simulation.set_link(client, server, {.faults = faults});
      simulation.set_link(server, client, {.faults = faults});
    }
    star.workload.add_stream(client.open_session(server), {512, 512}).result_observer =
        [&](TimePoint, const CallResult&) {
          if (++result_count % shape.call_count == 0) issue_burst();
        };
  }
  const auto run_until_burst = [&](std::size_t count) {
    EXPECT_TRUE(simulation.run_until([&] { return result_count >= count * shape.call_count; }));
  };
  issue_burst();
  run_until_burst(kWarmupBurstCount);
  const TimePoint start_time = simulation.get_time();
  const std::uint64_t first_bytes = simulation.get_statistics().bytes_sent;
  run_until_burst(kWarmupBurstCount + burst_count);
  EXPECT_EQ(star.count_failures(), 0);
  return {(simulation.get_time() - start_time) / burst_count,
          static_cast<double>(simulation.get_statistics().bytes_sent - first_bytes) /
              static_cast<double>(burst_count)};
}

inline double measure_rate_fraction(const FanOutShape& shape) {
  const std::chrono::duration<double> loss_free_duration = run_fan_out_loop(shape, 0).burst_duration;
  return Star::record_value("rate_fraction",
                            loss_free_duration / run_fan_out_loop(shape, kStandardLoss.loss).burst_duration);
}

}  // namespace crpc::testing
