#include "transport/udp_sender.h"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "transport/control_message.h"
#include "transport/socket_address.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxHostsWithoutGso = 4096;
/// Bounds the time that a stream of ICMP errors can take from one message.
constexpr int kMaxSendAttempts = 8;

void append_source_address(msghdr& message, const OutgoingBatch& batch) {
  if (batch.destination.is_ipv4()) {
    in_pktinfo info{};
    std::memcpy(&info.ipi_spec_dst, &batch.source.ip[kIpv4MappedPrefix.size()], sizeof(in_addr));
    append_control_value(message, SOL_IP, IP_PKTINFO, info);
  } else {
    in6_pktinfo info{};
    std::memcpy(&info.ipi6_addr, batch.source.ip.data(), sizeof(in6_addr));
    append_control_value(message, SOL_IPV6, IPV6_PKTINFO, info);
  }
}

/// Collects messages for sendmmsg on the stack, so that a thread's endpoints share the memory. Calls
/// ErrorHandler with the batch and the errno value of each message that the kernel refuses.
template <class ErrorHandler>
class MessageVector {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): add_message initializes what it uses.
  MessageVector(const UdpSocket& socket, PathErrorQueue& errors, ErrorHandler handle_error)
      : socket_(socket), errors_(errors), handle_error_(handle_error) {}

  /// `bytes` is all of `batch` or one of its datagrams. `batch` lives until flush_messages.
  void add_message(const OutgoingBatch& batch, ByteView bytes) {
    MessageStorage& storage = storage_[message_count_];
    storage.batch = &batch;
    storage.payload = {const_cast<std::byte*>(bytes.data()), bytes.size()};
    msghdr& header = headers_[message_count_].msg_hdr;
    header = {.msg_name = &storage.destination,
              .msg_namelen = encode_socket_address(batch.destination, storage.destination),
              .msg_iov = &storage.payload,
              .msg_iovlen = 1,
              .msg_control = storage.control.data()};
    if (bytes.size() > batch.segment_size)
      append_control_value(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(batch.segment_size));
    if (batch.source.ip != LocalAddress{}.ip) append_source_address(header, batch);
    if (++message_count_ == kMaxMessages) flush_messages();
  }

  void add_single_datagrams(const OutgoingBatch& batch) {
    for (ByteView remaining = batch.bytes; !remaining.empty();) {
      const std::size_t size = std::min(remaining.size(), batch.segment_size);
      add_message(batch, remaining.first(size));
      remaining = remaining.subspan(size);
    }
  }

  void flush_messages() {
    int attempt_count = 0;
    for (std::size_t index = 0; index < message_count_;) {
      const int result = socket_.send_messages({&headers_[index], message_count_ - index});
      if (result > 0) {
        index += static_cast<std::size_t>(result);
        attempt_count = 0;
        // A partial sendmmsg discards the error. The next call reports it again, unless it came from ICMP.
        if (index < message_count_) errors_.read_socket_errors(socket_);
      } else if (!should_retry(-result, ++attempt_count)) {
        const MessageStorage& failed = storage_[index++];
        attempt_count = 0;
        OutgoingBatch batch = *failed.batch;
        batch.bytes = {static_cast<const std::byte*>(failed.payload.iov_base), failed.payload.iov_len};
        handle_error_(batch, -result);
      }
    }
    message_count_ = 0;
  }

 private:
  static constexpr std::size_t kMaxMessages = 64;

  struct MessageStorage {
    const OutgoingBatch* batch;
    iovec payload;
    SocketAddress destination;
    alignas(cmsghdr)
        std::array<std::byte, CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  /// True if `error` may stem from an ICMP message about an earlier datagram. The kernel queues such a
  /// message before it marks the socket, so one failure can follow even after the queue was emptied.
  bool should_retry(int error, int attempt_count) {
    if (error == EAGAIN || error == ENOBUFS) return false;
    return (errors_.read_socket_errors(socket_) || attempt_count == 1) && attempt_count < kMaxSendAttempts;
  }

  const UdpSocket& socket_;
  PathErrorQueue& errors_;
  ErrorHandler handle_error_;
  std::size_t message_count_ = 0;
  std::array<mmsghdr, kMaxMessages> headers_;
  std::array<MessageStorage, kMaxMessages> storage_;
};

}  // namespace

UdpSender::UdpSender(const UdpSocket& socket, const EndpointOptions& options, PathErrorQueue& errors,
                     Statistics& statistics)
    : socket_(socket),
      errors_(errors),
      statistics_(statistics),
      buffer_guard_(socket, statistics),
      log_(options.log) {}

void UdpSender::send_batches(std::span<const OutgoingBatch> batches) {
  MessageVector messages(socket_, errors_, [this](const OutgoingBatch& batch, int error) {
    // After EMSGSIZE, the shorter last datagram may still fit the path.
    if ((error == EIO || error == EINVAL || error == EMSGSIZE) && batch.bytes.size() > batch.segment_size) {
      retry_unsegmented(batch, error);
    } else {
      record_send_error(batch, error);
    }
  });
  for (const OutgoingBatch& batch : buffer_guard_.filter_batches(batches)) {
    if (batch.bytes.size() > batch.segment_size && can_segment(batch)) {
      messages.add_message(batch, batch.bytes);
    } else {
      messages.add_single_datagrams(batch);
    }
  }
  messages.flush_messages();
}

bool UdpSender::can_segment(const OutgoingBatch& batch) const {
  return batch.allows_gso && socket_.has_send_offload() &&
         !std::binary_search(hosts_without_gso_.begin(), hosts_without_gso_.end(),
                             Address{.ip = batch.destination.ip});
}

void UdpSender::retry_unsegmented(const OutgoingBatch& batch, int error) {
  const std::uint64_t previous_error_count = statistics_.send_errors;
  MessageVector messages(socket_, errors_, [this](const OutgoingBatch& datagram, int datagram_error) {
    record_send_error(datagram, datagram_error);
  });
  messages.add_single_datagrams(batch);
  messages.flush_messages();
  // If single datagrams fail too, the cause is the destination or the MTU.
  if (statistics_.send_errors != previous_error_count || !can_segment(batch)) return;
  if (hosts_without_gso_.size() == kMaxHostsWithoutGso) hosts_without_gso_.clear();
  const Address host{.ip = batch.destination.ip};
  hosts_without_gso_.insert(std::upper_bound(hosts_without_gso_.begin(), hosts_without_gso_.end(), host),
                            host);
  ++statistics_.gso_fallbacks;
  log_(LogLevel::kInfo,
       fmt::format("a segmented send to {} failed ({}); that path continues without UDP segmentation offload",
                   batch.destination.to_string(), std::generic_category().message(error)));
}

void UdpSender::record_send_error(const OutgoingBatch& batch, int error) {
  statistics_.send_errors += count_datagrams(batch);
  errors_.record_send_error(batch.destination, error);
  // A server has no call whose error could name the cause.
  if ((error == EINVAL || error == ENETUNREACH) && batch.source.ip != LocalAddress{}.ip &&
      !std::exchange(has_logged_source_error_, true)) {
    log_(LogLevel::kWarning,
         fmt::format("cannot answer {} from {}, the address that it dialled: {}; further such errors only "
                     "count in send_errors",
                     batch.destination.to_string(),
                     Address{.ip = batch.source.ip, .port = socket_.get_local_address().port}.to_string(),
                     std::generic_category().message(error)));
  }
}

}  // namespace crpc::detail
