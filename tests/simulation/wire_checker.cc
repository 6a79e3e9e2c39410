#include "simulation/wire_checker.h"

#include <algorithm>

#include "simulation/datagram_text.h"
#include "wire/frame_decoder.h"

namespace crpc::simulation {
namespace {

using detail::DatagramType;
using detail::FrameType;
using detail::read_layout;

constexpr std::size_t kIpv4AndUdpHeaderBytes = 28;
/// Long enough that ciphertext does not contain these bytes by chance.
constexpr std::size_t kVisiblePayloadBytes = 12;

std::uint64_t get_client_connection_id(ByteView handshake_datagram) {
  return read_layout<detail::HandshakeId>(handshake_datagram.subspan(sizeof(detail::ControlHeader)))
      ->client_connection_id;
}

}  // namespace

WireChecker::TransmittedCall* WireChecker::Connection::find_call(const detail::CallKey& key) {
  auto& slot = calls[key.slot_id];
  const auto entry = slot.find(key.sequence);
  return entry != slot.end() ? &entry->second : nullptr;
}

bool WireChecker::TransmittedCall::is_pull_abandoned() const {
  if (!record->completion || record->completion->execution != Execution::kExecuted) return false;
  const Status status = record->completion->status;
  return status == Status::kTimeout || status == Status::kCancelled || status == Status::kClosed;
}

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
  }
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
  const auto cause = std::find_if(stimuli_.begin(), stimuli_.end(), [&](const Stimulus& stimulus) {
    return stimulus.token == token && stimulus.byte_count >= datagram.bytes.size() &&
           stimulus.source == datagram.destination && stimulus.destination == datagram.source;
  });
  cluster_.require(cause != stimuli_.end(), "amplification",
                   "a control datagram of {} bytes answers no datagram of at least that size",
                   datagram.bytes.size());
  if (cause != stimuli_.end()) stimuli_.erase(cause);
  if (!has_type(datagram.bytes, DatagramType::kWelcome)) return;

  const auto& welcome = *read_layout<detail::Welcome>(datagram.bytes);
  cluster_.require(connection_ids_.insert(welcome.connection_id).second, "connection-id",
                   "connection id {:x} was issued twice", std::uint64_t{welcome.connection_id});
  const detail::ConnectionKeys& keys = cluster_.cipher.add_connection(welcome);
  cluster_.require(
      traffic_keys_.insert(keys.send_key).second && traffic_keys_.insert(keys.receive_key).second, "nonce",
      "connection {} repeats a traffic key", connections_.size());
  connections_.push_back({datagram.destination, datagram.destination, datagram.source,
                          cluster_.get_machine(datagram.source).generation});
}

void WireChecker::check_data(const testing::Datagram& datagram) {
  const auto opened = cluster_.cipher.open_datagram(datagram.bytes);
  cluster_.require(opened.has_value(), "encoding", "a data datagram matches the keys of no handshake");
  if (!opened) return;
  Connection& connection = connections_[opened->connection_index];
  const bool is_from_client = opened->header.type == DatagramType::kClientData;
  if (is_from_client) {
    connection.client = datagram.source;
    cluster_.require(datagram.destination == connection.server || cluster_.may_impersonate_server,
                     "server-identity",
                     "the client of connection {} accepted the WELCOME of a server that it did not dial",
                     opened->connection_index);
  }
  check_mtu(datagram, cluster_.get_machine(is_from_client ? datagram.destination : connection.client));
  const std::uint64_t packet_number = opened->header.packet_number;
  const std::uint64_t previous_number = std::exchange(
      is_from_client ? connection.client_packet_number : connection.server_packet_number, packet_number);
  cluster_.require(packet_number > previous_number, "nonce", "packet {} follows packet {} under the same key",
                   packet_number, previous_number);

  bool is_well_formed = false;
  if (is_from_client) {
    is_well_formed = detail::decode_client_frames(opened->plaintext, [&](const auto& frame) {
      check_payload_is_hidden(frame, datagram.bytes);
      check_client_frame(connection, frame);
    });
  } else if (opened->plaintext.size() >= sizeof(detail::EchoHeader)) {
    const ByteView frames = opened->plaintext.subspan(sizeof(detail::EchoHeader));
    is_well_formed = detail::decode_server_frames(frames, [&]<class Frame>(const Frame& frame) {
      check_payload_is_hidden(frame, datagram.bytes);
      if constexpr (Frame::kType == FrameType::kRefusal) {
        if (TransmittedCall* call = connection.find_call(frame.key)) history_.record_refusal(*call->record);
      }
    });
  }
  cluster_.require(is_well_formed, "encoding", "packet {} has a malformed frame", packet_number);
}

