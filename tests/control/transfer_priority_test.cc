#include "control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr MethodId kOtherMethod = 2;
constexpr HardwareOptions kGigabitLink{.ingress_bits_per_second = 1e9, .ingress_queue_bytes = 1'000'000};

void register_both_methods(Endpoint& endpoint) {
  register_sized_method(endpoint);
  endpoint.register_method(kOtherMethod, [](ServerCall call) { respond_with_requested_size(call); });
}

/// The parameter is true if the small call is submitted together with the transfer, and false if later.
class SmallCallPriority : public ControlTest, public ::testing::WithParamInterface<bool> {};

// The transfer takes 33 ms.
TEST_P(SmallCallPriority, DoesNotAwaitATransferAfterALargeResponseOfItsMethod) {
  server = &simulation.add_server(register_both_methods, {.hardware = kGigabitLink});
  const Session session = simulation.add_client().open_session(*server);
  CallStream& small_calls = workload.add_stream(session, {64, 64});
  CallStream& large_responses = workload.add_stream(session, {64, 2000});
  CallStream& transfers =
      workload.add_stream(session, {4'000'000, 32, {.priority = Priority::kHigh}, kOtherMethod});
  for (int index = 0; index < 10; ++index) {
    large_responses.issue_call();
    simulation.run_for(10ms);
    transfers.issue_call();
    if (!GetParam()) simulation.run_for(5ms);
    small_calls.issue_call();
    simulation.run_for(100ms);
  }
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 30);
  EXPECT_LT(small_calls.latency.get_quantile(0.99), 5ms);
}

INSTANTIATE_TEST_SUITE_P(, SmallCallPriority, ::testing::Bool());

}  // namespace
}  // namespace crpc::testing
