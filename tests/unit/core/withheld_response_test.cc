#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

/// kCustom echoes its request in the group `group_id`, or else moves the call to `deferred_calls`.
class WithheldResponse : public SimulationTest {
 protected:
  void start_service(const testing::NodeOptions& server_options = {}) {
    start_nodes(server_options, {}, {.slot_count = 256});
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      ++execution_count;
      if (!call.try_withhold_response(group_id, call.request())) deferred_calls.push_back(std::move(call));
    });
  }
  TrackedCall& start_call(std::string_view request, const CallOptions& options = {}) {
    const std::size_t previous_count = execution_count;
    TrackedCall& call = submit_call(kCustom, request, options);
    wait_until([&] { return execution_count > previous_count; });
    return call;
  }
  void send_group(ResponseGroupId id) { server->get_endpoint().send_withheld_responses(id); }
  void wait_for_empty_server() {
    wait_until([&] {
      return get_server_statistics().server_memory_bytes == 0 && get_server_statistics().deferred_calls == 0;
    });
  }

  ResponseGroupId group_id = 0;
};

TEST_F(WithheldResponse, LeavesOnlyWithItsOwnGroup) {
  start_service();
  const TrackedCall& first = start_call("first");
  group_id = 1;
  const TrackedCall& second = start_call("second");
  send_group(1);
  send_group(7);
  const TrackedCall& third = start_call("in the reused group");
  EXPECT_THAT(wait_for_completion(second), HasResponse("second"));
  EXPECT_THAT(run_call(kEcho, "inline"), HasResponse("inline"));
  simulation.run_for(100ms);
  EXPECT_THAT(first.completions, IsEmpty());
  EXPECT_THAT(third.completions, IsEmpty());
  EXPECT_EQ(server->get_endpoint().list_connections().at(0).calls_in_flight, 2U);
  send_group(0);
  send_group(1);
  EXPECT_THAT(wait_for_completion(first), HasResponse("first"));
  EXPECT_THAT(wait_for_completion(third), HasResponse("in the reused group"));
  wait_for_empty_server();
}

TEST_F(WithheldResponse, RunsOnceAndArrivesIntactUnderFaults) {
  constexpr std::size_t kCallCount = 3000;
  simulation.set_default_link({.faults = {.loss = 0.1, .duplicate = 0.1, .reorder = 0.1}});
  start_service();
  const auto make_request = [](std::size_t index) {
    return make_payload(index * 37 % (index < 1000 ? 20 : 900), index);
  };
  for (std::size_t index = 0; index < kCallCount; ++index)
    submit_call(index % 50 == 0 ? kEcho : kCustom, make_request(index), {.timeout = 60s});
  for (std::size_t index = 0; index < kCallCount; ++index) {
    while (calls[index].completions.empty()) {
      simulation.run_for(70us);
      group_id = (group_id + 1) % 3;
      send_group(group_id);
    }
    ASSERT_THAT(calls[index].completions[0], HasResponse(make_request(index)));
  }
  EXPECT_EQ(execution_count, kCallCount);
  EXPECT_EQ(get_server_statistics().server_methods.find_row(kCustom)->get_call_count(Status::kOk),
            kCallCount - kCallCount / 50);
  wait_for_empty_server();
}

TEST_F(WithheldResponse, NoFrameRevealsOrFreesItEarlyAndEachCallIsReleasedSeparately) {
  start_service();
  FrameClient peer(*this);
  const std::string pull = make_frame<detail::PullFrame>("", 1U, 0U, 0U, 100U);
  const std::string release = make_frame<detail::ReleaseFrame>("", 1U, 1U);
  const std::string poll = make_frame<detail::PollFrame>("", 1000U);
  const std::string entries = make_entry(kCustom, "a") + make_entry(kCustom, "bb") + make_entry(kCustom, "c");
  const std::string queries = pull + release + poll;
  for (const std::string& frames : {make_run(0, entries), make_run(0, entries), queries})
    EXPECT_THAT(peer.exchange_frames(frames), IsEmpty());
  simulation.run_for(10ms);
  EXPECT_THAT(peer.exchange_frames(make_run(0, entries)), ElementsAre("pending", "pending", "pending"));
  EXPECT_THAT(peer.exchange_frames(pull + release + poll), IsEmpty());
  send_group(0);
  simulation.run_for(1ms);
  EXPECT_THAT(peer.exchange_frames(make_request(1, kCustom)), ElementsAre("outcome response bb"));
  EXPECT_THAT(peer.exchange_frames(pull), ElementsAre("data 0-2"));
  EXPECT_THAT(peer.exchange_frames(release + poll), ElementsAre("outcome response a", "outcome response c"));
  EXPECT_THAT(peer.exchange_frames(make_request(1, kCustom)), IsEmpty());
  EXPECT_EQ(execution_count, 3U);
}

TEST_F(WithheldResponse, ResolvesATimeoutAndPostponesTheDrain) {
  start_service();
  const TrackedCall& call = start_call("late", {.timeout = 10ms});
  server->get_endpoint().start_drain();
  EXPECT_EQ(wait_for_completion(call).execution, Execution::kUnknown);
  simulation.run_for(1s);
  EXPECT_FALSE(server->get_endpoint().is_drained());
  EXPECT_THAT(call.resolutions, IsEmpty());
  send_group(0);
  EXPECT_THAT(wait_for_resolution(call), HasResponse("late"));
  wait_until([&] { return server->get_endpoint().is_drained(); });
}

TEST_F(WithheldResponse, IsDiscardedWithItsConnection) {
  start_service({.tuning = {.idle_timeout = 1s}});
  start_call("abandoned");
  client->crash();
  wait_until([&] { return get_server_statistics().server_connections == 0; });
  send_group(0);
  wait_for_empty_server();
}

TEST_F(WithheldResponse, LargeTimedAndMovedCallsStayWithTheHandler) {
  start_service();
  start_call(make_payload(20'000));
  start_call("timed", {.record_timing = true});
  ASSERT_EQ(deferred_calls.size(), 2U);
  for (ServerCall& call : deferred_calls) {
    ASSERT_FALSE(call.try_withhold_response(0, {}));
    call.respond(as_bytes("moved"));
  }
  for (const TrackedCall& call : calls) EXPECT_THAT(wait_for_completion(call), HasResponse("moved"));
}

TEST_F(WithheldResponse, CountsAgainstTheDeferredCallLimit) {
  start_service({.limits = {.max_deferred_calls = 5}});
  for (int index = 0; index < 6; ++index) submit_call(kCustom, "");
  EXPECT_THAT(wait_for_completion(calls.back()),
              match_refusal(Status::kServerOverloaded, "max_deferred_calls"));
  EXPECT_EQ(execution_count, 5U);
}

}  // namespace
}  // namespace crpc::test
