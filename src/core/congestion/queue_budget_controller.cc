#include <algorithm>
#include <limits>
#include <utility>

#include "core/congestion/congestion_controller.h"
#include "core/congestion/delay_floor_estimator.h"

namespace crpc::detail {
namespace {

// Times are in microseconds, windows in bytes, and rates in bytes per microsecond. docs/architecture.md
// explains the law, and journal/queue-budget.md has the measurements.

/// What the backlogged connections of a link together keep in its queue.
constexpr double kQueueBudget = 17000;
/// The part of the difference between a budget and the queued bytes that one round corrects.
constexpr double kGain = 0.5;
/// Below this share, a round is much longer than the queue, so the steps need not shrink any further.
constexpr double kMinGainShare = 0.005;
/// The budget grows by the mean rate times these multiples of the two parts of the delay floor.
constexpr double kJitterFactor = 1.7;
constexpr double kStandingFloorFactor = 1.2;
/// Up to this multiple, it grows to the window that a TCP flow would have.
constexpr double kCompetingFloorFactor = 3;
/// Below this share, senders have few samples each and can take their own queue for the floor. They then rely
/// on it less.
constexpr double kIncastShare = 0.08;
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

/// Loss counts as congestion above the first rate if the connection's own queue shows, and otherwise above
/// the second.
constexpr double kToleratedLossWithQueue = 0.04;
constexpr double kToleratedLossWithoutQueue = 0.2;
constexpr double kVisibleQueueFraction = 0.7;
constexpr double kLossSampleCount = 64;
/// Above this mean loss rate, a round without loss grows the window by at most this part.
constexpr double kHeavyLossRate = 0.35;
constexpr double kHeavyLossGrowth = 0.1;

// The Reno-friendly region of CUBIC (RFC 9438, section 4.3).
constexpr double kTcpIncrease = 700;
constexpr double kTcpDecreaseFactor = 0.7;

/// A drain lowers the rate by this multiple of the queued part of the window.
constexpr double kDrainDepth = 1.5;
constexpr double kMinDrainRateFactor = 0.45;
constexpr double kMaxDrainRateFactor = 0.7;

/// The parts of the window that a connection must use to count as backlogged, and for the window to grow.
constexpr double kBackloggedFraction = 0.8;
constexpr double kGrowthFraction = 0.5;
constexpr double kBackloggedRounds = 8;
/// A round this many times longer than its round trip and ack gap included a stall or an idle period.
constexpr double kIdleRounds = 4;
constexpr double kRestartWindow = 1400;
constexpr double kMaxSmoothingWeight = 0.5;
constexpr double kSmoothingBytes = 11200;

constexpr double kInitialWindow = 11200;
/// The clients of a server share this for their initial windows.
constexpr double kSharedInitialWindow = 44800;
constexpr double kMaxWindow = 64e6;
/// All senders together keep about 11 Mbit/s under any loss.
constexpr double kMaxAckGapPerSender = 1000;
constexpr double kMaxAckGap = 250000;
constexpr double kPacingGain = 1.25;
constexpr double kBurstTime = 8;
constexpr double kBurstBudgetFraction = 0.5;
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
double compute_share(const LinkLoad& load) {
  return std::min(1.0, decode_rate(load.mean_rate) / decode_rate(load.total_rate));
}

double count_senders(const AckSample& sample) {
  return std::max<double>(sample.client_count, 1 / compute_share(sample.load));
}

/// Keeps the connection's bytes in the bottleneck's queue, its rate times the queueing delay, at its share
/// of a budget. A second window does the same for the server's queue, and the smaller one applies.
class QueueBudgetController final : public CongestionController {
 public:
  QueueBudgetController() { limits_.window_bytes = static_cast<std::size_t>(window_); }

  void record_ack(const AckSample& sample) override {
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
  }

 private:
  /// A round ends with the ack of a packet that was sent after its start.
  struct Round {
    TimePoint start_time;
    Duration network_rtt_sum{};
    Duration ack_delay_sum{};
    int sample_count = 0;
    std::size_t acked_bytes = 0;
    std::size_t max_bytes_in_flight = 0;
  };

