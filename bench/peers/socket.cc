#include "socket.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/tcp.h>
#include <unistd.h>

#include <cstring>

#include "crpc/address.h"

namespace bench {

constexpr int kUdpBufferBytes = 4 << 20;

int check_result(int result, std::string_view operation) {
  if (result < 0) throw fmt::system_error(errno, "{}", operation);
  return result;
}

std::size_t check_transfer(ssize_t result, std::string_view operation) {
  return result < 0 && (errno == EAGAIN || errno == EINTR)
             ? 0
             : check_result(static_cast<int>(result), operation);
}

sockaddr_in resolve_ipv4(std::string_view text) {
  const auto address = crpc::Address::resolve(text);
  if (!address.is_ipv4()) throw crpc::Error(fmt::format("'{}' is not an IPv4 address", text));
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&result.sin_addr, &address.ip[12], sizeof result.sin_addr);
  return result;
}

PacketCounts read_tcp_counts(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_data_segs_out - std::min(info.tcpi_total_retrans, info.tcpi_data_segs_out),
          info.tcpi_total_retrans};
}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Socket Socket::open_udp() {
  Socket result(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  result.set_option(SOL_SOCKET, SO_RCVBUF, kUdpBufferBytes);
  result.set_option(SOL_SOCKET, SO_SNDBUF, kUdpBufferBytes);
  result.set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  return result;
}

Socket Socket::connect_tcp(std::string_view address) {
  Socket result(socket(AF_INET, SOCK_STREAM, 0));
  result.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  result.connect_address(address);
  check_result(fcntl(result.descriptor_, F_SETFL, O_NONBLOCK), "fcntl");
  return result;
}

Socket Socket::listen_tcp(std::string_view address) {
  Socket result(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  result.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  result.set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  result.bind_address(address);
  check_result(listen(result.descriptor_, SOMAXCONN), "listen");
  return result;
}

void Socket::bind_address(std::string_view address) const {
  const sockaddr_in local = resolve_ipv4(address);
  check_result(bind(descriptor_, reinterpret_cast<const sockaddr*>(&local), sizeof local),
               fmt::format("cannot bind {}", address));
}

void Socket::connect_address(std::string_view address) const {
  const sockaddr_in remote = resolve_ipv4(address);
  const std::string operation = fmt::format("cannot connect to {}", address);
  check_result(connect(descriptor_, reinterpret_cast<const sockaddr*>(&remote), sizeof remote), operation);
}

void Socket::set_option(int level, int name, int value) const {
  check_result(setsockopt(descriptor_, level, name, &value, sizeof value), "setsockopt");
}

std::string Socket::get_local_address() const {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  check_result(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&local), &size), "getsockname");
  return fmt::format("{}:{}", inet_ntoa(local.sin_addr), ntohs(local.sin_port));
}

}  // namespace bench
