#pragma once

// Frame layouts. docs/protocol.md is the specification.

#include <algorithm>
#include <bit>
#include <cstdint>

#include "crpc/status.h"
#include "util/copy_bytes.h"
#include "wire/integer.h"

namespace crpc::detail {

inline constexpr unsigned kSlotIndexBits = 12;
inline constexpr std::uint32_t kMaxSlotCount = 1U << kSlotIndexBits;
inline constexpr std::uint32_t kMaxCreditCount = 65535;
inline constexpr std::uint32_t kMaxSessionsPerConnection = 1U << (32 - kSlotIndexBits);
inline constexpr std::uint64_t kMaxSequence = WireInteger<5>::kMax;
inline constexpr std::size_t kMaxErrorMessageBytes = 400;

enum class FrameType : std::uint8_t {
  kPadding = 0,  ///< Ends the datagram.
  kOpen = 1,
  kRequest = 2,
  kPull = 3,
  kPoll = 4,
  kCancel = 5,
  kRelease = 6,
  kClose = 7,
  kFragment = 8,  ///< The only frame of both directions.
  kResponse = 9,
  kFailure = 10,
  kRefusal = 11,
  kPending = 12,
  kTiming = 13,
};

/// Identifies a call within its connection.
struct CallKey {
  WireInteger<4> slot_id;  ///< Session index in the high 20 bits, slot index in the low 12.
  WireInteger<5> sequence;

  std::uint32_t get_session_index() const { return slot_id >> kSlotIndexBits; }
  std::uint32_t get_slot_index() const { return slot_id & (kMaxSlotCount - 1); }
};

/// A call's remaining microseconds (10-bit mantissa, 5-bit exponent) and its request for a TimingFrame.
struct TimeBudget {
  WireInteger<2> bits;

  static TimeBudget encode(Duration remaining_time, bool is_timed) {
    const auto value = static_cast<std::uint64_t>(
        std::clamp<std::int64_t>(remaining_time.count() / 1000, 0, (std::int64_t{1} << 41) - 1));
    const auto exponent = static_cast<std::uint64_t>(std::bit_width(value >> 10));
    return {(is_timed ? 0x8000U : 0U) | (exponent << 10) | (value >> exponent)};
  }
  Duration get_remaining_time() const {
    return std::chrono::microseconds(std::int64_t{bits & 0x3ff} << ((bits >> 10) & 0x1f));
  }
  bool is_timed() const { return (bits & 0x8000) != 0; }
};

struct OpenFrame {
  static constexpr FrameType kType = FrameType::kOpen;
  WireInteger<3> session_index;
  WireInteger<5> generation;
  WireInteger<2> slot_count;
  WireInteger<2> credit_count;
};

struct RequestFrame {
  static constexpr FrameType kType = FrameType::kRequest;
  CallKey key;
  WireInteger<2> method;
  TimeBudget budget;
  WireInteger<2> payload_bytes;
};

/// `method` and `budget` are zero in a fragment of a response.
struct FragmentFrame {
  static constexpr FrameType kType = FrameType::kFragment;
  CallKey key;
  WireInteger<2> method;
  TimeBudget budget;
  WireInteger<4> message_bytes;
  WireInteger<4> fragment_index;
  WireInteger<2> payload_bytes;
};

struct PullFrame {
  static constexpr FrameType kType = FrameType::kPull;
  CallKey key;
  WireInteger<4> first_fragment;
  WireInteger<2> fragment_count;
};

template <FrameType kFrameType>
struct KeyFrame {
  static constexpr FrameType kType = kFrameType;
  CallKey key;
};
using PollFrame = KeyFrame<FrameType::kPoll>;
using CancelFrame = KeyFrame<FrameType::kCancel>;
using ReleaseFrame = KeyFrame<FrameType::kRelease>;
using PendingFrame = KeyFrame<FrameType::kPending>;

struct CloseFrame {
  static constexpr FrameType kType = FrameType::kClose;
  std::uint8_t reserved;
};

struct ResponseFrame {
  static constexpr FrameType kType = FrameType::kResponse;
  CallKey key;
  WireInteger<2> payload_bytes;
};

/// An error that arose after dispatch. The payload is its message.
struct FailureFrame {
  static constexpr FrameType kType = FrameType::kFailure;
  CallKey key;
  Status status;
  Execution execution;
  WireInteger<2> payload_bytes;

  bool is_valid() const { return status != Status::kOk && execution <= Execution::kUnknown; }
};

enum class RefusalReason : std::uint8_t {
  kNone = 0,
  kUnknownMethod = 1,
  kDeadlineExpired = 2,
  kCancelled = 3,
  kRequestTooLarge = 4,
  kMemoryLimit = 5,
  kDeferredCallLimit = 6,
  kSessionLimit = 7,
  kDraining = 8,
  kKeyRetired = 9,
};

/// States that the call did not run and never will.
struct RefusalFrame {
  static constexpr FrameType kType = FrameType::kRefusal;
  CallKey key;
  RefusalReason reason;
  WireInteger<6> limit;

  bool is_valid() const { return reason != RefusalReason::kNone && reason <= RefusalReason::kKeyRetired; }
};

struct TimingFrame {
  static constexpr FrameType kType = FrameType::kTiming;
  CallKey key;
  WireInteger<4> handler_ticks;
};

/// The encoded size of a frame without its payload: the type byte and the layout.
template <class Frame>
inline constexpr std::size_t kFrameBytes = 1 + sizeof(Frame);

/// Returns the payload of a frame that lies in a decoded datagram.
template <class Frame>
ByteView get_payload(const Frame& frame) {
  return {reinterpret_cast<const std::byte*>(&frame + 1), std::size_t{frame.payload_bytes}};
}

/// Writes kFrameBytes<Frame> + payload.size() bytes to `output`. `fields` initialize the frame, less
/// `payload_bytes`. The frame is built in place, because copying it would stall store forwarding.
template <class Frame, class... Fields>
void encode_frame(std::byte* output, ByteView payload, const Fields&... fields) {
  output[0] = static_cast<std::byte>(Frame::kType);
  if constexpr (requires(Frame frame) { frame.payload_bytes; }) {
    new (output + 1) Frame{fields..., payload.size()};
    copy_bytes(output + kFrameBytes<Frame>, payload);
  } else {
    new (output + 1) Frame{fields...};
  }
}

}  // namespace crpc::detail
