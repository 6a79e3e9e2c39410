#include "core/congestion/congestion_controller.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

// Times are in microseconds, windows in bytes, and rates in bytes per microsecond. docs/architecture.md
// explains the law, and journal/queue-budget.md has the measurements.

/// The part of the difference between a budget and the queued bytes that one round corrects.
constexpr double kGain = 0.5;
/// Below this share, a round is much longer than the queue, so the steps need not shrink any further.
constexpr double kMinGainShare = 0.005;
/// A connection far below the mean rate may have a bottleneck of its own.
constexpr double kMaxMeanRateRatio = 3;
/// A round's delay counts as at most this multiple of the previous one, because a stall is no queue.
constexpr double kMaxDelayIncrease = 2.5;

/// A connection moves toward the mean rate by up to this part of its window per round.
constexpr double kFairnessGain = 0.4;
constexpr double kMaxFairnessStep = 2000;
/// Within this ratio, the rounding of the mean rate would move all connections in one direction.
constexpr double kFairnessTolerance = 1.12;
/// While the queue is below this part of the budget, each round adds kAcceleration to the relative growth.
constexpr double kShortQueueFraction = 0.4;
constexpr double kAcceleration = 0.03;
constexpr double kAccelerationDelayRounds = 3;

/// Above this rate, loss counts as congestion even if no queue shows.
constexpr double kMaxRandomLossRate = 0.2;
/// Below this many bytes in the network, a connection has too few rounds to end an overflow in small steps.
constexpr double kSparseBytes = 3 * kDatagramBytes;

constexpr double kDrainRateFactor = 0.66;

/// The parts of the window that a connection must use to count as backlogged, and for the window to grow.
constexpr double kBackloggedFraction = 0.8;
constexpr double kGrowthFraction = 0.5;
constexpr double kBackloggedRounds = 8;
/// The loss of one wave says less about the next.
constexpr double kIdleLossFactor = 0.5;
constexpr double kMaxSmoothingWeight = 0.5;
constexpr double kSmoothingBytes = 11200;

constexpr double kInitialWindow = 11200;
/// The clients of a server share this for their initial windows.
constexpr double kSharedInitialWindow = 44800;
constexpr double kMaxWindow = 64e6;
/// All senders together keep about 11 Mbit/s under any loss.
constexpr double kMaxAckGapPerSender = 1000;
constexpr double kMaxAckGap = 250000;
constexpr double kPacingGain = 1.15;
/// A burst is this much pacing time plus a part of the connection's budget, or else a part of the link's.
constexpr double kBurstTime = 3;
constexpr double kBurstBudgetFraction = 0.25;
constexpr double kBurstLinkFraction = 0.125;
/// A limit that one datagram exhausts, even if it is not full.
constexpr double kSingleDatagramBytes = 700;
constexpr double kGsoBatchBytes = 65536;

constexpr double kServerDelayBudget = 3000;
/// Shorter batches would cost a busy server more per call.
constexpr double kMinServerWindow = 11200;
/// The sum of many such windows would hold a queue at which the server refuses every call.
constexpr double kSharedMinServerWindow = 840000;
constexpr double kPerDatagramCostWindow = 44800;
constexpr double kBulkReserve = 90000;

/// A connection with a transfer counts as up to kMaxBulkWeight connections, while that gives it at most
/// kMaxWeightedShare of the link (journal/fleet.md).
constexpr double kMaxBulkWeight = 8;
constexpr double kMaxWeightedShare = 0.25;

/// Returns one over the effective number of backlogged connections.
double compute_unit_share(const LinkLoad& load) {
  return std::min(1.0, decode_rate(load.mean_rate) / decode_rate(load.total_rate));
}

double count_senders(const AckSample& sample) {
  return std::max<double>(sample.client_count, 1 / compute_unit_share(sample.load));
}

}  // namespace

CongestionController::CongestionController(std::uint32_t jitter_seed)
    : pacer_(limits_, jitter_seed),
      window_(kInitialWindow),
      server_window_(kMaxWindow),
      // A new connection doubles its window each round.
      short_queue_rounds_(kAccelerationDelayRounds + 1 / kAcceleration) {
  limits_.window_bytes = static_cast<std::size_t>(window_);
}

