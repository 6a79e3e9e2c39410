#pragma once

#include <algorithm>
#include <utility>

#include "core/congestion/ack_sample.h"
#include "util/tunable.h"

namespace crpc::detail {

/// Smoothed round-trip time, its variation, and the path's base round-trip time.
class RttEstimator {
 public:
  /// `initial_rtt` applies until the first sample.
  explicit RttEstimator(Duration initial_rtt) : smoothed_(initial_rtt), variation_(initial_rtt / 2) {}

  /// Returns the shortest delay that counts as a stall on a path with `rtt`.
  static Duration compute_stall_duration(Duration rtt) { return kMinStallDuration + 8 * rtt; }

  /// `rtt` is at least the round trip of the handshake, and counts for the base round-trip time. When many
  /// clients connect at once, it may be the only one that does not wait behind the others' packets.
  void record_handshake_rtt(Duration rtt, TimePoint now) {
    previous_minimum_ = rtt;
    period_end_time_ = now + kMinimumPeriod;
  }

  /// `network_rtt` is `rtt` less the time spent in the server. Returns true if the round-trip time has
  /// collapsed, because a stall or a slowdown has ended. Smoothing would take 50 samples to forget that.
  bool record_sample(Duration rtt, Duration network_rtt, TimePoint now) {
    latest_ = rtt;
    const bool is_first = current_minimum_ == Duration::max();
    const bool has_collapsed = !is_first && smoothed_ > compute_stall_duration(rtt);
    if (is_first) {
      smoothed_ = rtt;
      variation_ = rtt / 2;
    } else if (has_collapsed) {
      // A long queue may be empty for a moment, or this packet may have overtaken it. With a PTO for the
      // short round trip, each client would add about ten probes to that queue. So the variation covers the
      // earlier round trip until the short one has lasted for that long.
      collapsed_rtt_ = std::exchange(smoothed_, rtt);
      collapse_time_ = now;
      variation_ = collapsed_rtt_ / 2;
    } else if (collapsed_rtt_ <= compute_stall_duration(rtt)) {
      collapsed_rtt_ = {};
    } else if (now - collapse_time_ >= collapsed_rtt_) {
      collapsed_rtt_ = {};
      variation_ = std::min(variation_, smoothed_ / 2);
    }
    // One stall of the peer must not slow the recovery of the next dozens of losses. An outlier
    // that was sent after the previous one had arrived shows a lasting change instead.
    const Duration limit = 2 * get_probe_timeout();
    first_outlier_time_ = rtt > limit ? std::min(first_outlier_time_, now) : TimePoint::max();
    const Duration error = (now - rtt >= first_outlier_time_ ? rtt : std::min(rtt, limit)) - smoothed_;
    variation_ += (std::chrono::abs(error) - variation_) / 8;
    smoothed_ += error / 8;

    if (now >= period_end_time_) {
      previous_minimum_ = current_minimum_;
      current_minimum_ = network_rtt;
      period_end_time_ = now + kMinimumPeriod;
    }
    current_minimum_ = std::min(current_minimum_, network_rtt);
    return has_collapsed;
  }

  Duration get_smoothed_rtt() const { return smoothed_; }
  Duration get_latest_rtt() const { return latest_; }
  Duration get_base_rtt() const { return std::min({current_minimum_, previous_minimum_, smoothed_}); }
  Duration get_probe_timeout() const {
    return smoothed_ + smoothed_ / 4 + TUNE(variations, 4) * variation_ + kTimerGranularity;
  }

 private:
  /// The base round-trip time follows any route change within two periods.
  static constexpr Duration kMinimumPeriod = std::chrono::seconds(5);
  static constexpr Duration kMinStallDuration = std::chrono::milliseconds(10);

  Duration smoothed_;
  Duration variation_;
  Duration latest_ = smoothed_;
  /// The smoothed round-trip time before a collapse that is not confirmed yet, or zero.
  Duration collapsed_rtt_{};
  TimePoint collapse_time_;
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  TimePoint period_end_time_;
  TimePoint first_outlier_time_ = TimePoint::max();
};

}  // namespace crpc::detail
