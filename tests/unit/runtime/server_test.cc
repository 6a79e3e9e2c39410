#include <sched.h>

#include <deque>
#include <filesystem>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using ServerTest = LoopbackTest;

TEST_F(ServerTest, RejectsInvalidSetUpByName) {
  const Handler handler = [](ServerCall) {};
  EXPECT_THAT([&] { Server({.credentials = key}); }, ThrowsError("listen is empty"));
  EXPECT_THAT([&] { create_server({.thread_count = 257}); },
              ThrowsError("thread_count is 257, but must be from 1 to 256"));
  EXPECT_THAT([&] { create_server({.worker_thread_count = 0}); }, ThrowsError("worker_thread_count is 0"));
  create_server();
  const std::string address = server->get_local_address().to_string();
  EXPECT_THAT(
      [&] { Server({.listen = address, .credentials = key, .service_name = ServiceName::make_unnamed()}); },
      ThrowsError(address));
  EXPECT_THAT([&] { server->register_method(kEcho, handler); }, ThrowsError("already registered"));
  EXPECT_THAT([&] { server->register_method(0xFF10, handler); }, ThrowsError("65296 is reserved"));
  EXPECT_THAT([&] { server->register_method(kCustom, {}, Dispatch::kWorkerPool); }, ThrowsError("is empty"));
  server->start();
  EXPECT_THAT([&] { server->register_method(kCustom, handler); }, ThrowsError("after Server::start"));
  EXPECT_THAT([&] { server->start(); }, ThrowsError("after start"));
  EXPECT_THAT([&] { server->post_task(1, [](Endpoint&) {}); }, ThrowsError("thread_index is 1"));
}

TEST_F(ServerTest, SpreadsClientsOverThreadsAndSumsTheirStatistics) {
  create_server({.thread_count = 3});
  server->start();
  std::deque<Client> clients;
  std::vector<Session> sessions;  // A client closes a connection that has no session.
  for (int index = 0; index < 12; ++index) {
    session = clients.emplace_back(ClientOptions{.credentials = key})
                  .open_session(server->get_local_address(), kUnnamedSession);
    ASSERT_THAT(call_text(kEcho, "spread"), HasResponse("spread"));
    sessions.push_back(session);
  }
  std::size_t used_thread_count = 0;
  server->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
    EXPECT_EQ(Endpoint::get_current(), &endpoint);
    if (endpoint.get_statistics().handlers_run != 0) ++used_thread_count;
  });
  // A retransmitted handshake advances the round-robin assignment too.
  EXPECT_GE(used_thread_count, 2);
  EXPECT_GE(server->list_connections().size(), 12);
  server->stop();
  EXPECT_EQ(server->get_statistics().handlers_run, 12U);
  EXPECT_TRUE(server->list_connections().empty());
  EXPECT_FALSE(server->post_task(0, [](Endpoint&) {}));
}

TEST_F(ServerTest, PinsThreadsAndPropagatesTaskExceptions) {
  const int cpu = sched_getcpu();
  create_server({.thread_count = 2, .cpus = {cpu}});
  server->start();
  server->run_on_endpoints([&](Endpoint&, std::size_t) {
    cpu_set_t cpu_set;
    ASSERT_EQ(sched_getaffinity(0, sizeof(cpu_set), &cpu_set), 0);
    EXPECT_EQ(CPU_COUNT(&cpu_set), 1);
    EXPECT_EQ(sched_getcpu(), cpu);
  });
  EXPECT_THROW(server->set_credentials(Credentials::make_insecure()), Error);
}

TEST_F(ServerTest, HandlerMakesNestedCallThroughItsEndpoint) {
  create_server({.thread_count = 2});
  server->register_method(kCustom, [this](ServerCall call) {
    EXPECT_THAT(call_text(kEcho, ""), IsRefusal(Status::kWouldDeadlock));
    EXPECT_THAT([&] { server->stop(); }, ThrowsError("its own threads"));
    const Buffer request = call.share_request();
    const CallOptions options{.timeout = kTestTimeout, .deadline = call.get_deadline()};
    Endpoint::get_current()
        ->open_session(server->get_local_address(), kUnnamedSession)
        .call(kEcho, request, options,
              [call = std::move(call)](CallResult result) mutable { call.respond(result.response()); });
  });
  start_and_connect();
  EXPECT_THAT(call_text(kCustom, "nested"), HasResponse("nested"));
}

