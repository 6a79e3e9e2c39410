// The probes and HELLOs of many clients must not keep a slow server saturated after an outage.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

class RetryStorm : public ControlTest {
 public:
  static constexpr int kClientCount = 600;
  static constexpr double kRate = 4 * kClientCount;

  /// The server handles 9,000 datagrams per second. A probe every 32 ms from each client makes 19,000.
  RetryStorm() {
    simulation.set_default_link({.latency = 1ms, .faults = kStandardLoss});
    start_inline_server(0s, {.hardware = {.cpu_per_datagram = 110us}});
  }

  void start_clients() {
    for (int index = 0; index < kClientCount; ++index) {
      add_open_loop_clients(1, kRate / kClientCount, {.options = {.timeout = 2s}});
      simulation.run_for(2ms);
    }
    simulation.run_for(1s);
  }

  void expect_recovery_within(Duration timeout) {
    for (CallStream& stream : workload.streams) stream.slow_latency = 100ms;
    EXPECT_GT(measure_goodput(timeout, 1s), 0.9 * kRate);
    // 2% of the calls lose a datagram, and wait for a PTO that still reflects the backlog.
    EXPECT_LT(workload.sum_counts(&CallStream::slow_count) + count_failures(), 0.04 * kRate);
  }
};

TEST_F(RetryStorm, EndsAfterRestart) {
  start_clients();
  server->crash();
  simulation.run_for(1100ms);
  server->start();
  expect_recovery_within(1500ms);
}

TEST_F(RetryStorm, EndsAfterFirstStart) {
  server->crash();
  start_clients();
  server->start();
  server->consume_cpu_time(200ms, 0);  // The application initializes after its socket is bound.
  expect_recovery_within(2s);
}

TEST_F(RetryStorm, EndsAfterPause) {
  start_clients();
  server->pause();
  simulation.run_for(300ms);
  server->resume();
  expect_recovery_within(3s);
}

}  // namespace
}  // namespace crpc::testing
