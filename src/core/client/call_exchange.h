#pragma once

#include <functional>

#include "core/admission/call_backoff.h"
#include "core/client/call_queues.h"
#include "core/client/load_shedder.h"
#include "core/client/outcome_poller.h"
#include "core/client/release_queue.h"
#include "core/client/request_writer.h"
#include "core/client/success_tracker.h"
#include "core/client/transfer_set.h"

namespace crpc::detail {

/// Further calls would hardly lower the cost per call of a batch of this size.
inline constexpr std::size_t kFullBatchBytes = 16384;

/// The state machine of the calls that hold slots on one established connection. It applies the server's
/// frames and the loss verdicts, and every call leaves through end_call. SendScheduler decides when it
/// writes.
class CallExchange {
 public:
  using CallSelector = detail::CallSelector;

  CallExchange(CoreContext& context, CallQueues& queues, const Channel& channel,
               std::uint64_t server_incarnation, std::shared_ptr<PeerStatistics> peer_statistics)
      : queues_(queues),
        channel_(channel),
        context_(context),
        delays_(std::move(peer_statistics), context.statistics.slow_calls, channel.address),
        calls_(queues.get_slabs(), server_incarnation) {}

  // Admission.

  /// True if one more call can take a slot. Other calls stay in their sessions' queues, which take turns.
  bool has_room() const {
    // The last sequence is left to transfers.
    return calls_.count_free_sequences() > 1 && requests_.get_unsent_bytes() < max_unsent_bytes_ &&
           !is_admission_paused_;
  }
  /// The last eighth of a batch is left to queued calls.
  bool has_room_to_overtake() const { return requests_.get_unsent_bytes() < max_unsent_bytes_ / 8 * 7; }
  /// While it is set, has_room is false.
  void set_admission_paused(bool is_paused) { is_admission_paused_ = is_paused; }
  bool is_admission_paused() const { return is_admission_paused_; }
  /// Call it before the first call. `resolver` outlives the exchange, and knows it by `connection_id`.
  void attach_resolver(CallResolver& resolver, std::uint64_t connection_id) {
    resolver_ = &resolver;
    poller_.shorten_backoff();
    connection_id_ = connection_id;
  }
  /// `tracker` sees the later successes.
  void set_success_tracker(std::shared_ptr<SuccessTracker> tracker) { success_tracker_ = std::move(tracker); }
  /// For a connection to a replica that asks for the watermark when it needs it.
  void extend_watermark_delay() { releases_.extend_delay(); }
  bool has_resolver() const { return resolver_ != nullptr; }
  void set_max_unsent_bytes(std::size_t byte_count) { max_unsent_bytes_ = byte_count; }
  /// True if a call travels in the flow of small calls, and not as a transfer.
  bool is_small_call(const ClientSession& session, MethodId method, std::size_t request_bytes,
                     std::size_t metadata_bytes) const {
    const std::size_t payload_bytes = RequestEntry::count_payload_bytes(request_bytes, metadata_bytes);
    const std::size_t response_bytes = session.estimate_response_bytes(method);
    if (response_bytes == 0) [[likely]]
      return payload_bytes <= channel_.get_small_message_limit();
    // Only a transfer gets an allowance, and only a transfer backs off.
    return response_bytes > kMaxShortTransferBytes && fits_push(payload_bytes) &&
           !transfers_.get_backoff().has_refused_response();
  }
  /// Takes a small call whose session has a free slot. Requires has_room. If it throws, `new_call` keeps its
  /// callback.
  [[gnu::always_inline]] const Call& admit_new_call(const NewCall& new_call) {
    const ByteView metadata = new_call.options.metadata.get_bytes();
    const std::size_t entry_bytes =
        sizeof(RequestEntry) +
        RequestEntry::count_payload_bytes(new_call.submission.request.size(), metadata.size());
    Call& call = calls_.window.append_call(
        entry_bytes, [&]() __attribute__((always_inline)) { return queues_.make_call(new_call); });
    acquire_slot(call);
    requests_.add_request(call, metadata);
    return call;
  }
  /// Takes the ready call of a session. Requires has_room.
  void admit_queued_call(DetachedCall& call);
  void prefetch_submission_state() const {
    prefetch_for_read(this, static_cast<std::size_t>(reinterpret_cast<const std::byte*>(&items_) -
                                                     reinterpret_cast<const std::byte*>(this)));
  }
  void prefetch_open_block(std::size_t request_bytes) const { calls_.window.prefetch_tail(request_bytes); }

