#include "core/congestion/congestion_controller.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

// Times are in microseconds, windows in bytes, and rates in bytes per microsecond. docs/architecture.md
// explains the law, and journal/ranked-control.md has the measurements.

/// The part of the difference between a target and the queued bytes that one round corrects.
constexpr double kGain = 0.5;
/// A flow far below the mean rate may have a bottleneck of its own.
constexpr double kMaxMeanRateRatio = 3;
/// A round's delay counts as at most this multiple of the previous one, because a stall is no queue.
constexpr double kMaxDelayIncrease = 2.5;

/// A delay this far above the floor is that of cross traffic, if the flow has at most kMaxPeakRateFraction of
/// its peak rate and queues at most kTargetTolerance times its target.
constexpr double kMinCrossTrafficDelay = 1000;
constexpr double kMaxPeakRateFraction = 0.5;
constexpr double kTargetTolerance = 1.25;

/// A flow moves toward the mean rate by up to this part of its window per round. One with a reduced share has
/// only a few rounds per timeout, so it moves all the way.
constexpr double kFairnessGain = 0.4;
/// Within this ratio, the rounding of the mean rate would move all flows in one direction.
constexpr double kFairnessTolerance = 1.12;
/// While the queue is below this part of the target, each round adds kAcceleration to the relative growth.
constexpr double kShortQueueFraction = 0.4;
constexpr double kAcceleration = 0.03;
constexpr double kAccelerationDelayRounds = 3;

/// Above this rate, loss counts as congestion even if no queue shows.
constexpr double kMaxRandomLossRate = 0.2;
/// A flow that falls idle with a higher loss rate has met a partition or a pause.
constexpr double kMinOutageLossRate = 0.5;
/// Growth slows in proportion to a loss rate above this one. Otherwise each round without a loss would double
/// the rate into a policer.
constexpr double kMaxFullGrowthLossRate = kMaxRandomLossRate / 2;
/// Below this many bytes in the network, a flow has too few rounds to end an overflow in small steps.
constexpr double kSparseBytes = 3 * kDatagramBytes;
/// Limits a gap if the calls have no deadline. A flow learns only from its next ack that a loss has ended.
constexpr Duration kMaxGap = std::chrono::seconds(1);
/// The mean rate describes an incast only after this many rounds.
constexpr double kIncastStartRounds = 8;
/// The first datagrams of fewer clients fit a shallow queue.
constexpr int kMinIncastClientCount = 64;
/// With a larger share, the queue target holds a datagram of each flow, so no flow needs an ack gap.
constexpr double kMaxGapShare = 0.25;
/// An ack rounds the server's client count up to a power of two.
constexpr double kClientCountMargin = 1.25;

/// A flow that uses this part of its window counts as cwnd-limited for kLimitedRounds, and its window may
/// grow.
constexpr double kLimitedFraction = 0.5;
constexpr double kLimitedRounds = 8;
/// A shorter backlog may be a burst that the link can carry.
constexpr double kMinBacklogRounds = 4;
/// A flow below this part of its allowed rate does not wait for its pacer.
constexpr double kPacedFraction = 0.8;
constexpr double kMaxSmoothingWeight = 0.5;
constexpr double kSmoothingBytes = 11200;

constexpr double kInitialWindow = 11200;
/// The clients of a server share this for their initial windows.
constexpr double kSharedInitialWindow = 44800;
constexpr double kMaxWindow = 64e6;
/// The network may hold this multiple of what it holds now, and at most what a link of this rate would.
constexpr double kPathWindowGain = 2;
constexpr double kFastLinkRate = 4000;
/// All senders together keep about 11 Mbit/s under any loss.
constexpr double kMaxAckGapPerSender = 1000;
/// Covers the error of the measured number of cwnd-limited flows.
constexpr double kSenderCountMargin = 2;
constexpr double kPacingGain = 1.15;
/// A burst is kBurstTime plus a part of the flow's target, or else a part of the link's.
constexpr double kBurstTargetFraction = 0.25;
constexpr double kBurstLinkFraction = 0.125;
/// The smallest window of a transfer occupies the link for this long, or has kEfficientBatchBytes.
constexpr double kMinBatchTime = 30;
constexpr double kEfficientBatchBytes = 8 * kDatagramBytes;
/// A limit that one datagram exhausts, even if it is not full.
constexpr double kSingleDatagramBytes = 700;

