#pragma once

#include <map>
#include <string>

#include "crpc/endpoint.h"
#include "replication/consensus/consensus_host.h"
#include "replication/service/message_fragments.h"
#include "replication/service/peer_route.h"

namespace crpc::detail {
struct ClientSession;
}  // namespace crpc::detail

namespace crpc::replication::detail {

/// Carries the requests of Consensus, and its responses.
inline constexpr MethodId kConsensusMethod = 0xFF20;
/// See PeerMonitor.
inline constexpr MethodId kGetPeerReportMethod = 0xFF21;
/// Carries a request of kConsensusMethod in fragments. The last to arrive gets its response, and the others
/// an empty one.
inline constexpr MethodId kConsensusFragmentMethod = 0xFF22;
/// See BusyPrimaryProbe. It responds with one byte if so, and otherwise with none.
inline constexpr MethodId kIsPrimaryBusyMethod = 0xFF23;
/// Responds with the replica's LogPort.
inline constexpr MethodId kGetLogPortMethod = 0xFF24;

/// The log thread's sessions to the other replicas: one per address, port and lane.
class PeerSessions {
 public:
  /// `service_name` is that of the shard. `endpoint` is the log thread's.
  PeerSessions(Endpoint& endpoint, std::string service_name, std::uint64_t first_message_id,
               std::function<void(const std::string&)> log_warning)
      : endpoint_(endpoint),
        service_name_(std::move(service_name)),
        log_warning_(std::move(log_warning)),
        message_id_(first_message_id) {}

  /// `on_response` runs only if the call succeeds with a response that is not empty, and never inside this
  /// function. Only kConsensusMethod, with up to kMaxFragmentedBytes, can go to a `log_port`.
  template <class Function>
  void send_request(const Address& peer, Lane lane, MethodId method, const Buffer& request,
                    Function on_response, const LogPort& log_port = {}) {
    Peer& target = peers_[peer];
    const Session* session = find_session(peer, static_cast<std::uint16_t>(log_port.port), target, lane);
    if (session == nullptr) return;
    const auto handle_result = [this, &target, on_response](const CallResult& result) {
      if (!result.is_ok()) return record_failure(target, result);
      if (!result.response().empty()) on_response(result);
    };
    if (log_port.port == 0 && (lane != Lane::kEntries || !can_fragment(request))) {
      session->call(method, request, get_call_options(lane), handle_result);
      return;
    }
    ++message_id_;
    for (std::size_t offset = 0; offset < request.size(); offset += kFragmentBytes)
      session->call(kConsensusFragmentMethod, make_fragment(request, offset, log_port.token),
                    get_call_options(lane), handle_result);
  }

  /// True if a connection that carries `lane` to `peer` is answering, and has a call older than `min_age`.
  bool is_delivering_request(const Address& peer, Lane lane, Duration min_age) const;
  /// Counts the packets that the present connection to the log port of `peer` has lost, in both directions.
  std::int64_t count_lost_packets(const Address& peer) const;
  /// Drops the unsent entries for each peer for which is_delivering_request is true.
  void cancel_delayed_entries(Duration min_age);

 private:
  struct LaneSession {
    Session session;
    /// Lives as long as `session`.
    const crpc::detail::ClientSession* core = nullptr;
  };
  struct Peer {
    std::array<LaneSession, 3> sessions;
    /// The same lanes to `log_port`.
    std::array<LaneSession, 3> log_sessions;
    std::uint16_t log_port = 0;
    /// The last failure that was logged.
    std::string warning;
    Address address;
  };

  static const CallOptions& get_call_options(Lane lane);
  /// Returns null if the endpoint cannot send to `address`. A `log_port` of zero selects the main port.
  const Session* find_session(Address address, std::uint16_t log_port, Peer& peer, Lane lane);
  /// The result is valid until the next call.
  ByteView make_fragment(const Buffer& message, std::size_t offset, std::uint64_t token);
  /// Logs the failures that only an operator can end.
  void record_failure(Peer& peer, const CallResult& result);
  void report_problem(Peer& peer, const std::string& problem);

  Endpoint& endpoint_;
  const std::string service_name_;
  const std::function<void(const std::string&)> log_warning_;
  std::map<Address, Peer> peers_;
  std::uint64_t message_id_;
  ByteBuffer fragment_;
};

}  // namespace crpc::replication::detail
