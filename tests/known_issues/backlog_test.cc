// Open bugs of the expiry of queued calls.

#include <gtest/gtest-spi.h>

#include "unit/core/backlog_fixtures.h"

namespace crpc::test {
namespace {

using KnownIssueQueuedTimeoutTest = QueuedTimeoutTest;

TEST_F(KnownIssueQueuedTimeoutTest, EachOfManyQueuedCallsTimesOutAtItsDeadline) {
  const Duration max_error = measure_max_timeout_error();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_error, 1us), "max_error");
}

}  // namespace
}  // namespace crpc::test
