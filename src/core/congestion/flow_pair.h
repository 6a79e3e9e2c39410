#pragma once

#include <memory>

#include "core/congestion/congestion_controller.h"
#include "core/congestion/link_meter.h"

namespace crpc::detail {

/// The two flows of one connection: its small calls and its transfers. Each has its own congestion window and
/// pacer, as if it had its own connection, so neither waits for the other.
class FlowPair {
 public:
  /// `client_link` outlives the pair.
  FlowPair(LinkMeterPort& client_link, std::uint32_t jitter_seed)
      : small_(TrafficClass::kSmall, jitter_seed), client_link_(client_link), jitter_seed_(jitter_seed) {}

  /// TrafficClass::kBulk requires start_bulk_flow.
  CongestionController& operator[](TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kSmall ? small_ : *bulk_;
  }
  const Pacer& get_pacer(TrafficClass traffic_class) const {
    return (traffic_class == TrafficClass::kSmall ? small_ : *bulk_).get_pacer();
  }
  bool has_recent_small_call() const { return shared_bulk_bytes_ > 0; }
  bool has_bulk_flow() const { return bulk_ != nullptr; }
  /// Most connections never have a transfer.
  void start_bulk_flow() {
    if (!bulk_) bulk_ = std::make_unique<CongestionController>(small_.make_bulk_flow(~jitter_seed_));
  }

  /// Completes `sample`, whose load is the server's, and passes it to its flow.
  void record_ack(TrafficClass traffic_class, AckSample sample);
  /// Call it before the flow sends. It delays a flow that continues an incast after an idle period.
  void record_busy_state(TrafficClass traffic_class, TimePoint now) {
    if ((*this)[traffic_class].resume_sending(now)) client_link_.record_arrival(now, kResumedRateCode);
  }
  /// A small request has got a small response.
  void record_small_call() { shared_bulk_bytes_ = std::size_t{16} << 20; }

  /// Returns how many of `pulled_bytes` in flight the client's socket must hold. By Little's law, that is the
  /// fraction of a round trip that they spend there, with a margin for a stall of the thread.
  std::size_t estimate_socket_bytes(std::size_t pulled_bytes, Duration smoothed_rtt) const {
    constexpr Duration kStallDuration = std::chrono::microseconds(250);
    if (pulled_bytes == 0 || smoothed_rtt <= kStallDuration) return pulled_bytes;
    return static_cast<std::size_t>(static_cast<std::int64_t>(pulled_bytes) *
                                    (socket_delay_ + kStallDuration) / (socket_delay_ + smoothed_rtt));
  }

  double get_path_loss_rate() const {
    return std::max(small_.get_path_loss_rate(), bulk_ ? bulk_->get_path_loss_rate() : 0);
  }
  std::size_t get_window_bytes() const {
    return small_.get_limits().window_bytes + (bulk_ ? bulk_->get_limits().window_bytes : 0);
  }
  std::size_t get_bytes_in_flight() const {
    return small_.get_pacer().get_bytes_in_flight() + (bulk_ ? bulk_->get_pacer().get_bytes_in_flight() : 0);
  }

 private:
  CongestionController small_;
  std::unique_ptr<CongestionController> bulk_;
  LinkMeterPort& client_link_;
  /// This much more bulk data counts as sent beside small calls.
  std::size_t shared_bulk_bytes_ = 0;
  /// The mean time for which acks wait in the client's socket.
  Duration socket_delay_{};
  std::uint32_t jitter_seed_;
  bool uses_client_load_ = false;
};

}  // namespace crpc::detail
