#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// A leaky bucket of the server time that one connection uses, in four bytes. A connection is a sparse flow
/// while it uses less than half of an equal share, so the sparse flows together cannot overload the server.
class TimeShare {
 public:
  bool is_sparse(TimePoint now) const { return get_debt(now) < kBurstDebt; }

  void charge_time(Duration duration, std::int64_t connection_count, TimePoint now) {
    empty_time_us_ = truncate_time(now + std::min(kMaxDebt, get_debt(now) + 2 * connection_count * duration));
  }

 private:
  static constexpr Duration kBurstDebt = std::chrono::milliseconds(100);
  static constexpr Duration kMaxDebt = std::chrono::seconds(1);

  static std::uint32_t truncate_time(TimePoint time) {
    return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::microseconds(1));
  }
  Duration get_debt(TimePoint now) const {
    // A time in the past wraps around to a large difference.
    const Duration debt = std::chrono::microseconds(empty_time_us_ - truncate_time(now));
    return debt <= kMaxDebt ? debt : Duration::zero();
  }

  std::uint32_t empty_time_us_ = 0;
};

}  // namespace crpc::detail
