#include "simulation/control/simulator/loss_based_flow.h"

#include <algorithm>
#include <cmath>

namespace crpc::testing {
namespace {

constexpr double kCubicScale = 0.4;
constexpr double kDecreaseFactor = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);
/// Without host jitter, ack clocking locks a flow's phase to the free slots of a drop-tail queue.
constexpr Duration::rep kMaxAckJitterNs = 30000;

}  // namespace

LossBasedFlow::LossBasedFlow(Simulation& simulation, const Node& receiver, Duration base_rtt, double loss,
                             std::mt19937_64& random)
    : simulation_(simulation), receiver_(receiver), base_rtt_(base_rtt), loss_(loss), random_(random) {
  fill_window();
}

void LossBasedFlow::fill_window() {
  for (; in_flight_count_ + 1 <= window_; ++in_flight_count_) {
    const std::optional<Duration> queue_delay =
        loss_(random_) ? std::nullopt : simulation_.inject_cross_traffic(receiver_, kPacketBytes);
    const Duration rtt = base_rtt_ + Duration(static_cast<Duration::rep>(random_() % kMaxAckJitterNs));
    if (queue_delay) {
      last_queue_delay_ = *queue_delay;
      simulation_.schedule_task(rtt + *queue_delay, [this] { handle_ack(); });
    } else {
      simulation_.schedule_task(rtt + last_queue_delay_,
                                [this, send_time = simulation_.get_time()] { handle_loss(send_time); });
    }
  }
}

void LossBasedFlow::handle_ack() {
  --in_flight_count_;
  ++delivered_count_;
  if (max_window_ == 0) {
    window_ += 1;
  } else {
    reno_window_ += (reno_window_ < max_window_ ? kRenoIncrease : 1) / window_;
    const double seconds =
        std::chrono::duration<double>(simulation_.get_time() - recovery_start_time_).count();
    const double plateau_seconds = std::cbrt(max_window_ * (1 - kDecreaseFactor) / kCubicScale);
    window_ = std::max(reno_window_, max_window_ + kCubicScale * std::pow(seconds - plateau_seconds, 3));
  }
  fill_window();
}

void LossBasedFlow::handle_loss(TimePoint send_time) {
  --in_flight_count_;
  if (send_time > recovery_start_time_) {
    recovery_start_time_ = simulation_.get_time();
    max_window_ = window_;
    window_ = reno_window_ = std::max(2.0, kDecreaseFactor * window_);
  }
  fill_window();
}

}  // namespace crpc::testing
