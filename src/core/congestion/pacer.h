#pragma once

#include <random>
#include <utility>

#include "core/congestion/ack_sample.h"

namespace crpc::detail {

enum class TrafficClass : std::uint8_t { kSmall, kBulk };

/// The defaults set no limit.
struct SendLimits {
  /// A datagram may leave while fewer bytes than this are in flight. Never zero.
  std::size_t window_bytes = std::size_t{1} << 30;
  /// Bulk may have this in flight even if the window has less room.
  std::size_t bulk_reserve_bytes = 0;
  /// What a datagram takes from the window at least.
  std::size_t min_cost_bytes = 0;
  /// The size of one GSO batch, or of the answers that it draws.
  std::size_t burst_bytes = std::size_t{1} << 30;
  /// The gap after each byte that is sent, and after each that is acknowledged.
  double send_gap_ns_per_byte = 0;
  double ack_gap_ns_per_byte = 0;
  /// Until `drain_end_time`, this gap follows each byte that is sent.
  double drain_gap_ns_per_byte = 0;
  TimePoint drain_end_time;
  /// The network round-trip time, which bounds the bulk data that is not waiting in a socket.
  Duration path_rtt{};
  /// The connection's rate while it fills its window, and otherwise zero. See encode_rate.
  std::uint8_t backlogged_rate = 0;
};

/// Applies a controller's SendLimits: counts the bytes in flight, divides the window between the traffic
/// classes, and paces.
class Pacer {
 public:
  /// `limits` outlives the pacer.
  Pacer(const SendLimits& limits, std::uint32_t jitter_seed) : limits_(limits), jitter_source_(jitter_seed) {}

  /// Returns the bytes that the packet takes from the window. A `byte_count` of zero is free.
  std::size_t charge_packet(TrafficClass traffic_class, std::size_t byte_count, TimePoint now) {
    if (byte_count == 0) return 0;
    const std::size_t cost_bytes = std::max(byte_count + kPacketHeaderBytes, limits_.min_cost_bytes);
    in_flight_bytes_[static_cast<std::size_t>(traffic_class)] += cost_bytes;
    max_bytes_in_flight_ = std::max(max_bytes_in_flight_, get_bytes_in_flight());
    if (traffic_class == TrafficClass::kBulk) shared_bulk_bytes_ -= std::min(shared_bulk_bytes_, cost_bytes);
    const TimePoint start_time = std::max(departure_time_, now - kPacingCredit);
    departure_time_ = start_time + compute_gap(limits_.send_gap_ns_per_byte, cost_bytes);
    if (now < limits_.drain_end_time) [[unlikely]] {
      // A limit at the end of the drain itself would release all senders at once.
      const TimePoint drain_time = start_time + compute_gap(limits_.drain_gap_ns_per_byte, cost_bytes);
      departure_time_ =
          std::max(departure_time_, std::min(drain_time, now + 2 * (limits_.drain_end_time - now)));
    }
    return cost_bytes;
  }
  void release_packet(TrafficClass traffic_class, std::size_t cost_bytes) {
    in_flight_bytes_[static_cast<std::size_t>(traffic_class)] -= cost_bytes;
  }
  /// The gap is random, so that the senders of an incast do not stay synchronized.
  void apply_ack_gap(std::size_t acked_bytes, TimePoint now) {
    if (limits_.ack_gap_ns_per_byte == 0) return;
    const Duration gap =
        compute_gap(limits_.ack_gap_ns_per_byte, std::min(acked_bytes, 2 * limits_.window_bytes));
    departure_time_ = std::max(departure_time_, now + gap / 2 + add_jitter(gap / 2));
  }
  /// After an idle period the connection waits for a random part of its ack gap, because the senders of an
  /// incast often resume together.
  void apply_restart_gap(TimePoint now) {
    const Duration gap = compute_gap(limits_.ack_gap_ns_per_byte, static_cast<std::size_t>(kDatagramBytes));
    departure_time_ = std::max(departure_time_, now + add_jitter(gap) - gap / 2);
  }
  /// Keeps the bulk window short for the next 16 MB.
  void record_small_call() { shared_bulk_bytes_ = std::size_t{16} << 20; }
  void set_only_client(bool is_only_client) { is_only_client_ = is_only_client; }
  std::size_t take_max_bytes_in_flight() { return std::exchange(max_bytes_in_flight_, 0); }
  /// Returns 0.5 to 1.5 times `duration`.
  Duration add_jitter(Duration duration) {
    return duration / 2 + duration * static_cast<std::int64_t>(jitter_source_() % 1024) / 1024;
  }

  /// Returns the bytes that `traffic_class` may send in its next GSO batch. Each class keeps a quarter of the
  /// window.
  std::size_t get_free_window(TrafficClass traffic_class) const {
    return std::min(get_unused_window(traffic_class), limits_.burst_bytes);
  }
  /// As get_free_window, without the limit of one burst.
  std::size_t get_unused_window(TrafficClass traffic_class) const {
    const std::size_t window = limits_.window_bytes;
    const std::size_t own_bytes = in_flight_bytes_[static_cast<std::size_t>(traffic_class)];
    std::size_t other_bytes = get_bytes_in_flight() - own_bytes;
    if (traffic_class == TrafficClass::kSmall)
      other_bytes -= std::min(other_bytes, limits_.bulk_reserve_bytes);
    std::size_t limit = window - std::min(other_bytes, window * 3 / 4);
    if (traffic_class == TrafficClass::kBulk)
      limit = std::min(std::max(limit, limits_.bulk_reserve_bytes), get_bulk_window());
    return limit - std::min(limit, own_bytes);
  }
  std::size_t get_bulk_window() const {
    std::size_t queue_bytes = is_only_client_ ? kBulkQueueBytesOfOnlyClient : kBulkQueueBytes;
    if (shared_bulk_bytes_ > 0) queue_bytes = kBulkQueueBytesBesideSmallCalls;
    return std::min(
        std::max(limits_.window_bytes, limits_.bulk_reserve_bytes),
        queue_bytes + kBulkBytesPerNanosecond * static_cast<std::size_t>(limits_.path_rtt.count()));
  }
  std::size_t get_bytes_in_flight() const { return in_flight_bytes_[0] + in_flight_bytes_[1]; }
  TimePoint get_departure_time() const { return departure_time_; }

 private:
  /// Bulk data in flight beyond the bandwidth-delay product waits in the receiver's socket, ahead of small
  /// calls. Three full batches keep both processors busy.
  static constexpr std::size_t kBulkQueueBytes = 3 * 62000;
  static constexpr std::size_t kBulkQueueBytesBesideSmallCalls = 62000;
  /// With no other client to delay, one send can pull three batches while three more arrive.
  static constexpr std::size_t kBulkQueueBytesOfOnlyClient = 2 * kBulkQueueBytes;
  static constexpr std::size_t kBulkBytesPerNanosecond = 4;
  /// Shorter gaps need no timer.
  static constexpr Duration kPacingCredit = std::chrono::microseconds(5);

  static Duration compute_gap(double ns_per_byte, std::size_t byte_count) {
    return Duration(static_cast<Duration::rep>(ns_per_byte * static_cast<std::uint32_t>(byte_count)));
  }

  const SendLimits& limits_;
  std::minstd_rand jitter_source_;
  std::array<std::size_t, 2> in_flight_bytes_{};
  std::size_t max_bytes_in_flight_ = 0;
  std::size_t shared_bulk_bytes_ = 0;
  TimePoint departure_time_;
  bool is_only_client_ = false;
};

}  // namespace crpc::detail
