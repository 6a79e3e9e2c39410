#pragma once

#include <functional>

#include "core/admission/load_shedder.h"
#include "core/client/call_queues.h"
#include "core/client/call_window.h"
#include "core/client/packet_builder.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

/// The state machine of the calls that hold slots on one established connection. No other class changes a
/// CallState, and every call leaves through end_call.
///
/// call_exchange.cc admits, abandons and ends calls. call_exchange_receive.cc applies the server's frames and
/// the loss verdicts. call_exchange_transmit.cc writes the frames.
class CallExchange {
 public:
  /// Returns the error with which a call is to be abandoned, or nothing to keep it.
  using CallSelector = std::function<std::optional<CallError>(const Call&)>;

  CallExchange(CoreContext& context, CallQueues& queues, const Channel& channel)
      : queues_(queues), channel_(channel), context_(context) {}

  // Admission.

  /// True if one more call can take a slot. Beyond `max_unsent_bytes` calls stay in their sessions' queues,
  /// which take turns.
  bool has_room(std::size_t max_unsent_bytes) const {
    // The last sequence is left to transfers.
    return window_.size() + 1 < sequence_window_ && unsent_bytes_ < max_unsent_bytes;
  }
  /// True if a call travels as an entry of a run, and not as a transfer.
  bool is_small_call(MethodId method, std::size_t request_bytes, std::size_t metadata_bytes) const {
    const std::size_t payload_bytes = RequestEntry::count_payload_bytes(request_bytes, metadata_bytes);
    return payload_bytes <= channel_.get_small_message_limit() && predict_response_bytes(method) == 0;
  }
  /// Takes a small call whose session has a free slot. Requires has_room.
  [[gnu::always_inline]] const Call& admit_new_call(const NewCall& new_call) {
    Call& call =
        window_.append_call([&]() __attribute__((always_inline)) { return queues_.make_call(new_call); });
    write_to_block(call, new_call.options.metadata.get_bytes());
    return call;
  }
  void prefetch_submission_state() const {
    prefetch_for_read(this, static_cast<std::size_t>(reinterpret_cast<const std::byte*>(&paced_time_) -
                                                     reinterpret_cast<const std::byte*>(this)) +
                                kCacheLineBytes);
  }
  void prefetch_open_block(std::size_t request_bytes) const { window_.prefetch_tail(request_bytes); }
  LoadShedder& get_shedder() { return shedder_; }
  const LoadShedder& get_shedder() const { return shedder_; }
  /// Returns the error of a call that is_too_late to be sent.
  CallError shed_call(const Call& call) {
    shedder_.record_late_call();
    return describe_late_call(call, shedder_.is_shedding());
  }
  /// Returns when the backoff lets the unsent calls leave. Requires one.
  TimePoint get_backoff_end_time() const {
    return shedder_.is_backing_off() ? compute_backoff_end_time() : TimePoint{};
  }
  /// Fails the oldest unsent calls as far as they are too late to be sent.
  void shed_oldest_calls(Duration smoothed_rtt, TimePoint now);
  /// Returns an error if the untransmitted `call` is a transfer that has waited through lasting refusals.
  std::optional<CallError> check_transfer_backlog(const Call& call) const {
    if (call.submit_time >= refused_transfer_time_ ||
        is_small_call(call.method, call.request_bytes, call.metadata_bytes)) [[likely]]
      return std::nullopt;
    return kTransfersRefused;
  }
  /// Takes the ready call of a session. Requires has_room.
  void admit_queued_call(DetachedCall& call);

  // Ending calls without an answer. Each of these runs callbacks, except return_unsent_calls.

  /// Completes the calls that `select_call` selects, and asks the server to resolve the transmitted ones.
  void abandon_calls(const CallSelector& select_call, TimePoint now);
  /// As abandon_calls for the calls whose deadline has passed. `explain_timeout` selects each of them.
  void expire_calls(const CallSelector& explain_timeout, TimePoint now);
  /// Returns the calls that were never transmitted to their sessions' queues.
  void return_unsent_calls();
  /// Ends every call, after return_unsent_calls.
  void fail_calls(const CallError& error, TimePoint now);

  // Receiving.

