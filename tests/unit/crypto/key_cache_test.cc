#include "crypto/key_cache.h"

#include <gtest/gtest.h>

#include "unit/crypto/test_vectors.h"

namespace crpc::detail {
namespace {

/// Looks up the key of `index` for the first time and returns its hint.
std::uint32_t insert_key(KeyCache& cache, std::uint32_t index) {
  std::uint32_t hint = 0;
  cache.get_expanded_key(make_traffic_key(index), hint);
  return hint;
}

TEST(KeyCache, GrowsByOneEntryPerKeyUpToItsLimit) {
  KeyCache cache;
  for (std::uint32_t index = 0; index < 3 * KeyCache::kMaxEntries; ++index) {
    ASSERT_EQ(cache.get_entry_count(), std::min(index, KeyCache::kMaxEntries));
    std::uint32_t hint = insert_key(cache, index);
    cache.get_expanded_key(make_traffic_key(index), hint);
  }
}

TEST(KeyCache, OverwritesAnErasedEntryAndReusesItOnce) {
  KeyCache cache;
  const TrafficKey key = make_traffic_key(0);
  std::uint32_t hint = 0;
  const AesGcmKey& entry = cache.get_expanded_key(key, hint);
  cache.erase_key(key, hint);
  EXPECT_FALSE(entry.has_key(key));
  cache.erase_key(TrafficKey{}, hint);
  EXPECT_EQ(insert_key(cache, 1), hint);
  EXPECT_NE(insert_key(cache, 2), hint);
}

TEST(KeyCache, StaleHintDoesNotEraseAnotherKey) {
  KeyCache cache;
  std::uint32_t hint = 0;
  const AesGcmKey& entry = cache.get_expanded_key(make_traffic_key(0), hint);
  cache.erase_key(make_traffic_key(1), hint);
  EXPECT_TRUE(entry.has_key(make_traffic_key(0)));
}

TEST(KeyCache, FullCacheAdmitsBothKeysOfAnActiveConnection) {
  KeyCache cache;
  for (std::uint32_t index = 0; index < KeyCache::kMaxEntries; ++index) insert_key(cache, index + 2);
  ConnectionKeys keys{make_traffic_key(0), make_traffic_key(1)};
  for (std::uint32_t round = 0; round < KeyCache::kMissesPerEviction; ++round) {
    cache.get_expanded_key(keys.send_key, keys.send_hint);
    cache.get_expanded_key(keys.receive_key, keys.receive_hint);
  }
  EXPECT_NE(keys.send_hint, keys.receive_hint);
}

}  // namespace
}  // namespace crpc::detail