TEST_F(ServerTest, RepliesFromOtherThreadsRaceWithDestructionAndReset) {
  for (int round = 0; round < 10; ++round) {
    create_server({.listen = get_restartable_address(), .thread_count = 2});
    start_and_connect();
    for (int index = 0; index < 32; ++index) submit_text(kDefer, "old");
    std::vector<ServerCall> calls = deferred_calls.take_values(32);
    ServerCall last_call = std::move(calls.back());
    calls.pop_back();
    std::jthread responder([&calls] {
      for (ServerCall& call : calls) {
        call.respond(call.request());
        std::this_thread::sleep_for(20us);
      }
    });
    create_server({.listen = server->get_local_address().to_string(), .thread_count = 2});
    server->start();
    responder.join();
    EXPECT_TRUE(last_call.is_cancelled());
    last_call.respond(last_call.request());
    EXPECT_THAT(results.take_values(32),
                Each(::testing::AnyOf(HasResponse("old"),
                                      ::testing::Field(&CallResult::execution, Execution::kUnknown))));
    EXPECT_EQ(deferred_calls.get_count(), 0);
  }
}

TEST_F(ServerTest, ClientsOfEveryThreadRecoverFromRestartWithOtherPorts) {
  create_server({.listen = get_restartable_address(), .thread_count = 4});
  server->start();
  std::deque<Client> clients;
  std::vector<Session> sessions(4);
  for (Session& client_session : sessions) {
    client_session = clients.emplace_back(ClientOptions{.credentials = key})
                         .open_session(server->get_local_address(), kUnnamedSession);
    client_session.call(kDefer, ByteView{}, kCallOptions, results.make_callback());
  }
  const std::vector<ServerCall> old_calls = deferred_calls.take_values(4);
  create_server({.listen = server->get_local_address().to_string(), .thread_count = 2});
  server->start();
  EXPECT_THAT(results.take_values(4), Each(HasOutcome(Status::kServerRestarted, Execution::kUnknown)));
  for (const Session& client_session : sessions) {
    EXPECT_THAT(client_session.call_blocking(kEcho, as_bytes("new"), kCallOptions), HasResponse("new"));
  }
  EXPECT_EQ(deferred_calls.get_count(), 0);
}

class WorkerPoolTest : public LoopbackTest {
 protected:
  void start_with_handler(const Handler& handler, const ServerOptions& options = {.worker_thread_count = 1}) {
    create_server(options);
    server->register_method(kCustom, handler, Dispatch::kWorkerPool);
    start_and_connect();
  }

  /// Occupies the only worker with one call.
  void block_worker() {
    start_with_handler(
        [this](ServerCall call) {
          EXPECT_EQ(as_text(call.request()), "running");
          blocker.block_thread();
          call.respond(call.request());
        },
        {.worker_thread_count = 1, .max_queued_worker_calls = 2});
    submit_text(kCustom, "running");
    blocker.wait_until_blocked();
  }

  void wait_for_deferred_calls(std::uint64_t count) {
    ASSERT_TRUE(wait_until([&] { return server->get_statistics().deferred_calls == count; }));
  }
};

TEST_F(WorkerPoolTest, StartsNoWorkerUnlessAMethodUsesThePool) {
  create_server({.worker_thread_count = 64});
  server->start();
  EXPECT_LT(std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}), 64);
}

TEST_F(WorkerPoolTest, RunsHandlersConcurrently) {
  std::atomic<int> running_count{0};
  start_with_handler(
      [&](ServerCall call) {
        ++running_count;
        EXPECT_TRUE(wait_until([&] { return running_count == 4; }));
        call.forward_result(call_text(kEcho, "blocking nested call"));
      },
      {.worker_thread_count = 4});
  for (int index = 0; index < 4; ++index) submit_text(kCustom, "");
  EXPECT_THAT(results.take_values(4), Each(HasResponse("blocking nested call")));
}

