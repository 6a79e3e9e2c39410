#include <algorithm>
#include <cmath>

#include "core/congestion/base_rtt_filter.h"
#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

// Windows are in datagrams and delays in microseconds. journal/congestion-control.md derives the values.
constexpr double kInitialWindow = 8;
constexpr double kMinWindow = 0.01;
constexpr double kMaxWindow = 16384;
/// Below kPacedWindow, a window of w sends one datagram per kPacingPeriod / w.
constexpr double kPacedWindow = 2;
constexpr double kPacingPeriod = 200;
/// Below this window, samples are milliseconds apart.
constexpr double kSparseSampleWindow = 0.1;
/// Queue delays are scaled down on paths whose base round-trip time exceeds this.
constexpr double kReferenceRtt = 400;

constexpr double kBaseTarget = 80;
/// Smaller windows tolerate more delay, which makes competing connections converge.
constexpr double kFlowScaling = 16;
/// The change of the window's logarithm per round trip and microsecond of error. It is small because
/// with hundreds of senders 1% more load adds 30 us of queue.
constexpr double kDelayGain = 0.0003;
constexpr double kMaxDelayError = 500;
/// After this many round trips with a short queue, the window grows faster with each one.
constexpr double kShortQueueRounds = 8;
constexpr double kAcceleration = 0.03;
/// The logarithm of the largest change per round trip: a factor of two.
constexpr double kMaxChange = 0.7;

/// Delay that persists at this window, while no queue overflows, comes from jitter or from traffic that
/// ignores delay. Yielding further would starve the connection, so the target rises instead.
constexpr double kNoiseWindow = 4;
constexpr double kNoiseDecay = 1.0 / 256;
/// Above this round-trip time, delay is too noisy to steer the smallest windows.
constexpr double kMaxPreciseRtt = 1500;
constexpr double kMaxQueueDelay = 2000;
/// After a longer queue has overflowed, its senders share this many datagrams in flight equally.
constexpr double kSharedFloor = 128;
/// Smaller shares are paced by samples that are several round trips old, and the queue oscillates. Only
/// loss justifies them.
constexpr double kMinStableShare = 0.6;

/// Loss counts as congestion above the first rate if a queue shows, and above the second even if not.
constexpr double kToleratedLossWithQueue = 0.06;
constexpr double kToleratedLossWithoutQueue = 0.5;
constexpr double kVisibleQueueDelay = 25;
constexpr double kLossRateGain = 1.0 / 32;
constexpr double kLossGain = 2;

constexpr double kIdleWindow = 0.5;
constexpr double kIdleDoublingTime = 4000;
constexpr double kEndpointTarget = 2000;
/// Shorter trains would cost a busy server more per call.
constexpr double kMinEndpointWindow = 8;
constexpr double kMaxBulkReserve = 64;
/// Datagrams per microsecond, about 2 MB/s, that bulk keeps under any delay while no queue overflows.
constexpr double kMinBulkRate = 0.0015;

/// Swift-style control: one window for fabric delay and one for endpoint delay; the smaller applies.
class SwiftController final : public CongestionController {
 public:
  SwiftController() { publish_limits(); }

  void record_delay(const DelaySample& sample, const RttEstimator& rtt) override {
    if (base_rtt_filter_.record_sample(sample)) {
      fabric_window_ = std::min(fabric_window_, kIdleWindow);
      short_queue_rounds_ = 0;
    }
    const double base_rtt = base_rtt_filter_.discount_rtt(sample, to_microseconds(rtt.get_base_rtt()));
    update_scale_and_floor(sample, base_rtt,
                           to_microseconds(std::min(sample.fabric_rtt, rtt.get_smoothed_rtt())));
    update_fabric_window(sample, (to_microseconds(sample.fabric_rtt) - base_rtt) / delay_scale_);
    update_endpoint_window(sample);
    publish_limits();
  }

  void record_delivery(double datagram_count, double lost_count) override {
    loss_rate_ += std::min(0.25, kLossRateGain * datagram_count) * (lost_count / datagram_count - loss_rate_);
    loss_rate_ = std::max(loss_rate_, 1e-9);  // Avoids slow subnormal arithmetic.
    const bool has_queue = queue_delay_ > kVisibleQueueDelay + noise_;
    const double excess = loss_rate_ - (has_queue ? kToleratedLossWithQueue : kToleratedLossWithoutQueue);
    if (lost_count == 0 || excess <= 0) return;
    short_queue_rounds_ = 0;
    if (fabric_window_ >= floor_window_ || loss_rate_ > kToleratedLossWithoutQueue) {
      scale_fabric_window(-std::min(kMaxChange, kLossGain * excess) * get_round_fraction(lost_count));
      publish_limits();
    }
  }

  // A synchronized burst overflows the queue whatever the windows are, so that must not accumulate.
  void record_idle_period(Duration duration) override {
    if (fabric_window_ >= kIdleWindow) return;
    const double factor =
        std::exp2(std::min(16.0, to_microseconds(duration) / (kIdleDoublingTime * delay_scale_)));
    fabric_window_ = std::min(kIdleWindow, fabric_window_ * factor);
    loss_rate_ /= factor;
    publish_limits();
  }

