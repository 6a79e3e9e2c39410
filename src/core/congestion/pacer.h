#pragma once

#include <random>
#include <utility>

#include "core/congestion/ack_sample.h"

namespace crpc::detail {

/// The part of its rate that a flow keeps during an RTT probe.
inline constexpr double kProbeRateFactor = 0.66;

struct SendLimits {
  /// A datagram may leave while fewer bytes than this are in flight. Never zero.
  std::size_t window_bytes = 0;
  /// The size of one GSO batch, or of the answers that it draws.
  std::size_t burst_bytes = std::size_t{1} << 30;
  /// The gap after each byte that is sent, and after each that is acknowledged.
  double send_gap_ns_per_byte = 0;
  double ack_gap_ns_per_byte = 0;
  /// Until `probe_end_time`, this gap follows each byte that is sent.
  double probe_gap_ns_per_byte = 0;
  TimePoint probe_end_time;
  /// Bounds each gap after an ack or during an RTT probe.
  Duration max_gap = Duration::max();
};

/// Applies the SendLimits of one flow: counts its bytes in flight, and spaces its departures.
class Pacer {
 public:
  explicit Pacer(std::uint32_t jitter_seed) : jitter_source_(jitter_seed) {}

  /// Returns the bytes that the packet takes from the window. A `byte_count` of zero is free.
  std::size_t charge_packet(std::size_t byte_count, TimePoint now) {
    if (byte_count == 0) return 0;
    const std::size_t cost_bytes = byte_count + kPacketHeaderBytes;
    bytes_in_flight_ += cost_bytes;
    max_bytes_in_flight_ = std::max(max_bytes_in_flight_, count_unheld_bytes());
    const TimePoint start_time = std::max(departure_time_, now - kTimerGranularity);
    departure_time_ = start_time + compute_gap(limits.send_gap_ns_per_byte, cost_bytes);
    if (now < limits.probe_end_time) [[unlikely]]
      departure_time_ = std::max(departure_time_, compute_probe_departure_time(cost_bytes, start_time, now));
    return cost_bytes;
  }
  void release_packet(std::size_t cost_bytes) {
    bytes_in_flight_ -= cost_bytes;
    released_bytes_ += cost_bytes;
  }
  /// The server has held the latest ack for `hold_duration`, until a commit. Packets that wait there are not
  /// in the network, so their mean size, the rate times that duration, takes nothing from the window.
  void record_hold(Duration hold_duration, TimePoint now) {
    if (hold_duration == Duration::zero() && held_bytes_ == 0) [[likely]] {
      released_bytes_ = 0;
      return;
    }
    const Duration period = kHoldPeriods * std::max(hold_duration, hold_duration_);
    const Duration elapsed = std::max(now - std::exchange(hold_time_, now), Duration::zero());
    const auto byte_time = static_cast<std::int64_t>(held_bytes_) * period +
                           static_cast<std::int64_t>(std::exchange(released_bytes_, 0)) * hold_duration;
    held_bytes_ = static_cast<std::size_t>(byte_time / (period + elapsed + Duration(1)));
    if (hold_duration > Duration::zero()) hold_duration_ = hold_duration;
  }
  /// The gap is random, so that the senders of an incast do not stay synchronized.
  void apply_ack_gap(std::size_t acked_bytes, TimePoint now) {
    if (limits.ack_gap_ns_per_byte == 0) return;
    const Duration gap = compute_ack_gap(std::min(acked_bytes, 2 * limits.window_bytes));
    departure_time_ = std::max(departure_time_, now + gap / 2 + add_jitter(gap / 2));
  }
  /// Shortens the ack gap that began at `now`, so that a call with `time_remaining` of its `timeout` has
  /// several more attempts. On a link that cannot carry all calls in time, that would only add drops. So the
  /// skipped time is limited.
  void shorten_ack_gap(Duration time_remaining, Duration timeout, TimePoint now) {
    if ((skip_recovery_time_ - now) / kSkippedTimeDivisor >= timeout) return;
    const TimePoint time = std::min(departure_time_, now + add_jitter(time_remaining / kLateGapDivisor));
    skip_recovery_time_ = std::max(skip_recovery_time_, now) + kSkippedTimeDivisor * (departure_time_ - time);
    departure_time_ = time;
  }
  /// After an idle period the flow waits for a random part of its ack gap, because the senders of an incast
  /// often resume together.
  void apply_restart_gap(TimePoint now) {
    const Duration gap = compute_ack_gap(static_cast<std::size_t>(kDatagramBytes));
    departure_time_ = std::max(departure_time_, now + add_jitter(gap) - gap / 2);
  }
  /// Returns the mean gap that follows the ack of `byte_count` bytes.
  Duration compute_ack_gap(std::size_t byte_count) const {
    return compute_bounded_gap(limits.ack_gap_ns_per_byte, byte_count);
  }
  std::size_t take_max_bytes_in_flight() { return std::exchange(max_bytes_in_flight_, 0); }
  /// Returns 0.5 to 1.5 times `duration`.
  Duration add_jitter(Duration duration) {
    return duration / 2 + duration * static_cast<std::int64_t>(jitter_source_() % 1024) / 1024;
  }

