#include <gtest/gtest-spi.h>
#include <malloc.h>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// Blocks its thread for the number of milliseconds in the request.
constexpr MethodId kBlock = kCustom;
constexpr MethodId kGetThreadIndex = 4;
constexpr MethodId kWithhold = 5;
constexpr std::size_t kThreadCount = 2;
/// One for each socket.
constexpr std::size_t kClientCount = 8;

class SimulatedPoolTest : public SimulationTest {
 protected:
  void start_pool(const Limits& limits = {}, const testing::HardwareOptions& hardware = {}) {
    server = &add_server({.limits = limits, .thread_count = kThreadCount, .hardware = hardware});
    for (std::size_t index = 0; index < kThreadCount; ++index) {
      Endpoint& endpoint = server->get_endpoint(index);
      endpoint.register_method(kBlock, [this, index](ServerCall call) {
        server->consume_cpu_time(1ms * std::stoi(std::string(as_text(call.request()))), index);
        call.respond(ByteView());
      });
      endpoint.register_method(kGetThreadIndex, [index, &endpoint](ServerCall call) {
        EXPECT_EQ(Endpoint::get_current(), &endpoint);
        call.respond(as_bytes(std::to_string(index)));
      });
      endpoint.register_method(
          kWithhold, [](ServerCall call) { EXPECT_TRUE(call.try_withhold_response(7, call.request())); });
    }
    for (std::size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(&add_client());
      session = sessions_.emplace_back(clients_.back()->open_session(*server, {.slot_count = 256}));
      connect_session();
    }
  }

  TrackedCall& submit_from(std::size_t client_index, MethodId method, std::string_view request = "") {
    session = sessions_[client_index];
    return submit_call(method, request, {.timeout = 20s});
  }
  /// Blocks thread 0 in a call of client 0, whose home thread it is.
  void block_first_thread(std::string_view milliseconds) {
    submit_from(0, kBlock, milliseconds);
    simulation.run_for(100us);
  }
  testing::Node& get_client(std::size_t index) const { return *clients_[index]; }
  const Statistics& get_thread_statistics(std::size_t index) const {
    return server->get_endpoint(index).get_statistics();
  }

 private:
  std::vector<testing::Node*> clients_;
  std::vector<Session> sessions_;
};

TEST_F(SimulatedPoolTest, SocketsStayWithTheirHomeThreadsWhileThoseKeepUp) {
  start_pool();
  for (std::size_t index = 0; index < kClientCount; ++index)
    EXPECT_THAT(wait_for_completion(submit_from(index, kGetThreadIndex)),
                HasResponse(std::to_string(index % 2)));
}

TEST_F(SimulatedPoolTest, BlockedHandlerDelaysOnlyTheClientsOfItsSocket) {
  start_pool();
  block_first_thread("20");
  std::vector<const TrackedCall*> client_calls;
  for (std::size_t index = 0; index < kClientCount; ++index)
    client_calls.push_back(&submit_from(index, kGetThreadIndex));
  simulation.run_for(200us);
  EXPECT_THAT(client_calls[0]->completions, IsEmpty());
  for (std::size_t index = 1; index < kClientCount; ++index)
    EXPECT_THAT(client_calls[index]->completions, ElementsAre(HasResponse("1"))) << "client " << index;
  EXPECT_GE(get_thread_statistics(1).socket_steals, 3U);
  EXPECT_EQ(get_thread_statistics(1).handlers_run, kClientCount - 1);
  EXPECT_TRUE(wait_for_completion(*client_calls[0]).is_ok());
}

TEST_F(SimulatedPoolTest, SaturatedThreadStillServesTheSocketsOfABlockedOne) {
  start_pool({}, {.cpu_per_batch = 100us});
  block_first_thread("1000");
  const TrackedCall& call = submit_from(2, kEcho, "a");
  for (int round = 0; round < 50; ++round) {
    for (const std::size_t index : {1, 3, 5, 7}) submit_from(index, kEcho);
    simulation.run_for(100us);
  }
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("a")));
}

TEST_F(SimulatedPoolTest, DeferredAnswerLeavesWhileTheHomeThreadIsBlocked) {
  start_pool();
  const TrackedCall& call = submit_from(2, kDefer);
  simulation.run_for(1ms);
  block_first_thread("1000");
  deferred_calls.back().respond(as_bytes("a"));
  simulation.run_for(200us);
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("a")));
}

