#include <coroutine>

#include "simulation_fixture.h"

namespace crpc::test {
namespace {

using AwaitTest = SimulationTest;

// A coroutine type with an executor passes its own handle to await_suspend, and calls await_resume later.
TEST_F(AwaitTest, ResultOutlivesCallbackWhenExecutorResumesLater) {
  start_nodes();
  connect_session();
  CallAwaitable first_call = session.call(kEcho, as_bytes("first"));
  ASSERT_TRUE(first_call.await_suspend(std::noop_coroutine()));
  simulation.run_for(1ms);
  ASSERT_THAT(run_call(kEcho, "other"), HasResponse("other"));
  EXPECT_THAT(first_call.await_resume(), HasResponse("first"));
}

}  // namespace
}  // namespace crpc::test
