#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "crpc/endpoint.h"
#include "replication/versioned_table.h"

namespace ledger {

/// A backup that does not answer within this time counts as unavailable.
inline constexpr crpc::Duration kBackupTimeout = std::chrono::milliseconds(500);

/// Keeps both replicas complete. Its own thread checks the backup's status periodically and copies a
/// snapshot to whichever replica has restarted. CommitStream replicates the calls.
class Primary {
 public:
  Primary(AccountTable& accounts, const crpc::Address& backup_address, crpc::EndpointOptions options);
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;
  /// First completes a reachable backup that is incomplete, because this process has the only copy then.
  ~Primary();

  /// True while both replicas are known to be complete. Every member is thread-safe.
  bool is_synchronized() const { return is_synchronized_.load(std::memory_order_acquire); }
  std::uint64_t get_id() const { return id_; }
  const crpc::Address& get_backup_address() const { return backup_address_; }
  VersionedTable& get_table() { return table_; }
  void set_credentials(const crpc::Credentials& credentials);

 private:
  void supervise_backup();
  void check_backup();
  /// These four throw crpc::Error. They use one pinned session, so they talk to one backup process.
  void synchronize_replicas();
  void push_snapshot();
  void pull_snapshot();
  crpc::Buffer call_backup(crpc::MethodId method, const crpc::Buffer& request);

  VersionedTable table_;
  crpc::Address backup_address_;
  std::uint64_t id_;
  std::atomic<bool> is_synchronized_{false};
  std::atomic<bool> is_stopping_{false};

  crpc::Endpoint endpoint_;
  crpc::Session session_;
  ReplicaState state_ = ReplicaState::kEmpty;
  bool has_attached_ = false;
  bool is_superseded_ = false;
  crpc::TimePoint next_log_time_;
  std::thread thread_;
};

}  // namespace ledger
