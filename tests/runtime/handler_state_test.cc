// Handlers in a std::function, whose type does not show whether they are `mutable`.

#include <numeric>

#include "runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class HandlerStateTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  static constexpr Method<std::string, std::string> kCount{kCustom};

  HandlerStateTest() { create_server({.thread_count = 4}); }

  /// The handler of kCustom responds with the number of its calls so far.
  void check_call_counts() {
    constexpr int kCallCount = 400;
    start_and_connect({.thread_count = 4});
    std::vector<Session> sessions;
    for (std::uint32_t index = 0; index < 8; ++index)
      sessions.push_back(client->open_session(server->get_local_address(), {.connection_index = index}));
    for (int index = 0; index < kCallCount; ++index)
      sessions[index % sessions.size()].call(kCustom, ByteView(), kCallOptions, results.make_callback());
    std::vector<int> counts;
    for (const CallResult& result : results.take_values(kCallCount))
      counts.push_back(std::stoi(std::string(as_text(result.response()))));
    std::ranges::sort(counts);
    std::vector<int> expected_counts(kCallCount);
    std::iota(expected_counts.begin(), expected_counts.end(), 1);
    EXPECT_EQ(counts, expected_counts);
  }

  /// Loses an increment if another thread runs it meanwhile.
  static std::string increment_count(int& count) {
    const int previous_count = count;
    std::this_thread::sleep_for(20us);
    count = previous_count + 1;
    return std::to_string(count);
  }
};

TEST_P(HandlerStateTest, MutableHandlerHasOneState) {
  const std::function<void(ServerCall)> handler = [count = 0](ServerCall call) mutable {
    call.respond(as_bytes(increment_count(count)));
  };
  server->register_method(kCustom, handler, GetParam());
  check_call_counts();
}

TEST_P(HandlerStateTest, MutableHandlerInACallbackHasOneState) {
  const Callback<ServerCall> handler = [count = 0](ServerCall call) mutable {
    call.respond(as_bytes(increment_count(count)));
  };
  server->register_method(kCustom, handler, GetParam());
  check_call_counts();
}

TEST_P(HandlerStateTest, MutableTypedHandlerHasOneState) {
  const std::function<std::string(const std::string&)> handler = [count = 0](const std::string&) mutable {
    return increment_count(count);
  };
  kCount.register_handler(*server, handler, GetParam());
  check_call_counts();
}

TEST_P(HandlerStateTest, MutableHandlerWithATypedCallHasOneState) {
  const std::function<void(const std::string&, TypedCall<std::string>)> handler =
      [count = 0](const std::string&, TypedCall<std::string> call) mutable {
        call.respond(increment_count(count));
      };
  kCount.register_handler(*server, handler, GetParam());
  check_call_counts();
}

INSTANTIATE_TEST_SUITE_P(AllDispatches, HandlerStateTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool), get_dispatch_name);

/// Responds once a second call has started.
void wait_for_second_call(ServerCall call) {
  static std::atomic<int> started_count{0};
  const int expected_count = (started_count++ / 2 + 1) * 2;
  if (wait_until([&] { return started_count >= expected_count; })) call.respond(as_bytes("concurrent"));
}

using HandlerConcurrencyTest = LoopbackTest;

TEST_F(HandlerConcurrencyTest, FunctionPointerInAStdFunctionRunsConcurrently) {
  create_server();
  server->register_method(kCustom, std::function<void(ServerCall)>(wait_for_second_call),
                          Dispatch::kWorkerPool);
  start_and_connect();
  submit_text(kCustom, "");
  submit_text(kCustom, "");
  EXPECT_THAT(results.take_values(2), Each(HasResponse("concurrent")));
}

}  // namespace
}  // namespace crpc::test
