#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// A call with a timeout of 20 ms has begun to pull its response, and is cut off from the server.
class ResolutionTransferTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    call = &start_deferred_call("", {.timeout = 20ms});
    deferred_calls.at(0).respond(as_bytes(response));
    wait_until([&] { return get_client_statistics().fragments_transferred > 0; });
    simulation.partition_nodes(*client, *server);
  }

  void expect_response_as_resolution(Status status) {
    ASSERT_THAT(wait_for_completion(*call), HasError(status, Execution::kUnknown, ""));
    simulation.run_for(1s);
    simulation.heal_partitions();
    EXPECT_THAT(wait_for_resolution(*call), HasResponse(response));
    simulation.run_for(1s);
    EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
    EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
    EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
  }

  const std::string response = make_payload(1 << 20);
  const TrackedCall* call = nullptr;
};

TEST_F(ResolutionTransferTest, ContinuesAfterTheDeadline) { expect_response_as_resolution(Status::kTimeout); }

TEST_F(ResolutionTransferTest, ContinuesAfterCancel) {
  session.cancel(call->id);
  expect_response_as_resolution(Status::kCancelled);
}

TEST_F(ResolutionTransferTest, ContinuesAfterClose) {
  session.close();
  expect_response_as_resolution(Status::kClosed);
}

TEST_F(ResolutionTransferTest, CompletesAsExecutedIfTheConnectionEndsBeforeTheDeadline) {
  server->restart();
  simulation.heal_partitions();
  EXPECT_THAT(wait_for_completion(*call), HasError(Status::kServerRestarted, Execution::kExecuted, ""));
}

TEST_F(ResolutionTransferTest, ResolvesAsExecutedIfTheConnectionEnds) {
  ASSERT_EQ(wait_for_completion(*call).execution, Execution::kUnknown);
  server->restart();
  simulation.heal_partitions();
  EXPECT_THAT(wait_for_resolution(*call), HasError(Status::kServerRestarted, Execution::kExecuted, ""));
}

}  // namespace
}  // namespace crpc::test
