#include "core/train_writer.h"

#include <algorithm>

#include "core/transfer/fragments.h"

namespace crpc::detail {
namespace {

// A batch saves only the system call's entry cost, so it stays short enough not to delay its first train.
constexpr std::size_t kFlushTrainCount = 8;
constexpr std::size_t kFlushBytes = 16384;
constexpr Duration kFlushDelay = std::chrono::microseconds(10);

}  // namespace

TrainWriter::TrainWriter(DatagramSink& sink, PacketProtector& protector, Statistics& statistics)
    : sink_(sink),
      protector_(protector),
      statistics_(statistics),
      plaintext_(std::make_unique_for_overwrite<std::byte[]>(kMaxBatchBytes)),
      sealed_(std::make_unique_for_overwrite<std::byte[]>(kFlushBytes + kMaxBatchBytes)) {}

void TrainWriter::begin_train(Channel& channel, DatagramType type) {
  channel_ = &channel;
  type_ = type;
  datagram_count_ = 0;
  prefetch_range_ = {};
  const std::size_t datagram_bytes =
      sizeof(DataHeader) + channel.max_plaintext_bytes + protector_.get_tag_bytes();
  max_datagram_count_ = std::min(kMaxBatchDatagrams, kMaxBatchBytes / datagram_bytes);
  open_datagram(plaintext_.get());
}

void TrainWriter::begin_datagram() {
  plaintext_sizes_[datagram_count_ - 1] = static_cast<std::uint16_t>(get_used_bytes());
  open_datagram(datagram_end_);
}

void TrainWriter::open_datagram(std::byte* start) {
  datagram_start_ = start;
  cursor_ = start;
  datagram_end_ = start + channel_->max_plaintext_bytes;
  ++datagram_count_;
  ++datagram_serial_;
}

std::uint64_t TrainWriter::end_train(TimePoint now) {
  const std::size_t overhead_bytes = sizeof(DataHeader) + protector_.get_tag_bytes();
  const std::size_t min_size =
      type_ == DatagramType::kClientData ? kMinClientDatagramBytes - overhead_bytes : 0;
  const std::size_t last_index = datagram_count_ - 1;
  const std::size_t last_size = std::max(get_used_bytes(), min_size);
  plaintext_sizes_[last_index] = static_cast<std::uint16_t>(get_used_bytes());

  // Segmentation offload needs equal sizes, so all but the last datagram are padded to the largest.
  const std::size_t common_size = std::max<std::size_t>(
      last_size, *std::max_element(plaintext_sizes_.begin(), plaintext_sizes_.begin() + datagram_count_));
  const std::size_t segment_size = common_size + overhead_bytes;
  const std::size_t train_bytes = last_index * segment_size + last_size + overhead_bytes;
  std::byte* const train = queue_train(channel_->address, train_bytes, segment_size);

  for (std::size_t index = 0; index < datagram_count_; ++index) {
    std::byte* plaintext = plaintext_.get() + index * channel_->max_plaintext_bytes;
    const std::size_t size = index == last_index ? last_size : common_size;
    std::fill(plaintext + plaintext_sizes_[index], plaintext + size, std::byte{0});
    const ByteView prefetched = get_fragment(prefetch_range_, index, common_size);
    for (std::size_t offset = 0; offset < prefetched.size(); offset += 64)
      __builtin_prefetch(&prefetched[offset], 0, 2);
    const std::uint64_t packet_number = channel_->next_packet_number++;
    std::byte* output = train + index * segment_size;
    const auto* header = new (output) DataHeader{type_, static_cast<std::uint8_t>(channel_->key_id),
                                                 channel_->peer_connection_id, packet_number};
    protector_.seal_packet(channel_->keys, packet_number, get_layout_bytes(*header), {plaintext, size},
                           output + sizeof(DataHeader));
  }
  statistics_.datagrams_sent += datagram_count_;

  const std::uint64_t suffix = get_datagram_suffix({train, train_bytes});
  flush_time_ = std::min(flush_time_, now + kFlushDelay);
  if (now >= flush_time_ || sealed_bytes_ >= kFlushBytes) flush_trains();
  return suffix;
}

void TrainWriter::write_control(const Address& destination, ByteView body, ByteView tag) {
  const std::size_t datagram_bytes = body.size() + tag.size();
  std::byte* output = queue_train(destination, datagram_bytes, datagram_bytes);
  std::copy(tag.begin(), tag.end(), std::copy(body.begin(), body.end(), output));
  ++statistics_.datagrams_sent;
}

std::byte* TrainWriter::queue_train(const Address& destination, std::size_t byte_count,
                                    std::size_t segment_size) {
  if (trains_.size() >= kFlushTrainCount || sealed_bytes_ >= kFlushBytes) flush_trains();
  std::byte* output = sealed_.get() + sealed_bytes_;
  sealed_bytes_ += byte_count;
  trains_.push_back({destination, {output, byte_count}, segment_size});
  return output;
}

void TrainWriter::flush_trains() {
  if (trains_.empty()) return;
  sink_.send_batches(trains_);
  statistics_.bytes_sent += sealed_bytes_;
  trains_.clear();
  sealed_bytes_ = 0;
  flush_time_ = TimePoint::max();
}

}  // namespace crpc::detail
