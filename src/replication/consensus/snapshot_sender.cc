#include "replication/consensus/snapshot_sender.h"

#include <algorithm>
#include <utility>

#include "util/assert.h"

namespace crpc::replication::detail::agreement {

void SnapshotSender::handle_response(const Member& sender, const ChunkResponse& response) {
  if (!transfer_ || response.copy_id != transfer_->order.id || sender.id != transfer_->order.recipient.id)
    return;
  Transfer& transfer = *transfer_;
  for (; transfer.received_count < response.received_count && !transfer.chunks.empty();
       ++transfer.received_count) {
    transfer.chunks.pop_front();
    transfer.progress_time = process_.now;
  }
  transfer.consumed_count =
      std::clamp(response.consumed_count, transfer.consumed_count, transfer.received_count);
}

void SnapshotSender::handle_tick() {
  const CopyOrder& order = process_.copy_order;
  if (!transfer_ || transfer_->order.id != order.id) {
    if (order.source_id == process_.self.id && process_.host.is_snapshot_ending())
      process_.send_copy_report(CopyCondition::kBusy);
    return;
  }
  Transfer& transfer = *transfer_;
  if (transfer.has_failed) return process_.send_copy_report(CopyCondition::kFailed);
  if (transfer.chunks.empty()) {
    transfer.progress_time = process_.now;
    if (is_writing() && transfer.has_window()) process_.send_copy_report(CopyCondition::kWaiting);
    // The recipient tells of room in its window only in a response.
    if (is_writing() && transfer.consumed_count < transfer.received_count) send_chunk(0, std::nullopt);
    return;
  }
  // On a slow path, a repetition would only queue behind the chunks that it repeats.
  const Duration min_age = process_.options.election_timeout / 2;
  if (process_.now - transfer.progress_time > min_age &&
      process_.host.is_delivering_request(transfer.order.recipient.address, Lane::kSnapshot, min_age)) {
    transfer.progress_time = process_.now - min_age;
    process_.send_copy_report(CopyCondition::kSending, snapshot_bytes_);
  }
  // Progress does not reset the backoff: on a slow link, each chunk would cause the repetition of a window.
  const Duration timeout =
      2 * process_.options.election_timeout * (1 << std::min(transfer.retransmission_count, 4));
  if (process_.now - transfer.progress_time < timeout) return;
  transfer.progress_time = process_.now;
  ++transfer.retransmission_count;
  for (std::size_t offset = 0; offset < transfer.chunks.size(); ++offset)
    send_chunk(transfer.received_count + offset, transfer.chunks[offset]);
}

void SnapshotSender::poll() {
  const CopyOrder& order = process_.copy_order;
  if (transfer_ && transfer_->order.id != order.id) transfer_.reset();
  if (!transfer_) {
    const LogIndex applied_index = process_.log.get_applied_index();
    if (order.source_id != process_.self.id || process_.state != StateCondition::kPresent ||
        applied_index < order.min_index || process_.host.is_snapshot_ending())
      return;
    transfer_ = Transfer{.order = order,
                         .position = process_.log.get_position(applied_index),
                         .source = process_.host.create_snapshot_source(),
                         .progress_time = process_.now};
    snapshot_bytes_ = 0;
  }
  Transfer& transfer = *transfer_;
  if (is_writing() && transfer.source->has_failed()) {
    transfer.source.reset();
    transfer.chunks.clear();
    transfer.has_failed = true;
  }
  while (is_writing() && transfer.has_window()) {
    std::optional<SnapshotChunk> chunk = transfer.source->take_chunk();
    if (!chunk) break;
    CRPC_ASSERT(chunk->data.bytes.size() <= kMaxSnapshotChunkBytes);
    if (chunk->is_last) transfer.source.reset();
    snapshot_bytes_ += chunk->data.bytes.size();
    process_.counters.snapshot_bytes_sent += chunk->data.bytes.size();
    send_new_chunk(*chunk);
    transfer.chunks.push_back(std::move(*chunk));
  }
}

// Copying a chunk would delay the commits that wait for this thread. A repetition copies it, because the host
// may still read the first message.
void SnapshotSender::send_new_chunk(const SnapshotChunk& chunk) {
  const Address& recipient = transfer_->order.recipient.address;
  if (!chunk.has_header_space || recipient == process_.self.address)
    return send_chunk(transfer_->get_sent_count(), chunk);
  const Buffer message = chunk.data.storage.share_range(0, kChunkHeaderBytes + chunk.data.bytes.size());
  encode_in_place(process_.create_message(ChunkRequest{transfer_->order, transfer_->position,
                                                       transfer_->get_sent_count(), chunk}),
                  message);
  process_.host.send_request(recipient, Lane::kSnapshot, message);
}

void SnapshotSender::send_chunk(std::uint64_t chunk_index, std::optional<SnapshotChunk> chunk) {
  process_.send_request(transfer_->order.recipient.address, Lane::kSnapshot,
                        ChunkRequest{transfer_->order, transfer_->position, chunk_index, std::move(chunk)});
}

}  // namespace crpc::replication::detail::agreement