bool CongestionController::resume_sending(Duration idle_duration, Duration smoothed_rtt, TimePoint now) {
  if (!std::exchange(is_idle_while_backlogged_, false) || idle_duration < kIdleRounds * smoothed_rtt ||
      idle_duration > kMaxWaveInterval)
    return false;
  has_resumed_ = true;
  pacer_.apply_restart_gap(now);
  return true;
}

void CongestionController::record_ack(const AckSample& sample) {
  if (round_.start_time == TimePoint{}) [[unlikely]] {
    round_.start_time = sample.send_time;
    round_time_ = to_microseconds(sample.network_rtt);
    window_ = std::clamp(kSharedInitialWindow / count_senders(sample), kDatagramBytes, kInitialWindow);
  }
  round_.network_rtt_sum += sample.network_rtt;
  round_.ack_delay_sum += sample.ack_delay;
  ++round_.sample_count;
  if (sample.is_bulk) bulk_rounds_ = kBackloggedRounds;
  round_.acked_bytes += sample.acked_bytes;
  round_.max_bytes_in_flight = std::max(round_.max_bytes_in_flight, sample.max_bytes_in_flight);

  if (sample.send_time >= round_.start_time) complete_round(sample);
  if (floor_.start_due_drain(sample, round_time_)) join_drain();
  floor_.record_ack(sample, get_max_delay());
  pacer_.apply_ack_gap(sample.acked_bytes, sample.now);
}

void CongestionController::complete_round(const AckSample& sample) {
  const bool was_idle = measure_round(sample);
  const double used_bytes =
      ack_gap_ > 0 && !has_been_idle_ ? window_ : static_cast<double>(round_.max_bytes_in_flight);
  update_share(sample);
  update_backlog(was_idle, used_bytes);
  budget_.record_round({share_, window_, delay_, smoothed_delay_, losses_.get_current_rate()}, floor_);
  target_delay_ = budget_.get_bytes() / share_.rate;
  scale_rate(compute_rate_factor(used_bytes >= kGrowthFraction * window_),
             backlogged_rounds_ > 0 ? std::min(kMaxAckGap, kMaxAckGapPerSender * count_senders(sample)) : 0);
  update_server_window(to_microseconds(round_.ack_delay_sum) / round_.sample_count);
  publish_limits(sample.client_count);
  round_ = {.start_time = sample.now};
  has_been_idle_ = false;
}

bool CongestionController::measure_round(const AckSample& sample) {
  base_rtt_ = std::max(1.0, to_microseconds(sample.base_rtt));
  // The lower bounds avoid slow subnormal arithmetic in the averages.
  delay_ = std::clamp(to_microseconds(round_.network_rtt_sum) / round_.sample_count - base_rtt_, 1e-3,
                      get_max_delay());
  host_delay_ = std::max(1e-3, to_microseconds(sample.ack_delay + sample.client_delay));

  const Duration elapsed = sample.now - round_.start_time;
  const double cycle_time = std::max(1.0, to_microseconds(sample.now - sample.send_time) + ack_gap_);
  double duration = std::max(1.0, to_microseconds(elapsed));
  bool was_idle = has_been_idle_ && duration > kIdleRounds * cycle_time;
  if (was_idle) losses_.scale_rates(elapsed < kMaxWaveInterval ? kIdleLossFactor : 0);
  losses_.record_round(deliveries_);
  if (was_idle) {
    has_paused_since_drain_ = true;
    if (elapsed < kMaxWaveInterval && (backlogged_rounds_ > 0 || is_lossy())) {
      // The next wave meets the same senders, so it continues the previous one.
      was_idle = has_been_idle_ = !is_lossy();
      duration = cycle_time;
    } else {
      ack_gap_ = 0;
      backlogged_rounds_ = 0;
    }
  }

  const auto acked_bytes = static_cast<double>(round_.acked_bytes);
  rate_ = acked_bytes / duration;
  const double weight =
      std::clamp(acked_bytes, kDatagramBytes, kMaxSmoothingWeight * kSmoothingBytes) * (1 / kSmoothingBytes);
  const double delivered_bytes = acked_bytes * std::max(0.1, 1 - losses_.get_round_fraction());
  smoothed_bytes_ += weight * (std::max(delivered_bytes, 1.0) - smoothed_bytes_);
  smoothed_duration_ +=
      weight * ((was_idle ? std::min(duration, kIdleRounds * cycle_time) : duration) - smoothed_duration_);
  smoothed_delay_ += weight * (delay_ - smoothed_delay_);
  smoothed_host_delay_ += weight * (host_delay_ - smoothed_host_delay_);
  delivery_rate_ = smoothed_bytes_ / smoothed_duration_;
  return was_idle;
}

