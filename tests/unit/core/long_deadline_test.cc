#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// UndefinedBehaviorSanitizer reports an overflow in the arithmetic on these limits.
class LongDeadlineTest : public SimulationTest, public ::testing::WithParamInterface<CallOptions> {};

TEST_P(LongDeadlineTest, CallOutlastsTheDefaultTimeoutAndPassesOnItsDeadline) {
  start_nodes();
  const TrackedCall& call = start_deferred_call("a", GetParam());
  simulation.run_for(10min);
  EXPECT_THAT(call.completions, IsEmpty());
  EXPECT_FALSE(deferred_calls[0].is_cancelled());
  EXPECT_GT(deferred_calls[0].get_remaining_time(), 12 * 24h);

  session = make_retrying_session(session);
  const TrackedCall& nested_call = start_deferred_call("b", {.deadline = deferred_calls[0].get_deadline()});
  const TrackedCall& retried_call = start_deferred_call("c", GetParam());
  deferred_calls[2].refuse("busy");
  simulation.run_for(10min);
  ASSERT_EQ(deferred_calls.size(), 4U);
  for (ServerCall& deferred_call : deferred_calls) {
    if (deferred_call) deferred_call.respond(deferred_call.request());
  }
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_THAT(wait_for_completion(nested_call), HasResponse("b"));
  EXPECT_THAT(wait_for_completion(retried_call), HasResponse("c"));
}

TEST_P(LongDeadlineTest, QueuedAndLargeCallsSurviveLossAndAPause) {
  start_nodes();
  simulation.set_default_link({.faults = {.loss = 0.05}});
  const auto get_size = [](std::size_t index) -> std::size_t { return index % 50 == 0 ? 500'000 : 20; };
  CallOptions options = GetParam();
  options.wait_for_ready = true;
  for (std::size_t index = 0; index < 500; ++index)
    submit_call(kEcho, make_payload(get_size(index), index), options);
  simulation.run_for(300us);
  server->pause();
  simulation.run_for(3s);
  server->resume();
  for (std::size_t index = 0; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse(make_payload(get_size(index), index)));
}

INSTANTIATE_TEST_SUITE_P(Limits, LongDeadlineTest,
                         ::testing::Values(CallOptions{.deadline = TimePoint::max()},
                                           CallOptions{.deadline = TimePoint::max() - 1s},
                                           CallOptions{.timeout = std::chrono::hours::max()},
                                           CallOptions{.timeout = Duration::max() - 1ns},
                                           CallOptions{.timeout = std::chrono::years(200),
                                                       .deadline = TimePoint::max()}),
                         [](const auto& info) { return std::to_string(info.index); });

using ExtremeDeadlineTest = SimulationTest;

TEST_F(ExtremeDeadlineTest, TimeoutLimitsAnInfiniteDeadline) {
  start_nodes();
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(run_call(kDefer, "", {.timeout = 5s, .deadline = TimePoint::max()}).status, Status::kTimeout);
  EXPECT_EQ((simulation.get_time() - start_time) / 1s, 5);
}

TEST_F(ExtremeDeadlineTest, MinimumValuesExpireAtOnce) {
  start_nodes();
  connect_session();
  for (const CallOptions& options :
       {CallOptions{.deadline = TimePoint::min()}, CallOptions{.timeout = std::chrono::hours::min()}})
    EXPECT_THAT(run_call(kEcho, "", options), match_refusal(Status::kTimeout, ""));
}

}  // namespace
}  // namespace crpc::test
