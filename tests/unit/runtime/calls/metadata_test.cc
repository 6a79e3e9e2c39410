#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

std::string format_entries(MetadataView metadata) {
  std::string text;
  for (const MetadataEntry entry : metadata) text += fmt::format("{}={};", entry.key, entry.value);
  return text;
}

TEST(Metadata, SetAddsAndReplacesEntries) {
  Metadata metadata;
  metadata.set("first", "1");
  metadata.set("empty", "");
  metadata.set("copy", *metadata.find("first"));
  metadata.set("first", "2");
  EXPECT_EQ(format_entries(metadata), "empty=;copy=1;first=2;");
  EXPECT_EQ(metadata.find("First"), std::nullopt);
}

TEST(Metadata, RejectsEntriesBeyondTheLimitsAndKeepsTheRest) {
  Metadata metadata;
  metadata.set("a", std::string(kMaxMetadataBytes - 4, 'x'));
  EXPECT_THAT([&] { metadata.set("b", ""); }, ThrowsError("has 1028 bytes, but the limit is 1024"));
  EXPECT_THAT([&] { metadata.set("a", std::string(65537, 'x')); }, ThrowsError("the limit is 1024"));
  EXPECT_THAT([&] { metadata.set("", "x"); }, ThrowsError("key has 0 bytes"));
  EXPECT_THAT([&] { metadata.set(std::string(256, 'k'), ""); }, ThrowsError("key has 256 bytes"));
  EXPECT_EQ(metadata.get_bytes().size(), kMaxMetadataBytes);
}

TEST(Metadata, IterationEndsAtATruncatedEntry) {
  Metadata metadata;
  metadata.set("a", "1");
  metadata.set("second", "2");
  for (std::size_t size = 0; size < metadata.get_bytes().size(); ++size)
    EXPECT_EQ(format_entries(MetadataView(metadata.get_bytes().first(size))), size < 5 ? "" : "a=1;");
}

class CallDataTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  void start_with_handler(const Handler& handler) {
    create_server({.tuning = {.mtu = 1200}, .faults = {.loss = 0.1}});
    server->register_method(kCustom, handler, GetParam());
    start_and_connect();
  }
};

TEST_P(CallDataTest, MetadataArrivesWithRequestsOfEverySize) {
  start_with_handler([](ServerCall call) {
    call.respond(as_bytes(format_entries(call.get_metadata()).append(as_text(call.request()))));
  });
  std::vector<::testing::Matcher<CallResult>> expected;
  for (const std::size_t request_size : {0, 32, 600, 1536, 1537, 20000}) {
    for (const std::size_t value_size : {1020, 0, 55}) {
      Metadata metadata;
      if (value_size > 0) metadata.set("k", std::string(value_size, '\xff'));
      const std::string request(request_size, 'r');
      submit_text(kCustom, request, {.timeout = kTestTimeout, .metadata = metadata});
      expected.push_back(HasResponse(format_entries(metadata) + request));
    }
  }
  EXPECT_THAT(results.take_values(expected.size()), ::testing::UnorderedElementsAreArray(expected));
}

TEST_P(CallDataTest, AwaitedAndRetriedCallsCopyTheMetadata) {
  start_with_handler([this](ServerCall call) {
    if (++echo_count % 3 != 0) return call.refuse("busy");
    call.respond(as_bytes(format_entries(call.get_metadata())));
  });
  session = make_retrying_session(session);
  Metadata metadata;
  metadata.set("k", "old");
  const CallOptions options{.timeout = kTestTimeout, .metadata = metadata};
  auto task = when_all(session.call(kCustom, ByteView(), options));
  submit_text(kCustom, "", options);
  metadata.set("k", "new");
  EXPECT_THAT(results.take_value(), HasResponse("k=old;"));
  EXPECT_THAT(std::get<0>(sync_wait(std::move(task))), HasResponse("k=old;"));
}

TEST_P(CallDataTest, ErrorCodesReachTheCallerThroughANestedCall) {
  start_with_handler([](ServerCall call) {
    if (call.request().empty()) return call.fail("declined", UINT32_MAX);
    call.refuse("frozen", Status::kUnavailable, 7);
  });
  constexpr Method<std::string, std::string> kTyped{kCustom};
  EXPECT_EQ(kTyped.call_blocking(session, "", kCallOptions).error_code, UINT32_MAX);
  for (const auto& [request, expected] : {std::pair("", UINT32_MAX), std::pair("a", 7U)}) {
    submit_text(kDefer, "");
    deferred_calls.take_value().forward_result(call_text(kCustom, request));
    EXPECT_EQ(results.take_value().get_error_code(), expected);
  }
  EXPECT_EQ(call_text(kEcho, "").get_error_code(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, CallDataTest, ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool),
                         [](const auto& info) {
                           return info.param == Dispatch::kInline ? "Inline" : "WorkerPool";
                         });

}  // namespace
}  // namespace crpc::test
