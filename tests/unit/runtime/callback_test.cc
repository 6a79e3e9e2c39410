#include <deque>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using CallbackTest = LoopbackTest;

constexpr Method<std::int64_t, std::int64_t> kEchoNumber{kEcho};

/// Accepts any arguments.
template <class Result>
struct Returning {
  Result operator()(auto&&...) const { throw Error("only for unevaluated operands"); }
};

/// Counts the parameters and options of the API that accept `Function`.
template <class Function>
constexpr int kAcceptingParameterCount = requires(Function function) {
  CallOptions{.on_resolution = function};
}
+ requires(Function function) {
  ServerOptions{.interceptor = function};
}
+ requires(Function function) {
  ClientOptions{.log = function};
}
+ requires(Function function, Session session) {
  session.call(kEcho, ByteView(), kCallOptions, function);
}
+ requires(Function function, Session session) {
  kEchoNumber.call(session, 1, kCallOptions, function);
}
+ requires(Function function, Session session) {
  session.notify_on_capacity(1, function);
}
+ requires(Function function, Resolution resolution) {
  resolution.notify_on_result(function);
}
+ requires(Function function, ServerCall call) {
  call.add_reply_observer(function);
}
+ requires(Function function, ServerCall call) {
  call.respond_in_place(1, function);
}
+ requires(Function function, Endpoint endpoint) {
  endpoint.set_prefetch_callback(function);
}
+ requires(Function function, Endpoint endpoint) {
  endpoint.post_task(function);
}
+ requires(Function function, Endpoint endpoint) {
  endpoint.schedule_task(1s, function);
}
+ requires(Function function, Server server) {
  server.post_task(0, function);
}
+ requires(Function function, Server server) {
  server.run_on_endpoints(function);
}
+ requires(Function function, Client client) {
  client.run_on_endpoints(function);
}
+ requires(Function function, IdleWaiter waiter) {
  waiter.wait_for_work({}, {}, function);
};

static_assert(kAcceptingParameterCount<Returning<void>> == 16);
static_assert(kAcceptingParameterCount<Returning<Task<>>> == 0);
// A discarded awaitable never submits its call.
static_assert(kAcceptingParameterCount<Returning<CallAwaitable>> == 0);
// An interceptor that returns false would admit the caller.
static_assert(!std::is_convertible_v<Returning<bool>, Interceptor>);

template <class Options>
constexpr bool kAcceptsEmptyBraces = requires {
  Options{.allowed_identities = {}};
};
static_assert(!kAcceptsEmptyBraces<MethodOptions>);

TEST_F(CallbackTest, MutableInterceptorHasOneStateForAllMethodsAndThreads) {
  create_server({.thread_count = 4, .interceptor = [is_token_used = false](ServerCall& call) mutable {
                   if (std::exchange(is_token_used, true))
                     call.refuse("the token was used", Status::kPermissionDenied);
                 }});
  start_and_connect();
  EXPECT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(call_text(kPingMethod, ""), IsRefusal(Status::kPermissionDenied));
  std::deque<Client> clients;
  for (int index = 0; index < 8; ++index) {
    session = clients.emplace_back(ClientOptions{.credentials = key})
                  .open_session(server->get_local_address(), kUnnamedSession);
    EXPECT_THAT(call_text(kEcho, "a"), IsRefusal(Status::kPermissionDenied));
  }
}

TEST_F(CallbackTest, TypeErasedInterceptorHasOneStateForAllMethodsAndThreads) {
  const std::function<void(ServerCall&)> interceptor = [call_count = 0](ServerCall& call) mutable {
    call.respond(as_bytes(std::to_string(++call_count)));
  };
  create_server({.thread_count = 4, .interceptor = interceptor});
  start_and_connect();
  EXPECT_THAT(call_text(kEcho, ""), HasResponse("1"));
  EXPECT_THAT(call_text(kDefer, ""), HasResponse("2"));
  std::deque<Client> clients;
  for (int call_count = 3; call_count <= 10; ++call_count) {
    session = clients.emplace_back(ClientOptions{.credentials = key})
                  .open_session(server->get_local_address(), kUnnamedSession);
    EXPECT_THAT(call_text(kEcho, ""), HasResponse(std::to_string(call_count)));
  }
}

TEST_F(CallbackTest, MutableLogCallbackHasOneStateForAllThreads) {
  Collector<int> line_numbers;
  create_server({.thread_count = 2, .log = [&, line_count = 0](LogLevel level, std::string_view) mutable {
                   if (level == LogLevel::kError) line_numbers.add_value(++line_count);
                 }});
  server->start();
  for (const std::size_t thread_index : {0, 1})
    server->post_task(thread_index, [](Endpoint&) { throw Error("failure"); });
  EXPECT_THAT(line_numbers.take_values(2), ElementsAre(1, 2));
  server->stop();
}

TEST_F(CallbackTest, TasksMayBeMoveOnly) {
  Collector<int> values;
  // The type claims to be copyable, but a copy does not compile.
  const auto make_task = [&](int value) {
    std::vector<std::unique_ptr<int>> pointers;
    pointers.push_back(std::make_unique<int>(value));
    return
        [&values, pointers = std::move(pointers)](auto&&...) mutable { values.add_value(*pointers.at(0)); };
  };
  create_server();
  server->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
    endpoint.post_task(make_task(1));
    endpoint.schedule_task(1ms, make_task(2));
  });
  start_and_connect();
  session.notify_on_capacity(1, make_task(3));
  submit_text(kDefer, "a");
  ServerCall call = deferred_calls.take_value();
  call.add_reply_observer(make_task(4));
  server->post_task(0, [call = std::move(call)](Endpoint&) mutable { call.respond(call.request()); });
  EXPECT_THAT(results.take_value(), HasResponse("a"));
  EXPECT_THAT(values.take_values(4), ::testing::UnorderedElementsAre(1, 2, 3, 4));
}

TEST_F(CallbackTest, EmptyCallableIsRejectedBeforeItHasAnEffect) {
  create_server();
  const auto throws_error = ThrowsError("is empty");
  EXPECT_THAT([&] { server->register_method(kCustom, std::function<void(ServerCall)>()); }, throws_error);
  EXPECT_THAT([&] { server->register_method(kCustom, static_cast<Task<> (*)(ServerCall)>(nullptr)); },
              throws_error);
  EXPECT_THAT([&] { kEchoNumber.register_handler(*server, std::function<std::int64_t(std::int64_t)>()); },
              ThrowsError("method 1 is empty"));
  start_and_connect();
  EXPECT_THAT([&] { session.call(kEcho, ByteView(), kCallOptions, std::function<void(CallResult)>()); },
              throws_error);
  EXPECT_THAT(
      [&] { session.call(kEcho, ByteView(), kCallOptions, static_cast<void (*)(CallResult)>(nullptr)); },
      throws_error);
  EXPECT_THAT(
      [&] { kEchoNumber.call(session, 1, kCallOptions, std::function<void(TypedResult<std::int64_t>)>()); },
      throws_error);
  EXPECT_THAT([&] { session.notify_on_capacity(1, std::function<void()>()); }, throws_error);
  EXPECT_THAT([&] { server->post_task(0, std::function<void(Endpoint&)>()); }, throws_error);
  EXPECT_THAT(call_text(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(echo_count, 1);
}

TEST_F(CallbackTest, EmptyCallbackConvertsToAnEmptyFunction) {
  ClientOptions options;
  const std::function<void(LogLevel, std::string_view)> previous_log = options.log;
  EXPECT_FALSE(previous_log);
}

}  // namespace
}  // namespace crpc::test
