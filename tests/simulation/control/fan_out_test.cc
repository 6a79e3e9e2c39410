// Loops that await each burst, on hosts that pay for sending too. journal/fan-out-redundancy.md has the
// rates.

#include "simulation/control/fan_out_loop.h"

namespace crpc::testing {
namespace {

class FanOutLoop : public ::testing::TestWithParam<FanOutShape> {};

TEST_P(FanOutLoop, KeepsItsRateUnderLoss) {
  EXPECT_GT(measure_rate_fraction(GetParam()), kPromisedRateFraction);
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, FanOutLoop,
    ::testing::Values(
        FanOutShape{.name = "processors", .rtt = 200us},
        FanOutShape{.name = "few_servers", .rtt = 100us, .server_count = 8},
        FanOutShape{.name = "near_and_far_servers", .rtt = 2ms, .has_near_servers = true},
        FanOutShape{.name = "link_of_1_gbit", .rtt = 200us, .bits_per_second = 1e9},
        FanOutShape{.name = "link_of_250_mbit", .rtt = 500us, .bits_per_second = 250e6},
        FanOutShape{.name = "wide_on_a_busy_link",
                    .rtt = 500us,
                    .server_count = 128,
                    .call_count = 128,
                    .bits_per_second = 1e9},
        FanOutShape{.name = "lost_batches_beside_busy_processors", .rtt = 200us, .drops_batches = true},
        FanOutShape{.name = "deferred", .rtt = 200us, .deferral = 100us},
        FanOutShape{.name = "lost_batches", .rtt = 2ms, .drops_batches = true},
        FanOutShape{.name = "deferred_lost_batches", .rtt = 2ms, .deferral = 100us, .drops_batches = true}));

// Second batches keep only 83% here.
TEST(BurstCopies, JoinTheirBatchIfSingleDatagramsAreLost) {
  EXPECT_GT(measure_rate_fraction({.rtt = 200us}), 0.9);
}

TEST(BurstCopies, AddNoLoadToABusyLink) {
  const FanOutShape shape{.rtt = 100us, .bits_per_second = 250e6};
  EXPECT_LT(run_fan_out_loop(shape, kStandardLoss.loss).bytes_per_burst,
            1.1 * run_fan_out_loop(shape, 0).bytes_per_burst);
}

}  // namespace
}  // namespace crpc::testing
