#pragma once

// The entries of a run: requests or answers with consecutive sequences. docs/protocol.md is the
// specification.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string_view>

#include "crpc/detail/copy_bytes.h"
#include "crpc/status.h"
#include "wire/integer.h"

namespace crpc::detail {

inline constexpr unsigned kEntryLengthBits = 12;
inline constexpr std::size_t kEntryLengthMask = (std::size_t{1} << kEntryLengthBits) - 1;
/// A larger message travels as byte ranges, also in a jumbo frame. This bounds the memory that the server
/// reserves for an answer before the handler runs.
inline constexpr std::size_t kMaxSmallMessageBytes = 2000;
inline constexpr std::uint32_t kMaxSessionsPerConnection = 1U << (32 - kEntryLengthBits);
inline constexpr std::size_t kMaxErrorMessageBytes = 400;
/// The worker pool refuses its queued calls with this text and Status::kServerDraining. Only the text tells
/// that from an application's refusal.
inline constexpr std::string_view kServerStoppingMessage = "the server is stopping";
inline constexpr std::size_t kMaxEncodedMetadataBytes = 1024;

/// A method whose id is not below this needs a MethodFrame, until the server has given it an alias. The
/// aliases are the codes from here up to kLongMethodCode.
inline constexpr std::uint16_t kFirstMethodAlias = 0xFF40;
/// Stands for the method of the latest MethodFrame in the datagram.
inline constexpr std::uint16_t kLongMethodCode = 0xFFFF;
inline constexpr std::size_t kMaxMethodAliasCount = kLongMethodCode - kFirstMethodAlias;

/// What every transmission of a request states about its call.
struct CallParameters {
  static constexpr std::uint16_t kTimingFlag = 0x8000;
  static constexpr std::uint16_t kMetadataFlag = 0x4000;
  /// The client will not read a large response after the deadline. This is also the mantissa's lowest bit.
  static constexpr std::uint16_t kDiscardFlag = 0x0001;
  static constexpr unsigned kMantissaBits = 9;

  /// A method number below kFirstMethodAlias, an alias, or kLongMethodCode.
  WireInteger<2> method_code;
  /// The remaining microseconds as a mantissa and a 5-bit exponent, and the flags.
  WireInteger<2> budget;

  /// Rounds down.
  static std::uint16_t encode_budget(Duration remaining_time) {
    const auto value =
        std::min(static_cast<std::uint64_t>(std::max<std::int64_t>(remaining_time.count(), 0)) / 1000,
                 (std::uint64_t{1} << (kMantissaBits + 31)) - 1);
    const auto exponent = static_cast<std::uint64_t>(std::bit_width(value >> kMantissaBits));
    return static_cast<std::uint16_t>((exponent << kMantissaBits) | (value >> exponent));
  }
  /// Rounds down further to match kDiscardFlag in `flags`. Without any time remaining, that flag is not set.
  /// Neither is it beyond the longest time that the code can state, where the server's deadline is too early.
  static std::uint16_t encode_budget(Duration remaining_time, std::uint16_t flags) {
    const unsigned code = encode_budget(remaining_time);
    if (code == encode_budget(Duration::max())) flags &= static_cast<std::uint16_t>(~kDiscardFlag);
    return static_cast<std::uint16_t>((code - std::min(code, (code ^ flags) & kDiscardFlag)) |
                                      (flags & (kTimingFlag | kMetadataFlag)));
  }
  Duration get_remaining_time() const {
    const std::int64_t mantissa = budget & ((1U << kMantissaBits) - 1);
    return std::chrono::microseconds(mantissa << ((budget >> kMantissaBits) & 0x1f));
  }
  bool is_timed() const { return (budget & kTimingFlag) != 0; }
  bool has_discard_flag() const { return (budget & kDiscardFlag) != 0; }
  bool has_metadata() const { return (budget & kMetadataFlag) != 0; }
};

/// The request follows. With kMetadataFlag, so do the metadata and then its length in two bytes.
struct RequestEntry {
  using MetadataLength = WireInteger<2>;

  WireInteger<4> session_and_length;
  CallParameters parameters;

  static std::size_t count_payload_bytes(std::size_t request_bytes, std::size_t metadata_bytes) {
    return request_bytes + (metadata_bytes > 0 ? metadata_bytes + sizeof(MetadataLength) : 0);
  }

