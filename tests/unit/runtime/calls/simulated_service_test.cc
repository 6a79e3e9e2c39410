#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class SimulatedServiceTest : public SimulationTest {
 protected:
  /// Starts a service whose workers forward kEcho and kDefer to `server` with blocking calls.
  void start_proxy(ServerOptions options = {}) {
    start_nodes();
    options.credentials = key;
    const auto start_service = [this](Server& service_server, Client& service_client) {
      proxy_server = &service_server;
      proxy_client = &service_client;
      const auto backend =
          std::make_shared<Session>(service_client.open_session(server->get_address(), kUnnamedSession));
      const auto forward_call = [this, backend = backend.get()](ServerCall call) {
        call.forward_result(
            backend->call_blocking(call.get_method(), call.request(), {.deadline = call.get_deadline()}));
        EXPECT_FALSE(application.expired());
        ++finished_handler_count;
      };
      for (const MethodId method : {kEcho, kDefer})
        service_server.register_method(method, forward_call, Dispatch::kWorkerPool);
      const auto await_sleep = [backend = backend.get()](ServerCall call) {
        sync_wait(when_all(sleep_for(*backend, 10s)));
        call.forward_result(make_retrying_session(*backend).call_blocking(kEcho, call.request()));
      };
      service_server.register_method(kCustom, await_sleep, Dispatch::kWorkerPool);
      service_server.start();
      application = backend;
      return std::shared_ptr<void>(backend);
    };
    ServerOptions named_options = options;
    named_options.service_name = "proxy";
    proxy = &simulation.add_service(start_service, named_options, {.credentials = key});
    session = client->open_session(*proxy);
  }

  void TearDown() override {
    if (proxy != nullptr) proxy->crash();
    SimulationTest::TearDown();
  }

  testing::Node* proxy = nullptr;
  Server* proxy_server = nullptr;
  Client* proxy_client = nullptr;
  std::weak_ptr<void> application;
  std::size_t finished_handler_count = 0;
};

TEST_F(SimulatedServiceTest, WorkersBlockIndependently) {
  start_proxy({.thread_count = 2});
  const TrackedCall& first_call = start_deferred_call();
  const TrackedCall& second_call = start_deferred_call();
  deferred_calls[0].respond(as_bytes("first"));
  EXPECT_THAT(wait_for_completion(first_call), HasResponse("first"));
  EXPECT_THAT(session.call_blocking(kEcho, as_bytes("third")), HasResponse("third"));
  EXPECT_THAT(second_call.completions, IsEmpty());
  EXPECT_EQ(proxy_server->get_statistics().handlers_run, 3U);
  EXPECT_EQ(proxy_client->get_statistics().calls_succeeded, 2U);
  EXPECT_EQ(proxy_client->list_connections().size(), 1U);
  EXPECT_TRUE(run_call(kConnectionsMethod, "").is_ok());
}

TEST_F(SimulatedServiceTest, SyncWaitAdvancesVirtualTime) {
  start_proxy();
  const TimePoint start_time = simulation.get_time();
  const auto [result] = sync_wait(when_all(session.call(kCustom, as_bytes("a"), {.timeout = 20s})));
  EXPECT_THAT(result, HasResponse("a"));
  EXPECT_EQ((simulation.get_time() - start_time) / 1s, 10);
}

TEST_F(SimulatedServiceTest, WorkerQueueRefusesExcessAndExpiredCalls) {
  start_proxy({.worker_thread_count = 1, .max_queued_worker_calls = 1});
  start_deferred_call();
  const TrackedCall& queued_call = submit_call(kEcho, "", {.timeout = 10ms});
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kServerOverloaded, "max_queued_worker_calls"));
  simulation.run_for(20ms);
  deferred_calls[0].respond(ByteView());
  EXPECT_THAT(wait_for_completion(queued_call), match_refusal(Status::kTimeout, "waited for a worker"));
  simulation.run_for(20ms);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SimulatedServiceTest, RestartEndsBlockedHandlersAndThenTheApplication) {
  start_proxy();
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  const std::weak_ptr<void> old_application = application;
  Client& old_client = *proxy_client;
  proxy->restart();
  EXPECT_EQ(finished_handler_count, 1U);
  EXPECT_TRUE(old_application.expired());
  EXPECT_THAT([&] { old_client.open_session(server->get_address(), kUnnamedSession); },
              match_error("has ended"));
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kServerRestarted, Execution::kUnknown, ""));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(SimulatedServiceTest, DrainWaitsForARunningHandler) {
  start_proxy();
  const TrackedCall& call = start_deferred_call();
  simulation.schedule_task(100ms, [&] { deferred_calls[0].respond(as_bytes("late")); });
  EXPECT_FALSE(proxy_server->drain(50ms));
  EXPECT_TRUE(proxy_server->drain(10s));
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("late")));
}

TEST_F(SimulatedServiceTest, StopWaitsForARunningHandler) {
  start_proxy();
  const TrackedCall& call = start_deferred_call();
  simulation.schedule_task(100ms, [&] { deferred_calls[0].respond(as_bytes("late")); });
  proxy_server->stop();
  EXPECT_FALSE(proxy->is_running());
  EXPECT_THAT(wait_for_completion(call), HasResponse("late"));
}

TEST(SimulatedService, SameSeedGivesTheSameRun) {
  const auto record_run = [](std::uint64_t seed) {
    std::vector<std::pair<int, TimePoint>> completions;
    testing::Simulation simulation({.seed = seed});
    simulation.set_default_link({.faults = {.loss = 0.2}});
    const testing::Node& node = simulation.add_service(
        [](Server& server, Client& client) {
          const auto forward_call =
              [session = client.open_session(server.get_local_address(), kUnnamedSession)](ServerCall call) {
                call.forward_result(session.call_blocking(kPingMethod, call.request()));
              };
          server.register_method(kEcho, forward_call, Dispatch::kWorkerPool);
          return nullptr;
        },
        {.service_name = ServiceName::make_unnamed()});
    const Session session = simulation.add_client().open_session(node);
    for (int index = 0; index < 50; ++index) {
      session.call(kEcho, ByteView(), {.timeout = 10s}, [&, index](const CallResult& result) {
        if (result.is_ok()) completions.emplace_back(index, simulation.get_time());
      });
    }
    EXPECT_TRUE(simulation.run_until([&] { return completions.size() == 50; }));
    return completions;
  };
  EXPECT_EQ(record_run(1), record_run(1));
  EXPECT_NE(record_run(1), record_run(2));
}

}  // namespace
}  // namespace crpc::test
