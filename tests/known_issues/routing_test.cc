// Open bugs of redirects.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/run_seed.h"

namespace crpc::simulation {
namespace {

// About one seed in 250,000 fails. A change to the timing of datagrams can make this one pass.
TEST(KnownIssueRouting, BalancedSessionFollowsARedirectAfterAnOutage) {
  const std::string violation = run_routing_seed(407'864'523).violation;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "fails without faults: redirected");
}

}  // namespace
}  // namespace crpc::simulation
