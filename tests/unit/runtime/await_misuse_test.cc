#include "unit/runtime/loopback_fixture.h"

namespace crpc {
namespace test {

/// An aggregate that owns memory.
struct NamedRequest {
  std::string name;
};

}  // namespace test

template <>
struct Codec<test::NamedRequest> {
  static std::size_t get_encoded_size(const test::NamedRequest& request) { return request.name.size(); }
  static void encode_message(const test::NamedRequest& request, std::span<std::byte> output) {
    Codec<std::string>::encode_message(request.name, output);
  }
};

namespace test {
namespace {

using AwaitMisuseTest = LoopbackTest;

constexpr Method<std::int64_t, std::int64_t> kEchoCents{kEcho};
constexpr Method<NamedRequest, std::string> kEchoName{kEcho};

/// Awaits `awaitable` without moving it.
template <class Awaitable>
Task<bool> await_reference(Awaitable& awaitable) {
  const auto result = co_await awaitable;
  co_return result.is_ok();
}

TEST_F(AwaitMisuseTest, SecondAwaitOfACallThrowsAndSendsNothing) {
  start_and_connect();
  auto call = session.call(kEcho, ByteView(), kCallOptions);
  auto typed_call = kEchoCents.call(session, -250, kCallOptions);
  EXPECT_TRUE(sync_wait(await_reference(call)));
  EXPECT_TRUE(sync_wait(await_reference(typed_call)));
  EXPECT_THAT([&] { return sync_wait(await_reference(call)); }, ThrowsError("only once"));
  EXPECT_THAT([&] { return sync_wait(await_reference(typed_call)); }, ThrowsError("only once"));
  EXPECT_THAT([&] { return sync_wait(when_all(std::move(call))); }, ThrowsError("only once"));
  EXPECT_EQ(echo_count, 2);
}

// NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
TEST_F(AwaitMisuseTest, MovedFromAwaitableThrows) {
  start_and_connect();
  const auto check_move = [](auto source) {
    auto destination = std::move(source);
    EXPECT_THAT([&] { return sync_wait(await_reference(source)); }, ThrowsError("moved from"));
    EXPECT_TRUE(sync_wait(await_reference(destination)));
  };
  check_move(session.call(kEcho, ByteView(), kCallOptions));
  check_move(kEchoCents.call(session, -250, kCallOptions));
  const CallOptions options{.timeout = kTestTimeout, .track_resolution = true};
  check_move(session.call_blocking(kEcho, ByteView(), options).get_resolution().operator co_await());
  EXPECT_EQ(echo_count, 3);
}

Task<> increment_count(int& count) {
  ++count;
  co_return;
}

TEST_F(AwaitMisuseTest, TaskThatWasAssignedToAnotherIsEmpty) {
  int replaced_count = 0;
  int assigned_count = 0;
  Task<> destination = increment_count(replaced_count);
  Task<> source = increment_count(assigned_count);
  destination = std::move(source);
  EXPECT_THAT([&] { spawn_task(std::move(source)); }, ThrowsError("moved from"));
  spawn_task(std::move(destination));
  EXPECT_EQ(replaced_count, 0);
  EXPECT_EQ(assigned_count, 1);
}
// NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)

Task<> await_stoppable_call(Session session, std::stop_token stop_token, Collector<CallResult>& results) {
  results.add_value(co_await session.call(kDefer, ByteView(), kCallOptions, stop_token));
}

TEST_F(AwaitMisuseTest, AnotherThreadMayStopTheCallOfAnEndpoint) {
  start_and_connect();
  for (const bool is_retrying : {false, true}) {
    std::stop_source stop_source;
    client->run_on_endpoints([&](Endpoint& endpoint, std::size_t) {
      const Session endpoint_session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
      spawn_task(
          await_stoppable_call(is_retrying ? make_retrying_session(endpoint_session) : endpoint_session,
                               stop_source.get_token(), results));
    });
    const ServerCall call = deferred_calls.take_value();
    stop_source.request_stop();
    EXPECT_THAT(results.take_value(), HasOutcome(Status::kCancelled, Execution::kUnknown));
  }
}

[[maybe_unused]] void ignore_resolution(const CallResult& /*result*/) {}

/// Counts the awaitable calls that compile although a temporary argument owns memory.
template <class SessionType>
constexpr int kOwningTemporaryCount = requires(SessionType session) {
  session.call(kEcho, ByteView(), {.on_resolution = ignore_resolution});
}
+ requires(SessionType session) {
  session.call(kEcho, Buffer(), {.timeout = 1s, .on_resolution = ignore_resolution}, std::stop_token());
}
+ requires(SessionType session) {
  session.call(kEcho, ByteView(), CallOptions{.on_resolution = ignore_resolution});
}
+ requires(SessionType session) {
  kEchoCents.call(session, 1, {.on_resolution = ignore_resolution});
}
+ requires(SessionType session) {
  kEchoCents.call(session, 1, CallOptions{.on_resolution = ignore_resolution});
}
+ requires(SessionType session) {
  kEchoName.call(session, {.name = "a"});
}
+ requires(SessionType session) {
  kEchoName.call(session, NamedRequest{"a"}, {.timeout = 1s});
};

#if defined(__clang__) || __GNUC__ >= 13
static_assert(kOwningTemporaryCount<Session> == 7);
#else
static_assert(kOwningTemporaryCount<Session> == 0);
#endif

Task<bool> await_with_safe_arguments(Session session, std::shared_ptr<int> capture) {
  const CallOptions options{.timeout = kTestTimeout, .on_resolution = [capture](const CallResult&) {}};
  const NamedRequest request{std::string(100, 'a')};
  const CallResult first = co_await session.call(kEcho, ByteView(), options);
  const auto second =
      co_await kEchoName.call(session, request, {.timeout = kTestTimeout, .track_resolution = true});
  const auto third = co_await kEchoCents.call(session, 7, {.timeout = kTestTimeout}, std::stop_token());
  co_return first.is_ok() && second.get_response() == request.name&& third.get_response() == 7;
}

// These options are arguments of functions whose result can be awaited in the same expression.
static_assert(std::is_trivially_copyable_v<SessionOptions> && std::is_trivially_copyable_v<RetryOptions> &&
              std::is_trivially_copyable_v<StreamOptions>);

Task<bool> await_calls_of_temporary_sessions(Client& client, Address address, std::string service_name) {
  const CallResult first =
      co_await client.open_session(address, kUnnamedSession).call(kEcho, ByteView(), kCallOptions);
  const CallResult second = co_await client.open_session(address, {.service_name = service_name})
                                .call(kEcho, ByteView(), kCallOptions);
  co_return first.is_ok() && second.is_ok();
}

TEST_F(AwaitMisuseTest, SessionCanBeOpenedInsideTheAwaitedExpression) {
  const std::string service_name(ServiceName::kMaxBytes, 'a');
  create_server({.service_name = service_name});
  start_and_connect();
  EXPECT_TRUE(
      sync_wait(await_calls_of_temporary_sessions(*client, server->get_local_address(), service_name)));
}

TEST_F(AwaitMisuseTest, VariablesAndBracedOptionsWithoutACallbackWork) {
  start_and_connect();
  const auto capture = std::make_shared<int>();
  EXPECT_TRUE(sync_wait(await_with_safe_arguments(session, capture)));
  client.reset();
  EXPECT_EQ(capture.use_count(), 1);
}

}  // namespace
}  // namespace test
}  // namespace crpc
