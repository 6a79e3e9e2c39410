#pragma once

#include <set>
#include <unordered_map>

#include "simulation/frame_checker.h"

namespace crpc::simulation {

/// Checks the invariants that datagrams show. It reads no state or counter of an endpoint.
class WireChecker {
 public:
  WireChecker(Cluster& cluster, CallHistory& history) : cluster_(cluster), history_(history) {}

  void check_sent_datagram(const testing::Datagram& datagram);
  void record_received_datagram(const testing::Datagram& datagram);

 private:
  struct Connection {
    /// The source of the HELLO, and each address whose challenge the client has answered.
    std::set<Address> validated_addresses;
    Address server;
    std::uint64_t id;
    FrameChecker frames;
    std::uint64_t client_id;
    std::uint64_t client_packet_number = 0;
    std::uint64_t server_packet_number = 0;
    /// The highest that has reached the client.
    std::uint64_t delivered_packet_number = 0;
    /// These two are null until the client sends data.
    SilenceMonitor::Conversation* conversation = nullptr;
    const Machine* client = nullptr;
    /// By token.
    std::map<std::uint64_t, Address> challenged_addresses{};
  };

  /// A received datagram, which may draw one control datagram.
  struct Stimulus {
    Address source;
    Address destination;
    std::size_t byte_count = 0;
  };

  void trace_datagram(std::string_view action, const testing::Datagram& datagram);
  /// A client sends `datagram` for its connection `connection_id`.
  SilenceMonitor::Conversation& record_request(const testing::Datagram& datagram,
                                               std::uint64_t connection_id);
  void check_control_reply(const testing::Datagram& datagram);
  void check_data(const testing::Datagram& datagram);
  void check_server_destination(const Connection& connection, const testing::Datagram& datagram);
  void check_mtu(const testing::Datagram& datagram, const Machine& machine);
  template <class Frame>
  void check_payload_is_hidden(const Frame& frame, ByteView datagram);

  Cluster& cluster_;
  CallHistory& history_;
  CreditChecker credits_{cluster_};
  std::deque<Connection> connections_;
  /// The server's Noise message for each connection id.
  std::map<std::uint64_t, std::string> key_exchanges_;
  std::set<detail::TrafficKey> traffic_keys_;
  /// As in ResumptionRequest.
  using SecretId = std::pair<std::uint64_t, std::uint32_t>;
  /// By the nonce of the HELLO.
  std::map<detail::Nonce, SecretId> requested_secrets_;
  std::set<SecretId> used_secrets_;
  /// By what the reply repeats: the client's connection id or the datagram's suffix.
  std::unordered_multimap<std::uint64_t, Stimulus> stimuli_;
  /// By connection id and address: what the server has received from there, less what it sent before
  /// validation.
  std::map<std::pair<std::uint64_t, Address>, std::int64_t> unanswered_bytes_;
};

}  // namespace crpc::simulation
