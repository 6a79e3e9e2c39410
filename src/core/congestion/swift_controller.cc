#include <algorithm>
#include <cmath>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

// Windows are in datagrams, delays in microseconds.
constexpr double kInitialWindow = 8;
constexpr double kMinWindow = 0.005;
constexpr double kMaxWindow = 16384;
/// Delay alone does not shrink a window below this, because a busy host also causes delay. Only heavy
/// loss proves that a queue is too shallow for it.
constexpr double kDelayOnlyMinWindow = 4;
constexpr double kBaseQueueTarget = 100;
constexpr double kMaxFlowScaling = 120;
constexpr double kEndpointTarget = 2000;
constexpr double kDecreaseGain = 0.5;
constexpr double kMaxDecrease = 0.5;
constexpr double kIncreaseGain = 0.01;
constexpr double kHeavyLossRate = 0.2;
constexpr double kLossRateGain = 1.0 / 16;

/// Swift-style control: one window for fabric delay and one for endpoint delay; the smaller applies.
class SwiftController final : public CongestionController {
 public:
  SwiftController() { publish_limits(); }

  void record_delay(const DelaySample& sample, const RttEstimator& rtt) override {
    const double base_rtt = to_microseconds(rtt.get_base_rtt());
    // Smaller windows tolerate more delay, which makes competing connections converge.
    target_ = 2 * base_rtt + kBaseQueueTarget + std::min(kMaxFlowScaling, 20 / std::sqrt(fabric_window_));
    const double delay = to_microseconds(sample.fabric_rtt);
    if (delay > target_) {
      decrease_fabric_window(1 - kDecreaseGain * (delay - target_) / delay, sample.send_time, sample.now,
                             false);
    } else if (sample.is_window_limited) {
      // The increase per round trip starts gently enough for hundreds of competitors, and accelerates
      // while the queue stays short.
      const double round_count = std::min(1.0, sample.echoed_count / fabric_window_);
      const double increase =
          std::min(fabric_window_, kIncreaseGain * acceleration_ * std::sqrt(fabric_window_));
      fabric_window_ = std::min(kMaxWindow, fabric_window_ + increase * round_count);
      const bool is_queue_short = delay - base_rtt < (target_ - base_rtt) / 2;
      acceleration_ =
          is_queue_short ? std::min(kMaxWindow, acceleration_ * (1 + round_count / 4)) : acceleration_;
    }

    const double endpoint_delay = to_microseconds(sample.endpoint_delay);
    if (endpoint_delay < kEndpointTarget) {
      endpoint_window_ = std::min(kMaxWindow, endpoint_window_ + sample.echoed_count / 8);
    } else if (sample.send_time > endpoint_decrease_time_) {
      const double factor = std::max(kMaxDecrease, kEndpointTarget / endpoint_delay);
      endpoint_window_ = std::max(kDelayOnlyMinWindow, std::min(endpoint_window_, fabric_window_) * factor);
      endpoint_decrease_time_ = sample.now;
    }
    publish_limits();
  }

  void record_delivery(const DeliverySample& sample, const RttEstimator& /*rtt*/) override {
    const double gain = std::min(0.5, kLossRateGain * sample.datagram_count);
    loss_rate_ += gain * (sample.lost_count / sample.datagram_count - loss_rate_);
    loss_rate_ = std::max(loss_rate_, 1e-9);  // Avoids slow subnormal arithmetic.
    if (sample.lost_count > 0 && loss_rate_ > kHeavyLossRate) {
      decrease_fabric_window(kMaxDecrease, sample.send_time, sample.now, true);
      publish_limits();
    }
  }

 private:
  /// Reacts only to packets sent after the previous decrease, that is, once per round trip.
  void decrease_fabric_window(double factor, TimePoint send_time, TimePoint now, bool is_heavy_loss) {
    acceleration_ = 1;
    if (send_time <= fabric_decrease_time_) return;
    fabric_decrease_time_ = now;
    const double floor =
        is_heavy_loss || fabric_window_ < kDelayOnlyMinWindow ? kMinWindow : kDelayOnlyMinWindow;
    fabric_window_ = std::max(floor, fabric_window_ * factor);
  }

  void publish_limits() {
    const double window = std::min(fabric_window_, endpoint_window_);
    window_bytes_ = static_cast<std::size_t>(window * kDatagramBytes);
    pacing_ns_per_byte_ = window < 1 ? 1000 * target_ / (window * kDatagramBytes) : 0;
  }

  double fabric_window_ = kInitialWindow;
  double endpoint_window_ = kMaxWindow;
  /// Starts high, so that a new connection doubles its window each round trip.
  double acceleration_ = kMaxWindow;
  double target_ = kBaseQueueTarget;
  double loss_rate_ = 0;
  TimePoint fabric_decrease_time_;
  TimePoint endpoint_decrease_time_;
};

}  // namespace

std::unique_ptr<CongestionController> make_swift_controller() { return std::make_unique<SwiftController>(); }

}  // namespace crpc::detail