  void complete_round(const AckSample& sample) {
    const Round round = std::exchange(round_, {.start_time = sample.now});
    const auto acked_bytes = static_cast<double>(round.acked_bytes);
    const auto bytes_in_flight = static_cast<double>(round.max_bytes_in_flight);
    const double duration = std::max(1.0, to_microseconds(sample.now - round.start_time));
    const double rate = acked_bytes / duration;
    base_rtt_ = std::max(1.0, to_microseconds(sample.base_rtt));
    // The lower bound avoids slow subnormal arithmetic in the average.
    delay_ = std::clamp(to_microseconds(round.network_rtt_sum) / round.sample_count - base_rtt_, 1e-3,
                        get_max_delay());

    // The losses of one synchronized burst say nothing about the next.
    const double max_duration =
        kIdleRounds * (to_microseconds(sample.now - sample.send_time) + get_ack_gap()) + 1;
    const bool was_busy = !std::exchange(has_been_idle_, false);
    const bool was_idle = !was_busy && duration > max_duration;
    if (was_idle) {
      window_ = std::max(window_, kRestartWindow);
      loss_rates_ = {};
      backlogged_rounds_ = 0;
      limits_.drain_end_time = {};
    }

    const double weight = std::clamp(acked_bytes, kDatagramBytes, kMaxSmoothingWeight * kSmoothingBytes) *
                          (1 / kSmoothingBytes);
    smoothed_bytes_ += weight * (std::max(acked_bytes, 1.0) - smoothed_bytes_);
    smoothed_duration_ += weight * ((was_idle ? max_duration : duration) - smoothed_duration_);
    smoothed_delay_ += weight * (delay_ - smoothed_delay_);
    smoothed_rate_ = smoothed_bytes_ / smoothed_duration_;
    update_share_weight(compute_share(sample.load));
    const double share = share_weight_ * compute_share(sample.load);
    const bool is_window_full = bytes_in_flight >= kBackloggedFraction * std::min(window_, server_window_);
    if ((is_window_full && !was_idle) ||
        (was_busy && rate * delay_ > (share < kIncastShare ? share * kQueueBudget : budget_))) {
      backlogged_rounds_ = kBackloggedRounds;
    } else if (backlogged_rounds_ > 0 && !floor_.is_draining()) {
      --backlogged_rounds_;
    }

    // The load lags behind a connection that has just started, and lacks one that is not backlogged.
    const double total_rate = std::max({decode_rate(sample.load.total_rate), rate, smoothed_rate_});
    const double mean_rate = std::min(share * total_rate, kMaxMeanRateRatio * smoothed_rate_);
    if (!floor_.is_draining()) {
      const double packet_interval = sample.load.mean_rate == 0 ? 0 : kDatagramBytes / (share * total_rate);
      round_time_ +=
          (std::min(std::max(base_rtt_ + delay_, packet_interval), 8 * round_time_ + 1) - round_time_) / 4;
    }

    const double loss_rate = update_loss_rates();
    update_budget(share, mean_rate, loss_rate);
    const double growth =
        compute_growth(rate, share, mean_rate, loss_rate, bytes_in_flight >= kGrowthFraction * window_);
    scale_window(1 + std::clamp(growth, -0.5, 1.0),
                 std::min(kMaxAckGap, kMaxAckGapPerSender * count_senders(sample)));
    update_server_window(share, mean_rate * std::max(kServerDelayBudget, base_rtt_) -
                                    rate * to_microseconds(round.ack_delay_sum) / round.sample_count);
    publish_limits();
  }

  // A transfer is useless until it is complete, and one share among dozens would make it miss its deadline.
  void update_share_weight(double unit_share) {
    share_weight_ = bulk_rounds_ > 0 ? std::clamp(kMaxWeightedShare / unit_share, 1.0, kMaxBulkWeight) : 1;
    bulk_rounds_ = std::max(0.0, bulk_rounds_ - 1);
  }

  double get_delivery_rate() const {
    return smoothed_rate_ * std::max(0.1, 1 - std::max(loss_rates_[0], loss_rates_[1]));
  }

  double get_max_delay() const { return kMaxDelayIncrease * std::max({target_delay_, delay_, 1.0}); }

