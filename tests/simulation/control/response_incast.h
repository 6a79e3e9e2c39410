// Incasts in which the responses cross the bottleneck: 250 Mbit/s with a queue of 64 KB, at 1% loss.

#pragma once

#include "simulation/control/control_fixture.h"

namespace crpc::testing {

inline constexpr HardwareOptions kResponseLink{.egress_bits_per_second = 250e6};
inline const CallShape kIncastCall{272, 272, {.timeout = 100ms}};

inline void start_incast_senders(Star& star) {
  for (int index = 0; index < 300; ++index) star.add_client(kIncastCall).start_closed_loop(8);
}

/// The deferred calls finish 5 us apart, as on a worker pool. Their responses leave at multiples of `period`.
inline void start_worker_incast(Star& star, Duration period = 1ns) {
  star.simulation.set_default_link({.faults = kStandardLoss});
  const auto register_method = [period](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint, period, end_time = TimePoint{}](ServerCall call) mutable {
          end_time = std::max(end_time, endpoint.get_time()) + 5us;
          const Duration wait = (period - end_time.time_since_epoch() % period) % period;
          respond_after(endpoint, end_time - endpoint.get_time() + wait + 50us, std::move(call));
        });
  };
  star.server = &star.simulation.add_server(register_method, {.hardware = kResponseLink});
  start_incast_senders(star);
}

}  // namespace crpc::testing
