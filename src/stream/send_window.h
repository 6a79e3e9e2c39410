#pragma once

#include <deque>
#include <vector>

#include "crpc/stream_writer.h"
#include "stream/stream_protocol.h"

namespace crpc::detail {

/// The request of one call of a stream: a large message, or a batch of small ones.
struct StreamChunk {
  StreamCallKind kind = StreamCallKind::kBatch;
  StreamPosition position = 0;
  Buffer bytes;
};

/// The messages of a stream that are written but not confirmed. Not thread-safe.
class SendWindow {
 public:
  SendWindow(std::size_t window_bytes, std::size_t max_batch_bytes)
      : window_bytes_(window_bytes), max_batch_bytes_(max_batch_bytes) {}

  void set_start_position(StreamPosition position) {
    confirmed_position_ = sent_position_ = batch_position_ = write_position_ = position;
  }
  StreamPosition get_confirmed_position() const { return confirmed_position_; }
  StreamPosition get_sent_position() const { return sent_position_; }
  StreamPosition get_write_position() const { return write_position_; }

  bool has_space(std::size_t message_bytes) const {
    return used_bytes_ == 0 || used_bytes_ + message_bytes + kMessageOverheadBytes <= window_bytes_;
  }
  bool is_batched(std::size_t message_bytes) const {
    return sizeof(BatchEntrySize) + message_bytes <= max_batch_bytes_ / 2;
  }
  /// Returns the message's position. `storage` holds exactly `message`, unless that is batched.
  StreamPosition add_message(ByteView message, const Buffer& storage);
  /// Returns the oldest unsent messages, which then count as sent.
  std::optional<StreamChunk> take_chunk();
  /// `position` is at most the sent position.
  void confirm_messages(StreamPosition position);
  void discard_unsent_messages();

 private:
  /// Bounds the number of small messages, and so the memory for their bookkeeping on both sides.
  static constexpr std::size_t kMessageOverheadBytes = 64;

  struct ChunkSize {
    StreamPosition end_position;
    std::size_t byte_count;
  };
  struct UnsentChunk {
    StreamChunk chunk;
    StreamPosition end_position;
  };

  void seal_batch();
  /// Moves the messages from `batch_position_` to `write_position_` into a chunk.
  void add_chunk(StreamCallKind kind, Buffer bytes);

  std::size_t window_bytes_;
  std::size_t max_batch_bytes_;
  std::size_t used_bytes_ = 0;
  /// The part of `used_bytes_` that is in no chunk yet.
  std::size_t batch_used_bytes_ = 0;
  StreamPosition confirmed_position_ = 0;
  StreamPosition sent_position_ = 0;
  StreamPosition batch_position_ = 0;
  StreamPosition write_position_ = 0;
  std::vector<std::byte> batch_;
  std::deque<UnsentChunk> unsent_chunks_;
  std::deque<ChunkSize> unconfirmed_chunks_;
};

}  // namespace crpc::detail
