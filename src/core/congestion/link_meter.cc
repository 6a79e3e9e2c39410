#include "core/congestion/link_meter.h"

#include "core/congestion/queue_target.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kFirstSampleBytes = 8000;
constexpr std::size_t kSampleBytes = 500000;
constexpr Duration kMinPause = std::chrono::microseconds(200);
constexpr Duration kMinSampleDuration = std::chrono::milliseconds(1);
constexpr Duration kMaxSampleDuration = std::chrono::milliseconds(100);
/// In bytes per microsecond. Above it, the samples follow each other within about 3 ms.
constexpr double kMaxSlowLinkRate = 80;
constexpr double kIncastMeanBytes = 100000;
constexpr Duration kMinIncastMeanInterval = std::chrono::milliseconds(2);
/// A lost answer also wastes a part of its request's bytes.
constexpr double kRepetitionWeight = 1.5;
/// Keeps a single lossy flow above kIncastShare.
constexpr double kMinDeliveredFraction = 0.125;

}  // namespace

bool LinkMeter::try_add_report(const LoadReport& report, TimePoint now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  if (start_time_ == TimePoint{})
    start_time_ = report.arrival_time != TimePoint{} ? report.arrival_time : now;
  for (const auto direction : {LoadReport::kReceived, LoadReport::kSent})
    sample_.byte_counts[direction] += report.byte_counts[direction];
  // Each sender of an incast needs many rounds to measure the loss of answers, so the mean rate omits it.
  sample_.weighted_rate_sum +=
      std::max(report.weighted_rate_sum - kRepetitionWeight * report.repeated_rate_sum,
               kMinDeliveredFraction * report.weighted_rate_sum);
  mean_sample_bytes_ +=
      static_cast<double>(report.byte_counts[LoadReport::kReceived] + report.byte_counts[LoadReport::kSent]);
  sample_.arrival_time = std::max(sample_.arrival_time, report.arrival_time);
  update_load(now);
  update_incast_mean(now);
  return true;
}

void LinkMeter::record_resumption(TimePoint arrival_time) {
  const std::lock_guard lock(mutex_);
  if (has_complete_sample_) {
    const TimePoint pause_time = std::max(sample_.arrival_time, start_time_);
    const Duration kept_duration = std::max(kMinPause, (pause_time - start_time_) / 16);
    start_time_ += std::max(Duration::zero(), arrival_time - pause_time - kept_duration);
  }
  sample_.arrival_time = std::max(sample_.arrival_time, arrival_time);
}

void LinkMeter::update_load(TimePoint now) {
  const auto [received_bytes, sent_bytes] = sample_.byte_counts;
  const std::size_t byte_count = std::max(received_bytes, sent_bytes);
  if (byte_count == 0) {
    rate_codes_.store({}, std::memory_order_relaxed);
    start_time_ = {};
    has_complete_sample_ = false;
    return;
  }
  // The current pause may yet turn out to be idle time.
  if (now - sample_.arrival_time < kMaxSampleDuration) now = sample_.arrival_time;
  const Duration elapsed = now - start_time_;
  const bool is_complete = elapsed >= (byte_count >= kSampleBytes ? kMinSampleDuration : kMaxSampleDuration);
  // Until the first figures, each sender of an incast takes the link for its own, so those cannot wait.
  if (!is_complete && (has_complete_sample_ || byte_count < kFirstSampleBytes || elapsed < kMinPause)) return;
  rate_codes_.store({encode_rate(static_cast<double>(byte_count) / to_microseconds(elapsed)),
                     encode_rate(sample_.weighted_rate_sum / mean_sample_bytes_)},
                    std::memory_order_relaxed);
  if (!is_complete) return;
  has_complete_sample_ = true;
  // Half of a sample stays in the next, and less of it after a pause.
  const int shift = static_cast<int>(std::clamp<Duration::rep>(2 * elapsed / kMaxSampleDuration - 1, 1, 32));
  start_time_ = now - std::min(elapsed, kMaxSampleDuration) / 2;
  for (std::size_t& count : sample_.byte_counts) count >>= shift;
  sample_.weighted_rate_sum = std::ldexp(sample_.weighted_rate_sum, -shift);
  mean_sample_bytes_ = std::ldexp(mean_sample_bytes_, -shift);
  mean_time_ = now;
}

// The senders of an incast overflow the queue until the mean rate has followed them down, and a sample of a
// slow link takes too long for that. The total rate needs the whole sample, because the senders pause
// together.
void LinkMeter::update_incast_mean(TimePoint now) {
  if (mean_sample_bytes_ < kIncastMeanBytes || now - mean_time_ < kMinIncastMeanInterval) return;
  const RateCodes codes = rate_codes_.load(std::memory_order_relaxed);
  const double mean_rate = sample_.weighted_rate_sum / mean_sample_bytes_;
  const double total_rate = decode_rate(codes.total);
  if (total_rate > kMaxSlowLinkRate || mean_rate >= kIncastShare * total_rate) return;
  rate_codes_.store({codes.total, encode_rate(mean_rate)}, std::memory_order_relaxed);
  sample_.weighted_rate_sum /= 2;
  mean_sample_bytes_ /= 2;
  mean_time_ = now;
}

}  // namespace crpc::detail
