#include "transport/udp_socket.h"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <climits>
#include <system_error>

#include "transport/socket_address.h"
#include "util/ip_address.h"

namespace crpc::detail {
namespace {

/// Estimates what the kernel charges a socket for one packet: a power-of-two allocation that includes
/// headroom and skb_shared_info, plus the sk_buff.
std::size_t estimate_packet_charge(std::size_t mtu) { return std::bit_ceil(mtu + 384) + 256; }

}  // namespace

void throw_socket_error(std::string_view action, const Address& address, int error) {
  throw Error(
      fmt::format("cannot {} {}: {}", action, address.to_string(), std::generic_category().message(error)));
}

UdpSocket::UdpSocket(const EndpointOptions& options, SocketApi& api)
    : UdpSocket(options, api, options.listen.empty() ? Address{} : Address::resolve(options.listen),
                options.listen.empty() ? Role::kClient : Role::kServer) {}

UdpSocket::UdpSocket(const EndpointOptions& options, SocketApi& api, const Address& address, Role role)
    : api_(api),
      local_address_(address),
      traffic_class_(static_cast<std::uint8_t>(options.tuning.dscp << 2)) {
  open_descriptor(role);
  // These modes set DF, but ignore the path MTU that the kernel caches for 600 s, so a larger probe can
  // leave.
  if (!local_address_.is_ipv4()) {
    set_required_option(IPPROTO_IPV6, IPV6_V6ONLY, "IPV6_V6ONLY", 0);
    set_required_option(IPPROTO_IPV6, IPV6_MTU_DISCOVER, "IPV6_MTU_DISCOVER", IPV6_PMTUDISC_PROBE);
    if (traffic_class_ != 0) set_required_option(IPPROTO_IPV6, IPV6_TCLASS, "IPV6_TCLASS", traffic_class_);
  }
  set_required_option(IPPROTO_IP, IP_MTU_DISCOVER, "IP_MTU_DISCOVER", IP_PMTUDISC_PROBE);
  if (traffic_class_ != 0) set_required_option(IPPROTO_IP, IP_TOS, "IP_TOS", traffic_class_);
  enable_control_messages(role);
  if (options.tuning.offload) {
    // A kernel without GSO ignores the control message and would send a batch as one datagram. Setting
    // the option is no test, because gVisor accepts any.
    has_send_offload_ = api_.get_option(descriptor_.get(), SOL_UDP, UDP_SEGMENT) >= 0;
    // If this fails, datagrams arrive one per message.
    api_.set_option(descriptor_.get(), SOL_UDP, UDP_GRO, 1);
  }
  configure_buffers(options);
  if (role == Role::kSharingServer) allow_port_sharing();
  bind_address();
}

void UdpSocket::allow_port_sharing() { set_required_option(SOL_SOCKET, SO_REUSEPORT, "SO_REUSEPORT", 1); }

// Emulators and sandboxes refuse some of these options. Calls work without any of them.
void UdpSocket::enable_control_messages(Role role) {
  const auto enable_option = [this](int level, int name) {
    api_.set_option(descriptor_.get(), level, name, 1);
  };
  enable_option(SOL_SOCKET, SO_TIMESTAMPNS);
  enable_option(SOL_SOCKET, SO_RXQ_OVFL);
  enable_option(SOL_IP, IP_RECVERR);
  const bool is_ipv4 = local_address_.is_ipv4();
  if (!is_ipv4) enable_option(SOL_IPV6, IPV6_RECVERR);
  if (role == Role::kClient || !is_wildcard_address(local_address_)) return;
  enable_option(is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO);
  // IPv6 otherwise refuses a source address that belongs to a `local` route but to no interface.
  if (!is_ipv4) enable_option(SOL_IP, IP_FREEBIND);
}

void UdpSocket::open_descriptor(Role role) {
  int result = api_.open_socket(local_address_.is_ipv4() ? AF_INET : AF_INET6);
  if (result == -EAFNOSUPPORT && role == Role::kClient) {
    local_address_ = Address::resolve("0.0.0.0:0");
    result = api_.open_socket(AF_INET);
  }
  if (result < 0) throw_socket_error("open a UDP socket for", local_address_, -result);
  descriptor_ = FileDescriptor(result);
}

void UdpSocket::set_required_option(int level, int name, std::string_view label, int value) {
  const int result = api_.set_option(descriptor_.get(), level, name, value);
  if (result < 0) throw_socket_error(fmt::format("set {} to {} for", label, value), local_address_, -result);
}

/// Returns the granted size. The kernel reports twice that, the other half being for its own overhead.
std::size_t UdpSocket::resize_buffer(int name, std::string_view label, std::size_t requested_bytes) {
  set_required_option(SOL_SOCKET, name, label,
                      static_cast<int>(std::min<std::size_t>(requested_bytes, INT_MAX)));
  const int doubled_bytes = api_.get_option(descriptor_.get(), SOL_SOCKET, name);
  if (doubled_bytes < 0) throw_socket_error("read the socket buffer size of", local_address_, -doubled_bytes);
  return static_cast<std::size_t>(doubled_bytes) / 2;
}

void UdpSocket::configure_buffers(const EndpointOptions& options) {
  const std::size_t requested_bytes = options.tuning.socket_buffer_bytes;
  const std::size_t receive_bytes = resize_buffer(SO_RCVBUF, "SO_RCVBUF", requested_bytes);
  const std::size_t send_bytes = resize_buffer(SO_SNDBUF, "SO_SNDBUF", requested_bytes);
  send_queue_limit_ = 2 * send_bytes;

  // Up to a quarter of the doubled size stays charged for datagrams that were already read.
  const std::size_t mtu = options.tuning.mtu;
  const std::size_t datagram_count =
      std::max<std::size_t>(1, receive_bytes * 3 / 2 / estimate_packet_charge(mtu));
  receive_capacity_ = datagram_count * (mtu - get_ip_udp_header_bytes(local_address_));

  if (std::min(receive_bytes, send_bytes) < requested_bytes && api_.claim_buffer_warning()) {
    options.log(
        LogLevel::kWarning,
        fmt::format("tuning.socket_buffer_bytes is {0}, but the kernel caps the receive buffer at {1} "
                    "bytes and the send buffer at {2}, so bursts cause retransmissions and large responses "
                    "are slower; raise the limits with "
                    "\"sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}\"",
                    requested_bytes, receive_bytes, send_bytes));
  }
}

void UdpSocket::bind_address() {
  SocketAddress address{};
  socklen_t length = encode_socket_address(local_address_, address);
  if (bind(descriptor_.get(), &address.generic, length) != 0 ||
      getsockname(descriptor_.get(), &address.generic, &length) != 0) {
    throw_socket_error("bind to", local_address_, errno);
  }
  local_address_ = decode_socket_address(address);
}

void UdpSocket::validate_destination(const Address& destination) const {
  if (destination.port == 0) {
    throw Error(fmt::format("cannot send to {}: the port must be from 1 to 65535", destination.to_string()));
  }
  const bool is_dual_stack = local_address_.ip == Address{}.ip;
  if (!is_dual_stack && destination.is_ipv4() != local_address_.is_ipv4()) {
    throw Error(fmt::format(
        "cannot send to {} from {}: the IP versions differ, and only an endpoint bound to [::] reaches both",
        destination.to_string(), local_address_.to_string()));
  }
}

}  // namespace crpc::detail
