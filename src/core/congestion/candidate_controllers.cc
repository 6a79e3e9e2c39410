// Two further laws, for comparison with the queue budget (journal/congestion-control.md). Times are in
// microseconds, windows in bytes, and rates in bytes per microsecond.

#include <algorithm>
#include <utility>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

constexpr double kInitialWindow = 8 * kDatagramBytes;

/// After BBR: paces at the highest delivery rate of ten rounds, cycles its gain to probe and to drain, and
/// backs off when a round has both loss and delay.
class DeliveryRateController final : public CongestionController {
 public:
  DeliveryRateController() { limits_.window_bytes = static_cast<std::size_t>(kInitialWindow); }

  void record_ack(const AckSample& sample) override {
    CongestionController::record_ack(sample);
    if (round_start_time_ == TimePoint{}) round_start_time_ = sample.send_time;
    acked_bytes_ += static_cast<double>(sample.acked_bytes);
    if (sample.send_time < round_start_time_ || acked_bytes_ < 2 * kDatagramBytes) return;

    double loss_rate = 0;
    for (const auto [count, lost_count] : std::exchange(deliveries_, {}))
      loss_rate = std::max(loss_rate, lost_count / std::max(1.0, count));
    loss_rate_ += (loss_rate - loss_rate_) * std::min(1.0, acked_bytes_ / (32 * kDatagramBytes));
    const double duration =
        std::max(1.0, to_microseconds(sample.now - std::exchange(round_start_time_, sample.now)));
    rates_[++round_count_ % rates_.size()] = std::exchange(acked_bytes_, 0) * (1 - loss_rate) / duration;
    const double base_rtt = std::max(1.0, to_microseconds(sample.base_rtt));
    const double delay = to_microseconds(sample.network_rtt) - base_rtt;
    if (loss_rate > 0 && loss_rate_ > 0.04 && delay * decode_rate(sample.load.total_rate) > 10000) {
      for (double& rate : rates_) rate *= 1 - std::min(0.5, 2 * loss_rate_);
      plateau_round_count_ = 3;
    }
    const double bandwidth = std::max(0.005, *std::max_element(rates_.begin(), rates_.end()));
    if (plateau_round_count_ < 3) {
      plateau_round_count_ = bandwidth > 1.25 * plateau_rate_ ? 0 : plateau_round_count_ + 1;
      if (plateau_round_count_ == 0) plateau_rate_ = bandwidth;
    }
    constexpr std::array kGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
    const double rate =
        bandwidth * (plateau_round_count_ < 3 ? 2.77 : kGains.at(round_count_ % kGains.size()));
    limits_.window_bytes = static_cast<std::size_t>(2 * bandwidth * base_rtt +
                                                    std::min(4 * kDatagramBytes, 500 * bandwidth) + 700);
    limits_.burst_bytes = static_cast<std::size_t>(700 + 10 * rate);
    limits_.send_gap_ns_per_byte = 1000 / rate;
    limits_.backlogged_rate = encode_rate(bandwidth);
  }

 private:
  TimePoint round_start_time_;
  double acked_bytes_ = 0;
  double loss_rate_ = 0;
  std::array<double, 10> rates_{};
  std::size_t round_count_ = 0;
  double plateau_rate_ = 0;
  int plateau_round_count_ = 0;
};

/// After Copa: moves the window up or down by a step that doubles while the direction lasts, judged by the
/// minimum delay of a round. It competes with TCP if the queue was not nearly empty for five rounds. The
/// target is divided among the senders, and windows below one datagram are paced.
class MinimumDelayController final : public CongestionController {
 public:
  MinimumDelayController() { limits_.window_bytes = static_cast<std::size_t>(window_); }

