#include "core/admission/turn_scheduler.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

// The server does not know the round-trip times, but timeouts are set in proportion to them.
constexpr int kPeriodsPerBudget = 32;
constexpr Duration kMinPeriod = std::chrono::milliseconds(10);
constexpr Duration kMaxPeriod = std::chrono::milliseconds(250);

/// One transfer fills the link while the next starts.
constexpr std::size_t kMinLimit = 2;
/// Between these multiples of the peak rate, the total rate counts as unchanged.
constexpr double kMinSteadyRatio = 0.85;
constexpr double kMaxSteadyRatio = 1.25;
constexpr double kPeakRateDecay = 0.98;
/// The first period after a reduction is not judged, because the congestion windows grow during it.
constexpr int kTrialPeriodCount = 2;
constexpr int kHoldoffPeriodCount = 32;

}  // namespace

Turn::~Turn() { scheduler_.set_state(*this, State::kIdle); }

void TurnScheduler::set_state(Turn& turn, Turn::State state) {
  const bool was_active = std::exchange(turn.state_, state) == Turn::State::kActive;
  if (was_active) --active_count_;
  unlink_element<Turn>(turn);
  if (state == Turn::State::kActive) {
    ++active_count_;
    active_turns_.push_back(turn);
  } else if (state == Turn::State::kWaiting) {
    has_waited_ = true;
    waiting_turns_.insert(was_active ? waiting_turns_.begin() : waiting_turns_.end(), turn);
  }
}

double TurnScheduler::compute_max_concurrency(const Turn& turn, TimePoint now) const {
  return peak_rate_ * static_cast<double>((turn.deadline_ - now).count()) /
         static_cast<double>(turn.remaining_bytes_ + 1);
}

Duration TurnScheduler::compute_transfer_time(std::size_t byte_count) const {
  constexpr double kMinRate = 1e-6;
  return Duration(
      static_cast<Duration::rep>(static_cast<double>(byte_count) / std::max(peak_rate_, kMinRate)));
}

bool TurnScheduler::admit_message(std::size_t message_bytes, Duration budget, TimePoint now) {
  if (message_bytes < kMinMessageBytes || limit_ == kNoLimit) return true;
  const TimePoint end_time = std::max(backlog_end_time_, now) + compute_transfer_time(message_bytes);
  if (!waiting_turns_.empty() && end_time > now + budget * 3 / 4) return false;
  backlog_end_time_ = end_time;
  return true;
}

void TurnScheduler::record_range(Turn& turn, Range range, TimePoint now) {
  if (period_end_time_ == TimePoint::max()) start_period(turn.budget_, now);
  period_bytes_ += range.size();
  turn.remaining_bytes_ = std::min(
      turn.remaining_bytes_, turn.message_bytes_ - std::min<std::size_t>(turn.message_bytes_, range.end));
  turn.activity_time_ = now;
  if (turn.state_ == Turn::State::kIdle)
    set_state(turn, active_count_ < limit_ && waiting_turns_.empty() ? Turn::State::kActive
                                                                     : Turn::State::kWaiting);
}

std::vector<Turn::CallKey> TurnScheduler::update_turns(TimePoint now) {
  const bool is_period_complete = now >= period_end_time_;
  if (is_period_complete) end_period(now);
  std::vector<Turn::CallKey> keys;
  // Transfers that will miss their deadlines get only the turns that no other needs.
  for (const bool requires_feasibility : {true, false}) {
    for (auto next = waiting_turns_.begin(); next != waiting_turns_.end() && active_count_ < limit_;) {
      Turn& turn = *next++;
      if (requires_feasibility && compute_max_concurrency(turn, now) < static_cast<double>(limit_)) continue;
      set_state(turn, Turn::State::kActive);
      turn.activity_time_ = now;
      keys.push_back(turn.key_);
    }
  }
  if (!is_period_complete) return keys;
  for (const Turn& turn : waiting_turns_) {
    if (turn.deadline_ - now < turn.budget_ / 8) keys.push_back(turn.key_);
  }
  return keys;
}

void TurnScheduler::start_period(Duration budget, TimePoint now) {
  period_start_time_ = now;
  period_end_time_ = now + std::clamp(budget / kPeriodsPerBudget, kMinPeriod, kMaxPeriod);
  period_bytes_ = 0;
  has_waited_ = !waiting_turns_.empty();
}

void TurnScheduler::end_period(TimePoint now) {
  for (auto next = active_turns_.begin(); next != active_turns_.end();) {
    Turn& turn = *next++;
    if (turn.activity_time_ < period_start_time_) set_state(turn, Turn::State::kIdle);
  }
  if (active_turns_.empty() && waiting_turns_.empty()) {
    *this = {};
    return;
  }
  update_limit(static_cast<double>(period_bytes_) / static_cast<double>((now - period_start_time_).count()),
               now);

  backlog_end_time_ = now;
  for (const auto* turns : {&active_turns_, &waiting_turns_}) {
    for (const Turn& turn : *turns) {
      const TimePoint end_time = backlog_end_time_ + compute_transfer_time(turn.remaining_bytes_);
      if (end_time <= turn.deadline_) backlog_end_time_ = end_time;
    }
  }
  start_period((active_turns_.empty() ? waiting_turns_ : active_turns_).front().budget_, now);
}

void TurnScheduler::update_limit(double rate, TimePoint now) {
  const bool is_trial = trial_period_count_ > 0;
  if (is_trial && --trial_period_count_ > 0) return;
  const bool has_fallen = rate < kMinSteadyRatio * peak_rate_;
  const bool is_steady = !has_fallen && rate <= kMaxSteadyRatio * peak_rate_;
  peak_rate_ = std::max(rate, kPeakRateDecay * peak_rate_);
  holdoff_period_count_ =
      is_trial && has_fallen ? kHoldoffPeriodCount : std::max(0, holdoff_period_count_ - 1);
  if (!has_waited_) {
    limit_ = kNoLimit;
  } else if (!is_steady && !waiting_turns_.empty()) {
    limit_ *= 2;
  }
  if (is_steady && holdoff_period_count_ == 0) reduce_limit(now);
}

// A transfer should need half of its remaining time at most. One that is late even alone sets no limit.
void TurnScheduler::reduce_limit(TimePoint now) {
  auto max_count = static_cast<double>(active_count_);
  for (const Turn& turn : active_turns_) {
    const double concurrency = compute_max_concurrency(turn, now);
    if (concurrency >= 1) max_count = std::min(max_count, concurrency / 2);
  }
  const std::size_t limit = std::max(kMinLimit, static_cast<std::size_t>(max_count));
  if (limit >= active_count_) return;
  limit_ = limit;
  trial_period_count_ = kTrialPeriodCount;
  while (active_count_ > limit_) set_state(active_turns_.back(), Turn::State::kWaiting);
}

}  // namespace crpc::detail
