#pragma once

#include <string_view>

#include "replication/replica.h"

namespace ledger {

struct PeerMonitorOptions {
  std::function<void(std::string_view message)> log;
  /// Accounts per snapshot chunk. The default gives at most 1.3 MB, which bounds the work of one poll.
  std::uint32_t chunk_account_count = 1U << 16;
};

/// Polls the peer address of a replica, and copies the peer's snapshot while the replica is incomplete. One
/// call is outstanding at a time, so the replica sees the processes at that address in their real order, and
/// a process at any other address cannot become its peer. Must outlive the endpoint.
class PeerMonitor {
 public:
  PeerMonitor(Replica& replica, crpc::Endpoint& endpoint, PeerMonitorOptions options);
  PeerMonitor(const PeerMonitor&) = delete;
  PeerMonitor& operator=(const PeerMonitor&) = delete;

 private:
  void poll_peer();
  void schedule_poll();
  void pull_chunk(std::uint32_t first_account);
  /// Returns false if the chunk call failed or its response is malformed.
  bool merge_response(const crpc::CallResult& result, bool is_last_chunk);
  void log_failure(std::string_view description);

  Replica& replica_;
  crpc::Endpoint& endpoint_;
  PeerMonitorOptions options_;
  /// Empty until the first failure in the current pair state.
  std::optional<crpc::TimePoint> next_log_time_;
};

}  // namespace ledger
