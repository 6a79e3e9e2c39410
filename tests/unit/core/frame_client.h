#pragma once

#include "core/connection/key_exchange.h"
#include "crypto/packet_protector.h"
#include "unit/core/simulation_fixture.h"
#include "wire/frame_decoder.h"

namespace crpc::test {

template <class Frame, class... Fields>
std::string make_frame(std::string_view payload, const Fields&... fields) {
  std::array<std::byte, detail::kFrameBytes<Frame>> bytes{};
  if constexpr (requires(Frame frame) { frame.payload_bytes; }) {
    detail::encode_frame<Frame>(bytes.data(), fields..., payload.size());
  } else {
    detail::encode_frame<Frame>(bytes.data(), fields...);
  }
  return std::string(as_text(bytes)).append(payload);
}

inline detail::CallParameters make_parameters(MethodId method, Duration budget = 1s) {
  return {method, detail::CallParameters::encode_budget(budget)};
}

inline std::string make_entry(MethodId method = kEcho, std::string_view payload = "a", Duration budget = 1s) {
  const detail::RequestEntry entry{payload.size(), make_parameters(method, budget)};
  return std::string(as_text(detail::get_layout_bytes(entry))).append(payload);
}

inline std::string make_run(std::uint64_t first_sequence, std::string_view entries) {
  return make_frame<detail::RequestsFrame>(entries, first_sequence);
}

inline std::string make_request(std::uint64_t sequence, MethodId method = kEcho,
                                std::string_view payload = "a", Duration budget = 1s) {
  return make_run(sequence, make_entry(method, payload, budget));
}

template <class Body>
Body parse_control(const RecordedDatagram& datagram) {
  Body body{};
  datagram.bytes.copy(reinterpret_cast<char*>(&body), sizeof(body));
  return body;
}

template <class Body>
detail::HandshakeParameters parse_parameters(const RecordedDatagram& datagram) {
  return detail::read_handshake_parameters<Body>(as_bytes(datagram.bytes)).value();
}

/// Returns `message` with the tag of the first key of `credentials`, whatever key id `message` states.
inline std::string append_control_tag(std::string_view message, const Credentials& credentials) {
  const detail::KeyRing ring(credentials);
  return std::string(message).append(
      as_text(ring.compute_tag(ring.get_key_ids().front(), as_bytes(message))));
}

template <class Body>
std::string seal_control(const Body& body, const Credentials& credentials,
                         const detail::HandshakeParameters& parameters = {}) {
  const detail::ControlMessage message =
      detail::encode_handshake_message(detail::get_layout_bytes(body), parameters);
  return append_control_tag(as_text({message.data(), message.size()}), credentials);
}

inline detail::KeyId get_key_id(const ClusterKey& key) { return detail::KeyRing(key).get_key_ids().front(); }

/// A HELLO that asks for a connection under `key`. `seed` selects its nonce and its ephemeral key.
struct ConnectionRequest {
  ConnectionRequest(const ClusterKey& key, std::uint64_t seed)
      : hello{.header = {DatagramType::kHello, get_key_id(key)},
              .handshake = {seed, std::bit_cast<detail::Nonce>(std::array{seed, seed})},
              .min_version = detail::kProtocolVersion,
              .max_version = detail::kProtocolVersion,
              .max_datagram_bytes = 1472,
              .max_message_bytes = 1 << 24},
        exchange(detail::KeyRing(key), hello.header.key_id, hello.handshake),
        parameters{.key_ids = {hello.header.key_id},
                   .key_exchange = exchange.write_message([seed](std::span<std::byte> output) {
                     std::ranges::copy(as_bytes(make_payload(output.size(), seed)), output.begin());
                   })} {}

  detail::Hello hello;
  detail::KeyExchange exchange;
  detail::HandshakeParameters parameters;
};

/// A connection to the fixture's server that sends exactly the frames that a test gives it.
class FrameClient {
 public:
  explicit FrameClient(SimulationTest& fixture) : fixture_(fixture), address_(fixture.client->get_address()) {
    ++address_.port;
    ConnectionRequest request(fixture.key, fixture.simulation.get_time().time_since_epoch().count());
    send_datagram(seal_control(request.hello, fixture.key, request.parameters));
    const RecordedDatagram welcome = fixture.find_last_datagram(DatagramType::kWelcome);
    connection_id_ = parse_control<detail::Welcome>(welcome).connection_id;
    EXPECT_TRUE(
        request.exchange.read_message(parse_parameters<detail::Welcome>(welcome).key_exchange.value()));
    keys_ = request.exchange.derive_keys(detail::Role::kClient);
  }

