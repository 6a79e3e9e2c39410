#include "unit/core/simulation_fixture.h"
#include "wire/failure.h"

namespace crpc::test {
namespace {

class HandlerTest : public SimulationTest {
 public:
  CallResult run_handler(Handler handler, std::string_view request = "") {
    start_nodes();
    server->get_endpoint().register_method(kCustom, std::move(handler));
    return run_call(kCustom, request);
  }
};

auto match_abort(const std::string& text) {
  return HasError(Status::kHandlerAborted, Execution::kUnknown, text);
}

TEST_F(HandlerTest, ExceptionHasUnknownOutcome) {
  EXPECT_THAT(run_handler([](ServerCall /*call*/) { throw Error("account {7}"); }),
              match_abort("account {7}"));
  EXPECT_THAT(run_handler([](ServerCall /*call*/) { throw 7; }), match_abort("not a std::exception"));
  const auto throw_after_move = [](ServerCall call) {
    const ServerCall moved = std::move(call);
    throw Error("after the move");
  };
  EXPECT_THAT(run_handler(throw_after_move), match_abort("after the move"));
}

TEST_F(HandlerTest, SecondReplyThrowsAndFirstReplyStands) {
  const auto respond_twice = [](ServerCall call) {
    call.respond(as_bytes("a"));
    call.respond(as_bytes("b"));
  };
  EXPECT_THAT(run_handler(respond_twice), HasResponse("a"));
  EXPECT_THAT(log_text, HasSubstr("already answered"));
}

TEST_F(HandlerTest, ResponsesWrittenInPlaceSurviveLossAtEverySize) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    const ByteView request = call.request();
    call.respond_in_place(request.size(), [&](std::span<std::byte> response) {
      if (request.size() % 10 == 3) throw Error("cannot encode");
      std::copy(request.begin(), request.end(), response.begin());
    });
    if (request.size() % 10 == 4) throw Error("after the response");
  });
  simulation.set_default_link({.faults = {.loss = 0.1}});
  for (std::size_t size = 0; size < 2500; ++size) submit_call(kCustom, make_payload(size), {.timeout = 60s});
  for (std::size_t size = 0; size < 2500; ++size) {
    if (size % 10 == 3) {
      ASSERT_THAT(wait_for_completion(calls[size]), match_abort("cannot encode"));
    } else {
      ASSERT_THAT(wait_for_completion(calls[size]), HasResponse(make_payload(size)));
    }
  }
}

TEST_F(HandlerTest, DroppedCallHasUnknownOutcome) {
  EXPECT_THAT(run_handler([](ServerCall /*call*/) {}), match_abort("dropped the call"));
  const TrackedCall& call = start_deferred_call();
  deferred_calls.at(0) = {};
  EXPECT_THAT(wait_for_completion(call), match_abort("dropped the call"));
}

TEST_F(HandlerTest, DeclineIsDefiniteWhateverItsMessage) {
  for (const char* message :
       {"insufficient funds", "handler threw: a", "the handler dropped the call without answering it"}) {
    EXPECT_THAT(run_handler([](ServerCall call) { call.fail(as_text(call.request())); }, message),
                HasError(Status::kHandlerError, Execution::kExecuted, message));
    EXPECT_EQ(get_server_statistics().handlers_failed, 0U);
  }
}

TEST_F(HandlerTest, AbortIsResolvedAtOnceAsUnknown) {
  EXPECT_THAT(run_handler([](ServerCall /*call*/) { throw Error("after the debit"); }),
              match_abort("after the debit"));
  simulation.run_for(1us);
  EXPECT_THAT(calls.back().resolutions, ElementsAre(match_abort("after the debit")));
  EXPECT_EQ(get_server_statistics().handlers_failed, 1U);
}

TEST_F(HandlerTest, RefuseReportsNotExecuted) {
  EXPECT_THAT(run_handler([](ServerCall call) { call.refuse("not primary"); }),
              match_refusal(Status::kUnavailable, "not primary"));
  EXPECT_THAT(run_handler([](ServerCall call) { call.refuse("", Status::kOk); }),
              match_abort("must not be kOk"));
}

