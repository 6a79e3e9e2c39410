#include <gtest/gtest-spi.h>

#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

using KnownIssueSlowPath = SimulationTest;

TEST_F(KnownIssueSlowPath, SessionWithoutSharedCreditsResolvesItsCallsInTime) {
  simulation.set_default_link({.latency = 1600us});
  start_nodes({.tuning = {.mtu = 577}}, {.limits = {.max_response_memory_bytes = 22'000}},
              {.slot_count = 32, .credit_count = 32});
  const Buffer response = Buffer::copy_from(as_bytes(make_payload(150'000)));
  server->get_endpoint().register_method(kCustom, [response](ServerCall call) { call.respond(response); });
  for (int count = 0; count < 32; ++count) submit_call(kCustom, "", {.timeout = 500ms});
  simulation.run_for(20s);
  const auto unresolved_count = std::ranges::count_if(calls, [](const TrackedCall& call) {
    return call.completions.at(0).execution == Execution::kUnknown && call.resolutions.empty();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unresolved_count, 0), "unresolved_count");
}

TEST_F(KnownIssueSlowPath, LowerMtuDoesNotOutlastAShortIdleTimeout) {
  int reset_count = 0;
  for (int index = 0; index < 100; ++index) {
    const Duration latency = 200us * (1 + index % 10);
    simulation.set_default_link({.latency = latency});
    start_nodes({.tuning = {.idle_timeout = 110ms}, .hardware = {.mtu = 9000}}, {.hardware = {.mtu = 9000}});
    ASSERT_TRUE(run_call(kEcho, make_payload(10'000)).is_ok());
    simulation.set_default_link({.latency = latency, .mtu = 576});
    for (int count = 0; count <= index / 10; ++count) submit_call(kEcho, make_payload(10'000), {.timeout = 20s});
    if (wait_for_completion(calls.back()).status == Status::kSessionReset) ++reset_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reset_count, 0), "reset_count");
}

}  // namespace
}  // namespace crpc::test
