#include "unit/runtime/loopback_fixture.h"

namespace crpc {
namespace {

/// Trivially copyable, but its own codec replaces the default.
struct Percentage {
  int value;
};

}  // namespace

template <>
struct Codec<Percentage> {
  static std::size_t get_encoded_size(const Percentage&) { return 1; }
  static void encode_message(const Percentage& message, std::span<std::byte> output) {
    output[0] = std::byte(message.value);
  }
  static bool decode_message(ByteView input, Percentage& message) {
    if (input.size() != 1) return false;
    message.value = std::to_integer<int>(input[0]);
    return message.value <= 100;
  }
};

namespace test {
namespace {

struct Operands {
  std::int32_t left, right;
};
struct Empty {};

constexpr Method<Operands, std::int64_t> kAdd{kCustom};
constexpr Method<std::string, std::string> kEchoString{kEcho};

static_assert(!detail::PlainMessage<std::string_view> && !detail::PlainMessage<ByteView> &&
              !detail::PlainMessage<const char*>);

template <class Member>
struct Wrapper {
  std::uint64_t account;
  Member member;
};
static_assert(!detail::PlainMessage<Wrapper<std::string_view>> &&
              !detail::PlainMessage<Wrapper<Wrapper<int*>>> &&
              !detail::PlainMessage<Wrapper<std::string_view[2]>> &&
              !detail::PlainMessage<Wrapper<std::array<ByteView, 2>>> &&
              !detail::PlainMessage<Wrapper<std::optional<int>>> &&
              !detail::PlainMessage<Wrapper<std::string>>);
static_assert(detail::PlainMessage<Wrapper<char[5000]>> &&
              detail::PlainMessage<Wrapper<std::array<double, 3>>> &&
              detail::PlainMessage<Wrapper<Duration>> && detail::PlainMessage<Wrapper<Status>> &&
              detail::PlainMessage<Wrapper<Operands[2][2]>> && detail::PlainMessage<Wrapper<Empty>>);

TEST(CodecTest, SendsZerosInPlaceOfPadding) {
  struct Entry {
    bool is_debit;
    double amount;
    std::uint16_t currency;
  };
  using Message = Wrapper<Entry[2]>;
  const auto encode_over = [](int stale_byte) {
    Message message;
    std::memset(&message, stale_byte, sizeof(message));
    message.account = ~0ULL;
    for (Entry& entry : message.member)
      std::tie(entry.is_debit, entry.amount, entry.currency) = std::tuple(true, -0.1, std::uint16_t{978});
    std::vector<std::byte> bytes(sizeof(message));
    Codec<Message>::encode_message(message, bytes);
    return bytes;
  };
  EXPECT_EQ(encode_over(0xAB), encode_over(0));
  Message decoded{};
  ASSERT_TRUE(Codec<Message>::decode_message(encode_over(0xAB), decoded));
  EXPECT_EQ(decoded.account, ~0ULL);
  EXPECT_THAT(decoded.member, Each(::testing::FieldsAre(true, -0.1, 978)));
}

class TypedTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  template <class Function>
  void start_with_handler(Function handler) {
    create_server();
    kAdd.register_handler(*server, handler, GetParam());
    start_and_connect();
  }
};

std::int64_t add_operands(const Operands& operands) { return operands.left + operands.right; }

Task<std::string> await_typed_calls(Session session, std::string text) {
  const auto sum = co_await kAdd.call(session, {20, 22}, {.timeout = kTestTimeout});
  auto awaitable = kEchoString.call(session, text + std::to_string(sum.get_response()), kCallOptions);
  co_return (co_await awaitable).get_response();
}

TEST_P(TypedTest, CallsInEveryStyle) {
  start_with_handler(add_operands);
  EXPECT_EQ(kAdd.call_blocking(session, {2, 3}, kCallOptions).get_response(), 5);
  Collector<TypedResult<std::int64_t>> sums;
  kAdd.call(session, {4, 5}, kCallOptions, sums.make_callback());
  EXPECT_EQ(sums.take_value().get_response(), 9);
  for (const std::size_t size : {0, 638, 639, 100'000}) {
    const std::string text(size, 'x');
    EXPECT_EQ(sync_wait(await_typed_calls(session, text)), text + "42");
  }
  EXPECT_TRUE((Method<Empty, Empty>{kEcho}.call_blocking(session, {}, kCallOptions).is_ok()));
}

TEST_P(TypedTest, ParseFailuresReportWhetherTheHandlerRan) {
  start_with_handler([](Operands) -> std::int64_t { throw std::logic_error("the handler ran"); });
  EXPECT_THAT(call_text(kAdd.id, "abc"),
              AllOf(IsRefusal(Status::kInvalidMessage), HasErrorText("request of method 3 (3 bytes)")));

  constexpr Method<Percentage, Percentage> kEchoPercentage{kEcho};
  EXPECT_EQ(kEchoPercentage.call_blocking(session, {100}, kCallOptions).get_response().value, 100);
  const auto result = kEchoPercentage.call_blocking(session, {101}, kCallOptions);
  EXPECT_THAT(result, HasOutcome(Status::kInvalidMessage, Execution::kExecuted));
  EXPECT_THAT(result.error_message, HasSubstr("response of method 1"));
  EXPECT_THAT([&] { result.get_response(); }, ThrowsError("status invalid_message, execution executed"));
}

TEST_P(TypedTest, HandlerDefersRefusesAndThrows) {
  Collector<TypedCall<std::int64_t>> typed_calls;
  start_with_handler([&](Operands operands, TypedCall<std::int64_t> call) {
    if (operands.left < 0) throw std::invalid_argument("left is negative");
    if (operands.right < 0) return call.refuse("right is negative");
    typed_calls.add_value(std::move(call));
  });
  EXPECT_THAT(kAdd.call_blocking(session, {-1, 0}, kCallOptions).error_message,
              HasSubstr("left is negative"));
  EXPECT_THAT(kAdd.call_blocking(session, {0, -1}, kCallOptions), IsRefusal(Status::kUnavailable));
  const std::jthread responder([&] { typed_calls.take_value().respond(7); });
  EXPECT_EQ(kAdd.call_blocking(session, {0, 0}, kCallOptions).get_response(), 7);
}

TEST_P(TypedTest, CoroutineHandlerReturnsOrThrowsAfterSuspending) {
  start_with_handler([this](const Operands& operands) -> Task<std::int64_t> {
    std::ignore = co_await session.call(kEcho, ByteView{}, kCallOptions);
    if (operands.left < 0) throw std::invalid_argument("left is negative");
    co_return add_operands(operands);
  });
  EXPECT_EQ(kAdd.call_blocking(session, {2, 3}, kCallOptions).get_response(), 5);
  EXPECT_THAT(kAdd.call_blocking(session, {-1, 0}, kCallOptions).error_message,
              HasSubstr("left is negative"));
  EXPECT_THAT(call_text(kAdd.id, "abc"), IsRefusal(Status::kInvalidMessage));
}

TEST_P(TypedTest, CoroutineHandlerAnswersThroughItsCall) {
  start_with_handler([this](Operands operands, TypedCall<std::int64_t> call) -> Task<> {
    std::ignore = co_await session.call(kEcho, ByteView{}, kCallOptions);
    if (operands.left < 0) throw std::invalid_argument("left is negative");
    call.report_unknown_outcome("no answer from the backend");
  });
  EXPECT_THAT(kAdd.call_blocking(session, {2, 3}, kCallOptions),
              HasOutcome(Status::kOutcomeUnknown, Execution::kUnknown));
  EXPECT_THAT(kAdd.call_blocking(session, {-1, 0}, kCallOptions).error_message,
              HasSubstr("left is negative"));
}

INSTANTIATE_TEST_SUITE_P(AllDispatches, TypedTest,
                         ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool), get_dispatch_name);

}  // namespace
}  // namespace test
}  // namespace crpc