  CallBackoff& get_backoff() { return backoff_; }
  const CallBackoff& get_backoff() const { return backoff_; }
  LoadShedder& get_shedder() { return shedder_; }
  const LoadShedder& get_shedder() const { return shedder_; }
  /// Returns the error of a call that is_too_late to be sent.
  CallError shed_call(const Call& call, TimePoint now) {
    if (shedder_.is_overloaded(call, now)) return describe_shed_call(call, shedder_.get_heavy_loss_rate());
    shedder_.record_failure(call, now);
    return describe_queue_timeout(call);
  }
  /// Fails the oldest unsent calls as far as they are too late to be sent.
  void shed_oldest_calls(Duration smoothed_rtt, TimePoint now);
  /// Does so for the untransmitted transfers, whose round trip is the duration of recent calls with one.
  void shed_late_transfers(TimePoint now);
  /// Returns an error if the untransmitted `call` is a transfer that has waited through lasting refusals.
  std::optional<CallError> check_transfer_backlog(const Call& call) const {
    if (is_small_call(*call.session, call.method, call.request_bytes, call.get_metadata_bytes())) [[likely]]
      return std::nullopt;
    return transfers_.get_backoff().check_cutoff(call);
  }

  // Ending calls without an answer. Each of these runs callbacks, except return_unsent_calls.

  /// Completes the calls that `select_call` selects, and asks the server to resolve the transmitted ones.
  void abandon_calls(const CallSelector& select_call, TimePoint now);
  /// As abandon_calls for the calls whose deadline has passed. `explain_timeout` selects each of them.
  void expire_calls(const CallSelector& explain_timeout, TimePoint now);
  /// Returns the calls that were never transmitted to their sessions' queues.
  void return_unsent_calls();
  /// Ends every call, or passes it to the resolver, after return_unsent_calls.
  void fail_calls(const CallError& error, TimePoint now);

  /// Ends the calls of has_hung_call. The server keeps their entries until the connection ends.
  void fail_hung_calls(const CallError& error, TimePoint now);

  // Receiving.

  void prefetch_oldest_calls() {
    items_.prefetch_front();
    calls_.window.prefetch_records({calls_.window.get_watermark(), requests_.get_next_unsent()});
  }
  /// Handles the well-formed `frames` of a packet with the header `ack`. Runs callbacks. `excess_rtt` is
  /// the part of the latest round trip that was spent in queues and handlers.
  void handle_frames(const AckHeader& ack, ByteView frames, Duration excess_rtt, TimePoint now);
  /// Advances the watermark after one or more handle_frames.
  void pass_answered_calls(TimePoint now);
  /// The server's packet numbers have a gap, which may have carried the outcome of a pending call.
  void record_missing_reply() { poller_.record_missing_reply(); }
  /// True if a small request has got a small response since the previous call.
  bool take_small_call_flag() { return std::exchange(has_small_call_, false); }
  /// Schedules again what a packet has failed to achieve. See LossRecovery::settle_packets.
  PacketVerdict settle_packet(std::uint64_t packet_number, bool is_acked, bool is_overdue, TimePoint now);
  /// Settles the acked packets from `first_number` on that each carry only a PUSH of the same call. Returns
  /// their count.
  std::size_t settle_acked_pushes(std::uint64_t first_number, const LossRecovery& recovery, TimePoint now);

  // Transmitting.

