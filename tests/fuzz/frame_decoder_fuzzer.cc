// Decodes arbitrary bytes as client frames and as server frames, and reads every decoded byte.

#include <algorithm>
#include <vector>

#include "fuzz/require.h"
#include "wire/frame_decoder.h"

namespace crpc::fuzz {
namespace {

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
    if constexpr (requires { frame.status; })
      require_property(!to_string(frame.status).empty(), "a status has a name");
    if constexpr (requires { frame.budget; }) {
      const Duration time = frame.budget.get_remaining_time();
      require_property(detail::TimeBudget::encode(time, false).get_remaining_time() == time,
                       "a decoded time budget is encoded exactly");
    }
  });
  require_property(as_text(input).starts_with(as_text(encoded)),
                   "the decoded frames are a prefix of the input");
  const bool is_at_end = encoded.size() == input.size() || input[encoded.size()] == std::byte{0};
  require_property(is_well_formed == is_at_end, "decoding succeeds exactly if it reaches the end or padding");
}

}  // namespace
}  // namespace crpc::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const crpc::ByteView input = std::as_bytes(std::span(data, size));
  crpc::fuzz::check_decoder(
      input, [](auto... arguments) { return crpc::detail::decode_client_frames(arguments...); });
  crpc::fuzz::check_decoder(
      input, [](auto... arguments) { return crpc::detail::decode_server_frames(arguments...); });
  return 0;
}
