#include <cerrno>

#include "unit/runtime/loopback_fixture.h"

namespace {
std::atomic<bool> is_at_descriptor_limit = false;
std::atomic<int> failed_eventfd_count = 0;
}  // namespace

// The linker's --wrap option routes eventfd through these symbols.
int open_real_eventfd(unsigned value, int flags) asm("__real_eventfd");
int open_limited_eventfd(unsigned value, int flags) asm("__wrap_eventfd");
[[gnu::used]] int open_limited_eventfd(unsigned value, int flags) {
  if (!is_at_descriptor_limit) return open_real_eventfd(value, flags);
  ++failed_eventfd_count;
  errno = EMFILE;
  return -1;
}

namespace crpc::test {
namespace {

using MisuseTest = LoopbackTest;

template <class Result>
constexpr bool kHasResponse = requires {
  std::declval<Result>().response();
};
static_assert(kHasResponse<CallResult&> && !kHasResponse<CallResult> && !kHasResponse<const CallResult>);

template <class Service, class Function>
constexpr bool kAcceptsHandler = requires(Service& service, Function function) {
  service.register_method(kCustom, function);
};

auto make_mutable_handler() {
  return [balance = 100](ServerCall call) mutable { call.respond(as_bytes(std::to_string(--balance))); };
}
static_assert(kAcceptsHandler<Endpoint, decltype(make_mutable_handler())> &&
              !kAcceptsHandler<Server, decltype(make_mutable_handler())>);

/// A coroutine type that the library cannot start.
struct ForeignTask {
  struct promise_type;
};
static_assert(kAcceptsHandler<Server, Task<> (*)(ServerCall)> &&
              !kAcceptsHandler<Server, ForeignTask (*)(ServerCall)>);
static_assert(std::is_constructible_v<CallCallback, void (*)(CallResult)> &&
              !std::is_constructible_v<CallCallback, Task<> (*)(CallResult)>);

TEST_F(MisuseTest, ServerRejectsAMutableHandlerWhoseTypeIsErased) {
  create_server();
  EXPECT_THAT([&] { server->register_method(kCustom, Handler(make_mutable_handler())); },
              ThrowsError("method 3 is mutable"));
}

TEST_F(MisuseTest, DefaultClusterKeyIsRejected) {
  EXPECT_THAT([] { return Credentials(ClusterKey()); }, ThrowsError("all zeros"));
}

TEST_F(MisuseTest, EmptySessionThrows) {
  const auto throws_error = ThrowsError("Session is empty");
  EXPECT_THAT([&] { call_text(kEcho, ""); }, throws_error);
  EXPECT_THAT([&] { submit_text(kEcho, ""); }, throws_error);
  EXPECT_THAT([&] { static_cast<void>(session.call(kEcho, ByteView{})); }, throws_error);
  EXPECT_THAT([&] { session.cancel(1); }, throws_error);
  EXPECT_THAT([&] { session.notify_on_capacity(1, [] {}); }, throws_error);
  EXPECT_THAT([&] { session.close(); }, throws_error);
}

TEST_F(MisuseTest, SessionOfARunningEndpointThrowsOnOtherThreadsAndCanBeReleasedThere) {
  create_server();
  Session endpoint_session;
  Endpoint* server_endpoint = nullptr;
  server->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
    server_endpoint = &endpoint;
    endpoint_session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  });
  server->register_method(
      kCustom,
      [&](ServerCall) { endpoint_session.call(kEcho, ByteView{}, kCallOptions, results.make_callback()); },
      Dispatch::kWorkerPool);
  start_and_connect();
  const std::string message = "another thread runs that endpoint";
  EXPECT_THAT(call_text(kCustom, ""), HasErrorText(message));
  EXPECT_THAT([&] { return endpoint_session.call_blocking(kEcho, ByteView{}); }, ThrowsError(message));
  EXPECT_THAT([&] { endpoint_session.close(); }, ThrowsError(message));
  EXPECT_THAT([&] { server_endpoint->poll(); }, ThrowsError(message));
  EXPECT_THAT([&] { server_endpoint->schedule_task(0s, [] {}); }, ThrowsError(message));
  EXPECT_EQ(echo_count, 0);

  endpoint_session = {};
  EXPECT_TRUE(wait_until([&] { return server->get_statistics().client_sessions == 0; }));
}

