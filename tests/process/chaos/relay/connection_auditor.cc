#include "relay/connection_auditor.h"

#include <isa-l/crc.h>

#include <utility>

namespace chaos {
namespace {

enum FrameType : std::uint64_t {
  kPadding,
  kRequests,
  kPush,
  kPull,
  kCancel,
  kRelease,
  kPoll,
  kPing,
  kClose,
  kMtuProbe,
  kPathResponse,
  kMethod,
  kKeyOffer = 15,
  kAnswers = 16,
  kOutcomes,
  kData,
  kTiming,
  kMoreOutcomes,
  kMtuReply,
  kPathChallenge,
  kHold,
  kMethodAlias = 30,
  kKeyChoice,
};

enum AnswerKind : std::uint64_t { kResponse, kFailure, kRefusal, kPending, kReceiving, kGrant };

/// The sizes of the frames that the auditor skips, without the type.
using FrameSizes = std::map<std::uint64_t, std::size_t>;
const FrameSizes kSkippedClientFrames{{kPoll, 5},     {kPing, 1},         {kClose, 1},
                                      {kMtuProbe, 3}, {kPathResponse, 8}, {kMethod, 8}};
const FrameSizes kSkippedServerFrames{{kTiming, 14},       {kMoreOutcomes, 1}, {kMtuReply, 3},
                                      {kPathChallenge, 8}, {kHold, 3},         {kClose, 1},
                                      {kMethodAlias, 10},  {kKeyChoice, 25}};

/// What one credit covers at the largest datagram size that the relay accepts.
constexpr std::size_t kFragmentBytes = 1398;
/// Every first byte range of a request has at least these bytes, or all.
constexpr std::size_t kRequestPrefixBytes = 16;

/// An upper bound on the time between the client's computation of a budget and the relay's reading of it.
constexpr std::chrono::seconds kMaxTransitTime{60};

constexpr std::uint64_t kDiscardFlag = 1;
/// The start of a FAILURE: `timeout` and `executed`.
constexpr std::string_view kExpiryPrefix("\1\0", 2);

std::chrono::microseconds decode_budget(std::uint64_t budget) {
  return std::chrono::microseconds((budget & 511) << ((budget >> 9) & 31));
}

bool is_account_method(std::uint64_t method) { return method == 1 || method == 2; }

std::uint32_t compute_crc(std::string_view bytes, std::uint32_t seed = 0) {
  return crc32_gzip_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

std::size_t count_shared_credits(std::size_t byte_count) {
  return byte_count > 0 ? (byte_count - 1) / kFragmentBytes : 0;
}

void skip_frame(ByteReader& reader, std::uint64_t type, const FrameSizes& sizes) {
  if (!sizes.contains(type))
    throw ProtocolError(fmt::format("frame type {} is not defined for its sender", type));
  reader.read_bytes(sizes.at(type));
}

}  // namespace

void ConnectionAuditor::audit_client_payload(std::uint64_t packet_number, std::string_view payload) {
  is_packet_late_ = packet_number <= highest_packet_number_;
  highest_packet_number_ = std::max(highest_packet_number_, packet_number);
  ByteReader reader(payload);
  const std::uint64_t watermark = reader.read_integer(6);
  reader.read_bytes(4);  // datagram_limit, window_order, backlogged_rate
  if (is_packet_late_) {
    ++context_.findings.counts["late_client_packets"];
  } else {
    audit_watermark(watermark);
  }
  while (!reader.is_empty()) {
    switch (const std::uint64_t type = reader.read_integer(1)) {
      case kPadding:
        return;
      case kRequests:
        audit_requests(reader);
        break;
      case kPush:
        audit_push(reader, packet_number);
        break;
      case kPull:
        audit_pull(reader);
        break;
      case kCancel:
        ++context_.cancel_frame_count;
        if (Call* call = read_client_call(reader)) release_credits(*call);
        break;
      case kRelease:
        audit_release(reader);
        break;
      case kKeyOffer:
        reader.read_bytes(reader.read_integer(2));
        break;
      default:
        skip_frame(reader, type, kSkippedClientFrames);
    }
  }
}

void ConnectionAuditor::audit_watermark(std::uint64_t watermark) {
  if (watermark < watermark_)
    throw ProtocolError(fmt::format("watermark {} follows {}", watermark, watermark_));
  for (auto next = calls_.lower_bound(watermark_); next != calls_.end() && next->first < watermark;) {
    const auto position = next++;
    Call& call = position->second;
    if (!call.is_answered && !call.is_in_side_table) {
      context_.findings.report_violation("early_watermark", "watermark {} passes the unanswered sequence {}",
                                         watermark, position->first);
    } else if (!call.is_in_side_table || call.is_released) {
      release_credits(call);
      calls_.erase(position);
    }
  }
  watermark_ = watermark;
}

ConnectionAuditor::Call* ConnectionAuditor::find_or_create_call(std::uint64_t sequence,
                                                                std::uint32_t session_index) {
  if (const auto position = calls_.find(sequence); position != calls_.end()) return &position->second;
  if (sequence < watermark_ && is_packet_late_) return nullptr;
  if (sequence - watermark_ >= window_size_) {
    context_.findings.report_violation("outside_window", "sequence {} is not among the {} from watermark {}",
                                       sequence, window_size_, watermark_);
  }
  const std::uint32_t unanswered_count = ++unanswered_counts_[session_index];
  if (unanswered_count == context_.max_slots) ++slot_limit_count_;
  if (unanswered_count > context_.max_slots) {
    context_.findings.report_violation("slots_exceeded", "session {} has {} unanswered calls and {} slots",
                                       session_index, unanswered_count, context_.max_slots);
  }
  Call& call = calls_[sequence];
  call.session_index = session_index;
  call.first_seen_time = context_.now;
  return &call;
}

ConnectionAuditor::Call* ConnectionAuditor::read_client_call(ByteReader& reader) {
  const std::uint64_t sequence = reader.read_integer(6);
  return find_or_create_call(sequence, reader.read_integer(3));
}

void ConnectionAuditor::record_budget(Call& call, std::uint64_t budget) const {
  const std::chrono::microseconds remaining_time = decode_budget(budget);
  const TimePoint deadline = context_.now + remaining_time;
  call.earliest_timeout = deadline - kMaxTransitTime;
  // The request reaches the server after the relay, so the server's expiry time is no earlier than this one.
  if ((budget & kDiscardFlag) != 0)
    call.discard_time = std::min(call.discard_time, deadline + remaining_time / 8);
}

void ConnectionAuditor::audit_requests(ByteReader& reader) {
  std::uint64_t sequence = reader.read_integer(6);
  for (ByteReader entries(reader.read_payload()); !entries.is_empty(); ++sequence) {
    const std::uint64_t session_and_length = entries.read_integer(4);
    const std::uint64_t method = entries.read_integer(2);
    const std::uint64_t budget = entries.read_integer(2);
    const std::string_view payload = entries.read_bytes(session_and_length & 4095);
    Call* call = find_or_create_call(sequence, session_and_length >> 12);
    if (call == nullptr) continue;
    record_budget(*call, budget);
    record_request(*call, method, payload);
  }
}

void ConnectionAuditor::audit_push(ByteReader& reader, std::uint64_t packet_number) {
  Call* call = read_client_call(reader);
  const std::uint64_t method = reader.read_integer(2);
  const std::uint64_t budget = reader.read_integer(2);
  reader.read_bytes(6);  // request_bytes, metadata_bytes
  const std::uint64_t allowance_bytes = reader.read_integer(3);
  reader.read_bytes(2);  // expected_response_kib
  const std::uint64_t offset = reader.read_integer(4);
  const std::string_view payload = reader.read_payload();
  if (call == nullptr) return;
  record_budget(*call, budget);
  if (offset == 0) record_request(*call, method, payload);
  if (call->is_answered) return;
  if (allowance_bytes > 0 && !is_packet_late_) {
    call->allowance_bytes = allowance_bytes;
    call->allowance_packet_number = packet_number;
  }
  const auto range = ByteRange::right_open(offset, offset + payload.size());
  call->pushes_by_packet.emplace(packet_number, range);
  call->bytes_in_flight += ByteSet(range) - call->acknowledged_bytes;
  check_credits(*call);
}

void ConnectionAuditor::audit_pull(ByteReader& reader) {
  Call* call = read_client_call(reader);
  const std::uint64_t offset = reader.read_integer(4);
  const auto range = ByteRange::right_open(offset, offset + reader.read_integer(3));
  if (call == nullptr || is_packet_late_) return;
  call->bytes_in_flight += ByteSet(range) - call->received_bytes;
  check_credits(*call);
}

void ConnectionAuditor::audit_release(ByteReader& reader) {
  const std::uint64_t first_sequence = reader.read_integer(6);
  const auto end = calls_.lower_bound(first_sequence + reader.read_integer(2));
  for (auto next = calls_.lower_bound(first_sequence); next != end;) {
    const auto position = next++;
    auto& [sequence, call] = *position;
    if (!call.is_answered)
      context_.findings.report_violation("early_release", "sequence {} is released before its outcome",
                                         sequence);
    release_credits(call);
    call.is_released = true;
    if (sequence < watermark_) calls_.erase(position);
  }
}

void ConnectionAuditor::check_credits(Call& sender) {
  transferring_calls_.insert(&sender);
  std::size_t shared_count = 0;
  for (const Call* call : transferring_calls_) {
    const bool is_active = call == &sender || context_.now < call->earliest_timeout;
    if (is_active && call->session_index == sender.session_index) {
      shared_count +=
          count_shared_credits(call->bytes_in_flight.size()) + count_shared_credits(call->allowance_bytes);
    }
  }
  if (context_.max_slots + shared_count == context_.max_credits) ++credit_limit_count_;
  if (context_.max_slots + shared_count > context_.max_credits) {
    context_.findings.report_violation(
        "credits_exceeded", "session {} with {} slots and {} credits uses {} shared credits",
        sender.session_index, context_.max_slots, context_.max_credits, shared_count);
  }
}

void ConnectionAuditor::release_credits(Call& call) {
  if (transferring_calls_.erase(&call) == 0) return;
  call.bytes_in_flight.clear();
  call.pushes_by_packet.clear();
  call.allowance_bytes = 0;
}

void ConnectionAuditor::audit_server_payload(std::string_view payload) {
  ByteReader reader(payload);
  apply_ack(reader);
  while (!reader.is_empty()) {
    switch (const std::uint64_t type = reader.read_integer(1)) {
      case kPadding:
        return;
      case kAnswers:
      case kOutcomes:
        audit_answers(reader, type == kOutcomes);
        break;
      case kData:
        audit_data(reader);
        break;
      default:
        skip_frame(reader, type, kSkippedServerFrames);
    }
  }
}

void ConnectionAuditor::apply_ack(ByteReader& reader) {
  reader.read_bytes(1);  // flags
  const std::uint64_t largest_acked = reader.read_integer(5);
  const std::uint64_t ack_mask = reader.read_integer(8);
  reader.read_bytes(5);  // ack_delay, batch_delay_us
  window_size_ = std::max(window_size_, std::uint64_t{1} << reader.read_integer(1));
  reader.read_bytes(4);  // total_rate, mean_rate, clock
  for (Call* call : transferring_calls_) {
    if (largest_acked >= call->allowance_packet_number) call->allowance_bytes = 0;
    std::erase_if(call->pushes_by_packet, [&](const auto& entry) {
      const std::uint64_t distance = largest_acked - entry.first;
      if (distance >= 64 || ((ack_mask >> distance) & 1) == 0) return false;
      call->bytes_in_flight -= entry.second;
      call->acknowledged_bytes += entry.second;
      return true;
    });
  }
}

ConnectionAuditor::Call* ConnectionAuditor::find_answered_call(std::uint64_t sequence) {
  if (const auto position = calls_.find(sequence); position != calls_.end()) return &position->second;
  if (sequence >= watermark_)
    throw ProtocolError(fmt::format("the client never sent the answered sequence {}", sequence));
  return nullptr;
}

void ConnectionAuditor::audit_answers(ByteReader& reader, bool is_from_side_table) {
  std::uint64_t sequence = reader.read_integer(6);
  for (ByteReader entries(reader.read_payload()); !entries.is_empty(); ++sequence) {
    const std::uint64_t kind_and_length = entries.read_integer(2);
    const std::uint64_t kind = kind_and_length >> 12;
    const std::string_view payload = entries.read_bytes(kind_and_length & 4095);
    if (kind > kGrant) throw ProtocolError(fmt::format("answer kind {} is not defined", kind));
    if (kind == kPending) ++context_.findings.counts["pending_frames"];
    Call* call = find_answered_call(sequence);
    if (call == nullptr) continue;
    call->is_in_side_table |= is_from_side_table || kind >= kPending;
    if (kind < kPending) {
      mark_answered(*call);
      record_outcome(*call, kind, kind == kRefusal ? payload.substr(0, 1) : payload);
    } else if (kind == kPending && !call->is_answered) {
      // The handler runs, so the whole request was delivered.
      release_credits(*call);
      call->acknowledged_bytes += ByteRange::right_open(0, UINT64_MAX);
    }
  }
}

void ConnectionAuditor::mark_answered(Call& call) {
  if (std::exchange(call.is_answered, true)) return;
  --unanswered_counts_[call.session_index];
  release_credits(call);
}

void ConnectionAuditor::audit_data(ByteReader& reader) {
  Call* call = find_answered_call(reader.read_integer(6));
  const bool is_in_window = reader.read_integer(1) != 0;
  const std::uint64_t response_bytes = reader.read_integer(4);
  const std::uint64_t offset = reader.read_integer(4);
  const std::string_view payload = reader.read_payload();
  if (offset + payload.size() > response_bytes) throw ProtocolError("a byte range ends after its response");
  if (call == nullptr || call->received_bytes.size() == response_bytes) return;
  mark_answered(*call);
  call->is_in_side_table |= !is_in_window;
  call->has_large_response |= !is_in_window;
  const auto range = ByteRange::right_open(offset, offset + payload.size());
  call->bytes_in_flight -= range;
  call->received_bytes += range;
  call->response.resize(response_bytes);
  payload.copy(&call->response[offset], payload.size());
  if (call->received_bytes.size() < response_bytes) return;
  record_outcome(*call, kResponse, std::exchange(call->response, {}));
  ++context_.findings.counts["fragmented_responses"];
}

// A ledger request starts with `call_id 8, account 4, amount 2, operation 1`.
void ConnectionAuditor::record_request(Call& call, std::uint64_t method, std::string_view payload) {
  const std::uint32_t crc = compute_crc(payload.substr(0, kRequestPrefixBytes), method);
  if (const auto first_crc = std::exchange(call.request_prefix_crc, crc)) {
    ++retransmission_count_;
    if (*first_crc != crc)
      context_.findings.report_violation(
          "sequence_reused", "two requests of session {} have the same sequence", call.session_index);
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
void ConnectionAuditor::record_outcome(Call& call, std::uint64_t kind, std::string_view payload) {
  // The protocol allows this one replacement, and only of a large response.
  if (kind == kFailure && payload.starts_with(kExpiryPrefix) && call.has_large_response) {
    if (context_.now < call.discard_time) {
      return context_.findings.report_violation(
          "response_changed",
          "a response of session {} expired before its expiry time, or without the discard flag",
          call.session_index);
    }
    ++context_.findings.counts["expired_responses"];
    call.has_expired = true;
    return;
  }
  // The network may still deliver the response itself.
  if (call.has_expired && kind != kResponse) {
    return context_.findings.report_violation(
        "response_changed", "a call of session {} has an outcome after its expiry", call.session_index);
  }
  const std::uint32_t crc = compute_crc(payload, kind);
  if (const auto first_crc = std::exchange(call.outcome_crc, crc)) {
    if (*first_crc == crc) return;
    return context_.findings.report_violation("response_changed",
                                              "a call of session {} has outcomes with CRC {} and {}",
                                              call.session_index, *first_crc, crc);
  }
  if (kind != kResponse || !call.ledger_request) return;
  WireEvent event = *call.ledger_request;
  event.is_response = true;
  event.response_crc = crc;
  ByteReader reader(payload);
  const std::uint64_t answered_id = reader.read_integer(8);
  if (reader.read_integer(4) != event.account || answered_id != event.call_id) {
    context_.findings.report_violation("foreign_response", "call {} is answered with the response of call {}",
                                       event.call_id, answered_id);
  }
  if (reader.read_integer(4) != 0) event.delta = 0;
  event.balance = static_cast<std::int32_t>(reader.read_integer(8));
  context_.events.push_back(event);
  context_.last_confirmed_request_time = std::max(context_.last_confirmed_request_time, call.first_seen_time);
}

}  // namespace chaos
