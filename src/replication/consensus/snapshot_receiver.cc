#include "replication/consensus/snapshot_receiver.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail::agreement {

void SnapshotReceiver::write_report(BackupReport& report) const {
  if (!transfer_) return;
  report.copy_id = transfer_->order.id;
  report.copied_bytes = transfer_->consumed_bytes;
  report.is_copy_finished = transfer_->phase == Phase::kFinished;
}

bool SnapshotReceiver::would_start(const ChunkRequest& request) const {
  const CopyOrder& order = request.order;
  if (order.id != process_.copy_order.id || order.recipient.id != process_.self.id) return false;
  if (transfer_ && transfer_->order.id == order.id) return false;
  const ReplicatedLog& log = process_.log;
  if (order.is_checkpoint) {
    return process_.storage != nullptr && process_.state == StateCondition::kPresent &&
           request.position.index <= log.get_last_index();
  }
  // Late entries have made the order obsolete. This process may now be the only backup that has them.
  if (process_.state != StateCondition::kMissing && log_receiver_.has_received(order.min_index)) return false;
  // A matched log stays, so it must continue the snapshot.
  return !log_receiver_.is_matched() ||
         request.position.index >= std::max(log.get_base().index, log.get_checkpoint_index());
}

void SnapshotReceiver::match_log(const ChunkRequest& request) {
  if (!request.order.is_checkpoint && process_.log.contains(request.position))
    log_receiver_.handle_matched_index(request.position.index);
}

ChunkResponse SnapshotReceiver::handle_chunk(ChunkRequest request) {
  if (would_start(request)) start_transfer(request);
  if (!transfer_ || transfer_->order.id != request.order.id) return {};
  Transfer& transfer = *transfer_;
  if (request.chunk && transfer.phase == Phase::kReceiving &&
      request.chunk_index - transfer.consumed_count < kSnapshotWindowChunks)
    transfer.chunks.try_emplace(request.chunk_index, std::move(*request.chunk));
  std::uint64_t received_count = transfer.consumed_count;
  while (transfer.chunks.contains(received_count)) ++received_count;
  return {transfer.order.id, received_count, transfer.consumed_count};
}

void SnapshotReceiver::handle_tick() {
  const CopyOrder& order = process_.copy_order;
  if (order.recipient.id != process_.self.id || order.is_checkpoint) return;
  if (transfer_ && transfer_->order.id == order.id && transfer_->is_sink_behind) {
    process_.send_copy_report(CopyCondition::kWaiting);
  } else if (process_.host.is_snapshot_ending()) {
    process_.send_copy_report(CopyCondition::kBusy);
  }
}

void SnapshotReceiver::poll(std::uint64_t queued_checkpoint_bytes) {
  if (!transfer_ || transfer_->phase == Phase::kFinished) return;
  if (transfer_->order.id != process_.copy_order.id) return drop_transfer();
  if (!transfer_->order.is_checkpoint && !transfer_->sink) {
    if (process_.host.is_snapshot_ending()) return;
    transfer_->sink = process_.host.create_snapshot_sink();
  }
  transfer_->is_sink_behind = false;
  consume_chunks(queued_checkpoint_bytes);
  // The log's next sync would wait for the queued bytes.
  if (transfer_->phase != Phase::kReading || queued_checkpoint_bytes > 0) return;
  transfer_->is_sink_behind = transfer_->sink && !transfer_->sink->is_finished();
  if (!transfer_->is_sink_behind) finish_transfer();
}

void SnapshotReceiver::start_transfer(const ChunkRequest& request) {
  drop_transfer();
  transfer_ = Transfer{.order = request.order, .position = request.position};
  if (process_.storage != nullptr) process_.storage->start_checkpoint();
  if (!request.order.is_checkpoint) process_.state = StateCondition::kMissing;
}

void SnapshotReceiver::consume_chunks(std::uint64_t& queued_checkpoint_bytes) {
  Transfer& transfer = *transfer_;
  while (transfer.phase == Phase::kReceiving &&
         queued_checkpoint_bytes < kSnapshotWindowChunks * kMaxSnapshotChunkBytes) {
    const auto next = transfer.chunks.find(transfer.consumed_count);
    if (next == transfer.chunks.end()) return;
    transfer.is_sink_behind = transfer.sink && !transfer.sink->offer_chunk(next->second);
    if (transfer.is_sink_behind) return;
    const SharedBytes& data = next->second.data;
    if (process_.storage != nullptr && !data.bytes.empty()) {
      process_.storage->write_checkpoint(data);
      queued_checkpoint_bytes += data.bytes.size();
    }
    ++transfer.consumed_count;
    transfer.consumed_bytes += data.bytes.size();
    process_.counters.snapshot_bytes_received += data.bytes.size();
    if (next->second.is_last) transfer.phase = Phase::kReading;
    transfer.chunks.erase(next);
  }
}

void SnapshotReceiver::finish_transfer() {
  Transfer& transfer = *transfer_;
  ReplicatedLog& log = process_.log;
  const LogPosition& position = transfer.position;
  transfer.phase = Phase::kFinished;
  transfer.sink.reset();
  transfer.chunks.clear();
  if (!transfer.order.is_checkpoint) {
    // Unless it has matched, a log that is committed beyond the snapshot is one that a recovery has
    // discarded.
    const bool keeps_log = log.contains(position) &&
                           (log_receiver_.is_matched() || log.get_commit_index() <= position.index) &&
                           position.index >= log.get_checkpoint_index();
    if (!keeps_log && log_receiver_.is_matched() && position.index < log.get_commit_index()) {
      // Late entries have matched the log meanwhile, and it starts after the snapshot.
      if (process_.storage != nullptr) process_.storage->discard_checkpoint();
      return;
    }
    log.install_snapshot(position, transfer.consumed_bytes, keeps_log);
    log_receiver_.handle_matched_index(position.index);
    process_.state = StateCondition::kPresent;
    ++process_.counters.snapshots_installed;
  } else if (position.index > log.get_checkpoint_index()) {
    log.commit_checkpoint(position, transfer.consumed_bytes, true);
    ++process_.counters.checkpoints_written;
  } else {
    process_.storage->discard_checkpoint();
  }
}

void SnapshotReceiver::drop_transfer() {
  if (transfer_ && transfer_->phase != Phase::kFinished && process_.storage != nullptr)
    process_.storage->discard_checkpoint();
  transfer_.reset();
}

}  // namespace crpc::replication::detail::agreement
