#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "replication/consensus/log_storage.h"
#include "replication/disk/file_system.h"

namespace crpc::replication::detail {

/// The log has a lane of its own, so that it never waits for a checkpoint or the removal of a large file.
enum class DiskLane : std::uint8_t { kLog, kBackground };

/// Runs blocking tasks, in order within each lane.
class DiskExecutor {
 public:
  virtual ~DiskExecutor() = default;
  /// Callable from any task. `task` does not throw.
  virtual void post_task(DiskLane lane, std::function<void()> task) = 0;
  /// No task runs after this has returned.
  virtual void stop_tasks() = 0;
};

inline constexpr std::uint64_t kDefaultSegmentBytes = std::uint64_t{64} << 20;

/// Creates or recovers the data directory `path`, and locks it. Blocks. `wake` runs on the storage's threads
/// until it is destroyed. Throws Error if the directory is in use, damaged or of a later format.
std::unique_ptr<LogStorage> open_log_storage(const std::string& path, std::function<void()> wake);

/// The same on any file system. An empty directory gets `new_directory_id`. A segment of the log ends with
/// the group that reaches `segment_bytes`.
std::unique_ptr<LogStorage> open_log_storage(std::shared_ptr<FileSystem> files,
                                             std::unique_ptr<DiskExecutor> executor,
                                             std::function<void()> wake, DirectoryId new_directory_id,
                                             std::uint64_t segment_bytes);

}  // namespace crpc::replication::detail