void CongestionController::update_share(const AckSample& sample) {
  // A transfer is useless until it is complete, and one share among dozens would make it miss its deadline.
  const double unit_share = compute_unit_share(sample.load);
  share_.weight = bulk_rounds_ > 0 ? std::clamp(kMaxWeightedShare / unit_share, 1.0, kMaxBulkWeight) : 1;
  bulk_rounds_ = std::max(0.0, bulk_rounds_ - 1);
  share_.fraction = share_.weight * unit_share;

  // The load lags behind a connection that has just started, and lacks one that is not backlogged.
  const double rate =
      share_.fraction * std::max({decode_rate(sample.load.total_rate), rate_, delivery_rate_});
  share_.rate = std::min(rate, kMaxMeanRateRatio * delivery_rate_);
  if (floor_.is_draining()) return;
  const double packet_interval = sample.load.mean_rate == 0 ? 0 : kDatagramBytes / rate;
  round_time_ +=
      (std::min(std::max(base_rtt_ + delay_, packet_interval), 8 * round_time_ + 1) - round_time_) / 4;
}

void CongestionController::update_backlog(bool was_idle, double used_bytes) {
  // One short call fills no datagram, but a thousand such senders overflow a queue.
  const bool is_window_full = used_bytes >= kBackloggedFraction * std::min(window_, server_window_) ||
                              (window_ <= kDatagramBytes && is_lossy());
  // A sender whose processor is the limit can overflow a queue without ever filling its window.
  const double limit = share_.fraction < kIncastShare ? share_.fraction * kBaseBudget : budget_.get_bytes();
  const bool exceeds_share = !has_been_idle_ && used_bytes >= kSingleDatagramBytes && rate_ * delay_ > limit;
  if (!was_idle && (is_window_full || exceeds_share)) {
    backlogged_rounds_ = kBackloggedRounds;
  } else if (backlogged_rounds_ > 0 && !floor_.is_draining()) {
    --backlogged_rounds_;
  }
}

double CongestionController::get_max_delay() const {
  return kMaxDelayIncrease * std::max({target_delay_, delay_, 1.0});
}

double CongestionController::compute_rate_factor(bool is_window_used) {
  const double growth = floor_.is_draining() ? 0 : compute_growth(is_window_used);
  const bool has_queue = get_own_queue_bytes() > share_.fraction * kBaseBudget;
  const double loss_rate = losses_.get_current_rate();
  if (loss_rate <= (has_queue ? kOverflowLossRate : kMaxRandomLossRate))
    return 1 + std::clamp(growth, -0.5, is_window_used ? 1.0 : 0.0);

  short_queue_rounds_ = 0;
  const double factor = std::max(0.5, 1 + std::min(growth, -loss_rate));
  if (rate_ * (base_rtt_ + delay_) >= kSparseBytes) return factor;
  // The loss rate applies to the mean rate. Fast senders thus yield at once, and the cuts of a sender that
  // happens to lose often do not compound.
  const double allowed_rate = compute_allowed_rate(delay_ + std::max(host_delay_, smoothed_host_delay_));
  return std::clamp((1 - loss_rate) * share_.rate / allowed_rate, 0.125, ack_gap_ > 0 ? 1 : factor);
}

double CongestionController::compute_growth(bool is_window_used) {
  const bool is_queue_short =
      get_own_queue_bytes() <
      kShortQueueFraction * (budget_.get_needed_bytes() - share_.rate * floor_.get_floor());
  short_queue_rounds_ = is_queue_short ? short_queue_rounds_ + (is_window_used ? 1 : 0) : 0;

  // The delivery rate lags by several rounds and includes PTOs, so moving up by it would overshoot.
  const double delivery_ratio = delivery_rate_ / share_.rate;
  const double allowed_ratio =
      compute_allowed_rate(smoothed_delay_ + std::min(host_delay_, smoothed_host_delay_)) / share_.rate;
  const double deficit = std::max(0.0, 1 - allowed_ratio * kFairnessTolerance);
  // Without a queue, the slower connections have other limits, and would not use what this one gave up.
  const double surplus =
      is_queue_short ? 0 : std::max(0.0, 1 - kFairnessTolerance / std::min(allowed_ratio, delivery_ratio));
  // Each connection measures its own budget, so a larger one does not entitle it to more than the mean
  // rate.
  double free_bytes = budget_.get_bytes() - rate_ * delay_;
  if (surplus > 0) free_bytes = std::min(free_bytes, 0.0);
  const double gain = kGain * (ack_gap_ > 0 ? std::max(1.0, kMinGainShare / share_.fraction) : 1);
  const double fairness_step = std::min(kFairnessGain * window_, kMaxFairnessStep) * (deficit - surplus);
  return (gain * free_bytes + fairness_step) / window_ +
         kAcceleration * std::max(0.0, short_queue_rounds_ - kAccelerationDelayRounds) /
             std::max(0.5, delivery_ratio);
}

