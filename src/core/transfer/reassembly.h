#pragma once

#include <vector>

#include "core/transfer/fragments.h"
#include "crpc/buffer.h"
#include "util/prefetch.h"
#include "wire/frames.h"

namespace crpc::detail {

/// Collects the fragments of one request or response, in any order.
class Reassembly {
 public:
  Reassembly(std::size_t message_bytes, std::size_t fragment_bytes)
      : message_(message_bytes),
        fragment_bytes_(fragment_bytes),
        missing_count_(count_fragments(message_bytes, fragment_bytes)),
        is_stored_(missing_count_) {}

  /// Returns false if `frame` is no fragment of this message. A duplicate is ignored.
  bool store_fragment(const FragmentFrame& frame) {
    const std::size_t index = frame.fragment_index;
    const ByteView payload = get_payload(frame);
    if (frame.message_bytes != message_.size() || index >= is_stored_.size() ||
        payload.size() != get_fragment(message_.get_view(), index, fragment_bytes_).size()) {
      return false;
    }
    if (!is_stored_[index]) {
      std::copy(payload.begin(), payload.end(), message_.data() + index * fragment_bytes_);
      const ByteView later_fragment =
          get_fragment(message_.get_view(), index + kPrefetchDistance, fragment_bytes_);
      prefetch_for_write(later_fragment.data(), later_fragment.size());
      is_stored_[index] = true;
      --missing_count_;
    }
    return true;
  }

  std::uint32_t get_fragment_count() const { return static_cast<std::uint32_t>(is_stored_.size()); }
  bool has_fragment(std::size_t index) const { return is_stored_[index]; }
  bool is_complete() const { return missing_count_ == 0; }
  std::size_t get_message_bytes() const { return message_.size(); }
  Buffer share_message() const { return message_; }

 private:
  /// In fragments. Decrypting them overlaps the cache misses of a message that exceeds the cache.
  static constexpr std::size_t kPrefetchDistance = 3;

  Buffer message_;
  std::size_t fragment_bytes_;
  std::size_t missing_count_;
  std::vector<bool> is_stored_;
};

}  // namespace crpc::detail
