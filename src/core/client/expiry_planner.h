#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "core/client/call.h"
#include "util/clock.h"

namespace crpc::detail {

/// Keeps the queued calls few enough, and fails them early enough, that the thread can complete all of them
/// by their deadlines if none is ever transmitted. Queueing a call costs less than failing it, so a thread
/// can otherwise take in calls faster than it can later run their callbacks.
class ExpiryPlanner {
 public:
  void add_call(const Call& call) {
    const std::size_t index = get_timeout_class(call);
    ++call_counts_[index];
    class_mask_ |= std::uint64_t{1} << index;
    ++total_count_;
  }
  void remove_call(const Call& call) {
    const std::size_t index = get_timeout_class(call);
    if (--call_counts_[index] == 0) class_mask_ &= ~(std::uint64_t{1} << index);
    --total_count_;
  }
  bool has_backlog() const { return total_count_ > kExemptCallCount; }

  /// Sets the time per failed call that applies until it has been measured. The default is zero.
  void set_initial_cost(Duration cost) {
    failure_cost_ = last_cost_ = cost;
    missing_sample_count_ = 2;  // The first sample cannot raise `cost`.
  }
  /// Completing `call_count` failed calls, with their callbacks, took `duration`.
  void record_failures(std::size_t call_count, Duration duration) {
    sample_duration_ += duration;
    sample_call_count_ += static_cast<std::int64_t>(call_count);
    if (sample_call_count_ < kSampleCallCount) return;
    const Duration cost = std::exchange(sample_duration_, {}) / std::exchange(sample_call_count_, 0);
    // The lower of two samples excludes one that spans a preemption.
    failure_cost_ = std::min(cost, std::exchange(last_cost_, cost));
    missing_sample_count_ = std::max(missing_sample_count_ - 1, 0);
  }

  /// Returns when to fail the queued `call`: at its deadline, or up to half of its timeout earlier.
  /// `dequeue_time` is when a call of its session last took a slot.
  TimePoint get_expiry_time(const Call& call, TimePoint dequeue_time) const {
    if (!has_backlog() || call.deadline == TimePoint::max()) return call.deadline;
    const auto compute_time = [&](Duration cost) {
      return call.deadline -
             std::min(kLeadFactor * cost * count_excess_calls(call, 0), get_timeout(call) / 2);
    };
    if (missing_sample_count_ == 0) return compute_time(failure_cost_);
    // Only failures show the cost. The calls of the sample come from a queue that has stalled, so that a
    // backlog which is being served loses none.
    const TimePoint stall_time = dequeue_time + get_timeout(call) / kStallDivisor;
    return std::min(compute_time(failure_cost_), std::max(compute_time(kMaxAssumedCost), stall_time));
  }

  /// True if the session whose first queued call is `call` must not queue `call_count` more. A session whose
  /// queue moves is not limited, because its calls will not expire there.
  bool is_over_limit(const Call& call, std::size_t call_count, const Clock& clock) const {
    return failure_cost_ * count_excess_calls(call, call_count) > get_timeout(call) / kLimitDivisor &&
           clock.get_recent_time() - call.submit_time > get_timeout(call) / kStallDivisor;
  }

 private:
  /// This many calls fail within a few milliseconds.
  static constexpr std::size_t kExemptCallCount = 2048;
  static constexpr std::int64_t kSampleCallCount = 256;
  /// Decides how early the calls of the first sample fail.
  static constexpr Duration kMaxAssumedCost = std::chrono::microseconds(20);
  /// The thread has other work while it fails calls.
  static constexpr int kLeadFactor = 2;
  /// At the limit, calls wait for 3/5 of their timeout, and failing them takes a third of the thread's time.
  static constexpr int kLimitDivisor = 5;
  static constexpr int kStallDivisor = 4;

  static Duration get_timeout(const Call& call) {
    return std::max(call.deadline, call.submit_time) - call.submit_time;
  }
  static std::size_t get_timeout_class(const Call& call) {
    return std::bit_width(static_cast<std::uint64_t>(get_timeout(call).count()));
  }

  /// Counts the queued calls and `added_count` more, beyond kExemptCallCount. Calls with much longer timeouts
  /// than that of `call` do not count, so that their backlog does not affect it.
  std::int64_t count_excess_calls(const Call& call, std::size_t added_count) const {
    std::size_t count = added_count;
    const std::uint64_t counted_classes = (std::uint64_t{4} << get_timeout_class(call)) - 1;
    for (std::uint64_t mask = class_mask_ & counted_classes; mask != 0; mask &= mask - 1)
      count += call_counts_[std::countr_zero(mask)];
    return static_cast<std::int64_t>(count - std::min(count, kExemptCallCount));
  }

  /// By the bit width of the timeout in nanoseconds, which is at most 63.
  std::array<std::size_t, 64> call_counts_{};
  /// Has a bit for each nonzero element of `call_counts_`.
  std::uint64_t class_mask_ = 0;
  std::size_t total_count_ = 0;
  Duration failure_cost_{};
  Duration last_cost_ = Duration::max();
  Duration sample_duration_{};
  std::int64_t sample_call_count_ = 0;
  int missing_sample_count_ = 1;
};

}  // namespace crpc::detail