  void prefetch_oldest_calls() {
    items_.prefetch_front();
    window_.prefetch_records({window_.get_watermark(), next_unsent_});
  }
  /// Handles the well-formed `frames` of a packet with the header `ack`. Runs callbacks.
  void handle_frames(const AckHeader& ack, ByteView frames, TimePoint now);
  /// The server's packet numbers have a gap, which may have carried the outcome of a pending call.
  void record_missing_reply() { has_missing_reply_ = true; }
  /// The server is silent. If other connections wait for response memory, this discards the incomplete
  /// responses, which are pulled again once the server answers.
  void yield_response_memory();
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
  /// Writes releases, queries and retransmissions, and then up to `max_call_count` new calls. They have
  /// waited for batching or pacing until `paced_time`.
  void write_small_frames(PacketBuilder& builder, std::size_t max_call_count, TimePoint paced_time);
  /// Pushes and pulls byte ranges; the pulls ask for at most `max_pull_bytes`.
  void write_bulk_frames(PacketBuilder& builder, std::size_t max_pull_bytes);
  /// Writes copies of the oldest unanswered requests and queries. The probe's ack settles the originals.
  void write_probe_frames(PacketBuilder& builder);
  /// Makes a POLL due if the pending calls have been silent for long enough. Resumes transfers that waited
  /// for memory, a turn or a backoff.
  void run_timers(TimePoint receive_horizon, Duration probe_timeout);

  struct BulkDemand {
    /// Zero if no transfer can move.
    std::size_t byte_count = 0;
    bool is_pull = false;
  };
  /// Describes the transfer that write_bulk_frames would serve first.
  BulkDemand get_bulk_demand() const;
  bool has_transfers() const { return !transfers_.empty(); }
  /// Returns the response bytes that were pulled and are expected to arrive.
  std::size_t get_pulled_bytes() const { return pulled_bytes_; }

  /// Returns when a frame other than a new request must leave.
  TimePoint get_flush_time() const {
    if (!lost_requests_.empty() || !lost_queries_.empty()) return TimePoint{};
    return std::min(get_poll_time(), release_time_);
  }
  /// Returns when run_timers next has work.
  TimePoint get_timer_time(Duration probe_timeout) const;
  TimePoint get_min_deadline() const {
    return std::min(window_.get_min_deadline(), get_earliest_deadline(deadlines_));
  }

  std::size_t get_call_count() const { return call_count_; }
  std::size_t get_unsent_count() const { return unsent_count_; }
  std::size_t get_unsent_bytes() const { return unsent_bytes_; }
  /// Returns when the unsent requests last stopped being none.
  TimePoint get_first_unsent_time() const { return first_unsent_time_; }
  /// Requires an unsent request.
  TimePoint get_last_submit_time() const { return window_[window_.get_end() - 1].submit_time; }
  bool has_urgent_call() const { return next_unsent_ < urgent_end_; }
  std::uint64_t get_next_sequence() const { return window_.get_end(); }
  /// True once the transmissions for some call have failed for the whole give_up_timeout.
  bool is_stalled() const { return is_stalled_; }
  /// Returns the longest time for which a handler has run on after the cancellation of its call, or zero if
  /// that is below the give_up_timeout.
  Duration measure_hang_duration();
  /// True if a transmitted call is not completed, or the server has yet to acknowledge its cancellation.
  bool has_live_call() const;
  /// True if a session waits for a slot while one of its transmitted calls holds one here.
  bool is_blocking_session() const;
  /// Returns what limits the transfers or the pending calls, or kApplication.
  Bottleneck find_bottleneck() const;

 private:
  /// Frames whose effect the client must see, or else repeat.
  struct SentItem {
    enum class Kind : std::uint8_t { kRequests, kRelease, kPoll, kQuery, kPush, kPull, kAllowance };

    std::uint64_t packet_number;
    /// Unused by the first three kinds.
    std::uint64_t sequence;
    /// Sequences for kRequests and kRelease; bytes for the last three kinds.
    Range range;
    Kind kind;
  };
  enum class Transmission : std::uint8_t { kFirst, kRepeated, kProbe };

  static constexpr std::size_t kAnswerBytesScale = 4;
  static constexpr Duration kTurnQueryInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMaxPollBackoff = std::chrono::milliseconds(500);
  /// A gap shortens the backoff but does not skip it: behind a very short queue, the reply to a POLL can
  /// displace a pulled fragment, and so cause the next gap.
  static constexpr int kGapBackoffDivisor = 16;

  // call_exchange.cc

  [[gnu::always_inline]] void write_to_block(Call& call, ByteView metadata) {
    const std::size_t payload_bytes = RequestEntry::count_payload_bytes(call.request_bytes, metadata.size());
    auto* entry = reinterpret_cast<RequestEntry*>(window_.append_bytes(sizeof(RequestEntry) + payload_bytes));
    auto* payload = reinterpret_cast<std::byte*>(entry + 1);
    const ByteView request = call.get_request();
    call.request = payload;
    call.state = CallState::kUnsent;
    queues_.acquire_slot(call);
    ++call_count_;
    if (unsent_count_++ == 0) first_unsent_time_ = call.submit_time;
    unsent_bytes_ += sizeof(RequestEntry) + payload_bytes;
    if (call.priority == Priority::kHigh) urgent_end_ = window_.get_end();
    entry->session_and_length = (call.session->index << kEntryLengthBits) | payload_bytes;
    copy_bytes(payload, request);
    if (!metadata.empty()) [[unlikely]] {
      copy_bytes(payload + request.size(), metadata);
      new (payload + request.size() + metadata.size()) RequestEntry::MetadataLength(metadata.size());
    }
  }

