// See journal/bugs/lost-request-after-late-answers.md.

#include <gtest/gtest-spi.h>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class KnownIssueLateAnswerTest : public SimulationTest {};

TEST_F(KnownIssueLateAnswerTest, CallSurvivesALostRequestAfterAnOverload) {
  start_nodes();
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(run_call(kEcho, "").is_ok());
  server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
    server->consume_cpu_time(600ms, 0);
    call.respond(call.request());
  });
  for (int count = 0; count < 6; ++count) ASSERT_TRUE(run_call(kCustom, "", {.timeout = 5s}).is_ok());
  ASSERT_EQ(run_call(kCustom, "", {.timeout = 200ms}).status, Status::kTimeout);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(run_call(kCustom, "", {.timeout = 5s}).is_ok());

  int drop_count = 0;
  drop_filter = [&](const RecordedDatagram& datagram) {
    if (datagram.destination != server->get_address() || drop_count > 0) return false;
    ++drop_count;
    return true;
  };
  const Status status = run_call(kEcho, "", {.timeout = 200ms}).status;
  drop_filter = nullptr;
  ASSERT_EQ(drop_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(to_string(status), "ok"), "timeout");
}

}  // namespace
}  // namespace crpc::test
