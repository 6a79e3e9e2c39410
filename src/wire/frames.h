#pragma once

// Frame layouts. docs/protocol.md is the specification.

#include <cstdint>

#include "wire/datagram.h"
#include "wire/entries.h"

namespace crpc::detail {

inline constexpr std::uint32_t kMaxSlotCount = 4096;
inline constexpr std::uint32_t kMaxCreditCount = 65535;
/// The response bytes that the PULL frames and allowances of one packet may ask for.
inline constexpr std::size_t kMaxPulledBytesPerPacket = std::size_t{96} << 10;

enum class FrameType : std::uint8_t {
  kPadding = 0,  ///< Ends the datagram.
  // From the client.
  kRequests = 1,
  kPush = 2,
  kPull = 3,
  kCancel = 4,
  kRelease = 5,
  kPoll = 6,
  kPing = 7,
  kClose = 8,  ///< Also from the server.
  kMtuProbe = 9,
  kPathResponse = 10,
  kMethod = 11,
  kKeyOffer = 15,
  // From the server.
  kAnswers = 16,
  kOutcomes = 17,
  kData = 18,
  kTiming = 19,
  kMoreOutcomes = 20,
  kMtuReply = 21,
  kPathChallenge = 22,
  kHold = 23,
  kMethodAlias = 30,
  kKeyChoice = 31,
};

/// A run: the payload is entries with consecutive sequences.
template <FrameType kFrameType, class EntryLayout>
struct RunFrame {
  static constexpr FrameType kType = kFrameType;
  using Entry = EntryLayout;

  WireInteger<6> first_sequence;
  WireInteger<2> payload_bytes;
};
using RequestsFrame = RunFrame<FrameType::kRequests, RequestEntry>;
/// Answers that the watermark frees.
using AnswersFrame = RunFrame<FrameType::kAnswers, AnswerEntry>;
/// Final answers from the side table, which only RELEASE frees.
using OutcomesFrame = RunFrame<FrameType::kOutcomes, AnswerEntry>;

/// A byte range of a request followed by its metadata.
struct PushFrame {
  static constexpr FrameType kType = FrameType::kPush;
  WireInteger<6> sequence;
  WireInteger<3> session_index;
  CallParameters parameters;
  WireInteger<4> request_bytes;
  WireInteger<2> metadata_bytes;
  /// The response bytes that the server may send unasked, if the handler answers before PENDING is sent.
  WireInteger<3> allowance_bytes;
  /// The size of the large response that the client expects, rounded up, or zero.
  WireInteger<2> expected_response_kib;
  WireInteger<4> offset;
  WireInteger<2> payload_bytes;

  static std::size_t encode_expected_size(std::size_t response_bytes) {
    return std::min<std::size_t>((response_bytes + 1023) >> 10, UINT16_MAX);
  }
  std::size_t get_expected_response_bytes() const { return std::size_t{expected_response_kib} << 10; }
  bool is_valid() const {
    return metadata_bytes <= kMaxEncodedMetadataBytes &&
           std::size_t{offset} + payload_bytes <= std::size_t{request_bytes} + metadata_bytes;
  }
};

/// The method of the later calls in this datagram that have kLongMethodCode.
struct MethodFrame {
  static constexpr FrameType kType = FrameType::kMethod;
  WireInteger<8> method;
};

/// Answers a MethodFrame. The alias never changes while the connection lasts, so the loss, repetition or
/// reordering of either frame is harmless.
struct MethodAliasFrame {
  static constexpr FrameType kType = FrameType::kMethodAlias;
  WireInteger<8> method;
  WireInteger<2> alias;

  bool is_valid() const { return alias >= kFirstMethodAlias && alias != kLongMethodCode; }
};

/// Asks for a byte range of a response or, with `byte_count` zero, for the call's answer again.
struct PullFrame {
  static constexpr FrameType kType = FrameType::kPull;
  WireInteger<6> sequence;
  WireInteger<3> session_index;
  WireInteger<4> offset;
  WireInteger<3> byte_count;
};

struct CancelFrame {
  static constexpr FrameType kType = FrameType::kCancel;
  WireInteger<6> sequence;
  WireInteger<3> session_index;
};

/// Frees the outcomes of consecutive calls in the side table.
struct ReleaseFrame {
  static constexpr FrameType kType = FrameType::kRelease;
  WireInteger<6> first_sequence;
  WireInteger<2> sequence_count;
};

/// Asks for the unreleased outcomes that were last sent in a server packet up to `packet_number`.
struct PollFrame {
  static constexpr FrameType kType = FrameType::kPoll;
  WireInteger<5> packet_number;
};

template <FrameType kFrameType>
struct SignalFrame {
  static constexpr FrameType kType = kFrameType;
  std::uint8_t reserved;
};
/// Only asks for an ack.
using PingFrame = SignalFrame<FrameType::kPing>;
/// The reply to a POLL was cut short.
using MoreOutcomesFrame = SignalFrame<FrameType::kMoreOutcomes>;

struct CloseFrame {
  static constexpr FrameType kType = FrameType::kClose;
  /// The client will ask no server for the outcome of a call of this connection.
  static constexpr std::uint8_t kFinalFlag = 1;
  std::uint8_t flags;
};

/// A byte range of a response.
struct DataFrame {
  static constexpr FrameType kType = FrameType::kData;
  WireInteger<6> sequence;
  /// Nonzero for a small response that no longer fits a datagram. The watermark frees it.
  std::uint8_t is_in_window;
  WireInteger<4> response_bytes;
  WireInteger<4> offset;
  WireInteger<2> payload_bytes;

