#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class QueueShareTest : public SimulationTest {
 public:
  /// Fills the endpoint's queue with calls to a dead server, and then sends a burst to a healthy one.
  void expect_healthy_server_to_be_served(const Limits& limits, const std::string& limit_name) {
    const std::string request = make_payload(100);
    start_nodes({}, {.limits = limits});
    server->crash();
    const Session healthy_session = client->open_session(add_server());
    while (submit_call(kEcho, request).completions.empty()) ASSERT_LT(calls.size(), 1000U);
    EXPECT_THAT(calls.back().completions, ElementsAre(match_refusal(Status::kQueueFull, limit_name)));
    EXPECT_GT(calls.size(), 800U);

    session = healthy_session;
    std::vector<const TrackedCall*> burst(64);
    for (const TrackedCall*& call : burst) call = &submit_call(kEcho, request);
    for (const TrackedCall* call : burst) EXPECT_THAT(wait_for_completion(*call), HasResponse(request));
  }

  /// Fills the slots and the queue share of a dead server, and waits for more than `give_up_timeout`.
  void lose_connection_with_full_queue(Duration timeout_decrement = {}) {
    ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    server->crash();
    for (int count = 0; count < 50; ++count) {
      submit_call(kEcho, large_request,
                  {.timeout = 100s - count * timeout_decrement, .wait_for_ready = true});
      simulation.run_for(10us);
    }
    simulation.run_for(40s);
    ASSERT_EQ(get_client_statistics().slots_in_use, 0U);
    const auto pending_count = static_cast<std::size_t>(
        std::ranges::count_if(calls, [](const TrackedCall& call) { return call.completions.empty(); }));
    EXPECT_EQ(get_client_statistics().queued_calls, pending_count);
    EXPECT_EQ(get_client_statistics().queued_bytes, pending_count * large_request.size());
  }

  void expect_space_after_connection_loss(const Limits& limits) {
    start_nodes({}, {.limits = limits});
    const Session healthy_session = client->open_session(add_server());
    lose_connection_with_full_queue();
    EXPECT_EQ(run_call(kEcho, large_request, {.wait_for_ready = true}).status, Status::kQueueFull);
    session = healthy_session;
    EXPECT_EQ(run_call(kEcho, large_request).status, Status::kOk);
  }

  /// `limits` allow 10 calls, which is fewer than the lost connection returns.
  void expect_returned_calls_to_fill_the_queue(const Limits& limits) {
    start_nodes({}, {.limits = limits});
    lose_connection_with_full_queue();
    for (std::size_t index = 17; index < calls.size(); ++index) session.cancel(calls[index].id);
    simulation.run_for(1ms);
    ASSERT_GE(get_client_statistics().queued_calls, 10U);
    EXPECT_THAT(run_call(kEcho, large_request), match_refusal(Status::kQueueFull, "endpoint queue"));
  }

  const std::string large_request = make_payload(100'000);
};