 private:
  void update_scale_and_floor(const DelaySample& sample, double base_rtt, double current_rtt) {
    delay_scale_ = std::max(1.0, base_rtt / kReferenceRtt);
    min_bulk_window_ = sample.has_overflow ? 0 : kMinBulkRate * current_rtt;
    if (!sample.has_overflow) {
      // A longer path needs a larger window for the same rate.
      floor_window_ = kNoiseWindow * delay_scale_;
    } else if (current_rtt < kMaxPreciseRtt) {
      floor_window_ = 0;
    } else {
      delay_scale_ = std::max(delay_scale_, current_rtt / kMaxPreciseRtt);
      const double min_share = kMinStableShare / (1 + loss_rate_ / kToleratedLossWithQueue);
      const double share = std::clamp(kSharedFloor / sample.sender_count, min_share, kNoiseWindow);
      // A share below one datagram takes effect through pacing.
      floor_window_ = share >= 1 ? share : share * kPacingPeriod * delay_scale_ / current_rtt;
      fabric_window_ = std::max(fabric_window_, floor_window_);
    }
  }

  void update_fabric_window(const DelaySample& sample, double measured_delay) {
    queue_delay_ += (std::clamp(measured_delay, 1e-3, kMaxQueueDelay) - queue_delay_) / 4;
    const double round_fraction = get_round_fraction(sample.echoed_count);
    noise_ = sample.has_overflow || noise_ < 1 ? 0 : noise_ * (1 - kNoiseDecay * round_fraction);
    const double target = kBaseTarget + kFlowScaling / std::sqrt(fabric_window_);
    const bool is_delay_noise = fabric_window_ < floor_window_;
    if (is_delay_noise && !sample.has_overflow && fabric_window_ > kPacedWindow &&
        loss_rate_ < kToleratedLossWithQueue) {
      noise_ = std::max(noise_, 2 * (queue_delay_ - kBaseTarget / 2));
    }

    const double queue_delay = std::max(0.0, measured_delay - noise_);
    if (queue_delay < kBaseTarget / 2) {
      // A paced connection gets few samples, so each stands for the time since the previous one.
      short_queue_rounds_ += round_fraction * std::max(1.0, kSparseSampleWindow / fabric_window_);
    } else if (queue_delay > target || fabric_window_ < 1) {
      short_queue_rounds_ = 0;
    }

    // Larger windows have fewer competitors and faster feedback, so they can take larger steps.
    const double gain = kDelayGain * std::clamp(fabric_window_ / kSparseSampleWindow, 1.0, 2.0);
    double change = gain * std::max(target - queue_delay, -kMaxDelayError);
    change += kAcceleration * std::max(0.0, short_queue_rounds_ - kShortQueueRounds);
    if (is_delay_noise) change = std::max(change, gain * target);
    if (change < 0 || sample.is_window_limited || fabric_window_ < kInitialWindow) {
      scale_fabric_window(std::min(change, kMaxChange) * round_fraction);
    }
  }

  void update_endpoint_window(const DelaySample& sample) {
    const double delay = to_microseconds(sample.endpoint_delay) / delay_scale_;
    if (delay < kEndpointTarget) {
      endpoint_window_ = std::min(kMaxWindow, endpoint_window_ + sample.echoed_count / 8);
    } else if (sample.send_time > endpoint_decrease_time_) {
      const double factor = std::max(0.5, kEndpointTarget / delay);
      endpoint_window_ = std::max(kMinEndpointWindow, std::min(endpoint_window_, fabric_window_) * factor);
      endpoint_decrease_time_ = sample.now;
    }
  }

  /// Returns the part of a round trip that `datagram_count` stands for.
  double get_round_fraction(double datagram_count) const {
    return std::min(1.0, datagram_count / fabric_window_);
  }

  void scale_fabric_window(double log_factor) {
    fabric_window_ = std::clamp(fabric_window_ * std::exp(log_factor), kMinWindow, kMaxWindow);
  }

  void publish_limits() {
    const double window = std::min(fabric_window_, endpoint_window_);
    window_bytes_ = static_cast<std::size_t>(window * kDatagramBytes);
    // A quarter of the smallest endpoint window would starve bulk, although a full train costs the server
    // little.
    const double endpoint_reserve =
        endpoint_window_ < fabric_window_ / 2 ? std::min(fabric_window_ / 2, kMaxBulkReserve) : 0;
    const double reserve =
        loss_rate_ < kToleratedLossWithQueue ? std::max(endpoint_reserve, min_bulk_window_) : 0;
    bulk_reserve_bytes_ = static_cast<std::size_t>(reserve * kDatagramBytes);
    // A busy server pays per datagram, however short.
    min_cost_bytes_ =
        endpoint_window_ < 4 * kMinEndpointWindow ? static_cast<std::size_t>(kDatagramBytes) : 0;
    pacing_ns_per_byte_ =
        window < kPacedWindow ? 1000 * kPacingPeriod * delay_scale_ / (window * kDatagramBytes) : 0;
  }

  double fabric_window_ = kInitialWindow;
  double endpoint_window_ = kMaxWindow;
  /// Starts high, so that a new connection doubles its window each round trip.
  double short_queue_rounds_ = kShortQueueRounds + kMaxChange / kAcceleration;
  BaseRttFilter base_rtt_filter_{kMaxPreciseRtt};
  double delay_scale_ = 1;
  double queue_delay_ = 0;
  /// The part of the delay that does not count as queue.
  double noise_ = 0;
  double loss_rate_ = 0;
  /// Below this, neither delay nor moderate loss shrinks the fabric window.
  double floor_window_ = kNoiseWindow;
  double min_bulk_window_ = 0;
  TimePoint endpoint_decrease_time_;
};

}  // namespace

std::unique_ptr<CongestionController> make_swift_controller() { return std::make_unique<SwiftController>(); }

}  // namespace crpc::detail
