#include "core/simulation_fixture.h"
#include "crpc/retry.h"

namespace crpc::test {
namespace {

bool is_deferring_method(MethodId method) { return method == kDefer; }

class IdempotentRetryTest : public SimulationTest {
 public:
  /// Returns a call to kDefer whose server has crashed inside the handler, and has restarted.
  const TrackedCall& restart_during_call(const RetryOptions& options, Duration timeout = 1s) {
    start_nodes();
    session = make_retrying_session(session, options);
    const TrackedCall& call = start_deferred_call("", {.timeout = timeout});
    server->restart();
    return call;
  }
};

TEST_F(IdempotentRetryTest, ListedMethodRunsAgainAfterARestart) {
  const TrackedCall& call = restart_during_call({.is_idempotent = is_deferring_method});
  wait_until([this] { return deferred_calls.size() == 2; });
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(IdempotentRetryTest, OtherMethodIsNotRepeated) {
  const TrackedCall& call =
      restart_during_call({.is_idempotent = [](MethodId method) { return method == kEcho; }});
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kServerRestarted, Execution::kUnknown, ""));
  wait_for_resolution(call);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(IdempotentRetryTest, CallStaysUnknownIfNoLaterAttemptRuns) {
  for (const std::uint32_t max_attempts : {1U, 3U}) {
    const TrackedCall& call =
        restart_during_call({.max_attempts = max_attempts, .is_idempotent = is_deferring_method});
    server->get_endpoint().start_drain();
    EXPECT_EQ(wait_for_completion(call).execution, Execution::kUnknown);
    EXPECT_EQ(wait_for_resolution(call).execution, Execution::kUnknown);
  }
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(IdempotentRetryTest, CallThatIsCancelledInItsBackoffStaysUnknown) {
  const TrackedCall& call = restart_during_call(
      {.initial_backoff = 20s, .max_backoff = 20s, .is_idempotent = is_deferring_method}, 60s);
  simulation.run_for(5s);
  session.cancel(call.id);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kCancelled, Execution::kUnknown, ""));
  EXPECT_EQ(wait_for_resolution(call).execution, Execution::kUnknown);
}

}  // namespace
}  // namespace crpc::test
