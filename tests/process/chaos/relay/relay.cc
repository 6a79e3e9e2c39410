#include "relay/relay.h"

#include <arpa/inet.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <unistd.h>

namespace chaos {
namespace {

constexpr int kMaxBatchesPerSocket = 32;
constexpr double kReplayProbability = 0.002;
constexpr double kPartitionedReplayProbability = 0.5;
constexpr std::size_t kMaxHeldBatches = 384;
constexpr std::uint64_t kMaxReplayDelayMs = 1500;
constexpr std::size_t kIpAndUdpHeaderBytes = 28;

sockaddr_in make_address(const std::string& ip, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip.c_str())}};
}

bool is_address_free(const sockaddr_in& address) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(descriptor);
  return is_free;
}

/// The arguments of sendmsg and recvmsg, with room for one segment size.
struct SocketMessage {
  SocketMessage(sockaddr_in& address, const char* data, std::size_t size)
      : vector{const_cast<char*>(data), size},
        header{.msg_name = &address,
               .msg_namelen = sizeof address,
               .msg_iov = &vector,
               .msg_iovlen = 1,
               .msg_control = control.data(),
               .msg_controllen = control.size()} {}

  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec vector;
  msghdr header;
};

}  // namespace

Relay::Relay(const RelayOptions& options, AuditContext& context)
    : context_(context),
      audits_datagrams_(options.audits_datagrams),
      server_address_(
          make_address(options.server_ip, options.server_port != 0 ? options.server_port : options.port)),
      epoll_descriptor_(epoll_create1(0)),
      random_(options.seed) {
  for (const std::string& ip : options.link_ips) links_.push_back({.ip = ip});
  for (Link& link : links_) {
    link.socket = open_socket(make_address(link.ip, options.port),
                              [this, &link](const sockaddr_in& source, Batch batch) {
                                forward_to_server(link, find_or_create_flow(link, source), batch);
                              });
    if (link.socket < 0) throw fmt::system_error(EADDRINUSE, "cannot bind {}:{}", link.ip, options.port);
  }
}

void Relay::watch_descriptor(int descriptor, std::function<void()> handler) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) != 0) {
    throw fmt::system_error(errno, "cannot poll descriptor {}", descriptor);
  }
  handlers_[descriptor] = std::move(handler);
}

void Relay::run_once() {
  std::array<epoll_event, 64> events{};
  const int count = epoll_wait(epoll_descriptor_, events.data(), events.size(), 10);
  for (int index = 0; index < count; ++index) handlers_[int{events[index].data.fd}]();
  context_.now = std::chrono::steady_clock::now();
  while (!late_copies_.empty() && late_copies_.begin()->first <= context_.now) {
    late_copies_.extract(late_copies_.begin()).mapped()();
  }
}

void Relay::set_partition(std::size_t link_index, bool drops_to_server, bool drops_to_client) {
  links_.at(link_index).drops_to_server = drops_to_server;
  links_.at(link_index).drops_to_client = drops_to_client;
}

void Relay::disconnect_clients(std::size_t link_index) {
  for (auto& [key, flow] : links_.at(link_index).flows_by_client) {
    if (flow.is_connected && is_address_free(flow.client_address)) flow.is_connected = false;
  }
}

void Relay::rebind_clients(std::size_t link_index) {
  Link& link = links_.at(link_index);
  for (auto& entry : link.flows_by_client) {
    close(entry.second.upstream_socket);
    open_upstream_socket(link, entry.second);
  }
}

void Relay::set_server_ip(const std::string& ip) { server_address_.sin_addr.s_addr = inet_addr(ip.c_str()); }

int Relay::open_socket(const sockaddr_in& address, BatchHandler handler) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (descriptor < 0) throw fmt::system_error(errno, "cannot create a UDP socket");
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    close(descriptor);
    return -1;
  }
  const int is_enabled = 1;
  const int buffer_bytes = 4 << 20;
  setsockopt(descriptor, SOL_UDP, UDP_GRO, &is_enabled, sizeof is_enabled);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  watch_descriptor(
      descriptor, [this, descriptor, handler = std::move(handler)] { receive_batches(descriptor, handler); });
  return descriptor;
}

