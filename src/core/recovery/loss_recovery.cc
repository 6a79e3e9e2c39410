#include "core/recovery/loss_recovery.h"

#include <bit>

namespace crpc::detail {
namespace {

/// Short enough that calls succeed within 100 ms of a server's return.
constexpr Duration kMaxProbeBackoff = std::chrono::milliseconds(32);
/// These bound how long a first probe is postponed, so that one loss cannot expire the connection.
constexpr Duration kMaxProbeDelay = std::chrono::milliseconds(64);
constexpr int kProbeDelaysPerIdleTimeout = 16;
/// A longer delay comes from a pause or a clock jump. As a first sample it would stall every timer.
constexpr Duration kMaxDelaySample = std::chrono::milliseconds(250);
/// IP, UDP, the data header and the tag.
constexpr std::size_t kHeaderBytes = 60;
/// The retransmission timer of CongestionControl::kNone.
constexpr Duration kFixedTimeout = std::chrono::milliseconds(1);
/// Bulk data in flight beyond the bandwidth-delay product waits in the receiver's socket, ahead of
/// small calls. Three full batches keep both processors busy.
constexpr std::size_t kBulkQueueBytes = 3 * 62000;
constexpr std::size_t kBulkQueueBytesBesideSmallCalls = 62000;
constexpr std::size_t kBulkBytesPerNanosecond = 4;
constexpr int kMaxPeerOrder = 13;

/// Returns 1 us for each of the server's first 255 other clients, and half of that for larger numbers.
Duration compute_probe_margin(int other_client_count) {
  return std::chrono::microseconds(std::max(std::min(other_client_count, 255), other_client_count / 2));
}

}  // namespace

LossRecovery::LossRecovery(CongestionControl control, Duration initial_rtt, std::uint32_t jitter_seed,
                           Statistics& statistics, DelayTailEstimator& delay_tail, Duration idle_timeout)
    : statistics_(statistics),
      delay_tail_(delay_tail),
      controller_(make_congestion_controller(control)),
      has_fixed_timer_(control == CongestionControl::kNone),
      rtt_(initial_rtt),
      jitter_source_(jitter_seed),
      max_probe_delay_(std::min(kMaxProbeDelay, idle_timeout / kProbeDelaysPerIdleTimeout)) {}

Duration LossRecovery::add_jitter(Duration duration) {
  return duration / 2 + duration * static_cast<std::int64_t>(jitter_source_() % 1024) / 1024;
}

void LossRecovery::record_packet(TrafficClass traffic_class, std::size_t cost_bytes, TimePoint now) {
  if (cost_bytes > 0) cost_bytes = std::max(cost_bytes + kHeaderBytes, controller_->get_min_cost_bytes());
  const TimePoint loss_time = has_fixed_timer_ && cost_bytes > 0
                                  ? now + std::max(kFixedTimeout, 2 * rtt_.get_base_rtt())
                                  : TimePoint::max();
  packets_.push_back({now, loss_time, 0, static_cast<std::uint32_t>(cost_bytes), traffic_class, false});
  in_flight_bytes_[static_cast<std::size_t>(traffic_class)] += cost_bytes;
  if (traffic_class == TrafficClass::kBulk) shared_bulk_bytes_ -= std::min(shared_bulk_bytes_, cost_bytes);
  // The server does not answer an empty probe that its reply has overtaken.
  if (cost_bytes > 0) last_awaited_packet_number_ = first_packet_number_ + packets_.size() - 1;
  is_window_limited_ |= 2 * get_bytes_in_flight() >= get_window_bytes();
  if (is_pacing()) {
    is_window_limited_ = true;
    departure_time_ = std::max(departure_time_, now) + add_jitter(controller_->get_pacing_gap(cost_bytes));
  }
  if (probe_time_ == TimePoint::max()) {
    // A client that sends as soon as it is answered adds no load during a stall, and needs fast recovery.
    probe_margin_ =
        std::clamp(now - last_ack_time_, Duration::zero(), compute_probe_margin(client_count_ - 1));
    probe_time_ = now + compute_first_probe_timeout();
  }
}

Duration LossRecovery::compute_first_probe_timeout() const {
  if (!is_long()) return get_probe_timeout();
  return get_probe_timeout() +
         std::min(delay_tail_.compute_probe_delay(rtt_.get_base_rtt()), max_probe_delay_);
}

// A probe obeys pacing, but not for so long that the server could expire the connection.
TimePoint LossRecovery::get_probe_time() const {
  return probe_time_ >= departure_time_ ? probe_time_
                                        : std::min(departure_time_, probe_time_ + kMaxProbeBackoff);
}

void LossRecovery::record_probe(TimePoint now) {
  if (++probe_count_ == 1) first_probe_number_ = first_packet_number_ + packets_.size();
  const Duration timeout = get_probe_timeout();
  // The first three intervals are equal: a short burst of loss is still more likely than a stall.
  const Duration backoff = timeout * (std::int64_t{1} << (std::clamp(probe_count_, 2U, 18U) - 2));
  const Duration interval = std::max(timeout, add_jitter(std::min(backoff, kMaxProbeBackoff)));
  probe_time_ = now + interval;
  silence_duration_ += interval;
}

void LossRecovery::handle_ack(const AckHeader& ack, bool has_local_overflow, TimePoint arrival_time) {
  has_overflow_ = has_local_overflow || (ack.flags & AckHeader::kOverflowFlag) != 0;
  last_ack_time_ = arrival_time;
  client_count_ = 1 << std::min(ack.flags >> AckHeader::kPeerOrderShift, kMaxPeerOrder);
  sender_count_ = has_local_overflow
                      ? std::max(client_count_, static_cast<int>(statistics_.client_connections))
                      : client_count_;
  const std::uint64_t acked = ack.largest_acked;
  if (acked < largest_acked_) {
    // A reordered ack can still cover packets that have left the mask of the later one.
    for (std::uint64_t number = first_packet_number_; number <= acked; ++number) {
      if (acked - number < 64 && ((ack.ack_mask >> (acked - number)) & 1) != 0)
        get_packet(number).is_received = true;
    }
    return;
  }

  const std::uint64_t advance = acked - largest_acked_;
  std::uint64_t new_bits = ack.ack_mask & ~(advance < 64 ? ack_mask_ << advance : 0);
  ack_mask_ = advance == 0 ? ack_mask_ | new_bits : std::uint64_t{ack.ack_mask};
  if (advance < 64 && (new_bits >> advance) != 0) record_reordering();
  for (; new_bits != 0; new_bits &= new_bits - 1) {
    const auto distance = static_cast<std::uint64_t>(std::countr_zero(new_bits));
    if (first_packet_number_ + distance <= acked) get_packet(acked - distance).is_received = true;
  }
  if (advance == 0) return;

  for (std::uint64_t number = std::max(largest_acked_ + 1, first_packet_number_); number <= acked; ++number) {
    SentPacket& packet = get_packet(number);
    if (packet.loss_time == TimePoint::max()) packet.loss_time = arrival_time + reorder_window_;
    unsampled_bytes_ += packet.cost_bytes;
  }
  if (is_long()) update_delay_tail(ack, arrival_time);
  largest_acked_ = acked;
  probe_count_ = 0;
  silence_duration_ = {};
  if (acked >= first_packet_number_) {
    const SentPacket& packet = get_packet(acked);
    acked_send_time_ = packet.send_time;
    if ((ack.flags & AckHeader::kDelayFlag) != 0)
      record_rtt_sample(packet, kTick * std::int64_t{ack.ack_delay_ticks}, arrival_time);
  }
  const bool has_unacked_packets = acked < last_awaited_packet_number_;
  probe_time_ = has_unacked_packets ? arrival_time + compute_first_probe_timeout() : TimePoint::max();
}

void LossRecovery::update_delay_tail(const AckHeader& ack, TimePoint arrival_time) {
  if (probe_count_ == 0) return delay_tail_.record_timely_packet();
  const bool is_probe_late = ack.largest_acked >= first_packet_number_ &&
                             arrival_time > get_packet(ack.largest_acked).send_time + get_probe_timeout();
  if (ack.largest_acked < first_probe_number_ || is_probe_late) return delay_tail_.record_late_packet();
  const std::uint64_t distance = ack.largest_acked - first_probe_number_ + 1;
  if (distance < 64 && ((ack.ack_mask >> distance) & 1) == 0) delay_tail_.record_lost_packet();
}

void LossRecovery::record_rtt_sample(const SentPacket& packet, Duration endpoint_delay,
                                     TimePoint arrival_time) {
  Duration rtt = arrival_time - packet.send_time;
  if (rtt < endpoint_delay) return;  // One of the clocks jumped.
  statistics_.round_trip_time.record_duration(rtt);
  const Duration fabric_rtt = std::min(rtt - endpoint_delay, kMaxDelaySample);
  endpoint_delay = std::min(endpoint_delay, kMaxDelaySample);
  rtt = fabric_rtt + endpoint_delay;
  rtt_.record_sample(rtt, fabric_rtt, arrival_time);
  controller_->record_delay(
      {.send_time = packet.send_time,
       .now = arrival_time,
       .fabric_rtt = fabric_rtt,
       .endpoint_delay = endpoint_delay,
       .echoed_count = static_cast<double>(std::exchange(unsampled_bytes_, 0)) / kDatagramBytes,
       .is_window_limited = std::exchange(is_window_limited_, false),
       .has_overflow = has_overflow_,
       .sender_count = sender_count_},
      rtt_);
  reorder_window_ -= reorder_window_ / 1024;
}

void LossRecovery::record_reordering() {
  const Duration rtt = rtt_.get_smoothed_rtt();
  reorder_window_ = std::clamp(2 * reorder_window_, rtt / 4, rtt);
}

void LossRecovery::retire_packet(double lost_fraction) {
  const SentPacket& packet = packets_.front();
  const double datagram_count = std::max(1.0, packet.cost_bytes / kDatagramBytes);
  controller_->record_delivery(datagram_count, datagram_count * lost_fraction);
  in_flight_bytes_[static_cast<std::size_t>(packet.traffic_class)] -= packet.cost_bytes;
  packets_.pop_front();
  ++first_packet_number_;
}

bool LossRecovery::is_reset_current(const Reset& reset) const {
  const std::uint64_t number = reset.packet_number;
  return number > largest_acked_ && number - first_packet_number_ < packets_.size() &&
         get_packet(number).suffix == reset.datagram_suffix && reset.datagram_suffix != 0;
}

std::size_t LossRecovery::get_bulk_window() const {
  const std::size_t queue_bytes = shared_bulk_bytes_ > 0 ? kBulkQueueBytesBesideSmallCalls : kBulkQueueBytes;
  const auto base_rtt_ns = static_cast<std::size_t>(rtt_.get_base_rtt().count());
  return std::min(std::max(get_window_bytes(), controller_->get_bulk_reserve_bytes()),
                  queue_bytes + kBulkBytesPerNanosecond * base_rtt_ns);
}

std::size_t LossRecovery::get_free_window(TrafficClass traffic_class) const {
  const std::size_t window = get_window_bytes();
  const std::size_t own_bytes = in_flight_bytes_[static_cast<std::size_t>(traffic_class)];
  const std::size_t reserve_bytes = controller_->get_bulk_reserve_bytes();
  std::size_t other_bytes = get_bytes_in_flight() - own_bytes;
  if (traffic_class == TrafficClass::kSmall) other_bytes -= std::min(other_bytes, reserve_bytes);
  std::size_t limit = window - std::min(other_bytes, window * 3 / 4);
  if (traffic_class == TrafficClass::kBulk)
    limit = std::min(std::max(limit, reserve_bytes), get_bulk_window());
  return limit - std::min(limit, own_bytes);
}

}  // namespace crpc::detail