  /// Returns the header of the next packets. `queued_count` more calls wait in the peer's queues.
  ClientHeader make_header(std::size_t queued_count) const;
  /// Returns where a PacketBuilder records its frames.
  RingQueue<SentItem>& get_sent_items() { return items_; }
  /// Writes releases, queries and retransmissions, and then up to `max_call_count` new calls.
  void write_small_frames(PacketBuilder& builder, std::size_t max_call_count);
  /// Pushes and pulls byte ranges; the pulls ask for at most `max_pull_bytes`.
  void write_bulk_frames(PacketBuilder& builder, std::size_t max_pull_bytes) {
    shed_late_transfers(builder.get_time());
    if (!transfers_.empty() && (!releases_.has_frames() || releases_.write_frames(builder)))
      transfers_.write_frames(builder, max_pull_bytes);
  }
  /// Writes copies of the oldest unanswered requests and queries. The probe's ack settles the originals.
  void write_probe_frames(PacketBuilder& builder);
  /// Writes copies of the unanswered requests among `sequences`. Each takes a shared credit of
  /// its session, and is omitted if none is free.
  void write_request_copies(PacketBuilder& builder, Range sequences);
  bool is_poll_due(TimePoint now) const { return now >= poller_.get_flush_time(); }
  void expedite_poll() { poller_.expedite_poll(); }
  /// Returns when a frame other than a new request must leave.
  TimePoint get_flush_time() const {
    if (!lost_requests_.empty()) return TimePoint{};
    // A CANCEL for each expired call would double the batches of an overloaded server.
    const TimePoint query_time = queries_.empty() ? TimePoint::max() : backoff_.get_retry_time();
    return std::min({query_time, poller_.get_flush_time(), releases_.get_flush_time()});
  }

  /// Returns the first call that write_small_frames would poll for, retransmit or send, or null.
  const Call* find_next_call() const;

  /// Returns when run_timers next has work.
  TimePoint get_timer_time(Duration probe_timeout) const {
    return std::min(transfers_.get_timer_time(), poller_.get_timer_time(probe_timeout));
  }
  void run_timers(TimePoint receive_horizon, Duration probe_timeout) {
    if (receive_horizon >= transfers_.get_timer_time()) run_transfer_timers(receive_horizon);
    poller_.run_timer(receive_horizon, probe_timeout);
  }
  TimePoint get_min_deadline() const {
    return std::min(calls_.window.get_min_deadline(), get_earliest_deadline(deadlines_));
  }

  // State.

  const RequestWriter& get_requests() const { return requests_; }
  DelayRecorder& get_delays() { return delays_; }
  TransferSet& get_transfers() { return transfers_; }
  const TransferSet& get_transfers() const { return transfers_; }
  bool has_pending_calls() const { return poller_.has_pending_calls(); }
  /// Returns the mean time from the ack of a request to its outcome. An inline response counts as zero.
  Duration get_outcome_delay() const { return outcome_delay_; }
  std::size_t get_call_count() const { return call_count_; }
  std::size_t get_unsent_count() const { return requests_.get_unsent_count(); }
  std::uint64_t get_next_sequence() const { return calls_.window.get_end(); }
  /// Returns the submission time of the call with the lowest sequence, or TimePoint::max() without one.
  TimePoint get_oldest_submit_time() const { return calls_.get_oldest_submit_time(); }
  /// True once the transmissions for some call have failed for the whole give_up_timeout.
  bool is_stalled() const { return is_stalled_; }
  /// True if a handler has run on for the give_up_timeout after the cancellation of its call.
  bool has_hung_call() {
    return poller_.has_pending_calls() &&
           poller_.has_hung_call(calls_.detached_calls, context_.options.tuning.give_up_timeout);
  }
  /// True if the queued calls of a session wait for a slot, and only calls of this connection can free one.
  bool is_blocking_session() const {
    std::map<const ClientSession*, std::uint32_t> slot_counts;
    return calls_.has_transmitted_call([&](const Call& call) {
      ClientSession& session = *call.session;
      return &calls_.get_usage(call) == &session.usage &&
             ++slot_counts[&session] == session.usage.slot_count && session.queued_count > 0 &&
             session.get_ready_call() == nullptr;
    });
  }
  bool has_unanswered_request() const {
    return calls_.has_transmitted_call([](const Call& call) {
      return call.state == CallState::kRequested || call.state == CallState::kPushing;
    });
  }
  /// Returns what limits the transfers or the pending calls, or kApplication.
  Bottleneck find_bottleneck() const {
    return transfers_.find_bottleneck().value_or(poller_.has_pending_calls() ? Bottleneck::kHandler
                                                                             : Bottleneck::kApplication);
  }