  bool is_valid() const { return payload_bytes > 0 && std::size_t{offset} + payload_bytes <= response_bytes; }
};

struct TimingFrame {
  static constexpr FrameType kType = FrameType::kTiming;
  WireInteger<6> sequence;
  WireInteger<4> queued_ticks;
  WireInteger<4> handler_ticks;
};

/// The ack of this datagram has waited this long for held calls. If it acknowledges nothing, it still waits.
/// Of two such frames, the first states the part of that wait which further calls would not lengthen.
struct HoldFrame {
  static constexpr FrameType kType = FrameType::kHold;
  WireInteger<3> hold_ticks;
};

template <FrameType kFrameType>
struct MtuFrame {
  static constexpr FrameType kType = kFrameType;
  WireInteger<2> datagram_bytes;
  std::uint8_t datagram_count;

  bool is_valid() const { return datagram_count == 1 || datagram_count == 2; }
};
/// Asks for a GSO batch of padded datagrams, each with an MtuReplyFrame that repeats the fields.
using MtuProbeFrame = MtuFrame<FrameType::kMtuProbe>;
using MtuReplyFrame = MtuFrame<FrameType::kMtuReply>;

template <FrameType kFrameType>
struct PathFrame {
  static constexpr FrameType kType = kFrameType;
  WireInteger<8> token;
};
using PathChallengeFrame = PathFrame<FrameType::kPathChallenge>;
using PathResponseFrame = PathFrame<FrameType::kPathResponse>;

/// See KeyRing::compute_key_proof.
struct KeyProof {
  WireInteger<4> key_id;
  ControlTag tag;
};

/// The first frame of its packet. The payload is a KeyProof for each key that the client now offers, in its
/// order of preference. The server drops a later packet without this frame if its
/// ClientHeader::kKeyOfferParityFlag differs from that of the latest offer, because an offer is missing.
struct KeyOfferFrame {
  static constexpr FrameType kType = FrameType::kKeyOffer;
  WireInteger<2> payload_bytes;

  bool is_valid() const {
    return payload_bytes > 0 && payload_bytes % sizeof(KeyProof) == 0 &&
           payload_bytes <= kMaxOfferedKeys * sizeof(KeyProof);
  }
};

/// Answers the KeyOfferFrame in the client's packet `offer_packet_number`. `proof` is zero if the server has
/// none of its keys.
struct KeyChoiceFrame {
  static constexpr FrameType kType = FrameType::kKeyChoice;
  WireInteger<5> offer_packet_number;
  KeyProof proof;
};

/// True if a server's `frames` test the path. Such a frame is alone in its datagram.
inline bool starts_with_path_frame(ByteView frames) {
  const FrameType type = frames.empty() ? FrameType::kPadding : static_cast<FrameType>(frames.front());
  return type == FrameType::kMtuReply || type == FrameType::kPathChallenge;
}

/// The encoded size of a frame without its payload: the type byte and the layout.
template <class Frame>
inline constexpr std::size_t kFrameBytes = 1 + sizeof(Frame);

/// Returns the payload of a frame that lies in a decoded datagram.
template <class Frame>
ByteView get_payload(const Frame& frame) {
  return {reinterpret_cast<const std::byte*>(&frame + 1), std::size_t{frame.payload_bytes}};
}

/// Writes kFrameBytes<Frame> bytes to `output`. The frame is built in place from `fields`, because copying
/// it would stall store forwarding.
template <class Frame, class... Fields>
Frame& encode_frame(std::byte* output, const Fields&... fields) {
  output[0] = static_cast<std::byte>(Frame::kType);
  return *new (output + 1) Frame{fields...};
}

}  // namespace crpc::detail
