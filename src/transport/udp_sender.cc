#include "transport/udp_sender.h"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "transport/socket_address.h"

namespace crpc::detail {
namespace {

/// Collects messages for sendmmsg on the stack, so that a thread's endpoints share the memory. Calls
/// ErrorHandler with the batch and the errno value of each message that the kernel refuses.
template <class ErrorHandler>
class MessageVector {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): add_message initializes what it uses.
  MessageVector(const UdpSocket& socket, ErrorHandler handle_error)
      : socket_(socket), handle_error_(handle_error) {}

  void add_message(const Address& destination, ByteView bytes, std::size_t segment_size) {
    MessageStorage& storage = storage_[message_count_];
    storage.payload = {const_cast<std::byte*>(bytes.data()), bytes.size()};
    storage.segment_size = static_cast<std::uint16_t>(std::min(segment_size, bytes.size()));
    msghdr& header = headers_[message_count_].msg_hdr;
    header = {.msg_name = &storage.destination,
              .msg_namelen = encode_socket_address(destination, storage.destination),
              .msg_iov = &storage.payload,
              .msg_iovlen = 1};
    if (bytes.size() > segment_size) {
      const cmsghdr control{
          .cmsg_len = CMSG_LEN(sizeof(std::uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
      storage.control = {};
      std::memcpy(storage.control.data(), &control, sizeof(control));
      std::memcpy(&storage.control[CMSG_LEN(0)], &storage.segment_size, sizeof(std::uint16_t));
      header.msg_control = storage.control.data();
      header.msg_controllen = storage.control.size();
    }
    if (++message_count_ == kMaxMessages) flush_messages();
  }

  void flush_messages() {
    // A partial sendmmsg discards the error, which the next call then reports for its first message.
    for (std::size_t index = 0; index < message_count_;) {
      const int result = socket_.send_messages({&headers_[index], message_count_ - index});
      if (result > 0) {
        index += static_cast<std::size_t>(result);
        continue;
      }
      const MessageStorage& failed = storage_[index++];
      const ByteView bytes(static_cast<const std::byte*>(failed.payload.iov_base), failed.payload.iov_len);
      handle_error_(OutgoingBatch{decode_socket_address(failed.destination), bytes, failed.segment_size},
                    -result);
    }
    message_count_ = 0;
  }

 private:
  static constexpr std::size_t kMaxMessages = 64;

  struct MessageStorage {
    iovec payload;
    SocketAddress destination;
    std::uint16_t segment_size;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(std::uint16_t))> control;
  };

  const UdpSocket& socket_;
  ErrorHandler handle_error_;
  std::size_t message_count_ = 0;
  std::array<mmsghdr, kMaxMessages> headers_;
  std::array<MessageStorage, kMaxMessages> storage_;
};

}  // namespace

UdpSender::UdpSender(const UdpSocket& socket, const EndpointOptions& options, Statistics& statistics)
    : socket_(socket),
      statistics_(statistics),
      buffer_guard_(socket, statistics),
      log_(options.log),
      mtu_(options.tuning.mtu),
      uses_segmentation_(socket.has_send_offload()) {}

void UdpSender::send_batches(std::span<const OutgoingBatch> batches) {
  batches = buffer_guard_.filter_batches(batches);
  if (uses_segmentation_) {
    send_segmented(batches);
  } else {
    send_unsegmented(batches);
  }
}

void UdpSender::send_segmented(std::span<const OutgoingBatch> batches) {
  MessageVector messages(socket_, [this](const OutgoingBatch& batch, int error) {
    // After EMSGSIZE, the shorter last datagram may still fit the path.
    if ((error == EIO || error == EINVAL || error == EMSGSIZE) && batch.bytes.size() > batch.segment_size) {
      retry_unsegmented(batch, error);
    } else {
      record_send_error(batch, error);
    }
  });
  for (const OutgoingBatch& batch : batches) {
    if (!batch.bytes.empty()) messages.add_message(batch.destination, batch.bytes, batch.segment_size);
  }
  messages.flush_messages();
}

void UdpSender::send_unsegmented(std::span<const OutgoingBatch> batches) {
  MessageVector messages(socket_,
                         [this](const OutgoingBatch& batch, int error) { record_send_error(batch, error); });
  for (const OutgoingBatch& batch : batches) {
    for (ByteView remaining = batch.bytes; !remaining.empty();) {
      const std::size_t size = std::min(remaining.size(), batch.segment_size);
      messages.add_message(batch.destination, remaining.first(size), size);
      remaining = remaining.subspan(size);
    }
  }
  messages.flush_messages();
}

void UdpSender::retry_unsegmented(const OutgoingBatch& batch, int error) {
  const std::uint64_t previous_error_count = statistics_.send_errors;
  send_unsegmented({&batch, 1});
  // If single datagrams fail too, the cause is the destination or the MTU, and other peers keep GSO.
  if (statistics_.send_errors != previous_error_count || !uses_segmentation_) return;
  uses_segmentation_ = false;
  log_(LogLevel::kInfo,
       fmt::format("a segmented send to {} failed ({}); {} continues without UDP segmentation offload",
                   batch.destination.to_string(), std::generic_category().message(error),
                   socket_.get_local_address().to_string()));
}

void UdpSender::record_send_error(const OutgoingBatch& batch, int error) {
  statistics_.send_errors += count_datagrams(batch);
  if (error != EMSGSIZE || has_mtu_warning_) return;
  has_mtu_warning_ = true;
  log_(
      LogLevel::kWarning,
      fmt::format("an IP packet of {} bytes exceeds the MTU of the path to {}; lower tuning.mtu, which is {}",
                  batch.segment_size + get_ip_udp_header_bytes(batch.destination),
                  batch.destination.to_string(), mtu_));
}

}  // namespace crpc::detail
