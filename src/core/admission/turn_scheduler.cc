#include "core/admission/turn_scheduler.h"

#include <algorithm>

namespace crpc::detail {
namespace {

// The server does not know the round-trip times, but timeouts are set in proportion to them.
constexpr int kPeriodsPerBudget = 32;
constexpr Duration kMinPeriod = std::chrono::milliseconds(10);
constexpr Duration kMaxPeriod = std::chrono::milliseconds(250);
/// A transfer moves for this many periods before its own rate is judged.
constexpr int kTrialPeriodCount = 5;
constexpr int kStallPeriodCount = 4;

/// A reservation is this multiple of the rate that would just meet the deadline.
constexpr double kRateMargin = 2;
/// During overload, messages are admitted up to this part of the total rate.
constexpr double kMaxAdmittedLoad = 0.5;
/// An overload ends if the total rate falls below this part of its initial value. It can halve merely because
/// other threads of the server share the link.
constexpr double kMinKeptRateRatio = 0.25;
/// A rate above this multiple of the estimate is still growing, and says nothing of the capacity.
constexpr double kGrowthRatio = 1.1;
/// The estimate of the total rate falls slowly, because too low a value makes transfers wait needlessly.
constexpr double kRisingRateGain = 0.25;
constexpr double kFallingRateGain = 0.04;

Duration compute_period(const Turn& turn) {
  return std::clamp(turn.budget / kPeriodsPerBudget, kMinPeriod, kMaxPeriod);
}

double compute_rate(std::size_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) / static_cast<double>(std::max(duration, Duration(1)).count());
}

double compute_needed_rate(const Turn& turn, TimePoint now) {
  return compute_rate(turn.message_bytes - turn.offset, turn.deadline - now);
}

bool is_too_slow(const Turn& turn, TimePoint now) {
  const Duration elapsed = now - turn.start_time;
  return elapsed >= kTrialPeriodCount * compute_period(turn) &&
         compute_rate(turn.offset - turn.start_offset, elapsed) < compute_needed_rate(turn, now);
}

void start_turn(Turn& turn, TimePoint now) {
  turn.is_waiting = false;
  turn.start_offset = turn.offset;
  turn.start_time = now;
  turn.last_range_time = now;
}

}  // namespace

std::unique_ptr<Turn> TurnScheduler::create_turn(Turn::CallKey key, std::size_t message_bytes,
                                                 TimePoint deadline, TimePoint now) {
  if (message_bytes < kMinMessageBytes) return nullptr;
  auto turn = std::make_unique<Turn>();
  turn->key = key;
  turn->message_bytes = message_bytes;
  turn->deadline = deadline;
  turn->budget = deadline - now;
  return turn;
}

bool TurnScheduler::admit_message(std::size_t message_bytes, Duration budget, TimePoint now) {
  if (message_bytes < kMinMessageBytes || !detector_.is_overloaded(now)) return true;
  if (demanded_rate_ > kMaxAdmittedLoad * total_rate_) {
    // If refusals lower the total rate, the transfers share no bottleneck, and the overload is left to end.
    // Without transfers the rates are not measured, so refusals alone would sustain it for ever.
    if (!turns_.empty() && total_rate_ > kMinKeptRateRatio * unlimited_rate_) detector_.record_miss(now);
    return false;
  }
  demanded_rate_ += compute_rate(message_bytes, budget);
  return true;
}

void TurnScheduler::record_range(Turn& turn, std::size_t end_offset, TimePoint now) {
  if (!is_linked<Turn>(turn)) {
    turns_.push_back(turn);
    start_turn(turn, now);
  }
  if (period_end_time_ == TimePoint::max()) start_period(now);
  end_offset = std::clamp(end_offset, turn.offset, turn.message_bytes);
  period_bytes_ += end_offset - turn.offset;
  turn.offset = end_offset;
  turn.last_range_time = now;
}

void TurnScheduler::start_period(TimePoint now) {
  period_start_time_ = now;
  period_end_time_ = turns_.empty() ? TimePoint::max() : now + compute_period(turns_.back());
  period_bytes_ = 0;
}

void TurnScheduler::measure_load(TimePoint now) {
  const double rate = compute_rate(period_bytes_, now - period_start_time_);
  const bool is_growing = rate > kGrowthRatio * total_rate_;
  if (rate > 2 * total_rate_) total_rate_ = rate;
  total_rate_ += (rate - total_rate_) * (rate > total_rate_ ? kRisingRateGain : kFallingRateGain);
  if (!detector_.is_overloaded(now)) unlimited_rate_ = total_rate_;
  demanded_rate_ = 0;
  for (const Turn& turn : turns_) {
    // No order helps a transfer that would be late even alone.
    if (kRateMargin * compute_needed_rate(turn, now) <= total_rate_)
      demanded_rate_ += compute_rate(turn.message_bytes, turn.budget);
  }
  demanded_rate_ > total_rate_ && !is_growing ? detector_.record_miss(now) : detector_.record_short_queue();
}

std::vector<Turn::CallKey> TurnScheduler::update_turns(TimePoint now) {
  turns_.remove_if([now](const Turn& turn) {
    return !turn.is_waiting && now - turn.last_range_time > kStallPeriodCount * compute_period(turn);
  });
  measure_load(now);
  std::vector<Turn::CallKey> keys;
  double free_rate = total_rate_;
  for (Turn& turn : turns_) {
    const double reserved_rate = kRateMargin * compute_needed_rate(turn, now);
    const bool has_reservation = reserved_rate <= free_rate;
    if (has_reservation) free_rate -= reserved_rate;
    const bool is_slow = turn.is_waiting || is_too_slow(turn, now);
    turn.was_slow |= is_slow;
    if (detector_.is_overloaded(now) && !has_reservation && is_slow) {
      turn.is_waiting = true;
      if (turn.deadline - now < turn.budget / 8) keys.push_back(turn.key);
    } else if (turn.is_waiting) {
      start_turn(turn, now);
      keys.push_back(turn.key);
    }
  }
  start_period(now);
  return keys;
}

}  // namespace crpc::detail
