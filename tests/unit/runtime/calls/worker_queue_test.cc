#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// Two workers run kCustom, which blocks for as many milliseconds as its request has bytes.
class WorkerQueueTest : public SimulationTest {
 protected:
  void SetUp() override {
    const auto start_service = [this](Server& service, Client& service_client) {
      const auto clock =
          std::make_shared<Session>(service_client.open_session("10.9.9.9:1", kUnnamedSession));
      const auto handle_call = [this, clock = clock.get()](ServerCall call) {
        ++execution_count;
        sync_wait(when_all(sleep_for(*clock, 1ms * call.request().size())));
        call.respond(ByteView());
      };
      service.register_method(kCustom, handle_call, Dispatch::kWorkerPool);
      return std::shared_ptr<void>(clock);
    };
    server = &simulation.add_service(start_service,
                                     {.credentials = key,
                                      .worker_thread_count = 2,
                                      .max_queued_worker_calls = 1000,
                                      .service_name = "test"},
                                     {.credentials = key});
  }
  void TearDown() override {
    server->crash();
    SimulationTest::TearDown();
  }
  void use_new_client() { session = add_client().open_session(*server, {.slot_count = 1024}); }
};

TEST_F(WorkerQueueTest, BacklogOfOneConnectionDelaysAnotherByOneCall) {
  use_new_client();
  const Session backlogged_session = session;
  for (int count = 0; count < 900; ++count) submit_call(kCustom, std::string(30, 'a'), {.timeout = 30s});
  simulation.run_for(100ms);
  use_new_client();
  for (int count = 0; count < 50; ++count)
    ASSERT_THAT(run_call(kCustom, "a", {.timeout = 100ms}), HasResponse(""));
  for (const TrackedCall& call : calls) ASSERT_THAT(wait_for_completion(call), HasResponse(""));
}

// The calls of one poll share a batch until it has waited.
TEST_F(WorkerQueueTest, ConnectionWhoseCallArrivesWithABacklogGetsItsOwnTurn) {
  testing::Node& node = add_client();
  const std::array sessions{node.open_session(*server, {.slot_count = 64}),
                            node.open_session(*server, {.connection_index = 1})};
  for (const Session& new_session : sessions) {
    session = new_session;
    ASSERT_THAT(run_call(kCustom, "", {.timeout = 30s}), HasResponse(""));
  }
  server->consume_cpu_time(5ms, 0);
  session = sessions[0];
  for (int count = 0; count < 20; ++count) submit_call(kCustom, std::string(30, 'a'), {.timeout = 30s});
  simulation.run_for(100us);
  session = sessions[1];
  const TimePoint start_time = simulation.get_time();
  ASSERT_THAT(run_call(kCustom, "a", {.timeout = 30s}), HasResponse(""));
  EXPECT_LT(simulation.get_time() - start_time, 70ms);
  for (const TrackedCall& call : calls) ASSERT_THAT(wait_for_completion(call), HasResponse(""));
}

TEST_F(WorkerQueueTest, CallThatCannotFinishIsRefusedWhileAllWorkersAreBlocked) {
  use_new_client();
  for (int count = 0; count < 2; ++count) submit_call(kCustom, std::string(1000, 'a'), {.timeout = 30s});
  const TrackedCall& waiting_call = submit_call(kCustom, "", {.timeout = 30s});
  // The refused calls exceed max_queued_worker_calls in all.
  for (const Duration timeout : {100ms, 50ms, 200ms}) {
    const std::size_t first_index = calls.size();
    for (int count = 0; count < 500; ++count) submit_call(kCustom, "", {.timeout = timeout});
    for (std::size_t index = first_index; index < calls.size(); ++index)
      ASSERT_THAT(wait_for_completion(calls[index]), match_refusal(Status::kTimeout, "waited for a worker"));
  }
  EXPECT_THAT(wait_for_completion(waiting_call), HasResponse(""));
  EXPECT_EQ(execution_count, 3U);
}

TEST_F(WorkerQueueTest, FullQueueRefusesCallsOfTheLongestBacklog) {
  use_new_client();
  const Session backlogged_session = session;
  for (int count = 0; count < 1020; ++count) submit_call(kCustom, std::string(200, 'a'), {.timeout = 1h});
  simulation.run_for(50ms);
  use_new_client();
  for (int count = 0; count < 20; ++count) submit_call(kCustom, "a", {.timeout = 10s});
  for (std::size_t index = 1020; index < calls.size(); ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse(""));
  const auto is_refused = [](const TrackedCall& call) {
    return !call.completions.empty() && call.completions[0].status == Status::kServerOverloaded;
  };
  // Two calls run, and 1,000 wait.
  EXPECT_THAT(std::ranges::count_if(calls, is_refused),
              ::testing::AllOf(::testing::Ge(38), ::testing::Le(40)));
}

}  // namespace
}  // namespace crpc::test
