#include <algorithm>

#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// About the cost of one exchange. Calls that arrive closer together are one burst.
constexpr Duration kMinCollectionDuration = std::chrono::microseconds(20);
/// The client's batch delay lasts while about one batch in five collects separate calls.
constexpr int kCollectionReward = 4;
constexpr int kMaxCollectionScore = 16;
/// From this many unanswered probes on, new calls stay queued, where they remain safe to issue again.
constexpr std::uint32_t kSilentProbeCount = 3;
constexpr std::uint32_t kMaxCloseProbeCount = 12;
/// After this much silence probes also ask the server for its incarnation.
constexpr Duration kInquirySilence = std::chrono::milliseconds(10);
/// After this much silence a connection yields its response memory. A shorter one is usually a stall.
constexpr Duration kYieldSilence = std::chrono::milliseconds(100);
/// A connection that has never been acked holds no call, so it is cheap to replace.
constexpr Duration kUnconfirmedGiveUpTimeout = std::chrono::seconds(2);
constexpr std::uint32_t kMaxPacedSmallBatches = 3;
/// Queued calls are cold, so moving the backlog of an outage at once would delay the thread's other
/// connections.
constexpr std::size_t kMaxAdmittedBytesPerPoll = std::size_t{16} << 10;
/// Calls that one session moves out of its queue before the next ready session has its turn.
constexpr std::uint32_t kCallsPerSessionTurn = 32;
/// While the window allows it, bulk waits for room for this much, so that GSO batches stay efficient.
constexpr std::size_t kMinBulkBatchBytes = 44000;
/// Below this, a second batch costs more than its overlap saves (journal/client-runtime.md).
constexpr std::size_t kMinSplitBytes = 6000;
/// Leaves enough sequences and packet numbers to finish the calls of the connection.
constexpr std::uint64_t kRetirementSequence = WireInteger<6>::kMax / 2;
constexpr std::uint64_t kRetirementPacketNumber = kMaxPacketNumber / 2;

std::uint64_t to_milliseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration / std::chrono::milliseconds(1));
}

}  // namespace

bool ClientConnection::is_validated(TimePoint now) const {
  const TimePoint send_time = link_->recovery.get_acked_send_time();
  return reset_error_ == nullptr && send_time != TimePoint{} && now < send_time + link_->validity_period;
}

// The batch delay counts from the oldest queued call, because the time before that call delays nobody. A
// call that follows a whole idle interval leaves at once.
TimePoint ClientConnection::get_batch_end_time() const {
  const Duration delay = std::max(batch_delay_, client_batch_delay_);
  const TimePoint interval_end_time = batch_start_time_ + delay;
  const TimePoint first_unsent_time = link_->exchange.get_first_unsent_time();
  if (first_unsent_time >= interval_end_time) return interval_end_time;
  return std::max(interval_end_time, first_unsent_time + delay);
}

// On a thread that cannot send its batches on time, probes and retransmissions are just as late. The delay
// applies only while separate calls keep joining a batch: otherwise it would save no send.
void ClientConnection::update_client_batch_delay(TimePoint due_time, TimePoint now) {
  const TimePoint first_time = link_->exchange.get_first_unsent_time();
  const TimePoint last_time = link_->exchange.get_last_submit_time();
  // Until the latest ack, the batch may have waited for the congestion window and not for the thread.
  const TimePoint ready_time = std::max({due_time, get_batch_end_time(), first_time, ack_arrival_time_});
  BatchDelayController& controller = context_.get_client_delay_controller();
  controller.record_batch(batch_start_time_, now - std::min(ready_time, now), now);
  const bool is_collecting =
      last_time - first_time >= std::max(kMinCollectionDuration, (now - first_time) / 8);
  // If one batch with a single call ended the delay, a few connections would have to wait for all the others.
  collection_score_ =
      std::clamp(collection_score_ + (is_collecting ? kCollectionReward : -1), 0, kMaxCollectionScore);
  client_batch_delay_ = collection_score_ > 0
                            ? std::min(controller.get_delay(), context_.options.tuning.max_batch_delay)
                            : Duration::zero();
}

bool ClientConnection::is_batch_complete() const {
  if (link_->exchange.has_urgent_call()) return true;
  // Calls that did not fit the window have already waited for one batch delay.
  if (truncated_batch_count_ == 1) return true;
  // Sending into every sliver of window that an ack frees would give an overloaded server the
  // shortest, and so the most expensive, batches.
  return is_batch_full() && link_->recovery.get_unused_window(TrafficClass::kSmall) >=
                                std::min(link_->exchange.get_unsent_bytes(), kFullBatchBytes);
}

