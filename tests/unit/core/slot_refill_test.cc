#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class SlotRefillTest : public SimulationTest {
 protected:
  /// Submits a call that runs `callback` after it has verified its response.
  void submit_first_call(std::function<void()> callback) {
    session.call(kEcho, as_bytes("first"), {}, [callback = std::move(callback)](const CallResult& result) {
      EXPECT_THAT(result, HasResponse("first"));
      callback();
    });
  }
  void submit_calls(std::size_t call_count) {
    for (std::size_t index = 0; index < call_count; ++index) submit_call(kEcho, make_request(index));
  }
  static std::string make_request(std::size_t index) { return make_payload(index % 17, index); }
};

TEST_F(SlotRefillTest, ServerHasTheNextCallsWhileCallbacksRun) {
  start_nodes();
  connect_session();
  calls.clear();
  const std::uint64_t initial_count = get_client_statistics().call_datagrams_sent;
  std::uint64_t datagram_count = 0;
  submit_first_call([&] {
    datagram_count = get_client_statistics().call_datagrams_sent - initial_count;
    EXPECT_EQ(datagrams.back().get_type(), DatagramType::kClientData);
  });
  submit_calls(200);
  for (std::size_t index = 0; index < calls.size(); ++index)
    EXPECT_THAT(wait_for_completion(calls[index]), HasResponse(make_request(index)));
  EXPECT_EQ(datagram_count, 2U);
}

TEST_F(SlotRefillTest, CallbackThatClosesTheSessionLeavesEveryCallItsTrueOutcome) {
  start_nodes({}, {}, {.slot_count = detail::kDefaultSlotCount});
  submit_first_call([&] { session.close(); });
  submit_calls(200);
  std::size_t success_count = 1;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    CallResult result = wait_for_completion(calls[index]);
    if (result.execution == Execution::kUnknown) result = wait_for_resolution(calls[index]);
    if (result.execution == Execution::kNotExecuted) continue;
    EXPECT_THAT(result, HasResponse(make_request(index)));
    ++success_count;
  }
  EXPECT_EQ(execution_count, success_count);
  EXPECT_LE(execution_count, 2 * detail::kDefaultSlotCount);
}

TEST_F(SlotRefillTest, WithOneSlotACallbackCancelsTheNextCallBeforeItLeaves) {
  start_nodes({}, {}, {.slot_count = 1});
  submit_first_call([&] { session.cancel(calls.front().id); });
  submit_calls(3);
  EXPECT_THAT(wait_for_completion(calls.front()), match_refusal(Status::kCancelled, "cancelled"));
  wait_for_completion(calls.back());
  EXPECT_EQ(execution_count, 3U);
}

}  // namespace
}  // namespace crpc::test
