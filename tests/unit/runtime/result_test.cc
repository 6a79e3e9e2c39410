#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using ResultTest = LoopbackTest;

constexpr Method<std::int64_t, std::int64_t> kEchoAmount{kEcho};

auto match_empty_result() { return HasOutcome(Status::kOutcomeUnknown, Execution::kUnknown); }

TEST_F(ResultTest, DefaultTypedResultIsNotASuccess) {
  const TypedResult<std::int64_t> result;
  EXPECT_THAT(result, match_empty_result());
  EXPECT_THAT([&] { result.get_response(); }, ThrowsError("default-constructed"));
}

TEST_F(ResultTest, FailedTypedCallHasNoResponse) {
  start_and_connect();
  constexpr Method<std::int64_t, std::int64_t> kGetBalance{kCustom};
  EXPECT_THAT([&] { kGetBalance.call_blocking(session, 7, kCallOptions).get_response(); },
              ThrowsError("status unknown_method, execution not_executed: the server has no handler"));
}

// NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
TEST_F(ResultTest, MovedFromResultIsNotASuccess) {
  start_and_connect();
  CallResult source = call_text(kEcho, "a");
  const CallResult destination = std::move(source);
  EXPECT_THAT(destination, HasResponse("a"));
  EXPECT_THAT(source, AllOf(match_empty_result(), HasErrorText("moved from")));

  auto typed_source = kEchoAmount.call_blocking(session, 7, kCallOptions);
  auto typed_destination = std::move(typed_source);
  EXPECT_THAT(typed_source, match_empty_result());
  typed_source = std::move(typed_destination);
  EXPECT_THAT(typed_destination, match_empty_result());
  EXPECT_EQ(std::move(typed_source).get_response(), 7);
  EXPECT_THAT(typed_source, match_empty_result());
}
// NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)

}  // namespace
}  // namespace crpc::test
