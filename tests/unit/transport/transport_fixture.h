#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <string>
#include <vector>

#include "transport/udp_transport.h"

namespace crpc::detail {

using Datagrams = std::vector<std::string>;

inline TimePoint get_steady_time() { return std::chrono::steady_clock::now(); }

// NOLINTNEXTLINE(readability-identifier-naming): named like other matchers.
inline auto ThrowsErrorWith(const std::string& text) {
  return ::testing::ThrowsMessage<Error>(::testing::HasSubstr(text));
}

inline void append_datagrams(std::span<const ReceivedBatch> batches, Datagrams& datagrams) {
  for (const ReceivedBatch& batch : batches) {
    ASSERT_GT(batch.segment_size, 0U);
    for (std::size_t offset = 0; offset < batch.bytes.size(); offset += batch.segment_size) {
      datagrams.emplace_back(as_text(batch.bytes).substr(offset, batch.segment_size));
    }
  }
}

inline bool is_segmented(const msghdr& message) {
  return message.msg_controllen != 0 &&
         static_cast<const cmsghdr*>(message.msg_control)->cmsg_level == IPPROTO_UDP;
}

inline bool is_bound(int descriptor) {
  SocketAddress address{};
  socklen_t length = sizeof(address);
  return getsockname(descriptor, &address.generic, &length) == 0 && decode_socket_address(address).port != 0;
}

/// The real system calls, with the failures of other kernels and configurations.
class ScriptedSocketApi : public SocketApi {
 public:
  /// A result of `select_send_error`: the send succeeds, but the network drops the message.
  static constexpr int kSilentDrop = -1;

  bool has_ipv6 = true;
  bool has_offload = true;
  bool has_timestamps = true;
  bool has_steering = true;
  /// If false, SO_REUSEPORT has no effect on a bound socket.
  bool shares_bound_ports = true;
  int max_buffer_bytes = 1 << 30;
  /// Returns the errno value for a message, or 0 to send it.
  std::function<int(const msghdr&)> select_send_error = [](const msghdr&) { return 0; };
  std::size_t segmented_attempt_count = 0;

  int open_socket(int family) override {
    return family == AF_INET6 && !has_ipv6 ? -EAFNOSUPPORT : SocketApi::open_socket(family);
  }

  int set_option(int descriptor, int level, int name, int value) override {
    if (level == IPPROTO_UDP && !has_offload) return 0;
    if (level == SOL_SOCKET && name == SO_REUSEPORT && !shares_bound_ports && is_bound(descriptor)) return 0;
    if (level == SOL_SOCKET && (name == SO_TIMESTAMPNS || name == SO_RXQ_OVFL) && !has_timestamps)
      return -ENOPROTOOPT;
    const bool is_buffer_size = level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF);
    return SocketApi::set_option(descriptor, level, name,
                                 is_buffer_size ? std::min(value, max_buffer_bytes) : value);
  }

  int get_option(int descriptor, int level, int name) override {
    return level == IPPROTO_UDP && !has_offload ? -ENOPROTOOPT
                                                : SocketApi::get_option(descriptor, level, name);
  }

  int attach_steering_program(int descriptor, const sock_fprog& program) override {
    return has_steering ? SocketApi::attach_steering_program(descriptor, program) : -ENOPROTOOPT;
  }

  int send_messages(int descriptor, std::span<mmsghdr> messages) override {
    int sent_count = 0;
    for (mmsghdr& message : messages) {
      if (is_segmented(message.msg_hdr)) ++segmented_attempt_count;
      const int error = select_send_error(message.msg_hdr);
      if (error != kSilentDrop) {
        const int result = error != 0 ? -error : SocketApi::send_messages(descriptor, {&message, 1});
        if (result < 0) return sent_count > 0 ? sent_count : result;
      }
      ++sent_count;
    }
    return sent_count;
  }
};

/// A UdpTransport with its statistics and log.
struct TestSocket {
  /// The default buffer size is below every kernel's default limit, so nothing is logged.
  explicit TestSocket(const std::string& listen = "127.0.0.1:0", SocketApi& api = SocketApi::get_default(),
                      const Tuning& tuning = {.socket_buffer_bytes = 200000}, SocketGroup* group = nullptr)
      : transport({.listen = listen,
                   .tuning = tuning,
                   .log = [this](LogLevel, std::string_view message) { log.emplace_back(message); }},
                  statistics, api, group) {}

  Address get_address() const { return transport.get_local_address(); }

  /// Connects the socket to itself. It keeps its port, but other senders get ICMP port unreachable.
  void refuse_datagrams() const {
    SocketAddress address{};
    const socklen_t length = encode_socket_address(get_address(), address);
    ASSERT_EQ(connect(transport.get_file_descriptor(), &address.generic, length), 0);
  }

  void send_batch(const Address& destination, std::string_view text, std::size_t segment_size = 1400) {
    const OutgoingBatch batch{destination, as_bytes(text), segment_size};
    transport.send_batches({&batch, 1});
  }

  std::span<const ReceivedBatch> wait_for_batch(int timeout_ms = 10000) {
    pollfd request{.fd = transport.get_file_descriptor(), .events = POLLIN};
    poll(&request, 1, timeout_ms);
    return transport.receive_batches(get_steady_time());
  }

  Datagrams receive_datagrams(std::size_t expected_count) {
    Datagrams datagrams;
    while (datagrams.size() < expected_count) {
      const auto batches = wait_for_batch();
      if (batches.empty()) break;
      append_datagrams(batches, datagrams);
    }
    return datagrams;
  }

  Statistics statistics;
  std::vector<std::string> log;
  UdpTransport transport;
};

}  // namespace crpc::detail