// Below one datagram per round trip, the window stays and a gap follows each ack.
void CongestionController::scale_rate(double factor, double max_ack_gap) {
  const double rtt = base_rtt_ + delay_;
  const double mean_bytes = factor * window_ * rtt / (rtt + ack_gap_);
  window_ = std::clamp(mean_bytes, kDatagramBytes, kMaxWindow);
  // The margin absorbs the rounding error of a factor of 1.
  ack_gap_ =
      mean_bytes > kDatagramBytes - 1 ? 0 : std::min(rtt * (kDatagramBytes / mean_bytes - 1), max_ack_gap);
}

void CongestionController::update_server_window(double server_delay) {
  const double free_budget = share_.rate * std::max(kServerDelayBudget, base_rtt_) - rate_ * server_delay;
  const double min_window =
      std::clamp(share_.fraction * kSharedMinServerWindow, 2 * kDatagramBytes, kMinServerWindow);
  if (free_budget < 0) server_window_ = std::min(server_window_, window_);
  server_window_ =
      std::clamp(server_window_ + kGain * std::max(free_budget, -server_window_), min_window, kMaxWindow);
}

// A connection that pauses keeps up with its load, so it gains nothing from a drain.
void CongestionController::join_drain() {
  if (std::exchange(has_paused_since_drain_, false) || backlogged_rounds_ == 0) return;
  limits_.drain_gap_ns_per_byte = 1000 / (kDrainRateFactor * delivery_rate_);
  limits_.drain_end_time = floor_.join_drain();
}

void CongestionController::publish_limits(int client_count) {
  // Whole datagrams round a window up. Without dither, equal senders would all add one at the same moment.
  dither_ = backlogged_rounds_ > 0 ? static_cast<std::uint8_t>(dither_ + 159) : 0;
  const double dithered_window = ack_gap_ > 0 ? 0 : window_ - dither_ * (kDatagramBytes / 256);
  limits_.window_bytes =
      static_cast<std::size_t>(std::clamp(dithered_window, kSingleDatagramBytes, server_window_));

  const double budget = budget_.get_bytes();
  const double pacing_rate = kPacingGain * window_ / base_rtt_;
  limits_.burst_bytes =
      static_cast<std::size_t>(std::max({backlogged_rounds_ > 0 ? kSingleDatagramBytes : kGsoBatchBytes,
                                         kBurstBudgetFraction * budget + kBurstTime * pacing_rate,
                                         kBurstLinkFraction * (budget / share_.fraction - kBaseBudget)}));
  limits_.send_gap_ns_per_byte = 1000 / pacing_rate;
  limits_.ack_gap_ns_per_byte = ack_gap_ * (1000 / kDatagramBytes);
  limits_.path_rtt = from_microseconds(base_rtt_ + floor_.get_floor() / 4);
  // The link's mean rate is that of one share.
  limits_.backlogged_rate = backlogged_rounds_ > 0 ? encode_rate(delivery_rate_ / share_.weight) : 0;

  // A busy server pays per datagram, however short, and little for a full GSO batch of bulk. If the link
  // has more senders than the server has clients, the replies of many servers share it, and so the reserve.
  limits_.min_cost_bytes =
      static_cast<std::size_t>(server_window_ < kPerDatagramCostWindow ? kDatagramBytes : 0);
  const double reserve = kBulkReserve * std::min(1.0, share_.fraction * client_count);
  limits_.bulk_reserve_bytes =
      static_cast<std::size_t>(server_window_ < window_ ? std::min(window_, reserve) : 0);
}

}  // namespace crpc::detail
