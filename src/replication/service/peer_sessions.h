#pragma once

#include <map>
#include <string>

#include "crpc/endpoint.h"
#include "replication/consensus/consensus_host.h"

namespace crpc::replication::detail {

/// Carries the requests of Consensus, and its responses.
inline constexpr MethodId kConsensusMethod = 0xFF20;
/// See PeerMonitor.
inline constexpr MethodId kGetPeerReportMethod = 0xFF21;

/// The log thread's sessions to the other replicas: one per address and lane.
class PeerSessions {
 public:
  /// `service_name` is that of the shard. `endpoint` is the log thread's.
  PeerSessions(Endpoint& endpoint, std::string service_name,
               std::function<void(const std::string&)> log_warning)
      : endpoint_(endpoint), service_name_(std::move(service_name)), log_warning_(std::move(log_warning)) {}

  /// `on_response` runs only if the call succeeds, and never inside this function.
  template <class Function>
  void send_request(const Address& peer, Lane lane, MethodId method, const Buffer& request,
                    Function on_response) {
    Peer& target = peers_[peer];
    const Session* session = find_session(peer, target, lane);
    if (session == nullptr) return;
    session->call(method, request, get_call_options(lane),
                  [this, &target, on_response](const CallResult& result) {
                    result.is_ok() ? on_response(result) : record_failure(target, result);
                  });
  }

 private:
  struct Peer {
    std::array<Session, 3> sessions;
    /// The last failure that was logged.
    std::string warning;
    Address address;
  };

  static const CallOptions& get_call_options(Lane lane);
  /// Returns null if the endpoint cannot send to `address`.
  const Session* find_session(const Address& address, Peer& peer, Lane lane);
  /// Logs the failures that only an operator can end.
  void record_failure(Peer& peer, const CallResult& result);
  void report_problem(Peer& peer, const std::string& problem);

  Endpoint& endpoint_;
  const std::string service_name_;
  const std::function<void(const std::string&)> log_warning_;
  std::map<Address, Peer> peers_;
};

}  // namespace crpc::replication::detail
