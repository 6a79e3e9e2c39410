#include "core/congestion/rtt_prober.h"

namespace crpc::detail {
namespace {

// A period is a power of two of clock ticks, so that probes coincide even if the periods differ.
constexpr double kMinRoundsPerPeriod = 64;
constexpr double kMinPeriodTicks = 32;
constexpr double kMaxPeriodTicks = 32768;
constexpr double kProbeFraction = 0.0625;
/// The queue needs this part of a probe to empty.
constexpr double kSettlingFraction = 0.6;
/// The standing delays of a longer path differ by at most this fraction.
constexpr double kMaxPathVariation = 0.125;

}  // namespace

bool RttProber::start_due_probe(const AckSample& sample, double round_time, bool is_incast) {
  max_round_time_ = std::max(max_round_time_, round_time);
  const std::uint16_t clock = sample.load.clock;
  const unsigned changed_bits = clock ^ std::exchange(clock_, clock).value_or(clock);
  if (changed_bits < kMinPeriodTicks || is_probing()) return false;
  const double min_ticks = kMinRoundsPerPeriod * max_round_time_ / to_microseconds(kLoadClockTick);
  const unsigned full_ticks =
      std::bit_ceil(static_cast<unsigned>(std::clamp(min_ticks, kMinPeriodTicks, kMaxPeriodTicks)));
  const unsigned period_ticks = is_incast || follows_path_
                                    ? full_ticks
                                    : std::clamp<unsigned>(2 * period_ticks_, kMinPeriodTicks, full_ticks);
  if (changed_bits < period_ticks) return false;
  period_ticks_ = period_ticks;

  const TimePoint start_time = sample.now - (clock & (period_ticks - 1)) * kLoadClockTick;
  const double duration = kProbeFraction * std::clamp<double>(min_ticks, full_ticks, 4.0 * full_ticks) *
                          to_microseconds(kLoadClockTick);
  sample_start_time_ = start_time + from_microseconds(kSettlingFraction * duration);
  end_time_ = start_time + from_microseconds(duration);
  max_round_time_ = 0;
  has_joined_ = false;
  delay_sum_ = 0;
  sample_count_ = 0;
  return true;
}

void RttProber::record_probe_sample(const AckSample& sample, double max_delay) {
  if (sample.send_time <= sample_start_time_) return;
  if (sample.send_time <= end_time_) {
    delay_sum_ += std::clamp(to_microseconds(sample.network_rtt - sample.base_rtt), 1e-3, max_delay);
    ++sample_count_;
    return;
  }
  end_time_ = {};
  const double previous_delay = standing_delay_;
  standing_delay_ =
      std::max(0.0, to_microseconds(std::exchange(min_rtt_, Duration::max()) - sample.base_rtt));
  if (follows_path_ && has_joined_ && detect_longer_path(previous_delay)) {
    path_rtt_ = sample.base_rtt + from_microseconds(standing_delay_);
    floor_ = get_jitter();
    standing_delay_ = 0;
  } else if (sample_count_ > 0) {
    const double mean_delay = delay_sum_ / sample_count_;
    const double estimate = has_joined_ ? mean_delay : std::min(mean_delay, floor_);
    floor_ += (estimate - floor_) * sample_count_ / (sample_count_ + 1);
  }
}

// The queue of transfers that follow another server's clock outlasts a probe too. If each sender took it for
// the path, it would grow in every period. It arises one target at a time and varies, whereas a path changes
// in one step and then stays.
bool RttProber::detect_longer_path(double previous_delay) {
  const double min_step = min_path_step_;
  if (previous_delay > kEmptyQueueFraction * min_step) min_path_step_ = kMinPathChange;
  const bool is_constant = std::abs(standing_delay_ - previous_delay) < kMaxPathVariation * previous_delay;
  return standing_delay_ > (is_constant ? min_step : kMinPathChange);
}

}  // namespace crpc::detail
