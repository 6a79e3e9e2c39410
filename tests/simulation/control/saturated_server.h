// Over a thousand clients that saturate one server at 1% loss.

#pragma once

#include "simulation/control/control_fixture.h"

namespace crpc::testing {

inline void start_saturating_clients(Star& star) {
  star.simulation.set_default_link({.faults = {.loss = kStandardLoss.loss, .delay = 550us, .jitter = 1ms}});
  star.start_inline_server(2us, {.hardware = {.receive_queue_bytes = std::size_t{16} << 20,
                                              .cpu_per_batch = 20us,
                                              .cpu_per_datagram = 50us}});
  for (int index = 0; index < 1080; ++index)
    star.add_client({272, 272, {.timeout = 5s}}).start_closed_loop(12);
}

// Closed loops set wait_for_ready, so each client also makes one call per second without it.
inline int count_unavailable_calls(std::uint64_t seed) {
  int unavailable_count = 0;
  Star star(/*isolated_endpoints=*/true, seed);
  start_saturating_clients(star);
  for (Node* client : star.clients) {
    CallStream& stream =
        star.workload.add_stream(client->open_session(*star.server), {272, 272, {.timeout = 5s}});
    stream.result_observer = [&unavailable_count](TimePoint, const CallResult& result) {
      unavailable_count += result.status == Status::kUnavailable ? 1 : 0;
    };
    stream.start_open_loop(*client, 1, star.workload.random);
  }
  EXPECT_GT(star.measure_goodput(3s, 4s), 40'000);
  return unavailable_count;
}

}  // namespace crpc::testing