constexpr double kServerDelayTarget = 3000;
/// A full GSO batch of bulk costs a busy server little.
constexpr double kMinBulkServerWindow = 90000;

/// Returns the rounds with a short queue after which a window doubles in each.
constexpr double count_doubling_rounds() { return kAccelerationDelayRounds + 1 / kAcceleration; }

/// Returns one over the effective number of cwnd-limited flows.
double compute_unit_share(const LinkLoad& load) {
  return std::min(1.0, decode_rate(load.mean_rate) / decode_rate(load.total_rate));
}

}  // namespace

CongestionController::CongestionController(TrafficClass traffic_class, std::uint32_t jitter_seed)
    : pacer_(jitter_seed),
      traffic_class_(traffic_class),
      initial_window_(kInitialWindow),
      window_(kInitialWindow),
      server_window_(kMaxWindow),
      socket_queue_limit_(kMaxWindow),
      short_queue_rounds_(count_doubling_rounds()),
      prober_(traffic_class) {
  publish_window();
}

CongestionController CongestionController::make_bulk_flow(std::uint32_t jitter_seed) const {
  CongestionController flow(TrafficClass::kBulk, jitter_seed);
  flow.window_ = initial_window_;
  flow.publish_window();
  return flow;
}

bool CongestionController::continue_incast(TimePoint now) {
  is_idle_while_limited_ = false;
  const Duration idle_duration = now - ack_time_;
  if (idle_duration < kIdleRounds * smoothed_rtt_ || idle_duration > kMaxBurstInterval) return false;
  has_resumed_ = true;
  pacer_.apply_restart_gap(now);
  return true;
}

void CongestionController::restart_flow(const AckSample& sample) {
  round_ = {.start_time = sample.send_time};
  deliveries_ = {};
  ack_gap_ = charged_delay_ = delay_ = smoothed_delay_ = 0;
  short_queue_rounds_ = count_doubling_rounds();
  round_time_ = to_microseconds(sample.network_rtt);
  losses_.clear_rates();
  prober_.discard_measurements();
  pacer_.limits.probe_end_time = {};
}

void CongestionController::set_socket_queue_limit(double byte_count) {
  byte_count = std::max(byte_count, share_.fraction * compute_stalled_host_bytes(smoothed_host_delay_));
  if (std::exchange(socket_queue_limit_, byte_count) == byte_count) return;
  window_ = std::min(window_, byte_count + path_bytes_);
  publish_window();
}

void CongestionController::raise_rate(double rate) {
  if (delay_ > base_rtt_ / 2 || is_lossy() || window_ >= rate * base_rtt_) return;
  window_ = rate * base_rtt_;
  ack_gap_ = 0;
  publish_limits();
}

void CongestionController::record_ack(AckSample sample) {
  sample.base_rtt = prober_.update_base_rtt(sample, target_delay_);
  if (round_.start_time == TimePoint{}) [[unlikely]] {
    round_.start_time = sample.send_time;
    round_time_ = to_microseconds(sample.network_rtt);
    const double share = std::min(1.0 / sample.client_count, compute_unit_share(sample.load));
    window_ = initial_window_ = std::clamp(share * kSharedInitialWindow, kDatagramBytes, kInitialWindow);
  }
  // Without loss, the cause may be an RTT probe that has emptied a deep queue.
  if (sample.has_rtt_collapsed && is_lossy()) [[unlikely]]
    restart_flow(sample);
  // A call that was submitted after its deadline gives a `max_wait` of zero, and thus an infinite pacing
  // rate.
  pacer_.limits.max_gap = std::clamp(sample.max_wait, Duration(1), kMaxGap);
  ack_time_ = sample.now;
  smoothed_rtt_ = sample.smoothed_rtt;
  round_.network_rtt_sum += sample.network_rtt;
  round_.ack_delay_sum += sample.ack_delay;
  ++round_.sample_count;
  round_.acked_bytes += sample.acked_bytes;
  round_.max_bytes_in_flight = std::max(round_.max_bytes_in_flight, sample.max_bytes_in_flight);

  // A new pacing rate reaches the queue after one outcome delay, and the round then measures it.
  if (sample.send_time >= round_.start_time + outcome_delay_ + from_microseconds(charged_delay_))
    complete_round(sample);
  if (prober_.start_due_probe(sample, round_time_, is_incast())) join_probe();
  prober_.record_ack(sample, get_max_delay());
  pacer_.apply_ack_gap(sample.acked_bytes, sample.now);
}

