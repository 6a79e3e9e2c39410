#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <optional>

#include "crpc/call_result.h"
#include "runtime/adaptive_spinner.h"

namespace crpc::detail {

/// Covers a round trip within a datacenter (journal/client-runtime.md).
inline constexpr Duration kResultSpinDuration = std::chrono::microseconds(100);

/// Passes one result to a waiting thread, on whose stack it lives. It uses a futex directly because the
/// waiter may destroy it before the wake-up is sent, which std::atomic::notify_one does not allow.
class ResultWaiter {
 public:
  void set_result(const CallResult& result) {
    result_.emplace(result);
    void* futex_address = &state_;
    if (state_.exchange(kReady, std::memory_order_release) == kBlocked) {
      syscall(SYS_futex, futex_address, FUTEX_WAKE_PRIVATE, 1);
    }
  }

  bool is_ready() const { return state_.load(std::memory_order_acquire) == kReady; }

  CallResult wait_for_result() {
    thread_local AdaptiveSpinner spinner;
    std::uint32_t expected = kPending;
    if (!is_ready() && !spinner.spin_until(kResultSpinDuration, [this] { return is_ready(); }) &&
        state_.compare_exchange_strong(expected, kBlocked)) {
      while (!is_ready()) syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kBlocked, nullptr);
    }
    return std::move(*result_);
  }

 private:
  static constexpr std::uint32_t kPending = 0;
  static constexpr std::uint32_t kBlocked = 1;
  static constexpr std::uint32_t kReady = 2;

  std::atomic<std::uint32_t> state_{kPending};
  std::optional<CallResult> result_;
};

}  // namespace crpc::detail
