#pragma once

#include <cstdint>

#include "core/transfer/range_set.h"

namespace crpc::detail {

/// Frames whose effect the client must see, or else repeat.
struct SentItem {
  /// A kDelayedQuery is in no packet. Its query leaves once the packet is settled.
  enum class Kind : std::uint8_t {
    kRequests,
    kRelease,
    kPoll,
    kQuery,
    kDelayedQuery,
    kPush,
    kPull,
    kAllowance
  };

  std::uint64_t packet_number;
  /// Unused by the first three kinds.
  std::uint64_t sequence;
  /// Sequences for kRequests and kRelease; bytes for the last three kinds.
  Range range;
  Kind kind;
};

}  // namespace crpc::detail
