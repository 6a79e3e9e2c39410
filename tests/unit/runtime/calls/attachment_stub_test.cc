#include <random>

#include "store/blobs.crpc.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using store::v1::Blob;
using store::v1::BlobsClient;
using store::v1::BlobsService;
using SharedBlob = WithAttachment<Blob>;

SharedBlob make_blob(std::size_t attachment_bytes) {
  SharedBlob blob{{}, Buffer(attachment_bytes)};
  blob.message.set_name("name");
  blob.message.set_version(attachment_bytes);
  std::minstd_rand random(attachment_bytes + 1);
  std::generate_n(blob.attachment.data(), attachment_bytes, [&] { return static_cast<std::byte>(random()); });
  return blob;
}

/// Returns the encoding that a program without WithAttachment has for `blob`.
std::string serialize_blob(const SharedBlob& blob) {
  Blob message = blob.message;
  if (!blob.attachment.empty()) message.set_crpc_attachment(std::string(as_text(blob.attachment.get_view())));
  return message.SerializeAsString();
}

struct Blobs {
  /// Refuses a call while `refusal_count` is positive.
  void echo(const SharedBlob& blob, TypedCall<SharedBlob> call) {
    refusal_count-- > 0 ? call.refuse("try again") : call.respond(blob);
  }
  Task<SharedBlob> echo_later(SharedBlob blob) {
    co_await sleep_for(1us);
    co_return blob;
  }

  std::atomic<int> refusal_count = 0;
};

class AttachmentStubTest : public LoopbackTest, public ::testing::WithParamInterface<Dispatch> {
 protected:
  ~AttachmentStubTest() override { server->stop(); }

  void start_service(const ServerOptions& server_options = {}, const ClientOptions& client_options = {}) {
    create_server(server_options);
    BlobsService::register_methods(*server, blobs, {.echo = {.dispatch = GetParam()}});
    start_and_connect(client_options);
  }
  static void expect_echoes(const Session& echo_session) {
    const BlobsClient stub(echo_session);
    for (const std::size_t attachment_bytes : {0, 100, 16'384, 1'000'000}) {
      const SharedBlob blob = make_blob(attachment_bytes);
      Collector<TypedResult<SharedBlob>> echoes;
      stub.echo(blob, kCallOptions, echoes.make_callback());
      echoes.add_value(stub.echo_blocking(blob, kCallOptions));
      echoes.add_value(sync_wait(await_echo(stub, blob)));
      for (const TypedResult<SharedBlob>& echo : echoes.take_values(3))
        EXPECT_TRUE(serialize_blob(echo.get_response()) == serialize_blob(blob)) << attachment_bytes;
    }
  }
  static Task<TypedResult<SharedBlob>> await_echo(const BlobsClient& stub, const SharedBlob& blob) {
    co_return co_await stub.echo_later({blob.message, blob.attachment}, kCallOptions);
  }

  Blobs blobs;
};

INSTANTIATE_TEST_SUITE_P(, AttachmentStubTest, ::testing::Values(Dispatch::kInline, Dispatch::kWorkerPool),
                         get_dispatch_name);

TEST_P(AttachmentStubTest, EchoesThroughEachFormOfCall) {
  start_service();
  expect_echoes(session);
}

TEST_P(AttachmentStubTest, RetrySendsTheAttachmentAgain) {
  start_service();
  const SharedBlob blob = make_blob(100'000);
  blobs.refusal_count = 2;
  const auto echo = BlobsClient(make_retrying_session(session)).echo_blocking(blob, kCallOptions);
  EXPECT_TRUE(serialize_blob(echo.get_response()) == serialize_blob(blob));
  EXPECT_EQ(blobs.refusal_count, -1);
}

TEST_P(AttachmentStubTest, InterceptorsSeeWholeMessages) {
  const auto expect_whole_blob = [](ByteView bytes) {
    Blob blob;
    EXPECT_TRUE(Codec<Blob>::decode_message(bytes, blob));
    EXPECT_EQ(blob.crpc_attachment().size(), blob.version());
  };
  const auto observe_reply = [=](ServerCall& call) {
    call.add_reply_observer([=](const CallResult& result) { expect_whole_blob(result.response()); });
  };
  start_service({.interceptor = observe_reply},
                {.client_interceptor = [=](ClientCall& call) { expect_whole_blob(call.request()); }});
  expect_echoes(make_retrying_session(session));
}

TEST_P(AttachmentStubTest, ServesAClientThatUsesThePlainField) {
  start_service();
  const std::string request = serialize_blob(make_blob(100'000));
  const CallResult result = call_text(BlobsService::kEcho.id, request);
  Blob response;
  ASSERT_TRUE(Codec<Blob>::decode_message(result.response(), response));
  EXPECT_TRUE(response.SerializeAsString() == request);
}

TEST(AttachmentField, DecodesAsProtocolBuffersDoes) {
  SharedBlob first = make_blob(5);
  first.message.mutable_origin()->set_host("host");
  const std::string valid_input = serialize_blob(make_blob(3)) + serialize_blob(first);
  std::minstd_rand random(1);
  int valid_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    std::string input =
        valid_input.substr(0, index % 2 == 0 ? valid_input.size() : random() % valid_input.size());
    for (int count = index % 3; count > 0 && !input.empty(); --count)
      input[random() % input.size()] = static_cast<char>(random());
    Blob expected;
    const bool is_valid = expected.ParsePartialFromString(input) && expected.IsInitialized();
    SharedBlob actual;
    ASSERT_EQ(Codec<SharedBlob>::decode_message(as_bytes(input), actual), is_valid) << index;
    if (!is_valid) continue;
    ++valid_count;
    ASSERT_EQ(as_text(actual.attachment.get_view()), expected.crpc_attachment()) << index;
    expected.clear_crpc_attachment();
    ASSERT_EQ(actual.message.SerializeAsString(), expected.SerializeAsString()) << index;
  }
  EXPECT_GT(valid_count, 5000);
}

}  // namespace
}  // namespace crpc::test
