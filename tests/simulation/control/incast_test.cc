#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// 300 peers of one node that is behind a queue of 64 KB, at 1% loss.
class IncastTransient : public ControlTest {
 protected:
  static constexpr int kPeerCount = 300;
  /// Four requests of 272 bytes make a packet of this size.
  static constexpr int kPacketBits = 1212 * 8;

  void add_clients(double bits_per_second) {
    start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = bits_per_second});
    for (int index = 0; index < kPeerCount; ++index) add_client({272, 32, {.timeout = 100ms}});
  }

  /// Returns the queue drops per datagram of the calls that succeeded in the measured interval.
  double compute_drop_ratio(double datagrams_per_call) const {
    return count_queue_drops() / (datagrams_per_call * workload.sum_counts(&CallStream::ok_count));
  }
};

TEST_F(IncastTransient, SimultaneousStartOnASlowLinkSettlesQuickly) {
  add_clients(250e6);
  for (CallStream& stream : workload.streams) stream.start_closed_loop(8);
  workload.measure_interval(0s, 500ms);
  EXPECT_LT(compute_drop_ratio(0.25), 0.28);
  EXPECT_LT(workload.sum_counts(&CallStream::failure_count), 150);
}

// All outstanding calls together need 23 ms of the link.
TEST(Incast, IncastOnASlowLinkTimesNoCallOut) {
  Star star(true, 1);
  star.start_simultaneous_clients(250e6, 8);
  ASSERT_GT(star.measure_goodput(0s, 500ms), 80'000);
  EXPECT_EQ(star.count_failures(), 0);
}

// All outstanding calls together need 47 ms of the link.
TEST(Incast, DeeperIncastOnASlowLinkTimesNoCallOut) {
  Star star(true, 1);
  star.start_simultaneous_clients(250e6, 16);
  ASSERT_GT(star.measure_goodput(0s, 500ms), 80'000);
  EXPECT_EQ(star.count_failures(), 0);
}

// The few lossy flows among the first calls leave the server a load that is far too low.
TEST(Incast, SimultaneousStartOfConnectedClientsTimesNoCallOut) {
  Star star(true, 1);
  star.start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = 250e6});
  for (int index = 0; index < 300; ++index) {
    star.add_client({272, 32, {.timeout = 100ms}}).issue_call();
    star.simulation.run_for(100us);
  }
  star.simulation.run_for(20ms);
  for (CallStream& stream : star.workload.streams) stream.start_closed_loop(16);
  ASSERT_GT(star.measure_goodput(0s, 400ms), 70'000);
  EXPECT_EQ(star.count_failures(), 0);
  EXPECT_LT(star.count_queue_drops(), 2000);
}

// The link carries about two thirds of the calls, so every sender has late ones.
TEST(Incast, OverloadOfASlowLinkLeavesFewCallsUnknown) {
  Star star(true, 1);
  star.simulation.set_default_link({.faults = kStandardLoss});
  star.server =
      &star.simulation.add_server(register_sized_method, {.hardware = {.ingress_bits_per_second = 250e6}});
  star.add_open_loop_clients(1000, 150'000, {272, 32});
  ASSERT_GT(star.measure_goodput(2s, 2s), 80'000);
  EXPECT_LT(star.compute_unknown_ratio(), 0.005);
}

TEST(Incast, SimultaneousStartOnASlowLinkDropsLittle) {
  Star star(true, 1);
  star.start_simultaneous_clients(250e6, 8);
  star.workload.measure_interval(0s, 500ms);
  // Four requests share a datagram.
  const double datagram_count = 0.25 * star.workload.sum_counts(&CallStream::ok_count);
  EXPECT_LT(star.count_queue_drops() / datagram_count, 0.15);
}

// The link carries the wave in under half of the timeout.
TEST_F(IncastTransient, FirstWaveOnASlowLinkTimesNoCallOut) {
  add_clients(250e6);
  for (CallStream& stream : workload.streams) {
    stream.issue_call();
    simulation.run_for(100us);
  }
  simulation.run_for(200ms);
  for (CallStream& stream : workload.streams) {
    for (int index = 0; index < 16; ++index) stream.issue_call();
  }
  simulation.run_for(200ms);
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 17 * kPeerCount);
}

TEST_F(IncastTransient, EndOfAnRttProbeDoesNotOverflowTheQueue) {
  start_simultaneous_clients(250e6, 8);
  workload.measure_interval(1s, 2s);
  EXPECT_LT(record_value("drop_count", count_queue_drops()), 100);
  EXPECT_EQ(count_failures(), 0);
}

// The client count exceeds the number of senders twentyfold.
TEST_F(IncastTransient, LightClientsDoNotThrottleTheSendersThatStartBesideThem) {
  start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = 250e6});
  add_open_loop_clients(1000, 20'000, {32, 32, {.timeout = 100ms}});
  simulation.run_for(200ms);
  for (int index = 0; index < 50; ++index) add_client({272, 32, {.timeout = 100ms}}).start_closed_loop(16);
  EXPECT_GT(measure_goodput(0s, 200ms), 100'000);
  EXPECT_EQ(count_failures(), 0);
}

// Every sender takes its first round-trip sample behind the full queue.
TEST(Incast, DropsEndAfterSimultaneousHandshakesWithALongServiceName) {
  Star star(true, 1);
  star.start_simultaneous_clients(100e6, 1, std::string(64, 's'));
  const double ok_count = star.measure_goodput(1s, 1s);
  EXPECT_GT(ok_count, 25'000);
  EXPECT_LT(star.count_queue_drops(), 0.02 * ok_count);
}

TEST_F(IncastTransient, SendersWithOneShortCallEachSlowDownToo) {
  add_clients(100e6);
  for (CallStream& stream : workload.streams) stream.start_closed_loop(1);
  workload.measure_interval(1s, 1s);
  EXPECT_LT(compute_drop_ratio(1), 0.02);
}

TEST_F(IncastTransient, DelayThatHasEndedDoesNotPassForADeepBuffer) {
  add_clients(1e9);
  for (CallStream& stream : workload.streams) stream.start_closed_loop(16);
  simulation.run_for(300ms);
  const LinkOptions link{.latency = 10us, .faults = kStandardLoss};
  simulation.set_default_link({.latency = 3ms, .faults = kStandardLoss});
  simulation.run_for(100ms);
  simulation.set_default_link(link);
  workload.measure_interval(400ms, 200ms);
  EXPECT_LT(compute_drop_ratio(0.25), 0.02);
}

TEST_F(IncastTransient, ShortTimeoutsOfSmallCallsDoNotShortenTheGapsOfTransfers) {
  start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = 500e6});
  for (int index = 0; index < kPeerCount; ++index) add_client({1 << 20, 32, {.timeout = 60s}}).issue_call();
  for (Node* client : clients) {
    workload.add_stream(client->open_session(*server), {.options = {.timeout = 10ms}})
        .start_open_loop(*client, 10, workload.random);
  }
  workload.measure_interval(1s, 1s);
  constexpr double kDatagramsPerSecond = 500e6 / 8 / 1500;
  EXPECT_LT(record_value("drop_ratio", count_queue_drops() / kDatagramsPerSecond), 0.02);
  EXPECT_LT(count_failures(), 3);
}

TEST_F(IncastTransient, LaterWavesDropLittle) {
  constexpr int kCallsPerWave = 16;
  add_clients(1e9);
  for (int wave = 0; wave < 30; ++wave) {
    if (wave == 15) workload.measure_interval(0s, 0s);
    for (CallStream& stream : workload.streams) {
      for (int index = 0; index < kCallsPerWave; ++index) stream.issue_call();
    }
    simulation.run_for(50ms);
  }
  EXPECT_LT(compute_drop_ratio(0.25), 0.12);
  Duration longest_wave{};
  for (const CallStream& stream : workload.streams)
    longest_wave = std::max(longest_wave, stream.latency.get_quantile(1));
  EXPECT_LT(longest_wave, 2 * Duration(kPeerCount * kCallsPerWave / 4 * kPacketBits) + 2ms);
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 15 * kPeerCount * kCallsPerWave);
}

// A larger window would raise the rate of a slow server only by making its replies bursts.
TEST_F(IncastTransient, PullsFromSlowAndFastServersDropLittle) {
  start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = 1e9});
  Node& client = *server;
  for (int index = 0; index < kPeerCount; ++index) {
    Node& peer =
        simulation.add_server(register_sized_method, {.hardware = {.cpu_per_poll = index % 4 * 5ms + 100ns}});
    workload.add_stream(client.open_session(peer), {32, 65536, {.timeout = 5s}}).start_closed_loop(1);
  }
  workload.measure_interval(500ms, 700ms);
  EXPECT_LT(compute_drop_ratio(47), 0.01);
  EXPECT_GT(8 * 65536 * workload.sum_counts(&CallStream::ok_count), 0.65 * 0.7e9);
}

}  // namespace
}  // namespace crpc::testing
