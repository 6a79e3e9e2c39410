#pragma once

#include <deque>
#include <memory>

#include "byte_queue.h"
#include "crpc/buffer.h"
#include "socket.h"
#include "tls_session.h"
#include "workload/message.h"

namespace bench {

/// Messages over a TCP connection. A frame is a 32-bit header (size and flags) and either a small message
/// or a chunk of a bulk message, so small messages pass between the chunks. The kernel, or OpenSSL,
/// copies chunks directly from the sender's message and into the receiver's.
class TcpStream {
 public:
  /// A null `tls_context` selects plaintext.
  TcpStream(Socket socket, std::uint32_t chunk_bytes, const TlsContext* tls_context);

  void run_client_handshake() {
    if (tls_) tls_->run_client_handshake();
  }

  int get_descriptor() const { return socket_.get_descriptor(); }
  bool has_output() const {
    return output_.size() > 0 || has_bulk_output() || (tls_ && tls_->has_unsent_records());
  }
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
  bool send_encrypted_output();
  bool receive_encrypted_input();
  /// Returns the number of bytes of `parts` that the socket or the TLS session accepted.
  std::size_t write_bytes(std::span<iovec> parts);
  bool write_frames();
  void begin_output_chunk();
  void begin_input_chunk(std::uint32_t header);
  /// Moves buffered bytes into the current chunk. Once it is complete, verifies it and returns true.
  bool fill_chunk();

  Socket socket_;
  std::uint32_t chunk_bytes_;
  std::unique_ptr<TlsSession> tls_;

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
