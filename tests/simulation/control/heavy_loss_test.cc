// An almost idle server behind a path that loses a third to a half of its datagrams.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

class LossyPath : public ControlTest {
 protected:
  /// Returns the fraction of the calls that fail in one second.
  double measure_failure_fraction(double loss, double calls_per_second) {
    start_server({.latency = 50us, .faults = {.loss = loss}}, kKernelCosts);
    add_open_loop_clients(1, calls_per_second, {272, 272, {.timeout = 100ms}});
    simulation.run_for(1s);
    workload.streams[0].result_observer = [this](TimePoint, const CallResult& result) {
      overloaded_count += result.status == Status::kServerOverloaded ? 1 : 0;
      if (result.get_error_message().find("% of its datagrams") != std::string::npos) shed_result = result;
    };
    workload.measure_interval(0s, 1s);
    return count_failures() / calls_per_second;
  }

  int overloaded_count = 0;
  std::optional<CallResult> shed_result;
};

TEST_F(LossyPath, LightLoadSucceeds) { EXPECT_LT(measure_failure_fraction(0.5, 2000), 0.02); }

TEST_F(LossyPath, ShedCallsNameTheLossAndNoOverload) {
  ASSERT_GT(measure_failure_fraction(0.5, 20000), 0.5);
  EXPECT_EQ(overloaded_count, 0);
  ASSERT_TRUE(shed_result);
  EXPECT_EQ(shed_result->execution, Execution::kNotExecuted);
  EXPECT_EQ(shed_result->status, Status::kTimeout);
}

TEST(HeavyLossGoodput, DozensOfClientsKeepTheirGoodputIfAThirdIsLost) {
  const auto measure_goodput = [](double calls_per_second) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({.latency = 250us, .faults = {.loss = 0.33}}, kKernelCosts);
    star.add_open_loop_clients(24, calls_per_second, {272, 272, {.timeout = 1s}});
    return star.measure_goodput(2s, 1s);
  };
  // The path carries this rate, so a higher load must not get less.
  ASSERT_GT(measure_goodput(12'000), 11'000);
  EXPECT_GT(measure_goodput(50'000), 11'000);
}

}  // namespace
}  // namespace crpc::testing
