#include "simulation/datagram_text.h"

#include <fmt/format.h>

#include <map>

#include "wire/frame_decoder.h"

namespace crpc::simulation {
namespace {

using detail::DatagramType;
using detail::FrameType;
using detail::read_layout;

std::string describe_type(FrameType type) {
  static const std::map<FrameType, std::string> kNames{{FrameType::kRequests, "REQUESTS"},
                                                       {FrameType::kPush, "PUSH"},
                                                       {FrameType::kPull, "PULL"},
                                                       {FrameType::kCancel, "CANCEL"},
                                                       {FrameType::kRelease, "RELEASE"},
                                                       {FrameType::kPoll, "POLL"},
                                                       {FrameType::kPing, "PING"},
                                                       {FrameType::kClose, "CLOSE"},
                                                       {FrameType::kAnswers, "ANSWERS"},
                                                       {FrameType::kOutcomes, "OUTCOMES"},
                                                       {FrameType::kData, "DATA"},
                                                       {FrameType::kTiming, "TIMING"},
                                                       {FrameType::kMoreOutcomes, "MORE_OUTCOMES"},
                                                       {FrameType::kHold, "HOLD"},
                                                       {FrameType::kMtuProbe, "MTU_PROBE"},
                                                       {FrameType::kMtuReply, "MTU_REPLY"},
                                                       {FrameType::kPathChallenge, "PATH_CHALLENGE"},
                                                       {FrameType::kPathResponse, "PATH_RESPONSE"},
                                                       {FrameType::kKeyOffer, "KEY_OFFER"},
                                                       {FrameType::kKeyChoice, "KEY_CHOICE"},
                                                       {FrameType::kMethod, "METHOD"},
                                                       {FrameType::kMethodAlias, "METHOD_ALIAS"}};
  return kNames.contains(type) ? kNames.at(type) : fmt::format("type={}", static_cast<int>(type));
}

std::string describe_entry(const detail::RequestEntry& entry) {
  return fmt::format("{}B", entry.get_payload().size());
}

std::string describe_entry(const detail::AnswerEntry& entry) {
  constexpr std::array kNames{"RESPONSE", "FAILURE", "REFUSAL", "PENDING", "RECEIVING", "GRANT"};
  const char* name = kNames.at(static_cast<std::size_t>(entry.get_kind()));
  if (entry.get_kind() != detail::AnswerKind::kRefusal) return name;
  return fmt::format("{}({})", name, static_cast<int>(entry.get_payload().front()));
}

template <class Frame>
std::string describe_frame(const Frame& frame) {
  std::string text = " [" + describe_type(Frame::kType);
  const auto append_field = [&](std::string_view label, std::uint64_t value) {
    text += fmt::format("{}{}", label, value);
  };
  if constexpr (requires { typename Frame::Entry; }) {
    std::uint64_t sequence = frame.first_sequence;
    detail::decode_entries(
        frame, [&](const auto& entry) { text += fmt::format(" #{}:{}", sequence++, describe_entry(entry)); });
  } else {
    if constexpr (requires { frame.first_sequence; }) append_field(" #", frame.first_sequence);
    if constexpr (requires { frame.sequence; }) append_field(" #", frame.sequence);
    if constexpr (requires { frame.sequence_count; }) append_field(" count=", frame.sequence_count);
    if constexpr (requires { frame.packet_number; }) append_field(" packet=", frame.packet_number);
    if constexpr (requires { frame.offset; }) append_field(" ", frame.offset);
    if constexpr (requires { frame.payload_bytes; }) append_field("+", frame.payload_bytes);
    if constexpr (requires { frame.byte_count; }) append_field("+", frame.byte_count);
    if constexpr (requires { frame.request_bytes; }) append_field("/", frame.request_bytes);
    if constexpr (requires { frame.response_bytes; }) append_field("/", frame.response_bytes);
    if constexpr (requires { frame.allowance_bytes; }) append_field(" allowance=", frame.allowance_bytes);
    if constexpr (requires { frame.expected_response_kib; })
      append_field(" expected_kib=", frame.expected_response_kib);
    if constexpr (requires { frame.is_in_window; }) append_field(" in_window=", frame.is_in_window);
  }
  return text + "]";
}

std::string describe_data(const DatagramCipher::OpenedDatagram& datagram) {
  std::string text =
      fmt::format("c{} packet={}", datagram.connection_index, std::uint64_t{datagram.header.packet_number});
  const auto append_frame = [&](const auto& frame) { text += describe_frame(frame); };
  const auto* header = read_layout<detail::ClientHeader>(datagram.plaintext);
  if (header != nullptr && datagram.header.type == DatagramType::kClientData) {
    text += fmt::format(" watermark={} limit={}", std::uint64_t{header->watermark},
                        std::uint64_t{header->datagram_limit});
    detail::decode_client_frames(datagram.plaintext.subspan(sizeof(*header)), append_frame);
  } else if (const auto* ack = read_layout<detail::AckHeader>(datagram.plaintext)) {
    text += fmt::format(" ack={} mask={:x} flags={} window_order={}", std::uint64_t{ack->largest_acked},
                        std::uint64_t{ack->ack_mask}, ack->flags, ack->window_order);
    detail::decode_server_frames(datagram.plaintext.subspan(sizeof(*ack)), append_frame);
  }
  return text;
}

}  // namespace

std::string describe_datagram(DatagramCipher& cipher, ByteView datagram) {
  if (const auto opened = cipher.open_datagram(datagram)) return describe_data(*opened);
  if (const auto* hello = read_layout<detail::Hello>(datagram);
      hello != nullptr && has_type(datagram, DatagramType::kHello)) {
    return fmt::format("HELLO purpose={} client_id={:x} key_id={:x}", static_cast<int>(hello->purpose),
                       std::uint64_t{hello->handshake.client_connection_id},
                       detail::KeyId{hello->header.key_id});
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
