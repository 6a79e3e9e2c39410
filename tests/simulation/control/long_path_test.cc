#include <utility>

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// The queue holds 90 ms.
constexpr HardwareOptions kSlowPort{.ingress_bits_per_second = 50e6, .ingress_queue_bytes = 560000};

/// Clients of one server, with round trips of milliseconds.
class LongPath : public ControlTest {
 protected:
  /// Four such requests make a packet of 1,212 bytes.
  const CallShape small_call_{272, 32, {.timeout = 3s}};

  void start_clients(int client_count, std::uint32_t depth, Duration start_interval) {
    for (int index = 0; index < client_count; ++index) {
      add_client(small_call_, {.slot_count = depth}).start_closed_loop(depth);
      simulation.run_for(start_interval);
    }
  }

  /// Returns the bits per second that the requests of the successful calls took on the link.
  double measure_link_bits(Duration warmup, Duration duration) {
    return measure_goodput(warmup, duration) * 1212 * 8 / 4;
  }

  /// Pauses the server for 25 ms in every 250 ms, and returns the retransmissions per call.
  double measure_resends_under_stalls(int stall_count) {
    const double resent_before = sum_counter(&Statistics::retransmissions);
    const double sent_before = sum_counter(&Statistics::calls_transmitted);
    for (int index = 0; index < stall_count; ++index) {
      simulation.run_for(225ms);
      server->pause();
      simulation.run_for(25ms);
      server->resume();
    }
    return (sum_counter(&Statistics::retransmissions) - resent_before) /
           (sum_counter(&Statistics::calls_transmitted) - sent_before);
  }
};

class SlowLink : public LongPath, public ::testing::WithParamInterface<int> {};

// The parameter is the time between starts, in milliseconds.
TEST_P(SlowLink, ClientsShareItEquallyAndDropLittle) {
  start_server({.latency = 750us}, kSlowPort);
  start_clients(300, 32, GetParam() * 1ms);
  EXPECT_GT(measure_link_bits(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload.compute_jain_index(), 0.9);
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
  EXPECT_LT(count_queue_drops(), 0.02 * workload.sum_counts(&CallStream::ok_count) / 4);
}

INSTANTIATE_TEST_SUITE_P(StartIntervals, SlowLink, ::testing::Values(0, 10));

// Foreign traffic halves the server's receive rate, which ends its overflow verdict while the queue is full.
TEST_F(LongPath, SharesBecomeEqualAfterABurstOfForeignTraffic) {
  start_server({.latency = 750us}, kSlowPort);
  const std::vector<std::byte> payload(1400);
  for (Duration delay = 800ms; delay < 2800ms; delay += 450us)
    simulation.inject_datagram({server->get_address(), server->get_address(), payload}, delay);
  start_clients(300, 32, 10ms);
  EXPECT_GT(measure_link_bits(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload.compute_jain_index(), 0.9);
}

TEST_F(LongPath, ServersShareTheSlowLinkOfOneClient) {
  simulation.set_default_link({.latency = 750us});
  Node& client = simulation.add_client({.hardware = kSlowPort});
  for (int index = 0; index < 300; ++index) {
    workload
        .add_stream(client.open_session(simulation.add_server(register_sized_method)),
                    {32, 272, {.timeout = 3s}})
        .start_closed_loop(32);
    simulation.run_for(10ms);
  }
  EXPECT_GT(measure_link_bits(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload.compute_jain_index(), 0.9);
}

TEST_F(LongPath, TrueBaseRttIsAcceptedAgainAfterAnOverflow) {
  start_server({.latency = 10ms}, {.ingress_bits_per_second = 300e6, .ingress_queue_bytes = 200000});
  start_clients(30, 256, 10ms);
  EXPECT_GT(measure_link_bits(3s, 1s), 0.9 * 300e6);
}

TEST_F(LongPath, TransferFinishesUnderDelayThatItDoesNotCause) {
  start_server({.latency = 600us});
  CallStream& transfers = add_client({4 << 20, 32, {.timeout = 5s}});
  for (const Duration latency : {Duration(600us), Duration(50ms), Duration(50ms)}) {
    simulation.set_default_link({.latency = latency});
    transfers.issue_call();
    simulation.run_for(5s);
  }
  EXPECT_EQ(transfers.ok_count, 3U);
}

TEST_F(LongPath, RepeatedStallsCauseFewResends) {
  start_server({.latency = 750us});
  add_client(small_call_).start_open_loop(100, workload.random);
  EXPECT_LT(measure_resends_under_stalls(200), 0.005);
  EXPECT_GT(sum_counter(&Statistics::probes_sent), 20) << "the stalls must outlast the probe timeout";
}

TEST_F(LongPath, LossRestoresTheShortProbeTimeoutAfterStalls) {
  start_server({.latency = 750us});
  start_clients(1, 1, 0ms);
  measure_resends_under_stalls(40);
  const double loss_free_goodput = measure_link_bits(0s, 5s);
  simulation.set_default_link({.latency = 750us, .faults = {.loss = 0.01}});
  EXPECT_GT(measure_link_bits(0s, 5s), 0.9 * loss_free_goodput);
}

TEST_F(LongPath, LostRepliesBesideStallsKeepNinetyPercentOfTheRate) {
  start_server({.latency = 250us});
  start_clients(1, 1, 0ms);
  CallStream& stream = workload.streams.front();
  measure_resends_under_stalls(40);
  const std::uint64_t loss_free_count = std::exchange(stream.ok_count, 0);
  simulation.set_link(*server, *clients.front(), {.latency = 250us, .faults = {.loss = 0.01}});
  measure_resends_under_stalls(40);
  EXPECT_GT(10 * stream.ok_count, 9 * loss_free_count);
}

TEST_F(LongPath, PostponedProbeArrivesWithinTheShortestIdleTimeout) {
  start_server({.latency = 750us}, {}, {.idle_timeout = 100ms});
  CallStream& stream = add_client(small_call_);
  for (int index = 0; index < 1200; ++index) {
    stream.issue_call();
    if (index % 30 == 28) {
      server->pause();
      simulation.run_for(80ms);
      server->resume();
    }
    simulation.run_for(2ms);
  }
  simulation.run_for(47ms);
  simulation.set_send_filter([is_first = true](const Datagram&) mutable {
    return std::exchange(is_first, false) ? Verdict::kDrop : Verdict::kForward;
  });
  stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1201U);
}

}  // namespace
}  // namespace crpc::testing