void CongestionController::complete_round(const AckSample& sample) {
  const bool was_idle = measure_round(sample);
  const double used_bytes = ack_gap_ > 0 && !has_been_idle_
                                ? window_
                                : static_cast<double>(round_.max_bytes_in_flight) + rate_ * charged_delay_;
  const bool is_window_used = used_bytes >= kLimitedFraction * window_;
  update_share(sample);
  update_cwnd_limited_state(was_idle, used_bytes);
  update_target(sample);
  path_bytes_ = compute_path_bytes();
  update_charged_delay();
  scale_rate(compute_rate_factor(is_window_used), compute_max_ack_gap(sample));
  update_server_window(sample.client_count);
  publish_limits();
  round_ = {.start_time = sample.now};
  has_been_idle_ = false;
}

double CongestionController::compute_round_delay() const {
  // The lower bound avoids slow subnormal arithmetic in the averages.
  return std::max(1e-3, to_microseconds(round_.network_rtt_sum) / round_.sample_count - base_rtt_);
}

bool CongestionController::measure_round(const AckSample& sample) {
  base_rtt_ = std::max(1.0, to_microseconds(sample.base_rtt));
  delay_ = std::min(compute_round_delay(), get_max_delay());
  host_delay_ = std::max(1e-3, to_microseconds(sample.ack_delay + sample.client_delay));

  const Duration elapsed = sample.now - round_.start_time;
  const double cycle_time =
      std::max(1.0, to_microseconds(sample.now - sample.send_time + outcome_delay_) + ack_gap_);
  double duration = std::max(1.0, to_microseconds(elapsed));
  bool was_idle = has_been_idle_ && duration > kIdleRounds * cycle_time;
  // The cuts that an outage has caused end with it.
  if (was_idle && losses_.get_mean_rate() > kMinOutageLossRate && !is_incast())
    window_ = std::max(window_, initial_window_);
  if (was_idle) losses_.clear_rates();
  busy_round_count_ = was_idle ? 0 : busy_round_count_ + 1;
  losses_.record_round(deliveries_);
  if (was_idle) {
    if (elapsed < kMaxBurstInterval && (limited_rounds_ > 0 || is_lossy())) {
      // The next burst meets the same senders, so it continues the previous one.
      was_idle = has_been_idle_ = !is_lossy();
      duration = cycle_time;
    } else {
      ack_gap_ = 0;
      limited_rounds_ = 0;
    }
  }

  const auto acked_bytes = static_cast<double>(round_.acked_bytes);
  rate_ = acked_bytes / duration;
  const double weight =
      std::clamp(acked_bytes, kDatagramBytes, kMaxSmoothingWeight * kSmoothingBytes) * (1 / kSmoothingBytes);
  const double delivered_bytes = acked_bytes * std::max(0.1, 1 - losses_.get_round_fraction());
  peak_rate_.record_round(delivered_bytes, duration);
  smoothed_bytes_ += weight * (std::max(delivered_bytes, 1.0) - smoothed_bytes_);
  smoothed_duration_ +=
      weight * ((was_idle ? std::min(duration, kIdleRounds * cycle_time) : duration) - smoothed_duration_);
  smoothed_delay_ += weight * (delay_ - smoothed_delay_);
  smoothed_host_delay_ += weight * (host_delay_ - smoothed_host_delay_);
  delivery_rate_ = smoothed_bytes_ / smoothed_duration_;
  return was_idle;
}