// If one batch carried all of the endpoint's calls to a server with spare time, the two would take turns
// being idle.
std::size_t ClientConnection::compute_batch_call_limit() const {
  if (batch_delay_ > Duration::zero() || link_->exchange.get_unsent_bytes() < kMinSplitBytes)
    return std::size_t{1} << kMaxWindowOrder;
  return (context_.statistics.queued_calls + context_.statistics.slots_in_use + 1) / 2;
}

bool ClientConnection::is_silent() const { return link_->recovery.get_probe_count() >= kSilentProbeCount; }

// A server that asks for batching has little spare time, and back-to-back bulk batches would queue ahead
// of the small calls of every other client. The same holds for the client's own thread.
TimePoint ClientConnection::get_bulk_time() const {
  return std::max(link_->recovery.get_departure_time(),
                  last_bulk_time_ + std::max(batch_delay_, client_bulk_delay_));
}

bool ClientConnection::needs_validation(TimePoint now) const {
  return !is_validated(now) && link_->recovery.get_probe_time() == TimePoint::max() &&
         (has_queued_calls() || get_call_count() > 0);
}

// While the server may be gone, calls stay in their queues, and a session is not pinned to it.
bool ClientConnection::can_admit_queued_call(TimePoint now) const {
  return has_queued_calls() && link_->exchange.has_room(max_unsent_bytes_) && is_validated(now) &&
         !is_silent();
}

void ClientConnection::admit_queued_calls(TimePoint now) {
  const std::size_t max_bytes = link_->exchange.get_unsent_bytes() + kMaxAdmittedBytesPerPoll;
  const auto has_room = [&] {
    return can_admit_queued_call(now) && link_->exchange.get_unsent_bytes() < max_bytes;
  };
  for (std::uint32_t count = 1; has_room(); ++count) {
    const bool is_in_turn = peer_.large_ready_sessions.empty();
    ClientSession& session = is_in_turn ? peer_.ready_sessions.front() : peer_.large_ready_sessions.front();
    DetachedCall& call = session.select_next_call();
    if (session.is_pinned && session.pinned_incarnation == 0) session.pinned_incarnation = link_->incarnation;
    if (session.is_pinned && session.pinned_incarnation != link_->incarnation) {
      queues_.fail_queued_call(
          call, {Status::kServerRestarted,
                 {"the server restarted, and the session is pinned to its earlier incarnation"}});
    } else if (const std::size_t limit = link_->channel.max_message_bytes; call.request_bytes > limit) {
      queues_.fail_queued_call(
          call, {Status::kRequestTooLarge, {kServerMessageLimitFormat, call.request_bytes, limit}});
    } else if (call.is_too_late(now, link_->exchange.get_shedder().get_send_margin(
                                         link_->recovery.get_rtt().get_smoothed_rtt()))) {
      queues_.fail_queued_call(call, link_->exchange.shed_call(call));
    } else if (const auto error = link_->exchange.check_transfer_backlog(call)) {
      queues_.fail_queued_call(call, *error);
    } else {
      link_->exchange.admit_queued_call(call);
    }
    if (is_in_turn && (count % kCallsPerSessionTurn == 0 || !has_room())) session.ready_hook.unlink();
    CallQueues::update_readiness(session);
  }
}

TimePoint ClientConnection::compute_small_batch_time(TimePoint now) const {
  TimePoint time = std::max(link_->exchange.get_flush_time(), batch_start_time_);
  if (link_->exchange.get_unsent_count() > 0 && is_validated(now)) {
    time = std::min(time, std::max(is_batch_complete() ? batch_start_time_ : get_batch_end_time(),
                                   link_->exchange.get_backoff_end_time()));
  }
  if (time == TimePoint::max() || is_silent() || link_->recovery.get_free_window(TrafficClass::kSmall) == 0)
    return TimePoint::max();
  return std::max(time, link_->recovery.get_departure_time());
}

TimePoint ClientConnection::get_next_timeout(TimePoint now) const {
  if (!link_) return handshake_.get_hello_time();
  const LossRecovery& recovery = link_->recovery;
  const CallExchange& exchange = link_->exchange;
  if (link_->challenge_token) return TimePoint{};
  if (state_ == State::kClosing) return recovery.get_probe_time();
  if (needs_validation(now) || (state_ == State::kRetiring && get_call_count() == 0) || exchange.is_stalled())
    return TimePoint{};
  if (can_admit_queued_call(now)) return batch_start_time_;
  TimePoint time =
      std::min({recovery.get_probe_time(), recovery.get_loss_time(), exchange.get_min_deadline(),
                exchange.get_timer_time(recovery.get_probe_timeout()), compute_small_batch_time(now)});
  if (exchange.has_transfers() && now < get_bulk_time()) time = std::min(time, get_bulk_time());
  if (get_call_count() > 0 && recovery.get_probe_time() == TimePoint::max()) {
    // A long pacing gap or a slow handler must not let the connection expire under its calls.
    time = std::min(time, recovery.get_acked_send_time() + link_->validity_period);
  }
  return state_ == State::kEstablished ? std::min(time, peer_.close_time) : time;
}

