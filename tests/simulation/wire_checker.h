#pragma once

#include <map>
#include <set>

#include "simulation/call_history.h"
#include "wire/frames.h"

namespace crpc::simulation {

/// Checks the invariants that datagrams show. It reads no state or counter of an endpoint.
class WireChecker {
 public:
  WireChecker(Cluster& cluster, CallHistory& history) : cluster_(cluster), history_(history) {}

  void check_sent_datagram(const testing::Datagram& datagram);
  void record_received_datagram(const testing::Datagram& datagram);

 private:
  struct Connection;

  struct TransmittedCall {
    CallRecord* record = nullptr;
    Connection* connection = nullptr;
    /// Set once the server's answer, or its first fragment, has reached the client.
    bool is_answered = false;
    /// Set once a further answer has, which is how the server confirms a CANCEL.
    bool is_answer_repeated = false;
    bool is_pushed = false;
    /// Set if the server refused a pushed request, which settles none of its fragments.
    bool is_push_refused = false;
    /// The latest packet that pushed or pulled each fragment.
    std::map<std::uint32_t, std::uint64_t> fragment_packets;

    /// True if the call was abandoned while it pulled its response.
    bool is_pull_abandoned() const;
    bool is_cancel_unconfirmed() const { return is_pull_abandoned() && !is_answer_repeated; }
  };

  struct Connection {
    Address client;
    /// The source address of the HELLO, which a fault may have changed.
    Address reply_address;
    Address server;
    std::uint32_t server_generation = 0;
    std::uint64_t client_packet_number = 0;
    std::uint64_t server_packet_number = 0;
    /// The highest client packet whose echo has reached the client.
    std::uint64_t echoed_packet_number = 0;
    /// By slot id and sequence.
    std::map<std::uint32_t, std::map<std::uint64_t, TransmittedCall>> calls;

    TransmittedCall* find_call(const detail::CallKey& key);
  };

  /// A received datagram, which may draw one control datagram.
  struct Stimulus {
    Address source;
    Address destination;
    /// What the reply repeats: the client's connection id or the datagram's suffix.
    std::uint64_t token = 0;
    std::size_t byte_count = 0;
  };

  void trace_datagram(std::string_view action, const testing::Datagram& datagram);
  void check_control_reply(const testing::Datagram& datagram);
  void check_data(const testing::Datagram& datagram);
  void check_mtu(const testing::Datagram& datagram, const Machine& machine);
  template <class Frame>
  void check_payload_is_hidden(const Frame& frame, ByteView datagram);
  template <class Frame>
  void check_client_frame(Connection& connection, const Frame& frame);
  TransmittedCall* add_call(Connection& connection, const detail::CallKey& key, CallRecord& record);
  void check_session_limits(TransmittedCall& latest);

  Cluster& cluster_;
  CallHistory& history_;
  std::deque<Connection> connections_;
  std::set<std::uint64_t> connection_ids_;
  std::set<detail::TrafficKey> traffic_keys_;
  /// By SessionRecord::index: the calls that may hold a slot or credits.
  std::map<std::size_t, std::vector<TransmittedCall*>> active_calls_;
  std::vector<Stimulus> stimuli_;
  TimePoint stimulus_time_;
};

}  // namespace crpc::simulation
