#include <algorithm>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

// eRPC's parameters. Rates are in bytes per microsecond, delays in microseconds.
constexpr double kMinRate = 15;
constexpr double kMaxRate = 7000;
constexpr double kRateIncrease = 5;
constexpr double kLowDelay = 50;
constexpr double kHighDelay = 1000;
constexpr double kGradientGain = 0.46;
constexpr double kDecreaseGain = 0.26;
constexpr int kHyperactiveSampleCount = 5;

/// Timely: a sending rate that follows the gradient of the round-trip time and ignores loss.
class TimelyController final : public CongestionController {
 public:
  void record_ack(const AckSample& sample) override {
    CongestionController::record_ack(sample);
    const double base_rtt = std::max(1.0, to_microseconds(sample.base_rtt));
    const double delay = to_microseconds(sample.network_rtt + sample.ack_delay) - base_rtt;
    delay_change_ += kGradientGain * (delay - previous_delay_ - delay_change_);
    falling_sample_count_ = delay < previous_delay_ ? falling_sample_count_ + 1 : 0;
    previous_delay_ = delay;

    double rate = rate_;
    if (delay < kLowDelay) {
      rate += kRateIncrease;
    } else if (delay > kHighDelay) {
      rate *= 1 - kDecreaseGain * (1 - kHighDelay / delay);
    } else if (delay_change_ <= 0) {
      rate +=
          kRateIncrease * (falling_sample_count_ >= kHyperactiveSampleCount ? kHyperactiveSampleCount : 1);
    } else {
      rate *= 1 - kDecreaseGain * delay_change_ / base_rtt;
    }
    rate_ = std::clamp(std::max(rate, rate_ / 2), kMinRate, kMaxRate);
    limits_.send_gap_ns_per_byte = rate_ < kMaxRate ? 1000 / rate_ : 0;
  }

 private:
  double rate_ = kMaxRate;
  double previous_delay_ = 0;
  double delay_change_ = 0;
  int falling_sample_count_ = 0;
};

}  // namespace

std::unique_ptr<CongestionController> make_timely_controller() {
  return std::make_unique<TimelyController>();
}

}  // namespace crpc::detail
