// Hosts whose threads wait for a CPU.

#pragma once

#include "simulation/control/control_fixture.h"

namespace crpc::testing {

/// Lets `nodes` share one thread, which alternately runs for 3 ms and waits for `mean_wait` on average.
inline void start_preemptions(Star& star, const std::vector<Node*>& nodes, Duration mean_wait) {
  const double run_factor = std::exponential_distribution<>()(star.workload.random);
  star.simulation.schedule_task(std::chrono::round<Duration>(run_factor * 3ms), [&star, nodes, mean_wait] {
    for (Node* node : nodes) node->pause();
    const double wait_factor = std::uniform_real_distribution<>(0, 2)(star.workload.random);
    star.simulation.schedule_task(std::chrono::round<Duration>(wait_factor * mean_wait),
                                  [&star, nodes, mean_wait] {
                                    for (Node* node : nodes) node->resume();
                                    start_preemptions(star, nodes, mean_wait);
                                  });
  });
}

/// Returns the failed fraction of the calls of 4 MiB in each direction that a client makes one at a time.
/// Each thread runs for a fifth of the time.
inline double measure_transfer_failures(std::size_t small_call_depth, std::uint64_t seed = 1) {
  HardwareOptions hardware = kKernelCosts;
  hardware.cpu_per_datagram = 2us;
  hardware.cpu_per_sent_batch = 5us;
  hardware.cpu_per_sent_datagram = 1us;
  Star star(true, seed);
  star.simulation.set_default_link({.faults = kStandardLoss});
  star.start_inline_server(20us, {.hardware = hardware});
  star.client_options.hardware = hardware;
  const CallShape small_call{272, 272, {.timeout = 10s}};
  for (int index = 0; index < 3; ++index)
    star.add_client(small_call, {.slot_count = 1024}).start_closed_loop(small_call_depth);
  CallStream& transfers = star.workload.add_stream(star.last_client->open_session(*star.server),
                                                   {4 << 20, 4 << 20, {.timeout = 1s}});
  transfers.start_closed_loop(1);
  for (Node* client : star.clients) start_preemptions(star, {client}, 12ms);
  start_preemptions(star, {star.server}, 12ms);
  star.simulation.run_for(5s);
  return static_cast<double>(transfers.failure_count) /
         static_cast<double>(transfers.failure_count + transfers.ok_count);
}

}  // namespace crpc::testing
