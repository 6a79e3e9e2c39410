// Outcomes that follow the acks of their requests, on a link that limits the responses.

#include <gtest/gtest-spi.h>

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr std::uint32_t kResponseBytes = 500;
const CallShape kShape{32, kResponseBytes, {.timeout = 100ms}};
/// Carries 4,400 responses per second, and queues them for up to 120 ms.
constexpr HardwareOptions kDeepQueue{.egress_bits_per_second = 20e6, .egress_queue_bytes = 300'000};
/// Carries 54,000 responses per second, and queues them for up to 2 ms.
constexpr HardwareOptions kShallowQueue{.egress_bits_per_second = 250e6};

void start_deferring_server(Star& star, Duration handler_time, const HardwareOptions& hardware,
                            bool withholds_responses = false) {
  const auto register_method = [=](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [=, &endpoint, group_id = ResponseGroupId{0}](ServerCall call) mutable {
          if (!withholds_responses ||
              !call.try_withhold_response(++group_id, std::vector<std::byte>(kResponseBytes)))
            return respond_after(endpoint, handler_time, std::move(call));
          endpoint.schedule_task(handler_time,
                                 [&endpoint, group_id] { endpoint.send_withheld_responses(group_id); });
        });
  };
  star.server = &star.simulation.add_server(register_method, {.hardware = hardware});
}

void run_spike(Star& star, bool withholds_responses) {
  start_deferring_server(star, 1ms, kDeepQueue, withholds_responses);
  star.add_open_loop_clients(40, 3000, kShape);
  ASSERT_GT(star.measure_goodput(0s, 1s), 2700);
  star.add_open_loop_clients(40, 3000, kShape);
  star.simulation.run_for(1s);
  for (std::size_t index = 40; index < 80; ++index) star.workload.streams[index].stop_calls();
}

class DeferredCongestion : public ControlTest {
 protected:
  void start_incast(bool withholds_responses) {
    start_deferring_server(*this, 200us, kShallowQueue, withholds_responses);
    add_open_loop_clients(300, 80'000, kShape);
  }
};

TEST_F(DeferredCongestion, WithheldCallsSucceedAgainAfterASpike) {
  run_spike(*this, true);
  EXPECT_GT(measure_goodput(200ms, 1s), 2700);
  EXPECT_LT(count_failures(), 30);
}

// A CANCEL for each late call would make the server repeat its response, which keeps the queue full.
TEST(WithheldSpike, WithheldCallsSucceedAfterASpikeWithEverySeed) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Star star(/*isolated_endpoints=*/true, seed);
    run_spike(star, /*withholds_responses=*/true);
    EXPECT_GT(star.measure_goodput(200ms, 1s), 2700) << "seed " << seed;
    EXPECT_LT(star.count_failures(), 30) << "seed " << seed;
  }
}

TEST_F(DeferredCongestion, WithheldResponsesToManyClientsDoNotOverflowAShallowQueue) {
  start_incast(true);
  EXPECT_GT(measure_goodput(700ms, 300ms), 45'000);
  EXPECT_LT(compute_unknown_ratio(), 0.01);
}

TEST_F(DeferredCongestion, CallsSucceedAgainAfterASpike) {
  run_spike(*this, false);
  EXPECT_GT(measure_goodput(200ms, 1s), 2700);
  EXPECT_LT(count_failures(), 30);
}

TEST_F(DeferredCongestion, ManyClientsDoNotOverflowAShallowQueue) {
  start_incast(false);
  EXPECT_GT(measure_goodput(700ms, 300ms), 45'000);
  EXPECT_LT(compute_unknown_ratio(), 0.01);
}

using LostOutcomes = ControlTest;

double measure_closed_loop_goodput(const FaultOptions& faults, bool has_transfers) {
  Star star;
  star.simulation.set_default_link({.latency = 25us, .faults = faults});
  start_deferring_server(star, 200us, kKernelCosts);
  CallStream& stream = star.add_client(kShape);
  stream.start_closed_loop(32);
  if (has_transfers)
    star.workload.add_stream(star.last_client->open_session(*star.server), {32, 1'000'000})
        .start_closed_loop(2);
  star.workload.measure_interval(50ms, 100ms);
  return static_cast<double>(stream.ok_count);
}

TEST_F(LostOutcomes, ReorderingIsNoCongestion) {
  EXPECT_GT(measure_closed_loop_goodput({.reorder = 0.1}, false),
            0.85 * measure_closed_loop_goodput({}, false));
}

TEST_F(LostOutcomes, RandomLossIsNoCongestion) {
  for (const bool has_transfers : {false, true}) {
    EXPECT_GT(measure_closed_loop_goodput(kStandardLoss, has_transfers),
              0.8 * measure_closed_loop_goodput({}, has_transfers));
  }
}

/// Returns the goodput of 30 calls per millisecond, whose handlers take 1 to 21 ms, on an idle path.
double measure_scattered_outcome_goodput(double loss) {
  Star star(true, 1);
  star.simulation.set_default_link({.latency = 500us, .faults = {.loss = loss}});
  star.server = &star.simulation.add_server([&star](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&star, &endpoint](ServerCall call) {
      respond_after(endpoint, 1ms + 1us * static_cast<int>(star.workload.random() % 20'000), std::move(call));
    });
  });
  CallStream& stream = star.add_client({32, 32, {.timeout = 100ms}}, {.slot_count = 2048});
  stream.start_bursts(star.last_client->get_endpoint(), 30, 1ms);
  return star.measure_goodput(1s, 2s);
}

TEST_F(LostOutcomes, RandomLossOfScatteredOutcomesIsNoCongestion) {
  ASSERT_GT(measure_scattered_outcome_goodput(0), 29'000);
  EXPECT_GT(measure_scattered_outcome_goodput(0.04), 27'000);
}

TEST(LateOutcomes, SlowHandlersDoNotMakeTheRateOscillate) {
  Star star;
  start_deferring_server(star, 30ms, kShallowQueue);
  star.add_open_loop_clients(30, 80'000, kShape);
  EXPECT_GT(star.measure_goodput(1s, 4s), 35'000);
  EXPECT_LT(star.compute_unknown_ratio(), 0.15);
}

TEST(LateOutcomes, FewClientsOfSlowHandlersDoNotOverflowAShallowQueue) {
  Star star(true, 1);
  start_deferring_server(star, 30ms, kShallowQueue);
  star.add_open_loop_clients(4, 80'000, kShape);
  ASSERT_GT(star.measure_goodput(1s, 2s), 15'000);
  EXPECT_LT(star.compute_unknown_ratio(), 0.01);
}

// The bursts need a sixth of the link. Pacing them at their mean rate would delay most calls by a whole
// period.
TEST(LateOutcomes, FeasibleBurstsOfSlowCallsAreNotPaced) {
  Star star;
  star.simulation.set_default_link({.faults = kStandardLoss});
  start_deferring_server(star, 20ms, {.ingress_bits_per_second = 1e9});
  CallStream& stream = star.add_client({1000, 32, {.timeout = 200ms}}, {.slot_count = 4096});
  stream.start_bursts(star.last_client->get_endpoint(), 1000, 50ms);
  ASSERT_GT(star.measure_goodput(100ms, 1s), 19'000);
  EXPECT_LT(stream.latency.get_quantile(0.99), 35ms);
}

}  // namespace
}  // namespace crpc::testing