void Relay::receive_batches(int socket, const BatchHandler& handler) {
  for (int count = 0; count < kMaxBatchesPerSocket; ++count) {
    sockaddr_in source{};
    SocketMessage message(source, buffer_.data(), buffer_.size());
    const ssize_t size = recvmsg(socket, &message.header, 0);
    if (size <= 0) return;
    int segment_bytes = size;
    if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
      std::memcpy(&segment_bytes, CMSG_DATA(control), sizeof segment_bytes);
    }
    if (segment_bytes + kIpAndUdpHeaderBytes > mtu_) {
      ++context_.findings.counts["mtu_drops"];
      continue;
    }
    context_.now = std::chrono::steady_clock::now();
    handler(source, {std::string_view(buffer_.data(), size), static_cast<std::uint16_t>(segment_bytes)});
  }
}

void Relay::send_batch(int socket, sockaddr_in destination, Batch batch) {
  SocketMessage message(destination, batch.bytes.data(), batch.bytes.size());
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof batch.segment_bytes);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(control), &batch.segment_bytes, sizeof batch.segment_bytes);
  if (sendmsg(socket, &message.header, 0) < 0 && errno != EAGAIN && errno != ENOBUFS) {
    throw fmt::system_error(errno, "cannot send {} bytes", batch.bytes.size());
  }
}

void Relay::audit_batch(Batch batch) {
  if (!audits_datagrams_) return;
  for (std::size_t offset = 0; offset < batch.bytes.size(); offset += batch.segment_bytes) {
    auditor_.audit_datagram(batch.bytes.substr(offset, batch.segment_bytes));
  }
}

template <class Deliver>
void Relay::forward_batch(Batch batch, const bool& is_partitioned, Deliver deliver) {
  if (is_partitioned) {
    ++context_.findings.counts["partition_drops"];
  } else {
    deliver(batch);
  }
  if (!std::bernoulli_distribution(is_partitioned ? kPartitionedReplayProbability
                                                  : kReplayProbability)(random_))
    return;
  const TimePoint due_time = context_.now + std::chrono::milliseconds(random_() % kMaxReplayDelayMs);
  late_copies_.emplace(due_time, [=, this, &is_partitioned, bytes = std::string(batch.bytes)] {
    if (is_partitioned) return;
    ++context_.findings.counts["late_copies"];
    deliver(Batch{bytes, batch.segment_bytes});
  });
}

Relay::Flow& Relay::find_or_create_flow(Link& link, const sockaddr_in& client_address) {
  auto& flows = link.flows_by_client;
  const std::pair key(client_address.sin_addr.s_addr, client_address.sin_port);
  if (const auto position = flows.find(key); position != flows.end()) return position->second;
  Flow& flow = flows.emplace(key, Flow{client_address, -1}).first->second;
  open_upstream_socket(link, flow);
  return flow;
}

void Relay::open_upstream_socket(Link& link, Flow& flow) {
  flow.upstream_socket =
      open_socket(make_address(link.ip, 0), [this, &link, &flow](const sockaddr_in& /*source*/, Batch batch) {
        forward_batch(batch, link.drops_to_client,
                      [this, &link, &flow](Batch copy) { deliver_to_client(link, flow, copy); });
      });
}

void Relay::forward_to_server(Link& link, Flow& flow, Batch batch) {
  flow.is_connected = true;
  const std::uint64_t previous_cancel_count = context_.cancel_frame_count;
  audit_batch(batch);
  const auto deliver = [this, &flow](Batch copy) { send_batch(flow.upstream_socket, server_address_, copy); };
  forward_batch(batch, link.drops_to_server, deliver);
  if (link.drops_to_server) {
    if (link.held_batches.size() == kMaxHeldBatches) link.held_batches.pop_front();
    link.held_batches.emplace_back([=, bytes = std::string(batch.bytes)] {
      deliver({bytes, batch.segment_bytes});
    });
  } else if (context_.cancel_frame_count != previous_cancel_count) {
    release_held_batches(link);
  }
}

void Relay::release_held_batches(Link& link) {
  for (; !link.held_batches.empty(); link.held_batches.pop_front()) {
    link.held_batches.front()();
    ++context_.findings.counts["copies_after_cancel"];
  }
}

void Relay::deliver_to_client(Link& link, Flow& flow, Batch batch) {
  if (!flow.is_connected) return;
  audit_batch(batch);
  send_batch(link.socket, flow.client_address, batch);
}

}  // namespace chaos
