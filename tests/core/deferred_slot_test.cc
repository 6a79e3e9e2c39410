#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

using DeferredSlotTest = SimulationTest;

TEST_F(DeferredSlotTest, DeferredLargeRequestsBlockNoOtherLargeRequest) {
  start_nodes();
  const std::string request = make_payload(2001);
  for (int count = 0; count < 500; ++count) submit_call(kDefer, request, {.timeout = 60s});
  EXPECT_THAT(run_call(kEcho, request), HasResponse(request));
  EXPECT_EQ(deferred_calls.size(), 500U);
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
  EXPECT_GT(deferred_calls.size(), 16U);
  EXPECT_LE(deferred_calls.size(), 32U);
}

}  // namespace
}  // namespace crpc::test
