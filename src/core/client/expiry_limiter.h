#pragma once

#include <algorithm>
#include <utility>

#include "core/client/peer.h"
#include "util/clock.h"

namespace crpc::detail {

/// Admits calls to stalled queues no faster than the thread can later fail them. Queueing a call costs less
/// than failing it, so the thread would otherwise fall ever further behind their deadlines.
class ExpiryLimiter {
 public:
  /// This many calls fail within a few milliseconds, so a shorter backlog is not limited.
  static constexpr std::size_t kExemptCallCount = 2048;

  /// Completing `call_count` failed calls, with their callbacks, lasted from `start_time` to `now`.
  void record_failures(std::size_t call_count, TimePoint start_time, TimePoint now) {
    if (start_time >= sample_expiry_time_) {
      sample_duration_ = {};
      sample_call_count_ = 0;
      sample_expiry_time_ = now + kCostLifetime;
    }
    sample_duration_ += now - start_time;
    sample_call_count_ += static_cast<std::int64_t>(call_count);
    if (sample_call_count_ < kSampleCallCount) return;
    const Duration cost = sample_duration_ / sample_call_count_;
    sample_expiry_time_ = {};
    // The lower of two samples excludes one that spans a preemption.
    failure_cost_ = std::min(cost, std::exchange(last_cost_, cost));
    cost_expiry_time_ = now + kCostLifetime;
  }

  /// `call` is about to enter the queue of its session.
  void add_call(const Call& call) {
    if (find_stalled_call(*call.session, call.submit_time) == nullptr) return;
    const Duration cost = call.submit_time < cost_expiry_time_ ? failure_cost_ : kTypicalFailureCost;
    // The thread has other work while it fails calls.
    busy_time_ = std::max(busy_time_, call.submit_time) + cost * 3 / 2;
  }

  /// True if `session` must not queue another call at `now`.
  bool is_over_limit(const ClientSession& session, TimePoint now) const {
    const Call* const call = busy_time_ > now ? find_stalled_call(session, now) : nullptr;
    return call != nullptr && busy_time_ - now > get_tolerance(*call);
  }

 private:
  static constexpr std::int64_t kSampleCallCount = 256;
  static constexpr Duration kTypicalFailureCost = std::chrono::microseconds(1);
  /// Of a cost and of an incomplete sample: the calls of a later stall may have other callbacks.
  static constexpr Duration kCostLifetime = std::chrono::seconds(1);

  /// Returns both how long a queue must stand to be stalled, and how much work may then accumulate.
  static Duration get_tolerance(const Call& call) {
    return (std::max(call.deadline, call.submit_time) - call.submit_time) / 10;
  }
  /// Returns the first queued call of `session`, or null if its queue moves: its calls do not expire there.
  static const Call* find_stalled_call(const ClientSession& session, TimePoint now) {
    const CallList& queue = session.queue.empty() ? session.large_queue : session.queue;
    if (queue.empty()) return nullptr;
    const Call& call = queue.front();
    return now - std::max(call.submit_time, session.dequeue_time) > get_tolerance(call) ? &call : nullptr;
  }

  /// When the thread would be done if it failed each call to a stalled queue at its submission.
  TimePoint busy_time_;
  Duration failure_cost_ = kTypicalFailureCost;
  TimePoint cost_expiry_time_;
  Duration last_cost_ = Duration::max();
  TimePoint sample_expiry_time_;
  Duration sample_duration_{};
  std::int64_t sample_call_count_ = 0;
};

}  // namespace crpc::detail
