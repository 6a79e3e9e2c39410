#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "crypto/aes_gcm_key.h"
#include "util/prefetch.h"
#include "util/tunable.h"

namespace crpc::detail {

/// A bounded cache of expanded keys that grows on demand (journal/packet-protection.md). The owner of a
/// key stores a hint, initially zero. Each use compares the entry with the key, so a stale hint costs an
/// expansion and never selects a wrong key.
class KeyCache {
 public:
  /// Two keys per connection, about 1 KiB each. A larger cache is no faster: loading an entry from
  /// beyond the L2 cache takes as long as expanding its key again.
  static constexpr std::uint32_t kMaxEntries = 2048;
  /// Once the cache is full, one miss in this many evicts an entry. The others overwrite the last entry,
  /// which stays in the L1 cache.
  static constexpr std::uint32_t kMissesPerEviction = 32;

  /// Returns the expansion of `key`, valid until the next call, and updates `hint`.
  AesGcmKey& get_expanded_key(const TrafficKey& key, std::uint32_t& hint) {
    return is_cached(key, hint) ? *entries_[hint] : expand_key(key, hint);
  }
  void prefetch_entry(std::uint32_t hint) const {
    if (hint < entries_.size()) prefetch_for_read(entries_[hint].get(), TUNE(m, 0) ? 384 : sizeof(AesGcmKey));
  }
  /// Overwrites the expansion of `key`, if it is cached, and frees its entry.
  void erase_key(const TrafficKey& key, std::uint32_t hint);

  std::size_t get_entry_count() const { return entries_.size(); }

 private:
  bool is_cached(const TrafficKey& key, std::uint32_t hint) const {
    return hint < entries_.size() && entries_[hint]->has_key(key);
  }
  AesGcmKey& expand_key(const TrafficKey& key, std::uint32_t& hint);

  std::vector<std::unique_ptr<AesGcmKey>> entries_;
  std::vector<std::uint32_t> free_indices_;
  std::uint32_t miss_count_ = 0;
};

}  // namespace crpc::detail
