#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// Decides whether an idle thread spins or blocks. It is a token bucket of CPU time: spinning spends it, and
/// each wait that spinning ends earns what blocking would have cost. Over any period, spinning therefore
/// costs about as much as the blocking that it replaces, plus a microsecond for each call in a batch, or
/// less.
class SpinBudget {
 public:
  /// Returns how long the current wait may spin.
  Duration get_spin_limit() const { return is_spinning_ ? std::min(balance_, kMaxSpin) : Duration::zero(); }

  /// Records that the thread handled `call_count` calls at once. A wake-up would delay all of the next batch,
  /// and the peer takes longer to produce a larger one.
  void record_batch(std::uint64_t call_count) {
    if (call_count > 1) add_to_balance(kCreditPerCall * static_cast<Duration::rep>(call_count - 1));
  }

  /// Records a wait that ended after `duration` without blocking. `needs_timer` is true if blocking would
  /// have programmed the hardware timer.
  void record_spinning_wait(Duration duration, bool needs_timer) {
    add_to_balance(get_blocking_cost(needs_timer) - std::min(duration, get_spin_limit()));
  }

  /// Records a wait that spun up to the limit and then blocked. `duration` ends when the awaited event
  /// occurred, so it excludes this thread's wake-up.
  void record_blocking_wait(Duration duration, bool needs_timer) {
    const Duration remainder = balance_ - get_spin_limit();
    add_to_balance(std::min(duration, kMaxSpin) / kProbeDivisor - get_spin_limit());
    if (duration >= kMaxSpin)
      balance_ = std::min(balance_, std::max(kMaxSparseBalance, is_spinning_ ? remainder : Duration::zero()));
    // Two threads that wait for each other see short waits only while both spin. A probe by one of them
    // therefore has to start the other.
    is_spinning_ = (is_spinning_ && remainder > Duration::zero()) || balance_ >= kMaxSpin ||
                   (duration < get_blocking_cost(needs_timer) && !was_wait_long_);
    was_wait_long_ = duration >= kMaxSpin;
  }

 private:
  /// The CPU time to block and to be woken in a virtual machine.
  static constexpr Duration kWakeCost = std::chrono::microseconds(17);
  /// The further CPU time to program the timer, and to program it again when the wait ends.
  static constexpr Duration kTimerCost = std::chrono::microseconds(15);
  /// About the time that a peer spends on a call.
  static constexpr Duration kCreditPerCall = std::chrono::microseconds(1);
  /// Covers the wake-up of a peer that has blocked.
  static constexpr Duration kMaxSpin = std::chrono::microseconds(250);
  static constexpr Duration kMaxBalance = 8 * kMaxSpin;
  /// One part in this many of each blocking wait, up to kMaxSpin, is saved for probing whether spinning pays
  /// again.
  static constexpr int kProbeDivisor = 50;
  /// A longer wait is not explained by a blocked peer, so a probe would fail. Such a wait leaves the savings
  /// just short of a probe, which thus takes a run of short waits.
  static constexpr Duration kMaxSparseBalance = kMaxSpin * 5 / 6;

  static Duration get_blocking_cost(bool needs_timer) {
    return needs_timer ? kWakeCost + kTimerCost : kWakeCost;
  }
  void add_to_balance(Duration amount) { balance_ = std::min(balance_ + amount, kMaxBalance); }

  Duration balance_ = kMaxBalance;
  bool is_spinning_ = true;
  bool was_wait_long_ = false;
};

}  // namespace crpc::detail
