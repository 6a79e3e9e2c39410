// See journal/bugs/lost-request-after-late-answers.md.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// The server has answered six consecutive calls 600 ms late, and is now idle.
class LateAnswerTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    for (int count = 0; count < 50; ++count) ASSERT_TRUE(run_call(kEcho, "").is_ok());
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      server->consume_cpu_time(600ms, 0);
      call.respond(call.request());
    });
    for (int count = 0; count < 6; ++count) ASSERT_TRUE(run_call(kCustom, "", {.timeout = 5s}).is_ok());
  }

  void drop_client_datagrams(int count) {
    remaining_drop_count = count;
    drop_filter = [this](const RecordedDatagram& datagram) {
      if (datagram.destination != server->get_address() || remaining_drop_count == 0) return false;
      --remaining_drop_count;
      return true;
    };
  }

  int remaining_drop_count = 0;
};

TEST_F(LateAnswerTest, CallSurvivesALostRequest) {
  drop_client_datagrams(1);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_F(LateAnswerTest, CallSurvivesALostRequestAndALostProbe) {
  drop_client_datagrams(2);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_F(LateAnswerTest, CallSurvivesTwoLostHellos) {
  session = client->open_session(*server, {.connection_index = 1});
  drop_client_datagrams(2);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 100ms}), HasResponse("text"));
  EXPECT_EQ(remaining_drop_count, 0);
}

TEST_F(LateAnswerTest, TimeoutWithoutALaterAnswerDoesNotDeferProbesFurther) {
  drop_client_datagrams(1000);
  ASSERT_EQ(run_call(kEcho, "", {.timeout = 200ms}).status, Status::kTimeout);
  drop_client_datagrams(1);
  EXPECT_THAT(run_call(kEcho, "text", {.timeout = 200ms}), HasResponse("text"));
}

TEST_F(LateAnswerTest, SteadyCallsDoNotPostponeTheProbe) {
  drop_client_datagrams(1000);
  const std::uint64_t earlier_count = get_client_statistics().probes_sent;
  for (int count = 0; count < 6; ++count) {
    submit_call(kEcho, "", {.timeout = 1s});
    simulation.run_for(100ms);
  }
  EXPECT_GT(get_client_statistics().probes_sent, earlier_count);
}

TEST_F(LateAnswerTest, PromptAnswerOnAnotherConnectionEndsTheDeferral) {
  drop_client_datagrams(1);
  const TrackedCall& call = submit_call(kEcho, "text", {.timeout = 10s});
  simulation.run_for(600ms);
  ASSERT_THAT(call.completions, IsEmpty());
  session = client->open_session(*server, {.connection_index = 1});
  ASSERT_TRUE(run_call(kEcho, "").is_ok());
  simulation.run_for(40ms);
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("text")));
}

}  // namespace
}  // namespace crpc::test
