#include "control/control_fixture.h"
#include "core/recovery/loss_recovery.h"

namespace crpc::testing {
namespace {

constexpr double kMinRateFraction = 0.8;

struct LoopResult {
  double goodput;
  /// Copies per successful call.
  double resent_fraction;
};

/// Runs one client that keeps 32 calls of 512 bytes in flight. With `awaits_all`, it issues the next 32 once
/// all have completed, like a loop around when_all. Otherwise it replaces each call at once.
LoopResult run_call_loop(FaultOptions faults, double loss, bool awaits_all) {
  constexpr std::size_t kCallCount = 32;
  Star star;
  faults.loss = loss;
  star.client_options.hardware = kKernelCosts;
  star.start_server({.faults = faults}, kKernelCosts);
  CallStream& stream = star.add_client({512, 512});
  if (awaits_all) {
    const auto issue_burst = [&stream] {
      for (std::size_t index = 0; index < kCallCount; ++index) stream.issue_call();
    };
    stream.result_observer = [issue_burst, result_count = std::size_t{0}](TimePoint,
                                                                          const CallResult&) mutable {
      if (++result_count % kCallCount == 0) issue_burst();
    };
    issue_burst();
  } else {
    stream.start_closed_loop(kCallCount);
  }
  const Duration rtt = 2 * faults.delay;
  star.simulation.run_for(200 * rtt);
  const double first_resent_count = star.sum_counter(&Statistics::retransmissions);
  const double goodput = star.measure_goodput(0s, 1000 * rtt);
  EXPECT_EQ(star.count_failures(), 0);
  return {goodput, (star.sum_counter(&Statistics::retransmissions) - first_resent_count) /
                       static_cast<double>(stream.ok_count)};
}

class RandomLossOnPath : public ::testing::TestWithParam<const char*> {};

// Retransmission alone keeps about 78%, because 27% of the bursts lose one of their 32 datagrams.
TEST_P(RandomLossOnPath, BurstLoopKeepsItsRate) {
  const FaultOptions faults = FaultOptions::parse(GetParam());
  const LoopResult loss_free = run_call_loop(faults, 0, true);
  const LoopResult lossy = run_call_loop(faults, kStandardLoss.loss, true);
  EXPECT_GT(Star::record_value("rate_fraction", lossy.goodput / loss_free.goodput), kMinRateFraction);
  EXPECT_LT(loss_free.resent_fraction, 0.01);
  EXPECT_LT(lossy.resent_fraction, 0.8);
}

TEST_P(RandomLossOnPath, ClosedLoopResendsLittle) {
  EXPECT_LT(run_call_loop(FaultOptions::parse(GetParam()), kStandardLoss.loss, false).resent_fraction, 0.04);
}

INSTANTIATE_TEST_SUITE_P(Paths, RandomLossOnPath,
                         ::testing::Values("delay-us=1000", "delay-us=250,jitter-us=50",
                                           "delay-us=250,reorder=0.01"));

class ReorderingWindow : public ::testing::Test {
 protected:
  static constexpr Duration kRtt = 1ms;

  /// Returns how long the first packet waits for its answers after its ack.
  Duration measure_window() {
    recovery.record_packet(detail::TrafficClass::kSmall, 100, now);
    now += kRtt;
    detail::AckHeader ack{};
    ack.largest_acked = 1;
    ack.ack_mask = 1;
    recovery.handle_ack(ack, now, now);
    return recovery.get_loss_time() - now;
  }

  Statistics statistics;
  detail::LinkMeterPort link;
  detail::FlowPair flows{link, 1};
  detail::LossRecovery recovery{kRtt, flows, statistics};
  TimePoint now{1s};
};

TEST_F(ReorderingWindow, CoversTheLagOfRepliesAndLittleMore) {
  for (std::uint64_t highest = 0; highest < 40; highest += 2, now += 300us) {
    recovery.record_reply(highest + 2, highest, now);
    recovery.record_reply(highest + 1, highest + 2, now + 100us);
  }
  EXPECT_THAT(measure_window(), ::testing::AllOf(::testing::Gt(100us), ::testing::Lt(200us)));
  EXPECT_EQ(recovery.get_round_trip_loss_rate(), 0);
}

TEST_F(ReorderingWindow, IsAtMostOneRoundTrip) {
  recovery.record_reply(2, 0, now);
  now += 10 * kRtt;
  recovery.record_reply(4, 2, now);
  recovery.record_reply(1, 4, now);
  EXPECT_EQ(measure_window(), kRtt);
}

}  // namespace
}  // namespace crpc::testing