TEST_F(QueueShareTest, DeadServerLeavesBytesToOtherServers) {
  expect_healthy_server_to_be_served({.max_queued_bytes = 99'000}, "max_queued_bytes is 99000");
}

TEST_F(QueueShareTest, DeadServerLeavesCallsToOtherServers) {
  expect_healthy_server_to_be_served({.max_queued_calls = 990}, "max_queued_calls is 990");
}

TEST_F(QueueShareTest, CallsOfALostConnectionLeaveBytesToOtherServers) {
  expect_space_after_connection_loss({.max_queued_bytes = 2'000'000});
}

TEST_F(QueueShareTest, CallsOfALostConnectionLeaveCallsToOtherServers) {
  expect_space_after_connection_loss({.max_queued_calls = 20});
}

TEST_F(QueueShareTest, ReturnedCallsCountAgainstMaxQueuedCalls) {
  expect_returned_calls_to_fill_the_queue({.max_queued_calls = 10});
}

TEST_F(QueueShareTest, ReturnedCallsCountAgainstMaxQueuedBytes) {
  expect_returned_calls_to_fill_the_queue({.max_queued_bytes = 1'000'000});
}

class ReturnedCallReserveTest : public QueueShareTest, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(IsByteLimit, ReturnedCallReserveTest, ::testing::Bool());

TEST_P(ReturnedCallReserveTest, ReserveCountsReturnedCalls) {
  start_nodes(
      {}, {.limits = GetParam() ? Limits{.max_queued_bytes = 2'700'000} : Limits{.max_queued_calls = 27}});
  const Session healthy_session = client->open_session(add_server());
  lose_connection_with_full_queue();
  for (std::size_t index = 17; index < calls.size(); ++index) session.cancel(calls[index].id);
  simulation.run_for(1ms);
  for (int count = 0; count < 27; ++count) submit_call(kEcho, large_request, {.wait_for_ready = true});
  EXPECT_EQ(get_client_statistics().queued_calls, 24U);  // Eight ninths of 27.
}

TEST_F(QueueShareTest, ReturnedCallsCountAgainstOtherServers) {
  expect_space_after_connection_loss({.max_queued_calls = 20});
  ASSERT_THAT(submit_call(kEcho, large_request).completions, IsEmpty());
  EXPECT_LE(get_client_statistics().queued_calls, 20U);
}

TEST_F(QueueShareTest, ReturnedBytesCountAgainstOtherServers) {
  expect_space_after_connection_loss({.max_queued_bytes = 2'000'000});
  ASSERT_THAT(submit_call(kEcho, large_request).completions, IsEmpty());
  EXPECT_LE(get_client_statistics().queued_bytes, 2'000'000U);
}

TEST_F(QueueShareTest, ReclaimSparesReturnedCallsWithTheLatestDeadlines) {
  start_nodes({}, {.limits = {.max_queued_calls = 18}});
  lose_connection_with_full_queue(/*timeout_decrement=*/1s);
  session = client->open_session(add_server());
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  for (std::size_t index = 1; index <= 16; ++index) {
    for (const CallResult& result : calls[index].completions) EXPECT_EQ(result.status, Status::kSessionReset);
  }
}

TEST_F(QueueShareTest, ReturnedCallsDisplaceTheNewestCalls) {
  start_nodes({}, {.limits = {.max_queued_calls = 18}});
  lose_connection_with_full_queue(/*timeout_decrement=*/1s);
  EXPECT_EQ(get_client_statistics().queued_calls, 18U);
  for (std::size_t index = 1; index <= 16; ++index) {
    for (const CallResult& result : calls[index].completions) EXPECT_EQ(result.status, Status::kSessionReset);
  }
  EXPECT_THAT(calls[34].completions, ElementsAre(match_refusal(Status::kQueueFull, "has returned calls")));
}

TEST_F(QueueShareTest, ReclaimAfterALostConnectionFailsOnlyTheCallsBeyondTheShare) {
  start_nodes({}, {.limits = {.max_queued_calls = 18}});
  lose_connection_with_full_queue();
  ASSERT_EQ(get_client_statistics().queued_calls, 18U);
  session = client->open_session(add_server());
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().queued_calls, 16U);
}

TEST_F(QueueShareTest, OversizedRequestBlocksNoCallWithoutQueuedBytes) {
  start_nodes({}, {.limits = {.max_queued_bytes = 10'000}});
  server->crash();
  ASSERT_THAT(submit_call(kEcho, make_payload(10'001)).completions, IsEmpty());
  session = client->open_session(add_server());
  EXPECT_THAT(run_call(kEcho, ""), HasResponse(""));
}

TEST_F(QueueShareTest, SessionOpenedBehindAFullQueueIsServed) {
  start_nodes({}, {.limits = {.max_queued_calls = 990}});
  server->crash();
  while (submit_call(kEcho, "a").completions.empty()) ASSERT_LT(calls.size(), 1000U);
  session = client->open_session(add_server());
  const TrackedCall& call = submit_call(kEcho, "a");
  EXPECT_EQ(get_client_statistics().queued_calls, 881U);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_THAT(calls[879].completions, IsEmpty());
  EXPECT_THAT(calls[880].completions, ElementsAre(match_refusal(Status::kQueueFull, "another server")));
}

TEST_F(QueueShareTest, SessionOpenedInAFailureCallbackGetsQueueBytes) {
  const std::string request = make_payload(10'000);
  start_nodes({}, {.limits = {.max_queued_bytes = 990'000}});
  server->crash();
  const testing::Node& healthy_server = add_server();
  const TrackedCall* call = nullptr;
  for (int count = 0; count < 2; ++count) {
    session.call(kEcho, ByteView{}, {.timeout = 1ms}, [&](const CallResult&) {
      session = client->open_session(healthy_server);
      call = &submit_call(kEcho, request);
    });
  }
  for (int count = 0; count < 99; ++count) submit_call(kEcho, request);
  wait_until([&] { return call != nullptr; });
  EXPECT_THAT(wait_for_completion(*call), HasResponse(request));
  EXPECT_EQ(get_client_statistics().queued_bytes, 880'000U);
}

TEST_F(QueueShareTest, BacklogOfTheFirstServerStaysUntilAnotherNeedsItsSpace) {
  start_nodes({}, {.limits = {.max_queued_bytes = 990'000}});
  server->crash();
  for (int count = 0; count < 98; ++count) submit_call(kEcho, make_payload(10'000));
  session = client->open_session(add_server());
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().calls_failed, 0U);
  const auto has_capacity = std::make_shared<bool>();
  session.notify_on_capacity(50'000, [has_capacity] { *has_capacity = true; });
  simulation.run_for(1ms);
  EXPECT_TRUE(*has_capacity);
}

}  // namespace
}  // namespace crpc::test
