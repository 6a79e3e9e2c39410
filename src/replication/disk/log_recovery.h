#pragma once

#include <cstdint>
#include <deque>

#include "replication/consensus/log_storage.h"
#include "replication/disk/disk_format.h"

namespace crpc::replication::detail {

/// Where a SegmentWriter continues.
struct SegmentSet {
  DirectoryId directory_id = 0;
  StoredState state{};
  /// For each segment from state.first_segment_number on: the highest index of an entry in it. Empty in a new
  /// directory.
  std::deque<LogIndex> max_indexes;
  /// The valid bytes of the last segment, and how many of them are known to be durable.
  std::uint64_t valid_bytes = 0;
  std::uint64_t synced_bytes = 0;

  std::uint64_t get_last_number() const { return state.first_segment_number + max_indexes.size() - 1; }
};

struct ReplayedLog {
  SegmentSet segments;
  std::vector<LogEntry> entries;
};

/// Reads all segments, and changes nothing. Throws Error if any durable part is damaged or missing.
ReplayedLog replay_segments(FileSystem& files);

}  // namespace crpc::replication::detail
