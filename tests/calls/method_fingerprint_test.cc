// Two method names with one id, in every form of call.

#include "runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

constexpr MethodId kSharedId = 39005;
constexpr Method<std::string, std::string> kCharge{kSharedId, "ledger.Shard/ChargeBalance"};
constexpr Method<std::string, std::string> kRead{kSharedId, "ledger.Shard/ReadInterest"};
static_assert(derive_method_id(kCharge.name) == kSharedId && derive_method_id(kRead.name) == kSharedId);
static_assert(MethodSelector::from_name(kRead.name).fingerprint == 0x494d82ec);

Task<TypedResult<std::string>> await_read(Session session, std::string request, CallOptions options) {
  co_return co_await kRead.call(session, request, options);
}

class MethodFingerprintTest : public LoopbackTest {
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

TEST_F(MethodFingerprintTest, OtherNameIsUnknownInEveryFormOfCall) {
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

TEST_F(MethodFingerprintTest, LabelAndWorkerPoolKeepTheCheck) {
  start_with_charge({.name = "charge", .dispatch = Dispatch::kWorkerPool});
  EXPECT_THAT(kRead.call_blocking(session, "a", kCallOptions), IsRefusal(Status::kUnknownMethod));
  EXPECT_EQ(kCharge.call_blocking(session, "b", kCallOptions).get_response(), "b");
}

TEST_F(MethodFingerprintTest, FullNameOfAnotherIdIsRejected) {
  create_server();
  const MethodOptions options{.full_name = std::string(kCharge.name)};
  EXPECT_THAT(
      [&] {
        server->register_method(
            kCustom, [](ServerCall) {}, options);
      },
      ThrowsError("the id of that name is 39005"));
}

TEST_F(MethodFingerprintTest, CallWithoutANameMatchesTheId) {
  start_with_charge();
  EXPECT_THAT(call_text(kSharedId, "a"), HasResponse("a"));
  constexpr Method<std::string, std::string> kLabelled{kSharedId, "charge"};
  EXPECT_EQ(kLabelled.call_blocking(session, "b", kCallOptions).get_response(), "b");
}

TEST_F(MethodFingerprintTest, HandlerWithoutANameMatchesTheId) {
  create_server();
  server->register_method(kSharedId, [](ServerCall call) { call.respond(call.request()); },
                          {.name = "charge"});
  start_and_connect();
  EXPECT_EQ(kCharge.call_blocking(session, "a", kCallOptions).get_response(), "a");
}

}  // namespace
}  // namespace crpc::test
