// Open bugs of the expiry of queued calls.

#include <gtest/gtest-spi.h>

#include "unit/core/backlog_fixtures.h"

namespace crpc::test {
namespace {

using KnownIssueBacklogTest = BacklogExpiryTest;

TEST_F(KnownIssueBacklogTest, FirstBurstWithVerySlowCallbacksFinishesByItsDeadline) {
  simulation.run_for(2s);
  refusal_cost = timeout_cost = 50us;
  submit_to_dead_server(5000, 1s);
  wait_for_dead_calls();
  EXPECT_LT(max_lateness, 150ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_lateness, 5ms), "max_lateness");
}

using KnownIssueQueuedTimeoutTest = QueuedTimeoutTest;

TEST_F(KnownIssueQueuedTimeoutTest, EachOfManyQueuedCallsTimesOutAtItsDeadline) {
  const Duration max_error = measure_max_timeout_error();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_error, 1us), "max_error");
}

}  // namespace
}  // namespace crpc::test