 private:
  /// Also ends the calls whose responses could not be allocated for the give_up_timeout.
  void run_transfer_timers(TimePoint receive_horizon);
  void acquire_slot(const Call& call) {
    ++call_count_;
    queues_.acquire_slot(call);
  }
  /// Returns the slot of `call`, which then is no longer this object's.
  void release_slot(Call& call, Duration excess_rtt = Duration::max()) {
    --call_count_;
    release_copy_credit(call);
    queues_.release_slot(call, calls_.get_usage(call), excess_rtt);
  }
  /// Returns false if the request of `call` is not to be copied. Its retransmissions share one credit.
  bool try_acquire_copy_credit(Call& call);
  void release_copy_credit(Call& call) {
    if (!call.has_copy_credit) [[likely]]
      return;
    call.has_copy_credit = false;
    --calls_.get_usage(call).shared_credit_count;
    --context_.statistics.shared_credits_in_use;
  }
  [[gnu::always_inline]] void report_outcome(Call& call, const Completion& completion, bool is_final,
                                             TimePoint now) {
    delays_.record_outcome(call, completion, now);
    queues_.report_outcome(call, completion, is_final, now);
  }
  /// Returns the slot of `call` and reports its final outcome, unless that was done before.
  [[gnu::always_inline]] void end_call(Call& call, const Completion& completion, TimePoint now,
                                       Duration excess_rtt = Duration::max()) {
    call.state = CallState::kDone;
    release_slot(call, excess_rtt);
    report_outcome(call, completion, true, now);
    queues_.release_session(*call.session);
  }
  [[gnu::always_inline]] void track_success(const Call& call, std::uint64_t sequence) {
    if (success_tracker_) success_tracker_->record_success(call.method, sequence);
  }
  /// Reports the final outcome. The call ends now, or once its byte ranges in flight are settled.
  void finish_call(DetachedCall& call, const Completion& completion, TimePoint now);
  /// Returns what a detached call holds besides its slot.
  void release_resources(DetachedCall& call);
  /// Takes an unsent request out of the window and returns its slot.
  DetachedCall& remove_unsent_call(Call& call);
  DetachedCall& remove_unsent_transfer(DetachedCall& call);
  /// Continues the call `sequence` of the window as a DetachedCall.
  DetachedCall& detach_call(std::uint64_t sequence, bool keeps_request);
  void abandon_call(std::uint64_t sequence, const CallError& error, TimePoint now);
  void abandon_call(DetachedCall& call, const CallError& error, TimePoint now);
  /// Takes `call` out of the lists of its previous state, and frees what the new state does not need.
  void set_state(DetachedCall& call, CallState state);
  /// True if the resolver is to continue `call` where this connection cannot.
  bool is_resolvable(const Call& call) const { return resolver_ != nullptr && !call.session->is_pinned; }
  bool needs_request(const Call& call) const { return has_resolver() || call.has_retry_handler; }
  /// Moves the request and the callbacks of `call` to the result, which holds no slot. `call` remains as a
  /// completed one, because its byte ranges in flight still hold credits.
  DetachedCall& split_call(DetachedCall& call);
  /// Passes the call `sequence` to the resolver if `answer` is a refusal after which that repeats it.
  void offer_refused_call(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now);
  void query_call(DetachedCall& call);
  /// Holds the latest query, which is for `sequence`, until the packets in flight are acknowledged or lost.
  void delay_query(std::uint64_t sequence);
  void start_push(DetachedCall& call);

