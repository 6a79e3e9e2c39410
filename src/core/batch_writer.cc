#include "core/batch_writer.h"

#include <algorithm>

#include "util/prefetch.h"

namespace crpc::detail {

void BatchWriter::begin_batch(Channel& channel, DatagramType type) {
  CRPC_ASSERT(channel_ == nullptr);
  channel_ = &channel;
  type_ = type;
  datagram_count_ = 0;
  prefetch_range_ = {};
  const std::size_t datagram_bytes =
      sizeof(DataHeader) + channel.max_plaintext_bytes + protector_.get_tag_bytes();
  max_datagram_count_ = std::min(kMaxBatchDatagrams, kMaxBatchBytes / datagram_bytes);
  open_datagram(buffers_.acquire_storage().plaintext.data());
}

void BatchWriter::begin_datagram() {
  CRPC_ASSERT(has_datagram_capacity());
  buffers_.acquire_storage().plaintext_sizes[datagram_count_ - 1] =
      static_cast<std::uint16_t>(get_used_bytes());
  open_datagram(datagram_end_);
}

void BatchWriter::open_datagram(std::byte* start) {
  datagram_start_ = start;
  cursor_ = start;
  datagram_end_ = start + channel_->max_plaintext_bytes;
  ++datagram_count_;
}

std::uint64_t BatchWriter::end_batch(TimePoint now) {
  const std::uint64_t suffix = seal_batch();
  channel_ = nullptr;
  flush_time_ = std::min(flush_time_, now + kFlushDelay);
  if (now >= flush_time_ || sealed_bytes_ >= kFlushBytes) flush_batches();
  return suffix;
}

std::uint64_t BatchWriter::seal_batch() {
  // A client replaces its connection long before this. A peer that does not gets silence, never a reused
  // nonce.
  if (get_packet_number() > kMaxPacketNumber) [[unlikely]]
    return 0;
  Buffers& buffers = buffers_.acquire_storage();
  const std::span sizes(buffers.plaintext_sizes.data(), datagram_count_);
  const std::size_t overhead_bytes = sizeof(DataHeader) + protector_.get_tag_bytes();
  const std::size_t min_size =
      type_ == DatagramType::kClientData ? kMinClientDatagramBytes - overhead_bytes : 0;
  const std::size_t last_index = datagram_count_ - 1;
  const std::size_t last_size = std::max(get_used_bytes(), min_size);
  sizes.back() = static_cast<std::uint16_t>(get_used_bytes());

  // Segmentation offload needs equal sizes, so all but the last datagram are padded to the largest.
  const std::size_t common_size =
      std::max<std::size_t>(last_size, *std::max_element(sizes.begin(), sizes.end()));
  const std::size_t segment_size = common_size + overhead_bytes;
  const std::size_t batch_bytes = last_index * segment_size + last_size + overhead_bytes;
  std::byte* const batch = queue_batch(
      {channel_->address, {}, segment_size, channel_->local_address, channel_->uses_gso}, batch_bytes);

  for (std::size_t index = 0; index < datagram_count_; ++index) {
    std::byte* plaintext = buffers.plaintext.data() + index * channel_->max_plaintext_bytes;
    const std::size_t size = index == last_index ? last_size : common_size;
    std::fill(plaintext + sizes[index], plaintext + size, std::byte{0});
    const std::size_t prefetch_bytes = std::min(size, prefetch_range_.size());
    prefetch_for_read(prefetch_range_.data(), prefetch_bytes);
    prefetch_range_ = prefetch_range_.subspan(prefetch_bytes);
    const std::uint64_t packet_number = channel_->next_packet_number++;
    std::byte* output = batch + index * segment_size;
    const auto* header =
        new (output) DataHeader{type_, channel_->thread_index, static_cast<std::uint8_t>(channel_->key_id),
                                channel_->peer_connection_id, packet_number};
    protector_.seal_packet(channel_->keys, packet_number, get_layout_bytes(*header), {plaintext, size},
                           output + sizeof(DataHeader));
  }
  statistics_.datagrams_sent += datagram_count_;
  return get_datagram_suffix({batch, batch_bytes});
}

void BatchWriter::end_batch_twice(TimePoint now) {
  seal_batch();
  end_batch(now);
}

void BatchWriter::write_control(const LocalAddress& source, const Address& destination, ByteView body,
                                ByteView tag) {
  const std::size_t datagram_bytes = body.size() + tag.size();
  std::byte* output = queue_batch({destination, {}, datagram_bytes, source}, datagram_bytes);
  std::copy(tag.begin(), tag.end(), std::copy(body.begin(), body.end(), output));
  ++statistics_.datagrams_sent;
}

std::byte* BatchWriter::queue_batch(OutgoingBatch batch, std::size_t byte_count) {
  if (batches_.size() >= kFlushBatchCount || sealed_bytes_ >= kFlushBytes) flush_batches();
  std::byte* output = buffers_.acquire_storage().sealed.data() + sealed_bytes_;
  sealed_bytes_ += byte_count;
  batch.bytes = {output, byte_count};
  batches_.push_back(batch);
  return output;
}

void BatchWriter::flush_batches() {
  if (!batches_.empty()) {
    sink_.send_batches(batches_);
    statistics_.bytes_sent += sealed_bytes_;
    batches_.clear();
    sealed_bytes_ = 0;
    flush_time_ = TimePoint::max();
  }
  if (channel_ == nullptr) buffers_.release_storage();
}

}  // namespace crpc::detail