void ClientConnection::poll_transmit(TimePoint receive_horizon, TimePoint now) {
  if (!link_) {
    run_handshake(receive_horizon, now);
    return;
  }
  CallExchange& exchange = link_->exchange;
  if (link_->challenge_token) send_path_response(now);
  if (receive_horizon >= link_->recovery.get_loss_time()) detect_losses(receive_horizon);
  exchange.run_timers(receive_horizon, link_->recovery.get_probe_timeout());
  if (exchange.is_stalled()) {
    abort_connection({Status::kSessionReset,
                      {"the server acknowledged packets, but a call made no progress for the give_up_timeout "
                       "of {limit} ms",
                       0, to_milliseconds(context_.options.tuning.give_up_timeout)}},
                     now);
  } else if (receive_horizon >= link_->recovery.get_probe_time()) {
    handle_probe_timeout(now);
  }
  if (now >= peer_.close_time || exchange.get_next_sequence() >= kRetirementSequence ||
      std::max(link_->channel.next_packet_number, link_->channel.received_packets.get_highest()) >=
          kRetirementPacketNumber) {
    start_retirement();
  }
  if (state_ > State::kRetiring) return;

  admit_queued_calls(now);
  if (get_call_count() > 0) link_->recovery.record_busy_state(now);
  if (state_ == State::kRetiring && get_call_count() == 0) {
    set_state(State::kClosing);
    send_close(now);
  } else if (needs_validation(now)) {
    send_probe(false, now);
  } else if (const TimePoint due_time = compute_small_batch_time(now); now >= due_time) {
    if (exchange.get_unsent_count() > 0) update_client_batch_delay(due_time, now);
    send_small_batch(now);
  }
}

bool ClientConnection::expire_calls(TimePoint now) {
  if (!link_ || now < link_->exchange.get_min_deadline()) return false;
  link_->exchange.expire_calls([this](const Call& call) { return record_timeout(call); }, now);
  return true;
}

PacketBuilder ClientConnection::begin_batch(TrafficClass traffic_class, std::size_t window_bytes,
                                            TimePoint now) {
  if (window_bytes > 0) {
    awaits_inspection_ = false;
    if (link_->mtu.has_work(now)) [[unlikely]]
      link_->mtu.send_probes([&] { return make_builder(traffic_class, kMaxBatchBytes, now); }, now);
  }
  return make_builder(traffic_class, window_bytes, now);
}

PacketBuilder ClientConnection::make_builder(TrafficClass traffic_class, std::size_t window_bytes,
                                             TimePoint now) {
  const std::size_t free_slot_count =
      peer_.total_slot_count - std::min(peer_.total_slot_count, get_call_count());
  return {context_.writer,
          link_->channel,
          link_->recovery,
          link_->exchange.make_header(std::min(peer_.queued_count, free_slot_count)),
          traffic_class,
          window_bytes,
          now};
}

void ClientConnection::send_probe(bool copies_frames, TimePoint now) {
  PacketBuilder builder = begin_batch(TrafficClass::kSmall, 0, now);
  if (copies_frames) link_->exchange.write_probe_frames(builder);
  builder.send_batch();
}

void ClientConnection::send_close(TimePoint now) {
  PacketBuilder builder = begin_batch(TrafficClass::kSmall, 0, now);
  builder.write_frame<CloseFrame>();
  builder.send_batch();
}

void ClientConnection::send_small_batch(TimePoint now) {
  if (link_->recovery.is_pacing() && get_bulk_demand(now).byte_count > 0 &&
      ++paced_small_batch_count_ > kMaxPacedSmallBatches) {
    send_bulk_batch(link_->channel.get_reply_datagram_bytes(), now);
    return;
  }
  LoadShedder& shedder = link_->exchange.get_shedder();
  if (shedder.is_backing_off()) [[unlikely]] {
    link_->exchange.shed_oldest_calls(link_->recovery.get_rtt().get_smoothed_rtt(), now);
    if (now < compute_small_batch_time(now)) return;
  }
  PacketBuilder builder =
      begin_batch(TrafficClass::kSmall, link_->recovery.get_free_window(TrafficClass::kSmall), now);
  const bool has_new_calls = link_->exchange.get_unsent_count() > 0 && is_validated(now) &&
                             now >= link_->exchange.get_backoff_end_time();
  link_->exchange.write_small_frames(builder, has_new_calls ? compute_batch_call_limit() : 0,
                                     std::max(get_batch_end_time(), link_->recovery.get_departure_time()));
  builder.send_frames();
  shedder.record_batch(has_new_calls, link_->exchange.get_unsent_count() + peer_.queued_count > 0, now);
  if (now >= batch_start_time_ + batch_delay_) truncated_batch_count_ = 0;
  truncated_batch_count_ = link_->exchange.get_unsent_count() > 0 ? truncated_batch_count_ + 1 : 0;
  batch_start_time_ = now;
}