TEST_F(SimulatedPoolTest, WithheldResponseBelongsToTheThreadThatRanItsHandler) {
  start_pool();
  const TrackedCall& home_call = submit_from(2, kWithhold, "a");
  simulation.run_for(1ms);
  block_first_thread("2");
  const TrackedCall& stolen_call = submit_from(2, kWithhold, "b");
  simulation.run_for(5ms);

  server->get_endpoint(1).send_withheld_responses(7);
  simulation.run_for(1ms);
  EXPECT_THAT(home_call.completions, IsEmpty());
  EXPECT_THAT(stolen_call.completions, ElementsAre(HasResponse("b")));
  server->get_endpoint(0).send_withheld_responses(7);
  EXPECT_THAT(wait_for_completion(home_call), HasResponse("a"));
  EXPECT_EQ(get_thread_statistics(0).deferred_calls, 0U);
  EXPECT_EQ(get_thread_statistics(1).deferred_calls, 0U);
}

TEST_F(SimulatedPoolTest, HomeSocketsShareTheLimitOfDeferredCalls) {
  start_pool({.max_deferred_calls = 6});
  for (int count = 0; count < 5; ++count) submit_from(0, kDefer);
  simulation.run_for(1ms);
  EXPECT_EQ(deferred_calls.size(), 5U);
  for (const std::size_t index : {2, 4, 6}) submit_from(index, kDefer);
  simulation.run_for(1ms);
  EXPECT_EQ(deferred_calls.size(), 6U);
  EXPECT_EQ(get_thread_statistics(0).deferred_calls, 6U);
  EXPECT_THAT(calls.back().completions,
              ElementsAre(match_refusal(Status::kServerOverloaded, "max_deferred_calls is 6")));
}

TEST_F(SimulatedPoolTest, HomeSocketsShareTheMemoryLimit) {
  start_pool({.max_server_memory_bytes = 1 << 20});
  const std::string request = make_payload(600'000);
  submit_from(0, kDefer, request);
  wait_until([&] { return !deferred_calls.empty(); });
  EXPECT_THAT(wait_for_completion(submit_from(2, kDefer, request)),
              match_refusal(Status::kServerOverloaded, "max_server_memory_bytes"));
  submit_from(1, kDefer, request);
  wait_until([&] { return deferred_calls.size() == 2; });
}

// Each burst alone stays below the peak after which a socket frees its cache.
TEST_F(SimulatedPoolTest, HomeSocketsTogetherCacheNoMoreMemoryThanOneEndpoint) {
  constexpr std::uint32_t kSlotCount = 4096;
  const std::string request = make_payload(1000);
  start_pool();
  for (const std::size_t client_index : {0, 2, 4, 6}) {
    std::vector<Session> sessions;
    for (int count = 0; count < 3; ++count) {
      sessions.push_back(get_client(client_index).open_session(*server, {.slot_count = kSlotCount}));
      for (std::uint32_t index = 0; index < kSlotCount; ++index)
        sessions.back().call(kDefer, as_bytes(request), {.timeout = 20s}, [](const CallResult&) {});
    }
    wait_until([&] { return deferred_calls.size() == sessions.size() * kSlotCount; });
    for (ServerCall& call : deferred_calls) call.respond(ByteView());
    deferred_calls.clear();
    simulation.run_for(100ms);
  }
  const std::size_t heap_bytes = mallinfo2().uordblks;
  server->crash();
  EXPECT_LT(heap_bytes - mallinfo2().uordblks, std::size_t{24} << 20);
}

TEST_F(SimulatedPoolTest, StuckThreadIsReportedUntilItReturns) {
  start_pool();
  block_first_thread("2000");
  simulation.run_for(400ms);
  EXPECT_EQ(get_thread_statistics(0).stuck_threads, 0U);
  simulation.run_for(200ms);
  EXPECT_EQ(get_thread_statistics(0).stuck_threads, 1U);
  EXPECT_THAT(log_text, HasSubstr("server thread 0 is stuck"));
  simulation.run_for(1500ms);
  EXPECT_TRUE(wait_for_completion(submit_from(0, kEcho)).is_ok());
  EXPECT_EQ(get_thread_statistics(0).stuck_threads, 0U);
  EXPECT_THAT(log_text, HasSubstr("server thread 0 is no longer stuck"));
}

TEST_F(SimulatedPoolTest, PauseOfTheProcessIsNoStuckThread) {
  start_pool();
  block_first_thread("1");
  server->advance_clock(10s);
  for (std::size_t index = 0; index < kClientCount; ++index) wait_for_completion(submit_from(index, kEcho));
  EXPECT_EQ(log_text, "");
}

TEST_F(SimulatedPoolTest, NewClientsAvoidTheSocketOfAStuckThread) {
  start_pool();
  block_first_thread("10000");
  std::vector<Session> new_sessions;
  for (std::size_t count = 0; count < 2 * kClientCount; ++count) {
    session = new_sessions.emplace_back(add_client().open_session(*server));
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 200ms}), HasResponse("a"));
  }
}

