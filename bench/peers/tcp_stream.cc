#include "tcp_stream.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <algorithm>

namespace bench {

// The read size starts small and doubles while reads fill it, so that thousands of quiet connections
// stay in the cache.
constexpr std::size_t kMinReadBytes = 1024;
constexpr std::size_t kMaxReadBytes = 256 << 10;
// Chunk bytes that are read together with their header need a second copy.
constexpr std::size_t kMaxReadBytesWithBulk = 4096;

TcpStream::TcpStream(Socket socket, std::uint32_t chunk_bytes, const TlsContext* tls_context)
    : socket_(std::move(socket)), chunk_bytes_(chunk_bytes), read_bytes_(kMinReadBytes) {
  // Bounds the unsent bulk data that a small message can queue behind.
  socket_.set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(2 * chunk_bytes));
  if (tls_context != nullptr) tls_ = std::make_unique<TlsSession>(*tls_context, get_descriptor());
}

void TcpStream::begin_output_chunk() {
  const crpc::ByteView remaining = bulk_output_.front().get_view().subspan(bulk_output_offset_);
  const std::uint32_t size = std::min<std::size_t>(remaining.size(), chunk_bytes_);
  append_header(size | kChunkFlag | (size == remaining.size() ? kLastChunkFlag : 0));
  unsent_chunk_ = remaining.first(size);
  bulk_output_offset_ += size;
  bytes_before_chunk_ = output_.size();
}

bool TcpStream::send_output() { return has_output() && (tls_ ? send_encrypted_output() : write_frames()); }

bool TcpStream::send_encrypted_output() {
  // Records cannot be reordered, so the next chunk is encrypted only after the previous one has been sent.
  if (!tls_->has_unsent_records()) write_frames();
  return tls_->send_records();
}

std::size_t TcpStream::write_bytes(std::span<iovec> parts) {
  if (tls_) {
    std::size_t total_bytes = 0;
    for (const iovec& part : parts) {
      tls_->encrypt_bytes({static_cast<const std::byte*>(part.iov_base), part.iov_len});
      total_bytes += part.iov_len;
    }
    return total_bytes;
  }
  const msghdr header{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return check_transfer(parts.size() == 1
                            ? send(get_descriptor(), parts[0].iov_base, parts[0].iov_len, MSG_NOSIGNAL)
                            : sendmsg(get_descriptor(), &header, MSG_NOSIGNAL),
                        "send");
}

bool TcpStream::write_frames() {
  if (!has_bulk_output()) {
    iovec vectors[] = {make_iovec(output_.get_bytes())};
    const std::size_t sent_bytes = write_bytes(vectors);
    output_.consume_bytes(sent_bytes);
    return sent_bytes > 0;
  }
  if (unsent_chunk_.empty()) begin_output_chunk();
  iovec vectors[] = {make_iovec(output_.get_bytes().first(bytes_before_chunk_)), make_iovec(unsent_chunk_),
                     make_iovec(output_.get_bytes().subspan(bytes_before_chunk_))};
  const std::size_t sent_bytes = write_bytes(vectors);

  const std::size_t sent_before_chunk = std::min(sent_bytes, bytes_before_chunk_);
  const std::size_t sent_of_chunk = std::min(sent_bytes - sent_before_chunk, unsent_chunk_.size());
  bytes_before_chunk_ -= sent_before_chunk;
  unsent_chunk_ = unsent_chunk_.subspan(sent_of_chunk);
  output_.consume_bytes(sent_bytes - sent_of_chunk);
  if (unsent_chunk_.empty() && bulk_output_offset_ == bulk_output_.front().size()) {
    bulk_output_.pop_front();
    bulk_output_offset_ = 0;
  }
  return sent_bytes > 0;
}

bool TcpStream::receive_encrypted_input() {
  const std::size_t received_bytes = tls_->receive_records(
      has_received_bulk_ ? missing_chunk_bytes_ + kMaxReadBytesWithBulk : kMaxReadBytes);
  if (received_bytes == 0) return false;
  const std::size_t chunk_bytes = tls_->decrypt_bytes(bulk_input_.reserve_bytes(missing_chunk_bytes_));
  bulk_input_.commit_bytes(chunk_bytes);
  missing_chunk_bytes_ -= chunk_bytes;
  while (tls_->has_undecrypted_bytes()) {
    input_.commit_bytes(tls_->decrypt_bytes(input_.reserve_bytes(std::max(received_bytes, kMinReadBytes))));
  }
  return true;
}

bool TcpStream::receive_input() {
  if (tls_) return receive_encrypted_input();
  const std::span<std::byte> space =
      input_.reserve_bytes(has_received_bulk_ ? std::min(read_bytes_, kMaxReadBytesWithBulk) : read_bytes_);
  iovec vectors[] = {make_iovec(bulk_input_.reserve_bytes(missing_chunk_bytes_)), make_iovec(space)};
  msghdr header{.msg_iov = vectors, .msg_iovlen = std::size(vectors)};
  const ssize_t result = missing_chunk_bytes_ > 0 ? recvmsg(get_descriptor(), &header, 0)
                                                  : recv(get_descriptor(), space.data(), space.size(), 0);
  if (result == 0) throw fmt::system_error(ECONNRESET, "end of stream");
  const std::size_t received_bytes = check_transfer(result, "recv");

  const std::size_t received_of_chunk = std::min(received_bytes, missing_chunk_bytes_);
  bulk_input_.commit_bytes(received_of_chunk);
  missing_chunk_bytes_ -= received_of_chunk;
  input_.commit_bytes(received_bytes - received_of_chunk);
  if (received_bytes - received_of_chunk == read_bytes_)
    read_bytes_ = std::min(2 * read_bytes_, kMaxReadBytes);
  return received_bytes > 0;
}

void TcpStream::begin_input_chunk(std::uint32_t header) {
  const std::size_t size = (header & kChunkFlag) != 0 ? bulk_input_.size() + (header & kSizeMask) : header;
  if (size > ledger::kMaxMessageBytes) {
    throw crpc::Error(fmt::format("a message has {} bytes; the limit is {}", size, ledger::kMaxMessageBytes));
  }
  input_.consume_bytes(kFrameHeaderBytes);
  chunk_header_ = header;
  missing_chunk_bytes_ = header & kSizeMask;
  has_received_bulk_ = true;
}

bool TcpStream::fill_chunk() {
  const std::size_t count = std::min(input_.size(), missing_chunk_bytes_);
  std::copy_n(input_.get_bytes().data(), count, bulk_input_.reserve_bytes(count).data());
  bulk_input_.commit_bytes(count);
  input_.consume_bytes(count);
  missing_chunk_bytes_ -= count;
  if (missing_chunk_bytes_ > 0) return false;

  const crpc::ByteView message = bulk_input_.get_bytes();
  const std::size_t offset =
      std::max<std::size_t>(message.size() - (chunk_header_ & kSizeMask), ledger::kHeaderBytes);
  if (offset < message.size()) {
    const std::uint64_t position = ledger::get_padding_position(ledger::load_value<std::uint64_t>(message));
    is_bulk_intact_ &=
        ledger::verify_padding(message.subspan(offset), position + offset - ledger::kHeaderBytes);
  }
  return true;
}

}  // namespace bench