TEST_F(HandlerTest, LongErrorMessageIsCutAtCharacterBoundary) {
  const auto fail_with_request = [](ServerCall call) { call.fail(as_text(call.request())); };
  EXPECT_EQ(run_handler(fail_with_request, std::string(5000, 'x')).get_error_message(),
            std::string(400, 'x'));
  EXPECT_EQ(run_handler(fail_with_request, std::string(398, 'x') + "€").get_error_message(),
            std::string(398, 'x'));
}

TEST_F(HandlerTest, DeferredCallsKeepRequestsAndMayAnswerInAnyOrder) {
  start_nodes();
  const std::vector<std::size_t> sizes{0, 1, 512, 513, 1404, 1405, 100'000};
  for (const std::size_t size : sizes) start_deferred_call(make_payload(size));
  for (std::size_t index = sizes.size(); index-- > 0;) {
    ServerCall& call = deferred_calls.at(index);
    EXPECT_EQ(call.get_method(), kDefer);
    EXPECT_EQ(call.get_peer(), client->get_address());
    EXPECT_GT(call.get_remaining_time(), 990ms);
    EXPECT_LT(call.get_remaining_time(), 1s);
    call.respond(call.request().subspan(sizes[index] / 3));
    EXPECT_FALSE(call);
    EXPECT_THAT(wait_for_completion(calls[index]),
                HasResponse(make_payload(sizes[index]).substr(sizes[index] / 3)));
  }
}

TEST_F(HandlerTest, LargeMessagesAreSharedWithoutCopy) {
  const auto share_request = [](ServerCall call) {
    EXPECT_EQ(call.share_request().data(), call.request().data());
    call.respond(call.share_request());
  };
  const CallResult result = run_handler(share_request, make_payload(5000));
  EXPECT_THAT(result, HasResponse(make_payload(5000)));
  EXPECT_EQ(result.share_response().data(), calls.back().completions.at(0).response().data());
}

TEST_F(HandlerTest, NestedCallInheritsDeadline) {
  const Address backup = add_server().get_address();
  start_nodes();
  server->get_endpoint().register_method(kCustom, [backup](ServerCall call) {
    const Buffer request = call.share_request();
    const CallOptions options{.deadline = call.get_deadline()};
    Endpoint::get_current()
        ->open_session(backup, kUnnamedSession)
        .call(kDefer, request, options, [call = std::move(call)](const CallResult& result) mutable {
          call.respond(result.response());
        });
  });
  const TrackedCall& call = submit_call(kCustom, "a", {.timeout = 20ms});
  wait_until([&] { return !deferred_calls.empty(); });
  EXPECT_EQ(deferred_calls[0].get_remaining_time() / 1ms, 19);
  deferred_calls[0].respond(deferred_calls[0].request());
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(HandlerTest, HandlerCannotBlockOrPoll) {
  const auto reenter_endpoint = [&](ServerCall call) {
    EXPECT_THAT(session.call_blocking(kEcho, ByteView()),
                match_refusal(Status::kWouldDeadlock, "blocking call"));
    EXPECT_THAT([] { Endpoint::get_current()->poll(); }, match_error("cannot be polled"));
    call.respond(as_bytes("a"));
  };
  EXPECT_THAT(run_handler(reenter_endpoint), HasResponse("a"));
  EXPECT_EQ(Endpoint::get_current(), nullptr);
}

TEST_F(HandlerTest, HandlerMayReconfigureItsEndpoint) {
  const auto reconfigure_endpoint = [this](ServerCall call) {
    Endpoint& endpoint = *Endpoint::get_current();
    endpoint.register_method(0xFFFF, [](ServerCall /*call*/) {});
    endpoint.set_credentials(other_key);
    endpoint.start_drain();
    call.respond(as_bytes(to_string(endpoint.list_connections().at(0).bottleneck)));
  };
  EXPECT_THAT(run_handler(reconfigure_endpoint), HasResponse("draining"));
}

TEST_F(HandlerTest, InvalidRegistrationThrows) {
  start_nodes();
  const Handler handler = [](ServerCall /*call*/) {};
  EXPECT_THAT([&] { server->get_endpoint().register_method(kEcho, handler); },
              match_error("method 1 is already registered"));
  EXPECT_THAT([&] { server->get_endpoint().register_method(kCustom, {}); }, match_error("method 3 is empty"));
  EXPECT_THAT([&] { client->get_endpoint().register_method(kEcho, handler); },
              match_error("listen is empty"));
}

}  // namespace
}  // namespace crpc::test
