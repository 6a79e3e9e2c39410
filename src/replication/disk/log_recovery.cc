#include "replication/disk/log_recovery.h"

#include <fmt/format.h>

#include <algorithm>

namespace crpc::replication::detail {
namespace {

class SegmentReplayer {
 public:
  explicit SegmentReplayer(FileSystem& files) : files_(files) {}

  /// The segments `first_number` to `last_number` exist. The first ones may be obsolete.
  ReplayedLog replay_range(std::uint64_t first_number, std::uint64_t last_number) {
    for (std::uint64_t number = first_number; number <= last_number; ++number) replay_segment(number);
    if (has_successor_) throw_missing_segment(last_number + 1);
    const std::uint64_t required_number = segments_.state.first_segment_number;
    if (required_number < first_number) throw_missing_segment(first_number - 1);
    if (required_number > last_number ||
        (!entries_.empty() && first_index_ != segments_.state.checkpoint_index + 1)) {
      throw_damage_error(path_, "the log does not continue its checkpoint");
    }
    segments_.max_indexes.assign(max_indexes_.begin() + (required_number - first_number), max_indexes_.end());
    return {std::move(segments_), {std::move_iterator(entries_.begin()), std::move_iterator(entries_.end())}};
  }

 private:
  [[noreturn]] void throw_missing_segment(std::uint64_t number) const {
    throw_damage_error(files_.get_path(format_file_name(FileKind::kSegment, number)), "it is missing");
  }

  void replay_segment(std::uint64_t number) {
    const std::string name = format_file_name(FileKind::kSegment, number);
    const std::string previous_path = std::exchange(path_, files_.get_path(name));
    const std::unique_ptr<File> file = files_.open_file(name, OpenMode::kRead);
    if (!file) throw_missing_segment(number);
    const FileIdentity identity = read_file_header(*file, FileKind::kSegment, number, path_);
    const bool is_first = max_indexes_.empty();
    if (!is_first && identity.directory_id != segments_.directory_id) {
      throw_damage_error(path_, "it belongs to another directory than " + previous_path);
    }
    segments_.directory_id = identity.directory_id;
    max_indexes_.push_back(0);

    const Buffer contents(file->get_size());
    file->read_bytes(0, {contents.data(), contents.size()});
    read_sync_mark(identity, contents.get_view().subspan(sizeof(FileHeader)));
    const std::uint64_t previous_valid_bytes = segments_.valid_bytes;
    segments_.valid_bytes = replay_records(identity, contents);
    if (segments_.valid_bytes < segments_.synced_bytes) {
      throw_unreadable_offset(path_, segments_.valid_bytes, segments_.synced_bytes);
    }
    if (!is_first && previous_valid_bytes != segments_.state.previous_segment_bytes) {
      throw_unreadable_offset(previous_path, previous_valid_bytes, segments_.state.previous_segment_bytes);
    }
  }

  [[noreturn]] static void throw_unreadable_offset(const std::string& path, std::uint64_t valid_bytes,
                                                   std::uint64_t synced_bytes) {
    throw_damage_error(path, fmt::format("its valid records end at offset {}, but {} bytes were synced",
                                         valid_bytes, synced_bytes));
  }

  /// A torn mark says nothing. The first record was synced before the segment got its name.
  void read_sync_mark(const FileIdentity& identity, ByteView bytes) {
    const auto* mark = read_layout<SyncMark>(bytes);
    const bool is_valid =
        mark != nullptr &&
        mark->checksum == make_sync_mark(identity, mark->synced_bytes, mark->has_successor != 0).checksum;
    segments_.synced_bytes = is_valid
                                 ? std::uint64_t{mark->synced_bytes}
                                 : kFirstSegmentRecordOffset + sizeof(FileRecordHeader) + sizeof(StoredState);
    has_successor_ = is_valid && mark->has_successor != 0;
  }

  /// Returns the offset at which the valid records end.
  std::uint64_t replay_records(const FileIdentity& identity, const Buffer& contents) {
    std::uint64_t offset = kFirstSegmentRecordOffset;
    while (offset + sizeof(FileRecordHeader) <= contents.size()) {
      const ByteView rest = contents.get_view().subspan(offset);
      const FileRecordHeader& header = *read_layout<FileRecordHeader>(rest);
      if (header.body_bytes > rest.size() - sizeof(header)) break;
      const ByteView body = rest.subspan(sizeof(header), header.body_bytes);
      if (!is_record_valid(identity, offset, header, body)) break;
      const auto type = static_cast<RecordType>(std::uint16_t{header.type});
      if (type == RecordType::kState && body.size() == sizeof(StoredState)) {
        apply_state(*read_layout<StoredState>(body));
      } else if (type == RecordType::kEntry && body.size() >= sizeof(EntryPrefix)) {
        apply_entry(*read_layout<EntryPrefix>(body), {contents, body.subspan(sizeof(EntryPrefix))});
      } else {
        throw_damage_error(path_, fmt::format("the record at offset {} has an unknown type", offset));
      }
      offset += sizeof(header) + body.size();
    }
    return offset;
  }

  void apply_state(const StoredState& state) {
    segments_.state = state;
    if (state.clears_log != 0) {
      entries_.clear();
      std::ranges::fill(max_indexes_, 0);
    }
    for (; !entries_.empty() && first_index_ <= state.checkpoint_index; ++first_index_) entries_.pop_front();
  }

  void apply_entry(const EntryPrefix& prefix, SharedBytes payload) {
    const LogIndex index = prefix.index;
    // The entries before it were in a removed segment, or are in the checkpoint.
    if (entries_.empty() || index < first_index_) first_index_ = index;
    if (index - first_index_ > entries_.size()) {
      throw_damage_error(path_, fmt::format("the entries before index {} are missing", index));
    }
    entries_.resize(index - first_index_);
    entries_.push_back({prefix.epoch, std::move(payload)});
    max_indexes_.back() = std::max(max_indexes_.back(), index);
  }

  FileSystem& files_;
  std::string path_;
  SegmentSet segments_;
  std::vector<LogIndex> max_indexes_;
  bool has_successor_ = false;
  LogIndex first_index_ = 0;
  std::deque<LogEntry> entries_;
};

}  // namespace

ReplayedLog replay_segments(FileSystem& files) {
  // Removals reach the disk in any order, so obsolete segments may precede a gap.
  std::uint64_t first_number = 0;
  std::uint64_t last_number = 0;
  bool has_checkpoint = false;
  for (const std::string& name : files.list_files()) {
    has_checkpoint = has_checkpoint || parse_file_name(FileKind::kCheckpoint, name);
    const std::optional<std::uint64_t> number = parse_file_name(FileKind::kSegment, name);
    if (!number) continue;
    if (first_number == 0 || *number != last_number + 1) first_number = *number;
    last_number = *number;
  }
  if (last_number != 0) return SegmentReplayer(files).replay_range(first_number, last_number);
  if (has_checkpoint) throw_damage_error(files.get_path(""), "it has a checkpoint but no log");
  return {};
}

}  // namespace crpc::replication::detail
