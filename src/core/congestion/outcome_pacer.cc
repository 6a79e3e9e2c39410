#include "core/congestion/outcome_pacer.h"

namespace crpc::detail {
namespace {

/// This much leaves without a delay after a pause.
constexpr double kBurstBytes = 8000;
/// Bounds the cost of a rate that is too low. A longer limit gained nothing (journal/incast-of-responses.md).
constexpr Duration kMaxDelay = std::chrono::milliseconds(5);

}  // namespace

Duration OutcomePacer::reserve_bytes(std::size_t byte_count, TimePoint now) {
  const std::uint8_t rate_code = rate_code_.load(std::memory_order_relaxed);
  if (rate_code == 0) return Duration::zero();
  const double rate = decode_rate(rate_code);
  const Duration duration = from_microseconds(static_cast<double>(byte_count) / rate);
  const TimePoint min_time = now - from_microseconds(kBurstBytes / rate);
  TimePoint end_time = end_time_.load(std::memory_order_relaxed);
  TimePoint send_time;
  do {
    send_time = std::clamp(end_time, min_time, now + kMaxDelay);
  } while (!end_time_.compare_exchange_weak(end_time, send_time + duration, std::memory_order_relaxed));
  return std::max(send_time - now, Duration::zero());
}

}  // namespace crpc::detail
