#include "replication/disk/disk_format.h"

#include <fmt/format.h>

#include <charconv>

namespace crpc::replication::detail {
namespace {

using crpc::detail::compute_crc32c;

constexpr std::uint32_t kDiskFormatVersion = 1;

std::string_view get_name_prefix(FileKind kind) {
  return kind == FileKind::kSegment ? "log-" : "checkpoint-";
}

std::array<char, 8> get_file_magic(FileKind kind) {
  return kind == FileKind::kSegment ? std::array{'c', 'r', 'p', 'c', '-', 'l', 'o', 'g'}
                                    : std::array{'c', 'r', 'p', 'c', 'c', 'k', 'p', 't'};
}

/// For a layout that ends with its checksum.
template <class Layout>
ByteView get_checked_bytes(const Layout& layout) {
  return get_layout_bytes(layout).first(sizeof(Layout) - sizeof(Checksum));
}

}  // namespace

std::string format_file_name(FileKind kind, std::uint64_t file_number) {
  return fmt::format("{}{:012}", get_name_prefix(kind), file_number);
}

std::optional<std::uint64_t> parse_file_name(FileKind kind, std::string_view name) {
  const std::string_view prefix = get_name_prefix(kind);
  if (!name.starts_with(prefix)) return std::nullopt;
  std::uint64_t file_number = 0;
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), file_number);
  if (file_number == 0 || name != format_file_name(kind, file_number)) return std::nullopt;
  return file_number;
}

FileHeader make_file_header(FileKind kind, const FileIdentity& identity) {
  FileHeader header{get_file_magic(kind), kDiskFormatVersion, identity};
  header.checksum = compute_crc32c({get_checked_bytes(header)});
  return header;
}

FileIdentity read_file_header(File& file, FileKind kind, std::uint64_t file_number, const std::string& path) {
  FileHeader header{};
  if (file.get_size() < sizeof(header)) throw_damage_error(path, "its header is incomplete");
  file.read_bytes(0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.magic != get_file_magic(kind) ||
      header.checksum != compute_crc32c({get_checked_bytes(header)})) {
    throw_damage_error(path, "its header is invalid");
  }
  if (header.version != kDiskFormatVersion) {
    throw Error(fmt::format("{} has format version {}, but this program reads version {}", path,
                            std::uint32_t{header.version}, kDiskFormatVersion));
  }
  if (header.identity.file_number != file_number) throw_damage_error(path, "it was renamed");
  return header.identity;
}

SyncMark make_sync_mark(const FileIdentity& identity, std::uint64_t synced_bytes, bool has_successor) {
  SyncMark mark{synced_bytes, has_successor ? 1U : 0U};
  mark.checksum = compute_crc32c({get_layout_bytes(identity), get_checked_bytes(mark)});
  return mark;
}

FileRecordHeader make_record_header(const FileIdentity& identity, std::uint64_t offset, RecordType type,
                                    ByteView prefix, ByteView payload) {
  FileRecordHeader header{{}, static_cast<std::uint8_t>(type), prefix.size() + payload.size()};
  const WireInteger<8> stored_offset = offset;
  header.checksum = compute_crc32c({get_layout_bytes(identity), get_layout_bytes(stored_offset),
                                    get_layout_bytes(header).subspan(sizeof(Checksum)), prefix, payload});
  return header;
}

bool is_record_valid(const FileIdentity& identity, std::uint64_t offset, const FileRecordHeader& header,
                     ByteView body) {
  const auto type = static_cast<RecordType>(std::uint16_t{header.type});
  return header.checksum == make_record_header(identity, offset, type, {}, body).checksum;
}

void throw_damage_error(const std::string& path, std::string_view cause) {
  throw Error(
      fmt::format("the data directory is damaged: {}: {}. Restart this replica with an empty data directory, "
                  "and it copies "
                  "the shard from the others",
                  path, cause));
}

}  // namespace crpc::replication::detail