// The sanitizers report an access to the destroyed endpoint.
TEST_F(MisuseTest, SessionsMayBeReleasedWhileTheirServerStops) {
  for (int round = 0; round < 100; ++round) {
    create_server();
    std::vector<Session> sessions(2000);
    server->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
      for (Session& element : sessions)
        element = endpoint.open_session(server->get_local_address(), kUnnamedSession);
    });
    ASSERT_EQ(server->get_statistics().client_sessions, sessions.size());
    server->start();
    const std::jthread releasing_thread([&] { sessions.clear(); });
    server.reset();
  }
}

// The sanitizers report an access that follows the destruction.
TEST_F(MisuseTest, OwnerMayDestroyAnEndpointBeforeStopOrPostTaskReturns) {
  int task_count = 0;
  for (int round = 0; round < 200; ++round) {
    auto endpoint = std::make_unique<Endpoint>(
        EndpointOptions{.credentials = key, .tuning = {.busy_poll = round % 4 < 2}});
    const std::jthread producer([&task_count, round, pointer = endpoint.get()] {
      if (round % 2 == 0) return pointer->stop();
      pointer->post_task([&task_count, pointer] {
        ++task_count;
        pointer->stop();
      });
    });
    endpoint->run();
    endpoint.reset();
  }
  EXPECT_EQ(task_count, 100);
}

TEST_F(MisuseTest, RequestViewFromBeforeAMoveIsReportedByAddressSanitizer) {
  if (!CRPC_HAS_ADDRESS_SANITIZER) GTEST_SKIP() << "this build has no AddressSanitizer";
  Endpoint endpoint(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  ByteView stale_request;
  ServerCall deferred_call;
  endpoint.register_method(kDefer, [&](ServerCall call) {
    stale_request = call.request();
    deferred_call = std::move(call);
  });
  endpoint.open_session(endpoint.get_local_address(), kUnnamedSession)
      .call(kDefer, as_bytes("request"), kCallOptions, [](CallResult) {});
  while (!deferred_call) endpoint.run_once();
  EXPECT_EQ(as_text(deferred_call.request()), "request");
  EXPECT_DEATH(Buffer::copy_from(stale_request), "heap-use-after-free");
}

/// Makes eventfd fail as at the descriptor limit. RLIMIT_NOFILE would also break the vptr check of
/// UndefinedBehaviorSanitizer, which opens a pipe.
struct DescriptorLimit {
  DescriptorLimit() {
    failed_eventfd_count = 0;
    is_at_descriptor_limit = true;
  }
  ~DescriptorLimit() { is_at_descriptor_limit = false; }
};

using ResourceLimitTest = LoopbackTest;

TEST_F(ResourceLimitTest, ServerThatCannotOpenItsWakeDescriptorStillAnswers) {
  create_server();
  client.emplace(ClientOptions{.credentials = key});
  session = client->open_session(server->get_local_address(), kUnnamedSession);
  const DescriptorLimit limit;
  server->start();
  submit_text(kDefer, "");
  ServerCall call = deferred_calls.take_value();
  ASSERT_TRUE(wait_until([] { return failed_eventfd_count > 0; }));
  std::this_thread::sleep_for(5ms);
  EXPECT_EQ(server->list_connections().size(), 1);
  call.respond(as_bytes("answer"));
  EXPECT_THAT(results.take_value(), HasResponse("answer"));
}

TEST_F(ResourceLimitTest, SessionBeyondTheLimitFailsItsCallsUntilAnotherIsFreed) {
  start_and_connect();
  std::vector<Session> other_sessions;
  const auto open_all_sessions = [&](Endpoint& endpoint, std::size_t) {
    for (const Address address = server->get_local_address();;)
      other_sessions.push_back(endpoint.open_session(address, kUnnamedSession));
  };
  ASSERT_THAT([&] { client->run_on_endpoints(open_all_sessions); }, ThrowsError("maximum of"));
  session.cancel(std::numeric_limits<CallId>::max());  // Not 1, which the next call gets.
  EXPECT_THAT(call_text(kEcho, ""), AllOf(IsRefusal(Status::kResourceExhausted), HasErrorText("maximum of")));
  other_sessions.pop_back();
  ASSERT_TRUE(wait_until([&] { return client->get_statistics().client_sessions == other_sessions.size(); }));
  EXPECT_THAT(call_text(kEcho, "opened"), HasResponse("opened"));
  client.reset();
}

}  // namespace
}  // namespace crpc::test
