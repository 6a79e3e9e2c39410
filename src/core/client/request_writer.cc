#include "core/client/request_writer.h"

namespace crpc::detail {

std::uint64_t RequestWriter::find_oldest_unsent() const {
  std::uint64_t sequence = std::max(next_unsent_, window_.get_watermark());
  while (window_[sequence].state != CallState::kUnsent) ++sequence;
  return sequence;
}

std::uint64_t RequestWriter::write_run(PacketBuilder& builder, Range sequences, const RunOptions& options) {
  const auto& [transmission, answer_bytes, shedder, methods, expected_response_bytes] = options;
  const bool is_first = transmission == Transmission::kFirst;
  const CallState state = is_first ? CallState::kUnsent : CallState::kRequested;
  const TimePoint now = builder.get_time();
  const Duration smoothed_rtt = builder.get_smoothed_rtt();
  if (sequences.size() * answer_bytes > builder.get_free_answer_bytes())
    sequences.end = sequences.begin + (builder.get_free_answer_bytes() - 1) / answer_bytes + 1;
  if (expected_response_bytes > 0) sequences.end = sequences.begin + 1;
  BatchWriter& writer = builder.get_writer();
  MethodId method = window_[sequences.begin].method;
  std::uint16_t method_code = methods.write_prefix(writer, method);
  RequestsFrame* const frame =
      expected_response_bytes == 0 ? &writer.append_frame<RequestsFrame>(sequences.begin) : nullptr;
  const std::size_t max_bytes = writer.get_free_bytes();
  std::byte* const output = writer.get_cursor();

  // Consecutive entries lie together in their block, so the copy waits until that ends.
  std::size_t run_bytes = 0;
  Duration queue_time{};
  std::span<std::byte> uncopied;
  const auto copy_entries = [&] { copy_bytes(output + run_bytes - uncopied.size(), uncopied); };
  std::uint64_t sequence = sequences.begin;
  for (; sequence < sequences.end; ++sequence) {
    Call& call = window_[sequence];
    const std::size_t entry_bytes = call.get_entry_bytes();
    if (call.state != state || run_bytes + entry_bytes > max_bytes ||
        (is_first && shedder.is_too_late(call, smoothed_rtt, now)) ||
        (estimate_response_bytes(sequence) > 0 && sequence > sequences.begin))
      break;
    if (call.method != method) {
      method = call.method;
      method_code = methods.get_code(method);
      if (method_code == kLongMethodCode) break;
    }
    std::byte* const entry = const_cast<std::byte*>(call.request) - sizeof(RequestEntry);
    if (entry != uncopied.data() + uncopied.size()) {
      copy_entries();
      uncopied = {entry, std::size_t{0}};
    }
    uncopied = {uncopied.data(), uncopied.size() + entry_bytes};
    run_bytes += entry_bytes;
    queue_time += now - call.submit_time;
    if (is_first) shedder.record_small_transmission(call, now);
    if (call.is_timed()) [[unlikely]]
      call.record_transmission(builder.get_paced_time(), now);
    call.transmission.record_request(is_first, now - call.submit_time);
    call.state = CallState::kRequested;
    call.is_transmitted = true;
    reinterpret_cast<RequestEntry*>(entry)->parameters = call.make_parameters(method_code, now);
  }
  if (frame != nullptr) [[likely]] {
    copy_entries();
    writer.append_bytes(run_bytes);
    frame->payload_bytes = run_bytes;
  } else {
    const Call& call = window_[sequences.begin];
    const std::size_t message_bytes = call.request_bytes + call.get_metadata_bytes();
    writer.append_frame<PushFrame>(
        sequences.begin, call.session->index, call.make_parameters(method_code, now), call.request_bytes,
        call.get_metadata_bytes(), 0U, PushFrame::encode_expected_size(expected_response_bytes), 0U,
        message_bytes);
    copy_bytes(writer.append_bytes(message_bytes), {call.request, message_bytes});
  }

  const std::size_t call_count = sequence - sequences.begin;
  CRPC_ASSERT(call_count > 0);
  builder.add_answer_bytes(call_count * answer_bytes);
  if (is_first) {
    unsent_count_ -= call_count;
    unsent_bytes_ -= run_bytes;
    statistics_.calls_transmitted += call_count;
    delays_.record_queue_time(window_, {sequences.begin, sequence}, queue_time, now);
    if (std::exchange(last_call_packet_number_, writer.get_packet_number()) != writer.get_packet_number())
      ++statistics_.call_datagrams_sent;
  } else {
    statistics_.retransmissions += call_count;
  }
  if (transmission != Transmission::kProbe)
    builder.record_item(SentItem::Kind::kRequests, 0, {sequences.begin, sequence});
  return sequence;
}

}  // namespace crpc::detail
