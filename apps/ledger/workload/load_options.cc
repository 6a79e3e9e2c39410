#include "workload/load_options.h"

#include <fmt/format.h>

namespace ledger {

constexpr std::int64_t kMaxTimelineIntervals = 20'000;

void finalize_options(LoadOptions& options) {
  options.workload.seed = options.process.seed;
  if (options.endpoint_count == 0) options.endpoint_count = options.process.thread_count;
  options.process.thread_count = std::min(options.process.thread_count, options.endpoint_count);

  const bool has_bulk_size =
      std::max(options.bulk_request_bytes.maximum, options.bulk_response_bytes.maximum) > kHeaderBytes;
  const bool has_bulk_load = options.bulk_depth > 0 || options.bulk_rate > 0;
  if (has_bulk_load && !has_bulk_size) {
    throw crpc::Error(
        "--bulk-depth and --bulk-rate require --bulk-request-bytes or --bulk-response-bytes above 32");
  }
  if (has_bulk_size && !has_bulk_load && !options.has_explicit_bulk_load) options.bulk_depth = 1;
  if (options.rate == 0 && options.depth == 0 && options.wave_calls == 0 && !has_bulk_size) {
    throw crpc::Error(
        "no load: give --rate, --depth, --wave-calls, --bulk-request-bytes or --bulk-response-bytes");
  }
  if (options.timeline_interval.count() > 0 &&
      options.duration / options.timeline_interval > kMaxTimelineIntervals) {
    throw crpc::Error(fmt::format("--timeline-ms gives {} intervals; the limit is {}",
                                  options.duration / options.timeline_interval, kMaxTimelineIntervals));
  }
}

crpc::TimePoint compute_start_time(const LoadOptions& options) {
  const crpc::Duration delay =
      crpc::Duration(options.start_at_unix_ns) - std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::steady_clock::now() + std::max<crpc::Duration>(delay, std::chrono::milliseconds(2));
}

}  // namespace ledger
