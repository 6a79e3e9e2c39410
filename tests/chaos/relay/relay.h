#pragma once

#include <netinet/in.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "relay/flow_auditor.h"

namespace chaos {

struct RelayOptions {
  std::string server_ip;
  std::uint16_t port = 0;
  /// One address per client. The relay mirrors the server's ports on each, so redirections stay valid.
  std::vector<std::string> link_ips;
  std::uint64_t seed = 1;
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
  /// Stops sending to the link's current client ports, which another process may bind after the client exits.
  void disconnect_clients(std::size_t link_index);

 private:
  /// Datagrams of `segment_bytes` each; the last may be shorter.
  struct Train {
    std::string_view bytes;
    std::uint16_t segment_bytes = 0;
  };

  /// The traffic of one client socket.
  struct Flow {
    sockaddr_in client_address;
    int upstream_socket;
    FlowAuditor auditor;
    bool is_connected = true;
    /// Sends the trains that a partition dropped. See release_held_trains.
    std::deque<std::function<void()>> held_trains;
  };

  struct Link {
    std::string ip;
    bool drops_to_server = false;
    bool drops_to_client = false;
    std::map<std::uint16_t, int> sockets_by_port;
    std::map<std::pair<in_addr_t, in_port_t>, Flow> flows_by_client;
  };

  using TrainHandler = std::function<void(const sockaddr_in& source, Train train)>;

  /// Returns -1 if the port is in use.
  int open_socket(const sockaddr_in& address, TrainHandler handler);
  void receive_batches(int socket, const TrainHandler& handler);
  static void send_train(int socket, sockaddr_in destination, Train train);
  static void audit_train(Flow& flow, Train train);

  /// Returns false if the port is in use.
  bool mirror_port(Link& link, std::uint16_t port);
  Flow& find_or_create_flow(Link& link, const sockaddr_in& client_address);
  void forward_to_server(Link& link, Flow& flow, const sockaddr_in& server_address, Train train);
  /// Delivers dropped requests directly after their CANCEL. Any later, the server's packet window or a new
  /// call on the slot would reject them, and hide a refusal that is not sticky.
  void release_held_trains(Flow& flow);
  void deliver_to_client(Link& link, Flow& flow, std::uint16_t server_port, Train train);
  /// Delivers `train` unless `is_partitioned`, and sometimes schedules a late copy.
  template <class Deliver>
  void forward_train(Train train, const bool& is_partitioned, Deliver deliver);

  AuditContext& context_;
  std::string server_ip_;
  std::deque<Link> links_;
  int epoll_descriptor_;
  std::map<int, std::function<void()>> handlers_;
  std::multimap<TimePoint, std::function<void()>> late_copies_;
  std::mt19937_64 random_;
  std::array<char, 65536> buffer_{};
};

}  // namespace chaos