TEST_F(WorkerPoolTest, ForwardsEveryKindOfAnswer) {
  start_with_handler([this](ServerCall call) {
    const std::string_view request = as_text(call.request());
    if (request == "throw") throw std::runtime_error("account is locked");
    if (request == "fail")
      call.fail("failed");
    else if (request == "refuse")
      call.refuse("refused");
    else if (request == "defer")
      deferred_calls.add_value(std::move(call));
    else if (request != "drop")
      call.respond(call.share_request());
  });
  const auto is_aborted = HasOutcome(Status::kHandlerAborted, Execution::kUnknown);
  EXPECT_THAT(call_text(kCustom, "throw"), AllOf(is_aborted, HasErrorText("account is locked")));
  EXPECT_THAT(call_text(kCustom, "fail"),
              AllOf(HasOutcome(Status::kHandlerError, Execution::kExecuted), HasErrorText("failed")));
  EXPECT_THAT(call_text(kCustom, "drop"), AllOf(is_aborted, HasErrorText("dropped")));
  EXPECT_THAT(call_text(kCustom, "refuse"), AllOf(IsRefusal(Status::kUnavailable), HasErrorText("refused")));
  for (const std::size_t size : {0, 100, 1000, 100'000}) {
    EXPECT_THAT(call_text(kCustom, std::string(size, 'x')), HasResponse(std::string(size, 'x')));
  }
  submit_text(kCustom, "defer");
  ServerCall call = deferred_calls.take_value();
  EXPECT_EQ(call.get_method(), kCustom);
  call.respond(call.request());
  EXPECT_THAT(results.take_value(), HasResponse("defer"));
}

TEST_F(WorkerPoolTest, FullQueueRefusesByNameWhileInlineMethodsAnswer) {
  block_worker();
  submit_text(kCustom, "running");
  submit_text(kCustom, "running");
  wait_for_deferred_calls(3);
  EXPECT_THAT(call_text(kCustom, "excess"),
              AllOf(IsRefusal(Status::kServerOverloaded), HasErrorText("max_queued_worker_calls is 2")));
  EXPECT_THAT(call_text(kEcho, "inline"), HasResponse("inline"));
  blocker.release_thread();
  EXPECT_THAT(results.take_values(3), Each(HasResponse("running")));
}

TEST_F(WorkerPoolTest, CancelledAndExpiredCallsAreNotExecuted) {
  block_worker();
  const CallId id = submit_text(kCustom, "cancelled",
                                {.timeout = kTestTimeout, .on_resolution = resolutions.make_callback()});
  wait_for_deferred_calls(2);
  session.cancel(id);
  EXPECT_EQ(results.take_value().execution, Execution::kUnknown);
  // On a loaded machine, the refusal can arrive after the deadline.
  submit_text(kCustom, "expired", {.timeout = 1s, .on_resolution = resolutions.make_callback()});
  const CallResult expired = results.take_value();
  EXPECT_EQ((expired.execution == Execution::kUnknown ? resolutions.take_value() : expired).execution,
            Execution::kNotExecuted);
  ASSERT_TRUE(call_text(kEcho, "follows the cancellation").is_ok());
  blocker.release_thread();
  EXPECT_EQ(resolutions.take_value().execution, Execution::kNotExecuted);
  EXPECT_THAT(results.take_value(), HasResponse("running"));
}

TEST_F(WorkerPoolTest, StopRefusesQueuedCallsAndFinishesRunningOnes) {
  block_worker();
  submit_text(kCustom, "queued");
  wait_for_deferred_calls(2);
  const std::jthread stopper([this] { server->stop(); });
  EXPECT_THAT(results.take_value(), IsRefusal(Status::kServerDraining));
  blocker.release_thread();
  EXPECT_THAT(results.take_value(), HasResponse("running"));
}

TEST_F(WorkerPoolTest, FinalStatisticsCountTheRepliesOfTheShutdown) {
  create_server({.thread_count = 1});
  start_and_connect();
  submit_text(kDefer, "");
  ServerCall call = deferred_calls.take_value();
  // The destructor of the server's endpoint completes this call.
  server->run_on_endpoints([&](Endpoint& endpoint, std::size_t /*index*/) {
    endpoint.open_session(server->get_local_address(), kUnnamedSession)
        .call(kDefer, ByteView{}, kCallOptions,
              [&call](const CallResult&) { call.respond(as_bytes("last")); });
  });
  const ServerCall nested_call = deferred_calls.take_value();
  server->stop();
  EXPECT_THAT(results.take_value(), HasResponse("last"));
  EXPECT_EQ(server->get_statistics().server_methods.find_row(kDefer)->get_call_count(Status::kOk), 1U);
}

}  // namespace
}  // namespace crpc::test
