#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class DeferredSlotTest : public SimulationTest {
 public:
  /// Submits deferred calls that are too long for further slots.
  void submit_long_backlog(int count, Priority priority) {
    simulation.set_send_filter({});
    const Buffer request = Buffer::copy_from(as_bytes(make_payload(1 << 20)));
    while (count-- > 0)
      session.call(kDefer, request, {.timeout = 60s, .priority = priority},
                   [](const CallResult& /*result*/) {});
  }
};

TEST_F(DeferredSlotTest, DeferredLargeRequestsBlockNoOtherLargeRequest) {
  start_nodes();
  const std::string request = make_payload(2001);
  for (int count = 0; count < 15; ++count) submit_call(kDefer, request, {.timeout = 60s});
  ASSERT_THAT(run_call(kEcho, request), HasResponse(request));
  submit_call(kDefer, request, {.timeout = 60s});
  EXPECT_THAT(run_call(kEcho, request), HasResponse(request));
}

TEST_F(DeferredSlotTest, OtherMethodPassesADeferredBacklogOneCallAtATime) {
  start_nodes();
  const std::string request = make_payload(2001);
  submit_long_backlog(40, Priority::kNormal);
  for (int count = 0; count < 100; ++count) submit_call(kEcho, request, {.priority = Priority::kLow});
  wait_until([&] {
    EXPECT_LE(get_client_statistics().slots_in_use, 17U);
    return !calls.back().completions.empty();
  });
  EXPECT_EQ(get_client_statistics().calls_succeeded, 100U);
  EXPECT_EQ(deferred_calls.size(), 16U);
}

TEST_F(DeferredSlotTest, OtherMethodPassesADeferredBacklogOfHighPriority) {
  start_nodes();
  const std::string request = make_payload(2001);
  submit_long_backlog(40, Priority::kHigh);
  for (const Priority priority : {Priority::kHigh, Priority::kNormal, Priority::kLow})
    EXPECT_THAT(run_call(kEcho, request, {.priority = priority}), HasResponse(request));
  EXPECT_EQ(deferred_calls.size(), 31U);
}

TEST_F(DeferredSlotTest, DeferredLargeRequestsBlockNoLargeRequestOfTheirMethod) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
    if (deferred_calls.size() == 16) return call.respond(ByteView());
    deferred_calls.push_back(std::move(call));
  });
  const std::string request = make_payload(2001);
  for (int count = 0; count < 16; ++count) submit_call(kCustom, request, {.timeout = 60s});
  const CallResult result = run_call(kCustom, request);
  EXPECT_TRUE(result.is_ok()) << result;
}

TEST_F(DeferredSlotTest, ExpectedResponsesLimitTheDeferredLargeRequests) {
  simulation.set_send_filter({});
  start_nodes();
  const TrackedCall& first_call = submit_call(kDefer, make_payload(3000));
  wait_until([&] { return deferred_calls.size() == 1; });
  std::exchange(deferred_calls, {}).front().respond(as_bytes(make_payload(500'000)));
  ASSERT_TRUE(wait_for_completion(first_call).is_ok());
  for (int count = 0; count < 100; ++count)
    session.call(kDefer, as_bytes(make_payload(3000)), {.timeout = 60s}, [](const CallResult& /*result*/) {});
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), (16U << 20) / 503'000 + 1);
}

TEST_F(DeferredSlotTest, BurstOfLargeRequestsLosesNoResponse) {
  simulation.set_send_filter({});
  start_nodes({.limits = {.max_server_memory_bytes = 8 << 20}});
  const std::string response = make_payload(100'000);
  for (int count = 0; count < 300; ++count) submit_call(kDefer, make_payload(3000), {.timeout = 60s});
  for (int round = 0; round < 30; ++round) {
    simulation.run_for(100ms);
    for (ServerCall& call : std::exchange(deferred_calls, {})) call.respond(as_bytes(response));
  }
  for (const TrackedCall& call : calls) ASSERT_EQ(wait_for_completion(call).status, Status::kOk);
}

TEST_F(DeferredSlotTest, DeferredLargeRequestsLeaveHalfOfAFixedSlotCountToSmallCalls) {
  start_nodes({}, {}, {.slot_count = 8});
  for (int count = 0; count < 20; ++count) submit_call(kDefer, make_payload(2001), {.timeout = 60s});
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), 4U);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(DeferredSlotTest, BacklogOfLongRequestsWaitsInTheClient) {
  simulation.set_send_filter({});
  start_nodes();
  const Buffer request = Buffer::copy_from(as_bytes(make_payload(4 << 20)));
  for (int count = 0; count < 48; ++count)
    session.call(kDefer, request, {.timeout = 60s}, [](const CallResult& /*result*/) {});
  simulation.run_for(5s);
  EXPECT_EQ(get_client_statistics().calls_failed, 0U);
  EXPECT_EQ(deferred_calls.size(), 16U);
}

}  // namespace
}  // namespace crpc::test