  /// Returns the slot of `call`, which then is no longer this object's.
  void release_slot(const Call& call) {
    --call_count_;
    queues_.release_slot(call);
  }
  /// Returns the slot of `call` and reports its final outcome, unless that was done before.
  [[gnu::always_inline]] void end_call(Call& call, const Completion& completion, TimePoint now) {
    call.state = CallState::kDone;
    release_slot(call);
    queues_.report_outcome(call, completion, true, now);
    queues_.release_session(*call.session);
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
  /// Lets the watermark pass a detached call, because the side table has it or it has ended.
  void release_sequence(const DetachedCall& call);
  template <class Predicate>
  bool has_transmitted_call(Predicate predicate) const;
  void abandon_call(std::uint64_t sequence, const CallError& error, TimePoint now);
  void abandon_call(DetachedCall& call, const CallError& error, TimePoint now);
  /// Keeps the lists and counters of the states up to date, and frees what the new state does not need.
  void set_state(DetachedCall& call, CallState state);
  void query_call(DetachedCall& call);
  void start_push(DetachedCall& call);
  void start_transfer(DetachedCall& call, CallState state, const RangeScheduler& scheduler);
  void schedule_transfer(DetachedCall& call);
  /// Starts the pulls that await memory, in order, as far as the connection's share allows.
  void allocate_responses(TimePoint now);
  void free_response(Transfer& transfer);
  /// Sets the credits of `call` to those that its outstanding bytes and its allowance need.
  void update_credits(DetachedCall& call);
  void set_shared_credits(DetachedCall& call, std::size_t credit_count);
  std::size_t get_reply_fragment_bytes() const;
  DetachedCall* find_detached_call(std::uint64_t sequence);
  /// Returns the allowance for a request of `method`: the size of its latest response, if that was a short
  /// transfer. This saves a round trip.
  std::size_t predict_response_bytes(MethodId method) const {
    return method == predicted_method_ ? predicted_response_bytes_ : 0;
  }

  // call_exchange_receive.cc

  void handle_frame(const AnswersFrame& frame, TimePoint now);
  void handle_frame(const OutcomesFrame& frame, TimePoint now);
  void handle_frame(const DataFrame& frame, TimePoint now);
  void handle_frame(const TimingFrame& frame, TimePoint now);
  void handle_frame(const MoreOutcomesFrame& /*frame*/, TimePoint /*now*/) { has_more_outcomes_ = true; }
  // ClientConnection handles these two.
  void handle_frame(const MtuReplyFrame& /*frame*/, TimePoint /*now*/) {}
  void handle_frame(const PathChallengeFrame& /*frame*/, TimePoint /*now*/) {}
  /// Returns true if `answer` was the outcome of its call.
  bool handle_answer(std::uint64_t sequence, const AnswerEntry& answer, TimePoint now);
  void handle_pending(DetachedCall& call, TimePoint now);
  /// Suspends or resumes the transfer of `call`, if it has one.
  void set_waiting(DetachedCall& call, bool is_waiting, TimePoint now);
  /// Backs off if the final `answer` to `call` is a refusal that asks for it.
  void record_refusal(const Call& call, const AnswerEntry& answer, TimePoint now);
  void back_off_transfers();
  /// Returns the transmitted call `sequence` as a DetachedCall, or null if its outcome is known.
  DetachedCall* find_open_call(std::uint64_t sequence);
  void start_pull(DetachedCall& call, const DataFrame& frame, TimePoint now);
  void record_outcome(const DetachedCall& call, std::size_t response_bytes, TimePoint now);
  void schedule_release(std::size_t freed_bytes, TimePoint now);
  /// Returns the number of the item's sequences or bytes that have not had their effect.
  std::size_t count_missing(const SentItem& item, bool is_acked);
  void settle_item(const SentItem& item, std::size_t missing_count, TimePoint now);
  void settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count, TimePoint now);
  void record_attempt(StallDetector& detector, bool is_lost, TimePoint now);

  // call_exchange_transmit.cc

