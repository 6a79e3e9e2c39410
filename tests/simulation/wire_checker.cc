#include "simulation/wire_checker.h"

#include <algorithm>

#include "simulation/datagram_text.h"
#include "wire/frame_decoder.h"
#include "wire/handshake_parameters.h"

namespace crpc::simulation {
namespace {

using detail::DatagramType;
using detail::read_layout;

/// Long enough that ciphertext does not contain these bytes by chance.
constexpr std::size_t kVisiblePayloadBytes = 12;
/// A client's timers start with its poll, and the datagram leaves at its end.
constexpr Duration kMaxPollDuration = std::chrono::milliseconds(5);

std::uint64_t get_client_connection_id(ByteView handshake_datagram) {
  return read_layout<detail::HandshakeId>(handshake_datagram.subspan(sizeof(detail::ControlHeader)))
      ->client_connection_id;
}

bool is_well_formed(ByteView plaintext, bool is_from_client) {
  const std::size_t header_bytes = is_from_client ? sizeof(detail::ClientHeader) : sizeof(detail::AckHeader);
  if (plaintext.size() < header_bytes) return false;
  const ByteView frames = plaintext.subspan(header_bytes);
  return is_from_client ? detail::validate_client_frames(frames, [](const detail::RequestEntry& /*entry*/) {})
                        : detail::validate_server_frames(frames).has_value();
}

}  // namespace

void WireChecker::trace_datagram(std::string_view action, const testing::Datagram& datagram) {
  if (!cluster_.is_tracing()) return;
  cluster_.write_trace("  {} m{}:{} > m{}:{} {} B {}", action, cluster_.get_machine(datagram.source).index,
                       datagram.source.port, cluster_.get_machine(datagram.destination).index,
                       datagram.destination.port, datagram.bytes.size(),
                       describe_datagram(cluster_.cipher, datagram.bytes));
}

void WireChecker::check_sent_datagram(const testing::Datagram& datagram) {
  trace_datagram("send", datagram);
  const auto time = static_cast<std::uint64_t>(cluster_.simulation.get_time().time_since_epoch().count());
  std::uint64_t& digest = cluster_.result.digest;
  digest = (digest ^ time) * 0x100000001b3 + std::hash<std::string_view>()(as_text(datagram.bytes.last(16)));

  check_mtu(datagram, cluster_.get_machine(datagram.source));
  if (has_type(datagram.bytes, DatagramType::kClientData) ||
      has_type(datagram.bytes, DatagramType::kServerData)) {
    check_data(datagram);
  } else if (!has_type(datagram.bytes, DatagramType::kHello)) {
    check_control_reply(datagram);
  } else if (const auto parameters = detail::read_handshake_parameters<detail::Hello>(datagram.bytes);
             parameters->key_exchange) {
    if (parameters->is_resumption) {
      const auto& request = *read_layout<detail::ResumptionRequest>(*parameters->key_exchange);
      requested_secrets_[read_layout<detail::Hello>(datagram.bytes)->handshake.client_nonce] = {
          request.connection_id, request.secret_index};
    }
    record_request(datagram, get_client_connection_id(datagram.bytes));
  }
}

SilenceMonitor::Conversation& WireChecker::record_request(const testing::Datagram& datagram,
                                                          std::uint64_t connection_id) {
  const Machine& client = cluster_.get_machine(datagram.source);
  const SilenceMonitor::PairId pair_id{client.index, client.generation,
                                       cluster_.get_machine(datagram.destination).index};
  const TimePoint now = datagram.departure_time + client.clock_offset;
  cluster_.silences.record_connection(pair_id, connection_id, now, client.options.tuning.give_up_timeout);
  SilenceMonitor::Conversation& conversation = cluster_.silences.get_conversation(pair_id, connection_id);
  conversation.record_request(now, client.options.tuning.failure_timeout - kMaxPollDuration);
  return conversation;
}

void WireChecker::check_mtu(const testing::Datagram& datagram, const Machine& machine) {
  const std::uint32_t mtu = machine.options.tuning.mtu;
  cluster_.require(datagram.bytes.size() + kIpv4AndUdpHeaderBytes <= mtu, "mtu",
                   "a datagram of {} bytes exceeds the MTU of {}", datagram.bytes.size(), mtu);
}

void WireChecker::check_control_reply(const testing::Datagram& datagram) {
  const std::uint64_t token = has_type(datagram.bytes, DatagramType::kReset)
                                  ? std::uint64_t{read_layout<detail::Reset>(datagram.bytes)->datagram_suffix}
                                  : get_client_connection_id(datagram.bytes);
  const auto [begin, end] = stimuli_.equal_range(token);
  // The smallest cause that suffices leaves the larger ones to larger replies.
  auto cause = end;
  for (auto entry = begin; entry != end; ++entry) {
    const Stimulus& stimulus = entry->second;
    if (stimulus.byte_count >= datagram.bytes.size() && stimulus.source == datagram.destination &&
        stimulus.destination == datagram.source &&
        (cause == end || stimulus.byte_count < cause->second.byte_count))
      cause = entry;
  }
  cluster_.require(cause != end, "amplification",
                   "a control datagram of {} bytes answers no datagram of at least that size",
                   datagram.bytes.size());
  if (cause != end) stimuli_.erase(cause);
  if (!has_type(datagram.bytes, DatagramType::kWelcome)) return;

  const auto& welcome = *read_layout<detail::Welcome>(datagram.bytes);
  // A repeated HELLO gets its first WELCOME again.
  const std::string key_exchange(
      as_text(*detail::read_handshake_parameters<detail::Welcome>(datagram.bytes)->key_exchange));
  const auto [entry, is_new] = key_exchanges_.emplace(welcome.connection_id, key_exchange);
  cluster_.require(entry->second == key_exchange, "connection-id", "connection id {:x} was issued twice",
                   std::uint64_t{welcome.connection_id});
  if (!is_new) return cluster_.count_event("wire", "repeated_welcome");
  if (const auto secret = requested_secrets_.find(welcome.handshake.client_nonce);
      secret != requested_secrets_.end()) {
    cluster_.count_event("wire", "resumption");
    cluster_.require(used_secrets_.insert(secret->second).second, "resumption",
                     "secret {} of connection {:x} has opened two connections", secret->second.second,
                     secret->second.first);
  }
  const detail::ConnectionKeys& keys = cluster_.cipher.add_connection(welcome);
  cluster_.require(
      traffic_keys_.insert(keys.send_key).second && traffic_keys_.insert(keys.receive_key).second, "nonce",
      "connection {} repeats a traffic key", connections_.size());
  connections_.push_back(
      {{datagram.destination},
       datagram.source,
       welcome.connection_id,
       FrameChecker(cluster_, history_, credits_, connections_.size(),
                    cluster_.get_machine(datagram.source).generation, welcome.header.key_id),
       welcome.handshake.client_connection_id});
  credits_.record_server(connections_.size() - 1, welcome.incarnation);
}

void WireChecker::check_data(const testing::Datagram& datagram) {
  const auto opened = cluster_.cipher.open_datagram(datagram.bytes);
  cluster_.require(opened.has_value(), "encoding", "a data datagram matches the keys of no handshake");
  if (!opened) return;
  Connection& connection = connections_[opened->connection_index];
  const bool is_from_client = opened->header.type == DatagramType::kClientData;
  if (is_from_client) {
    connection.client = &cluster_.get_machine(datagram.source);
    const bool is_first = connection.conversation == nullptr;
    connection.conversation = &record_request(datagram, connection.client_id);
    if (is_first) {
      // The client has accepted the WELCOME.
      connection.conversation->record_answer(datagram.departure_time + connection.client->clock_offset);
      record_request(datagram, connection.client_id);
    }
    cluster_.require(datagram.destination == connection.server || cluster_.may_impersonate_server,
                     "server-identity",
                     "the client of connection {} accepted the WELCOME of a server that it did not dial",
                     opened->connection_index);
  } else {
    check_server_destination(connection, datagram);
  }
  check_mtu(datagram, is_from_client ? cluster_.get_machine(datagram.destination) : *connection.client);
  const std::uint64_t packet_number = opened->header.packet_number;
  const std::uint64_t previous_number = std::exchange(
      is_from_client ? connection.client_packet_number : connection.server_packet_number, packet_number);
  cluster_.require(packet_number > previous_number, "nonce", "packet {} follows packet {} under the same key",
                   packet_number, previous_number);

  const ByteView plaintext = opened->plaintext;
  const bool is_valid = is_well_formed(plaintext, is_from_client);
  cluster_.require(is_valid, "encoding", "packet {} has a malformed frame", packet_number);
  if (!is_valid) return;
  const auto check_frame = [&]<class Frame>(const Frame& frame) {
    check_payload_is_hidden(frame, datagram.bytes);
    if constexpr (std::is_same_v<Frame, detail::PathChallengeFrame>)
      connection.challenged_addresses[frame.token] = datagram.destination;
    if constexpr (std::is_same_v<Frame, detail::PathResponseFrame>)
      connection.validated_addresses.insert(connection.challenged_addresses[frame.token]);
  };
  if (is_from_client) {
    detail::decode_client_frames(plaintext.subspan(sizeof(detail::ClientHeader)), check_frame);
    connection.frames.check_client_packet(packet_number, plaintext);
  } else {
    detail::decode_server_frames(plaintext.subspan(sizeof(detail::AckHeader)), check_frame);
    connection.frames.check_server_packet(plaintext, datagram.departure_time);
  }
}

void WireChecker::check_server_destination(const Connection& connection, const testing::Datagram& datagram) {
  if (connection.validated_addresses.contains(datagram.destination)) return;
  cluster_.count_event("wire", "unvalidated_address");
  std::int64_t& unanswered_bytes = unanswered_bytes_[{connection.id, datagram.destination}];
  unanswered_bytes -= std::ssize(datagram.bytes);
  cluster_.require(unanswered_bytes >= 0, "amplification",
                   "the server sent more to the unvalidated address {} than it received from there",
                   datagram.destination.to_string());
}

template <class Frame>
void WireChecker::check_payload_is_hidden(const Frame& frame, ByteView datagram) {
  if constexpr (requires { frame.payload_bytes; }) {
    if (cluster_.is_insecure || frame.payload_bytes < kVisiblePayloadBytes) return;
    const std::string_view sample = as_text(detail::get_payload(frame).last(kVisiblePayloadBytes));
    cluster_.require(as_text(datagram).find(sample) == std::string_view::npos, "confidentiality",
                     "a payload is visible in a secure datagram");
  }
}

void WireChecker::record_received_datagram(const testing::Datagram& datagram) {
  trace_datagram("receive", datagram);
  const ByteView bytes = datagram.bytes;
  if (!has_type(bytes, DatagramType::kServerData)) {
    if (bytes.size() < sizeof(detail::ControlHeader) + sizeof(detail::HandshakeId)) return;
    const bool is_hello = has_type(bytes, DatagramType::kHello);
    const std::uint64_t token =
        is_hello ? get_client_connection_id(bytes) : detail::get_datagram_suffix(bytes);
    stimuli_.emplace(token, Stimulus{datagram.source, datagram.destination, bytes.size()});
    if (has_type(bytes, DatagramType::kClientData))
      unanswered_bytes_[{read_layout<detail::DataHeader>(bytes)->connection_id, datagram.source}] +=
          std::ssize(bytes);
    return;
  }
  const auto opened = cluster_.cipher.open_datagram(bytes);
  if (!opened) return;
  Connection& connection = connections_[opened->connection_index];
  if (cluster_.has_violation() || connection.client != &cluster_.get_machine(datagram.destination)) return;
  connection.frames.record_delivered_packet(opened->plaintext);
  if (opened->header.packet_number > connection.delivered_packet_number) {
    connection.delivered_packet_number = opened->header.packet_number;
    connection.conversation->record_answer(cluster_.get_local_time(*connection.client));
  }
}

}  // namespace crpc::simulation