void CongestionController::update_share(const AckSample& sample) {
  share_.fraction = compute_unit_share(sample.load);
  // The server's load needs up to 100 ms to show that connected clients have started together.
  const bool is_starting = limited_round_count_ < kIncastStartRounds;
  if (is_starting && traffic_class_ == TrafficClass::kSmall && !is_incast() && delay_ > base_rtt_ &&
      static_cast<double>(round_.max_bytes_in_flight) >= kSingleDatagramBytes &&
      sample.client_count >= kMinIncastClientCount && losses_.get_mean_rate() > kMaxFullGrowthLossRate)
    share_.fraction = kIncastShare / 2;
  peak_rate_.record_link_rate((1 - losses_.get_mean_rate()) * decode_rate(sample.load.total_rate));

  // The load lags behind a flow that has just started, and lacks one that is not cwnd-limited.
  const double rate =
      share_.fraction * std::max({decode_rate(sample.load.total_rate), rate_, delivery_rate_});
  share_.rate = std::min(rate, kMaxMeanRateRatio * delivery_rate_);
  // When an incast starts, the mean rate is that of the first senders. If an equal share needs gaps that
  // matter for the timeout, the others cannot wait for it to fall, so the server's client count gives the
  // share.
  const double equal_rate = decode_rate(sample.load.total_rate) / sample.client_count;
  is_share_reduced_ = is_incast_overflowing() && is_starting &&
                      kDatagramBytes > equal_rate * to_microseconds(pacer_.limits.max_gap) / 4;
  if (is_share_reduced_)
    share_.rate = std::clamp(kClientCountMargin * equal_rate, share_.rate / 2, share_.rate);
  // An RTT probe lasts several rounds and stops all growth, so it must not outlast the senders of long
  // rounds.
  if (share_.fraction > kMaxGapShare && std::exchange(has_seen_incast_, false)) {
    round_time_ = get_window_time(delay_);
    prober_.cancel_probe();
    pacer_.limits.probe_end_time = {};
  }
  has_seen_incast_ |= is_incast();
  if (prober_.is_probing()) return;
  const double packet_interval = share_.fraction > kMaxGapShare ? 0 : kDatagramBytes / rate;
  round_time_ +=
      (std::min(std::max(get_window_time(delay_), packet_interval), 8 * round_time_ + 1) - round_time_) / 4;
}

void CongestionController::update_cwnd_limited_state(bool was_idle, double used_bytes) {
  // One short call fills no datagram, but a thousand such senders overflow a queue.
  const bool is_window_full = used_bytes >= kLimitedFraction * std::min(window_, server_window_) ||
                              (window_ <= kDatagramBytes && is_lossy());
  // A sender whose processor is the limit can overflow a queue without ever filling its window.
  const bool exceeds_target =
      !has_been_idle_ && used_bytes >= kSingleDatagramBytes && rate_ * delay_ > target_.get_needed_bytes();
  limited_round_count_ = limited_rounds_ > 0 ? limited_round_count_ + 1 : 0;
  if (!was_idle && (is_window_full || exceeds_target)) {
    limited_rounds_ = kLimitedRounds;
  } else if (limited_rounds_ > 0 && !prober_.is_probing()) {
    --limited_rounds_;
  }
}

// A deferred call frees the window with its ack, long before its response crosses the link. The window then
// sets no rate, and the queue swings between empty and full. While a backlog meets congestion, the window
// therefore covers the outcome delay too, and the pacer enforces the resulting rate. Doing so always would
// make a load step of slow calls wait for the window to grow, and the connection's other calls behind them.
// An ack gap that exceeds the outcome delay already sets the rate.
void CongestionController::update_charged_delay() {
  backlog_round_count_ = round_.has_backlog ? backlog_round_count_ + 1 : 0;
  const double outcome_delay = to_microseconds(outcome_delay_);
  const bool was_charged = charged_delay_ > 0;
  if (!was_charged &&
      (backlog_round_count_ < kMinBacklogRounds || outcome_delay <= base_rtt_ + target_delay_ + ack_gap_ ||
       !(has_long_queue(delay_ - prober_.get_floor()) || is_lossy())))
    return;
  const double allowed_rate = compute_allowed_rate(delay_);
  const bool is_paced = limited_rounds_ > 0 && (round_.has_backlog || rate_ >= kPacedFraction * allowed_rate);
  charged_delay_ = is_paced && outcome_delay > base_rtt_ ? outcome_delay : 0;
  const double rate = was_charged || !is_paced ? allowed_rate : std::min(allowed_rate, delivery_rate_);
  window_ = rate * (get_window_time(delay_) + ack_gap_);
}

