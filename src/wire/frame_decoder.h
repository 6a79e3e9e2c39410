#pragma once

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

template <class Visitor>
bool decode_client_frames(ByteView bytes, Visitor visitor) {
  return decode_frames<RequestFrame, ReleaseFrame, FragmentFrame, OpenFrame, PullFrame, PollFrame,
                       CancelFrame, CloseFrame>(bytes, visitor);
}

template <class Visitor>
bool decode_server_frames(ByteView bytes, Visitor visitor) {
  return decode_frames<ResponseFrame, FragmentFrame, PendingFrame, RefusalFrame, FailureFrame, TimingFrame>(
      bytes, visitor);
}

}  // namespace crpc::detail
