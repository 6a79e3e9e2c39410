#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "core/channel.h"
#include "core/transfer/message.h"
#include "crpc/statistics.h"
#include "crypto/packet_protector.h"
#include "util/assert.h"
#include "util/thread_scratch.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Collects the plaintext of one GSO batch at a time, seals it, and passes sealed batches to the sink.
class BatchWriter {
 public:
  BatchWriter(DatagramSink& sink, PacketProtector& protector, Statistics& statistics)
      : sink_(sink), protector_(protector), statistics_(statistics) {}

  /// Starts a batch and its first datagram.
  void begin_batch(Channel& channel, DatagramType type);
  /// Ends the current datagram and starts another. Requires has_datagram_capacity().
  void begin_datagram();
  /// Seals the batch and returns get_datagram_suffix of its last datagram.
  std::uint64_t end_batch(TimePoint now);
  /// As end_batch, and then sends the same plaintext again under new packet numbers. That is a separate GSO
  /// batch, because a queue may drop one whole.
  void end_batch_twice(TimePoint now);
  void discard_batch() { channel_ = nullptr; }

  bool has_datagram_capacity() const { return datagram_count_ < max_datagram_count_; }
  std::size_t get_datagram_count() const { return datagram_count_; }
  /// Returns the number that the current datagram gets.
  std::uint64_t get_packet_number() const { return channel_->next_packet_number + datagram_count_ - 1; }
  std::byte* get_datagram_start() const { return datagram_start_; }
  std::byte* get_cursor() const { return cursor_; }
  std::size_t get_used_bytes() const { return static_cast<std::size_t>(cursor_ - datagram_start_); }
  std::size_t get_free_bytes() const { return static_cast<std::size_t>(datagram_end_ - cursor_); }

  /// Returns space in the current datagram.
  std::byte* append_bytes(std::size_t byte_count) {
    CRPC_ASSERT(byte_count <= get_free_bytes());
    return std::exchange(cursor_, cursor_ + byte_count);
  }
  void pad_datagram() { std::fill(std::exchange(cursor_, datagram_end_), datagram_end_, std::byte{0}); }
  template <class Frame, class... Fields>
  Frame& append_frame(const Fields&... fields) {
    return encode_frame<Frame>(append_bytes(kFrameBytes<Frame>), fields...);
  }

  /// A message of `byte_count` bytes follows, in fragments of `fragment_bytes`. If it needs two batches, they
  /// get equal sizes, so that the receiver opens the first while the second is sealed.
  void balance_batches(std::size_t byte_count, std::size_t fragment_bytes) {
    if (datagram_count_ == 1 && byte_count > max_datagram_count_ * fragment_bytes)
      max_datagram_count_ = std::min(max_datagram_count_, byte_count / fragment_bytes / 2 + 2);
  }

  /// The next batch will probably carry the bytes after `range`. Sealing this one overlaps their cache
  /// misses.
  void append_range(const MessageView& message, Range range) {
    message.visit_pieces(range, [this](ByteView piece) {
      std::memcpy(append_bytes(piece.size()), piece.data(), piece.size());
    });
    prefetch_range_ = message.get_piece(range.end);
  }

  /// Queues a control datagram. A batch may be open meanwhile.
  void write_control(const LocalAddress& source, const Address& destination, ByteView body, ByteView tag);
  void flush_batches();

 private:
  // Sending several batches at once saves only the system call's entry cost, so the first must not wait long.
  static constexpr std::size_t kFlushBatchCount = 8;
  static constexpr std::size_t kFlushBytes = 16384;
  static constexpr Duration kFlushDelay = std::chrono::microseconds(10);

  struct Buffers {
    /// ColdCopy reads up to a cache line past a datagram.
    alignas(64) std::array<std::byte, kMaxBatchBytes + 64> plaintext;
    alignas(64) std::array<std::byte, kFlushBytes + kMaxBatchBytes> sealed;
    std::array<std::uint16_t, kMaxBatchDatagrams> plaintext_sizes;
  };

  void open_datagram(std::byte* start);
  /// As end_batch, but the batch stays open.
  std::uint64_t seal_batch();
  /// Sets `batch.bytes` to new space of `byte_count` bytes, and returns its start.
  std::byte* queue_batch(OutgoingBatch batch, std::size_t byte_count);

  std::byte* cursor_ = nullptr;
  std::byte* datagram_end_ = nullptr;
  std::byte* datagram_start_ = nullptr;
  /// Null unless a batch is open.
  Channel* channel_ = nullptr;
  DatagramType type_{};
  std::size_t datagram_count_ = 0;
  std::size_t max_datagram_count_ = 0;
  ByteView prefetch_range_;

  DatagramSink& sink_;
  PacketProtector& protector_;
  Statistics& statistics_;
  ThreadScratch<Buffers> buffers_;
  std::size_t sealed_bytes_ = 0;
  std::vector<OutgoingBatch> batches_;
  TimePoint flush_time_ = TimePoint::max();
};

}  // namespace crpc::detail
