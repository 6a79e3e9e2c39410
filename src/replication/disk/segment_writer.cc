#include "replication/disk/segment_writer.h"

#include <algorithm>
#include <cstring>
#include "util/tunable.h"

namespace crpc::replication::detail {
namespace {

constexpr const char* kSpareNamePrefix = "spare-";
/// Enough for the log between two checkpoints of a small state.
constexpr std::size_t kMaxSpareSegments = 8;

std::unique_ptr<File> open_segment(FileSystem& files, const std::string& name, OpenMode mode) {
  std::unique_ptr<File> file = files.open_file(name, mode);
  if (!file) throw_damage_error(files.get_path(name), "it is missing");
  return file;
}

}  // namespace

SegmentWriter::SegmentWriter(FileSystem& files, SegmentSet segments, std::uint64_t segment_bytes)
    : files_(files), segments_(std::move(segments)), segment_bytes_(segment_bytes) {
  segments_.state.clears_log = 0;
  if (segments_.max_indexes.empty()) {
    segments_.state.first_segment_number = 1;
    start_segment();
  } else {
    repair_tail();
  }
}

void SegmentWriter::add_epoch(const ShardIdentity& shard, Epoch epoch) {
  StoredState& state = segments_.state;
  state.cluster_id = shard.cluster_id;
  state.shard_index = shard.shard_index;
  state.epoch = epoch;
  add_record(RecordType::kState, get_layout_bytes(state), {});
}

void SegmentWriter::add_entry(LogIndex index, const LogEntry& entry) {
  segments_.max_indexes.back() = std::max(segments_.max_indexes.back(), index);
  const EntryPrefix prefix{index, entry.epoch};
  add_record(RecordType::kEntry, get_layout_bytes(prefix), entry.payload.bytes);
}

void SegmentWriter::add_checkpoint(const CheckpointCommit& commit) {
  StoredState& state = segments_.state;
  if (state.checkpoint_number != 0) {
    obsolete_names_.push_back(format_file_name(FileKind::kCheckpoint, state.checkpoint_number));
  }
  std::deque<LogIndex>& max_indexes = segments_.max_indexes;
  if (!commit.keeps_log) std::ranges::fill(max_indexes, 0);
  while (max_indexes.size() > 1 && max_indexes.front() <= commit.position.index) {
    obsolete_names_.push_back(format_file_name(FileKind::kSegment, state.first_segment_number));
    state.first_segment_number = state.first_segment_number + 1;
    max_indexes.pop_front();
  }
  state.checkpoint_number = commit.file_number;
  state.checkpoint_epoch = commit.position.epoch;
  state.checkpoint_index = commit.position.index;
  state.checkpoint_bytes = commit.snapshot_bytes;
  StoredState record = state;
  record.clears_log = commit.keeps_log ? 0 : 1;
  add_record(RecordType::kState, get_layout_bytes(record), {});
}

std::vector<std::string> SegmentWriter::prepare_next_group() {
  const FileIdentity identity = get_identity();
  const std::uint64_t size = segments_.valid_bytes;
  if (!TUNE(no_hint, 0)) write_sync_mark(*file_, make_sync_mark(identity, size, false));
  keep_spare_segments();
  if (size >= segment_bytes_) {
    const std::unique_ptr<File> full_file = std::move(file_);
    start_segment();
    write_sync_mark(*full_file, make_sync_mark(identity, size, true));
  }
  return std::exchange(obsolete_names_, {});
}

void SegmentWriter::keep_spare_segments() {
  const std::size_t spare_count = spare_names_.size();
  std::erase_if(obsolete_names_, [this](const std::string& name) {
    if (spare_names_.size() == kMaxSpareSegments || !parse_file_name(FileKind::kSegment, name)) return false;
    files_.rename_file(name, spare_names_.emplace_back(kSpareNamePrefix + name));
    return true;
  });
  // A recovery must not find a new header under the old name.
  if (spare_names_.size() > spare_count) files_.sync_directory();
}

bool SegmentWriter::is_obsolete(const std::string& name) const {
  if (const auto number = parse_file_name(FileKind::kSegment, name)) {
    return *number < segments_.state.first_segment_number;
  }
  if (const auto number = parse_file_name(FileKind::kCheckpoint, name)) {
    return *number != segments_.state.checkpoint_number;
  }
  return name.starts_with(kSpareNamePrefix) &&
         parse_file_name(FileKind::kSegment, name.substr(std::strlen(kSpareNamePrefix)));
}

void SegmentWriter::add_record(RecordType type, ByteView prefix, ByteView payload) {
  PendingRecord& record = pending_records_.emplace_back();
  record.header = make_record_header(get_identity(), segments_.valid_bytes, type, prefix, payload);
  std::ranges::copy(prefix, record.prefix.begin());
  pending_parts_.push_back(get_layout_bytes(record).first(sizeof(FileRecordHeader) + prefix.size()));
  pending_parts_.push_back(payload);
  segments_.valid_bytes += sizeof(FileRecordHeader) + prefix.size() + payload.size();
}

void SegmentWriter::write_group(const std::function<void()>& overlapped) {
  file_->write_bytes(segments_.synced_bytes, pending_parts_);
  if (overlapped) { file_->start_sync(); overlapped(); }
  file_->sync_data();
  segments_.synced_bytes = segments_.valid_bytes;
  pending_parts_.clear();
  pending_records_.clear();
}

void SegmentWriter::write_sync_mark(File& file, const SyncMark& mark) {
  file.write_bytes(sizeof(FileHeader), std::array{get_layout_bytes(mark)});
}

void SegmentWriter::repair_tail() {
  const std::string name = format_file_name(FileKind::kSegment, segments_.get_last_number());
  file_ = open_segment(files_, name, OpenMode::kUpdate);
  file_->truncate(segments_.valid_bytes);
  // After a failed sync, Linux keeps the unwritten pages in its cache as clean ones. So a sync alone would
  // not make the tail durable.
  std::vector<std::byte> tail(segments_.valid_bytes - segments_.synced_bytes);
  file_->read_bytes(segments_.synced_bytes, tail);
  pending_parts_.emplace_back(tail);
  write_group();
  files_.sync_directory();
  write_sync_mark(*file_, make_sync_mark(get_identity(), segments_.valid_bytes, false));
}

void SegmentWriter::start_segment() {
  segments_.max_indexes.push_back(0);
  segments_.state.previous_segment_bytes = segments_.valid_bytes;
  segments_.synced_bytes = 0;
  segments_.valid_bytes = kFirstSegmentRecordOffset;
  add_record(RecordType::kState, get_layout_bytes(segments_.state), {});
  const FileHeader header = make_file_header(FileKind::kSegment, get_identity());
  const SyncMark mark = make_sync_mark(get_identity(), segments_.valid_bytes, false);
  pending_parts_.insert(pending_parts_.begin(), {get_layout_bytes(header), get_layout_bytes(mark)});
  const std::string name = format_file_name(FileKind::kSegment, segments_.get_last_number());
  const bool has_spare = !spare_names_.empty();
  const std::string spare_name = has_spare ? spare_names_.back() : kSpareNamePrefix + name;
  if (has_spare) spare_names_.pop_back();
  file_ = open_segment(files_, spare_name, has_spare ? OpenMode::kUpdate : OpenMode::kCreateEmpty);
  write_group();
  files_.rename_file(spare_name, name);
  files_.sync_directory();
  file_ = open_segment(files_, name, OpenMode::kUpdate);  // So that errors state this name.
}

}  // namespace crpc::replication::detail
