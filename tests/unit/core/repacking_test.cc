// Calls on a connection whose datagram size changes, or differs between its directions.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using RepackingTest = SimulationTest;

TEST_F(RepackingTest, PullsFragmentThatExceedsOwnDatagramAndWindow) {
  start_nodes({.hardware = {.mtu = 9000}}, {.hardware = {.mtu = 9000}});
  simulation.set_link(*client, *server, {.mtu = 576});
  const std::string payload = make_payload(30'000);
  EXPECT_THAT(run_call(kEcho, payload, {.timeout = 100ms}), HasResponse(payload));
}

TEST_F(RepackingTest, SecondBlackHoleIsFoundWithinShortGiveUpTimeout) {
  start_nodes({}, {.tuning = {.give_up_timeout = 100ms}});
  const std::string payload = make_payload(1300);
  for (const std::uint32_t mtu : {1280U, 576U}) {
    simulation.set_link(*server, *client, {.mtu = mtu});
    for (int count = 0; count < 100; ++count) ASSERT_THAT(run_call(kEcho, payload), HasResponse(payload));
  }
}

}  // namespace
}  // namespace crpc::test
