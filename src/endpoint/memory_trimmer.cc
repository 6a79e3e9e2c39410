#include "endpoint/memory_trimmer.h"

#include <malloc.h>

#include "util/large_block_pool.h"

namespace crpc::detail {
namespace {

constexpr Duration kTrimDelay = std::chrono::seconds(1);
/// The peak has ended while the use is below this fraction of it.
constexpr std::size_t kPeakDivisor = 8;

}  // namespace

void MemoryTrimmer::trim_after_peak(std::size_t used_bytes, BlockPool& pool, TimePoint now) {
  trim_time_ =
      used_bytes > peak_bytes_ / kPeakDivisor ? TimePoint::max() : std::min(trim_time_, now + kTrimDelay);
  if (now < trim_time_) return;
  *this = {};
  pool.free_cached_blocks();
  get_buffer_pool().free_cached_blocks();
  HeapReserve::refill_current();
#ifdef __GLIBC__
  malloc_trim(0);  // By itself glibc returns only the top of a heap.
#endif
}

}  // namespace crpc::detail