  void handle_frame(const AnswersFrame& frame, TimePoint now);
  void handle_frame(const OutcomesFrame& frame, TimePoint now);
  void handle_frame(const DataFrame& frame, TimePoint now);
  void handle_frame(const TimingFrame& frame, TimePoint now);
  void handle_frame(const MethodAliasFrame& frame, TimePoint /*now*/) { method_encoder_.record_alias(frame); }
  void handle_frame(const MoreOutcomesFrame& /*frame*/, TimePoint /*now*/) { poller_.record_more_outcomes(); }
  // ConnectionLink handles these three.
  void handle_frame(const HoldFrame& /*frame*/, TimePoint /*now*/) {}
  void handle_frame(const CloseFrame& /*frame*/, TimePoint /*now*/) {}
  void handle_frame(const MtuReplyFrame& /*frame*/, TimePoint /*now*/) {}
  void handle_frame(const PathChallengeFrame& /*frame*/, TimePoint /*now*/) {}
  void handle_frame(const KeyChoiceFrame& /*frame*/, TimePoint /*now*/) {}
  /// Returns true if `answer` was the outcome of its call.
  bool handle_answer(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now);
  void handle_pending(DetachedCall& call, TimePoint now);
  /// Backs off if the final `answer` to `call` is a refusal that asks for it.
  void record_refusal(const Call& call, const AnswerEntry& answer, TimePoint now);
  /// Returns the transmitted call `sequence` as a DetachedCall, or null if its outcome is known.
  DetachedCall* find_open_call(std::uint64_t sequence);
  void record_outcome(const DetachedCall& call, TimePoint now);
  /// `call` has a final answer that fits a datagram.
  void record_small_answer(const Call& call, AnswerKind kind);
  bool fits_push(std::size_t payload_bytes) const {
    return payload_bytes + RequestWriter::kPushExtraBytes <= channel_.get_small_message_limit();
  }
  /// Returns the mean size of the recent answers that fit a datagram, which count against the congestion
  /// window.
  std::size_t get_answer_bytes() const { return scaled_answer_bytes_ / 4; }
  void record_answer_bytes(std::size_t byte_count) {
    scaled_answer_bytes_ += byte_count - get_answer_bytes();
  }
  void record_outcome_delay(Duration sample);

  /// Returns the number of the item's sequences or bytes that have not had their effect.
  std::size_t count_missing(const SentItem& item, bool is_acked);
  void settle_item(const SentItem& item, std::size_t missing_count, TimePoint now);
  void settle_poll(bool is_lost, TimePoint now);
  void settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count, TimePoint now);
  void record_attempt(StallDetector& detector, bool is_lost, TimePoint now);

  /// Both return false once the batch is full.
  bool write_queries(PacketBuilder& builder);
  bool write_query(PacketBuilder& builder, const DetachedCall& call) const;
  /// Writes the requests of `sequences` that need `transmission`. Returns the first sequence that did not
  /// fit.
  std::uint64_t write_requests(PacketBuilder& builder, Range sequences, Transmission transmission);

  // A submission touches the members before `items_`.
  std::size_t call_count_ = 0;
  std::size_t max_unsent_bytes_ = kFullBatchBytes;
  bool is_admission_paused_ = false;
  CallQueues& queues_;
  const Channel& channel_;
  CoreContext& context_;
  DelayRecorder delays_;
  std::size_t scaled_answer_bytes_ = 0;
  MethodEncoder method_encoder_;
  CallTable calls_;
  RequestWriter requests_{calls_.window, context_.statistics, delays_};

  /// In order of packet number.
  RingQueue<SentItem> items_;
  RingQueue<Range> lost_requests_;
  /// The sequences for which a query or a CANCEL is to be sent.
  RingQueue<std::uint64_t> queries_;
  ReleaseQueue releases_;
  CallsByDeadline deadlines_;
  TransferSet transfers_{context_, channel_, calls_, method_encoder_};
  OutcomePoller poller_;
  LoadShedder shedder_;
  CallBackoff backoff_;
  CallResolver* resolver_ = nullptr;
  std::shared_ptr<SuccessTracker> success_tracker_;
  std::uint64_t connection_id_ = 0;

  /// Of the frames since pass_answered_calls.
  std::size_t received_bytes_ = 0;
  /// Before those frames. A callback's cancellation can advance the watermark past their answers.
  std::uint64_t previous_watermark_ = 0;
  Duration outcome_delay_{};
  bool has_small_call_ = false;
  /// See ClientSession::adapt_extra_slots.
  Duration excess_rtt_{};
  bool is_stalled_ = false;
  StallDetector watermark_stall_detector_;
  StallDetector poll_stall_detector_;
};

}  // namespace crpc::detail
