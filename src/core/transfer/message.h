#pragma once

#include <span>

#include "core/transfer/range_set.h"
#include "crpc/buffer.h"

namespace crpc::detail {

/// A transfer of at most this size is short: it takes about one GSO batch, and so one round trip.
inline constexpr std::size_t kMaxShortTransferBytes = std::size_t{66} << 10;

/// A message that travels as byte ranges. Its offsets count through `body` and then `metadata`.
struct Message {
  Buffer body;
  Buffer metadata;

  std::size_t size() const { return body.size() + metadata.size(); }

  /// Passes the one or two pieces of memory that hold `range` to `visitor`.
  template <class Visitor>
  void visit_pieces(Range range, Visitor visitor) const {
    CRPC_ASSERT(range.end <= size());
    const std::size_t boundary = std::clamp<std::size_t>(body.size(), range.begin, range.end);
    if (range.begin < boundary) visitor(std::span(body.data() + range.begin, boundary - range.begin));
    if (boundary < range.end)
      visitor(std::span(metadata.data() + (boundary - body.size()), range.end - boundary));
  }

  /// Returns the body from `offset` on, or no bytes if it ends before.
  ByteView get_body_from(std::size_t offset) const {
    return body.get_view().subspan(std::min(offset, body.size()));
  }
};

}  // namespace crpc::detail
