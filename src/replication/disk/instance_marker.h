#pragma once

#include <memory>

#include "replication/disk/file_system.h"

namespace crpc::replication::detail {

/// The two empty files whose InstanceId tells a data directory from its copies. Errors are as for File.
///
/// Replacing a file moves the id to a new inode, so that an earlier copy gets another id even if it is
/// written over these files in place. One file is replaced for each group, without a sync, so a power loss
/// may remove it from a file system without a journal. The other is replaced durably at each start.
class InstanceMarker {
 public:
  /// Creates the files if they are missing. `files` outlives this object.
  explicit InstanceMarker(FileSystem& files) : files_(files), id_(read_id()) {
    // At most one of the two is not durable at a time.
    replace_file(kGroupName, InodeHash::kGeneration)->sync_data();
    files_.sync_directory();
    replace_file(kStartName, InodeHash::kBirthTime)->sync_data();
    files_.sync_directory();
  }

  /// Version 0.2.0 created the other file before the log.
  static bool has_group_file(FileSystem& files) {
    return files.open_file(kGroupName, OpenMode::kRead) != nullptr;
  }

  InstanceId get_id() const { return id_; }

  /// Precedes each write of the log.
  void renew_file() { replace_file(kGroupName, InodeHash::kGeneration); }

 private:
  static constexpr const char* kStartName = "marker";
  static constexpr const char* kGroupName = "marker.group";
  static constexpr const char* kTemporaryName = "marker.new";

  /// Returns the id of the files that exist, or a new one if there are none or they disagree.
  InstanceId read_id() {
    const std::unique_ptr<File> start_file = files_.open_file(kStartName, OpenMode::kRead);
    const std::unique_ptr<File> group_file = files_.open_file(kGroupName, OpenMode::kRead);
    if (start_file && (!group_file || group_file->get_instance_id() == start_file->get_instance_id()))
      return start_file->get_instance_id();
    if (group_file && !start_file) return group_file->get_instance_id();
    // A restored temporary file may still have the id of the original.
    if (files_.open_file(kTemporaryName, OpenMode::kRead)) files_.remove_file(kTemporaryName);
    return files_.open_file(kTemporaryName, OpenMode::kCreateEmpty)->get_instance_id();
  }

  std::unique_ptr<File> replace_file(const char* name, InodeHash hash) {
    std::unique_ptr<File> file = files_.open_file(kTemporaryName, OpenMode::kCreateEmpty);
    file->set_instance_id(id_, hash);
    files_.rename_file(kTemporaryName, name);
    return file;
  }

  FileSystem& files_;
  const InstanceId id_;
};

}  // namespace crpc::replication::detail
