#pragma once

#include <cstring>

#include "core/transfer/message.h"
#include "util/prefetch.h"

namespace crpc::detail {

/// Collects the byte ranges of one request or response, in any order and with any overlap.
class Reassembly {
 public:
  Reassembly(std::size_t body_bytes, std::size_t metadata_bytes)
      : message_{Buffer(body_bytes), Buffer(metadata_bytes)} {}

  /// `bytes` lie within the message. Returns false, and stores nothing, if the message has more gaps than
  /// lost datagrams can cause.
  bool store_range(std::size_t offset, ByteView bytes) {
    if (received_.get_range_count() > 2 + message_.size() / kMinBytesPerGap &&
        offset > received_.get_prefix_end())
      return false;
    const Range range{offset, offset + bytes.size()};
    view_.visit_pieces(range, [&](ByteView piece) {
      std::memcpy(const_cast<std::byte*>(piece.data()), bytes.data(), piece.size());
      bytes = bytes.subspan(piece.size());
    });
    const ByteView later_bytes = view_.get_piece(offset + kPrefetchDistance);
    prefetch_for_write(later_bytes.data(), std::min(later_bytes.size(), range.size()));
    if (range.size() > 0) received_.insert_range(range);
    return true;
  }

  const RangeSet& get_received() const { return received_; }
  bool is_complete() const { return received_.size() == message_.size(); }
  const Message& get_message() const { return message_; }

 private:
  /// Decrypting this many bytes overlaps the cache misses of a message that exceeds the cache.
  static constexpr std::size_t kPrefetchDistance = 4096;
  static constexpr std::size_t kMinBytesPerGap = 256;

  Message message_;
  MessageView view_{message_.body, message_.metadata.get_view()};
  RangeSet received_;
};

}  // namespace crpc::detail
