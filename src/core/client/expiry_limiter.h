#pragma once

#include <algorithm>
#include <utility>

#include "core/client/peer.h"
#include "util/clock.h"

namespace crpc::detail {

/// Keeps the queued calls to what the thread can fail by their deadlines, because queueing a call costs less
/// than failing it. It limits the rate into stalled queues, and selects an excess to fail early.
class ExpiryLimiter {
 public:
  /// This many calls fail within a few milliseconds, so a shorter backlog is not limited.
  static constexpr std::size_t kExemptCallCount = 2048;

  /// `call_count` calls with deadlines up to `max_deadline` must fail now.
  struct Excess {
    std::size_t call_count = 0;
    TimePoint max_deadline;
  };

  /// Completing `call_count` failed calls, with their callbacks, lasted from `start_time` to `now`.
  void record_failures(std::size_t call_count, TimePoint start_time, TimePoint now) {
    if (std::exchange(has_early_failures_, false)) {
      const Duration early_cost = (now - start_time) / static_cast<std::int64_t>(call_count);
      // A callback may do less for queue_full than for the timeout that the other calls will get.
      if (now < cost_expiry_time_ && early_cost < failure_cost_) return;
      if (now >= cost_expiry_time_) {
        const bool is_first = early_cost_expiry_time_ <= now;
        early_cost_expiry_time_ =
            std::max({early_cost_expiry_time_, now + kCostLifetime, excess_.max_deadline});
        failure_cost_ = last_cost_ = is_first ? early_cost : std::min(failure_cost_, early_cost);
      }
    }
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
    if (!is_stalled(*call.session, call.submit_time)) return;
    busy_time_ = std::max(busy_time_, call.submit_time) + get_cost(kTypicalFailureCost, call.submit_time);
  }
  /// The first queued call of `session` may have changed.
  static void record_first_call(ClientSession& session) {
    const Call& call = (session.queue.empty() ? session.large_queue : session.queue).front();
    session.progress_time = std::max(session.progress_time, call.submit_time);
    session.stall_tolerance = get_tolerance(call);
  }
  /// Every call that enters a queue, and every one that leaves it.
  void add_deadline(DetachedCall& call) {
    if (++deadline_count_ % kCallsPerDeadline != 0) return;
    insert_call(deadlines_, call);
    schedule_check(call, call.submit_time);
  }
  void remove_deadline(DetachedCall& call) { erase_call(deadlines_, call); }

  /// Returns when find_excess next has work. The rest of a backlog that is failing early is not exempt.
  TimePoint get_check_time(bool has_backlog) const {
    return has_backlog || check_time_ < early_failure_expiry_time_ ? check_time_ : TimePoint::max();
  }
  /// Fails calls as late as possible: even if their server answered now, as many would complete too late.
  /// The result stays in effect until record_early_failures has counted it.
  Excess find_excess(TimePoint now) {
    if (now < check_time_ || excess_.call_count > 0) return excess_;
    check_time_ = TimePoint::max();
    const bool is_guess = now >= std::max(cost_expiry_time_, early_cost_expiry_time_);
    const Duration cost = std::max(
        get_cost(is_guess ? std::min(failure_cost_, kHighFailureCost) : failure_cost_, now), Duration(1));
    // When the calls so far would have failed: all from now on, and each from its deadline on.
    TimePoint early_end_time = now;
    TimePoint end_time = now;
    Duration slack = kCostLifetime / 10;
    std::size_t scanned_count = 0;
    bool needs_sample = false;
    for (const Call& call : deadlines_) {
      if (call.deadline == TimePoint::max()) break;
      ++scanned_count;
      if (is_guess || !may_fail_early(call, now)) schedule_check(call, now);
      if (!may_fail_early(call, now)) continue;
      const bool is_likely_to_expire = is_half_expired(call, now) && is_stalled(*call.session, now);
      const Duration duration =
          (is_guess && is_likely_to_expire ? get_cost(kMaxFailureCost, now) : cost) * kCallsPerDeadline;
      early_end_time += duration;
      end_time = add_saturating(std::max(end_time, call.deadline), duration);
      if (end_time - kMaxLateness <= call.deadline) continue;
      if (is_guess && is_likely_to_expire) {
        needs_sample = true;
        excess_.max_deadline = call.deadline;
      }
      if (call.deadline - early_end_time >= slack - kMaxLateness) continue;
      slack = call.deadline - early_end_time + kMaxLateness;
      excess_.max_deadline = call.deadline;
    }
    // The guess may be far too low, so a backlog that needs a sample gives it as soon as its calls may fail.
    if (needs_sample) slack = Duration::zero();
    check_time_ = std::min(check_time_, now + slack);
    if (slack >= cost * kCallsPerDeadline) return excess_;
    // The further calls pay for the next scan.
    excess_.call_count = static_cast<std::size_t>(kCallsPerDeadline - slack / cost) + scanned_count;
    // Until the sample is complete, the excess may not exist, so the early failures start at one and double.
    if (now >= cost_expiry_time_)
      excess_.call_count = std::min<std::size_t>(excess_.call_count, is_guess ? 1 : sample_call_count_);
    return excess_;
  }
  /// Zero means that no call of the excess is left.
  void record_early_failures(std::size_t call_count, TimePoint now) {
    has_early_failures_ = call_count > 0;
    if (has_early_failures_) early_failure_expiry_time_ = now + kCostLifetime;
    excess_.call_count = call_count > 0 ? excess_.call_count - call_count : 0;
    check_time_ = call_count > 0 ? now : now + kMaxLateness;
  }
  /// A queue that moves may still empty in time, so its calls keep half of their timeout.
  static bool may_fail_early(const Call& call, TimePoint now) {
    return is_half_expired(call, now) || is_stalled(*call.session, now);
  }

