#include <gtest/gtest.h>

#include "simulation/control/workload.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

// Each connection gets a turn about every 100 ms, and its window has one or two datagrams.
TEST(LateBatch, SaturatedClientSendsAllCallsOfAConnectionInOneTurn) {
  constexpr std::uint32_t kConnectionCount = 400;
  constexpr std::size_t kDepth = 8;
  Workload workload;
  Simulation& simulation = workload.simulation;
  simulation.set_default_link({.latency = 800us,
                               .faults = {.loss = 0.01},
                               .mean_stall_interval = 1500us,
                               .mean_stall_duration = 600us});
  Node& server = simulation.add_server(register_sized_method);
  Node& client =
      simulation.add_client({.hardware = {.cpu_per_datagram = 60us, .cpu_per_sent_datagram = 60us}});
  for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
    workload
        .add_stream(client.open_session(server, {.connection_index = index}),
                    {.request_bytes = 272, .response_bytes = 272, .options = {.timeout = 5s}})
        .start_closed_loop(kDepth);
  }
  simulation.run_for(1500ms);
  double batch_count = 0;
  TimePoint departure_time;
  simulation.set_send_filter([&](const Datagram& datagram) {
    if (datagram.destination == server.get_address() &&
        std::exchange(departure_time, datagram.departure_time) != datagram.departure_time)
      ++batch_count;
    return Verdict::kForward;
  });
  workload.measure_interval(0s, 1s);
  simulation.set_send_filter({});
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
  EXPECT_GT(workload.sum_counts(&CallStream::ok_count) / batch_count, 7);
}

}  // namespace
}  // namespace crpc::testing
