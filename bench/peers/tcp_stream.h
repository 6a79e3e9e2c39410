#pragma once

#include <deque>
#include <vector>

#include "crpc/buffer.h"
#include "socket.h"
#include "workload/message.h"

namespace bench {

/// A contiguous FIFO of bytes.
class ByteQueue {
 public:
  crpc::ByteView get_bytes() const { return {storage_.data() + begin_, end_ - begin_}; }
  std::size_t size() const { return end_ - begin_; }

  /// Returns `count` writable bytes behind the queued ones. commit_bytes appends them.
  std::span<std::byte> reserve_bytes(std::size_t count) {
    if (end_ + count > storage_.size()) [[unlikely]] {
      compact_and_grow(count);
    }
    return {storage_.data() + end_, count};
  }
  void commit_bytes(std::size_t count) { end_ += count; }
  /// The consumed bytes stay valid until the next reserve_bytes.
  void consume_bytes(std::size_t count) {
    begin_ += count;
    if (begin_ == end_) begin_ = end_ = 0;
  }

 private:
  void compact_and_grow(std::size_t free_bytes);

  std::vector<std::byte> storage_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

/// Messages over a TCP connection. A frame is a 32-bit header (size and flags) and either a small message
/// or a chunk of a bulk message, so small messages pass between the chunks. The kernel copies chunks
/// directly from the sender's message and into the receiver's.
class TcpStream {
 public:
  TcpStream(Socket socket, std::uint32_t chunk_bytes);

  int get_descriptor() const { return socket_.get_descriptor(); }
  bool has_output() const { return output_.size() > 0 || has_bulk_output(); }
  bool has_bulk_output() const { return !bulk_output_.empty(); }

  /// Queues a small message and returns its bytes, for the caller to fill.
  std::span<std::byte> append_message(std::uint32_t size) {
    append_header(size);
    const std::span<std::byte> message = output_.reserve_bytes(size);
    output_.commit_bytes(size);
    return message;
  }
  void append_bulk(crpc::Buffer message) { bulk_output_.push_back(std::move(message)); }

  /// Sends all small messages and at most one chunk in one system call. Returns whether any byte was sent.
  /// Throws std::system_error if the connection is broken.
  bool send_output();

  /// Reads once. Returns whether any byte arrived. Throws std::system_error if the connection is closed.
  bool receive_input();

  /// Calls `on_message(bytes)` or `on_bulk(bytes, is_intact)` for each message that is complete. Throws
  /// crpc::Error if a message exceeds ledger::kMaxMessageBytes.
  template <class MessageHandler, class BulkHandler>
  void dispatch_input(MessageHandler on_message, BulkHandler on_bulk) {
    while (true) {
      if (chunk_header_ != 0) [[unlikely]] {
        if (!fill_chunk()) return;
        if ((std::exchange(chunk_header_, 0) & kLastChunkFlag) != 0) {
          on_bulk(bulk_input_.get_bytes(), std::exchange(is_bulk_intact_, true));
          bulk_input_.consume_bytes(bulk_input_.size());
        }
      }
      const crpc::ByteView bytes = input_.get_bytes();
      if (bytes.size() < kFrameHeaderBytes) return;
      const auto header = ledger::load_value<std::uint32_t>(bytes);
      if (header > ledger::kMaxMessageBytes) [[unlikely]] {
        begin_input_chunk(header);
        continue;
      }
      if (bytes.size() < kFrameHeaderBytes + header) return;
      input_.consume_bytes(kFrameHeaderBytes + header);
      on_message(bytes.subspan(kFrameHeaderBytes, header));
    }
  }

 private:
  static constexpr std::size_t kFrameHeaderBytes = sizeof(std::uint32_t);
  static constexpr std::uint32_t kChunkFlag = 1U << 31;
  static constexpr std::uint32_t kLastChunkFlag = 1U << 30;
  static constexpr std::uint32_t kSizeMask = kLastChunkFlag - 1;

  void append_header(std::uint32_t header) {
    std::memcpy(output_.reserve_bytes(sizeof header).data(), &header, sizeof header);
    output_.commit_bytes(sizeof header);
  }
  void begin_output_chunk();
  void begin_input_chunk(std::uint32_t header);
  /// Moves buffered bytes into the current chunk. Once it is complete, verifies it and returns true.
  bool fill_chunk();

  Socket socket_;
  std::uint32_t chunk_bytes_;

  ByteQueue output_;
  std::deque<crpc::Buffer> bulk_output_;
  std::size_t bulk_output_offset_ = 0;  ///< Where the next chunk starts in the oldest bulk message.
  crpc::ByteView unsent_chunk_;
  std::size_t bytes_before_chunk_ = 0;  ///< The bytes of output_ that precede unsent_chunk_.

  ByteQueue input_;
  std::size_t read_bytes_;
  ByteQueue bulk_input_;
  std::uint32_t chunk_header_ = 0;  ///< Zero between chunks.
  std::size_t missing_chunk_bytes_ = 0;
  bool has_received_bulk_ = false;
  bool is_bulk_intact_ = true;
};

}  // namespace bench
