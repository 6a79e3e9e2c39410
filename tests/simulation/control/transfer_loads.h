// Loads with large messages, which are measured on several seeds.

#pragma once

#include "simulation/control/control_fixture.h"

namespace crpc::testing {

/// Returns the p99 of 600 light clients on 1 Gbit/s, beside `sender_count` senders of 4 MB requests.
inline Duration measure_p99_beside_uploads(int sender_count, std::uint64_t seed = 1) {
  Star star(true, seed);
  HardwareOptions hardware = kKernelCosts;
  hardware.cpu_per_sent_batch = 8us;
  star.client_options.hardware = hardware;
  hardware.ingress_bits_per_second = 1e9;
  hardware.ingress_queue_bytes = 500'000;
  star.start_server({.latency = 2us, .faults = kStandardLoss}, hardware);
  star.add_open_loop_clients(600, 20'000, {272, 272});
  const std::size_t light_count = star.workload.streams.size();
  for (int index = 0; index < sender_count; ++index)
    star.add_client({4 << 20, 32, {.timeout = 10s}}).start_closed_loop(1);
  EXPECT_GT(star.measure_goodput(400ms, 600ms), 19'000);
  EXPECT_EQ(star.count_failures(), 0);
  // The uploads get 70% of the link.
  EXPECT_GE(star.get_server_statistics().bytes_received, sender_count > 0 ? 90'000'000U : 0U);
  LatencyHistogram latency;
  for (std::size_t index = 0; index < light_count; ++index) latency += star.workload.streams[index].latency;
  return latency.get_quantile(0.99);
}

// A pull passes the socket's queue again, behind further handlers.
inline double measure_goodput_of_few_clients(std::uint32_t response_bytes, std::uint64_t seed = 1) {
  Star star(/*isolated_endpoints=*/true, seed);
  star.start_inline_server(1ms);
  star.add_open_loop_clients(4, 1600, {32, response_bytes, {.timeout = 100ms}});
  return star.measure_goodput(800ms, 500ms);
}

/// The clients ask for three times the link's rate, and the link carries 4 responses of 4 MiB per timeout.
inline double measure_link_fraction_of_large_responses(int client_count, std::uint64_t seed = 1) {
  constexpr std::uint32_t kResponseBytes = 4 << 20;
  constexpr double kBitsPerSecond = 1e9;
  constexpr double kCapacity = kBitsPerSecond / 8 / kResponseBytes;
  Star star(/*isolated_endpoints=*/true, seed);
  star.start_server({.latency = 50us},
                    {.egress_bits_per_second = kBitsPerSecond, .egress_queue_bytes = 1'000'000});
  star.add_open_loop_clients(client_count, 3 * kCapacity, {32, kResponseBytes, {.timeout = 150ms}});
  return star.measure_goodput(1s, 2s) / kCapacity;
}

}  // namespace crpc::testing
