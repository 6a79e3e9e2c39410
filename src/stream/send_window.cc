#include "stream/send_window.h"

namespace crpc::detail {

StreamPosition SendWindow::add_message(ByteView message, const Buffer& storage) {
  const bool is_small = is_batched(message.size());
  if (!is_small || batch_.size() + sizeof(BatchEntrySize) + message.size() > max_batch_bytes_) seal_batch();
  used_bytes_ += message.size() + kMessageOverheadBytes;
  batch_used_bytes_ += message.size() + kMessageOverheadBytes;
  const StreamPosition position = write_position_++;
  if (is_small) {
    const BatchEntrySize size(message.size());
    for (const ByteView bytes : {get_layout_bytes(size), message})
      batch_.insert(batch_.end(), bytes.begin(), bytes.end());
  } else {
    add_chunk(StreamCallKind::kMessage, storage);
  }
  return position;
}

void SendWindow::seal_batch() {
  if (batch_.empty()) return;
  add_chunk(StreamCallKind::kBatch, Buffer::copy_from(batch_));
  batch_.clear();
}

void SendWindow::add_chunk(StreamCallKind kind, Buffer bytes) {
  unsent_chunks_.push_back({{kind, batch_position_, std::move(bytes)}, write_position_});
  unconfirmed_chunks_.push_back({write_position_, std::exchange(batch_used_bytes_, 0)});
  batch_position_ = write_position_;
}

std::optional<StreamChunk> SendWindow::take_chunk() {
  if (unsent_chunks_.empty()) seal_batch();
  if (unsent_chunks_.empty()) return std::nullopt;
  UnsentChunk unsent = std::move(unsent_chunks_.front());
  unsent_chunks_.pop_front();
  sent_position_ = unsent.end_position;
  return std::move(unsent.chunk);
}

void SendWindow::confirm_messages(StreamPosition position) {
  confirmed_position_ = std::max(confirmed_position_, position);
  while (!unconfirmed_chunks_.empty() && unconfirmed_chunks_.front().end_position <= confirmed_position_) {
    used_bytes_ -= unconfirmed_chunks_.front().byte_count;
    unconfirmed_chunks_.pop_front();
  }
}

void SendWindow::discard_unsent_messages() {
  batch_.clear();
  unsent_chunks_.clear();
}

}  // namespace crpc::detail