  /// Returns the bytes that the next GSO batch may take.
  std::size_t get_free_window() const { return std::min(get_unused_window(), limits.burst_bytes); }
  /// As get_free_window, without the limit of one burst.
  std::size_t get_unused_window() const {
    return limits.window_bytes - std::min(limits.window_bytes, count_unheld_bytes());
  }
  std::size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  TimePoint get_departure_time() const { return departure_time_; }

  SendLimits limits;

 private:
  /// A shortened gap is this part of the call's time remaining, before jitter.
  static constexpr int kLateGapDivisor = 4;
  /// A flow may skip one timeout of its gaps, and beyond that this part of the time.
  static constexpr int kSkippedTimeDivisor = 16;

  /// The mean of the held bytes covers this many hold durations.
  static constexpr int kHoldPeriods = 4;

  std::size_t count_unheld_bytes() const {
    return bytes_in_flight_ - std::min(bytes_in_flight_, held_bytes_);
  }
  static Duration compute_gap(double ns_per_byte, std::size_t byte_count) {
    return Duration(static_cast<Duration::rep>(ns_per_byte * static_cast<std::uint32_t>(byte_count)));
  }
  Duration compute_bounded_gap(double ns_per_byte, std::size_t byte_count) const {
    return std::min(compute_gap(ns_per_byte, byte_count), limits.max_gap);
  }
  TimePoint compute_probe_departure_time(std::size_t cost_bytes, TimePoint start_time, TimePoint now) {
    const Duration gap = compute_bounded_gap(limits.probe_gap_ns_per_byte, cost_bytes);
    // A limit at the end of the RTT probe itself would release all senders at once.
    if (limits.ack_gap_ns_per_byte == 0)
      return std::min(start_time + gap, now + 2 * (limits.probe_end_time - now));
    // An incast has gaps far longer than its queue. The part of a gap after the RTT probe passes at the full
    // rate, so that the senders together never exceed that. A flow that has delivered nothing would compute
    // an unlimited gap.
    const Duration incast_gap =
        std::min(gap, 4 * (compute_ack_gap(cost_bytes) + (limits.probe_end_time - now)));
    const TimePoint time = start_time + incast_gap / 2 + add_jitter(incast_gap / 2);
    const Duration excess = time - std::min(time, limits.probe_end_time);
    return time - std::chrono::duration_cast<Duration>((1 - kProbeRateFactor) * excess);
  }

  std::minstd_rand jitter_source_;
  std::size_t bytes_in_flight_ = 0;
  std::size_t max_bytes_in_flight_ = 0;
  std::size_t held_bytes_ = 0;
  /// Since the latest record_hold.
  std::size_t released_bytes_ = 0;
  /// The latest that was not zero, and the time of the latest ack while bytes were held.
  Duration hold_duration_{};
  TimePoint hold_time_;
  TimePoint departure_time_;
  /// From this time on, no skipped time counts against the limit of shorten_ack_gap.
  TimePoint skip_recovery_time_;
};

}  // namespace crpc::detail
