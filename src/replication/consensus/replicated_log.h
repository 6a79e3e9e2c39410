#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/consensus/consensus.h"
#include "replication/consensus/messages.h"

namespace crpc::replication::detail::agreement {

/// Returns the last index up to which the two logs are equal, or nothing if they share no retained epoch.
std::optional<LogIndex> find_common_index(const LogSummary& left, const LogSummary& right);

/// The retained entries of one process, and how far they are durable, committed and applied. It mirrors every
/// change into the LogStorage. Sizes count kEntryHeaderBytes per entry beside the payload.
class ReplicatedLog {
 public:
  /// `storage` may be null.
  ReplicatedLog(LogStorage* storage, RecoveredLog recovered);

  const LogPosition& get_base() const { return summary_.base; }
  LogPosition get_last_position() const { return summary_.get_last_position(); }
  LogIndex get_last_index() const { return get_base().index + slots_.size(); }
  const LogSummary& get_summary() const { return summary_; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_applied_index() const { return applied_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  LogIndex get_checkpoint_index() const { return checkpoint_index_; }
  /// The last operation that this log has given to the storage.
  StorageOperationId get_last_operation() const { return last_operation_; }

  /// Requires get_base().index <= index <= get_last_index().
  LogPosition get_position(LogIndex index) const;
  bool contains(const LogPosition& position) const;
  /// Returns a running total of the sizes up to `index`, which is clamped to the retained entries.
  std::uint64_t get_offset(LogIndex index) const;
  std::uint64_t count_bytes_after(LogIndex index) const {
    return get_offset(get_last_index()) - get_offset(index);
  }
  /// Returns the entries after `previous_index` that fit `max_bytes`, or else the first one alone.
  EntryBatch read_batch(LogIndex previous_index, std::uint64_t max_bytes) const;
  /// Returns the index after which the entries of `other` make this log equal to it, or nothing if `other` no
  /// longer has them, or lacks a committed entry.
  std::optional<LogIndex> find_fetch_index(const LogSummary& other) const;
  bool needs_checkpoint(std::uint64_t min_log_bytes) const;

  void append_entry(LogEntry entry);
  /// Log matching: returns false, and changes nothing, unless this log has the entry that precedes the batch.
  /// Otherwise it stores the batch, and drops only entries from the first conflict on.
  bool merge_batch(const EntryBatch& batch);
  /// Drops the uncommitted entries after `last_index`. On disk, the next append_entry does that.
  void truncate(LogIndex last_index);
  void raise_commit_index(LogIndex index);
  std::optional<CommittedEntry> take_committed_entry();
  /// Drops the entries up to `index` from memory, as far as they are applied and durable. Freeing takes time,
  /// so one call shrinks the log by only about 1 MiB.
  void compact(LogIndex index);
  void handle_durable_operation(StorageOperationId operation);

  /// Makes the storage's unfinished checkpoint, of `bytes` bytes, the one at `position`.
  void commit_checkpoint(const LogPosition& position, std::uint64_t bytes, bool keeps_log);
  /// Continues after a snapshot at `position` has replaced the state.
  void install_snapshot(const LogPosition& position, std::uint64_t bytes, bool keeps_log);

 private:
  struct Slot {
    LogEntry entry;
    std::uint64_t end_offset = 0;
    StorageOperationId operation = 0;
  };

  const Slot& get_slot(LogIndex index) const { return slots_[index - get_base().index - 1]; }
  void push_slot(LogEntry entry, StorageOperationId operation);

  LogStorage* storage_;
  LogSummary summary_;
  std::deque<Slot> slots_;
  std::uint64_t base_offset_ = 0;
  /// The end of the log at the last compaction.
  std::uint64_t compaction_end_offset_ = 0;
  LogIndex commit_index_;
  LogIndex applied_index_;
  /// Zero after an installed snapshot, until base_operation_ is durable.
  LogIndex durable_index_ = 0;
  StorageOperationId base_operation_ = 0;
  StorageOperationId last_operation_ = 0;
  LogIndex checkpoint_index_;
  std::uint64_t checkpoint_offset_ = 0;
  std::uint64_t checkpoint_bytes_;
};

}  // namespace crpc::replication::detail::agreement
