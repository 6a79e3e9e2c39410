#include <gtest/gtest-spi.h>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using DocumentedLimitOfCredits = SimulationTest;

TEST_F(DocumentedLimitOfCredits, SessionWithoutSharedCreditsResolvesItsCallsInTime) {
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

}  // namespace
}  // namespace crpc::test
