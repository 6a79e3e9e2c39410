#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "replication/consensus/consensus_host.h"
#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail::agreement {

inline constexpr std::uint8_t kMessageVersion = 1;

/// Orders a shard's records. The epoch comes first, because a recovery may continue a restored store.
struct RecordVersion {
  Epoch epoch = 0;
  std::uint64_t revision = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares an ordering with 0.
  friend auto operator<=>(const RecordVersion&, const RecordVersion&) = default;
};

/// Starts every request and response.
struct MessageHeader {
  ShardIdentity shard;
  /// The newest that the sender has heard of.
  RecordVersion version;
  /// The only process whose seal the sender accepts in that epoch. Zero after a restart.
  MemberId primary_id = 0;
  Member sender;
};

/// The positions of a log's entries, in a few bytes.
struct LogSummary {
  /// The position before the first retained entry.
  LogPosition base;
  /// The last retained entry of each epoch.
  std::vector<LogPosition> epoch_ends;

  LogPosition get_last_position() const { return epoch_ends.empty() ? base : epoch_ends.back(); }
};

struct EntryBatch {
  LogPosition previous;
  std::vector<LogEntry> entries;
};

/// The primary's instruction to copy a snapshot. A greater id replaces it; a source_id of zero copies
/// nothing.
struct CopyOrder {
  std::uint64_t id = 0;
  MemberId source_id = 0;
  Member recipient;
  /// The recipient keeps its state, and only stores the snapshot in its data directory.
  bool is_checkpoint = false;
  /// The snapshot includes this entry. The primary retains the entries after it.
  LogIndex min_index = 0;
};

enum class StateCondition : std::uint8_t {
  kPresent,
  kLoading,  ///< From the process's own checkpoint.
  kMissing,  ///< Only a snapshot restores it.
};

enum class LeaveState : std::uint8_t { kStaying, kRequested, kPermitted };

/// What every message of a primary tells a backup.
struct PrimaryProgress {
  /// A barrier is confirmed when a majority has received its round.
  std::uint64_t round = 0;
  LogIndex commit_index = 0;
  /// Backups count the time without a majority as silence, so a primary that cannot receive is replaced.
  std::uint32_t quorum_age_us = 0;
};

struct AppendRequest {
  PrimaryProgress progress;
  EntryBatch batch;
};

struct HeartbeatRequest {
  PrimaryProgress progress;
  /// Backups retain the entries after this one, which another backup may need after a takeover.
  LogIndex base_index = 0;
  CopyOrder copy_order;
  /// The process that should take over, and one that may stop. Zero for none.
  MemberId successor_id = 0;
  MemberId leaver_id = 0;
  /// The primary wants to hand over because its entries take too long to reach a majority.
  bool is_slow = false;
};

/// Answers both. It is cumulative, so the one with the greatest sequence replaces all others of its sender.
struct BackupReport {
  std::uint64_t sequence = 0;
  std::uint64_t round = 0;
  /// Whether the log is known to equal that of this epoch's primary, up to received_index.
  bool is_matched = false;
  LogIndex received_index = 0;
  /// The durable part of that.
  LogIndex match_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  std::uint64_t unapplied_bytes = 0;
  StateCondition state = StateCondition::kPresent;
  LeaveState leave_state = LeaveState::kStaying;
  bool needs_checkpoint = false;
  /// The last CopyOrder that made it a recipient.
  std::uint64_t copy_id = 0;
  std::uint64_t copied_bytes = 0;
  bool is_copy_finished = false;
  /// Only if not is_matched.
  LogSummary log;
};

/// The pre-vote, which binds nobody.
struct VoteRequest {
  std::uint64_t send_time_ns = 0;
};

struct VoteResponse {
  std::uint64_t send_time_ns = 0;
  bool agrees = false;
  /// It could serve at once after a takeover of its own.
  bool is_standby = false;
  LogSummary log;
};

/// The header's epoch seals. The request is repeated as the candidate's heartbeat.
struct SealRequest {
  std::uint32_t quorum_age_us = 0;
};

struct SealResponse {
  bool is_epoch_durable = false;
  LogSummary log;
};

struct FetchRequest {
  LogIndex previous_index = 0;
};

struct FetchResponse {
  EntryBatch batch;
};

struct ChunkRequest {
  CopyOrder order;
  LogPosition position;
  std::uint64_t chunk_index = 0;
  /// Empty if the source only asks for a ChunkResponse.
  std::optional<SnapshotChunk> chunk;
};

struct ChunkResponse {
  std::uint64_t copy_id = 0;
  /// Both count from the first chunk, without gaps.
  std::uint64_t received_count = 0;
  std::uint64_t consumed_count = 0;
};

/// Answers a request of an earlier epoch or of another shard, which the header tells, and a CopyReport.
struct Rejection {};

enum class CopyCondition : std::uint8_t {
  kWaiting,  ///< The source waits for write_snapshot, or the recipient for read_snapshot.
  kSending,  ///< A working connection is still delivering the source's chunks.
  kBusy,     ///< A cancelled snapshot still uses the state of the source or the recipient.
  kFailed,   ///< The source will send no further chunk.
};

/// Tells the primary, at each tick, why a copy makes no progress. A primary of release 0.2.0 ignores it as
/// malformed, and waits for the copy's timeout.
struct CopyReport {
  std::uint64_t copy_id = 0;
  CopyCondition condition = CopyCondition::kWaiting;
  /// The snapshot's bytes that the source has sent. Zero from a recipient.
  std::uint64_t sent_bytes = 0;
};

/// The index of an alternative is its type on the wire.
using MessageBody = std::variant<AppendRequest, HeartbeatRequest, VoteRequest, SealRequest, FetchRequest,
                                 ChunkRequest, BackupReport, VoteResponse, SealResponse, FetchResponse,
                                 ChunkResponse, Rejection, CopyReport>;

struct Message {
  MessageHeader header;
  MessageBody body;
};

Buffer encode_message(const Message& message);
/// For an AppendRequest whose only entry is already in `buffer`, after kEntryHeaderBytes, or a ChunkRequest
/// whose chunk is, after kChunkHeaderBytes.
void encode_in_place(const Message& message, const Buffer& buffer);
/// Returns nothing if `buffer` is malformed. Entries and chunks refer to `buffer`.
std::optional<Message> decode_message(const Buffer& buffer);

}  // namespace crpc::replication::detail::agreement
