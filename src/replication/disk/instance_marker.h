#pragma once

#include <chrono>
#include <optional>

#include "replication/disk/file_system.h"

namespace crpc::replication::detail {

/// The empty file whose InstanceId tells a data directory from its copies. Errors are as for File.
class InstanceMarker {
 public:
  /// Creates the file if it is missing. `files` outlives this object.
  InstanceMarker(FileSystem& files, Duration renewal_interval)
      : files_(files), renewal_interval_(renewal_interval) {
    std::unique_ptr<File> file = files_.open_file(kName, OpenMode::kRead);
    if (!file) file = files_.open_file(kName, OpenMode::kCreateEmpty);
    id_ = file->get_instance_id();
    files_.sync_directory();
  }

  InstanceId get_id() const { return id_; }

  /// Precedes each write of the log. It moves the id to a new inode, at most once per `renewal_interval`, so
  /// that an earlier copy gets another id even if it is written over these files in place.
  void renew_file() {
    const TimePoint now = std::chrono::steady_clock::now();
    if (renewal_time_ && now - *renewal_time_ < renewal_interval_) return;
    renewal_time_ = now;
    files_.open_file(kTemporaryName, OpenMode::kCreateEmpty)->set_instance_id(id_);
    files_.rename_file(kTemporaryName, kName);
  }

 private:
  static constexpr const char* kName = "marker";
  static constexpr const char* kTemporaryName = "marker.new";

  FileSystem& files_;
  const Duration renewal_interval_;
  InstanceId id_ = 0;
  std::optional<TimePoint> renewal_time_;
};

}  // namespace crpc::replication::detail