  const detail::ConnectionKeys& get_keys() const { return keys_; }

  /// Sends one packet. Returns the frames of the answer as "response PAYLOAD", "refusal REASON",
  /// "data BEGIN-END", "key ID", "pending" or "receiving". An answer from the side table starts with
  /// "outcome".
  std::vector<std::string> exchange_frames(std::string frames) {
    frames.insert(0, as_text(detail::get_layout_bytes(client_header)));
    frames.resize(std::max(frames.size(), detail::kMinClientDatagramBytes));
    std::vector<std::byte> datagram(sizeof(detail::DataHeader) + frames.size() + protector_.get_tag_bytes());
    const auto* header = new (datagram.data())
        detail::DataHeader{DatagramType::kClientData, 0, 0, connection_id_, ++packet_number_};
    protector_.seal_packet(keys_, packet_number_, detail::get_layout_bytes(*header), as_bytes(frames),
                           &datagram[sizeof(*header)]);
    std::size_t index = fixture_.datagrams.size();
    send_datagram(as_text(datagram));
    fixture_.simulation.run_for(20us);  // The server holds PENDING for this long.
    std::vector<std::string> answers;
    for (; index < fixture_.datagrams.size(); ++index) {
      const RecordedDatagram& answer = fixture_.datagrams[index];
      if (answer.destination != address_) continue;
      if (answer.get_type() == DatagramType::kReset) return {"reset"};
      describe_datagram(as_bytes(answer.bytes), answers);
    }
    return answers;
  }

  detail::ClientHeader client_header{.watermark = 0, .datagram_limit = 1472, .window_order = 6};
  /// Of each datagram that exchange_frames has received.
  std::vector<unsigned> window_orders;

 private:
  void send_datagram(std::string_view bytes) {
    fixture_.deliver_datagram({address_, fixture_.server->get_address(), std::string(bytes)});
  }

  void describe_datagram(ByteView datagram, std::vector<std::string>& answers) {
    const auto& header = *detail::read_layout<detail::DataHeader>(datagram);
    std::vector<std::byte> plaintext(datagram.size() - sizeof(header) - protector_.get_tag_bytes());
    ASSERT_TRUE(protector_.open_packet(keys_, header.packet_number, detail::get_layout_bytes(header),
                                       datagram.subspan(sizeof(header)), plaintext.data()));
    window_orders.push_back(detail::read_layout<detail::AckHeader>(plaintext)->window_order);
    EXPECT_TRUE(detail::decode_server_frames(ByteView(plaintext).subspan(sizeof(detail::AckHeader)),
                                             [&](const auto& frame) { describe_frame(frame, answers); }));
  }

  static std::string describe_entry(const detail::AnswerEntry& entry) {
    switch (entry.get_kind()) {
      case detail::AnswerKind::kResponse:
        return fmt::format("response {}", as_text(entry.get_payload()));
      case detail::AnswerKind::kRefusal:
        return fmt::format("refusal {}", static_cast<int>(entry.get_payload().front()));
      case detail::AnswerKind::kFailure:
        return "failure";
      default:
        return entry.get_kind() == detail::AnswerKind::kPending ? "pending" : "receiving";
    }
  }

  template <class Frame>
  static void describe_frame(const Frame& frame, std::vector<std::string>& answers) {
    if constexpr (requires { typename Frame::Entry; }) {
      EXPECT_TRUE(detail::decode_entries(frame, [&](const detail::AnswerEntry& entry) {
        answers.push_back((Frame::kType == detail::FrameType::kOutcomes ? "outcome " : "") +
                          describe_entry(entry));
      }));
    } else if constexpr (Frame::kType == detail::FrameType::kData) {
      answers.push_back(
          fmt::format("data {}-{}", std::size_t{frame.offset}, frame.offset + frame.payload_bytes));
    } else if constexpr (Frame::kType == detail::FrameType::kKeyChoice) {
      answers.push_back(fmt::format("key {}", detail::KeyId{frame.proof.key_id}));
    } else if constexpr (Frame::kType != detail::FrameType::kHold) {
      answers.emplace_back("other");
    }
  }

  SimulationTest& fixture_;
  Address address_;
  detail::PacketProtector protector_{false};
  detail::ConnectionKeys keys_;
  std::uint64_t connection_id_ = 0;
  std::uint64_t packet_number_ = 0;
};

inline auto match_refusal_frame(detail::RefusalReason reason) {
  return ElementsAre(fmt::format("refusal {}", static_cast<int>(reason)));
}

}  // namespace crpc::test
