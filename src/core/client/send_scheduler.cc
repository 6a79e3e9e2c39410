#include "core/client/send_scheduler.h"

#include <algorithm>
#include <climits>

namespace crpc::detail {
namespace {

/// About the cost of one exchange. Calls that arrive closer together are one burst.
constexpr Duration kMinCollectionDuration = std::chrono::microseconds(20);
/// The client's batch delay lasts while about one batch in five collects separate calls.
constexpr int kCollectionReward = 4;
constexpr int kMaxCollectionScore = 16;
/// While the window allows it, bulk waits for room for this much, so that GSO batches stay efficient.
constexpr std::size_t kMinBulkBatchBytes = 44000;
/// Below this, a second batch costs more than its overlap saves (journal/client-runtime.md).
constexpr std::size_t kMinSplitBytes = 6000;
/// The expected losses per burst that are left to retransmission. Each costs a little over a round trip.
constexpr double kMaxUncoveredLosses = 0.1;
/// Of both directions together. Heavier loss is probably an overflow, which copies would worsen.
constexpr double kMaxCopiedLossRate = 0.06;
/// An early copy must leave this part of a round trip before its request is overdue, to be worth its cost
/// (journal/fan-out-redundancy.md).
constexpr double kMinEarlyCopyGain = 0.4;
/// A late batch exceeds its flow's limits up to this size, which is eight datagrams.
constexpr double kMaxLateBatchBytes = 11200;
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 10;

/// Returns the counter of a datagram without new calls that starts with a frame of `type`.
Counter& select_datagram_counter(Statistics& statistics, FrameType type) {
  if (type == FrameType::kPing || type == FrameType::kRelease) return statistics.watermarks_sent;
  return type == FrameType::kPoll ? statistics.polls_sent : statistics.repeat_datagrams_sent;
}

}  // namespace

void SendScheduler::handle_ack(const AckHeader& ack, TimePoint arrival_time, Duration hold_duration) {
  batch_delay_ =
      std::min(recovery_.get_batch_delay(TrafficClass::kSmall), context_.options.tuning.max_batch_delay);
  ack_arrival_time_ = arrival_time;
  if (burst_.joined_packet_number != 0 && ack.largest_acked > burst_.joined_packet_number) [[unlikely]]
    settle_joined_copy(ack);
  flows_[TrafficClass::kSmall].get_pacer().record_hold(hold_duration, arrival_time);
  if (flows_.has_bulk_flow())
    exchange_.get_transfers().set_link_full(!flows_[TrafficClass::kBulk].is_accelerating());
  // The latest batch may have followed an interval from before an idle period. Otherwise an interval is at
  // least half of the previous one.
  if (next_bulk_time_ > arrival_time)
    next_bulk_time_ = std::min(next_bulk_time_, arrival_time + 2 * get_bulk_interval(arrival_time));
  exchange_.get_backoff().record_ack(ack.largest_acked);
  if ((ack.flags & AckHeader::kDelayFlag) != 0) {
    exchange_.get_backoff().record_server_delay(
        std::max(kTick * std::int64_t{ack.ack_delay_ticks} - hold_duration, Duration::zero()),
        std::int64_t{1} << (ack.flags >> AckHeader::kPeerOrderShift));
  }
  // Calls that fit the unused window leave at once, so no unsent call waits for more than a round trip.
  const Pacer& pacer = get_small_pacer();
  exchange_.set_max_unsent_bytes(
      std::clamp(pacer.limits.window_bytes + pacer.get_unused_window(), kFullBatchBytes, kMaxUnsentBytes));
}

// A late outcome belongs to no packet of the client, so only the server's packet numbers show its loss.
void SendScheduler::record_reply(std::uint64_t packet_number, std::uint64_t highest_packet_number) {
  CongestionController& flow = flows_[TrafficClass::kSmall];
  flow.set_outcome_delay(exchange_.get_outcome_delay());
  if (exchange_.get_unsent_count() + peer_.queued_count == 0) flow.record_empty_backlog();
  exchange_.get_shedder().set_heavy_loss_rate(flow.get_heavy_loss_rate());
  if (!exchange_.has_pending_calls()) return;
  // A reordered packet has an advance of zero, which cancels the loss that its gap has counted.
  const auto advance = static_cast<double>(packet_number - std::min(packet_number, highest_packet_number));
  flow.record_delivery(PathDirection::kToClient, advance, advance - 1);
}

void SendScheduler::expedite_late_call() {
  Pacer& pacer = flows_[TrafficClass::kSmall].get_pacer();
  if (pacer.limits.ack_gap_ns_per_byte == 0) [[likely]]
    return;
  const Call* call = exchange_.find_next_call();
  if (call == nullptr || flows_[TrafficClass::kSmall].is_link_overloaded()) return;
  // A backlog makes the calls of all senders late, and their shorter gaps would overflow the queue.
  const Duration timeout = call->deadline - call->submit_time;
  if (pacer.compute_ack_gap(exchange_.get_requests().get_unsent_bytes()) > timeout / 4 ||
      peer_.queued_count > 0)
    return;
  const Duration time_remaining = call->deadline - ack_arrival_time_;
  if (time_remaining > Duration::zero() && time_remaining < ack_arrival_time_ - call->submit_time)
    pacer.shorten_ack_gap(time_remaining, timeout, ack_arrival_time_);
}

// The batch delay counts from the oldest queued call, because the time before that call delays nobody. A
// call that follows a whole idle interval leaves at once.
TimePoint SendScheduler::get_batch_end_time() const {
  const Duration delay =
      exchange_.get_backoff().limit_batch_delay(std::max(batch_delay_, client_batch_delay_));
  const TimePoint interval_end_time = last_batch_time_ + delay;
  const TimePoint first_unsent_time = exchange_.get_requests().get_first_unsent_time();
  if (first_unsent_time >= interval_end_time) return interval_end_time;
  return std::max(interval_end_time, first_unsent_time + delay);
}

// Until the latest ack, the batch may have waited for the congestion window and not for the thread.
Duration SendScheduler::compute_lateness(TimePoint due_time, TimePoint now) const {
  const TimePoint ready_time = std::max(
      {due_time, get_batch_end_time(), exchange_.get_requests().get_first_unsent_time(), ack_arrival_time_});
  return now - std::min(ready_time, now);
}

// A saturated thread gives each of its connections one turn in many round trips. A window of one datagram
// would then limit the calls per turn, at a fraction of the rate that it allows, and a turn costs as much
// with one datagram as with a few. So the batch also takes what the flow could have sent during its wait.
std::size_t SendScheduler::compute_small_window(Duration lateness) const {
  const Pacer& pacer = get_small_pacer();
  if (lateness <= recovery_.get_rtt().get_smoothed_rtt() || pacer.get_bytes_in_flight() > 0) [[likely]]
    return pacer.get_free_window();
  const std::size_t window_bytes = pacer.limits.window_bytes;
  const Duration round_duration =
      recovery_.get_rtt().get_smoothed_rtt() + pacer.compute_ack_gap(window_bytes);
  const double byte_count =
      static_cast<double>(window_bytes) * to_microseconds(lateness) / to_microseconds(round_duration);
  return std::max(pacer.get_free_window(),
                  static_cast<std::size_t>(std::min(byte_count, kMaxLateBatchBytes)));
}

// On a thread that cannot send its batches on time, probes and retransmissions are just as late. The delay
// applies only while separate calls keep joining a batch: otherwise it would save no send.
void SendScheduler::update_client_batch_delay(Duration lateness, TimePoint now) {
  const TimePoint first_time = exchange_.get_requests().get_first_unsent_time();
  const TimePoint last_time = exchange_.get_requests().get_last_submit_time();
  BatchDelayController& controller = context_.get_client_delay_controller();
  // A backlog waits for its turn by design, and its batches are full anyway.
  controller.record_batch(last_batch_time_, peer_.ready_sessions.empty() ? lateness : Duration::zero(), now);
  const bool is_collecting =
      last_time - first_time >= std::max(kMinCollectionDuration, (now - first_time) / 8);
  // If one batch with a single call ended the delay, a few connections would have to wait for all the others.
  collection_score_ =
      std::clamp(collection_score_ + (is_collecting ? kCollectionReward : -1), 0, kMaxCollectionScore);
  client_batch_delay_ = collection_score_ > 0
                            ? std::min(controller.get_delay(), context_.options.tuning.max_batch_delay)
                            : Duration::zero();
}

bool SendScheduler::is_batch_complete() const {
  // Calls that did not fit the window have already waited for one batch delay.
  return exchange_.get_requests().has_urgent_call() || truncated_batch_count_ == 1 ||
         is_batch_full(exchange_, peer_);
}

// If one batch carried all of the endpoint's calls to a server with spare time, the two would take turns
// being idle.
std::size_t SendScheduler::compute_batch_call_limit() const {
  if (batch_delay_ > Duration::zero() || exchange_.get_requests().get_unsent_bytes() < kMinSplitBytes)
    return std::size_t{1} << kMaxWindowOrder;
  return (context_.statistics.slots_in_use + 1) / 2;
}

TimePoint SendScheduler::get_backoff_end_time() const {
  const CallBackoff& backoff = exchange_.get_backoff();
  const RequestWriter& requests = exchange_.get_requests();
  if (requests.get_first_unsent_time() >= backoff.get_end_time()) return TimePoint{};
  if (requests.has_urgent_call() || is_batch_full(exchange_, peer_)) return backoff.get_retry_time();
  const Call& call = requests.find_oldest_unsent_call();
  return backoff.compute_batch_time(call.submit_time, call.deadline);
}

TimePoint SendScheduler::compute_small_batch_time(bool is_validated) const {
  TimePoint time = std::max(exchange_.get_flush_time(), last_batch_time_);
  if (exchange_.get_unsent_count() > 0 && is_validated) {
    time = std::min(time, std::max(is_batch_complete() ? last_batch_time_ : get_batch_end_time(),
                                   get_backoff_end_time()));
  }
  if (time == TimePoint::max() || recovery_.is_silent() || get_small_pacer().get_free_window() == 0)
    return TimePoint::max();
  return std::max(time, get_small_pacer().get_departure_time());
}

bool SendScheduler::send_due_small_batch(bool is_validated, TimePoint now) {
  if (exchange_.get_unsent_count() > 0) flows_.record_busy_state(TrafficClass::kSmall, now);
  const TimePoint due_time = compute_small_batch_time(is_validated);
  if (now < due_time) return false;
  Duration lateness{};
  if (exchange_.get_unsent_count() > 0) {
    lateness = compute_lateness(due_time, now);
    update_client_batch_delay(lateness, now);
  }
  send_small_batch(is_validated, lateness, now);
  return true;
}

void SendScheduler::send_small_batch(bool is_validated, Duration lateness, TimePoint now) {
  if (exchange_.get_requests().get_first_unsent_time() < exchange_.get_backoff().get_end_time()) {
    exchange_.shed_oldest_calls(recovery_.get_rtt().get_smoothed_rtt(), now);
    if (now < compute_small_batch_time(is_validated)) return;
  }
  PacketBuilder builder = begin_batch(TrafficClass::kSmall, compute_small_window(lateness), now);
  // After an overflow a POLL draws a datagram of lost outcomes, which is all that the window allows.
  const bool is_poll_charged = flows_[TrafficClass::kSmall].is_share_reduced() && exchange_.is_poll_due(now);
  const bool has_new_calls =
      exchange_.get_unsent_count() > 0 && is_validated && now >= get_backoff_end_time() && !is_poll_charged;
  const std::uint64_t first_packet_number = channel_.next_packet_number;
  const std::size_t unsent_count = exchange_.get_unsent_count();
  Duration timeout{};
  if (has_new_calls) {
    const Call& call = exchange_.get_requests().find_oldest_unsent_call();
    timeout = call.deadline - call.submit_time;
    builder.record_call_timeout(timeout);
    recovery_.record_batch_wait(now - call.submit_time);
  }
  builder.set_paced_time(std::max(get_batch_end_time(), get_small_pacer().get_departure_time()));
  exchange_.write_small_frames(builder, has_new_calls ? compute_batch_call_limit() : 0);
  if (is_poll_charged) builder.add_answer_bytes(builder.get_free_answer_bytes());
  // The difference includes the calls that were shed.
  if (unsent_count > exchange_.get_unsent_count() && !builder.is_empty()) {
    schedule_copies(builder, unsent_count - exchange_.get_unsent_count());
  } else if (!builder.is_empty()) {
    select_datagram_counter(context_.statistics, builder.get_first_frame_type()) +=
        builder.get_writer().get_datagram_count();
  }
  builder.send_frames();
  // If every call was shed, no packet has left, and no ack will come.
  if (has_new_calls && channel_.next_packet_number > first_packet_number)
    exchange_.get_backoff().record_batch(first_packet_number, timeout, now);
  if (now >= last_batch_time_ + batch_delay_) truncated_batch_count_ = 0;
  truncated_batch_count_ = exchange_.get_unsent_count() > 0 ? truncated_batch_count_ + 1 : 0;
  last_batch_time_ = now;
}

void SendScheduler::schedule_copies(PacketBuilder& builder, std::size_t call_count) {
  const TimePoint now = builder.get_time();
  BurstTracker& bursts = context_.bursts;
  const std::size_t burst_count = bursts.record_sent_calls(context_.statistics.slots_in_use, call_count, now);
  const double own_loss_rate = recovery_.get_round_trip_loss_rate();
  if (burst_count <= 1 || own_loss_rate > kMaxCopiedLossRate || !has_spare_capacity()) return;
  const bool is_first_batch = burst_.start_time != bursts.get_start_time();
  burst_.start_time = bursts.get_start_time();
  burst_.last_send_time = now;
  burst_.is_in_second_half = 2 * bursts.get_unsent_count() < burst_count;

  // The other batches of the burst are taken to need as many datagrams per call.
  const std::size_t datagram_count =
      std::max(builder.get_writer().get_datagram_count(),
               builder.get_batch_answer_bytes() / channel_.get_reply_datagram_bytes());
  const double losses_per_call = bursts.pool_loss_rate(own_loss_rate, recovery_.get_unsampled_fraction()) *
                                 static_cast<double>(datagram_count) / static_cast<double>(call_count);
  if (losses_per_call * static_cast<double>(burst_count) <= kMaxUncoveredLosses) return;
  exchange_.expedite_poll();
  Range sequences{exchange_.get_requests().get_next_unsent() - call_count,
                  exchange_.get_requests().get_next_unsent()};
  // Within one connection, later datagrams reveal the loss of the first ones without a timer.
  if (is_first_batch && burst_count <= exchange_.get_call_count())
    sequences.begin += static_cast<std::size_t>(kMaxUncoveredLosses / losses_per_call);
  if (is_first_batch || burst_.copy_time == TimePoint::max()) burst_.copied_sequences = sequences;
  burst_.copied_sequences.end = sequences.end;

  // A needless copy costs less than a needless probe, so its margin is a third of the PTO's.
  const RttEstimator& rtt = recovery_.get_rtt();
  const Duration overdue_delay =
      rtt.get_smoothed_rtt() + (rtt.get_probe_timeout() - rtt.get_smoothed_rtt() * 5 / 4) / 3;
  burst_.copy_time = burst_.overdue_time = now + overdue_delay;
  if (datagram_count == 1 && bursts.decide_joined_copy(rtt.get_base_rtt()) && builder.begin_packet()) {
    exchange_.write_request_copies(builder, sequences);
    ++context_.statistics.repeat_datagrams_sent;
    if (burst_.joined_packet_number == 0)
      burst_.joined_packet_number = builder.get_writer().get_packet_number();
  } else {
    burst_.copy_time = now + std::min(compute_early_copy_delay(call_count, burst_count), overdue_delay);
  }
}

// Early copies follow all first transmissions, so they pass each processor and link while that is idle. Only
// the requests of the burst's last half round trip get one: the others are overdue before their turn.
Duration SendScheduler::compute_early_copy_delay(std::size_t call_count, std::size_t burst_count) const {
  const BurstTracker& bursts = context_.bursts;
  const RttEstimator& rtt = recovery_.get_rtt();
  const Duration base_rtt = rtt.get_base_rtt();
  const Duration lag = bursts.get_mean_lag().host + bursts.get_mean_lag().network;
  // Beside a burst of four round trips, a retransmission is short.
  if (lag >= 2 * base_rtt) return Duration::max();
  const auto compute_duration = [&](std::size_t count) {
    return 2 * lag * static_cast<std::int64_t>(count) / static_cast<std::int64_t>(burst_count);
  };
  const Duration batch_duration = compute_duration(call_count);
  if (compute_duration(bursts.get_unsent_count()) >= base_rtt / 2 || batch_duration >= rtt.get_smoothed_rtt())
    return Duration::max();
  return std::max(std::min(lag, base_rtt / 4), batch_duration / 2);
}

void SendScheduler::settle_joined_copy(const AckHeader& ack) {
  const std::uint64_t distance = ack.largest_acked - std::exchange(burst_.joined_packet_number, 0);
  if (distance + 1 >= CHAR_BIT * sizeof(ack.ack_mask)) return;
  const std::uint64_t mask = std::uint64_t{ack.ack_mask} >> distance;
  if ((mask & 1) == 0) context_.bursts.record_lost_joined_copy((mask & 2) == 0);
}

void SendScheduler::record_burst_lag(TimePoint send_time, Duration network_rtt, Duration hold_duration,
                                     TimePoint now) {
  if (send_time < burst_.start_time || send_time > burst_.last_send_time) return;
  context_.bursts.record_lag({.host = now - burst_.start_time - network_rtt - hold_duration,
                              .network = network_rtt - recovery_.get_rtt().get_base_rtt()},
                             burst_.is_in_second_half);
}

bool SendScheduler::has_spare_capacity() const {
  return !flows_[TrafficClass::kSmall].is_congested() && batch_delay_ == Duration::zero() &&
         client_batch_delay_ == Duration::zero();
}

void SendScheduler::send_copies(TimePoint now) {
  // A thread that is late for an early copy has no idle time for it.
  if (burst_.copy_time < burst_.overdue_time &&
      burst_.overdue_time - now < kMinEarlyCopyGain * recovery_.get_rtt().get_smoothed_rtt()) {
    burst_.copy_time = burst_.overdue_time;
    return;
  }
  burst_.copy_time = TimePoint::max();
  if (!has_spare_capacity() || get_small_pacer().get_free_window() == 0) return;
  PacketBuilder builder = make_builder(TrafficClass::kSmall, get_small_pacer().get_free_window(), now);
  exchange_.write_request_copies(builder, burst_.copied_sequences);
  const std::uint64_t first_packet_number = channel_.next_packet_number;
  builder.send_frames();
  context_.statistics.repeat_datagrams_sent += channel_.next_packet_number - first_packet_number;
}

// Back-to-back batches would queue ahead of small calls, in the socket of either host.
Duration SendScheduler::get_bulk_interval(TimePoint now) const {
  const Duration client_delay = context_.client_bulk_delay.get_next_interval(
      std::min(context_.get_client_delay_controller().get_current_delay(now),
               context_.options.tuning.max_batch_delay));
  const Duration interval = std::max(recovery_.get_batch_delay(TrafficClass::kBulk), client_delay);
  // The intervals still suit the transfers that the server has paused, and fall only slowly.
  return now < grant_end_time_ ? std::min(interval, granted_interval_) : interval;
}

TimePoint SendScheduler::get_bulk_time() const {
  if (!flows_.has_bulk_flow()) return TimePoint{};
  return std::max(flows_.get_pacer(TrafficClass::kBulk).get_departure_time(), next_bulk_time_);
}

TransferSet::Demand SendScheduler::get_bulk_demand(TimePoint now) const {
  if (now < get_bulk_time() || recovery_.is_silent()) return {};
  if (!flows_.has_bulk_flow()) return exchange_.get_transfers().get_demand();
  const Pacer& pacer = flows_.get_pacer(TrafficClass::kBulk);
  const std::size_t free_bytes = pacer.get_free_window();
  if (free_bytes == 0) return {};
  const TransferSet::Demand demand = exchange_.get_transfers().get_demand();
  const std::size_t min_bytes = std::min(
      {demand.byte_count, kMinBulkBatchBytes, pacer.limits.window_bytes / 4, pacer.limits.burst_bytes});
  return free_bytes >= min_bytes ? demand : TransferSet::Demand{};
}

void SendScheduler::send_bulk_batch(std::size_t max_pull_bytes, TimePoint now) {
  flows_.start_bulk_flow();
  flows_.record_busy_state(TrafficClass::kBulk, now);
  if (now < get_bulk_time()) return;
  const Pacer& pacer = flows_.get_pacer(TrafficClass::kBulk);
  if (const std::uint8_t rate_code = exchange_.get_transfers().take_granted_rate(); rate_code != 0) {
    flows_[TrafficClass::kBulk].raise_rate(decode_rate(rate_code));
    granted_interval_ = from_microseconds(kMaxBatchBytes / decode_rate(rate_code));
    grant_end_time_ = now + pacer.limits.max_gap / 4;
  }
  const std::size_t previous_bytes = pacer.get_bytes_in_flight();
  // Above its minimum, the window holds two batches, so that sender and receiver work at the same time.
  const std::size_t max_bytes = pacer.limits.window_bytes / (pacer.limits.ack_gap_ns_per_byte > 0 ? 1 : 2);
  PacketBuilder builder = begin_batch(TrafficClass::kBulk, std::min(pacer.get_free_window(), max_bytes), now);
  if (recovery_.get_batch_delay(TrafficClass::kBulk) > Duration::zero())
    max_pull_bytes = std::min(max_pull_bytes, kMaxPulledBytesPerPacket);
  exchange_.write_bulk_frames(builder, max_pull_bytes);
  context_.pull_pacer.record_pull(builder.get_batch_answer_bytes(), now);
  const std::uint64_t first_packet_number = channel_.next_packet_number;
  builder.send_frames();
  context_.statistics.bulk_datagrams_sent += channel_.next_packet_number - first_packet_number;

  const auto byte_count = static_cast<std::int64_t>(pacer.get_bytes_in_flight() - previous_bytes);
  next_bulk_time_ = now + get_bulk_interval(now) * byte_count / std::int64_t{kMaxBatchBytes};
}

// The class of a queued call is not known yet. Beside a transfer it is taken to be another one.
void SendScheduler::detect_idle_flows() {
  if (exchange_.get_call_count() == 0) burst_.copy_time = TimePoint::max();
  context_.bursts.record_call_count(context_.statistics.slots_in_use);
  const std::size_t transfer_count = exchange_.get_transfers().count_calls();
  // While admission is paused, the queued calls do not wait for this flow.
  if (exchange_.get_call_count() == transfer_count &&
      (transfer_count > 0 || peer_.queued_count == 0 || !exchange_.has_room()))
    flows_[TrafficClass::kSmall].record_idle_state();
  if (flows_.has_bulk_flow() && transfer_count + peer_.queued_count == 0)
    flows_[TrafficClass::kBulk].record_idle_state();
}

PacketBuilder SendScheduler::begin_batch(TrafficClass traffic_class, std::size_t window_bytes,
                                         TimePoint now) {
  if (mtu_.has_work(now)) [[unlikely]] {
    const std::uint64_t first_packet_number = channel_.next_packet_number;
    mtu_.send_probes([&] { return make_builder(traffic_class, kMaxBatchBytes, now); }, now);
    context_.statistics.mtu_probes_sent += channel_.next_packet_number - first_packet_number;
  }
  return make_builder(traffic_class, window_bytes, now);
}

PacketBuilder SendScheduler::make_builder(TrafficClass traffic_class, std::size_t window_bytes,
                                          TimePoint now) {
  const std::size_t free_slot_count =
      peer_.total_slot_count - std::min(peer_.total_slot_count, exchange_.get_call_count());
  return {context_.writer,
          channel_,
          flows_[traffic_class],
          recovery_,
          exchange_.get_sent_items(),
          exchange_.make_header(std::min(peer_.queued_count, free_slot_count)),
          traffic_class,
          window_bytes,
          now};
}

}  // namespace crpc::detail
