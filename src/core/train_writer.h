#pragma once

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "core/channel.h"
#include "crpc/statistics.h"
#include "crypto/packet_protector.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Collects the plaintext of one train at a time, seals it, and passes batches of trains to the sink.
class TrainWriter {
 public:
  TrainWriter(DatagramSink& sink, PacketProtector& protector, Statistics& statistics);

  /// Starts a train and its first datagram. It discards a train that was not ended.
  void begin_train(Channel& channel, DatagramType type);
  /// Ends the current datagram and starts another. Requires has_datagram_capacity().
  void begin_datagram();
  /// Seals the train and returns get_datagram_suffix of its last datagram.
  std::uint64_t end_train(TimePoint now);

  std::size_t get_max_datagram_count() const { return max_datagram_count_; }
  bool has_datagram_capacity() const { return datagram_count_ < max_datagram_count_; }
  std::size_t get_datagram_count() const { return datagram_count_; }
  /// Returns what was written to a datagram of the open train.
  ByteView get_plaintext(std::size_t index) const {
    return {plaintext_.get() + index * channel_->max_plaintext_bytes,
            index + 1 == datagram_count_ ? get_used_bytes() : plaintext_sizes_[index]};
  }
  std::byte* get_datagram_start() const { return datagram_start_; }
  std::size_t get_used_bytes() const { return static_cast<std::size_t>(cursor_ - datagram_start_); }
  std::size_t get_free_bytes() const { return static_cast<std::size_t>(datagram_end_ - cursor_); }
  /// Returns a number that is different for every datagram of this writer, and never zero.
  std::uint64_t get_datagram_serial() const { return datagram_serial_; }
  /// Returns space in the current datagram. Requires `byte_count` <= get_free_bytes().
  std::byte* append_bytes(std::size_t byte_count) { return std::exchange(cursor_, cursor_ + byte_count); }

  /// Names the bytes that the next train will probably carry. Sealing this train overlaps their cache misses.
  void set_prefetch_range(ByteView bytes) { prefetch_range_ = bytes; }

  /// Queues a control datagram. A train may be open meanwhile.
  void write_control(const Address& destination, ByteView body, ByteView tag);
  void flush_trains();

 private:
  void open_datagram(std::byte* start);
  std::byte* queue_train(const Address& destination, std::size_t byte_count, std::size_t segment_size);

  DatagramSink& sink_;
  PacketProtector& protector_;
  Statistics& statistics_;

  Channel* channel_ = nullptr;
  DatagramType type_{};
  std::unique_ptr<std::byte[]> plaintext_;
  std::byte* datagram_start_ = nullptr;
  std::byte* datagram_end_ = nullptr;
  std::byte* cursor_ = nullptr;
  std::size_t datagram_count_ = 0;
  std::size_t max_datagram_count_ = 0;
  std::uint64_t datagram_serial_ = 0;
  ByteView prefetch_range_;

  std::unique_ptr<std::byte[]> sealed_;
  std::size_t sealed_bytes_ = 0;
  std::vector<OutgoingBatch> trains_;
  TimePoint flush_time_ = TimePoint::max();
  std::array<std::uint16_t, kMaxBatchDatagrams> plaintext_sizes_{};
};

}  // namespace crpc::detail
