#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "crypto/crc32c.h"
#include "replication/consensus/log_entry.h"
#include "replication/disk/file_system.h"
#include "wire/integer.h"

/// The files of a data directory; docs/storage.md describes them. Each is a FileHeader and then records.
namespace crpc::replication::detail {

using crpc::detail::Checksum;
using crpc::detail::get_layout_bytes;
using crpc::detail::read_layout;
using crpc::detail::WireInteger;

enum class FileKind : std::uint8_t { kSegment, kCheckpoint };

/// Every checksum covers this, so that a part of another file is not valid.
struct FileIdentity {
  WireInteger<8> directory_id;
  WireInteger<8> file_number;
};

/// Every format version starts with these fields.
struct FileHeader {
  std::array<char, 8> magic;
  WireInteger<4> version;
  FileIdentity identity;
  Checksum checksum;
};

/// Follows the header of a segment, and is overwritten after each sync. A bad record below `synced_bytes` is
/// damage, and a later one is a torn write.
struct SyncMark {
  WireInteger<8> synced_bytes;
  /// 1 once the next segment is durable.
  WireInteger<1> has_successor;
  Checksum checksum;
};

enum class RecordType : std::uint8_t { kState = 1, kEntry = 2, kSnapshotChunk = 3 };

struct FileRecordHeader {
  /// Covers the file's identity, the record's offset, and the rest of the record.
  Checksum checksum;
  WireInteger<1> type;
  WireInteger<4> body_bytes;
};

/// Starts the body of a kEntry, which also drops the entries from `index` on.
struct EntryPrefix {
  WireInteger<8> index;
  WireInteger<8> epoch;
};

/// The body of a kState: everything but the entries. It is the first record of each segment, and follows
/// every change. It drops the entries up to `checkpoint_index`.
struct StoredState {
  WireInteger<8> cluster_id;
  WireInteger<4> shard_index;
  WireInteger<8> epoch;
  /// Zero if there is no checkpoint.
  WireInteger<8> checkpoint_number;
  WireInteger<8> checkpoint_epoch;
  WireInteger<8> checkpoint_index;
  WireInteger<8> checkpoint_bytes;
  /// Earlier segments are obsolete.
  WireInteger<8> first_segment_number;
  /// The size of the preceding segment, or zero.
  WireInteger<8> previous_segment_bytes;
  /// 1 if this record drops all entries.
  WireInteger<1> clears_log;
};

inline constexpr std::uint64_t kFirstSegmentRecordOffset = sizeof(FileHeader) + sizeof(SyncMark);

std::string format_file_name(FileKind kind, std::uint64_t file_number);
/// Returns the number in `name`, if that is the name of a file of this kind.
std::optional<std::uint64_t> parse_file_name(FileKind kind, std::string_view name);

FileHeader make_file_header(FileKind kind, const FileIdentity& identity);
/// Returns the identity in the header of `file`. Throws Error unless that is valid, of this format version
/// and of `file_number`.
FileIdentity read_file_header(File& file, FileKind kind, std::uint64_t file_number, const std::string& path);

SyncMark make_sync_mark(const FileIdentity& identity, std::uint64_t synced_bytes, bool has_successor);

/// The body is `prefix` and then `payload`.
FileRecordHeader make_record_header(const FileIdentity& identity, std::uint64_t offset, RecordType type,
                                    ByteView prefix, ByteView payload);
bool is_record_valid(const FileIdentity& identity, std::uint64_t offset, const FileRecordHeader& header,
                     ByteView body);

[[noreturn]] void throw_damage_error(const std::string& path, std::string_view cause);

}  // namespace crpc::replication::detail
