// See journal/bugs/lost-request-after-late-answers.md.

#include "unit/core/connection/late_answer_fixture.h"

namespace crpc::test {
namespace {

/// The server has answered six consecutive calls 600 ms late, and is now idle. The parameter adds other
/// clients.
class LateAnswerTest : public LateAnswerFixture, public ::testing::WithParamInterface<bool> {
 public:
  void SetUp() override {
    LateAnswerFixture::SetUp();
    if (GetParam()) add_other_clients();
    run_late_calls(6);
  }
};

TEST_P(LateAnswerTest, CallSurvivesALostRequest) {
  drop_client_datagrams(1);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_P(LateAnswerTest, CallSurvivesALostRequestAndALostProbe) {
  drop_client_datagrams(2);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_P(LateAnswerTest, CallSurvivesTwoLostHellos) {
  session = client->open_session(*server, {.connection_index = 1});
  drop_client_datagrams(2);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 100ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_P(LateAnswerTest, TimeoutWithoutALaterAnswerDoesNotDeferProbesFurther) {
  drop_client_datagrams(1000);
  ASSERT_EQ(run_call(kEcho, "", {.timeout = 200ms}).status, Status::kTimeout);
  drop_client_datagrams(1);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
}

TEST_P(LateAnswerTest, SteadyCallsDoNotPostponeTheProbe) {
  drop_client_datagrams(1000);
  const std::uint64_t earlier_count = get_client_statistics().probes_sent;
  for (int count = 0; count < 6; ++count) {
    submit_call(kEcho, "", {.timeout = 1s});
    simulation.run_for(100ms);
  }
  EXPECT_GT(get_client_statistics().probes_sent, earlier_count);
}

TEST_P(LateAnswerTest, PromptAnswerOnAnotherConnectionEndsTheDeferral) {
  drop_client_datagrams(1);
  const TrackedCall& call = submit_call(kEcho, "text", {.timeout = 10s});
  simulation.run_for(600ms);
  // A lone client defers no probe that long, so its call has already succeeded.
  ASSERT_EQ(call.completions.size(), GetParam() ? 0U : 1U);
  session = client->open_session(*server, {.connection_index = 1});
  ASSERT_TRUE(run_call(kEcho, "").is_ok());
  simulation.run_for(40ms);
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("text")));
}

INSTANTIATE_TEST_SUITE_P(OtherClients, LateAnswerTest, ::testing::Bool());

class FewClientsLateAnswerTest : public LateAnswerFixture {};

TEST_F(FewClientsLateAnswerTest, CallSurvivesALostRequestAfterAnOverload) {
  run_overload();
  drop_client_datagrams(1);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

/// The host of a server fails after 2 s of answers that were 20 ms late. The parameter adds other clients.
class FailureAfterLateAnswersTest : public LateAnswerFixture, public ::testing::WithParamInterface<bool> {
 public:
  void SetUp() override {
    LateAnswerFixture::SetUp();
    if (GetParam()) add_other_clients();
    handler_time = 20ms;
  }

  void open_session_with_second_address() {
    const ServerName name(std::vector{server->get_address(), add_server().get_address()});
    session = client->get_endpoint().open_session(name, {.service_name = server->get_service_name()});
  }

  /// Calls every 40 ms, and returns the time until one succeeds.
  Duration measure_outage() {
    const TimePoint start_time = simulation.get_time();
    const std::size_t previous_count = get_client_statistics().calls_succeeded;
    while (get_client_statistics().calls_succeeded == previous_count &&
           simulation.get_time() < start_time + 20s) {
      submit_call(kEcho, "", {.timeout = 10s});
      simulation.run_for(40ms);
    }
    return simulation.get_time() - start_time;
  }
};

TEST_P(FailureAfterLateAnswersTest, SessionMovesToItsSecondAddress) {
  open_session_with_second_address();
  run_late_calls(100);
  server->crash();
  EXPECT_LE(measure_outage(), 440ms);
}

TEST_P(FailureAfterLateAnswersTest, NewConnectionMovesToTheSecondAddress) {
  run_late_calls(100);
  server->crash();
  open_session_with_second_address();
  EXPECT_LE(measure_outage(), 500ms);
}

TEST_P(FailureAfterLateAnswersTest, CallsSucceedSoonAfterTheServerReturns) {
  run_late_calls(100);
  drop_client_datagrams(1'000'000);
  for (int count = 0; count < 68; ++count) {
    submit_call(kEcho, "", {.timeout = 10s});
    simulation.run_for(40ms);
  }
  drop_filter = nullptr;
  EXPECT_LE(measure_outage(), 80ms);
}

INSTANTIATE_TEST_SUITE_P(OtherClients, FailureAfterLateAnswersTest, ::testing::Bool());

}  // namespace
}  // namespace crpc::test
