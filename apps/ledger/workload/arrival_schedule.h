#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace ledger {

/// The times of open-loop arrivals. They depend on the rate alone, never on when calls complete.
class ArrivalSchedule {
 public:
  /// A schedule without arrivals.
  ArrivalSchedule() = default;
  /// `rate` is in units (calls, bytes or waves) per second; 0 gives no arrivals. The first arrival comes
  /// `first_units` after `start`.
  ArrivalSchedule(crpc::TimePoint start, double rate, double first_units) {
    if (rate == 0) return;
    next_time_ = start;
    ns_per_unit_ = 1e9 / rate;
    advance_by(first_units);
  }

  crpc::TimePoint get_next_time() const { return next_time_; }

  /// Moves to the next arrival. Exponentially distributed `units` with mean 1 give a Poisson process.
  void advance_by(double units) {
    const double interval_ns = std::min(units * ns_per_unit_ + remainder_ns_, 1e18);
    const auto whole_ns = static_cast<std::int64_t>(interval_ns);
    remainder_ns_ = interval_ns - static_cast<double>(whole_ns);
    next_time_ += crpc::Duration(whole_ns);
  }

  /// Returns the expected number of units that remain before `end`.
  std::uint64_t count_remaining(crpc::TimePoint end) const {
    if (next_time_ >= end) return 0;
    return 1 + static_cast<std::uint64_t>(static_cast<double>((end - next_time_).count() - 1) / ns_per_unit_);
  }

 private:
  crpc::TimePoint next_time_ = crpc::TimePoint::max();
  double ns_per_unit_ = 0;
  double remainder_ns_ = 0.5;  ///< Rounds each time to the nearest nanosecond.
};

}  // namespace ledger
