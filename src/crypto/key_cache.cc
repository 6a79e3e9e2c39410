#include "crypto/key_cache.h"

namespace crpc::detail {

AesGcmKey& KeyCache::expand_key(const TrafficKey& key, std::uint32_t& hint) {
  if (!free_indices_.empty()) {
    hint = free_indices_.back();
    free_indices_.pop_back();
  } else if (entries_.size() < kMaxEntries) {
    hint = static_cast<std::uint32_t>(entries_.size());
    entries_.push_back(std::make_unique<AesGcmKey>());
  } else {
    constexpr std::uint32_t kLastIndex = kMaxEntries - 1;
    ++miss_count_;
    hint = miss_count_ % kMissesPerEviction == 0 ? miss_count_ / kMissesPerEviction % kLastIndex : kLastIndex;
  }
  entries_[hint]->set_key(key);
  return *entries_[hint];
}

void KeyCache::erase_key(const TrafficKey& key, std::uint32_t hint) {
  // The zero key marks a free entry, so erasing twice frees nothing.
  if (!is_cached(key, hint) || is_cached(TrafficKey{}, hint)) return;
  entries_[hint]->set_key(TrafficKey{});
  free_indices_.push_back(hint);
}

}  // namespace crpc::detail
