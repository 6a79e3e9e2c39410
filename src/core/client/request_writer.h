#pragma once

#include "core/client/call_window.h"
#include "core/client/delay_recorder.h"
#include "core/client/load_shedder.h"
#include "core/client/method_encoder.h"
#include "core/client/packet_builder.h"
#include "core/client/peer.h"
#include "core/transfer/message.h"

namespace crpc::detail {

enum class Transmission : std::uint8_t { kFirst, kRepeated, kProbe };

/// Stores the small requests of one connection in wire format, counts the unsent ones, and copies them into
/// packets as runs.
class RequestWriter {
 public:
  /// The arguments outlive the writer.
  RequestWriter(CallWindow& window, Statistics& statistics, DelayRecorder& delays)
      : window_(window), statistics_(statistics), delays_(delays) {}

  /// Copies the request of `call`, the latest record of the window, into the open block.
  [[gnu::always_inline]] void add_request(Call& call, ByteView metadata) {
    const std::size_t payload_bytes = RequestEntry::count_payload_bytes(call.request_bytes, metadata.size());
    auto* entry = reinterpret_cast<RequestEntry*>(window_.append_bytes(sizeof(RequestEntry) + payload_bytes));
    auto* payload = reinterpret_cast<std::byte*>(entry + 1);
    const ByteView request = call.get_request();
    call.request = payload;
    call.is_in_block = true;
    call.state = CallState::kUnsent;
    if (unsent_count_++ == 0) first_unsent_time_ = call.submit_time;
    unsent_bytes_ += sizeof(RequestEntry) + payload_bytes;
    if (call.priority == Priority::kHigh) urgent_end_ = window_.get_end();
    if (call.session->has_response_estimate) estimated_end_ = window_.get_end();
    entry->session_and_length = (call.session->index << kEntryLengthBits) | payload_bytes;
    copy_bytes(payload, request);
    if (!metadata.empty()) [[unlikely]] {
      copy_bytes(payload + request.size(), metadata);
      new (payload + request.size() + metadata.size()) RequestEntry::MetadataLength(metadata.size());
    }
  }
  /// The unsent `call` leaves the window.
  void remove_request(const Call& call) {
    CRPC_ASSERT(call.state == CallState::kUnsent);
    --unsent_count_;
    unsent_bytes_ -= call.get_entry_bytes();
  }

  std::size_t get_unsent_count() const { return unsent_count_; }
  std::size_t get_unsent_bytes() const { return unsent_bytes_; }
  /// Returns when the unsent requests last stopped being none.
  TimePoint get_first_unsent_time() const { return first_unsent_time_; }
  /// Requires an unsent request.
  TimePoint get_last_submit_time() const { return window_[window_.get_end() - 1].submit_time; }
  /// Returns the lowest sequence of an unsent request, of which there must be one.
  std::uint64_t find_oldest_unsent() const;
  const Call& find_oldest_unsent_call() const { return window_[find_oldest_unsent()]; }
  bool has_urgent_call() const { return get_next_unsent() < urgent_end_; }
  /// Returns a sequence below which no call is unsent.
  std::uint64_t get_next_unsent() const { return next_unsent_; }
  void set_next_unsent(std::uint64_t sequence) { next_unsent_ = sequence; }

  /// How much longer a PUSH is than a run of one request.
  static constexpr std::size_t kPushExtraBytes =
      kFrameBytes<PushFrame> - kFrameBytes<RequestsFrame> - sizeof(RequestEntry);
  /// Returns the response that the call of `sequence` expects, or zero unless that is a long one.
  std::size_t estimate_response_bytes(std::uint64_t sequence) const {
    if (sequence >= estimated_end_) [[likely]]
      return 0;
    const Call& call = window_[sequence];
    const std::size_t response_bytes =
        call.state <= CallState::kRequested ? call.session->estimate_response_bytes(call.method) : 0;
    return response_bytes > kMaxShortTransferBytes ? response_bytes : 0;
  }

  struct RunOptions {
    Transmission transmission;
    /// The expected size of each answer.
    std::size_t answer_bytes;
    /// A first transmission ends before a call that is_too_late.
    const LoadShedder& shedder;
    const MethodEncoder& methods;
    /// Unless this is zero, the first call leaves alone, in a PUSH that states it.
    std::size_t expected_response_bytes;
  };
  /// Writes one run that starts with the first of `sequences`, for which the datagram has room. It ends
  /// before a call that needs another MethodFrame or a PUSH. Returns its end.
  std::uint64_t write_run(PacketBuilder& builder, Range sequences, const RunOptions& options);

 private:
  std::size_t unsent_count_ = 0;
  std::size_t unsent_bytes_ = 0;
  TimePoint first_unsent_time_;
  std::uint64_t next_unsent_ = 0;
  /// The sequence after the latest request of high priority.
  std::uint64_t urgent_end_ = 0;
  /// No call from this sequence on expects a large response.
  std::uint64_t estimated_end_ = 0;
  std::uint64_t last_call_packet_number_ = 0;
  CallWindow& window_;
  Statistics& statistics_;
  DelayRecorder& delays_;
};

}  // namespace crpc::detail
