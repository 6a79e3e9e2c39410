#pragma once

#include "core/congestion/loss_rate_estimator.h"
#include "core/congestion/pacer.h"
#include "core/congestion/peak_rate_estimator.h"
#include "core/congestion/queue_target.h"

namespace crpc::detail {

/// Controls one flow: the small calls or the transfers of a connection. It keeps the flow's bytes in the
/// bottleneck's queue, its rate times the queueing delay, at its QueueTarget. A second window does the same
/// for the server's queue, and the smaller one applies.
class CongestionController {
 public:
  CongestionController(TrafficClass traffic_class, std::uint32_t jitter_seed);
  /// Returns a flow for the transfers of the same connection, which starts with this one's initial window.
  CongestionController make_bulk_flow(std::uint32_t jitter_seed) const;

  void record_ack(AckSample sample);
  /// `lost_count` of `datagram_count` datagrams were lost.
  void record_delivery(PathDirection direction, double datagram_count, double lost_count) {
    DeliveryCounts& counts = deliveries_[static_cast<std::size_t>(direction)];
    counts.datagram_count += datagram_count;
    counts.lost_count += lost_count;
  }
  /// The answers cross the network `delay` after the acks of their requests, so a round lasts that much
  /// longer.
  void set_outcome_delay(Duration delay) { outcome_delay_ = delay; }
  /// No call waits to be sent.
  void record_empty_backlog() { round_.has_backlog = false; }
  /// The flow has no calls.
  void record_idle_state() {
    has_been_idle_ = true;
    is_idle_while_limited_ = rate_code_ != 0;
  }
  /// The flow has calls. Returns true if they continue an incast after an idle period.
  bool resume_sending(TimePoint now) { return is_idle_while_limited_ && continue_incast(now); }
  /// The window exceeds what the network holds by at most `byte_count`.
  void set_socket_queue_limit(double byte_count);
  /// The server has paused other transfers, so that this flow can have `rate`, in bytes per microsecond. A
  /// flow that sees a queue or loss has another bottleneck, and ignores it.
  void raise_rate(double rate);

  /// Returns the code of the flow's rate while it is cwnd-limited, and otherwise zero.
  std::uint8_t get_rate_code() const { return rate_code_; }
  /// Returns ClientHeader::backlogged_rate for the next batch.
  std::uint8_t take_rate_code() { return std::exchange(has_resumed_, false) ? kResumedRateCode : rate_code_; }
  /// Returns the loss rate, or zero if it may be that of an incast or has too few samples.
  double get_path_loss_rate() const {
    return losses_.has_full_sample() && !is_incast() ? losses_.get_mean_rate() : 0;
  }
  /// Returns the loss rate if that is high enough to shrink the window although the flow sees no queue, and
  /// otherwise zero.
  double get_heavy_loss_rate() const;
  bool is_lossy() const { return losses_.get_mean_rate() > kOverflowLossRate; }
  /// True if the flow is cwnd-limited, or shares its link with the senders of an incast.
  bool is_congested() const { return limited_rounds_ > 0 || is_incast(); }
  /// True if the flow has seen no queue and no loss for several rounds, or ever.
  bool is_accelerating() const;
  /// True if equal shares of the link need longer gaps than the timeouts allow.
  bool is_link_overloaded() const { return round_time_ > to_microseconds(pacer_.limits.max_gap); }
  /// True in the first rounds of an incast that overflows a slow link.
  bool is_share_reduced() const { return is_share_reduced_; }
  Pacer& get_pacer() { return pacer_; }
  const Pacer& get_pacer() const { return pacer_; }
  const SendLimits& get_limits() const { return pacer_.limits; }

 private:
  /// A round ends with the ack of a packet that was sent after its start.
  struct Round {
    TimePoint start_time;
    Duration network_rtt_sum{};
    Duration ack_delay_sum{};
    int sample_count = 0;
    /// Calls waited to be sent at every ack.
    bool has_backlog = true;
    std::size_t acked_bytes = 0;
    std::size_t max_bytes_in_flight = 0;
  };

