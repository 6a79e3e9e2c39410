#include "core/recovery/loss_recovery.h"

#include <algorithm>
#include <bit>

#include "util/assert.h"

namespace crpc::detail {
namespace {

/// A call's timeout cuts no probe interval below this.
constexpr Duration kMinProbeIntervalLimit = std::chrono::milliseconds(32);
/// A server asks for a batch delay because batches queue, and its queue varies more than one client's few
/// samples show. The first probe waits for this part of that delay too, since a needless one costs as much as
/// a batch.
constexpr int kProbeMarginDivisor = 6;
/// The first probe waits for at least this part of the ack gap. A sender of an incast has too few samples to
/// see the queue grow, and the copies in the probes of all senders would overflow it.
constexpr int kAckGapDivisor = 4;
/// The queue of a server that is not overloaded rarely exceeds this many batch delays.
constexpr int kMaxQueueRatio = 3;
/// A timeout is short if its quarter is below this many batch delays.
constexpr int kShortTimeoutRatio = 8;
/// A longer delay comes from a pause or a clock jump. As a first sample it would stall every timer.
constexpr Duration kMaxDelaySample = std::chrono::milliseconds(250);
constexpr int kMaxPeerOrder = 13;
/// Packets are settled in order, so the retransmission of a small call waits for the earlier ones of a
/// transfer.
constexpr Duration kMaxSmallCallWait = std::chrono::milliseconds(1);

}  // namespace

void LossRecovery::record_packet(TrafficClass traffic_class, std::size_t cost_bytes, TimePoint now) {
  cost_bytes = flows_[traffic_class].get_pacer().charge_packet(cost_bytes, now);
  packets_.push_back(
      {now, TimePoint::max(), 0, static_cast<std::uint32_t>(cost_bytes), traffic_class, false});
  // The server does not answer an empty probe that its reply has overtaken.
  if (cost_bytes > 0) last_awaited_packet_number_ = first_packet_number_ + packets_.size() - 1;
  if (probe_time_ != TimePoint::max()) return;
  timer_start_time_ = now;
  // If the path drops every large packet, only the probes keep the connection alive.
  const Duration gap = flows_[traffic_class].get_pacer().compute_ack_gap(cost_bytes) / kAckGapDivisor;
  probe_time_ =
      now + std::max(get_first_probe_interval() + get_batch_delay(TrafficClass::kSmall) / kProbeMarginDivisor,
                     std::min(gap, max_probe_timeout_));
  if (!has_short_timeout()) [[likely]]
    return;
  // The probe leaves after half of what the batch delay has left of the timeout.
  const Duration batch_delay = get_batch_delay(TrafficClass::kSmall);
  const Duration interval = 2 * get_max_wait() - std::min(batch_wait_, batch_delay) / 2;
  probe_time_ = std::max(probe_time_, now + std::min(interval, kMaxQueueRatio * batch_delay));
}

// A chance queue of a busy server takes a noticeable part of such a timeout. If each waiting call sent a
// probe, that queue would become an overload. So the first probe is late, and two probes carry copies to make
// up for it.
bool LossRecovery::has_short_timeout() const {
  return get_max_wait() < kShortTimeoutRatio * get_batch_delay(TrafficClass::kSmall);
}

Duration LossRecovery::get_max_probe_interval() const {
  return std::max({kMinProbeIntervalLimit, std::ranges::min(max_waits_), 2 * rtt_.get_base_rtt()});
}

// With few samples, the PTO reflects a queue long after it has gone, and can exceed the calls' timeout.
Duration LossRecovery::get_first_probe_interval() const {
  return std::min(get_probe_interval(), std::max(std::ranges::min(max_waits_), 2 * rtt_.get_latest_rtt()));
}

void LossRecovery::schedule_probe(TimePoint now, Duration backoff, Duration max_interval) {
  // A call must survive two losses.
  if (probe_count_ == 1)
    max_interval = std::min(max_interval, std::max(get_first_probe_interval(), get_max_wait()));
  const Duration interval =
      std::min(std::max(get_probe_interval(), flows_[TrafficClass::kSmall].get_pacer().add_jitter(backoff)),
               max_interval);
  timer_start_time_ = now;
  probe_time_ = now + interval;
  silence_duration_ += interval;
}

bool LossRecovery::record_probe() {
  ++probe_count_;
  // A copy saves a round trip after a loss, and only adds load during a stall. On a lossy path, a call that
  // has waited for a long batch delay cannot spare that round trip.
  const bool has_new_loss = std::exchange(has_loss_since_probe_, false);
  has_had_loss_ |= has_new_loss;
  if (probe_count_ <= 2 && has_short_timeout()) return true;
  return probe_count_ == 1 && get_probe_interval() == get_probe_timeout() &&
         (has_new_loss || (has_had_loss_ && get_batch_delay(TrafficClass::kSmall) > get_probe_timeout()));
}

void LossRecovery::handle_ack(const AckHeader& ack, TimePoint arrival_time, TimePoint now,
                              Duration hold_duration) {
  client_count_ = 1 << std::min(ack.flags >> AckHeader::kPeerOrderShift, kMaxPeerOrder);
  const std::uint64_t acked = ack.largest_acked;
  if (acked == 0 && hold_duration > Duration::zero() && probe_time_ != TimePoint::max()) {
    // The server is alive, and its ack follows the held calls.
    probe_count_ = 0;
    silence_duration_ = {};
    timer_start_time_ = arrival_time;
    probe_time_ = arrival_time + std::max(get_first_probe_interval(), hold_duration);
  }
  if (acked < largest_acked_) return handle_late_ack(ack, arrival_time);

  const std::uint64_t advance = acked - largest_acked_;
  std::uint64_t new_bits = ack.ack_mask & ~(advance < 64 ? ack_mask_ << advance : 0);
  ack_mask_ = advance == 0 ? ack_mask_ | new_bits : std::uint64_t{ack.ack_mask};
  const auto new_count = static_cast<std::uint64_t>(std::popcount(new_bits));
  std::uint64_t late_count = 0;
  for (; new_bits != 0; new_bits &= new_bits - 1) {
    const auto distance = static_cast<std::uint64_t>(std::countr_zero(new_bits));
    if (first_packet_number_ + distance <= acked) mark_received(get_packet(acked - distance));
    if (distance < advance) continue;
    ++late_count;
    record_late_request(acked - distance, arrival_time);
  }
  if (advance == 0) return;

  request_gaps_.record_packets(advance);
  if (const std::uint64_t missing_count = advance - (new_count - late_count); missing_count > 0)
    request_gaps_.record_gap(largest_acked_ + 1, missing_count, arrival_time, rtt_.get_smoothed_rtt());

  const TimePoint small_loss_time = arrival_time + get_reorder_window();
  const TimePoint bulk_loss_time = arrival_time + get_bulk_reorder_window();
  for (std::uint64_t number = std::max(largest_acked_ + 1, first_packet_number_); number <= acked; ++number) {
    SentPacket& packet = get_packet(number);
    packet.loss_time = packet.traffic_class == TrafficClass::kBulk ? bulk_loss_time : small_loss_time;
    UnsampledPackets& unsampled = unsampled_[static_cast<std::size_t>(packet.traffic_class)];
    unsampled = {unsampled.byte_count + packet.cost_bytes, packet.send_time};
  }
  largest_acked_ = acked;
  probe_count_ = 0;
  silence_duration_ = {};
  if (acked >= first_packet_number_) {
    const SentPacket& packet = get_packet(acked);
    acked_send_time_ = packet.send_time;
    acked_class_ = packet.traffic_class;
    batch_delays_[static_cast<std::size_t>(acked_class_)] =
        std::chrono::microseconds(std::uint16_t{ack.batch_delay_us});
    if ((ack.flags & AckHeader::kDelayFlag) != 0)
      record_rtt_sample(packet, ack, hold_duration, arrival_time, now);
  }
  const bool has_unacked_packets = acked < last_awaited_packet_number_;
  timer_start_time_ = arrival_time;
  probe_time_ = has_unacked_packets ? arrival_time + get_first_probe_interval() : TimePoint::max();
}

void LossRecovery::handle_late_ack(const AckHeader& ack, TimePoint arrival_time) {
  const std::uint64_t acked = ack.largest_acked;
  for (std::uint64_t bits = ack.ack_mask; bits != 0; bits &= bits - 1) {
    const std::uint64_t number = acked - static_cast<std::uint64_t>(std::countr_zero(bits));
    if (number < first_packet_number_ || number > acked) return;
    if (get_packet(number).is_received) continue;
    mark_received(get_packet(number));
    if (largest_acked_ - number < 64) ack_mask_ |= std::uint64_t{1} << (largest_acked_ - number);
    record_late_request(number, arrival_time);
  }
}

void LossRecovery::record_late_request(std::uint64_t packet_number, TimePoint arrival_time) {
  const Duration lag = request_gaps_.record_late_packet(packet_number, arrival_time);
  request_gaps_.record_lag(lag, rtt_.get_smoothed_rtt());
  // A lost reply may have acked the packet much earlier.
  if (!is_reply_after_gap_) record_reordering(lag);
}

void LossRecovery::record_rtt_sample(const SentPacket& packet, const AckHeader& ack, Duration hold_duration,
                                     TimePoint arrival_time, TimePoint now) {
  const Duration rtt = arrival_time - packet.send_time;
  Duration ack_delay = kTick * std::int64_t{ack.ack_delay_ticks};
  if (rtt < ack_delay) return;  // One of the clocks jumped.
  statistics_.round_trip_time.record_duration(rtt);
  const Duration network_rtt = std::min(rtt - ack_delay, kMaxDelaySample);
  // The wait for held calls is no queue, but the PTO must cover all of it, even if the packet was a probe
  // that arrived near its end.
  ack_delay = std::clamp(ack_delay - hold_duration, Duration::zero(), kMaxDelaySample);
  const bool has_collapsed = rtt_.record_sample(
      network_rtt + std::min(ack_delay + hold_duration, kMaxDelaySample), network_rtt, arrival_time);
  pending_sample_ = AckSample({.now = arrival_time,
                               .network_rtt = network_rtt,
                               .base_rtt = rtt_.get_base_rtt(),
                               .smoothed_rtt = rtt_.get_smoothed_rtt(),
                               .ack_delay = ack_delay,
                               .client_delay = std::max(Duration::zero(), now - arrival_time),
                               .load = ack.load,
                               .client_count = client_count_,
                               .has_rtt_collapsed = has_collapsed});
}

void LossRecovery::apply_sample() {
  AckSample& sample = *pending_sample_;
  for (const TrafficClass traffic_class : {TrafficClass::kSmall, TrafficClass::kBulk}) {
    const UnsampledPackets unsampled = std::exchange(unsampled_[static_cast<std::size_t>(traffic_class)], {});
    if (unsampled.send_time == TimePoint{}) continue;
    sample.send_time = unsampled.send_time;
    sample.batch_delay = get_batch_delay(traffic_class);
    sample.acked_bytes = unsampled.byte_count;
    sample.max_wait = max_waits_[static_cast<std::size_t>(traffic_class)];
    sample.max_bytes_in_flight = flows_[traffic_class].get_pacer().take_max_bytes_in_flight();
    flows_.record_ack(traffic_class, sample);
  }
  pending_sample_.reset();
}

void LossRecovery::record_reply(std::uint64_t number, std::uint64_t highest_number, TimePoint arrival_time) {
  is_reply_after_gap_ = number > highest_number + 1;
  if (number < highest_number) {
    const Duration lag = reply_gaps_.record_late_packet(number, arrival_time);
    reply_gaps_.record_lag(lag, rtt_.get_smoothed_rtt());
    return record_reordering(lag);
  }
  reply_gaps_.record_packets(number - highest_number);
  if (!is_reply_after_gap_) return;
  has_loss_since_probe_ = true;
  reply_gaps_.record_gap(highest_number + 1, number - highest_number - 1, arrival_time,
                         rtt_.get_smoothed_rtt());
}

// Every loss waits for the window, so it exceeds the measured lag only by a margin for its variation.
void LossRecovery::record_reordering(Duration lag) {
  lag = std::min(lag, rtt_.get_smoothed_rtt());
  reorder_window_ = std::max(reorder_window_, lag + lag / 2 + kTimerGranularity);
}

// A retransmission is faster than a lag of over a round trip, so only a transfer waits for one, and only if
// so many packets lag that their false losses would throttle it.
Duration LossRecovery::get_bulk_reorder_window() const {
  const Duration window = get_reorder_window();
  // The bytes of a late PULL can be late too.
  const Duration lag = request_gaps_.get_frequent_lag() + reply_gaps_.get_frequent_lag();
  if (lag <= window) [[likely]]
    return window;
  const Duration limit = flows_.has_recent_small_call() ? window + kMaxSmallCallWait : get_max_wait();
  return std::max(window, std::min(lag, limit));
}

void LossRecovery::retire_packet(const PacketVerdict& verdict) {
  const SentPacket& packet = packets_.front();
  if (!verdict.is_mtu_probe) record_delivery(packet, verdict.lost_fraction);
  if (!packet.is_received) flows_[packet.traffic_class].get_pacer().release_packet(packet.cost_bytes);
  packets_.pop_front();
  ++first_packet_number_;
}

void LossRecovery::retire_bulk_run(std::size_t packet_count) {
  for (std::size_t index = 0; index < packet_count; ++index, packets_.pop_front()) {
    CRPC_ASSERT(packets_.front().traffic_class == TrafficClass::kBulk && packets_.front().is_received);
  }
  for (const PathDirection direction : {PathDirection::kToServer, PathDirection::kToClient})
    flows_[TrafficClass::kBulk].record_delivery(direction, static_cast<double>(packet_count), 0);
  first_packet_number_ += packet_count;
}

void LossRecovery::record_delivery(const SentPacket& packet, double lost_fraction) {
  flows_[packet.traffic_class].record_delivery(PathDirection::kToServer, 1, packet.is_received ? 0 : 1);
  if (packet.is_received) {
    const double datagram_count = std::max(1.0, packet.cost_bytes * (1 / kDatagramBytes));
    flows_[packet.traffic_class].record_delivery(PathDirection::kToClient, datagram_count,
                                                 datagram_count * lost_fraction);
  }
  if (!packet.is_received || lost_fraction > 0) {
    has_loss_since_probe_ = true;
    reorder_window_ -= reorder_window_ / 64;
  }
}

bool LossRecovery::is_reset_current(const Reset& reset) const {
  const std::uint64_t number = reset.packet_number;
  return number > largest_acked_ && number - first_packet_number_ < packets_.size() &&
         get_packet(number).suffix == reset.datagram_suffix && reset.datagram_suffix != 0;
}

}  // namespace crpc::detail