  TimePoint compute_backoff_end_time() const;
  /// Returns the interval between POLLs, which grows for as long as they draw no outcome.
  Duration get_poll_backoff() const {
    return std::min((last_poll_time_ - pending_change_time_) / 2, kMaxPollBackoff);
  }
  TimePoint get_poll_time() const {
    if (pending_count_ == 0) return TimePoint::max();
    if (is_poll_timer_due_) return TimePoint{};
    return has_missing_reply_ || has_more_outcomes_
               ? last_poll_time_ + get_poll_backoff() / kGapBackoffDivisor
               : TimePoint::max();
  }
  void record_item(const PacketBuilder& builder, SentItem::Kind kind, std::uint64_t sequence, Range range);
  /// Each of these three returns false once the batch is full.
  bool write_releases(PacketBuilder& builder);
  bool write_queries(PacketBuilder& builder);
  bool write_query(PacketBuilder& builder, const DetachedCall& call);
  /// Writes the requests of `sequences` that need `transmission`. Returns the first sequence that did not
  /// fit.
  std::uint64_t write_requests(PacketBuilder& builder, Range sequences, Transmission transmission);
  /// Writes one run that starts with the first of `sequences`, for which the datagram has room. Returns its
  /// end.
  std::uint64_t write_run(PacketBuilder& builder, Range sequences, Transmission transmission);
  void record_timing(Call& call, TimePoint now) const;
  std::size_t count_sendable_bytes(const DetachedCall& call) const;
  /// Returns false once the batch is full.
  bool write_transfer(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget);
  /// Writes up to `max_bytes` as consecutive frames. The datagram has room for the first.
  void write_push(PacketBuilder& builder, DetachedCall& call, std::size_t max_bytes,
                  std::size_t& pull_budget);
  /// Returns the allowance for the last range of the request.
  std::size_t grant_allowance(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget);
  void record_pull(PacketBuilder& builder, DetachedCall& call, SentItem::Kind kind, Range range,
                   std::size_t& pull_budget);

  // The members that a submission touches come first.
  std::size_t call_count_ = 0;
  std::size_t unsent_count_ = 0;
  std::size_t unsent_bytes_ = 0;
  /// The server accepts this many sequences from the watermark on.
  std::uint32_t sequence_window_ = 1U << kInitialWindowOrder;
  MethodId predicted_method_ = 0;
  std::uint32_t predicted_response_bytes_ = 0;
  CallWindow window_;
  CallQueues& queues_;
  const Channel& channel_;
  CoreContext& context_;
  TimePoint first_unsent_time_;
  /// No call below this sequence is unsent.
  std::uint64_t next_unsent_ = 0;
  /// The sequence after the latest request of high priority.
  std::uint64_t urgent_end_ = 0;
  TimePoint paced_time_;
  std::uint64_t last_call_packet_number_ = 0;
  /// The smoothed size of an answer, times kAnswerBytesScale.
  std::size_t scaled_answer_bytes_ = 0;

  /// In order of packet number.
  RingQueue<SentItem> items_;
  RingQueue<Range> lost_requests_;
  RingQueue<std::uint64_t> lost_queries_;
  RingQueue<Range> releases_;
  /// When the watermark and the releases leave even without a call to carry them.
  TimePoint release_time_ = TimePoint::max();
  /// What they free in the server.
  std::size_t unreleased_bytes_ = 0;

  CallsBySequence detached_calls_;
  CallsByDeadline deadlines_;
  /// Together, the calls in kPushing and kPulling. One that has pushed nothing has no sequence yet.
  CallList transfers_;
  CallList pulls_awaiting_memory_;
  ResponseMemoryShare response_memory_{context_.response_memory};
  std::size_t pulled_bytes_ = 0;
  std::uint32_t bulk_batch_count_ = 0;
  TimePoint allocation_retry_time_ = TimePoint::max();
  /// When waiting transfers ask whether they have missed their turn.
  TimePoint turn_query_time_ = TimePoint::max();
  RefusalBackoff transfer_backoff_;
  /// No transfer starts until the end of `transfer_backoff_`.
  bool is_transfer_backoff_active_ = false;
  /// The transfers that were submitted before this time are not sent.
  TimePoint refused_transfer_time_;
  LoadShedder shedder_;

  std::size_t pending_count_ = 0;
  /// When a call last entered or left kPending.
  TimePoint pending_change_time_;
  TimePoint last_poll_time_;
  /// At this time every outcome that the server had sent was received.
  TimePoint confirmed_poll_time_;
  /// No pending call was cancelled earlier.
  TimePoint min_cancel_time_ = TimePoint::max();
  /// The typical time from PENDING to the outcome.
  Duration deferred_time_{};
  /// The highest packet received before the current round of POLLs. Repeated outcomes lie above it, so the
  /// round ends even if the client can release none of them yet.
  std::uint64_t poll_packet_number_ = 0;
  bool has_more_outcomes_ = false;
  bool has_missing_reply_ = false;
  bool is_poll_timer_due_ = false;

  bool has_small_call_ = false;
  bool is_stalled_ = false;
  StallDetector watermark_stall_detector_;
  StallDetector poll_stall_detector_;
};

}  // namespace crpc::detail
