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

}  // namespace
}  // namespace crpc::testing
