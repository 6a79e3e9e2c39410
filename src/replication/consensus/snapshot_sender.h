#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// Streams this process's state to the recipient of the current CopyOrder, a window of chunks at a time.
class SnapshotSender {
 public:
  explicit SnapshotSender(ProcessState& process) : process_(process) {}

  /// No entry may be applied meanwhile.
  bool is_writing() const { return transfer_ && transfer_->source != nullptr; }
  /// The size of the current or last snapshot, so far.
  std::uint64_t get_snapshot_bytes() const { return snapshot_bytes_; }

  void start_epoch() { transfer_.reset(); }
  void handle_response(const Member& sender, const ChunkResponse& response);
  void handle_tick();
  void poll();

 private:
  struct Transfer {
    CopyOrder order;
    LogPosition position;
    /// Null after the last chunk, and after a failure.
    std::unique_ptr<SnapshotSource> source;
    bool has_failed = false;
    /// The chunks from received_count on.
    std::deque<SnapshotChunk> chunks{};
    std::uint64_t received_count = 0;
    std::uint64_t consumed_count = 0;
    RunTime progress_time{};
    int retransmission_count = 0;

    std::uint64_t get_sent_count() const { return received_count + chunks.size(); }
    bool has_window() const { return get_sent_count() < consumed_count + kSnapshotWindowChunks; }
  };

  void send_new_chunk(const SnapshotChunk& chunk);
  void send_chunk(std::uint64_t chunk_index, std::optional<SnapshotChunk> chunk);

  ProcessState& process_;
  std::optional<Transfer> transfer_;
  std::uint64_t snapshot_bytes_ = 0;
};

}  // namespace crpc::replication::detail::agreement