  void record_ack(const AckSample& sample) override {
    CongestionController::record_ack(sample);
    if (round_start_time_ == TimePoint{}) round_start_time_ = sample.send_time;
    const double delay = std::max(0.0, to_microseconds(sample.network_rtt - sample.base_rtt));
    min_delay_ = std::min(min_delay_, delay);
    max_delay_ = std::max(max_delay_, delay);
    acked_bytes_ += static_cast<double>(sample.acked_bytes);
    is_window_used_ |= 2.0 * static_cast<double>(sample.max_bytes_in_flight) >= window_;
    if (sample.send_time < round_start_time_) return;

    const double duration =
        std::max(1.0, to_microseconds(sample.now - std::exchange(round_start_time_, sample.now)));
    const double rate = std::exchange(acked_bytes_, 0) / duration;
    rate_ += (rate - rate_) / 8;
    const double standing_delay = std::exchange(min_delay_, 1e9);
    const double share =
        std::min(1.0, decode_rate(sample.load.mean_rate) / decode_rate(sample.load.total_rate));
    const auto deliveries = std::exchange(deliveries_, {});
    const bool has_loss = deliveries[0].lost_count + deliveries[1].lost_count > 0;
    loss_rate_ +=
        (deliveries[0].lost_count + deliveries[1].lost_count - loss_rate_ * deliveries[0].datagram_count) /
        std::max(64.0, deliveries[0].datagram_count + deliveries[1].datagram_count);
    nonempty_round_count_ = standing_delay < 0.2 * max_delay_ ? 0 : nonempty_round_count_ + 1;
    max_delay_ = std::max(1e-3, 0.85 * max_delay_);
    competing_bytes_ = nonempty_round_count_ < 5 + 8 * (1 - share) ? 0
                       : has_loss                                  ? 0.7 * competing_bytes_
                                  : competing_bytes_ + 700 * std::min(1.0, 8 * share);
    const double target_bytes = 12000 * share + competing_bytes_;

    const int direction = rate * standing_delay < target_bytes && !(has_loss && loss_rate_ > 0.25) ? 1 : -1;
    same_direction_count_ = direction == std::exchange(direction_, direction) ? same_direction_count_ + 1 : 0;
    velocity_ = same_direction_count_ < 3 ? 1 : std::min(2 * velocity_, 1e6);
    const double step =
        std::min(direction > 0 ? 1 : 0.5, velocity_ * 0.4 * target_bytes / std::max(window_, kDatagramBytes));
    const double base_rtt = std::max(1.0, to_microseconds(sample.base_rtt));
    if (std::exchange(is_window_used_, false) || direction < 0) {
      const double rtt = base_rtt + standing_delay;
      const double mean_bytes = (1 + direction * step) * window_ * rtt / (rtt + ack_gap_);
      window_ = std::max(mean_bytes, kDatagramBytes);
      ack_gap_ = std::min(250000.0, rtt * (window_ / mean_bytes - 1));
    }
    limits_.window_bytes = static_cast<std::size_t>(ack_gap_ > 0 ? 700 : window_);
    limits_.burst_bytes = static_cast<std::size_t>(700 + 10 * window_ / base_rtt);
    limits_.send_gap_ns_per_byte = 1000 * base_rtt / (1.25 * window_);
    limits_.ack_gap_ns_per_byte = 1000 * ack_gap_ / kDatagramBytes;
    limits_.backlogged_rate = encode_rate(rate_);
  }

 private:
  TimePoint round_start_time_;
  double window_ = kInitialWindow;
  double ack_gap_ = 0;
  double acked_bytes_ = 0;
  double rate_ = 0;
  double loss_rate_ = 0;
  double min_delay_ = 1e9;
  double max_delay_ = 0;
  double competing_bytes_ = 0;
  double velocity_ = 1e6;
  int direction_ = 1;
  int same_direction_count_ = 3;
  int nonempty_round_count_ = 0;
  bool is_window_used_ = false;
};

}  // namespace

std::unique_ptr<CongestionController> make_delivery_rate_controller() {
  return std::make_unique<DeliveryRateController>();
}

std::unique_ptr<CongestionController> make_minimum_delay_controller() {
  return std::make_unique<MinimumDelayController>();
}

}  // namespace crpc::detail
