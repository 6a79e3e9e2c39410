#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail {

/// The entries that no later primary can reject.
struct SavedCommit {
  LogPosition position;
  /// If nonzero: also every entry of this epoch that the process stores while it is in this epoch.
  Epoch backup_epoch = 0;

  friend bool operator==(const SavedCommit&, const SavedCommit&) = default;
};

/// What a data directory held when it was opened. All of it is durable.
struct RecoveredLog {
  /// Random and nonzero. It is drawn when the directory is first used.
  DirectoryId directory_id = 0;
  /// Differs in a copy of the directory's files.
  std::uint32_t instance_id = 0;
  /// The arguments of the last save_epoch, or zero.
  ShardIdentity shard;
  Epoch epoch = 0;
  /// Zero if there is no checkpoint.
  LogPosition checkpoint;
  std::uint64_t checkpoint_bytes = 0;
  /// The entries from checkpoint.index + 1 on.
  std::vector<LogEntry> entries;
  /// That of save_shard_count for the cluster of `shard`. Zero if there was none, as in an earlier release.
  std::uint32_t shard_count = 0;
  /// The last entry that some earlier save_commit_hint covers.
  std::optional<LogPosition> commit_hint;
};

/// Numbers the ordered operations of a LogStorage, from 1.
using StorageOperationId = std::uint64_t;

struct StorageProgress {
  /// Every ordered operation up to this one is durable.
  StorageOperationId durable_operation = 0;
  /// Bytes that write_checkpoint has taken, and that are still in memory.
  std::uint64_t queued_checkpoint_bytes = 0;
  /// Why the directory is unusable, such as a full disk or a damaged checkpoint. It is final.
  std::string error;
};

/// A replica's data directory. One thread calls it, and no function blocks or throws: the work happens in the
/// background, which wakes that thread when get_progress or read_checkpoint has something new.
///
/// The functions that return a StorageOperationId are ordered. After a crash the directory holds the effect
/// of a prefix of them, which includes every durable one. The log is never read back while it is open.
class LogStorage {
 public:
  virtual ~LogStorage() = default;

  /// Called once, first.
  virtual RecoveredLog take_recovered_log() = 0;
  /// Returns the next part of the recovered checkpoint, of about 1 MiB and verified by a checksum, or nothing
  /// while it is being read. The caller stops after RecoveredLog::checkpoint_bytes, or at its first
  /// start_checkpoint.
  virtual std::optional<Buffer> read_checkpoint() = 0;

  /// Not an ordered operation. A power loss may undo the last few, unless they change `backup_epoch`.
  virtual void save_commit_hint(const SavedCommit& hint) = 0;
  /// Abandons all other operations. Unless save_commit_hint has written `hint` already, blocks until it
  /// is durable or the disk has failed.
  virtual void save_final_commit_hint(const SavedCommit& hint) = 0;
  /// Not an ordered operation, but it precedes those of the groups that have not been started.
  virtual void save_shard_count(ClusterId cluster_id, std::uint32_t shard_count) = 0;
  virtual StorageOperationId save_epoch(const ShardIdentity& shard, Epoch epoch) = 0;
  /// Drops the entries from `index` on, and stores `entry` there. A crash may leave only the drop. `index` is
  /// above the checkpoint's, and at most one above the last entry's.
  virtual StorageOperationId append_entry(LogIndex index, const LogEntry& entry) = 0;

  /// Starts a new checkpoint beside the current one, and discards an unfinished one.
  virtual void start_checkpoint() = 0;
  /// Adds `bytes` to it. Writing them back must not delay the ordered operations, or be left to the commit.
  virtual void write_checkpoint(const SharedBytes& bytes) = 0;
  virtual void discard_checkpoint() = 0;
  /// Atomically makes it the checkpoint, of the state after the entry `position`, and drops the entries up to
  /// that one. If `keeps_log` is true, the log contains `position` or follows it. Otherwise all entries are
  /// dropped in the same atomic step, the next has position.index + 1, and `position` may be below the
  /// previous checkpoint's. A checkpoint may have 0 bytes. start_checkpoint can follow before this is
  /// durable.
  virtual StorageOperationId commit_checkpoint(const LogPosition& position, bool keeps_log) = 0;

  /// Starts to write and sync the operations so far, as one group, or with the next group if one is running.
  virtual void flush() = 0;
  /// Cheap: it is called in every poll.
  virtual StorageProgress get_progress() = 0;
};

}  // namespace crpc::replication::detail
