#pragma once

#include <cstdint>

#include "util/clock.h"

namespace crpc::detail {

/// Reads the steady clock at most once in `max_age_cycles`, by default about 2 us. One thread uses it.
class RecentTimeCache {
 public:
  RecentTimeCache() = default;
  explicit RecentTimeCache(std::uint64_t max_age_cycles) : max_age_cycles_(max_age_cycles) {}

  TimePoint get_time() {
#ifdef __x86_64__
    // Unlike the kernel's clock, an unordered read of the cycle counter does not drain the pipeline.
    const std::uint64_t cycle_count = __builtin_ia32_rdtsc();
    if (cycle_count - reading_cycle_count_ <= max_age_cycles_) return reading_;
    reading_cycle_count_ = cycle_count;
#endif
    return reading_ = std::chrono::steady_clock::now();
  }

 private:
  [[maybe_unused]] std::uint64_t max_age_cycles_ = 4096;
  [[maybe_unused]] std::uint64_t reading_cycle_count_ = 0;
  TimePoint reading_;
};

class SteadyClock final : public Clock {
 public:
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  TimePoint get_recent_time() const override { return cache_.get_time(); }
  TimePoint get_coarse_time() const override { return coarse_cache_.get_time(); }
  std::chrono::system_clock::time_point get_system_time() const override {
    return std::chrono::system_clock::now();
  }

 private:
  mutable RecentTimeCache cache_;
  mutable RecentTimeCache coarse_cache_{40960};
};

}  // namespace crpc::detail