TEST_F(SimulatedPoolTest, ExpiredTransferOfABlockedSocketCausesNoRefusalOnAnother) {
  start_pool({}, {.ingress_bits_per_second = 100'000'000});
  wait_for_completion(submit_from(0, kGetThreadIndex));
  submit_call(kGetThreadIndex, make_payload(4'000'000), {.timeout = 20ms});
  simulation.run_for(2ms);
  block_first_thread("10000");
  simulation.run_for(100ms);
  wait_for_completion(submit_from(1, kGetThreadIndex));
  // Each call needs over half of its timeout, so its connection is subject to the server's backlog.
  for (int index = 0; index < 20; ++index)
    ASSERT_THAT(run_call(kGetThreadIndex, make_payload(1'000'000), {.timeout = 140ms}), HasResponse("1"))
        << index;
}

TEST_F(SimulatedPoolTest, DrainReachesASocketThatAnotherThreadRuns) {
  start_pool();
  block_first_thread("50");
  for (std::size_t index = 0; index < kThreadCount; ++index) server->get_endpoint(index).start_drain();
  EXPECT_EQ(wait_for_completion(submit_from(2, kEcho)).execution, Execution::kNotExecuted);
  wait_until([&] { return server->get_endpoint(0).is_drained() && server->get_endpoint(1).is_drained(); });
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(SimulatedPoolTest, BlockedHandlerRefusesNoCallAtMaxConnections) {
  start_pool({.max_connections = kClientCount / kThreadCount});
  block_first_thread("1000");
  simulation.run_for(600ms);
  EXPECT_THAT(wait_for_completion(submit_from(0, kEcho, "a")), HasResponse("a"));
}

TEST_F(SimulatedPoolTest, ClientOfAFullServerKeepsItsBlockedConnection) {
  start_pool({.max_connections = kClientCount / kThreadCount});
  block_first_thread("3000");
  for (int count = 0; count < 300; ++count) submit_from(0, kEcho, "a");
  EXPECT_THAT(wait_for_completion(calls.back()), HasResponse("a"));
  EXPECT_EQ(get_client(0).get_endpoint().get_statistics().connections_lost, 0U);
}

TEST_F(SimulatedPoolTest, PauseAfterABlockedHandlerResetsNoCall) {
  start_pool();
  session = get_client(0).open_session(*server, {.slot_count = 4});
  const TrackedCall& call = start_deferred_call("", {.timeout = 20s});
  submit_call(kBlock, "800");
  simulation.run_for(3s);
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  server->pause();
  for (int count = 0; count < 8; ++count) submit_call(kEcho, "a", {.timeout = 20s});
  simulation.run_for(2500ms);
  server->resume();
  deferred_calls.back().respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(SimulatedPoolTest, SlowHandlerAfterAPauseResetsNoCall) {
  start_pool();
  session = get_client(0).open_session(*server, {.slot_count = 4});
  server->pause();
  const TrackedCall& slow_call = submit_call(kBlock, "300", {.timeout = 20s});
  for (int count = 0; count < 8; ++count) submit_call(kEcho, "a", {.timeout = 20s});
  simulation.run_for(2s);
  server->resume();
  EXPECT_THAT(wait_for_completion(slow_call), HasResponse(""));
}

TEST_F(SimulatedPoolTest, OtherClientDoesNotTakeTheEntryOfABlockedConnection) {
  start_pool({.max_connections = kClientCount / kThreadCount});
  const Session other_session = add_client().open_session(*server);
  block_first_thread("1000");
  simulation.run_for(600ms);
  const TrackedCall& call = submit_from(0, kEcho, "a");
  simulation.run_for(390ms);
  session = other_session;
  for (int count = 0; count < 5'000; ++count) {
    submit_call(kEcho, "b");
    simulation.run_for(10us);
  }
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

using StuckThreadLossTest = SimulationTest;

// Under heavy loss, a route probe can be answered while no probe of the connection is.
TEST_F(StuckThreadLossTest, HeavyLossDoesNotCountAsAStuckThread) {
  start_nodes({}, {}, {.slot_count = 4});
  connect_session();
  drop_datagrams(DatagramType::kClientData);
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 20s});
  for (int count = 0; count < 8; ++count) submit_call(kEcho, "a", {.timeout = 20s});
  simulation.run_for(2s);
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