  std::uint32_t get_session_index() const { return session_and_length >> kEntryLengthBits; }
  ByteView get_payload() const {
    return {reinterpret_cast<const std::byte*>(this + 1), session_and_length & kEntryLengthMask};
  }
  std::size_t get_entry_bytes() const { return sizeof(*this) + get_payload().size(); }
  std::size_t get_metadata_bytes() const {
    if (!parameters.has_metadata()) return 0;
    return *read_layout<MetadataLength>(get_payload().last(sizeof(MetadataLength)));
  }
  ByteView get_request() const {
    return get_payload().first(get_payload().size() - count_payload_bytes(0, get_metadata_bytes()));
  }
  ByteView get_metadata() const { return get_payload().subspan(get_request().size(), get_metadata_bytes()); }

  bool is_valid() const {
    const std::size_t size = get_payload().size();
    if (size > kMaxSmallMessageBytes) return false;
    return !parameters.has_metadata() ||
           (size > sizeof(MetadataLength) && get_metadata_bytes() > 0 &&
            get_metadata_bytes() <= std::min(kMaxEncodedMetadataBytes, size - sizeof(MetadataLength)));
  }
};

enum class AnswerKind : std::uint8_t {
  kResponse = 0,
  kFailure = 1,    ///< A FailureHeader and the error message.
  kRefusal = 2,    ///< A Refusal: the call did not run and never will.
  kPending = 3,    ///< The handler is running, and the side table has the call.
  kReceiving = 4,  ///< The request is incomplete, and the side table has the call.
  kGrant = 5,      ///< A rate code for the transfers of the connection, or zero to pause that of the call.
};

struct FailureHeader {
  Status status;
  Execution execution;
  WireInteger<4> error_code;
};

enum class RefusalReason : std::uint8_t {
  kNone = 0,
  kUnknownMethod = 1,
  kDeadlineExpired = 2,
  kCancelled = 3,
  kRequestTooLarge = 4,
  kMemoryLimit = 5,
  kDeferredCallLimit = 6,
  kDraining = 7,
  kKeyRetired = 8,
  kOverloaded = 9,
  kHandlerBacklog = 10,
  kTransferBacklog = 11,
  kAllocationFailed = 12,
  kResponseMemoryLimit = 13,
};

constexpr Status get_refusal_status(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::kUnknownMethod:
      return Status::kUnknownMethod;
    case RefusalReason::kDeadlineExpired:
      return Status::kTimeout;
    case RefusalReason::kCancelled:
      return Status::kCancelled;
    case RefusalReason::kRequestTooLarge:
      return Status::kRequestTooLarge;
    case RefusalReason::kMemoryLimit:
    case RefusalReason::kDeferredCallLimit:
    case RefusalReason::kOverloaded:
    case RefusalReason::kHandlerBacklog:
    case RefusalReason::kTransferBacklog:
    case RefusalReason::kAllocationFailed:
    case RefusalReason::kResponseMemoryLimit:
      return Status::kServerOverloaded;
    case RefusalReason::kDraining:
      return Status::kServerDraining;
    case RefusalReason::kKeyRetired:
      return Status::kAuthenticationFailed;
    default:
      return Status::kUnavailable;
  }
}

struct Refusal {
  RefusalReason reason;
  WireInteger<6> limit;
};

struct AnswerEntry {
  WireInteger<2> kind_and_length;

  /// Writes sizeof(AnswerEntry) + payload.size() bytes to `output`.
  static void encode_entry(std::byte* output, AnswerKind kind, ByteView payload) {
    new (output) AnswerEntry{(static_cast<std::size_t>(kind) << kEntryLengthBits) | payload.size()};
    copy_bytes(output + sizeof(AnswerEntry), payload);
  }

  AnswerKind get_kind() const { return static_cast<AnswerKind>(kind_and_length >> kEntryLengthBits); }
  ByteView get_payload() const {
    return {reinterpret_cast<const std::byte*>(this + 1), kind_and_length & kEntryLengthMask};
  }
  std::size_t get_entry_bytes() const { return sizeof(*this) + get_payload().size(); }

  bool is_valid() const {
    if (get_kind() == AnswerKind::kResponse) [[likely]]
      return true;
    if (get_kind() == AnswerKind::kFailure) return get_payload().size() >= sizeof(FailureHeader);
    if (get_kind() == AnswerKind::kRefusal) return get_payload().size() >= sizeof(Refusal);
    if (get_kind() == AnswerKind::kGrant) return !get_payload().empty();
    return get_kind() <= AnswerKind::kReceiving;
  }
};

}  // namespace crpc::detail