void CongestionController::update_target(const AckSample& sample) {
  if (traffic_class_ == TrafficClass::kBulk) {
    // A lone transfer causes the hosts' delay itself, and a server that asks for no interval is not busy.
    const double host_delay =
        (1 - share_.fraction) * std::min(smoothed_host_delay_, to_microseconds(sample.batch_delay));
    target_.update_for_transfers(share_, base_rtt_, delivery_rate_, host_delay, prober_);
    // Pacing by a short base round trip alone would send the whole window at once. A busy server needs such
    // long batches, and spaces them itself.
    pacing_delay_ = sample.batch_delay == Duration::zero() ? smoothed_delay_ : 0;
  } else {
    // A flow that kept up with its load has not caused the delay, unless it is one of an incast. A step in
    // the delay fills the window at once, and only the next round shows all of it.
    const bool has_heavy_loss = losses_.get_mean_rate() > kMaxRandomLossRate;
    if (is_incast() || has_heavy_loss) {
      prober_.discard_provisional_floor();
    } else if (limited_round_count_ <= 1) {
      prober_.set_provisional_floor(compute_round_delay());
    }
    if (limited_round_count_ > 1 && !has_heavy_loss)
      detect_cross_traffic(decode_rate(sample.load.total_rate));
    // A probe that did not empty the queue of an incast has measured that queue.
    const bool has_overflow = losses_.get_current_rate() > kOverflowLossRate;
    if (is_incast() && has_overflow) prober_.set_floor(0);
    // The rates of an overflow include dropped bytes, so the link's own rate would later pass for cross
    // traffic.
    if (is_incast_overflowing()) peak_rate_.reset_rate(0);
    target_.update_for_small_calls(share_, delay_, has_overflow, prober_);
  }
  target_delay_ = target_.get_bytes() / share_.rate;
}

// A queue of the flow's own keeps its link busy, so the rate stays at its peak however far the window
// shrinks. Otherwise the queue is of other traffic, and was short during the latest RTT probe. A link that
// has become slower looks the same. So the flow first comes down to its target, and each fall of the rate
// counts once.
void CongestionController::detect_cross_traffic(double total_rate) {
  if (delay_ - prober_.get_floor() < kMinCrossTrafficDelay || prober_.is_probing()) return;
  // Flows that have taken over a part of the rate share the target, so their queue is no cross traffic.
  const double rate = std::max({rate_, delivery_rate_, compute_allowed_rate(delay_)});
  const double link_rate = rate + (1 - share_.fraction) * total_rate;
  if (link_rate > kMaxPeakRateFraction * peak_rate_.get_rate() ||
      rate * delay_ > kTargetTolerance * target_.get_bytes())
    return;
  prober_.set_floor(delay_);
  peak_rate_.reset_rate(link_rate);
}

double CongestionController::get_heavy_loss_rate() const {
  const double loss_rate = losses_.get_mean_rate();
  return loss_rate > kMaxRandomLossRate && get_own_queue_bytes() <= share_.fraction * kBaseTargetBytes
             ? loss_rate
             : 0;
}

double CongestionController::get_max_delay() const {
  return kMaxDelayIncrease * std::max({target_delay_, delay_, 1.0});
}

bool CongestionController::is_incast_overflowing() const {
  return traffic_class_ == TrafficClass::kSmall && is_incast() && is_lossy();
}

bool CongestionController::is_accelerating() const { return short_queue_rounds_ > kAccelerationDelayRounds; }

double CongestionController::compute_rate_factor(bool is_window_used) {
  const double growth = prober_.is_probing() && !is_accelerating() ? 0 : compute_growth(is_window_used);
  const bool is_sparse = rate_ * get_window_time(delay_) < kSparseBytes;
  // The senders of an incast may all have measured their base round-trip times behind the full queue.
  const bool is_base_rtt_unverified =
      traffic_class_ == TrafficClass::kSmall && is_sparse && is_incast() && !prober_.has_ever_joined();
  const double queue_delay = is_base_rtt_unverified ? base_rtt_ + delay_ : delay_ - prober_.get_floor();
  const double loss_rate = losses_.get_current_rate();
  if (loss_rate <= (has_long_queue(queue_delay) ? kOverflowLossRate : kMaxRandomLossRate)) {
    const double max_growth =
        kMaxFullGrowthLossRate / std::max(kMaxFullGrowthLossRate, losses_.get_mean_rate());
    return 1 + std::clamp(growth, -0.5, is_window_used ? max_growth : 0.0);
  }

  short_queue_rounds_ = 0;
  const double factor = std::max(0.5, 1 + std::min(growth, -loss_rate));
  if (!is_sparse) return factor;
  // The loss rate applies to the mean rate. Fast senders thus yield at once, and the cuts of a sender that
  // happens to lose often do not compound.
  const double allowed_rate = compute_allowed_rate(delay_ + std::max(host_delay_, smoothed_host_delay_));
  const double rate = is_share_reduced_ ? share_.rate : (1 - loss_rate) * share_.rate;
  return std::clamp(rate / allowed_rate, 0.125, ack_gap_ > 0 ? 1 : factor);
}