template <class Frame>
void WireChecker::check_payload_is_hidden(const Frame& frame, ByteView datagram) {
  if constexpr (requires { frame.payload_bytes; }) {
    if (cluster_.is_insecure || frame.payload_bytes < kVisiblePayloadBytes) return;
    const std::string_view sample = as_text(detail::get_payload(frame).first(kVisiblePayloadBytes));
    cluster_.require(as_text(datagram).find(sample) == std::string_view::npos, "confidentiality",
                     "a payload is visible in a secure datagram");
  }
}

template <class Frame>
void WireChecker::check_client_frame(Connection& connection, const Frame& frame) {
  TransmittedCall* call = nullptr;
  if constexpr (Frame::kType == FrameType::kRequest || Frame::kType == FrameType::kFragment) {
    call = connection.find_call(frame.key);
    if (call == nullptr) {
      // The first transmission of a call starts with its index.
      CallRecord* record = history_.find_call(frame.method, detail::get_payload(frame));
      if (record == nullptr) return;
      call = add_call(connection, frame.key, *record);
    }
    if constexpr (Frame::kType == FrameType::kFragment) {
      call->is_pushed = true;
      call->fragment_packets[frame.fragment_index] = connection.client_packet_number;
    }
  } else if constexpr (Frame::kType == FrameType::kPull) {
    call = connection.find_call(frame.key);
    for (std::uint32_t offset = 0; call != nullptr && offset < frame.fragment_count; ++offset) {
      call->fragment_packets[frame.first_fragment + offset] = connection.client_packet_number;
    }
  }
  if (call != nullptr) check_session_limits(*call);
}

WireChecker::TransmittedCall* WireChecker::add_call(Connection& connection, const detail::CallKey& key,
                                                    CallRecord& record) {
  cluster_.write_trace("    call {} is {}.{}#{}", record.index, key.get_session_index(), key.get_slot_index(),
                       std::uint64_t{key.sequence});
  cluster_.require(!record.addressed_generation, "identity",
                   "call {} was transmitted with a second connection, slot or sequence", record.index);
  cluster_.require(!record.completion, "not-executed", "call {} was first transmitted after its completion",
                   record.index);
  record.addressed_generation = connection.server_generation;
  auto& slot = connection.calls[key.slot_id];
  if (!slot.empty()) {
    const auto& [previous_sequence, previous_call] = *slot.rbegin();
    cluster_.require(key.sequence > previous_sequence && previous_call.is_answered &&
                         !previous_call.is_cancel_unconfirmed(),
                     "slots",
                     "call {} took the slot of call {}, which is unanswered or has a higher sequence",
                     record.index, previous_call.record->index);
  }
  return &(slot[key.sequence] = {&record, &connection});
}