  /// True if `session` must not queue another call at `now`.
  bool is_over_limit(const ClientSession& session, TimePoint now) const {
    return busy_time_ > now && is_stalled(session, now) && busy_time_ - now > session.stall_tolerance;
  }

 private:
  static constexpr std::int64_t kSampleCallCount = 256;
  static constexpr Duration kTypicalFailureCost = std::chrono::microseconds(1);
  /// The first early failure measures the cost. If these guesses are too low, it comes too late. The second
  /// applies once a stalled call has spent half of its timeout.
  static constexpr Duration kHighFailureCost = std::chrono::microseconds(2);
  static constexpr Duration kMaxFailureCost = std::chrono::microseconds(20);
  /// Of a cost and of an incomplete sample: the calls of a later stall may have other callbacks.
  static constexpr Duration kCostLifetime = std::chrono::seconds(1);

  static constexpr std::int64_t kCallsPerDeadline = 64;
  static constexpr Duration kMaxLateness = std::chrono::milliseconds(4);

  void schedule_check(const Call& call, TimePoint time) {
    check_time_ = std::min(check_time_, time + std::max(get_tolerance(call), kMaxLateness));
  }
  /// The thread has other work while it fails calls.
  Duration get_cost(Duration default_cost, TimePoint now) const {
    return (now < cost_expiry_time_ ? failure_cost_ : default_cost) * 3 / 2;
  }
  /// Returns both how long a queue must stand to be stalled, and how much work may then accumulate.
  static Duration get_tolerance(const Call& call) {
    return (std::max(call.deadline, call.submit_time) - call.submit_time) / 10;
  }
  static bool is_half_expired(const Call& call, TimePoint now) {
    return call.deadline - now < now - call.submit_time;
  }
  /// The calls of a queue that moves do not expire there.
  static bool is_stalled(const ClientSession& session, TimePoint now) {
    return session.queued_count > 0 && now - session.progress_time > session.stall_tolerance;
  }

  /// When the thread would be done if it failed each call to a stalled queue at its submission.
  TimePoint busy_time_;
  Duration failure_cost_ = kHighFailureCost;
  /// Until the first, `failure_cost_` is that of a whole sample. Until the second, of the latest early
  /// failures.
  TimePoint cost_expiry_time_;
  TimePoint early_cost_expiry_time_;
  Duration last_cost_ = Duration::max();
  TimePoint sample_expiry_time_;
  Duration sample_duration_{};
  std::int64_t sample_call_count_ = 0;
  /// One queued call in kCallsPerDeadline. It has no sequence, so that hook is free.
  CallSet<SequenceTag, TimePoint, &Call::deadline> deadlines_;
  std::uint32_t deadline_count_ = 0;
  TimePoint check_time_ = TimePoint::max();
  Excess excess_;
  TimePoint early_failure_expiry_time_;
  bool has_early_failures_ = false;
};

}  // namespace crpc::detail