  /// Returns the highest loss rate of the directions that lost a datagram in this round, or zero.
  double update_loss_rates() {
    double loss_rate = 0;
    for (std::size_t direction = 0; direction < deliveries_.size(); ++direction) {
      const auto [count, lost_count] = std::exchange(deliveries_[direction], {});
      double& average = loss_rates_[direction];
      if (lost_count == 0 && average < 1e-4) continue;
      average += (lost_count - count * average) / std::max(count, kLossSampleCount);
      if (lost_count > 0) loss_rate = std::max(loss_rate, average);
    }
    return loss_rate;
  }

  void update_budget(double share, double mean_rate, double loss_rate) {
    tcp_window_ =
        loss_rate > 0 ? kTcpDecreaseFactor * tcp_window_ : std::min(tcp_window_ + kTcpIncrease, 2 * window_);
    const double floor_bytes = mean_rate * floor_.get_floor();
    const double standing_bytes = mean_rate * floor_.get_standing_floor();
    double standing_budget = kStandingFloorFactor * standing_bytes;
    if (share < kIncastShare && loss_rate > kToleratedLossWithQueue)
      standing_budget = std::min(standing_budget, share * kQueueBudget);
    budget_ =
        std::max(share * kQueueBudget + kJitterFactor * (floor_bytes - standing_bytes) + standing_budget,
                 share < kIncastShare ? 0 : std::min(tcp_window_, kCompetingFloorFactor * floor_bytes));
    target_delay_ = budget_ / mean_rate;
  }

  /// Returns the relative change of the bytes in flight.
  double compute_growth(double rate, double share, double mean_rate, double loss_rate, bool is_window_used) {
    const double own_queue = rate * (delay_ - floor_.get_floor());
    const bool has_queue = own_queue > kVisibleQueueFraction * share * kQueueBudget;
    const bool has_congestion_loss =
        loss_rate > (has_queue ? kToleratedLossWithQueue : kToleratedLossWithoutQueue);
    const double window = std::max(window_, kDatagramBytes);
    double growth = 0;
    if (!floor_.is_draining()) {
      const bool is_queue_short =
          own_queue < kShortQueueFraction * (budget_ - mean_rate * floor_.get_floor());
      short_queue_rounds_ = is_queue_short ? short_queue_rounds_ + (is_window_used ? 1 : 0) : 0;
      const double rate_ratio = get_delivery_rate() / mean_rate;
      const double deficit = std::max(0.0, 1 - rate_ratio * kFairnessTolerance) -
                             std::max(0.0, 1 - kFairnessTolerance / rate_ratio);
      const double fairness_step = std::min(kFairnessGain * window, kMaxFairnessStep) * deficit;
      growth = (kGain * (window_ < kDatagramBytes ? std::max(1.0, kMinGainShare / share) : 1) *
                    (budget_ - rate * delay_) +
                fairness_step) /
                   window +
               kAcceleration * std::max(0.0, short_queue_rounds_ - kAccelerationDelayRounds) /
                   std::max(0.5, rate_ratio);
    }
    if (has_congestion_loss) {
      short_queue_rounds_ = 0;
      return std::min(growth, -loss_rate);
    }
    // Behind a very short queue, the first datagram of each batch ends a round without loss.
    if (std::max(loss_rates_[0], loss_rates_[1]) > kHeavyLossRate)
      growth = std::min(growth, kHeavyLossGrowth);
    return is_window_used ? growth : std::min(growth, 0.0);
  }

  // Below one datagram, a window of w sends a datagram, awaits its ack, and then waits for a gap of
  // base_rtt * (datagram / w - 1). `factor` applies to the mean bytes in flight of that cycle.
  void scale_window(double factor, double max_ack_gap) {
    const double cycle_bytes = kDatagramBytes * (base_rtt_ + delay_);
    const double base_bytes = kDatagramBytes * base_rtt_;
    const double mean_bytes =
        factor * (window_ >= kDatagramBytes ? window_ : cycle_bytes / (base_bytes / window_ + delay_));
    window_ = mean_bytes >= kDatagramBytes
                  ? std::min(mean_bytes, kMaxWindow)
                  : base_bytes / std::min(cycle_bytes / mean_bytes - delay_, base_rtt_ + max_ack_gap);
  }

