#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "core/client/call.h"

namespace crpc::detail {

/// The queued calls of an endpoint by deadline. Most calls come in that order, and go to a list. The others
/// go to a tree. A large tree would cost each call a dozen cache misses, so a backlog waits unsorted in a
/// timing wheel, and enters the tree only shortly before it expires (journal/queued-call-costs.md).
class QueuedDeadlines {
 public:
  /// Lets later calls use the wheel. Throws std::bad_alloc.
  void reserve_wheel() {
    if (wheel_.empty()) [[unlikely]]
      wheel_ = std::vector<List>(kBucketCount);
  }
  void add_call(DetachedCall& call, bool may_use_wheel) {
    if (ordered_calls_.empty() || ordered_calls_.back().deadline <= call.deadline) {
      ordered_calls_.push_back(call);
    } else if (call.deadline < ordered_calls_.front().deadline) {
      ordered_calls_.push_front(call);
    } else if (!may_use_wheel || !try_add_to_wheel(call)) {
      insert_call(other_calls_, call);
    }
  }
  void remove_call(DetachedCall& call) {
    unlink_element<DeadlineTag>(call);
    erase_call(other_calls_, call);
  }

  /// Returns when sort_calls next has work.
  TimePoint get_sort_time() const {
    return next_tick_ < end_tick_ ? TimePoint((next_tick_ - 1) * kBucketDuration) : TimePoint::max();
  }
  /// Moves up to `max_count` calls that expire soon after `now` from the wheel to the tree.
  void sort_calls(std::size_t max_count, TimePoint now) {
    for (; next_tick_ < end_tick_ && get_sort_time() <= now; ++next_tick_) {
      for (List& bucket = get_bucket(next_tick_); !bucket.empty();) {
        if (max_count-- == 0) return;
        DetachedCall& call = bucket.front();
        bucket.pop_front();
        insert_call(other_calls_, call);
      }
    }
  }
  /// Every call has been removed.
  void stop_wheel() { end_tick_ = next_tick_; }

  /// These two omit the calls in the wheel. The first requires another call.
  DetachedCall& get_earliest_call() {
    return !ordered_calls_.empty() && ordered_calls_.front().deadline <= get_earliest_deadline(other_calls_)
               ? ordered_calls_.front()
               : *other_calls_.begin();
  }
  TimePoint get_next_deadline() const {
    return std::min(ordered_calls_.empty() ? TimePoint::max() : ordered_calls_.front().deadline,
                    get_earliest_deadline(other_calls_));
  }

  /// Passes the calls with deadlines up to `max_deadline` to `visit_call`, until that returns false. It may
  /// remove its call.
  template <class Visitor>
  void visit_early_calls(TimePoint max_deadline, Visitor visit_call) {
    const auto visit_calls = [&](auto& calls, bool is_sorted) {
      for (auto next = calls.begin(); next != calls.end();) {
        DetachedCall& call = *next++;
        if (call.deadline > max_deadline && is_sorted) break;
        if (call.deadline <= max_deadline && !visit_call(call)) return false;
      }
      return true;
    };
    if (!visit_calls(ordered_calls_, true) || !visit_calls(other_calls_, true)) return;
    for (std::int64_t tick = next_tick_; tick < std::min(end_tick_, get_tick(max_deadline) + 1); ++tick) {
      if (!visit_calls(get_bucket(tick), false)) return;
    }
  }
  /// As visit_early_calls for all calls, latest deadline first. Returns false if `visit_call` has.
  template <class Visitor>
  bool visit_latest_calls(Visitor visit_call) {
    // Each points behind the next call to visit, so removing that call leaves it valid.
    auto ordered = ordered_calls_.end();
    auto other = other_calls_.end();
    while (true) {
      const bool has_other = other != other_calls_.begin();
      const bool is_ordered = ordered != ordered_calls_.begin() &&
                              (!has_other || std::prev(ordered)->deadline >= std::prev(other)->deadline);
      DetachedCall* const call = is_ordered ? &*std::prev(ordered) : has_other ? &*std::prev(other) : nullptr;
      if (next_tick_ < end_tick_ && (call == nullptr || get_tick(call->deadline) < end_tick_)) {
        get_bucket(--end_tick_).clear_and_dispose([this](DetachedCall* unsorted_call) {
          insert_call(other_calls_, *unsorted_call);
        });
        continue;
      }
      if (call == nullptr) return true;
      if (!visit_call(*call)) return false;
      if (is_ordered && ordered != ordered_calls_.begin() && &*std::prev(ordered) == call) --ordered;
      if (!is_ordered && other != other_calls_.begin() && &*std::prev(other) == call) --other;
    }
  }

 private:
  using List = IntrusiveList<DetachedCall, DeadlineTag>;

  /// The wheel covers 69 s.
  static constexpr Duration kBucketDuration{1 << 24};
  static constexpr std::int64_t kBucketCount = 4096;

  static std::int64_t get_tick(TimePoint time) { return time.time_since_epoch() / kBucketDuration; }
  List& get_bucket(std::int64_t tick) { return wheel_[static_cast<std::size_t>(tick) % kBucketCount]; }
  bool try_add_to_wheel(DetachedCall& call) {
    if (next_tick_ == end_tick_) next_tick_ = end_tick_ = get_tick(call.submit_time) + 2;
    const std::int64_t tick = get_tick(call.deadline);
    if (wheel_.empty() || tick < next_tick_ || tick >= next_tick_ + kBucketCount) return false;
    end_tick_ = std::max(end_tick_, tick + 1);
    get_bucket(tick).push_back(call);
    return true;
  }

  List ordered_calls_;
  CallsByDeadline other_calls_;
  std::vector<List> wheel_;
  /// The buckets of other ticks are empty.
  std::int64_t next_tick_ = 0;
  std::int64_t end_tick_ = 0;
};

}  // namespace crpc::detail
