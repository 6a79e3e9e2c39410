#pragma once

#include <functional>
#include <deque>
#include <memory>
#include <vector>

#include "replication/disk/log_recovery.h"

namespace crpc::replication::detail {

/// A finished checkpoint file.
struct CheckpointCommit {
  std::uint64_t file_number = 0;
  std::uint64_t snapshot_bytes = 0;
  LogPosition position;
  bool keeps_log = false;
};

/// Appends groups of records to the log. It blocks, and is unusable after it has thrown Error.
class SegmentWriter {
 public:
  /// Removes a torn tail, and makes the rest of `segments` durable. Starts the log of a new directory.
  SegmentWriter(FileSystem& files, SegmentSet segments, std::uint64_t segment_bytes);

  // These add to the next group. `entry` must stay valid until that is written.
  void add_epoch(const ShardIdentity& shard, Epoch epoch);
  void add_entry(LogIndex index, const LogEntry& entry);
  void add_checkpoint(const CheckpointCommit& commit);

  /// Writes and syncs the group.
  void write_group(const std::function<void()>& overlapped = {});
  /// The work after write_group that its callers need not wait for. Returns the names of files to remove.
  std::vector<std::string> prepare_next_group();

  /// Returns whether `name` is a file of a data directory that this log no longer needs.
  bool is_obsolete(const std::string& name) const;

 private:
  struct PendingRecord {
    FileRecordHeader header;
    std::array<std::byte, sizeof(StoredState)> prefix;
  };

  FileIdentity get_identity() const { return {segments_.directory_id, segments_.get_last_number()}; }
  void add_record(RecordType type, ByteView prefix, ByteView payload);
  void write_sync_mark(File& file, const SyncMark& mark);
  void repair_tail();
  void keep_spare_segments();
  void start_segment();

  FileSystem& files_;
  /// `valid_bytes` includes the group.
  SegmentSet segments_;
  std::uint64_t segment_bytes_;
  std::unique_ptr<File> file_;
  std::deque<PendingRecord> pending_records_;
  std::vector<ByteView> pending_parts_;
  std::vector<std::string> obsolete_names_;
  /// Obsolete segments, which later ones overwrite. A sync then allocates no blocks. The old records are
  /// invalid there, because checksums cover the file's number.
  std::vector<std::string> spare_names_;
};

}  // namespace crpc::replication::detail
