#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <memory>

#include "transport/udp_sender.h"

namespace crpc::detail {

/// The sockets that a transport has besides its main one, behind one epoll descriptor.
class SourcePortSet {
 public:
  static constexpr std::size_t kMaxReadySockets = 8;
  using ReadySockets = boost::container::static_vector<const UdpSocket*, kMaxReadySockets>;

  /// The sockets bind the IP of `main_address`. `api`, `errors` and `statistics` outlive the set.
  SourcePortSet(const EndpointOptions& options, const Address& main_address, SocketApi& api,
                PathErrorQueue& errors, Statistics& statistics);

  /// See DatagramSink.
  std::uint16_t open_port();
  void close_port(std::uint16_t port);
  void send_batch(const OutgoingBatch& batch);

  bool is_empty() const { return ports_.empty(); }
  /// Returns sockets with a queued datagram or error. Successive calls rotate through all of them.
  ReadySockets list_ready_sockets() const;

  /// See Transport.
  int get_descriptor() const { return epoll_.get(); }
  TimePoint get_poll_time(TimePoint last_poll_time) const;
  void close_inherited_descriptors();

 private:
  struct Port {
    explicit Port(SourcePortSet& owner)
        : socket(owner.options_, owner.api_, owner.bind_address_, UdpSocket::Role::kClient),
          sender(socket, owner.options_, owner.errors_, owner.statistics_) {}

    UdpSocket socket;
    UdpSender sender;
  };

  EndpointOptions options_;
  Address bind_address_;
  SocketApi& api_;
  PathErrorQueue& errors_;
  Statistics& statistics_;
  FileDescriptor epoll_;
  TimePoint last_send_time_;
  std::map<std::uint16_t, std::unique_ptr<Port>> ports_;
};

}  // namespace crpc::detail
