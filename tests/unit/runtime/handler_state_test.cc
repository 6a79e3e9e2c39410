// Handlers in a std::function, whose type does not show whether they are `mutable`.

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class HandlerStateTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  static constexpr Method<std::string, std::string> kCount{kCustom};

  const std::function<void(ServerCall)> counting_handler = [count = 0](ServerCall call) mutable {
    call.respond(as_bytes(std::to_string(++count)));
  };
};

TEST_P(HandlerStateTest, SeveralThreadsRefuseAHandlerThatMayBeMutable) {
  create_server({.thread_count = 4});
  const auto is_refused = ThrowsError("is a std::function, which may be mutable: each of 4 threads");
  EXPECT_THAT([&] { server->register_method(kCustom, counting_handler, GetParam()); }, is_refused);
  EXPECT_THAT([&] { server->register_method(kCustom, Callback<ServerCall>(counting_handler), GetParam()); },
              is_refused);

  const std::function<std::string(const std::string&)> typed_handler =
      [count = 0](const std::string&) mutable { return std::to_string(++count); };
  EXPECT_THAT([&] { kCount.register_handler(*server, typed_handler, GetParam()); }, is_refused);
  const std::function<void(const std::string&, TypedCall<std::string>)> typed_call_handler =
      [count = 0](const std::string&, TypedCall<std::string> call) mutable {
        call.respond(std::to_string(++count));
      };
  EXPECT_THAT([&] { kCount.register_handler(*server, typed_call_handler, GetParam()); }, is_refused);
  const std::function<Task<>(ServerCall)> coroutine_handler = [count = 0](ServerCall call) mutable -> Task<> {
    co_return call.respond(as_bytes(std::to_string(++count)));
  };
  EXPECT_THAT([&] { server->register_method(kCustom, coroutine_handler, GetParam()); }, is_refused);
}

TEST_P(HandlerStateTest, OneThreadKeepsOneState) {
  create_server({.thread_count = GetParam() == Dispatch::kInline ? 1U : 4U, .worker_thread_count = 1});
  server->register_method(kCustom, counting_handler, GetParam());
  start_and_connect();
  for (std::uint32_t index = 1; index <= 8; ++index) {
    session = client->open_session(server->get_local_address(),
                                   {.service_name = ServiceName::make_unnamed(), .connection_index = index});
    EXPECT_THAT(call_text(kCustom, ""), HasResponse(std::to_string(index)));
  }
}

void respond_with_request(ServerCall call) { call.respond(call.request()); }

TEST_P(HandlerStateTest, SeveralThreadsAcceptAFunctionPointer) {
  create_server({.thread_count = 4});
  server->register_method(kCustom, std::function<void(ServerCall)>(respond_with_request), GetParam());
  start_and_connect();
  EXPECT_THAT(call_text(kCustom, "a"), HasResponse("a"));
}

void respond_without_exception(ServerCall call) noexcept { call.respond(call.request()); }
void respond_by_reference(ServerCall&& call) { call.respond(call.request()); }

TEST_P(HandlerStateTest, SeveralThreadsAcceptAFunctionPointerOfAnotherSignature) {
  create_server({.thread_count = 4});
  server->register_method(100, std::function<void(ServerCall)>(respond_without_exception), GetParam());
  server->register_method(101, std::function<void(ServerCall)>(respond_by_reference), GetParam());
  start_and_connect();
  EXPECT_THAT(call_text(100, "a"), HasResponse("a"));
  EXPECT_THAT(call_text(101, "b"), HasResponse("b"));
}

INSTANTIATE_TEST_SUITE_P(AllDispatches, HandlerStateTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool), get_dispatch_name);

}  // namespace
}  // namespace crpc::test
