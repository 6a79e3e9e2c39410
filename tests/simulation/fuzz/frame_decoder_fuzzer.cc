// Decodes arbitrary bytes as client frames, server frames and handshake parameters, and reads every decoded
// byte.

#include <algorithm>
#include <string>
#include <vector>

#include "crpc/metadata.h"
#include "simulation/fuzz/require.h"
#include "wire/frame_decoder.h"
#include "wire/handshake_parameters.h"

namespace crpc::fuzz {
namespace {

void check_parameters(const detail::CallParameters& parameters) {
  const Duration time = parameters.get_remaining_time();
  require_property(
      detail::CallParameters{0, detail::CallParameters::encode_budget(time)}.get_remaining_time() == time,
      "a decoded time budget is encoded exactly");
}

void check_entry(const detail::RequestEntry& entry) {
  check_parameters(entry.parameters);
  const std::string message = std::string(as_text(entry.get_request())).append(as_text(entry.get_metadata()));
  require_property(as_text(entry.get_payload()).starts_with(message),
                   "a request and its metadata lie in the payload");
  require_property(entry.get_metadata().size() <= kMaxMetadataBytes, "metadata obeys the limit");
}

void check_entry(const detail::AnswerEntry& entry) {
  require_property(entry.get_kind() <= detail::AnswerKind::kGrant, "an answer has a defined kind");
}

template <class Frame>
void check_run(const Frame& frame) {
  std::string encoded;
  const bool is_well_formed = detail::decode_entries(frame, [&](const auto& entry) {
    encoded.append(as_text(detail::get_layout_bytes(entry))).append(as_text(entry.get_payload()));
    check_entry(entry);
  });
  const std::string_view run = as_text(detail::get_payload(frame));
  require_property(run.starts_with(encoded), "the decoded entries are a prefix of the run");
  require_property(is_well_formed == (encoded.size() == run.size()),
                   "a run is valid exactly if its entries fill it");
}

template <class Decoder>
void check_decoder(ByteView input, Decoder decode) {
  std::vector<std::byte> encoded;
  const bool is_well_formed = decode(input, [&]<class Frame>(const Frame& frame) {
    const auto append_bytes = [&](ByteView bytes) {
      encoded.insert(encoded.end(), bytes.begin(), bytes.end());
    };
    encoded.push_back(static_cast<std::byte>(Frame::kType));
    append_bytes(detail::get_layout_bytes(frame));
    if constexpr (requires { frame.payload_bytes; }) append_bytes(detail::get_payload(frame));
    if constexpr (requires { frame.parameters; }) check_parameters(frame.parameters);
    if constexpr (requires { typename Frame::Entry; }) check_run(frame);
  });
  require_property(as_text(input).starts_with(as_text(encoded)),
                   "the decoded frames are a prefix of the input");
  const bool is_at_end = encoded.size() == input.size() || input[encoded.size()] == std::byte{0};
  require_property(is_well_formed == is_at_end, "decoding succeeds exactly if it reaches the end or padding");
}

void check_handshake_parameters(ByteView input) {
  const std::optional<detail::HandshakeParameters> parameters = detail::decode_handshake_parameters(input);
  if (!parameters) return;
  const detail::Hello hello{.header = {detail::DatagramType::kHello, 0}};
  const detail::ControlMessage message =
      detail::encode_handshake_message(detail::get_layout_bytes(hello), *parameters);
  const std::optional<detail::HandshakeParameters> copy =
      detail::decode_handshake_parameters(ByteView(message.data(), message.size()).subspan(sizeof(hello)));
  require_property(copy == parameters, "decoded parameters fit a HELLO, and are encoded exactly");
}

}  // namespace
}  // namespace crpc::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const crpc::ByteView input = std::as_bytes(std::span(data, size));
  crpc::fuzz::check_decoder(
      input, [](auto... arguments) { return crpc::detail::decode_client_frames(arguments...); });
  crpc::fuzz::check_decoder(
      input, [](auto... arguments) { return crpc::detail::decode_server_frames(arguments...); });
  crpc::fuzz::check_handshake_parameters(input);
  return 0;
}
