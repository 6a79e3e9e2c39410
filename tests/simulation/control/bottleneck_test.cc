#include <gtest/gtest.h>

#include "simulation/control/simulator/score.h"
#include "simulation/control/simulator/shared_link.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

constexpr LinkOptions kLossyLink{.faults = {.loss = 0.01}};

Score run_with_test_seed(const SharedLink& shape) {
  Scenario scenario = make_shared_link_scenario(shape);
  scenario.seed = get_test_seed();
  return score_scenario(scenario);
}

Score expect_controlled(const SharedLink& shape, double min_goodput_fraction = 0.85) {
  SCOPED_TRACE(describe_scenario(make_shared_link_scenario(shape)));
  const Score result = run_with_test_seed(shape);
  EXPECT_GT(result.goodput_fraction, min_goodput_fraction);
  EXPECT_LT(result.drop_fraction, 0.02);
  EXPECT_GT(result.jain_index, 0.9);
  EXPECT_EQ(result.failure_fraction, 0);
  return result;
}

TEST(Coexistence, SmallCallsBelowAnEqualShareAreAllServed) {
  constexpr double kLinkFraction = 0.13;
  for (const auto& [flow_count, queue_bytes] : {std::pair{1, 100000U}, {4, 100000U}, {4, 1000000U}}) {
    const Score result = run_with_test_seed({.queue_bytes = queue_bytes,
                                             .tcp_flow_count = flow_count,
                                             .offered_load = kLinkFraction * (flow_count + 1)});
    EXPECT_GT(result.goodput_fraction, 0.97) << flow_count << " flows, queue_bytes " << queue_bytes;
    EXPECT_EQ(result.failure_fraction, 0);
  }
}

TEST(Coexistence, TransfersKeepProgressing) {
  for (const int flow_count : {1, 4}) {
    const Score result = run_with_test_seed(
        {.traffic = Traffic::kPushes, .queue_bytes = 400000, .tcp_flow_count = flow_count});
    EXPECT_GT(result.tcp_rate_ratio, 0.1) << flow_count << " flows";
  }
}

TEST(ShortQueue, ThreeHundredSendersAt250Megabits) {
  expect_controlled(
      {.sender_count = 300, .link_bits_per_second = 250e6, .link = kLossyLink, .duration_scale = 0.5}, 0.9);
}

TEST(ShortQueue, ThreeHundredSendersAt10Gigabits) {
  expect_controlled({.traffic = Traffic::kPushes,
                     .sender_count = 300,
                     .link_bits_per_second = 10e9,
                     .link = kLossyLink,
                     .duration_scale = 0.5},
                    0.9);
}

TEST(ShortQueue, ThousandSendersKeepTheirGoodput) {
  const Score result = run_with_test_seed({.sender_count = 1000, .link = kLossyLink, .duration_scale = 0.6});
  EXPECT_GT(result.goodput_fraction, 0.9);
  EXPECT_EQ(result.failure_fraction, 0);
}

TEST(ShortQueue, SendersThatStartBehindItFindTheBaseRtt) {
  expect_controlled({.traffic = Traffic::kPulls,
                     .sender_count = 200,
                     .link_bits_per_second = 10e9,
                     .queue_bytes = 120000,
                     .start_spread = 0.3});
}

TEST(ShortQueue, OneSenderPacesALongPath) {
  expect_controlled({.traffic = Traffic::kPushes, .queue_bytes = 40000, .rtt = 3ms});
}

TEST(ShortQueue, LossLimitsSendersThatSeeNoDelay) {
  const Score result = run_with_test_seed({.traffic = Traffic::kPushes,
                                           .sender_count = 4,
                                           .queue_bytes = 6000,
                                           .rtt = 200us,
                                           .duration_scale = 0.5});
  EXPECT_LT(result.drop_fraction, 0.3);
  EXPECT_GT(result.goodput_fraction, 0.7);
}

TEST(ShortQueue, EqualWindowsOfAFewDatagramsDoNotRoundUpTogether) {
  expect_controlled({.traffic = Traffic::kPulls,
                     .sender_count = 72,
                     .queue_bytes = 40000,
                     .rtt = 1ms,
                     .start_spread = 0.2});
}

TEST(DeepQueue, StaysShortAfterStaggeredStarts) {
  const Score result = expect_controlled({.traffic = Traffic::kPushes,
                                          .sender_count = 30,
                                          .queue_bytes = 8000000,
                                          .rtt = 100us,
                                          .start_spread = 0.3});
  EXPECT_LT(result.bystander_p99, 2ms);
}

TEST(Jitter, DoesNotThrottleAShortPath) {
  expect_controlled({.traffic = Traffic::kPushes,
                     .link_bits_per_second = 14e9,
                     .queue_bytes = 1000000,
                     .link = {.faults = {.jitter = 20us}}});
}

TEST(Jitter, WithLossDoesNotThrottleALongPath) {
  expect_controlled({.traffic = Traffic::kPushes,
                     .link_bits_per_second = 500e6,
                     .queue_bytes = 1000000,
                     .rtt = 2ms,
                     .link = {.faults = {.loss = 0.01, .jitter = 300us}}});
}

TEST(Jitter, DoesNotThrottleManySendersOnASlowLink) {
  expect_controlled({.sender_count = 300,
                     .link_bits_per_second = 50e6,
                     .queue_bytes = 560000,
                     .rtt = 1500us,
                     .start_spread = 0.2,
                     .link = {.faults = {.jitter = 2ms}},
                     .duration_scale = 0.4},
                    0.9);
}

TEST(Stalls, CostLittleMoreThanTheirDuration) {
  expect_controlled({.traffic = Traffic::kPushes,
                     .queue_bytes = 2000000,
                     .rtt = 2ms,
                     .link = {.mean_stall_interval = 100ms, .mean_stall_duration = 2ms}});
}

TEST(BusyServer, ManyClientsDoNotHoldAQueueThatItRefuses) {
  const Score result = run_with_test_seed({.sender_count = 250,
                                           .link_bits_per_second = 10e9,
                                           .queue_bytes = 3000000,
                                           .rtt = 600us,
                                           .processor_limit = 0.25,
                                           .offered_load = 2.3});
  EXPECT_GT(result.goodput_fraction, 0.85);
}

TEST(BusyServer, FullBatchesLeaveInSeveralBursts) {
  expect_controlled({.sender_count = 5,
                     .link_bits_per_second = 8e9,
                     .queue_bytes = 600000,
                     .rtt = 230us,
                     .processor_limit = 0.56});
}

TEST(RandomLoss, LongBurstsStarveNoSender) {
  expect_controlled({.traffic = Traffic::kPulls,
                     .sender_count = 27,
                     .rtt = 100us,
                     .link = {.faults = {.loss = 0.01, .burst_length = 7}}});
}

TEST(RandomLoss, TenPercentLeavesALongPathFull) {
  expect_controlled({.traffic = Traffic::kPushes,
                     .sender_count = 30,
                     .queue_bytes = 500000,
                     .rtt = 5ms,
                     .link = {.faults = {.loss = 0.1}}});
}

TEST(RandomLoss, TwentyPercentLeavesHalfOfAShortPath) {
  expect_controlled({.traffic = Traffic::kPushes, .link = {.faults = {.loss = 0.2}}, .duration_scale = 0.5},
                    0.5);
}

}  // namespace
}  // namespace crpc::testing
