#pragma once

#include <atomic>
#include <optional>
#include <shared_mutex>

#include "crpc/server.h"
#include "replication/versioned_table.h"

namespace ledger {

/// The replication state of a server without --replicate-to. It becomes a backup when a primary attaches,
/// or a standalone server with its first client update, whichever comes first. Thread-safe.
class Backup {
 public:
  /// With `is_designated`, the server is a backup from the start.
  Backup(AccountTable& accounts, bool is_designated);

  void register_methods(crpc::Server& server);

  /// Returns why a client's `operation` must be refused, or null if it may run.
  const char* admit_operation(Operation operation) {
    return role_.load(std::memory_order_relaxed) == Role::kStandalone ? nullptr : admit_by_role(operation);
  }

 private:
  enum class Role : std::uint8_t { kUnassigned, kStandalone, kIncompleteBackup, kCompleteBackup };

  const char* admit_by_role(Operation operation);
  void report_status(crpc::ServerCall& call);
  void attach_primary(crpc::ServerCall& call);
  void commit_records(crpc::ServerCall& call);
  void write_chunk(crpc::ServerCall& call);
  void read_chunk(crpc::ServerCall& call);
  /// Refuses `call` unless it comes from the attached primary and the state is `expected_state`. The
  /// caller holds mutex_.
  bool admit_records(crpc::ServerCall& call, ReplicaState expected_state) const;
  void mark_complete();

  AccountTable& accounts_;
  std::atomic<Role> role_;
  /// Held exclusively to change status_, so that no record of a fenced primary is merged afterwards.
  std::shared_mutex mutex_;
  BackupStatus status_;
  std::optional<VersionedTable> table_;
};

}  // namespace ledger
