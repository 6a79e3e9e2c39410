#include "transport/udp_receiver.h"

#include <fmt/format.h>
#include <netinet/udp.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

#include "transport/control_message.h"
#include "util/heap_reserve.h"

namespace crpc::detail {
namespace {

/// Holds any UDP payload, coalesced or not.
constexpr std::size_t kBufferBytes = 65536;
/// An odd number of extra cache lines maps the start of each buffer to different cache sets.
constexpr std::size_t kBufferStride = kBufferBytes + std::size_t{23} * 64;
constexpr std::size_t kMappingBytes = kBufferStride * UdpReceiver::kMaxReadMessages;

/// On an application's thread, only the pages that the kernel copies a datagram into become resident.
std::byte* map_buffers() {
  void* mapping = mmap(
      nullptr, kMappingBytes, PROT_READ | PROT_WRITE,
      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (HeapReserve::has_current() ? MAP_POPULATE : 0), -1, 0);
  if (mapping == MAP_FAILED) {
    throw Error(fmt::format("cannot map {} bytes of receive buffers: {}", kMappingBytes,
                            std::generic_category().message(errno)));
  }
  madvise(mapping, kMappingBytes, MADV_NOHUGEPAGE);
  return static_cast<std::byte*>(mapping);
}

}  // namespace

UdpReceiver::UdpReceiver(const UdpSocket& socket, PathErrorQueue& errors, Statistics& statistics)
    : socket_(socket), errors_(errors), statistics_(statistics) {
  scratch_.acquire_storage();
  scratch_.release_storage();
  read_clocks(std::chrono::steady_clock::now());
}

UdpReceiver::Buffers::Buffers() : payloads(map_buffers()) {
  for (std::size_t index = 0; index < kMaxReadMessages; ++index) {
    messages[index].payload = {payloads + index * kBufferStride, kBufferBytes};
    reset_header(index);
  }
}

UdpReceiver::Buffers::~Buffers() { munmap(payloads, kMappingBytes); }

std::span<const ReceivedBatch> UdpReceiver::receive_batches(TimePoint now,
                                                            std::span<const UdpSocket* const> sockets) {
  const std::size_t socket_limit =
      sockets.size() <= 1 ? message_limit_ : std::min(message_limit_, kMaxReadMessages / sockets.size());
  std::size_t message_count = 0;
  for (const UdpSocket* socket : sockets)
    message_count += read_socket(*socket, message_count, socket_limit, now);
  if (message_count == 0) {
    timestamps_.record_drain(now);
    // While messages arrive singly, recvmmsg would delay each by a failed attempt to read a second one.
    if (std::exchange(messages_since_drain_, 0) == 1) message_limit_ = 1;
    return {};
  }

  messages_since_drain_ += message_count;
  const Buffers& buffers = scratch_.acquire_storage();
  std::size_t read_bytes = 0;
  for (std::size_t index = 0; index < message_count; ++index)
    read_bytes += buffers.batches[index].bytes.size();
  if (message_count < socket_limit) timestamps_.record_drain(now);

  // Sizes are unknown before the call, so the limit grows only while a backlog of small messages lasts.
  const std::size_t fitting_count =
      kTargetReadBytes * message_count / std::max(read_bytes, kTargetReadBytes / 2);
  message_limit_ = std::clamp(fitting_count, kMinReadMessages, kMaxReadMessages);
  return {buffers.batches.data(), message_count};
}

std::size_t UdpReceiver::read_socket(const UdpSocket& socket, std::size_t first_index, std::size_t max_count,
                                     TimePoint now) {
  Buffers& buffers = scratch_.acquire_storage();
  const std::span headers = std::span(buffers.headers).subspan(first_index, max_count);
  int result = socket.receive_messages(headers);
  if (result < 0 && result != -EAGAIN) {
    errors_.read_socket_errors(socket);
    result = socket.receive_messages(headers);
    if (result < 0 && result != -EAGAIN) errors_.read_socket_errors(socket);
  }
  if (result <= 0) return 0;
  receive_time_.reset();
  const auto message_count = static_cast<std::size_t>(result);
  for (std::size_t index = first_index; index < first_index + message_count; ++index) {
    decode_message(socket, index, now);
    buffers.reset_header(index);
  }
  return message_count;
}

TimePoint UdpReceiver::read_clocks(TimePoint earlier_time) {
  if (!receive_time_) {
    const Duration realtime = std::chrono::system_clock::now().time_since_epoch();
    receive_time_ = std::chrono::steady_clock::now();
    timestamps_.record_clocks(earlier_time, realtime, *receive_time_);
  }
  return *receive_time_;
}

TimePoint UdpReceiver::compute_arrival_time(std::optional<Duration> timestamp, TimePoint now) {
  if (!timestamp) return read_clocks(now);
  if (const auto arrival_time = timestamps_.convert_recent_timestamp(*timestamp, now)) return *arrival_time;
  read_clocks(now);
  return timestamps_.convert_timestamp(*timestamp);
}

void UdpReceiver::Buffers::reset_header(std::size_t index) {
  MessageStorage& storage = messages[index];
  headers[index].msg_hdr = {.msg_name = &storage.source,
                            .msg_namelen = sizeof(storage.source),
                            .msg_iov = &storage.payload,
                            .msg_iovlen = 1,
                            .msg_control = storage.control.data(),
                            .msg_controllen = kControlBytes};
}

void UdpReceiver::decode_message(const UdpSocket& socket, std::size_t index, TimePoint now) {
  Buffers& buffers = scratch_.acquire_storage();
  const std::size_t size = buffers.headers[index].msg_len;
  ReceivedBatch& batch = buffers.batches[index];
  batch = {.source = decode_socket_address(buffers.messages[index].source),
           .bytes = {buffers.payloads + index * kBufferStride, size},
           .segment_size = std::max<std::size_t>(size, 1),
           .destination = {.port = &socket == &socket_ ? std::uint16_t{0} : socket.get_local_address().port}};
  // A batch cannot represent a datagram of zero bytes, so the endpoint would not count it.
  if (size == 0) ++statistics_.datagrams_malformed;

  std::optional<Duration> timestamp;
  msghdr* header = &buffers.headers[index].msg_hdr;
  for (cmsghdr* control = CMSG_FIRSTHDR(header); control != nullptr; control = CMSG_NXTHDR(header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      batch.segment_size = static_cast<std::size_t>(std::max(read_control_value<int>(control), 1));
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto value = read_control_value<timespec>(control);
      timestamp = std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
      statistics_.kernel_receive_drops += socket.count_new_drops(read_control_value<std::uint32_t>(control));
    } else if (control->cmsg_level == SOL_IP && control->cmsg_type == IP_PKTINFO) {
      batch.destination.ip = map_ipv4_address(read_control_value<in_pktinfo>(control).ipi_addr);
    } else if (control->cmsg_level == SOL_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      batch.destination.ip = std::to_array(read_control_value<in6_pktinfo>(control).ipi6_addr.s6_addr);
    }
  }
  batch.arrival_time = compute_arrival_time(timestamp, now);
}

}  // namespace crpc::detail