// Only the end of the connection frees the slot of a call that its handler never answers. The other calls
// finish first, unless they keep a session blocked for a second give_up_timeout. This needs no timer, because
// pending calls are polled.
void ClientConnection::give_up_hung_calls(TimePoint now) {
  const Duration duration = link_->exchange.measure_hang_duration();
  if (duration == Duration::zero()) [[likely]]
    return;
  start_retirement();
  const Duration timeout = context_.options.tuning.give_up_timeout;
  if (link_->exchange.has_live_call() && (duration < 2 * timeout || !link_->exchange.is_blocking_session()))
    return;
  close_immediately({Status::kSessionReset,
                     {"a handler did not answer a cancelled call within the give_up_timeout of {limit} ms", 0,
                      to_milliseconds(timeout)}},
                    now);
}

void ClientConnection::handle_probe_timeout(TimePoint now) {
  LossRecovery& recovery = link_->recovery;
  Duration give_up_timeout = context_.options.tuning.give_up_timeout;
  if (recovery.get_acked_send_time() == TimePoint{})
    give_up_timeout = std::min(give_up_timeout, kUnconfirmedGiveUpTimeout);
  if (reset_error_ != nullptr && is_silent()) {
    abort_connection(*reset_error_, now);
    return;
  }
  if (state_ == State::kClosing && recovery.get_probe_count() >= kMaxCloseProbeCount) {
    set_state(State::kClosed);
    return;
  }
  if (is_silent() && recovery.get_silence_duration() >= give_up_timeout) {
    abort_connection({Status::kSessionReset,
                      {"the server was silent for the give_up_timeout of {limit} ms", 0,
                       to_milliseconds(give_up_timeout)}},
                     now);
    return;
  }
  if (state_ != State::kClosing && is_silent() && report_route_failure(false, now)) leave_route(now);
  if (state_ == State::kClosed) return;
  silent_peer_entry_.set_silent(is_silent());
  if (is_silent() && recovery.get_silence_duration() >= kYieldSilence)
    link_->exchange.yield_response_memory();
  const bool copies_frames = recovery.record_probe(now, compute_min_backoff(recovery.get_silence_duration()));
  ++context_.statistics.probes_sent;
  if (state_ == State::kClosing) {
    send_close(now);
    return;
  }
  send_probe(copies_frames, now);
  // A restart shows as RESET, unless the connection's key was retired with it.
  if (is_silent() && recovery.get_silence_duration() >= kInquirySilence + 8 * recovery.get_probe_timeout() &&
      recovery.get_probe_count() % 8 == 0) {
    handshake_.ask_incarnation();
  }
}

CallExchange::BulkDemand ClientConnection::get_bulk_demand(TimePoint now) const {
  if (!link_ || !link_->exchange.has_transfers() || now < get_bulk_time() || is_silent() ||
      !is_validated(now))
    return {};
  const std::size_t free_bytes = link_->recovery.get_free_window(TrafficClass::kBulk);
  if (free_bytes == 0) return {};
  const CallExchange::BulkDemand demand = link_->exchange.get_bulk_demand();
  return free_bytes >= std::min({demand.byte_count, kMinBulkBatchBytes, link_->recovery.get_bulk_window() / 4,
                                 link_->recovery.get_limits().burst_bytes})
             ? demand
             : CallExchange::BulkDemand{};
}

void ClientConnection::send_bulk_batch(std::size_t max_pull_bytes, TimePoint now) {
  paced_small_batch_count_ = 0;
  last_bulk_time_ = now;
  client_bulk_delay_ = std::min(context_.get_client_delay_controller().get_current_delay(now),
                                context_.options.tuning.max_batch_delay);
  const LossRecovery& recovery = link_->recovery;
  // At least two batches fit the window, so that sender and receiver work at the same time.
  PacketBuilder builder = begin_batch(
      TrafficClass::kBulk,
      std::min(recovery.get_free_window(TrafficClass::kBulk), recovery.get_bulk_window() / 2), now);
  // A busy server sends at most one packet's pulls per batch delay.
  if (batch_delay_ > Duration::zero()) max_pull_bytes = std::min(max_pull_bytes, kMaxPulledBytesPerPacket);
  link_->exchange.write_bulk_frames(builder, max_pull_bytes);
  builder.send_frames();
}

std::size_t ClientConnection::get_pulled_bytes() const {
  return !link_ || state_ > State::kRetiring || is_silent() ? 0 : link_->exchange.get_pulled_bytes();
}

}  // namespace crpc::detail
