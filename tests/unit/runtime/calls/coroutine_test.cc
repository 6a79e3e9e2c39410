#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc {

/// Decodes without a copy, as a codec for FlatBuffers does.
template <>
struct Codec<ByteView> {
  static std::size_t get_encoded_size(ByteView message) { return message.size(); }
  static void encode_message(ByteView message, std::span<std::byte> output) {
    std::ranges::copy(message, output.begin());
  }
  static bool decode_message(ByteView input, ByteView& message) {
    message = input;
    return true;
  }
};

}  // namespace crpc

namespace crpc::test {
namespace {

class CoroutineTest : public SimulationTest {
 protected:
  CoroutineTest() { start_nodes(); }

  template <class Awaitable>
  auto await_result(Awaitable awaitable) {
    return std::get<0>(sync_wait(client->get_endpoint(), when_all(std::move(awaitable))));
  }
  std::int64_t get_elapsed_ms() const { return (simulation.get_time() - start_time) / 1ms; }

  const TimePoint start_time = simulation.get_time();
  std::stop_source stop_source;
};

Task<> throw_after_delay(Session session, Duration delay, const char* message) {
  co_await sleep_for(session, delay);
  throw Error(message);
}

Task<> record_sleep(Session session, Duration delay, std::vector<bool>& results) {
  const bool has_elapsed = co_await sleep_for(session, delay);
  results.push_back(has_elapsed);
}

TEST_F(CoroutineTest, WhenAllRunsItsArgumentsConcurrently) {
  const auto [first, result, second] = await_result(
      when_all(sleep_for(session, 30ms), session.call(kEcho, as_bytes("a")), sleep_for(session, 20ms)));
  EXPECT_TRUE(first && second);
  EXPECT_THAT(result, HasResponse("a"));
  EXPECT_EQ(get_elapsed_ms(), 30);
}

TEST_F(CoroutineTest, WhenAllKeepsTheOrderOfAVector) {
  constexpr Method<std::string, std::string> kTypedEcho{kEcho};
  std::vector<TypedAwaitable<std::string>> awaitables;
  // NOLINTNEXTLINE(performance-inefficient-vector-operation): growth moves the awaitables.
  for (std::size_t index = 0; index < 50; ++index)
    awaitables.push_back(kTypedEcho.call(session, make_payload(5000 - 100 * index)));
  const auto results = await_result(when_all(std::move(awaitables)));
  ASSERT_EQ(results.size(), 50U);
  for (std::size_t index = 0; index < 50; ++index)
    EXPECT_EQ(results[index].get_response(), make_payload(5000 - 100 * index));
  EXPECT_THAT(await_result(when_all(std::vector<Task<int>>())), IsEmpty());
}

TEST_F(CoroutineTest, AwaitableKeepsItsRequestWhenTheCallerReusesTheMemory) {
  for (const std::size_t size : {1, 100, 1000, 100'000}) {
    std::string request(size, 'a');
    std::vector<CallAwaitable> awaitables;
    awaitables.push_back(session.call(kEcho, as_bytes(request)));
    std::ranges::fill(request, 'b');
    awaitables.push_back(session.call(kEcho, as_bytes(request), {}, stop_source.get_token()));
    std::ranges::fill(request, 'c');
    EXPECT_THAT(await_result(when_all(std::move(awaitables))),
                ElementsAre(HasResponse(std::string(size, 'a')), HasResponse(std::string(size, 'b'))));
  }
}

TEST_F(CoroutineTest, WhenAllWaitsForAllBeforeItRethrows) {
  const auto await_all = [&] {
    await_result(when_all(throw_after_delay(session, 2ms, "first"), throw_after_delay(session, 1ms, "second"),
                          sleep_for(session, 9ms)));
  };
  EXPECT_THAT(await_all, match_error("first"));
  EXPECT_EQ(get_elapsed_ms(), 9);
}

TEST_F(CoroutineTest, StopRequestCancelsAnAwaitedCallAndASleep) {
  client->get_endpoint().schedule_task(5ms, [&] { stop_source.request_stop(); });
  const auto [result, has_elapsed] =
      await_result(when_all(session.call(kDefer, ByteView(), {}, stop_source.get_token()),
                            sleep_for(session, 1h, stop_source.get_token())));
  EXPECT_THAT(result, HasError(Status::kCancelled, Execution::kUnknown, ""));
  EXPECT_FALSE(has_elapsed);
  EXPECT_EQ(get_elapsed_ms(), 5);
  wait_until([&] { return deferred_calls.at(0).is_cancelled(); });
}

TEST_F(CoroutineTest, EarlierStopRequestKeepsACallFromBeingSubmitted) {
  stop_source.request_stop();
  const CallResult result =
      await_result(session.call(kEcho, ByteView(), {.track_resolution = true}, stop_source.get_token()));
  EXPECT_THAT(result, match_refusal(Status::kCancelled, "stop"));
  EXPECT_THAT(result.get_resolution().wait_for_result(1s), match_refusal(Status::kCancelled, "stop"));
  EXPECT_FALSE(await_result(sleep_for(session, 1h, stop_source.get_token())));
  EXPECT_EQ(get_client_statistics().calls_submitted, 0U);
}

TEST_F(CoroutineTest, DestroyingTheEndpointEndsASleep) {
  std::vector<bool> results;
  spawn_task(record_sleep(session, Duration::max(), results));
  simulation.run_for(1s);
  spawn_task(record_sleep(session, 1s, results));
  EXPECT_THAT(results, IsEmpty());
  client->crash();
  spawn_task(record_sleep(session, 1s, results));
  EXPECT_THAT(results, ElementsAre(false, false, false));
}

constexpr Method<std::string, std::string> kTextMethod{kCustom};

TEST_F(CoroutineTest, TypedHandlerIsDeferredOnlyWhileItIsSuspended) {
  std::vector<std::uint64_t> deferred_counts;
  const auto handler = [&, suffix = std::string(100, '!')](const std::string& request) -> Task<std::string> {
    deferred_counts.push_back(get_server_statistics().deferred_calls);
    if (request.starts_with("sleep")) co_await sleep_for(1ms);
    deferred_counts.push_back(get_server_statistics().deferred_calls);
    if (request.ends_with("throw")) throw Error("no such account");
    co_return request + suffix;
  };
  kTextMethod.register_handler(server->get_endpoint(), handler);
  for (const std::string prefix : {"", "sleep"}) {
    const std::string request = prefix + std::string(100, 'x');
    EXPECT_THAT(run_call(kCustom, request), HasResponse(request + std::string(100, '!')));
    EXPECT_THAT(run_call(kCustom, request + "throw"),
                HasError(Status::kHandlerAborted, Execution::kUnknown, "no such account"));
  }
  EXPECT_THAT(deferred_counts, ElementsAre(0, 0, 0, 0, 0, 1, 0, 1));
}

TEST_F(CoroutineTest, RequestThatRefersToItsBytesOutlivesASuspension) {
  constexpr Method<ByteView, std::string> kViewMethod{kCustom};
  kViewMethod.register_handler(server->get_endpoint(), [](ByteView request) -> Task<std::string> {
    co_await sleep_for(10ms);
    co_return std::string(as_text(request));
  });
  const TrackedCall& call = submit_call(kCustom, "account 1");
  simulation.run_for(1ms);
  EXPECT_THAT(run_call(kCustom, "account 2"), HasResponse("account 2"));
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("account 1")));
}

TEST_F(CoroutineTest, AwaitedTypedCallHasItsResponseTimingAndResolutionAtEverySize) {
  kTextMethod.register_handler(server->get_endpoint(),
                               [](const std::string& request) { return make_payload(std::stoul(request)); });
  const CallOptions variants[] = {{}, {.record_timing = true}, {.track_resolution = true}};
  for (const std::size_t size : {0, 1, 639, 640, 641, 1400, 2049, 100'000}) {
    for (const CallOptions& options : variants) {
      const std::string request = std::to_string(size);
      const TypedResult<std::string> result = await_result(kTextMethod.call(session, request, options));
      EXPECT_EQ(result.get_response(), make_payload(size));
      EXPECT_EQ(result.timing.network > 0s, options.record_timing);
      EXPECT_EQ(static_cast<bool>(result.resolution), options.track_resolution);
    }
  }
}

TEST_F(CoroutineTest, SleepNeedsASessionOutsideAnEndpointThread) {
  EXPECT_THAT([&] { await_result(sleep_for(1ms)); }, match_error("pass a session"));
}

}  // namespace
}  // namespace crpc::test
