#pragma once

#include <memory>
#include <optional>

#include "replication/disk/disk_format.h"

namespace crpc::replication::detail {

/// The file with the position of LogStorage::save_commit_hint. It is overwritten in place and only sometimes
/// synced, because a slightly older or a torn one does no harm. Errors are as for File.
class CommitHintFile {
 public:
  /// `files` outlives this object.
  CommitHintFile(FileSystem& files, DirectoryId directory_id) : files_(files), directory_id_(directory_id) {}

  std::optional<LogPosition> read_position() const {
    const std::unique_ptr<File> file = files_.open_file(kName, OpenMode::kRead);
    StoredHint hint{};
    if (!file || file->get_size() != sizeof(hint)) return std::nullopt;
    file->read_bytes(0, std::as_writable_bytes(std::span(&hint, 1)));
    const LogPosition position{hint.epoch, hint.index};
    return hint.checksum == make_hint(position).checksum ? std::optional(position) : std::nullopt;
  }

  /// Durably discards the position.
  void remove_file() {
    if (!files_.open_file(kName, OpenMode::kRead)) return;
    files_.remove_file(kName);
    files_.sync_directory();
  }

  void write_position(const LogPosition& position) {
    if (!file_) file_ = files_.open_file(kName, OpenMode::kUpdate);
    if (!file_) file_ = files_.open_file(kName, OpenMode::kCreateEmpty);
    const StoredHint hint = make_hint(position);
    file_->write_bytes(0, std::array{get_layout_bytes(hint)});
    if (write_count_ % kWritesPerSync == 0) file_->sync_data();
    if (write_count_++ == 0) files_.sync_directory();
    written_position_ = position;
  }

  /// Makes no system call if `position` was the last one written, so an idle replica stops without its disk.
  void write_final_position(const LogPosition& position) {
    if (position == written_position_) return;
    write_position(position);
    file_->sync_data();
  }

 private:
  static constexpr const char* kName = "commit";
  static constexpr std::uint64_t kWritesPerSync = 10;

  struct StoredHint {
    WireInteger<8> epoch;
    WireInteger<8> index;
    /// Also covers the directory's id.
    Checksum checksum;
  };

  StoredHint make_hint(const LogPosition& position) const {
    StoredHint hint{position.epoch, position.index};
    hint.checksum = crpc::detail::compute_crc32c(
        {get_layout_bytes(directory_id_), get_layout_bytes(hint.epoch), get_layout_bytes(hint.index)});
    return hint;
  }

  FileSystem& files_;
  const WireInteger<8> directory_id_;
  std::unique_ptr<File> file_;
  std::uint64_t write_count_ = 0;
  std::optional<LogPosition> written_position_;
};

}  // namespace crpc::replication::detail
