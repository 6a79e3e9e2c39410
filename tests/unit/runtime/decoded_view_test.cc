// Messages whose Codec decodes to a view of the received bytes.

#include "unit/runtime/loopback_fixture.h"

namespace crpc {
namespace {

struct TextView {
  std::string_view text;
};

// A TypedResult is a complete type before its Codec is declared.
static_assert(std::is_nothrow_destructible_v<TypedResult<TextView>>);

}  // namespace

template <>
struct Codec<TextView> {
  static std::size_t get_encoded_size(const TextView& message) { return message.text.size(); }
  static void encode_message(const TextView& message, std::span<std::byte> output) {
    std::ranges::copy(as_bytes(message.text), output.begin());
  }
  static bool decode_message(ByteView input, TextView& message) {
    message.text = as_text(input);
    return true;
  }
};

namespace test {
namespace {

constexpr Method<TextView, TextView> kCustomView{kCustom};
constexpr Method<TextView, TextView> kEchoView{kEcho};
static_assert(Method<TextView, TextView>{kEcho, {"echo_view", 4}}.name == "echo");

template <class Result>
concept HasResponseGetter = requires {
  std::declval<Result>().get_response();
};
static_assert(HasResponseGetter<TypedResult<TextView>&> && HasResponseGetter<TypedResult<std::string>>);
static_assert(!HasResponseGetter<TypedResult<TextView>> && !HasResponseGetter<const TypedResult<TextView>>);

/// Returns distinct texts of each size that is stored differently, up to several datagrams.
std::vector<std::string> make_distinct_texts() {
  std::vector<std::string> texts;
  for (const std::size_t size : {0, 20, 500, 1000, 5000}) {
    for (char character = 'a'; character < 'e'; ++character) texts.emplace_back(size, character);
  }
  return texts;
}

class DecodedViewTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  struct PendingCall {
    TextView request;
    TypedCall<TextView> call;
  };

  /// `handler` adds each call to `pending_calls`. Every view is read after all requests have arrived.
  template <class Function>
  void check_request_views(Function handler) {
    create_server();
    kCustomView.register_handler(*server, handler, GetParam());
    start_and_connect();
    const std::vector<std::string> texts = make_distinct_texts();
    std::vector<PendingCall> calls;
    for (const std::string& text : texts) {
      submit_text(kCustom, text);
      calls.push_back(pending_calls.take_value());
    }
    for (std::size_t index = 0; index < texts.size(); ++index) {
      calls[index].call.respond(calls[index].request);
      EXPECT_THAT(results.take_value(), HasResponse(texts[index]));
    }
  }

  Collector<PendingCall> pending_calls;
};

TEST_P(DecodedViewTest, RequestOutlivesTheMoveOfItsCall) {
  check_request_views([this](TextView request, TypedCall<TextView> call) {
    pending_calls.add_value({request, std::move(call)});
  });
}

TEST_P(DecodedViewTest, RequestOutlivesTheMoveOfItsServerCall) {
  check_request_views([this](const TextView& request, TypedCall<TextView>&& call) {
    ServerCall server_call = std::move(call.get_call());
    TypedCall<TextView> typed_call(server_call);
    pending_calls.add_value({request, std::move(typed_call)});
  });
}

TEST_P(DecodedViewTest, RequestOutlivesTheCoroutineThatMovedItsCall) {
  check_request_views([this](TextView request, TypedCall<TextView> call) -> Task<> {
    std::ignore = co_await session.call(kEcho, ByteView{}, kCallOptions);
    pending_calls.add_value({request, std::move(call)});
  });
}

TEST_P(DecodedViewTest, RequestOutlivesTheSuspensionOfItsHandler) {
  create_server();
  const auto handler = [this](TextView request) -> Task<TextView> {
    const std::string other_text(request.text.size(), '#');
    std::ignore = co_await session.call(kEcho, as_bytes(other_text), kCallOptions);
    co_return request;
  };
  kCustomView.register_handler(*server, handler, GetParam());
  start_and_connect();
  for (const std::string& text : make_distinct_texts())
    EXPECT_THAT(call_text(kCustom, text), HasResponse(text));
}

INSTANTIATE_TEST_SUITE_P(AllDispatches, DecodedViewTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool), get_dispatch_name);

class DecodedResponseTest : public LoopbackTest {
 protected:
  /// Every view is read after all calls have ended, from a copy of the result that `call_echo` returned.
  template <class Function>
  void check_response_views(Function call_echo) {
    start_and_connect();
    const std::vector<std::string> texts = make_distinct_texts();
    std::vector<TypedResult<TextView>> copies(texts.size());
    for (std::size_t index = 0; index < texts.size(); ++index) {
      TypedResult<TextView> result;
      result = call_echo(TextView{texts[index]});
      copies[index] = result;
    }
    for (std::size_t index = 0; index < texts.size(); ++index)
      EXPECT_EQ(copies[index].get_response().text, texts[index]);
  }
};

TEST_F(DecodedResponseTest, ViewOutlivesABlockingCall) {
  check_response_views(
      [this](TextView request) { return kEchoView.call_blocking(session, request, kCallOptions); });
}

TEST_F(DecodedResponseTest, ViewOutlivesTheCallback) {
  Collector<TypedResult<TextView>> typed_results;
  check_response_views([&](TextView request) {
    kEchoView.call(session, request, kCallOptions, typed_results.make_callback());
    return typed_results.take_value();
  });
}

Task<TypedResult<TextView>> await_view_echo(Session session, TextView request) {
  co_return co_await kEchoView.call(session, request, kCallOptions);
}

TEST_F(DecodedResponseTest, ViewOutlivesTheAwaitable) {
  check_response_views([this](TextView request) { return sync_wait(await_view_echo(session, request)); });
}

}  // namespace
}  // namespace test
}  // namespace crpc
