#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <string>

#include "crpc/endpoint.h"
#include "replication/pair_state.h"
#include "replication/versioned_table.h"

namespace ledger {

struct ReplicaOptions {
  Role role = Role::kPrimary;
  crpc::Address peer_address;
  /// Nonzero, and different for every process.
  std::uint64_t process_id = 0;
  /// Of both replicas.
  std::string service_name{};
};

/// The result of one status call to the peer address.
struct PeerReport {
  PairState pair_state = PairState::kPeerUnavailable;
  std::optional<ReplicaStatus> status;  ///< Empty if the call failed.
  std::string description;              ///< Names the peer address, `pair_state` and its cause.
  crpc::TimePoint start_time;           ///< Of the call.
  crpc::TimePoint end_time;
};

/// One member of a replicated pair: its data, its accepted peer and the methods that the peer calls.
/// PeerMonitor selects the peer and copies its snapshot; CommitStream replicates client calls.
///
/// Thread-safe. Must outlive the endpoints that it is given. A member that takes an endpoint runs on that
/// endpoint's thread, and so does its callback, unless the endpoint is destroyed first.
class Replica {
 public:
  Replica(AccountTable& accounts, const ReplicaOptions& options);

  void register_methods(crpc::Endpoint& endpoint);

  /// Returns why a client's `operation` must be refused, or null if it may run.
  const char* admit_operation(const crpc::Endpoint& endpoint, Operation operation) const {
    if (options_.role == Role::kBackup) return admit_backup_operation(operation, endpoint.get_time());
    if (is_stopping_.load(std::memory_order_relaxed)) return "the primary is stopping";
    const PairState state = get_pair_state();
    return state == PairState::kSynchronized ? nullptr : describe_pair_state(state);
  }

  void query_peer(crpc::Endpoint& endpoint, std::function<void(const PeerReport&)> callback) const;
  /// Reports whether both replicas hold the ledger, from an answer that the peer gives after this call.
  void check_readiness(crpc::Endpoint& endpoint, std::function<void(bool is_ready)> callback) const;
  /// Marks this replica as stopping, and reports why its process must not exit yet, or "" if it may. An
  /// exit needs two consecutive successes: one before the drain, and one after it. A draining server
  /// answers no status call, so at most one of two stopping replicas passes the second check.
  void check_exit(crpc::Endpoint& endpoint, std::function<void(const std::string& reason)> callback);

  /// Accepts the process in `report` as the peer if can_accept_peer allows it, and publishes the pair state.
  /// Reports must come from status calls that did not overlap, in order.
  void apply_peer_report(const PeerReport& report);
  /// Stores one chunk of the accepted peer's snapshot. Throws crpc::Error if `records` is malformed.
  void merge_chunk(crpc::ByteView records, bool is_last_chunk);

  const ReplicaOptions& get_options() const { return options_; }
  /// Returns the state as of the last apply_peer_report.
  PairState get_pair_state() const { return pair_state_.load(std::memory_order_acquire); }
  ReplicaStatus get_status() const;
  /// Addresses the accepted peer. The snapshot of any later peer includes the updates made before this call.
  RecordsHeader make_records_header() const;
  /// Returns text such as "backup 10.0.0.2:7400".
  std::string format_peer_name() const;
  VersionedTable& get_table() { return table_; }

 private:
  const char* admit_backup_operation(Operation operation, crpc::TimePoint now) const;
  /// Needs mutex_.
  ReplicaStatus make_status() const;
  /// Repeats a poll without the service name, so that it reaches the StandaloneGuard of a replacement that
  /// lacks --service too. For any other server it passes on `report`, which has no status.
  void query_other_service(crpc::Endpoint& endpoint, PeerReport report,
                           std::function<void(const PeerReport&)> callback) const;
  PeerReport make_peer_report(const crpc::CallResult& result) const;
  void initialize_ledger(crpc::ServerCall& call, const PeerReport& report);
  void commit_records(crpc::ServerCall& call);
  void read_chunk(crpc::ServerCall& call);
  /// Refuses `call` unless it is from the accepted peer and this replica is complete. Needs mutex_.
  bool admit_records(crpc::ServerCall& call) const;

  ReplicaOptions options_;
  VersionedTable table_;
  std::atomic<PairState> pair_state_{PairState::kPeerUnavailable};
  /// A paused backup still has the `pair_state_` from before the pause, so its lookups depend on this too.
  std::atomic<crpc::TimePoint> lease_end_time_{};
  std::atomic<bool> is_stopping_{false};
  /// Held exclusively to change the members below, so that no record of the previous peer is merged
  /// afterwards. Aligned, because every commit writes to it and every client call reads the members above.
  alignas(64) mutable std::shared_mutex mutex_;
  std::uint64_t peer_id_ = 0;
  /// The latest acceptable process at the peer address, and when it first answered.
  std::uint64_t answering_peer_id_ = 0;
  crpc::TimePoint first_answer_time_;
  /// The start of the last poll that found the pair synchronized.
  crpc::TimePoint synchronized_time_;
  DataState data_state_ = DataState::kEmpty;
};

}  // namespace ledger
