#pragma once

#include <cstdint>
#include <functional>

#include "crpc/detail/coroutine_traits.h"
#include "crpc/detail/spin_budget.h"

namespace crpc {

/// The way in which Endpoint::run_once waits, for a foreign event loop. It spins while that costs less CPU
/// time than blocking, and it ends short blocking waits on time. One thread uses it.
class IdleWaiter {
 public:
  /// Call it after each iteration that did work. That work became ready at `event_time`, for which the start
  /// of the iteration is a good estimate. `call_count` is the number of handlers and callbacks that it ran.
  void record_work(TimePoint event_time, TimePoint end_time, std::uint64_t call_count = 1);

  /// Call it after an iteration at `now` that found no work. It either returns soon, or calls `block`,
  /// which waits for an event for at most `timeout`. That is Duration::max() if `wake_time` is
  /// TimePoint::max().
  void wait_for_work(TimePoint now, TimePoint wake_time, const std::function<void(Duration timeout)>& block);
  void wait_for_work(TimePoint, TimePoint,
                     detail::CoroutineFunction<Duration> auto) = delete;  // It must block.

 private:
  /// How the thread has waited since the last work.
  enum class State : std::uint8_t { kWorking, kSpinning, kBlocked };

  void yield_cpu(TimePoint now);
  void block_precisely(TimePoint now, Duration timeout, const std::function<void(Duration)>& block);

  detail::SpinBudget budget_;
  TimePoint last_work_time_;
  TimePoint next_yield_time_;
  /// Until this time, another thread counts as present on the CPU.
  TimePoint shared_cpu_end_time_;
  /// The lower quartile of the time from the expiry of a timeout until the thread runs.
  Duration wake_latency_{};
  State state_ = State::kWorking;
  bool needs_timer_ = false;
};

}  // namespace crpc