double CongestionController::compute_growth(bool is_window_used) {
  // The flows at the mean rate would keep a longer queue, so a faster transfer does not share their
  // bottleneck.
  const bool has_own_link =
      traffic_class_ == TrafficClass::kBulk && delay_ < kShortQueueFraction * target_delay_;
  const bool is_queue_short =
      has_own_link || get_own_queue_bytes() < kShortQueueFraction * (target_.get_needed_bytes() -
                                                                     share_.rate * prober_.get_floor());
  short_queue_rounds_ = is_queue_short ? short_queue_rounds_ + (is_window_used ? 1 : 0) : 0;

  // The delivery rate lags by several rounds and includes PTOs, so moving up by it would overshoot.
  const double delivery_ratio = delivery_rate_ / share_.rate;
  const double allowed_ratio =
      compute_allowed_rate(smoothed_delay_ + std::min(host_delay_, smoothed_host_delay_)) / share_.rate;
  const double deficit = std::max(0.0, 1 - allowed_ratio * kFairnessTolerance);
  // Without a queue, the slower flows have other limits, and would not use what this one gave up.
  const double surplus =
      is_queue_short ? 0 : std::max(0.0, 1 - kFairnessTolerance / std::min(allowed_ratio, delivery_ratio));
  const double free_bytes =
      target_.get_bytes() - (has_own_link ? std::min(rate_, share_.rate) : rate_) * delay_;
  const double outstanding_bytes = window_ + rate_ * (to_microseconds(outcome_delay_) - charged_delay_);
  return kGain * free_bytes / outstanding_bytes +
         (is_share_reduced_ ? 1 : kFairnessGain) * (deficit - surplus) +
         kAcceleration * std::max(0.0, short_queue_rounds_ - kAccelerationDelayRounds) /
             std::max(0.5, delivery_ratio);
}

double CongestionController::compute_max_ack_gap(const AckSample& sample) const {
  if (limited_rounds_ == 0) return 0;
  // Small calls outside an incast keep one datagram per round trip under a loss that comes without a queue.
  // So do those of clients that are too few to overflow a shallow queue with it.
  // The incast of a server's only client consists of the responses of other servers.
  if (traffic_class_ == TrafficClass::kSmall &&
      (!is_incast() || (sample.client_count > 1 && sample.client_count < kMinIncastClientCount)) &&
      get_heavy_loss_rate() > 0)
    return 0;
  double client_count = sample.client_count;
  // A transfer waits for one gap per datagram, so it cannot afford to count clients that hardly use the link.
  if (traffic_class_ == TrafficClass::kBulk)
    client_count = std::min(client_count, std::max(1 / kIncastShare, kSenderCountMargin / share_.fraction));
  // The link's total rate includes bytes that were lost later, and its mean rate does not.
  const double sender_count = std::max(client_count, (1 - losses_.get_mean_rate()) / share_.fraction);
  return kMaxAckGapPerSender * sender_count;
}

// A transfer's own burst also lengthens the measured round trip, so the base one bounds the result.
double CongestionController::compute_path_bytes() const {
  return std::min(kPathWindowGain * std::max(rate_, delivery_rate_) * (base_rtt_ + compute_round_delay()),
                  kFastLinkRate * (base_rtt_ + prober_.get_floor() / 4));
}

