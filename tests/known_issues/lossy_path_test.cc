// An open bug on a path that loses half of its datagrams. See journal/bugs/heavy-loss.md.

#include <gtest/gtest-spi.h>

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

TEST(KnownIssueLossyPath, SessionLeavesAServerThatLosesHalfOfItsDatagrams) {
  const auto measure_failure_fraction = [](double loss) {
    constexpr double kCallsPerSecond = 20'000;
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({.latency = 50us}, kKernelCosts);
    Node& other_server = star.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
    Node& client = star.simulation.add_client();
    const ServerName name(std::vector{star.server->get_address(), other_server.get_address()});
    const Session session =
        client.get_endpoint().open_session(name, {.service_name = other_server.get_service_name()});
    star.workload.add_stream(session, {272, 272, {.timeout = 100ms}})
        .start_open_loop(client, kCallsPerSecond, star.workload.random);
    star.simulation.run_for(200ms);
    const Node& used_server = star.get_server_statistics().bytes_received >
                                      other_server.get_endpoint().get_statistics().bytes_received
                                  ? *star.server
                                  : other_server;
    const LinkOptions link{.latency = 50us, .faults = {.loss = loss}};
    star.simulation.set_link(client, used_server, link);
    star.simulation.set_link(used_server, client, link);
    star.workload.measure_interval(1s, 2s);
    return star.count_failures() / (2 * kCallsPerSecond);
  };
  ASSERT_EQ(measure_failure_fraction(1), 0);
  const double failure_fraction = measure_failure_fraction(0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(failure_fraction, 0.01), "failure_fraction");
}

}  // namespace
}  // namespace crpc::testing
