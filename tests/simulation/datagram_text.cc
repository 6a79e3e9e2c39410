#include "simulation/datagram_text.h"

#include <fmt/format.h>

#include "wire/frame_decoder.h"

namespace crpc::simulation {
namespace {

using detail::DatagramType;
using detail::read_layout;

template <class Frame>
std::string describe_frame(const Frame& frame) {
  constexpr std::array kNames{"PADDING", "OPEN",     "REQUEST",  "PULL",    "POLL",    "CANCEL",  "RELEASE",
                              "CLOSE",   "FRAGMENT", "RESPONSE", "FAILURE", "REFUSAL", "PENDING", "TIMING"};
  std::string text = fmt::format(" [{}", kNames.at(static_cast<std::size_t>(Frame::kType)));
  const auto append_field = [&](std::string_view label, std::uint64_t value) {
    text += fmt::format("{}{}", label, value);
  };
  if constexpr (requires { frame.key; }) {
    append_field(" ", frame.key.get_session_index());
    append_field(".", frame.key.get_slot_index());
    append_field("#", frame.key.sequence);
  }
  if constexpr (requires { frame.generation; }) {
    append_field(" ", frame.session_index);
    append_field(" generation=", frame.generation);
    append_field(" slots=", frame.slot_count);
  }
  if constexpr (requires { frame.fragment_index; }) append_field(" index=", frame.fragment_index);
  if constexpr (requires { frame.first_fragment; }) {
    append_field(" first=", frame.first_fragment);
    append_field(" count=", frame.fragment_count);
  }
  if constexpr (requires { frame.reason; })
    append_field(" reason=", static_cast<std::uint64_t>(frame.reason));
  return text + "]";
}

std::string describe_data(const DatagramCipher::OpenedDatagram& datagram) {
  std::string text =
      fmt::format("c{} packet={}", datagram.connection_index, std::uint64_t{datagram.header.packet_number});
  const auto append_frame = [&](const auto& frame) { text += describe_frame(frame); };
  if (datagram.header.type == DatagramType::kClientData) {
    detail::decode_client_frames(datagram.plaintext, append_frame);
  } else if (const auto* echo = read_layout<detail::EchoHeader>(datagram.plaintext)) {
    text += fmt::format(" echo={} mask={:x} flags={}", std::uint64_t{echo->packet_number},
                        std::uint64_t{echo->received_mask}, echo->flags);
    detail::decode_server_frames(datagram.plaintext.subspan(sizeof(*echo)), append_frame);
  }
  return text;
}

}  // namespace

std::string describe_datagram(DatagramCipher& cipher, ByteView datagram) {
  if (const auto opened = cipher.open_datagram(datagram)) return describe_data(*opened);
  if (const auto* hello = read_layout<detail::Hello>(datagram);
      hello != nullptr && has_type(datagram, DatagramType::kHello)) {
    return fmt::format("HELLO purpose={}", static_cast<int>(hello->purpose));
  }
  if (const auto* notice = read_layout<detail::Notice>(datagram);
      notice != nullptr && has_type(datagram, DatagramType::kNotice)) {
    return fmt::format("NOTICE reason={} value={}", static_cast<int>(notice->reason),
                       std::uint64_t{notice->value});
  }
  if (has_type(datagram, DatagramType::kWelcome)) return "WELCOME";
  return has_type(datagram, DatagramType::kReset) ? "RESET" : "invalid";
}

}  // namespace crpc::simulation
