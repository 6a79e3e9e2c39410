#include "simulation/frame_checker.h"

#include <algorithm>

#include "core/transfer/message.h"
#include "wire/frame_decoder.h"

namespace crpc::simulation {
namespace {

using detail::AckHeader;
using detail::AnswerEntry;
using detail::AnswerKind;
using detail::ClientHeader;
using detail::DataFrame;
using detail::kFrameBytes;
using detail::read_layout;

/// Calls `visit_entry(sequence, entry)` for each AnswerEntry of a server's `plaintext`, and
/// `visit_data(frame)` for each DataFrame.
template <class EntryVisitor, class DataVisitor>
void visit_answers(ByteView plaintext, EntryVisitor visit_entry, DataVisitor visit_data) {
  detail::decode_server_frames(plaintext.subspan(sizeof(AckHeader)), [&]<class Frame>(const Frame& frame) {
    if constexpr (requires { typename Frame::Entry; }) detail::visit_entries(frame, visit_entry);
    if constexpr (std::is_same_v<Frame, DataFrame>) visit_data(frame);
  });
}

bool is_final(AnswerKind kind) { return kind < AnswerKind::kPending; }

}  // namespace

void FrameChecker::check_client_packet(std::uint64_t packet_number, ByteView plaintext) {
  const auto& header = *read_layout<ClientHeader>(plaintext);
  packet_number_ = packet_number;
  update_fragment_bytes(header, plaintext.size());
  check_watermark(header.watermark);
  detail::decode_client_frames(plaintext.subspan(sizeof(header)),
                               [this](const auto& frame) { this->check_frame(frame); });
}

// The client's datagram size is not on the wire, so its largest datagram stands for it.
void FrameChecker::update_fragment_bytes(const ClientHeader& header, std::size_t plaintext_bytes) {
  const std::size_t pull_bytes = header.datagram_limit % ClientHeader::kNoGsoFlag -
                                 cluster_.cipher.get_overhead_bytes() - sizeof(AckHeader) -
                                 kFrameBytes<DataFrame>;
  const std::size_t push_bytes =
      plaintext_bytes - std::min(plaintext_bytes, sizeof(ClientHeader) + kFrameBytes<detail::PushFrame>);
  if (pull_bytes > pull_fragment_bytes_ || push_bytes > push_fragment_bytes_) {
    for (auto& [sequence, call] : calls_) {
      call.pulled_ranges.raise_fragment_bytes(pull_bytes);
      call.pushed_ranges.raise_fragment_bytes(push_bytes);
    }
  }
  pull_fragment_bytes_ = pull_bytes;
  max_pull_fragment_bytes_ = std::max(max_pull_fragment_bytes_, pull_bytes);
  push_fragment_bytes_ = std::max(push_fragment_bytes_, push_bytes);
}

void FrameChecker::check_watermark(std::uint64_t watermark) {
  cluster_.require(watermark >= watermark_, "watermark", "watermark {} follows {}", watermark, watermark_);
  for (auto entry = calls_.lower_bound(watermark_); entry != calls_.end() && entry->first < watermark;
       ++entry) {
    const auto& [sequence, call] = *entry;
    const CreditHolder* const holder = &call;
    cluster_.require(call.is_in_side_table || call.has_outcome() ||
                         expect_completions(cluster_, "watermark", {&holder, 1}, 1),
                     "watermark", "watermark {} passes sequence {} of call {}, whose answer the client lacks",
                     watermark, sequence, call.record->index);
  }
  watermark_ = watermark;
}

FrameChecker::TransmittedCall* FrameChecker::find_call(std::uint64_t sequence) {
  const auto entry = calls_.find(sequence);
  cluster_.require(entry != calls_.end(), "identity", "a frame names sequence {}, which no request had",
                   sequence);
  return entry != calls_.end() ? &entry->second : nullptr;
}

void FrameChecker::check_frame(const detail::KeyOfferFrame& frame) {
  cluster_.count_event("wire", "key_offer");
  offered_key_ids_.clear();
  for (ByteView bytes = get_payload(frame); !bytes.empty(); bytes = bytes.subspan(sizeof(detail::KeyProof)))
    offered_key_ids_.push_back(detail::read_layout<detail::KeyProof>(bytes)->key_id);
}

FrameChecker::TransmittedCall* FrameChecker::add_call(std::uint64_t sequence, std::uint32_t session_index,
                                                      MethodId method, ByteView request_prefix) {
  CallRecord* record = history_.find_call(method, request_prefix);
  if (record == nullptr) return nullptr;
  cluster_.write_trace("    call {} is c{} #{}", record->index, connection_index_, sequence);
  cluster_.require(!record->addressed_generation, "identity",
                   "call {} was transmitted with a second connection or sequence", record->index);
  record->addressed_generation = server_generation_;
  record->offered_key_ids = offered_key_ids_;

  const std::uint64_t window_end = watermark_ + (std::uint64_t{1} << delivered_window_order_);
  cluster_.require(sequence >= watermark_ && sequence < window_end, "window",
                   "call {} has sequence {}, outside the window from {} to {}", record->index, sequence,
                   watermark_, window_end);
  if (sequence + 2 >= window_end) cluster_.count_event("wire", "full_window");
  return &(calls_[sequence] = {{record, connection_index_}, session_index});
}

FrameChecker::TransmittedCall* FrameChecker::check_request(std::uint64_t sequence,
                                                           std::uint32_t session_index,
                                                           const detail::CallParameters& parameters,
                                                           ByteView request_prefix) {
  TransmittedCall* call = calls_.contains(sequence)
                              ? find_call(sequence)
                              : add_call(sequence, session_index, parameters.method_code, request_prefix);
  if (call != nullptr)
    history_.check_transmission(*call->record, parameters.method_code, parameters.get_remaining_time());
  return call;
}

void FrameChecker::check_session(TransmittedCall& call, std::uint32_t session_index) {
  cluster_.require(session_index == call.session_index, "identity",
                   "the frames of call {} name the sessions {} and {}", call.record->index,
                   call.session_index, session_index);
  credits_.check_session(call);
}

void FrameChecker::check_frame(const detail::RequestsFrame& frame) {
  detail::visit_entries(frame, [this](std::uint64_t sequence, const detail::RequestEntry& entry) {
    TransmittedCall* call =
        check_request(sequence, entry.get_session_index(), entry.parameters, entry.get_request());
    if (call == nullptr) return;
    call->has_entry = true;
    history_.check_request(*call->record, entry.get_request(), entry.get_metadata());
    queries_.emplace(packet_number_, Query{sequence, call->answer_count, false});
    check_session(*call, entry.get_session_index());
  });
}

void FrameChecker::check_frame(const detail::PushFrame& frame) {
  // The first PUSH of a call has offset 0.
  const ByteView request_prefix =
      detail::get_payload(frame).first(std::min<std::size_t>(frame.payload_bytes, frame.request_bytes));
  TransmittedCall* call =
      check_request(frame.sequence, frame.session_index, frame.parameters, request_prefix);
  if (call == nullptr) return;
  if (call->has_entry) cluster_.count_event("wire", "repacked_request");
  // A small request that only states the size of a long response counts as a run entry does.
  const bool is_small_request = frame.payload_bytes == frame.request_bytes + frame.metadata_bytes &&
                                frame.allowance_bytes == 0 &&
                                frame.get_expected_response_bytes() > detail::kMaxShortTransferBytes;
  if (is_small_request) {
    cluster_.count_event("wire", "stated_response_size");
  } else {
    call->pushed_ranges.add_range(packet_number_, frame.offset, frame.payload_bytes, push_fragment_bytes_);
  }
  call->pulled_ranges.add_range(packet_number_, 0, frame.allowance_bytes, pull_fragment_bytes_);
  call->granted_bytes += frame.allowance_bytes;
  if (frame.allowance_bytes > 0) cluster_.count_event("wire", "allowance");
  queries_.emplace(packet_number_, Query{frame.sequence, call->answer_count, true});
  check_session(*call, frame.session_index);
}

void FrameChecker::check_frame(const detail::PullFrame& frame) {
  TransmittedCall* call = find_call(frame.sequence);
  if (call == nullptr) return;
  cluster_.require(frame.byte_count == 0 || call->is_answered, "credits",
                   "call {} pulls a response of which it knows nothing", call->record->index);
  call->pulled_ranges.add_range(packet_number_, frame.offset, frame.byte_count, pull_fragment_bytes_);
  call->granted_bytes += frame.byte_count;
  call->has_pulled |= frame.byte_count > 0;
  queries_.emplace(packet_number_, Query{frame.sequence, call->answer_count, false});
  check_session(*call, frame.session_index);
}

void FrameChecker::check_frame(const detail::CancelFrame& frame) {
  TransmittedCall* call = find_call(frame.sequence);
  if (call == nullptr) return;
  cluster_.require(call->record->completion.has_value(), "cancel",
                   "call {} is cancelled before its completion", call->record->index);
  queries_.emplace(packet_number_, Query{frame.sequence, call->answer_count, false});
  check_session(*call, frame.session_index);
}

void FrameChecker::check_frame(const detail::ReleaseFrame& frame) {
  for (std::uint64_t offset = 0; offset < frame.sequence_count; ++offset) {
    if (const TransmittedCall* call = find_call(frame.first_sequence + offset)) {
      cluster_.require(call->has_outcome(), "release",
                       "call {} is released before the client has its outcome", call->record->index);
    }
  }
}

void FrameChecker::check_server_packet(ByteView plaintext, TimePoint departure_time) {
  departure_time_ = departure_time;
  visit_answers(
      plaintext,
      [this](std::uint64_t sequence, const AnswerEntry& entry) {
        check_answer(sequence, entry.get_kind(), entry.get_payload());
      },
      [this](const DataFrame& frame) { check_data(frame); });
  check_ack(*read_layout<AckHeader>(plaintext));
}

void FrameChecker::check_answer(std::uint64_t sequence, AnswerKind kind, ByteView payload) {
  TransmittedCall* call = find_call(sequence);
  if (call == nullptr || kind == AnswerKind::kGrant) return;
  ++call->answer_count;
  if (kind == AnswerKind::kRefusal) {
    history_.record_refusal(*call->record);
    if (read_layout<detail::Refusal>(payload)->reason == detail::RefusalReason::kOverloaded)
      cluster_.count_event("wire", "overload_refusal");
  }
  // CallHistory checks the response. Of a refusal, only the reason is recorded.
  const std::size_t compared_bytes =
      kind == AnswerKind::kFailure ? payload.size() : std::size_t{kind == AnswerKind::kRefusal};
  std::pair answer(kind, std::string(as_text(payload.first(compared_bytes))));
  if (call->outcome && call->outcome->first == AnswerKind::kResponse && kind == AnswerKind::kFailure &&
      read_layout<detail::FailureHeader>(payload)->status == Status::kTimeout &&
      history_.may_response_expire(*call->record, departure_time_)) {
    cluster_.count_event("wire", "expired_response");
    call->outcome = answer;
  }
  cluster_.require(!call->outcome || call->outcome == answer, "outcome",
                   "the server changed the outcome of call {}", call->record->index);
  if (!is_final(kind) || call->outcome) return;
  call->outcome = std::move(answer);
  if (watermark_ > sequence + (std::uint64_t{3} << sent_window_order_))
    cluster_.count_event("wire", "outcome_after_many_windows");
}

void FrameChecker::check_data(const DataFrame& frame) {
  check_answer(frame.sequence, AnswerKind::kResponse, {});
  if (frame.is_in_window != 0) cluster_.count_event("wire", "repacked_response");
  TransmittedCall* call = find_call(frame.sequence);
  // The credit of the slot covers the first fragment.
  if (call == nullptr || frame.offset + frame.payload_bytes <= max_pull_fragment_bytes_) return;
  cluster_.require(frame.payload_bytes <= call->granted_bytes, "credits",
                   "the server sent more of the response of call {} than the client asked for",
                   call->record->index);
  call->granted_bytes -= frame.payload_bytes;
}

void FrameChecker::check_ack(const AckHeader& ack) {
  const std::uint64_t largest_acked = ack.largest_acked;
  cluster_.require(largest_acked <= packet_number_, "ack", "packet {} is acknowledged but was never sent",
                   largest_acked);
  cluster_.require(ack.window_order >= sent_window_order_, "window", "window order {} follows {}",
                   ack.window_order, sent_window_order_);
  sent_window_order_ = ack.window_order;

  const auto end = queries_.upper_bound(largest_acked);
  for (auto next = queries_.lower_bound(largest_acked - std::min<std::uint64_t>(largest_acked, 63));
       next != end;) {
    const auto entry = next++;
    const auto& [packet_number, query] = *entry;
    if (((ack.ack_mask >> (largest_acked - packet_number)) & 1) == 0) continue;
    const TransmittedCall& call = calls_[query.sequence];
    cluster_.require(call.answer_count > query.answer_count || call.has_outcome() ||
                         (query.is_push && call.is_in_side_table),
                     "ack", "packet {} is acknowledged before its frame of call {} is answered",
                     packet_number, call.record->index);
    queries_.erase(entry);
  }
}

void FrameChecker::record_delivered_packet(ByteView plaintext) {
  const auto& ack = *read_layout<AckHeader>(plaintext);
  credits_.record_ack(connection_index_, ack.largest_acked);
  delivered_window_order_ = std::max<unsigned>(delivered_window_order_, ack.window_order);
  visit_answers(
      plaintext,
      [this](std::uint64_t sequence, const AnswerEntry& entry) {
        record_delivered_answer(sequence, entry.get_kind());
      },
      [this](const DataFrame& frame) {
        TransmittedCall* call = find_call(frame.sequence);
        if (call == nullptr) return;
        call->is_answered = true;
        call->is_in_side_table |= frame.is_in_window == 0;
        call->pushed_ranges.settle_all_ranges();
      });
}

void FrameChecker::record_delivered_answer(std::uint64_t sequence, AnswerKind kind) {
  TransmittedCall* call = find_call(sequence);
  if (call == nullptr) return;
  call->is_answered |= is_final(kind);
  call->has_small_response |= kind == AnswerKind::kResponse;
  call->is_in_side_table |= !is_final(kind);
  call->was_deferred |= kind == AnswerKind::kPending;
  // PENDING shows that the whole request has arrived and that the server has dropped the allowance.
  if (kind == AnswerKind::kPending && !call->has_pulled) {
    call->pushed_ranges.settle_all_ranges();
    call->pulled_ranges.settle_all_ranges();
  }
}

}  // namespace crpc::simulation
