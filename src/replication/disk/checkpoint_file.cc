#include "replication/disk/checkpoint_file.h"

#include <fmt/format.h>

#include <algorithm>

namespace crpc::replication::detail {
namespace {

constexpr std::size_t kMaxStoredChunkBytes = std::size_t{1} << 20;
/// A sync of the log can wait for this much of a checkpoint, and so does the checkpoint's commit.
constexpr std::uint64_t kCheckpointSyncBytes = std::uint64_t{2} << 20;

}  // namespace

CheckpointWriter::CheckpointWriter(FileSystem& files, const FileIdentity& identity)
    : files_(files),
      identity_(identity),
      file_(files.open_file(format_file_name(FileKind::kCheckpoint, identity.file_number),
                            OpenMode::kCreateEmpty)) {
  const FileHeader header = make_file_header(FileKind::kCheckpoint, identity);
  file_->write_bytes(0, std::array{get_layout_bytes(header)});
}

void CheckpointWriter::write_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView chunk = bytes.first(std::min(bytes.size(), kMaxStoredChunkBytes));
    bytes = bytes.subspan(chunk.size());
    const FileRecordHeader header =
        make_record_header(identity_, size_, RecordType::kSnapshotChunk, {}, chunk);
    file_->write_bytes(size_, std::array{get_layout_bytes(header), chunk});
    size_ += sizeof(header) + chunk.size();
    if (size_ - synced_size_ >= kCheckpointSyncBytes) {
      file_->sync_data();
      synced_size_ = size_;
    }
  }
}

void CheckpointWriter::finish_file() {
  file_->sync_data();
  files_.sync_directory();
}

void CheckpointWriter::remove_file() {
  files_.remove_file(format_file_name(FileKind::kCheckpoint, identity_.file_number));
}

CheckpointReader::CheckpointReader(FileSystem& files, const FileIdentity& identity,
                                   std::uint64_t snapshot_bytes)
    : identity_(identity), remaining_bytes_(snapshot_bytes) {
  const std::string name = format_file_name(FileKind::kCheckpoint, identity.file_number);
  path_ = files.get_path(name);
  file_ = files.open_file(name, OpenMode::kRead);
  if (!file_) throw_damage_error(path_, "it is missing");
  if (read_file_header(*file_, FileKind::kCheckpoint, identity.file_number, path_).directory_id !=
      identity.directory_id) {
    throw_damage_error(path_, "it belongs to another directory than the log");
  }
  file_size_ = file_->get_size();
}

Buffer CheckpointReader::read_chunk() {
  FileRecordHeader header{};
  const std::uint64_t body_offset = offset_ + sizeof(header);
  if (body_offset <= file_size_) file_->read_bytes(offset_, std::as_writable_bytes(std::span(&header, 1)));
  const std::uint64_t size = header.body_bytes;
  if (size == 0 || size > std::min<std::uint64_t>(remaining_bytes_, kMaxStoredChunkBytes) ||
      body_offset + size > file_size_) {
    throw_damage_error(path_, fmt::format("the record at offset {} is incomplete", offset_));
  }
  Buffer chunk(size);
  file_->read_bytes(body_offset, {chunk.data(), size});
  if (!is_record_valid(identity_, offset_, header, chunk.get_view())) {
    throw_damage_error(path_, fmt::format("the checksum of the record at offset {} does not match", offset_));
  }
  offset_ = body_offset + size;
  remaining_bytes_ -= size;
  return chunk;
}

}  // namespace crpc::replication::detail
