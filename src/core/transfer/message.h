#pragma once

#include <array>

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
};

/// The pieces of memory that hold a message.
class MessageView {
 public:
  explicit MessageView(ByteView bytes) : pieces_{bytes} {}
  explicit MessageView(const Buffer& body, ByteView metadata = {}) {
    const auto [first, second] = get_pieces(body);
    pieces_ = {first, second, metadata};
  }

  std::size_t size() const { return pieces_[0].size() + pieces_[1].size() + pieces_[2].size(); }
  /// Returns the bytes from `offset` to the end of their piece, or none beyond the message.
  ByteView get_piece(std::size_t offset) const {
    for (const ByteView& piece : pieces_) {
      if (offset < piece.size()) return piece.subspan(offset);
      offset -= piece.size();
    }
    return {};
  }
  /// Passes the pieces of `range` to `visitor`.
  template <class Visitor>
  void visit_pieces(Range range, Visitor visitor) const {
    CRPC_ASSERT(range.end <= size());
    for (ByteView piece; range.size() > 0; range.begin += piece.size()) {
      piece = get_piece(range.begin);
      piece = piece.first(std::min(piece.size(), range.size()));
      visitor(piece);
    }
  }

 private:
  std::array<ByteView, 3> pieces_;
};

}  // namespace crpc::detail
