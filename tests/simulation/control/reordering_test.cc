// Transfers on paths that reorder datagrams.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// The parameter is true for large requests, and false for large responses.
class ReorderedTransfer : public Star, public ::testing::TestWithParam<bool> {
 protected:
  /// Returns the megabytes per second of a client with two calls of 1 MiB outstanding.
  double measure_transfer_rate(const FaultOptions& faults, Duration warmup,
                               double small_calls_per_second = 0) {
    client_options.hardware = kKernelCosts;
    start_server({.latency = 20us, .faults = faults}, kKernelCosts);
    CallStream& transfers = add_client(GetParam() ? CallShape{1 << 20, 32} : CallShape{32, 1 << 20});
    transfers.start_closed_loop(2);
    if (small_calls_per_second > 0) {
      workload.add_stream(last_client->open_session(*server))
          .start_open_loop(small_calls_per_second, workload.random);
    }
    workload.measure_interval(warmup, 100ms);
    return record_value("megabytes_per_second", 10.0 * static_cast<double>(transfers.ok_count));
  }
};

TEST_P(ReorderedTransfer, JitterCausesFewRetransmissions) {
  EXPECT_GT(measure_transfer_rate({.jitter = 1ms}, 500ms), 30);
  EXPECT_LT(sum_counter(&Statistics::fragment_retransmissions),
            0.05 * sum_counter(&Statistics::fragments_transferred));
}

TEST_P(ReorderedTransfer, RareLatePacketsAreNotAwaited) {
  EXPECT_GT(measure_transfer_rate({.reorder = 0.05, .reorder_delay = 10ms}, 20ms), 500);
}

TEST_P(ReorderedTransfer, SmallCallsDoNotWaitForItsLatePackets) {
  measure_transfer_rate({.reorder = 0.25, .reorder_delay = 10ms}, 100ms, 5000);
  EXPECT_LT(workload.streams.back().latency.get_quantile(0.99), 3ms);
}

INSTANTIATE_TEST_SUITE_P(BothDirections, ReorderedTransfer, ::testing::Bool());

}  // namespace
}  // namespace crpc::testing
