#pragma once

#include <netinet/in.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "relay/datagram_auditor.h"

namespace chaos {

struct RelayOptions {
  std::string server_ip;
  std::uint16_t server_port = 0;  ///< Zero selects `port`.
  std::uint16_t port = 0;
  /// One address per client.
  std::vector<std::string> link_ips;
  std::uint64_t seed = 1;
  bool audits_datagrams = true;
};

/// Forwards, audits, drops and replays the datagrams between one server and its clients. Its sockets stay
/// open until the process exits.
class Relay {
 public:
  Relay(const RelayOptions& options, AuditContext& context);

  /// `handler` runs whenever `descriptor` is readable.
  void watch_descriptor(int descriptor, std::function<void()> handler);
  void run_once();

  void set_partition(std::size_t link_index, bool drops_to_server, bool drops_to_client);
  /// Stops sending to the ports of the link's exited clients, which another process may bind.
  void disconnect_clients(std::size_t link_index);
  /// Gives each client of the link a new source port towards the server, as a NAT does.
  void rebind_clients(std::size_t link_index);
  /// Drops larger IP packets in both directions, without ICMP.
  void set_mtu(std::size_t mtu) { mtu_ = mtu; }
  void set_server_ip(const std::string& ip);

 private:
  /// Datagrams of `segment_bytes` each; the last may be shorter.
  struct Batch {
    std::string_view bytes;
    std::uint16_t segment_bytes = 0;
  };

  /// The traffic of one client socket.
  struct Flow {
    sockaddr_in client_address;
    int upstream_socket;
    bool is_connected = true;
  };

  struct Link {
    std::string ip;
    bool drops_to_server = false;
    bool drops_to_client = false;
    int socket = -1;
    /// Sends the batches that a partition dropped. See release_held_batches.
    std::deque<std::function<void()>> held_batches;
    std::map<std::pair<in_addr_t, in_port_t>, Flow> flows_by_client;
  };

  using BatchHandler = std::function<void(const sockaddr_in& source, Batch batch)>;

  /// Returns -1 if the port is in use.
  int open_socket(const sockaddr_in& address, BatchHandler handler);
  void receive_batches(int socket, const BatchHandler& handler);
  static void send_batch(int socket, sockaddr_in destination, Batch batch);
  void audit_batch(Batch batch);

  void open_upstream_socket(Link& link, Flow& flow);
  Flow& find_or_create_flow(Link& link, const sockaddr_in& client_address);
  void forward_to_server(Link& link, Flow& flow, Batch batch);
  /// Delivers dropped requests directly after their CANCEL. Any later, the server's packet window or the
  /// watermark would reject them, and hide a refusal that is not sticky.
  void release_held_batches(Link& link);
  void deliver_to_client(Link& link, Flow& flow, Batch batch);
  /// Delivers `batch` unless `is_partitioned`, and sometimes schedules a late copy.
  template <class Deliver>
  void forward_batch(Batch batch, const bool& is_partitioned, Deliver deliver);

  AuditContext& context_;
  DatagramAuditor auditor_{context_};
  bool audits_datagrams_;
  sockaddr_in server_address_;
  std::size_t mtu_ = SIZE_MAX;
  std::deque<Link> links_;
  int epoll_descriptor_;
  std::map<int, std::function<void()>> handlers_;
  std::multimap<TimePoint, std::function<void()>> late_copies_;
  std::mt19937_64 random_;
  std::array<char, 65536> buffer_{};
};

}  // namespace chaos
