#pragma once

#include <algorithm>
#include <span>

#include "crypto/connection_keys.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// The server has no key with an id from `key_id - lower_count` to `key_id + higher_count`, modulo 2^32.
struct KeyRejection {
  /// Returns the widest range around `key_id`, which is not in `accepted_ids`.
  static KeyRejection compute_range(KeyId key_id, std::span<const KeyId> accepted_ids) {
    KeyRejection rejection{key_id, UINT32_MAX, UINT32_MAX};
    for (const KeyId id : accepted_ids) {
      rejection.lower_count = std::min(rejection.lower_count, key_id - id - 1);
      rejection.higher_count = std::min(rejection.higher_count, id - key_id - 1);
    }
    return rejection;
  }

  /// `notice` has the reason kKeyNotAccepted. Earlier releases send counts of zero.
  static KeyRejection decode_notice(const Notice& notice) {
    return {static_cast<KeyId>(notice.value >> 32), static_cast<std::uint32_t>(notice.incarnation >> 32),
            static_cast<std::uint32_t>(notice.incarnation)};
  }

  /// Returns the value of Notice::incarnation.
  std::uint64_t encode_counts() const { return (std::uint64_t{lower_count} << 32) | higher_count; }
  bool contains_key(KeyId id) const { return key_id - id <= lower_count || id - key_id <= higher_count; }

  KeyId key_id;
  std::uint32_t lower_count;
  std::uint32_t higher_count;
};

}  // namespace crpc::detail