  bool continue_incast(TimePoint now);
  /// Discards the state that describes a congestion which has ended.
  void restart_flow(const AckSample& sample);
  void complete_round(const AckSample& sample);
  /// Returns true if the flow was idle for most of the round, except between synchronized bursts that
  /// overflow a queue.
  bool measure_round(const AckSample& sample);
  void update_share(const AckSample& sample);
  void update_cwnd_limited_state(bool was_idle, double used_bytes);
  void update_charged_delay();
  void update_target(const AckSample& sample);
  /// Raises the delay floor if the flow's rate shows that the queue is not its own.
  void detect_cross_traffic(double total_rate);
  double compute_rate_factor(bool is_window_used);
  /// Returns the relative change of the rate that the delay and fairness call for.
  double compute_growth(bool is_window_used);
  double compute_max_ack_gap(const AckSample& sample) const;
  /// Returns the part of the window that is for the network.
  double compute_path_bytes() const;
  void scale_rate(double factor, double max_ack_gap);
  void update_server_window(int client_count);
  void join_probe();
  void publish_window();
  void publish_limits();

  bool is_incast() const { return share_.fraction < kIncastShare; }
  bool has_batch_gap() const { return ack_gap_ > 0 && window_ > kDatagramBytes; }
  /// True for small calls in an incast that overflows a queue.
  bool is_incast_overflowing() const;
  /// Returns the mean network round-trip time of the round, less `base_rtt_`.
  double compute_round_delay() const;
  double get_max_delay() const;
  /// True if `queue_delay` stands for more bytes than the link's flows may queue. A queue drains at the
  /// link's rate, so a flow above the mean rate sees no longer one than the others.
  bool has_long_queue(double queue_delay) const {
    return share_.rate * queue_delay > share_.fraction * kBaseTargetBytes;
  }
  double get_own_queue_bytes() const { return rate_ * (delay_ - prober_.get_floor()); }
  /// Returns for how long a byte occupies the window if a round trip includes `delay`.
  double get_window_time(double delay) const { return base_rtt_ + charged_delay_ + delay; }
  /// Returns the rate that the window permits if a round trip includes `delay`.
  double compute_allowed_rate(double delay) const { return window_ / (get_window_time(delay) + ack_gap_); }

  Pacer pacer_;
  TrafficClass traffic_class_;
  std::uint8_t rate_code_ = 0;
  std::uint8_t dither_ = 0;
  bool has_been_idle_ = false;
  bool is_idle_while_limited_ = false;
  bool has_resumed_ = false;
  /// The rate of `share_` is below the mean rate. See update_share.
  bool is_share_reduced_ = false;
  bool has_seen_incast_ = false;
  TimePoint ack_time_;
  Duration smoothed_rtt_{};
  Duration outcome_delay_{};
  Round round_;
  /// Of the current round, by PathDirection.
  std::array<DeliveryCounts, 2> deliveries_;

  double initial_window_;
  /// At least one datagram.
  double window_;
  /// Follows the ack of a whole window. Zero unless `window_` is at its minimum.
  double ack_gap_ = 0;
  /// The outcome delay while `window_` covers it, and otherwise zero. See update_charged_delay.
  double charged_delay_ = 0;
  double server_window_;
  double socket_queue_limit_;

  // Of the latest round.
  double base_rtt_ = 1;
  /// compute_round_delay, up to get_max_delay.
  double delay_ = 0;
  /// See compute_path_bytes.
  double path_bytes_ = 0;
  /// The time in the server and in the client's socket.
  double host_delay_ = 0;
  /// Includes lost bytes.
  double rate_ = 0;
  LinkShare share_;
  /// The delay at which a flow at the rate of `share_` reaches its target.
  double target_delay_ = 1000;

  /// The longer of the network round-trip time and the packet interval at the mean rate.
  double round_time_ = 0;
  double smoothed_bytes_ = 0;
  double smoothed_duration_ = 0;
  double delivery_rate_ = 0;
  double smoothed_delay_ = 0;
  double smoothed_host_delay_ = 0;
  /// The queueing delay over which a transfer spreads its window, in addition to `base_rtt_`.
  double pacing_delay_ = 0;
  double short_queue_rounds_;
  /// The flow counts as cwnd-limited for this many more rounds.
  double limited_rounds_ = 0;
  /// The numbers of consecutive rounds before the latest in which the flow was cwnd-limited, and since it was
  /// idle.
  double limited_round_count_ = 0;
  double busy_round_count_ = 0;
  /// The number of consecutive rounds with Round::has_backlog.
  double backlog_round_count_ = 0;
  LossRateEstimator losses_;
  PeakRateEstimator peak_rate_;
  RttProber prober_;
  QueueTarget target_;
};

}  // namespace crpc::detail
