// See journal/bugs/lost-request-after-late-answers.md.

#include <gtest/gtest-spi.h>

#include "unit/core/connection/late_answer_fixture.h"

namespace crpc::test {
namespace {

class KnownIssueLateAnswerTest : public LateAnswerFixture {};

TEST_F(KnownIssueLateAnswerTest, CallSurvivesALostRequestAfterAnOverloadByManyClients) {
  add_other_clients();
  run_overload();
  drop_client_datagrams(1);
  const Status status = run_call(kEcho, "", {.timeout = 200ms}).status;
  ASSERT_EQ(remaining_drop_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(to_string(status), "ok"), "timeout");
}

}  // namespace
}  // namespace crpc::test