  void update_server_window(double share, double free_budget) {
    const double min_window =
        std::clamp(share * kSharedMinServerWindow, 2 * kDatagramBytes, kMinServerWindow);
    if (free_budget < 0) server_window_ = std::min(server_window_, window_);
    server_window_ =
        std::clamp(server_window_ + kGain * std::max(free_budget, -server_window_), min_window, kMaxWindow);
  }

  // A connection that started behind a queue takes it for a part of the base round-trip time, and may hold
  // it without ever filling its window.
  void join_drain() {
    if (backlogged_rounds_ > 0 || base_rtt_ < 0.95 * drained_base_rtt_) {
      const double queued_fraction = smoothed_rate_ * smoothed_delay_ / std::max(window_, kDatagramBytes);
      const double factor =
          std::clamp(1 - kDrainDepth * queued_fraction, kMinDrainRateFactor, kMaxDrainRateFactor);
      limits_.drain_gap_ns_per_byte = 1000 / (factor * get_delivery_rate());
      limits_.drain_end_time = floor_.join_drain();
    }
    drained_base_rtt_ = base_rtt_;
  }

  /// Returns the gap that follows the ack of a full datagram.
  double get_ack_gap() const {
    return window_ < kDatagramBytes ? base_rtt_ * (kDatagramBytes / window_ - 1) : 0;
  }

  void publish_limits() {
    const double window = std::clamp(window_, kDatagramBytes, server_window_);
    const double pacing_rate = kPacingGain * window / base_rtt_;
    const double min_burst = backlogged_rounds_ > 0 ? kSingleDatagramBytes : kGsoBatchBytes;
    limits_.window_bytes = static_cast<std::size_t>(window_ < kDatagramBytes ? kSingleDatagramBytes : window);
    limits_.burst_bytes = static_cast<std::size_t>(
        std::max(min_burst, kBurstBudgetFraction * budget_ + kBurstTime * pacing_rate));
    limits_.send_gap_ns_per_byte = 1000 / pacing_rate;
    limits_.ack_gap_ns_per_byte = get_ack_gap() * (1000 / kDatagramBytes);
    limits_.path_rtt = from_microseconds(base_rtt_ + floor_.get_floor() / 4);
    limits_.backlogged_rate = backlogged_rounds_ > 0 ? encode_rate(get_delivery_rate() / share_weight_) : 0;
    // A busy server pays per datagram, however short, and little for a full GSO batch of bulk.
    limits_.min_cost_bytes =
        static_cast<std::size_t>(server_window_ < kPerDatagramCostWindow ? kDatagramBytes : 0);
    limits_.bulk_reserve_bytes =
        static_cast<std::size_t>(server_window_ < window_ ? std::min(window_, kBulkReserve) : 0);
  }

  Round round_;
  double window_ = kInitialWindow;
  double server_window_ = kMaxWindow;
  /// The window that a TCP flow would have after the same losses.
  double tcp_window_ = kInitialWindow;
  double budget_ = kQueueBudget;
  /// The delay at which a connection at the mean rate uses its budget.
  double target_delay_ = 1000;
  double base_rtt_ = 1;
  /// The mean network round-trip time of the latest round, less `base_rtt_`.
  double delay_ = 0;
  /// The longer of the network round-trip time and the packet interval at the mean rate.
  double round_time_ = 0;
  double smoothed_bytes_ = 0;
  double smoothed_duration_ = 0;
  double smoothed_rate_ = 0;
  double smoothed_delay_ = 0;
  std::array<double, 2> loss_rates_{};
  /// Starts high, so that a new connection doubles its window each round.
  double short_queue_rounds_ = kAccelerationDelayRounds + 1 / kAcceleration;
  double backlogged_rounds_ = 0;
  double bulk_rounds_ = 0;
  /// The connection reports its rate divided by this, so the link's mean rate is that of one share.
  double share_weight_ = 1;
  double drained_base_rtt_ = std::numeric_limits<double>::max();
  DelayFloorEstimator floor_;
};

}  // namespace

std::unique_ptr<CongestionController> make_queue_budget_controller() {
  return std::make_unique<QueueBudgetController>();
}

}  // namespace crpc::detail
