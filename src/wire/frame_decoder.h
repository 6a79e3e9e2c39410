#pragma once

#include <optional>
#include <utility>

#include "wire/datagram.h"
#include "wire/frames.h"

namespace crpc::detail {

/// Passes the frame at the start of `bytes` to `visitor` and advances `bytes`. Returns false if the
/// frame is truncated or has an invalid field.
template <class Frame, class Visitor>
bool decode_frame(ByteView& bytes, Visitor& visitor) {
  const auto* frame = read_layout<Frame>(bytes.subspan(1));
  if (frame == nullptr) return false;
  std::size_t frame_bytes = kFrameBytes<Frame>;
  if constexpr (requires { frame->payload_bytes; }) frame_bytes += frame->payload_bytes;
  if (frame_bytes > bytes.size()) return false;
  if constexpr (requires { frame->is_valid(); }) {
    if (!frame->is_valid()) return false;
  }
  bytes = bytes.subspan(frame_bytes);
  visitor(*frame);
  return true;
}

/// Passes each frame of `bytes` to `visitor`. Returns false at the first one that is malformed or is
/// not among `Frames`.
template <class... Frames, class Visitor>
bool decode_frames(ByteView bytes, Visitor visitor) {
  while (!bytes.empty()) {
    const auto type = static_cast<FrameType>(bytes.front());
    if (type == FrameType::kPadding) break;
    if (!((type == Frames::kType && decode_frame<Frames>(bytes, visitor)) || ...)) return false;
  }
  return true;
}

/// Does not look into a run; decode_entries does.
template <class Visitor>
bool decode_client_frames(ByteView bytes, Visitor visitor) {
  return decode_frames<RequestsFrame, PushFrame, PullFrame, ReleaseFrame, PollFrame, CancelFrame, PingFrame,
                       CloseFrame, MtuProbeFrame, PathResponseFrame, KeyOfferFrame, MethodFrame>(bytes,
                                                                                                 visitor);
}

template <class Visitor>
bool decode_server_frames(ByteView bytes, Visitor visitor) {
  return decode_frames<AnswersFrame, DataFrame, OutcomesFrame, HoldFrame, TimingFrame, MoreOutcomesFrame,
                       CloseFrame, MtuReplyFrame, PathChallengeFrame, MethodAliasFrame, KeyChoiceFrame>(
      bytes, visitor);
}

/// Passes each entry of the run `frame` to `visitor`. Returns false at the first one that is malformed.
template <class Frame, class Visitor>
bool decode_entries(const Frame& frame, Visitor visitor) {
  using Entry = typename Frame::Entry;
  for (ByteView bytes = get_payload(frame); !bytes.empty();) {
    const auto* entry = read_layout<Entry>(bytes);
    if (entry == nullptr) return false;
    // While entries have equal sizes, the address of the next does not wait for a load.
    const std::size_t entry_bytes = entry->get_entry_bytes();
    do {
      if (entry_bytes > bytes.size() || !entry->is_valid()) return false;
      bytes = bytes.subspan(entry_bytes);
      visitor(*entry);
      entry = read_layout<Entry>(bytes);
    } while (entry != nullptr && entry->get_entry_bytes() == entry_bytes);
  }
  return true;
}

/// Steps through a run that decode_entries has accepted.
template <class Entry>
class RunReader {
 public:
  template <class Frame>
  explicit RunReader(const Frame& frame)
      : sequence_(frame.first_sequence),
        cursor_(get_payload(frame).data()),
        end_(cursor_ + frame.payload_bytes) {}

  bool is_finished() const { return cursor_ == end_; }
  std::uint64_t get_sequence() const { return sequence_; }
  const Entry& get_entry() const { return *reinterpret_cast<const Entry*>(cursor_); }
  void skip_entry() {
    cursor_ += get_entry().get_entry_bytes();
    ++sequence_;
  }

 private:
  std::uint64_t sequence_;
  const std::byte* cursor_;
  const std::byte* end_;
};

/// Calls `visitor(sequence, entry)` for each entry of a run that decode_entries has accepted.
template <class Frame, class Visitor>
[[gnu::always_inline]] inline void visit_entries(const Frame& frame, Visitor visitor) {
  for (RunReader<typename Frame::Entry> reader(frame); !reader.is_finished();) {
    const auto& entry = reader.get_entry();
    reader.skip_entry();
    visitor(reader.get_sequence() - 1, entry);
  }
}

/// True if all frames and entries of `bytes` are well-formed. `visit_request` sees each RequestEntry.
template <class Visitor>
bool validate_client_frames(ByteView bytes, Visitor visit_request) {
  bool is_valid = true;
  const auto validate_run = [&](const auto& frame) {
    if constexpr (std::is_same_v<decltype(frame), const RequestsFrame&>)
      is_valid &= decode_entries(frame, visit_request);
  };
  return decode_client_frames(bytes, validate_run) && is_valid;
}

/// What the frames of a server's datagram say about the datagram itself.
struct ReplySummary {
  Duration hold_duration{};
  /// The part of `hold_duration` that is no queue, as far as the server has stated that.
  Duration commit_duration{};
  bool is_closed = false;
};

/// Returns nothing unless all frames and entries of `bytes` are well-formed.
inline std::optional<ReplySummary> validate_server_frames(ByteView bytes) {
  bool is_valid = true;
  ReplySummary summary;
  const auto validate_frame = [&]<class Frame>(const Frame& frame) {
    if constexpr (requires { typename Frame::Entry; })
      is_valid &= decode_entries(frame, [](const AnswerEntry& /*entry*/) {});
    if constexpr (Frame::kType == FrameType::kHold)
      summary.commit_duration = std::exchange(summary.hold_duration, kTick * std::int64_t{frame.hold_ticks});
    summary.is_closed |= Frame::kType == FrameType::kClose;
  };
  return decode_server_frames(bytes, validate_frame) && is_valid ? std::optional(summary) : std::nullopt;
}

}  // namespace crpc::detail
