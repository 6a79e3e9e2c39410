#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "replication/consensus/log_receiver.h"

namespace crpc::replication::detail::agreement {

/// Streams the chunks of the current CopyOrder into the state and the data directory. The log changes only
/// when the snapshot is complete.
class SnapshotReceiver {
 public:
  SnapshotReceiver(ProcessState& process, LogReceiver& log_receiver)
      : process_(process), log_receiver_(log_receiver) {}

  /// Fills the fields about the copy.
  void write_report(BackupReport& report) const;
  /// Whether handle_chunk would start a transfer, which needs the state and the checkpoint for itself.
  bool would_start(const ChunkRequest& request) const;

  /// Precedes would_start. A log that contains the snapshot's position matches the primary's up to there,
  /// which makes the copy obsolete. So a process gives up its state only if it lacks a committed entry, and
  /// the holder of the best log can always take over.
  void match_log(const ChunkRequest& request);
  void start_epoch() { drop_transfer(); }
  ChunkResponse handle_chunk(ChunkRequest request);
  void handle_tick();
  /// `queued_checkpoint_bytes` is that of the last StorageProgress.
  void poll(std::uint64_t queued_checkpoint_bytes);

 private:
  enum class Phase { kReceiving, kReading, kFinished };

  struct Transfer {
    CopyOrder order;
    LogPosition position;
    Phase phase = Phase::kReceiving;
    /// Null for a checkpoint, and until an earlier snapshot has ended.
    std::unique_ptr<SnapshotSink> sink{};
    /// Received and not consumed, by index.
    std::map<std::uint64_t, SnapshotChunk> chunks{};
    std::uint64_t consumed_count = 0;
    std::uint64_t consumed_bytes = 0;
    /// As of the last poll, the sink takes no further chunk, or has not finished.
    bool is_sink_behind = false;
  };

  void start_transfer(const ChunkRequest& request);
  void consume_chunks(std::uint64_t& queued_checkpoint_bytes);
  void finish_transfer();
  void drop_transfer();

  ProcessState& process_;
  LogReceiver& log_receiver_;
  std::optional<Transfer> transfer_;
};

}  // namespace crpc::replication::detail::agreement
