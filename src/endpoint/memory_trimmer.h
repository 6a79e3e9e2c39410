#pragma once

#include <algorithm>
#include <cstddef>

#include "crpc/types.h"
#include "util/block_pool.h"

namespace crpc::detail {

/// Returns free memory to the kernel once an endpoint's use has stayed far below a peak. The allocator and
/// the pool of large blocks would keep it.
class MemoryTrimmer {
 public:
  /// Call it after each poll.
  void record_usage(std::size_t used_bytes, BlockPool& pool, TimePoint now) {
    peak_bytes_ = std::max(peak_bytes_, used_bytes);
    if (peak_bytes_ >= kMinPeakBytes) [[unlikely]]
      trim_after_peak(used_bytes, pool, now);
  }
  TimePoint get_trim_time() const { return trim_time_; }

 private:
  /// Trimming stalls the thread, and the next peak faults the pages in again.
  static constexpr std::size_t kMinPeakBytes = std::size_t{32} << 20;

  void trim_after_peak(std::size_t used_bytes, BlockPool& pool, TimePoint now);

  std::size_t peak_bytes_ = 0;
  TimePoint trim_time_ = TimePoint::max();
};

}  // namespace crpc::detail