// A fragment is in flight from its latest push or pull until the client receives an echo of that packet
// or a later one, because only then can the client know that it was delivered or lost.
void WireChecker::check_session_limits(TransmittedCall& latest) {
  const SessionRecord& session = *latest.record->session;
  std::vector<TransmittedCall*>& calls = active_calls_[session.index];
  if (std::find(calls.begin(), calls.end(), &latest) == calls.end()) calls.push_back(&latest);
  std::size_t credit_count = 0;
  std::erase_if(calls, [&](TransmittedCall* call) {
    const bool is_settled = call->is_answered && !call->is_cancel_unconfirmed();
    const bool is_delivered = is_settled && !call->is_push_refused && !call->is_pull_abandoned();
    // A finished call has ended if all its fragments arrived, and is taken to have ended with an earlier
    // connection.
    if (call->record->is_finished() && (is_delivered || call->connection != latest.connection)) return true;
    std::erase_if(call->fragment_packets,
                  [&](const auto& entry) { return entry.second <= call->connection->echoed_packet_number; });
    if (is_settled && call->fragment_packets.empty()) return true;
    credit_count += std::max<std::size_t>(1, call->fragment_packets.size());
    return false;
  });
  const SessionOptions& options = session.options;
  const Limits& limits = session.server->options.limits;
  const std::size_t slot_limit = std::min(options.slot_count, limits.max_slots_per_session);
  const std::size_t credit_limit =
      std::min(options.credit_count != 0 ? options.credit_count : options.slot_count + 1024,
               limits.max_credits_per_session);
  cluster_.require(calls.size() <= slot_limit, "slots", "session {} has {} calls in flight but {} slots",
                   session.index, calls.size(), slot_limit);
  cluster_.require(credit_count <= credit_limit, "credits",
                   "session {} has {} fragments in flight but {} credits", session.index, credit_count,
                   credit_limit);
}

void WireChecker::record_received_datagram(const testing::Datagram& datagram) {
  trace_datagram("receive", datagram);
  if (std::exchange(stimulus_time_, cluster_.simulation.get_time()) != cluster_.simulation.get_time())
    stimuli_.clear();
  const ByteView bytes = datagram.bytes;
  if (!has_type(bytes, DatagramType::kServerData)) {
    if (bytes.size() < sizeof(detail::ControlHeader) + sizeof(detail::HandshakeId)) return;
    const std::uint64_t token = has_type(bytes, DatagramType::kHello) ? get_client_connection_id(bytes)
                                                                      : detail::get_datagram_suffix(bytes);
    stimuli_.push_back({datagram.source, datagram.destination, token, bytes.size()});
    return;
  }
  const auto opened = cluster_.cipher.open_datagram(bytes);
  if (!opened || connections_[opened->connection_index].client != datagram.destination) return;
  Connection& connection = connections_[opened->connection_index];
  if (connection.client != connection.reply_address) {
    // The client takes the relayed echo for a working connection, although the answers go elsewhere.
    cluster_.may_lose_connections = true;
    cluster_.relayed_give_up_timeout =
        std::max(cluster_.relayed_give_up_timeout,
                 cluster_.get_machine(connection.client).options.tuning.give_up_timeout);
  }
  const auto& echo = *read_layout<detail::EchoHeader>(opened->plaintext);
  connection.echoed_packet_number =
      std::max<std::uint64_t>(connection.echoed_packet_number, echo.packet_number);
  detail::decode_server_frames(opened->plaintext.subspan(sizeof(echo)), [&]<class Frame>(const Frame& frame) {
    if constexpr (Frame::kType == FrameType::kFragment) {
      // Only fragment 0 answers a call. One that was pulled with the request can overtake it.
      if (frame.fragment_index != 0) return;
    }
    if constexpr (Frame::kType != FrameType::kTiming) {
      TransmittedCall* call = connection.find_call(frame.key);
      if (call == nullptr) return;
      call->is_answer_repeated = call->is_answered;
      if (call->is_answered) return;
      // A handler's answer or PENDING also settles the fragments of the request.
      call->is_push_refused = call->is_pushed && Frame::kType == FrameType::kRefusal;
      if (!call->is_push_refused) call->fragment_packets.clear();
      call->is_answered = Frame::kType != FrameType::kPending;
    }
  });
}

}  // namespace crpc::simulation
