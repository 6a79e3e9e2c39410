#pragma once

#include "core/congestion/loss_rate_estimator.h"
#include "core/congestion/pacer.h"
#include "core/congestion/queue_budget.h"

namespace crpc::detail {

/// Keeps the connection's bytes in the bottleneck's queue, its rate times the queueing delay, at its
/// QueueBudget. A second window does the same for the server's queue, and the smaller one applies.
class CongestionController {
 public:
  explicit CongestionController(std::uint32_t jitter_seed);
  CongestionController(const CongestionController&) = delete;
  CongestionController& operator=(const CongestionController&) = delete;

  void record_ack(const AckSample& sample);
  /// `lost_count` of `datagram_count` datagrams were lost.
  void record_delivery(PathDirection direction, double datagram_count, double lost_count) {
    DeliveryCounts& counts = deliveries_[static_cast<std::size_t>(direction)];
    counts.datagram_count += datagram_count;
    counts.lost_count += lost_count;
  }
  /// The connection has no calls.
  void record_idle_state() {
    has_been_idle_ = true;
    is_idle_while_backlogged_ = is_pacing();
  }
  /// The connection has calls. Returns true if they continue an incast after `idle_duration`.
  bool resume_sending(Duration idle_duration, Duration smoothed_rtt, TimePoint now);
  /// Returns ClientHeader::backlogged_rate for the next batch.
  std::uint8_t take_rate_code() {
    return std::exchange(has_resumed_, false) ? kResumedRateCode : limits_.backlogged_rate;
  }

  Pacer& get_pacer() { return pacer_; }
  const Pacer& get_pacer() const { return pacer_; }
  double get_loss_rate() const { return losses_.get_mean_rate(); }
  const SendLimits& get_limits() const { return limits_; }
  std::size_t get_window_bytes() const { return limits_.window_bytes; }
  /// True if both traffic classes may be waiting for the same departure time.
  bool is_pacing() const { return limits_.backlogged_rate != 0; }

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

  void complete_round(const AckSample& sample);
  /// Returns true if the connection was idle for most of the round, except between waves that overflow a
  /// queue.
  bool measure_round(const AckSample& sample);
  void update_share(const AckSample& sample);
  void update_backlog(bool was_idle, double used_bytes);
  bool is_lossy() const { return losses_.get_mean_rate() > kOverflowLossRate; }
  double get_max_delay() const;
  double get_own_queue_bytes() const { return rate_ * (delay_ - floor_.get_floor()); }
  /// Returns the rate that the window permits if a round trip includes `delay`.
  double compute_allowed_rate(double delay) const { return window_ / (base_rtt_ + delay + ack_gap_); }
  double compute_rate_factor(bool is_window_used);
  /// Returns the relative change of the rate that the delay and fairness call for.
  double compute_growth(bool is_window_used);
  void scale_rate(double factor, double max_ack_gap);
  void update_server_window(double server_delay);
  void join_drain();
  void publish_limits(int client_count);

  SendLimits limits_;
  Pacer pacer_;
  /// Of the current round, by PathDirection.
  std::array<DeliveryCounts, 2> deliveries_;
  bool has_been_idle_ = false;
  bool is_idle_while_backlogged_ = false;
  bool has_resumed_ = false;
  Round round_;
  /// At least one datagram.
  double window_;
  /// Follows the ack of a full datagram. Zero unless `window_` is one datagram.
  double ack_gap_ = 0;
  double server_window_;

  // Of the latest round.
  double base_rtt_ = 1;
  /// The mean network round-trip time, less `base_rtt_`.
  double delay_ = 0;
  /// The time in the server and in the client's socket.
  double host_delay_ = 0;
  /// Includes lost bytes.
  double rate_ = 0;
  LinkShare share_;
  /// The delay at which a connection at the rate of `share_` uses its budget.
  double target_delay_ = 1000;

  /// The longer of the network round-trip time and the packet interval at the mean rate.
  double round_time_ = 0;
  double smoothed_bytes_ = 0;
  double smoothed_duration_ = 0;
  double delivery_rate_ = 0;
  double smoothed_delay_ = 0;
  double smoothed_host_delay_ = 0;
  double short_queue_rounds_;
  double backlogged_rounds_ = 0;
  double bulk_rounds_ = 0;
  bool has_paused_since_drain_ = false;
  std::uint8_t dither_ = 0;
  LossRateEstimator losses_;
  DelayFloorEstimator floor_;
  QueueBudget budget_;
};

}  // namespace crpc::detail
