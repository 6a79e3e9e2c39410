// The isolation of small calls from transfers, on hosts whose processors are a limit too.

#include "simulation/control/preempted_hosts.h"
#include "simulation/control/transfer_loads.h"

namespace crpc::testing {
namespace {

TEST(Isolation, UploadsAddUnder500MicrosecondsOnHostsWithSlowSends) {
  const Duration added_p99 = measure_p99_beside_uploads(8) - measure_p99_beside_uploads(0);
  Star::record_value("added_p99_us", static_cast<double>(added_p99 / 1us));
  EXPECT_LT(added_p99, 500us) << "uploads delay small calls";
}

// The client's thread can receive 95 MB/s, and the round trip is 2 ms.
TEST(Isolation, PullsOfASlowClientThreadAddUnderOneMillisecond) {
  Star star(true, 1);
  Simulation& simulation = star.simulation;
  simulation.set_default_link({.latency = 1ms, .faults = kStandardLoss});
  Node& client = simulation.add_client({.hardware = {.cpu_per_datagram = 15us}});
  const auto add_stream = [&](const CallShape& shape) -> CallStream& {
    return star.workload.add_stream(client.open_session(simulation.add_server(register_sized_method)), shape);
  };
  CallStream& small_calls = add_stream({});
  small_calls.start_open_loop(1000, star.workload.random);
  for (int index = 0; index < 20; ++index) add_stream({32, 1'000'000, {.timeout = 10s}}).start_closed_loop(2);
  ASSERT_GT(star.measure_goodput(500ms, 500ms), 900);
  ASSERT_EQ(star.count_failures(), 0);
  const Duration median = small_calls.latency.get_quantile(0.5);
  Star::record_value("p50_us", static_cast<double>(median / 1us));
  EXPECT_LT(median, 3ms) << "pulls fill the client's socket";
  const double transfer_count =
      star.workload.sum_counts(&CallStream::ok_count) - static_cast<double>(small_calls.ok_count);
  EXPECT_GT(Star::record_value("megabytes_per_second", 2 * transfer_count), 50);
}

TEST(Isolation, LoneTransferSucceedsBesideSmallCallsOnAHostShortOfCpuTime) {
  ASSERT_EQ(measure_transfer_failures(0), 0);
  EXPECT_EQ(measure_transfer_failures(128), 0);
}

}  // namespace
}  // namespace crpc::testing
