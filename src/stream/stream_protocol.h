#pragma once

#include <optional>
#include <string_view>

#include "wire/integer.h"

// The calls that carry a stream. docs/protocol.md specifies them.
namespace crpc::detail {

/// The metadata entry that holds the StreamHeader. In the request it would force a copy of a large message.
inline constexpr std::string_view kStreamMetadataKey = "crpc-stream";
inline constexpr std::size_t kMaxStreamNameBytes = 255;
/// The message of the `unavailable` refusal that ends an opening's wait for the earlier stream.
inline constexpr std::string_view kOpenAgainMessage =
    "the earlier stream with this name has ended; open again";

enum class StreamCallKind : std::uint8_t { kOpen = 1, kMessage = 2, kBatch = 3, kProbe = 4, kClose = 5 };

struct StreamHeader {
  StreamCallKind kind;
  WireInteger<8> stream_id;
  /// Of the first message in the request.
  WireInteger<8> position;
};

enum class StreamState : std::uint8_t {
  kOpen = 1,
  /// `applied_position` is final.
  kEnded = 2,
  /// As kEnded, but the handler threw on the message at `applied_position`.
  kAborted = 3,
  /// The server has no such stream, so the call had no effect.
  kNotFound = 4,
};

/// The response to every call. If the stream has ended, an error message follows.
struct StreamReply {
  StreamState state;
  WireInteger<8> stream_id;
  WireInteger<8> applied_position;
  WireInteger<4> idle_timeout_ms;
  WireInteger<1> status;
  WireInteger<4> error_code;
};

/// A batch is a sequence of messages, each preceded by its size.
using BatchEntrySize = WireInteger<4>;

/// Removes the first message from `batch` and returns it, or returns nullopt if it is truncated.
inline std::optional<ByteView> take_batch_entry(ByteView& batch) {
  const auto* size = read_layout<BatchEntrySize>(batch);
  if (size == nullptr || *size > batch.size() - sizeof(*size)) return std::nullopt;
  const ByteView message = batch.subspan(sizeof(*size), *size);
  batch = batch.subspan(sizeof(*size) + message.size());
  return message;
}

}  // namespace crpc::detail
