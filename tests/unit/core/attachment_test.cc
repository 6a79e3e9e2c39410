#include "crpc/attachment.h"

#include "simulation_fixture.h"

namespace crpc::test {
namespace {

using Named = WithAttachment<std::string>;
constexpr Method<Named, Named> kExchange{kCustom};

Buffer make_buffer(std::size_t size) { return Buffer::copy_from(as_bytes(make_payload(size))); }

class AttachmentTest : public SimulationTest {
 protected:
  /// The handler keeps its request, and answers with `response`.
  void start_service() {
    start_nodes();
    kExchange.register_handler(server->get_endpoint(), [this](Named request) {
      received_request = std::move(request);
      return response;
    });
  }
  void submit_request(const Named& request, const CallOptions& options = {}) {
    result.reset();
    kExchange.call(session, request, options,
                   [this](TypedResult<Named> value) { result = std::move(value); });
  }
  const Named& wait_for_response() {
    wait_until([this] { return result.has_value(); });
    return result->get_response();
  }

  Named response;
  std::optional<Named> received_request;
  std::optional<TypedResult<Named>> result;
};

TEST_F(AttachmentTest, EverySizeArrivesIntactUnderLossAndWithMetadata) {
  simulation.set_default_link({.faults = {.loss = 0.05}});
  start_service();
  Metadata metadata;
  metadata.set("trace", "1");
  for (const std::size_t message_bytes : {0, 7, 1394, 1395, 30'000}) {
    for (const std::size_t attachment_bytes : {0, 1, 2000, 16'383, 16'384, 65'536, 300'001}) {
      const Named request(make_payload(message_bytes, 1), make_buffer(attachment_bytes));
      response = {make_payload(message_bytes, 2), make_buffer(attachment_bytes + 1)};
      submit_request(request, {.metadata = metadata});
      const Named& received_response = wait_for_response();
      EXPECT_EQ(received_request->message, request.message);
      EXPECT_EQ(as_text(received_request->attachment.get_view()), as_text(request.attachment.get_view()));
      EXPECT_EQ(received_response.message, response.message);
      EXPECT_EQ(as_text(received_response.attachment.get_view()), as_text(response.attachment.get_view()));
    }
  }
}

// A program must not modify the bytes, but a late modification shows that the library has made no copy.
TEST_F(AttachmentTest, SenderCopiesNoLargeAttachment) {
  start_service();
  const Named request("put", make_buffer(1 << 20));
  response = {"stored", make_buffer(1 << 20)};
  const auto get_last_byte = [](const Named& value) -> std::byte& {
    return value.attachment.data()[(1 << 20) - 1];
  };
  submit_request(request);
  get_last_byte(request) ^= std::byte{1};
  wait_until([this] { return received_request.has_value(); });
  get_last_byte(response) ^= std::byte{1};
  EXPECT_EQ(get_last_byte(wait_for_response()), get_last_byte(response));
  EXPECT_EQ(get_last_byte(*received_request), get_last_byte(request));
}

TEST_F(AttachmentTest, ReceiverSharesTheBytesOfTheMessage) {
  start_nodes();
  Buffer request_bytes;
  kExchange.register_handler(server->get_endpoint(), [&](const Named& request, TypedCall<Named> call) {
    request_bytes = call.get_call().share_request();
    EXPECT_EQ(request.attachment.data(), request_bytes.data() + 4 + request.message.size());
    call.respond(request);
  });
  submit_request({"echo", make_buffer(100'000)});
  EXPECT_EQ(as_text(wait_for_response().attachment.get_view()), make_payload(100'000));

  const CallResult untyped_result = run_call(kCustom, as_text(request_bytes.get_view()));
  const TypedResult<Named> typed_result = kExchange.decode_result(untyped_result);
  EXPECT_EQ(typed_result.get_response().attachment.data(), &untyped_result.response()[8]);
}

TEST_F(AttachmentTest, LimitsCountTheAttachment) {
  start_service();
  const Buffer attachment(Limits().max_message_bytes);
  submit_request({"a", attachment});
  wait_until([this] { return result.has_value(); });
  EXPECT_EQ(result->status, Status::kRequestTooLarge);
  response = {"a", attachment};
  submit_request({});
  wait_until([this] { return result.has_value(); });
  EXPECT_EQ(result->status, Status::kResponseTooLarge);
}

TEST_F(AttachmentTest, TruncatedRequestIsRefused) {
  start_service();
  for (const std::string_view request : {std::string_view("\0\0\0", 3), std::string_view("\2\0\0\0a", 5)})
    EXPECT_THAT(run_call(kCustom, request), match_refusal(Status::kInvalidMessage, "does not parse"));
  EXPECT_FALSE(received_request);
}

TEST(BufferTest, RangeSharesBytesAndOutlivesOriginal) {
  Buffer buffer = Buffer::copy_from(as_bytes("abcdef"));
  const Buffer range = buffer.share_range(1, 4).share_range(1, 2);
  EXPECT_EQ(range.data(), buffer.data() + 2);
  EXPECT_TRUE(buffer.share_range(6, 0).empty());
  buffer = {};
  EXPECT_EQ(as_text(range.get_view()), "cd");
  EXPECT_THAT([&] { range.share_range(1, 2); },
              match_error("offset 1 and size 2 exceed the buffer's 2 bytes"));
  EXPECT_THAT([&] { range.share_range(3, SIZE_MAX); }, match_error("exceed"));
}

}  // namespace
}  // namespace crpc::test
