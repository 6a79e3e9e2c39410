#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace crpc::detail {

/// The number of calls that one poll takes from a Client's ring. A poll sends a bounded number of batches, so
/// on a saturated thread this decides their length. It is best just below the point where the connections are
/// full: a further call moves to its session's queue, which costs far more than waiting in the ring
/// (journal/client-runtime.md).
class IntakeLimit {
 public:
  /// Three quarters of the full batches that one poll can send.
  static constexpr std::size_t kMaxRequestBytes = std::size_t{192} << 10;

  bool is_reached(std::size_t call_count, std::size_t request_bytes) const {
    if (call_count < kMinCalls && request_bytes < kMaxRequestBytes / 2) return false;
    return static_cast<std::int64_t>(call_count) >= call_count_ || request_bytes >= kMaxRequestBytes;
  }

  /// Records a poll that reached the limit with `taken_count` calls, of which `queued_count` were queued.
  void record_poll(std::size_t taken_count, std::size_t queued_count) {
    call_count_ = std::min(call_count_, static_cast<std::int64_t>(taken_count));
    const std::int64_t error = call_count_ / kTargetDivisor - static_cast<std::int64_t>(queued_count);
    call_count_ = std::clamp(call_count_ + std::max((error + kGainDivisor) / kGainDivisor, -kMaxDecrease),
                             std::int64_t{0}, kMaxCalls);
  }

 private:
  /// Calls to a slow server are queued whatever the limit, and must not throttle the others.
  static constexpr std::size_t kMinCalls = 320;
  /// Bounds the time between two reads of the socket.
  static constexpr std::int64_t kMaxCalls = 1024;
  /// About one call in this many may be queued.
  static constexpr std::int64_t kTargetDivisor = 128;
  /// A change shows only after a pass over all connections, which takes dozens of polls.
  static constexpr std::int64_t kGainDivisor = 2;
  static constexpr std::int64_t kMaxDecrease = 8;

  std::int64_t call_count_ = 512;
};

}  // namespace crpc::detail
