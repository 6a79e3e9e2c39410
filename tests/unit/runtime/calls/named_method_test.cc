// Two method names whose 16-bit hashes collide, in every form of call.

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

constexpr auto kCharge = Method<std::string, std::string>::from_name("ledger.Shard/ChargeBalance");
constexpr auto kRead = Method<std::string, std::string>::from_name("ledger.Shard/ReadInterest");
// The published test vectors of FNV-1a.
static_assert(derive_method_id("a") == 0xaf63dc4c8601ec8c &&
              derive_method_id("foobar") == 0x85944171f73967e8);

Task<TypedResult<std::string>> await_read(Session session, std::string request, CallOptions options) {
  co_return co_await kRead.call(session, request, options);
}

class NamedMethodTest : public LoopbackTest {
 protected:
  void start_with_charge(const MethodOptions& options = {}) {
    create_server();
    const auto charge = [this](std::string request) {
      ++charge_count;
      return request;
    };
    kCharge.register_handler(*server, charge, options);
    start_and_connect();
  }

  std::atomic<int> charge_count{0};
};

TEST_F(NamedMethodTest, OtherNameIsUnknownInEveryFormOfCall) {
  start_with_charge();
  Metadata full_metadata;
  full_metadata.set("k", std::string(kMaxMetadataBytes - 4, 'v'));
  const CallOptions metadata_options{.timeout = kTestTimeout, .metadata = full_metadata};
  const auto is_unknown = IsRefusal(Status::kUnknownMethod);
  for (const Session& caller : {session, make_retrying_session(session)}) {
    for (const CallOptions& options : {kCallOptions, metadata_options}) {
      for (const std::size_t size : {0, 100, 3000, 1 << 20}) {
        const std::string request(size, 'x');
        EXPECT_THAT(kRead.call_blocking(caller, request, options), is_unknown);
        EXPECT_THAT(sync_wait(await_read(caller, request, options)), is_unknown);
        Collector<TypedResult<std::string>> typed_results;
        kRead.call(caller, request, options, typed_results.make_callback());
        EXPECT_THAT(typed_results.take_value(), is_unknown);
        EXPECT_EQ(charge_count, 0);
        EXPECT_EQ(kCharge.call_blocking(caller, request, options).get_response(), request);
        EXPECT_EQ(charge_count.exchange(0), 1);
      }
    }
  }
}

TEST_F(NamedMethodTest, LabelAndWorkerPoolKeepTheCheck) {
  start_with_charge({.name = "charge", .dispatch = Dispatch::kWorkerPool});
  EXPECT_THAT(kRead.call_blocking(session, "a", kCallOptions), IsRefusal(Status::kUnknownMethod));
  EXPECT_EQ(kCharge.call_blocking(session, "b", kCallOptions).get_response(), "b");
}

TEST_F(NamedMethodTest, FullNameOfAnotherIdIsRejected) {
  create_server();
  const MethodOptions options{.full_name = std::string(kCharge.name)};
  EXPECT_THAT(
      [&] {
        server->register_method(
            kCustom, [](ServerCall) {}, options);
      },
      ThrowsError("the id of that name is " + std::to_string(kCharge.id)));
}

TEST_F(NamedMethodTest, NoNumberReachesANamedMethod) {
  start_with_charge();
  ASSERT_THAT(call_text(kCharge.id, "a"), HasResponse("a"));
  EXPECT_THAT(call_text(kCharge.id % 65536, "a"), IsRefusal(Status::kUnknownMethod));
  // One of these is the alias that the first call has assigned.
  for (MethodId number = 0xFF40; number <= kLastMethodNumber; ++number)
    EXPECT_THAT(call_text(number, "a"), IsRefusal(Status::kUnknownMethod)) << number;
  EXPECT_EQ(charge_count, 1);
}

TEST_F(NamedMethodTest, OutdatedStubIsRejectedAtRegistration) {
  create_server();
  constexpr Method<std::string, std::string> kOutdatedCharge{39005, kCharge.name};
  EXPECT_THAT([&] { kOutdatedCharge.register_handler(*server, [](std::string request) { return request; }); },
              ThrowsError("generate its stubs again"));
}

}  // namespace
}  // namespace crpc::test
