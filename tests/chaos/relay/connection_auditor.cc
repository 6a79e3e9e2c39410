#include "relay/connection_auditor.h"

#include <isa-l/crc.h>

#include <utility>

namespace chaos {
namespace {

enum FrameType : std::uint64_t {
  kPadding,
  kOpen,
  kRequest,
  kPull,
  kPoll,
  kCancel,
  kRelease,
  kClose,
  kFragment,
  kResponse,
  kFailure,
  kRefusal,
  kPending,
  kTiming,
};

/// An upper bound on the time between the client's computation of a budget and the relay's reading of it.
constexpr std::chrono::seconds kMaxTransitTime{60};

std::chrono::microseconds decode_budget(std::uint64_t budget) {
  return std::chrono::microseconds((budget & 1023) << ((budget >> 10) & 31));
}

bool is_account_method(std::uint64_t method) { return method == 1 || method == 2; }

}  // namespace

void ConnectionAuditor::audit_client_payload(std::uint64_t packet_number, std::string_view payload) {
  is_packet_late_ = packet_number <= highest_packet_number_;
  highest_packet_number_ = std::max(highest_packet_number_, packet_number);
  if (is_packet_late_) ++context_.findings.counts["late_client_packets"];
  for (ByteReader reader(payload); !reader.is_empty();) {
    switch (const std::uint64_t type = reader.read_integer(1)) {
      case kPadding:
        return;
      case kOpen:
        audit_open(reader);
        break;
      case kRequest:
      case kFragment:
        audit_request(read_client_key(reader), reader, type == kFragment, packet_number);
        break;
      case kPull:
        audit_pull(read_client_key(reader), reader);
        break;
      case kPoll:
        read_client_key(reader);
        break;
      case kCancel:
        ++context_.cancel_frame_count;
        [[fallthrough]];
      case kRelease:
        if (Call* call = read_client_key(reader)) release_credits(*call);
        break;
      case kClose:
        reader.read_bytes(1);
        break;
      default:
        throw ProtocolError(fmt::format("the client sent frame type {}", type));
    }
  }
}

void ConnectionAuditor::audit_open(ByteReader& reader) {
  const std::uint32_t index = reader.read_integer(3);
  const std::uint64_t generation = reader.read_integer(5);
  const std::uint32_t slot_count = reader.read_integer(2);
  const std::uint32_t credit_count = reader.read_integer(2);
  if (slot_count > context_.max_slots || credit_count > context_.max_credits) {
    context_.findings.report_violation(
        "limits_above_configuration", "session {} opens with {} slots and {} credits; configured {} and {}",
        index, slot_count, credit_count, context_.max_slots, context_.max_credits);
  }
  const auto [position, is_new] = sessions_.try_emplace(index);
  Session& session = position->second;
  if (!is_new && generation <= session.generation) return;
  if (session.unanswered_count > 0) {
    context_.findings.report_violation("session_reused", "session {} reopens with {} unanswered calls", index,
                                       session.unanswered_count);
  }
  session = {generation, slot_count, credit_count, session.unanswered_count};
}

ConnectionAuditor::Call* ConnectionAuditor::read_client_key(ByteReader& reader) {
  const std::uint32_t slot_id = reader.read_integer(4);
  const std::uint64_t sequence = reader.read_integer(5);
  const std::uint32_t session_index = slot_id >> 12;
  const std::uint32_t slot_index = slot_id & 4095;
  if (!sessions_.contains(session_index))
    throw ProtocolError(fmt::format("session {} had no OPEN", session_index));
  const auto [position, is_new] = calls_by_slot_.try_emplace(slot_id);
  Call& call = position->second;
  if (!is_new && sequence <= call.sequence) return sequence == call.sequence ? &call : nullptr;

  Session& session = sessions_[session_index];
  if (slot_index >= session.slot_count) {
    context_.findings.report_violation("slots_exceeded", "session {} uses slot index {} with {} slots",
                                       session_index, slot_index, session.slot_count);
  }
  if (!is_new && !call.is_answered) {
    context_.findings.report_violation(
        "slot_reused", "session {} slot {} sends sequence {} before any answer to sequence {}", session_index,
        slot_index, sequence, call.sequence);
  } else if (++session.unanswered_count == session.slot_count) {
    ++slot_limit_count_;
  }
  transferring_calls_.erase(&call);
  call = {.session_index = session_index, .sequence = sequence, .first_seen_time = context_.now};
  return &call;
}

void ConnectionAuditor::audit_request(Call* call, ByteReader& reader, bool is_fragment,
                                      std::uint64_t packet_number) {
  const std::uint64_t method = reader.read_integer(2);
  const auto budget = decode_budget(reader.read_integer(2));
  reader.read_bytes(is_fragment ? 4 : 0);  // message_bytes
  const std::uint32_t fragment_index = is_fragment ? reader.read_integer(4) : 0;
  const std::string_view payload = reader.read_payload();
  if (call == nullptr) return;
  call->earliest_timeout = context_.now + budget - kMaxTransitTime;
  if (fragment_index == 0) record_request(*call, method, payload);
  if (!is_fragment || call->is_answered || call->acknowledged_fragments.contains(fragment_index)) return;
  call->fragments_by_packet.emplace(packet_number, fragment_index);
  if (call->fragments_in_flight.insert(fragment_index).second) check_credits(*call);
}

void ConnectionAuditor::audit_pull(Call* call, ByteReader& reader) {
  const std::uint64_t first_index = reader.read_integer(4);
  const std::uint64_t count = reader.read_integer(2);
  if (call == nullptr || is_packet_late_) return;
  for (std::uint64_t index = first_index; index < first_index + count; ++index) {
    if (!call->response_fragments.contains(index)) call->fragments_in_flight.insert(index);
  }
  check_credits(*call);
}

void ConnectionAuditor::check_credits(Call& sender) {
  transferring_calls_.insert(&sender);
  std::size_t shared_count = 0;
  for (const Call* call : transferring_calls_) {
    const bool is_active = call == &sender || context_.now < call->earliest_timeout;
    if (is_active && call->session_index == sender.session_index && !call->fragments_in_flight.empty()) {
      shared_count += call->fragments_in_flight.size() - 1;
    }
  }
  const Session& session = sessions_[sender.session_index];
  if (session.slot_count + shared_count == session.credit_count) ++credit_limit_count_;
  if (session.slot_count + shared_count > session.credit_count) {
    context_.findings.report_violation(
        "credits_exceeded", "session {} with {} slots and {} credits uses {} shared credits",
        sender.session_index, session.slot_count, session.credit_count, shared_count);
  }
}

void ConnectionAuditor::release_credits(Call& call) {
  if (transferring_calls_.erase(&call) == 0) return;
  call.fragments_in_flight.clear();
  call.fragments_by_packet.clear();
}

void ConnectionAuditor::audit_server_payload(std::string_view payload) {
  ByteReader reader(payload);
  apply_echo(reader);
  while (!reader.is_empty()) {
    const std::uint64_t type = reader.read_integer(1);
    if (type == kPadding) return;
    Call* call = read_server_key(reader);
    switch (type) {
      case kFragment:
        audit_response_fragment(call, reader);
        break;
      case kResponse:
        mark_answered(call);
        record_response(call, reader.read_payload());
        break;
      case kFailure:
      case kRefusal:
        reader.read_bytes(type == kFailure ? 2 : 7);
        if (type == kFailure) reader.read_payload();
        mark_answered(call);
        if (call != nullptr) release_credits(*call);
        break;
      case kPending:
        // The handler runs, so the whole request was delivered.
        if (call != nullptr && !call->is_answered) release_credits(*call);
        ++context_.findings.counts["pending_frames"];
        break;
      case kTiming:
        reader.read_bytes(4);
        break;
      default:
        throw ProtocolError(fmt::format("the server sent frame type {}", type));
    }
  }
}

void ConnectionAuditor::apply_echo(ByteReader& reader) {
  reader.read_bytes(1);  // flags
  const std::uint64_t highest_packet = reader.read_integer(6);
  const std::uint64_t received_mask = reader.read_integer(8);
  reader.read_bytes(5);  // delay_ticks, batch_delay_us
  for (Call* call : transferring_calls_) {
    std::erase_if(call->fragments_by_packet, [&](const auto& entry) {
      const std::uint64_t distance = highest_packet - entry.first;
      if (distance >= 64 || ((received_mask >> distance) & 1) == 0) return false;
      call->fragments_in_flight.erase(entry.second);
      call->acknowledged_fragments.insert(entry.second);
      return true;
    });
  }
}

ConnectionAuditor::Call* ConnectionAuditor::read_server_key(ByteReader& reader) {
  const std::uint32_t slot_id = reader.read_integer(4);
  const std::uint64_t sequence = reader.read_integer(5);
  const auto position = calls_by_slot_.find(slot_id);
  if (position == calls_by_slot_.end() || sequence > position->second.sequence) {
    throw ProtocolError(fmt::format("slot id {} never sent the answered sequence {}", slot_id, sequence));
  }
  return sequence == position->second.sequence ? &position->second : nullptr;
}

void ConnectionAuditor::mark_answered(Call* call) {
  if (call == nullptr || call->is_answered) return;
  call->is_answered = true;
  --sessions_[call->session_index].unanswered_count;
  release_credits(*call);
}

void ConnectionAuditor::audit_response_fragment(Call* call, ByteReader& reader) {
  reader.read_bytes(4);  // method, budget
  const std::uint64_t message_bytes = reader.read_integer(4);
  const std::uint32_t index = reader.read_integer(4);
  const std::string_view payload = reader.read_payload();
  if (call == nullptr || !call->response_fragments.emplace(index, payload).second) return;
  mark_answered(call);
  call->fragments_in_flight.erase(index);
  call->response_bytes += payload.size();
  if (call->response_bytes < message_bytes) return;
  std::string message;
  for (auto& fragment : call->response_fragments) message += std::exchange(fragment.second, {});
  record_response(call, message);
  ++context_.findings.counts["fragmented_responses"];
}

// A ledger request starts with `call_id 8, account 4, amount 2, operation 1`.
void ConnectionAuditor::record_request(Call& call, std::uint64_t method, std::string_view payload) {
  if (std::exchange(call.has_request, true)) {
    ++retransmission_count_;
  } else if (is_account_method(method)) {
    ByteReader reader(payload);
    WireEvent event{.call_id = reader.read_integer(8), .incarnation_index = incarnation_index_};
    event.account = reader.read_integer(4);
    const int amount = reader.read_integer(2);
    const int sign = static_cast<int>(reader.read_integer(1)) - 1;  // Debit, lookup or credit.
    event.delta = static_cast<std::int8_t>(sign * amount);
    call.ledger_request = context_.events.emplace_back(event);
  }
}

// A ledger response starts with `call_id 8, account 4, outcome 4, balance 8`; outcome 0 means applied.
void ConnectionAuditor::record_response(Call* call, std::string_view payload) {
  if (call == nullptr || !call->ledger_request) return;
  WireEvent event = *call->ledger_request;
  event.is_response = true;
  event.response_crc =
      crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(payload.data()), payload.size());
  if (const auto first_crc = std::exchange(call->response_crc, event.response_crc)) {
    if (*first_crc == event.response_crc) return;
    return context_.findings.report_violation("response_changed", "call {} has responses with CRC {} and {}",
                                              event.call_id, *first_crc, event.response_crc);
  }
  ByteReader reader(payload);
  const std::uint64_t answered_id = reader.read_integer(8);
  if (reader.read_integer(4) != event.account || answered_id != event.call_id) {
    context_.findings.report_violation("foreign_response", "call {} is answered with the response of call {}",
                                       event.call_id, answered_id);
  }
  if (reader.read_integer(4) != 0) event.delta = 0;
  event.balance = static_cast<std::int32_t>(reader.read_integer(8));
  context_.events.push_back(event);
  context_.last_confirmed_request_time =
      std::max(context_.last_confirmed_request_time, call->first_seen_time);
}

}  // namespace chaos
