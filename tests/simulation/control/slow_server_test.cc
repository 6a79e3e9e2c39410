// Probes and HELLOs must not exceed what a slow server can answer (journal/late-answers.md).

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

// The calls and their watermarks take 80% of the server's time, and no client shares an endpoint.
void expect_recovery_of_thousand_clients(Duration timeout, Duration recovery_duration) {
  Star star(/*isolated_endpoints=*/true, get_test_seed());
  star.start_server({.latency = 1ms, .faults = kStandardLoss},
                    {.receive_queue_bytes = 400'000, .cpu_per_datagram = 300us});
  star.add_open_loop_clients(1000, 1330, {32, 32, {.timeout = timeout, .wait_for_ready = true}});
  for (CallStream& stream : star.workload.streams) stream.issue_call();
  EXPECT_GT(star.measure_goodput(7s, 1s), 1200);
  EXPECT_LE(star.count_failures(), 1);
  star.server->consume_cpu_time(500ms, 0);
  EXPECT_GT(star.measure_goodput(recovery_duration, 1s), 1200);
  EXPECT_LE(star.count_failures(), 1);
}

TEST(SlowServer, ThousandClientsConnectAndOutlastAPause) { expect_recovery_of_thousand_clients(1s, 5s); }

// Probes and HELLOs that fit in this timeout would keep the server overloaded.
TEST(SlowServer, ThousandClientsWithAShortTimeoutConnectAndOutlastAPause) {
  expect_recovery_of_thousand_clients(300ms, 8s);
}

TEST(SlowServer, HellosAreNotRepeatedOnALongPath) {
  Star star(/*isolated_endpoints=*/true, get_test_seed());
  star.start_server({.latency = 5ms});
  star.add_client().issue_call();
  star.simulation.run_for(1s);
  const Statistics& statistics = star.last_client->get_endpoint().get_statistics();
  const std::uint64_t first_hello_count = statistics.hellos_sent;
  CallStream& stream =
      star.workload.add_stream(star.last_client->open_session(*star.server, {.connection_index = 1}), {});
  stream.issue_call();
  star.simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1U);
  EXPECT_EQ(statistics.hellos_sent - first_hello_count, 1U);
}

}  // namespace
}  // namespace crpc::testing
