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

/// A session to two servers. The parameter is the loss rate of the path to the one that it has been using.
class LossyServer : public ::testing::TestWithParam<double> {
 protected:
  static constexpr double kCallsPerSecond = 20'000;

  void SetUp() override {
    star.start_server({.latency = 50us}, kKernelCosts);
    Node& other_server = star.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
    client = &star.simulation.add_client();
    const ServerName name(std::vector{star.server->get_address(), other_server.get_address()});
    const Session session =
        client->get_endpoint().open_session(name, {.service_name = other_server.get_service_name()});
    star.workload.add_stream(session, {272, 272, {.timeout = 100ms}})
        .start_open_loop(*client, kCallsPerSecond, star.workload.random);
    star.simulation.run_for(200ms);
    ASSERT_GT(star.get_server_statistics().handlers_run, 0.1 * kCallsPerSecond);
    set_loss(GetParam());
  }

  void set_loss(double loss) {
    const LinkOptions link{.latency = 50us, .faults = {.loss = loss}};
    star.simulation.set_link(*client, *star.server, link);
    star.simulation.set_link(*star.server, *client, link);
  }

  Star star;
  Node* client = nullptr;
};

TEST_P(LossyServer, SessionLeavesItAndReturnsAfterTheLoss) {
  star.workload.measure_interval(1s, 2s);
  EXPECT_LT(star.count_failures() / (2 * kCallsPerSecond), 0.01);
  set_loss(0);
  star.simulation.run_for(3s);
  const std::uint64_t previous_count = star.get_server_statistics().handlers_run;
  star.simulation.run_for(100ms);
  EXPECT_GT(star.get_server_statistics().handlers_run - previous_count, 0.09 * kCallsPerSecond);
}

INSTANTIATE_TEST_SUITE_P(LossRates, LossyServer, ::testing::Values(0.35, 0.5, 0.7, 1.0));

}  // namespace
}  // namespace crpc::testing