// Below one datagram per round trip, the window stays and a gap follows each ack. A transfer does that with a
// batch of several datagrams, unless the queue may overflow: single ones would saturate the hosts.
void CongestionController::scale_rate(double factor, double max_ack_gap) {
  const double rtt = get_window_time(delay_);
  const double mean_bytes = factor * window_ * rtt / (rtt + ack_gap_);
  const double min_window =
      traffic_class_ == TrafficClass::kSmall || is_incast() || is_lossy()
          ? kDatagramBytes
          : std::clamp(kMinBatchTime * share_.rate / share_.fraction, kDatagramBytes, kEfficientBatchBytes);
  window_ = std::clamp(mean_bytes, min_window, socket_queue_limit_ + path_bytes_);
  // The margin absorbs the rounding error of a factor of 1.
  ack_gap_ = mean_bytes > min_window - 1 ? 0 : std::min(rtt * (min_window / mean_bytes - 1), max_ack_gap);
}

void CongestionController::update_server_window(int client_count) {
  const double delay = to_microseconds(round_.ack_delay_sum) / round_.sample_count;
  // If the link has more senders than the server has clients, the replies of many servers share it.
  const double bulk_window = std::max(kMinBulkServerWindow * std::min(1.0, share_.fraction * client_count),
                                      share_.fraction * compute_stalled_host_bytes(smoothed_host_delay_));
  const double min_window =
      std::max(2 * kDatagramBytes, traffic_class_ == TrafficClass::kBulk ? bulk_window : 0);
  const double free_bytes = share_.rate * std::max(kServerDelayTarget, base_rtt_) - rate_ * delay;
  if (free_bytes < 0) server_window_ = std::min(server_window_, window_);
  server_window_ =
      std::clamp(server_window_ + kGain * std::max(free_bytes, -server_window_), min_window, kMaxWindow);
}

// A flow that pauses or accelerates has no standing queue, so it gains nothing from an RTT probe.
void CongestionController::join_probe() {
  if (limited_rounds_ == 0 || busy_round_count_ < kLimitedRounds || is_accelerating()) return;
  pacer_.limits.probe_gap_ns_per_byte = 1000 / (kProbeRateFactor * delivery_rate_);
  pacer_.limits.probe_end_time = prober_.join_probe();
}

void CongestionController::publish_window() {
  const double dithered_window =
      ack_gap_ > 0 && !has_batch_gap() ? 0 : window_ - dither_ * (kDatagramBytes / 256);
  pacer_.limits.window_bytes =
      static_cast<std::size_t>(std::clamp(dithered_window, kSingleDatagramBytes, server_window_));
}

void CongestionController::publish_limits() {
  // Whole datagrams round a window up. Without dither, equal senders would all add one at the same moment.
  dither_ = limited_rounds_ > 0 ? static_cast<std::uint8_t>(dither_ + 159) : 0;
  publish_window();

  const double target_bytes = target_.get_bytes();
  const double pacing_rate =
      charged_delay_ > 0
          ? std::max(compute_allowed_rate(delay_), kDatagramBytes / to_microseconds(pacer_.limits.max_gap))
          : kPacingGain * window_ / (base_rtt_ + pacing_delay_);
  // Transfers take turns at the link's rate. Short batches of each would saturate the receiving thread.
  const double burst_rate =
      std::max(pacing_rate, traffic_class_ == TrafficClass::kBulk ? share_.rate / share_.fraction : 0);
  SendLimits& limits = pacer_.limits;
  limits.burst_bytes = static_cast<std::size_t>(
      std::max({limited_rounds_ > 0 ? kSingleDatagramBytes : kMaxWindow, has_batch_gap() ? window_ : 0,
                kBurstTargetFraction * target_bytes + kBurstTime * burst_rate,
                kBurstLinkFraction * (target_bytes / share_.fraction - kBaseTargetBytes)}));
  limits.send_gap_ns_per_byte = 1000 / pacing_rate;
  limits.ack_gap_ns_per_byte = ack_gap_ * (1000 / window_);
  // The senders follow the mean of these rates, which would otherwise lag behind their cuts. If responses are
  // lost, `delivery_rate_` also counts both a request and its copy, and a mean of that sustains the overflow.
  const double rate =
      is_incast_overflowing() ? std::min(delivery_rate_, compute_allowed_rate(delay_)) : delivery_rate_;
  rate_code_ = limited_rounds_ > 0 ? encode_rate(rate) : 0;
}

}  // namespace crpc::detail
