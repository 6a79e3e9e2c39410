#pragma once

#include <memory>
#include <span>
#include <string>

#include "replication/disk/disk_format.h"

namespace crpc::replication::detail {

/// Writes a snapshot as a checkpoint file, which counts only once the log names it. It blocks and throws
/// Error.
class CheckpointWriter {
 public:
  CheckpointWriter(FileSystem& files, const FileIdentity& identity);

  void write_bytes(ByteView bytes);
  /// Makes the file and its name durable.
  void finish_file();
  void remove_file();

 private:
  FileSystem& files_;
  FileIdentity identity_;
  std::unique_ptr<File> file_;
  std::uint64_t size_ = sizeof(FileHeader);
  std::uint64_t synced_size_ = 0;
};

/// Reads the snapshot of a checkpoint file. It blocks and throws Error.
class CheckpointReader {
 public:
  CheckpointReader(FileSystem& files, const FileIdentity& identity, std::uint64_t snapshot_bytes);

  bool is_finished() const { return remaining_bytes_ == 0; }
  Buffer read_chunk();

 private:
  FileIdentity identity_;
  std::string path_;
  std::unique_ptr<File> file_;
  std::uint64_t file_size_ = 0;
  std::uint64_t offset_ = sizeof(FileHeader);
  std::uint64_t remaining_bytes_;
};

}  // namespace crpc::replication::detail
