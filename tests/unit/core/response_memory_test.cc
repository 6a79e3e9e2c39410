#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class ResponseMemoryTest : public SimulationTest {
 public:
  /// Returns a call whose handler has sent `response`.
  const TrackedCall& start_response(const std::string& response) {
    const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
    deferred_calls.back().respond(as_bytes(response));
    return call;
  }
};

TEST_F(ResponseMemoryTest, YieldedResponseLeavesItsCreditsToTheNextOne) {
  const std::string response = make_payload(2'000'000);
  simulation.set_default_link({.latency = 1ms});
  start_nodes({}, {.limits = {.max_response_memory_bytes = 3 << 20}}, {.slot_count = 4, .credit_count = 68});
  const TrackedCall& yielded_call = start_response(response);
  const TrackedCall& waiting_call = start_response(response);
  wait_until([&] { return get_client_statistics().shared_credits_in_use == 64; });
  simulation.partition_nodes(*client, *server);
  session = client->open_session(add_server());
  ASSERT_THAT(wait_for_completion(start_response(response)), HasResponse(response));

  simulation.heal_partitions();
  simulation.run_for(500ms);  // With only the credit of its slot, a response takes 2.9 s.
  EXPECT_THAT(waiting_call.completions, ElementsAre(HasResponse(response)));
  EXPECT_THAT(yielded_call.completions, ElementsAre(HasResponse(response)));
}

TEST_F(ResponseMemoryTest, MessageLimitBelowOneDatagramAppliesToEveryWayOfResponding) {
  const auto respond_in_place = [](ServerCall call) {
    call.respond_in_place(std::stoul(std::string(as_text(call.request()))),
                          [](std::span<std::byte> space) { std::ranges::fill(space, std::byte{'a'}); });
  };
  const auto respond = [](ServerCall call) {
    call.respond(as_bytes(std::string(std::stoul(std::string(as_text(call.request()))), 'a')));
  };
  const testing::NodeOptions limited{.limits = {.max_message_bytes = 100}};
  for (const bool is_server_limited : {false, true}) {
    is_server_limited ? start_nodes(limited, {}) : start_nodes({}, limited);
    server->get_endpoint().register_method(kCustom, respond);
    server->get_endpoint().register_method(kCustom + 1, respond_in_place);
    for (const MethodId method : {kCustom, MethodId{kCustom + 1}}) {
      for (const bool is_timed : {false, true}) {
        // In one batch, the second handler finds an open run with room for its response.
        const TrackedCall& legal_call = submit_call(method, "100", {.record_timing = is_timed});
        EXPECT_THAT(run_call(method, "101", {.record_timing = is_timed}),
                    HasError(Status::kResponseTooLarge, Execution::kExecuted, "max_message_bytes is 100"));
        EXPECT_THAT(wait_for_completion(legal_call), HasResponse(std::string(100, 'a')));
      }
    }
  }
}

}  // namespace
}  // namespace crpc::test
