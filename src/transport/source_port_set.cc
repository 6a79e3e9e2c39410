#include "transport/source_port_set.h"

#include <sys/epoll.h>

#include <array>

namespace crpc::detail {
namespace {

constexpr Duration kMinPollInterval = std::chrono::microseconds(20);
/// An idle client still answers a drain before the server stops waiting for it.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(50);

}  // namespace

SourcePortSet::SourcePortSet(const EndpointOptions& options, const Address& main_address, SocketApi& api,
                             PathErrorQueue& errors, Statistics& statistics)
    : options_{.tuning = options.tuning, .log = options.log},
      bind_address_{.ip = main_address.ip, .scope_id = main_address.scope_id},
      api_(api),
      errors_(errors),
      statistics_(statistics) {}

std::uint16_t SourcePortSet::open_port() {
  if (!epoll_.is_open()) epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  std::unique_ptr<Port> port;
  try {
    port = std::make_unique<Port>(*this);
  } catch (const Error& error) {
    options_.log(LogLevel::kInfo, error.what());
    return 0;
  }
  epoll_event interest{.events = EPOLLIN, .data = {.ptr = &port->socket}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, port->socket.get_file_descriptor(), &interest) != 0) return 0;
  const std::uint16_t number = port->socket.get_local_address().port;
  ports_.emplace(number, std::move(port));
  return number;
}

void SourcePortSet::close_port(std::uint16_t port) {
  // A child process may still hold the socket, so closing it does not remove it from the epoll set.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, ports_.at(port)->socket.get_file_descriptor(), nullptr);
  ports_.erase(port);
}

void SourcePortSet::send_batch(const OutgoingBatch& batch) {
  last_send_time_ = std::chrono::steady_clock::now();
  const auto entry = ports_.find(batch.source.port);
  if (entry != ports_.end()) entry->second->sender.send_batches({&batch, 1});
}

SourcePortSet::ReadySockets SourcePortSet::list_ready_sockets() const {
  std::array<epoll_event, kMaxReadySockets> events{};
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  ReadySockets sockets;
  for (const epoll_event& event : std::span(events).first(static_cast<std::size_t>(std::max(event_count, 0))))
    sockets.push_back(static_cast<const UdpSocket*>(event.data.ptr));
  return sockets;
}

TimePoint SourcePortSet::get_poll_time(TimePoint last_poll_time) const {
  if (ports_.empty()) return TimePoint::max();
  return last_poll_time +
         std::clamp((last_poll_time - last_send_time_) / 8, kMinPollInterval, kMaxPollInterval);
}

void SourcePortSet::close_inherited_descriptors() {
  epoll_ = FileDescriptor();
  ports_.clear();
}

}  // namespace crpc::detail
