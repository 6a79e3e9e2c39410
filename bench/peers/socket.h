#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "crpc/types.h"

namespace bench {

/// Returns `result`, or throws std::system_error from errno if it is negative.
int check_result(int result, std::string_view operation);
/// For non-blocking I/O: returns `result`, or 0 on EAGAIN and EINTR. Otherwise throws std::system_error.
std::size_t check_transfer(ssize_t result, std::string_view operation);

inline iovec make_iovec(crpc::ByteView bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

/// Parses "host:port". Throws crpc::Error unless the result is an IPv4 address.
sockaddr_in resolve_ipv4(std::string_view text);

struct PacketCounts {
  std::uint64_t sent_count = 0;  ///< First transmissions that carried data.
  std::uint64_t retransmitted_count = 0;

  PacketCounts& operator+=(const PacketCounts& other) {
    sent_count += other.sent_count;
    retransmitted_count += other.retransmitted_count;
    return *this;
  }
};

/// Returns zeros if `descriptor` is not an open TCP socket.
PacketCounts read_tcp_counts(int descriptor);

/// Owns a non-blocking socket. Every function throws std::system_error on failure.
class Socket {
 public:
  explicit Socket(int descriptor) : descriptor_(check_result(descriptor, "socket")) {}
  Socket(Socket&& other) noexcept : descriptor_(other.release_descriptor()) {}
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  /// Opens a UDP socket with 4 MiB buffers and the don't-fragment bit.
  static Socket open_udp();
  static Socket connect_tcp(std::string_view address);
  static Socket listen_tcp(std::string_view address);

  void bind_address(std::string_view address) const;
  void connect_address(std::string_view address) const;
  void set_option(int level, int name, int value) const;
  std::string get_local_address() const;
  int get_descriptor() const { return descriptor_; }
  int release_descriptor() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_;
};

}  // namespace bench
