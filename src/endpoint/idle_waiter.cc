#include "crpc/idle_waiter.h"

#include <sched.h>
#include <sys/prctl.h>

namespace crpc {
namespace {

/// A longer timeout rarely precedes the scheduler's tick, for which the hardware timer is programmed anyway.
/// It also need not be exact.
constexpr Duration kMaxPreciseTimeout = std::chrono::milliseconds(2);
/// Bounds the spinning before a timer.
constexpr Duration kMaxWakeLatency = std::chrono::microseconds(40);
constexpr Duration kWakeLatencyStep = std::chrono::nanoseconds(500);
/// A yield that takes less has run no other thread.
constexpr Duration kMinContextSwitchTime = std::chrono::microseconds(4);
constexpr Duration kYieldInterval = std::chrono::microseconds(25);

/// Removes the calling thread's timer slack, which by default delays each timeout by 50 us. The thread may
/// belong to the application, so the previous value is restored.
class PreciseTimerScope {
 public:
  PreciseTimerScope() : slack_nanoseconds_(prctl(PR_GET_TIMERSLACK)) { set_slack(1); }
  PreciseTimerScope(const PreciseTimerScope&) = delete;
  PreciseTimerScope& operator=(const PreciseTimerScope&) = delete;
  ~PreciseTimerScope() { set_slack(slack_nanoseconds_); }

 private:
  void set_slack(int nanoseconds) const {
    if (slack_nanoseconds_ > 1) prctl(PR_SET_TIMERSLACK, static_cast<std::uintptr_t>(nanoseconds));
  }

  int slack_nanoseconds_;
};

}  // namespace

void IdleWaiter::record_work(TimePoint event_time, TimePoint end_time, std::uint64_t call_count) {
  const Duration duration = std::max(event_time - last_work_time_, Duration::zero());
  if (state_ == State::kSpinning) budget_.record_spinning_wait(duration, needs_timer_);
  if (state_ == State::kBlocked) budget_.record_blocking_wait(duration, needs_timer_);
  budget_.record_batch(call_count);
  state_ = State::kWorking;
  last_work_time_ = end_time;
}

void IdleWaiter::wait_for_work(TimePoint now, TimePoint wake_time,
                               const std::function<void(Duration)>& block) {
  if (wake_time <= now) return;
  const Duration timeout = wake_time == TimePoint::max() ? Duration::max() : wake_time - now;
  needs_timer_ = timeout <= kMaxPreciseTimeout;
  if (timeout <= wake_latency_ ||
      (state_ != State::kBlocked && now - last_work_time_ < budget_.get_spin_limit())) {
    state_ = std::max(state_, State::kSpinning);
    if (now >= next_yield_time_) yield_cpu(now);
    return;
  }
  state_ = State::kBlocked;
  needs_timer_ ? block_precisely(now, timeout - wake_latency_, block) : block(timeout);
}

// The peer may need this CPU. While no other thread does, frequent yields would only delay the next poll.
void IdleWaiter::yield_cpu(TimePoint now) {
  sched_yield();
  const TimePoint end_time = std::chrono::steady_clock::now();
  if (end_time - now >= kMinContextSwitchTime) shared_cpu_end_time_ = end_time + kYieldInterval;
  if (end_time >= shared_cpu_end_time_) next_yield_time_ = end_time + kYieldInterval;
}

void IdleWaiter::block_precisely(TimePoint now, Duration timeout,
                                 const std::function<void(Duration)>& block) {
  const PreciseTimerScope scope;
  block(timeout);
  const Duration latency = std::chrono::steady_clock::now() - (now + timeout);
  if (latency < Duration::zero()) return;
  wake_latency_ = std::clamp(wake_latency_ + (latency > wake_latency_ ? 1 : -3) * kWakeLatencyStep,
                             Duration::zero(), kMaxWakeLatency);
}

}  // namespace crpc
