#pragma once

#include <memory>
#include <optional>

#include "replication/consensus/log_storage.h"
#include "replication/disk/disk_format.h"

namespace crpc::replication::detail {

/// The file with the position of LogStorage::save_commit_hint. It is overwritten in place and only sometimes
/// synced, because a slightly older or a torn one does no harm. Errors are as for File.
class CommitHintFile {
 public:
  /// `files` outlives this object.
  CommitHintFile(FileSystem& files, DirectoryId directory_id) : files_(files), directory_id_(directory_id) {}

  /// Returns the last entry that the hint covers, for a directory in `epoch` whose log ends at `last`.
  /// Durably stores that position, because the hint must not cover the entries that a later process receives.
  std::optional<LogPosition> recover_position(Epoch epoch, const LogPosition& last) {
    const std::optional<SavedCommit> hint = read_hint();
    if (!hint) return std::nullopt;
    if (hint->backup_epoch == 0) return hint->position;
    const bool covers_log = hint->backup_epoch == epoch && last.epoch == epoch;
    const LogPosition position = covers_log ? last : hint->position;
    write_hint({position});
    return position;
  }

  /// Durably discards the position.
  void remove_file() {
    if (!files_.open_file(kName, OpenMode::kRead)) return;
    files_.remove_file(kName);
    files_.sync_directory();
  }

  void write_hint(const SavedCommit& hint) {
    if (!file_) file_ = files_.open_file(kName, OpenMode::kUpdate);
    if (!file_) file_ = files_.open_file(kName, OpenMode::kCreateEmpty);
    const StoredHint stored = make_hint(hint);
    file_->write_bytes(0, std::array{get_layout_bytes(stored)});
    if (!written_hint_ || written_hint_->backup_epoch != hint.backup_epoch ||
        write_count_ % kWritesPerSync == 0)
      file_->sync_data();
    if (write_count_++ == 0) files_.sync_directory();
    written_hint_ = hint;
  }

  /// Makes no system call if `hint` was the last one written, so an idle replica stops without its disk.
  void write_final_hint(const SavedCommit& hint) {
    if (hint == written_hint_) return;
    write_hint(hint);
    file_->sync_data();
  }

 private:
  static constexpr const char* kName = "commit";
  static constexpr std::uint64_t kWritesPerSync = 10;

  struct StoredHint {
    WireInteger<8> epoch;
    WireInteger<8> index;
    WireInteger<8> backup_epoch;
    /// Also covers the directory's id.
    Checksum checksum;
  };

  std::optional<SavedCommit> read_hint() const {
    const std::unique_ptr<File> file = files_.open_file(kName, OpenMode::kRead);
    StoredHint stored{};
    if (!file || file->get_size() != sizeof(stored)) return std::nullopt;
    file->read_bytes(0, std::as_writable_bytes(std::span(&stored, 1)));
    const SavedCommit hint{{stored.epoch, stored.index}, stored.backup_epoch};
    return stored.checksum == make_hint(hint).checksum ? std::optional(hint) : std::nullopt;
  }

  StoredHint make_hint(const SavedCommit& hint) const {
    StoredHint stored{hint.position.epoch, hint.position.index, hint.backup_epoch};
    stored.checksum =
        crpc::detail::compute_crc32c({get_layout_bytes(directory_id_), get_layout_bytes(stored.epoch),
                                      get_layout_bytes(stored.index), get_layout_bytes(stored.backup_epoch)});
    return stored;
  }

  FileSystem& files_;
  const WireInteger<8> directory_id_;
  std::unique_ptr<File> file_;
  std::uint64_t write_count_ = 0;
  std::optional<SavedCommit> written_hint_;
};

}  // namespace crpc::replication::detail
