#pragma once

#include <algorithm>

#include "crpc/types.h"
#include "util/assert.h"

namespace crpc::detail {

/// Decides whether an idle thread spins or blocks. It is a token bucket of CPU time: spinning spends it, and
/// each wait that spinning ends earns what blocking would have cost. Over any period, spinning therefore
/// costs about as much as the blocking that it replaces, or less (journal/idle-spinning.md).
class SpinBudget {
 public:
  /// Returns how long the current wait may spin.
  Duration get_spin_limit() const { return is_spinning_ ? std::min(balance_, kMaxSpin) : Duration::zero(); }

  /// Records a wait that ended after `duration` without blocking.
  void record_spinning_wait(Duration duration) {
    add_to_balance(kBlockingCost - std::min(duration, get_spin_limit()));
  }

  /// Records a wait that spun up to the limit and then blocked. `duration` ends when the awaited event
  /// occurred, so it excludes this thread's wake-up.
  void record_blocking_wait(Duration duration) {
    const Duration remainder = balance_ - get_spin_limit();
    add_to_balance(std::clamp(duration, Duration::zero(), kMaxSpin) / kProbeDivisor - get_spin_limit());
    // Two threads that wait for each other see short waits only while both spin. A probe by one of them
    // therefore has to start the other.
    is_spinning_ =
        (is_spinning_ && remainder > Duration::zero()) || balance_ >= kMaxSpin || duration < kBlockingCost;
  }

 private:
  /// The CPU time to block and to be woken, which is 10 to 35 us in a virtual machine.
  static constexpr Duration kBlockingCost = std::chrono::microseconds(17);
  /// Covers the wake-up of a peer that has blocked.
  static constexpr Duration kMaxSpin = std::chrono::microseconds(250);
  static constexpr Duration kMaxBalance = 8 * kMaxSpin;
  /// One part in this many of each blocking wait, up to kMaxSpin, is saved for probing whether spinning pays
  /// again.
  static constexpr int kProbeDivisor = 50;

  void add_to_balance(Duration amount) {
    balance_ = std::min(balance_ + amount, kMaxBalance);
    CRPC_ASSERT(balance_ >= Duration::zero());
  }

  Duration balance_ = kMaxBalance;
  bool is_spinning_ = true;
};

}  // namespace crpc::detail
