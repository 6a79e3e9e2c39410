#pragma once

#include <bit>
#include <vector>

#include "core/client/call.h"

namespace crpc::detail {

/// Finds a queued call by its id. Consecutive ids share a bucket, so a call's neighbours are those that it
/// has in its other lists, and the index adds almost no cache miss (journal/queued-call-costs.md).
class CallIdIndex {
 public:
  /// Grows the table for `call_count` calls. Throws std::bad_alloc.
  void reserve_calls(std::size_t call_count) {
    if (call_count > max_call_count_) [[unlikely]]
      grow_table();
  }
  void add_call(DetachedCall& call) { get_bucket(call.id).push_back(call); }
  static void remove_call(DetachedCall& call) { unlink_element<IdTag>(call); }

  /// Returns a call with `id` that `predicate` accepts, or null. Different sessions may use the same id.
  template <class Predicate>
  DetachedCall* find_call(CallId id, Predicate predicate) {
    for (DetachedCall& call : get_bucket(id)) {
      if (call.id == id && predicate(call)) return &call;
    }
    return nullptr;
  }

 private:
  using Bucket = IntrusiveList<DetachedCall, IdTag>;

  static constexpr std::size_t kCallsPerBucket = 8;
  static constexpr std::size_t kMinBucketCount = 8;
  static constexpr std::size_t kGrowthFactor = 16;
  /// Suits the default Limits::max_queued_calls. A further step would rehash that many calls in one poll.
  static constexpr std::size_t kMaxBucketCount = 32768;

  /// Rising ids walk through the table in order. Each pass is shifted, so that a stride uses all buckets.
  Bucket& get_bucket(CallId id) {
    const CallId group = id / kCallsPerBucket;
    return buckets_[(group + (group >> index_bits_)) & ((CallId{1} << index_bits_) - 1)];
  }
  [[gnu::cold, gnu::noinline]] void grow_table() {
    std::vector<Bucket> old_buckets(buckets_.size() * kGrowthFactor);
    old_buckets.swap(buckets_);
    index_bits_ += std::countr_zero(kGrowthFactor);
    max_call_count_ = buckets_.size() < kMaxBucketCount ? buckets_.size() * kCallsPerBucket : SIZE_MAX;
    for (Bucket& bucket : old_buckets)
      bucket.clear_and_dispose([this](DetachedCall* call) { add_call(*call); });
  }

  std::vector<Bucket> buckets_ = std::vector<Bucket>(kMinBucketCount);
  int index_bits_ = std::countr_zero(kMinBucketCount);
  std::size_t max_call_count_ = kMinBucketCount * kCallsPerBucket;
};

}  // namespace crpc::detail
