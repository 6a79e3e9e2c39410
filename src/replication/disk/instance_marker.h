#pragma once

#include <memory>
#include <utility>

#include "replication/disk/file_system.h"

namespace crpc::replication::detail {

/// The two files whose InstanceId tells a data directory from its copies. Errors are as for File.
///
/// Replacing a file moves the id to a new inode, so that an earlier copy gets another id even if it is
/// written over these files in place. One file is replaced for each group, without a sync, so a power loss
/// may remove it from a file system without a journal, or give its name to an unrelated inode. Its size
/// therefore states which id it confirms. The other file is replaced durably at each start.
class InstanceMarker {
 public:
  /// Creates the files if they are missing. `files` outlives this object.
  explicit InstanceMarker(FileSystem& files) : files_(files), id_(read_id()) {
    // In the other order, a crash would leave a copy with its original's id and no file that contradicts it.
    replace_durably(kStartName, *create_next_file(1, InodeHash::kBirthTime));
    prepare_renewal();
    replace_durably(kGroupName, *next_file_);
    prepare_renewal();
  }

  /// Version 0.2.0 created the other file before the log.
  static bool has_group_file(FileSystem& files) {
    return files.open_file(kGroupName, OpenMode::kRead) != nullptr;
  }

  /// Whether version 0.2.0 has written the log last. Only its marker is empty.
  static bool is_of_previous_release(FileSystem& files) {
    const std::unique_ptr<File> file = files.open_file(kStartName, OpenMode::kRead);
    return file && file->get_size() == 0;
  }

  InstanceId get_id() const { return id_; }

  /// Precedes each write of the log. prepare_renewal must run between two calls.
  void renew_file() { files_.rename_file(kTemporaryName, kGroupName); }
  /// The part of a renewal for which no commit waits: frees the replaced inode, and creates the next one.
  void prepare_renewal() {
    group_file_ =
        std::exchange(next_file_, create_next_file(get_group_file_bytes(id_), InodeHash::kGeneration));
  }

 private:
  static constexpr const char* kStartName = "marker";
  static constexpr const char* kGroupName = "marker.group";
  static constexpr const char* kTemporaryName = "marker.new";

  /// The file is sparse. Unlike the id, its size survives a copy.
  static std::uint64_t get_group_file_bytes(InstanceId id) { return 1 + id % 4096; }

  /// Returns the id of the files that exist, or a new one if there are none or they disagree.
  InstanceId read_id() {
    // This name may have the id of a copy's original, or an unrelated inode.
    if (files_.open_file(kTemporaryName, OpenMode::kRead)) files_.remove_file(kTemporaryName);
    const std::unique_ptr<File> start_file = files_.open_file(kStartName, OpenMode::kRead);
    const std::unique_ptr<File> group_file = files_.open_file(kGroupName, OpenMode::kRead);
    if (start_file) {
      const InstanceId id = start_file->get_instance_id();
      if (!group_file || group_file->get_size() != get_group_file_bytes(id) ||
          group_file->get_instance_id() == id)
        return id;
    } else if (group_file) {
      return group_file->get_instance_id();
    }
    return files_.open_file(kTemporaryName, OpenMode::kCreateEmpty)->get_instance_id();
  }

  std::unique_ptr<File> create_next_file(std::uint64_t size, InodeHash hash) {
    std::unique_ptr<File> file = files_.open_file(kTemporaryName, OpenMode::kCreateEmpty);
    file->truncate(size);
    file->set_instance_id(id_, hash);
    return file;
  }

  void replace_durably(const char* name, File& file) {
    file.sync_data();
    files_.rename_file(kTemporaryName, name);
    files_.sync_directory();
  }

  FileSystem& files_;
  const InstanceId id_;
  /// It stays open, so that the rename over it does not free its inode.
  std::unique_ptr<File> group_file_;
  std::unique_ptr<File> next_file_;
};

}  // namespace crpc::replication::detail
