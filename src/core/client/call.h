#pragma once

#include <boost/intrusive/set.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>
#include <optional>

#include "core/client/stall_detector.h"
#include "core/client/transmission_record.h"
#include "core/transfer/range_scheduler.h"
#include "core/transfer/reassembly.h"
#include "crpc/detail/session_backend.h"
#include "util/intrusive_list.h"
#include "util/prefetch.h"
#include "wire/frames.h"

namespace crpc::detail {

class CallQueues;
struct Call;
struct ClientSession;

/// Why a call ends without an answer from the server.
struct CallError {
  Status status;
  ErrorText text;
  /// Replaces `text`. It belongs to the call's peer.
  const std::string* message = nullptr;
};

/// Only CallExchange moves a call out of kQueued. Every state from kUnsent to kSettling holds a slot.
enum class CallState : std::uint8_t {
  kQueued,  ///< In a queue of its session.
  // In a CallWindow.
  kUnsent,     ///< The request waits in its block.
  kRequested,  ///< The request is in flight or awaits retransmission.
  // In a DetachedCall.
  kPushing,   ///< Byte ranges of the request are moving.
  kPending,   ///< The handler is running.
  kQuerying,  ///< A query, or a CANCEL if the call is completed, is in flight or awaits transmission.
  kPulling,   ///< Byte ranges of the response are moving.
  kSettling,  ///< The outcome is reported, and byte ranges in flight still hold credits.
  // What a call leaves in a CallWindow.
  kDetached,  ///< It continues as a DetachedCall, and the watermark must wait for it.
  kDone,
};

/// State that most calls do not need.
struct CallExtras {
  Callback<const CallResult&> on_resolution;
  CallTiming timing{};
  /// For a timed call: the server has sent PENDING, and a TIMING frame.
  bool is_deferred = false;
  bool has_server_timing = false;
  /// Submission::retry_handler, or else Submission::attempt_owner.
  RetryHandler* retry_handler = nullptr;
  /// See CallQueues::mark_possibly_executed.
  const char* unknown_reason = nullptr;
};

/// Takes over the calls of a retrying session whose first attempt is not executed, so that the others need no
/// state of their own. Until then, it is the `extras` of those without `on_resolution`. Only the endpoint's
/// thread uses it.
class alignas(64) RetryHandler : public CallExtras, public boost::intrusive_ref_counter<RetryHandler> {
 public:
  virtual ~RetryHandler() = default;
  /// These may replace the callback, and the extras, by those of an attempt, which then gets `completion`.
  virtual void adopt_call(Call& call, const Completion& completion, CallQueues& queues) noexcept = 0;
  virtual void adopt_refused_call(const Submission& submission, const CallOptions& options, CallId id,
                                  const Completion& completion, CallCallback& callback) noexcept = 0;
  /// True if `call` would get another attempt although this one may have run.
  virtual bool can_repeat_call(const Call& call) = 0;

  /// Also loads the preceding cache line, which a callback reads if it calls the same session again.
  void prefetch_state() const {
    prefetch_for_write(&call_count_, 1);
    prefetch_for_read(reinterpret_cast<const std::byte*>(this) - kCacheLineBytes, 1);
  }
  void add_call() {
    if (call_count_++ == 0) intrusive_ptr_add_ref(this);
  }
  void remove_call() {
    if (--call_count_ == 0) intrusive_ptr_release(this);
  }

 private:
  std::uint32_t call_count_ = 0;
};

/// The arguments of Session::call. They are borrowed until the submission returns.
struct NewCall {
  ClientSession& session;
  CallId id;
  TimePoint submit_time;
  const Submission& submission;
  const CallOptions& options;
  CallCallback& callback;
};

/// A separate struct is assembled in a register, so a new Call does not read its uninitialized memory.
struct CallFlags {
  /// The flags of CallParameters::budget, with the size of the metadata in the bits between them.
  std::uint16_t parameter_flags = 0;
  CallState state : 4 = CallState::kQueued;
  bool is_stream_call : 1 = false;
  /// The call keeps its request and metadata for a RetryHandler, until report_outcome.
  bool has_retry_handler : 1 = false;
  /// `extras` is that handler.
  bool has_shared_extras : 1 = false;
  /// `request` points into a block of a CallWindow.
  bool is_in_block : 1 = false;
  Priority priority : 2 = Priority::kNormal;
  bool is_transmitted : 1 = false;
  /// The callback has run. The call stays until the server resolves it.
  bool is_completed : 1 = false;
  /// A redundant copy of its request holds a shared credit, until the server answers.
  bool has_copy_credit : 1 = false;
  bool is_oldest_stream_chunk : 1 = false;
  /// It has held a slot, and was queued again.
  bool is_returned : 1 = false;
  bool waits_for_ready : 1 = false;
};

struct Call : CallFlags {
  /// Cancellation compares ids modulo this, which one thread needs months to reach.
  static constexpr CallId kIdModulus = CallId{1} << 48;

  /// Makes the record of a call that is detached from the start.
  Call() : CallFlags{.state = CallState::kDetached}, deadline(TimePoint::max()) {}
  [[gnu::always_inline]] Call(const NewCall& call, CallExtras* call_extras)
      : CallFlags(make_flags(call.submission, call.options)),
        request_bytes(static_cast<std::uint32_t>(call.submission.request.size())),
        session(&call.session),
        id(call.id % kIdModulus),
        submit_time(call.submit_time),
        deadline(compute_deadline(call.options, call.submit_time)),
        request(call.submission.request.data()),
        method(call.submission.method),
        extras(call_extras),
        callback(std::move(call.callback)) {}

  static CallFlags make_flags(const Submission& submission, const CallOptions& options) {
    CallFlags flags{.is_stream_call = submission.stream_role != StreamRole::kNone,
                    .has_retry_handler = submission.retry_handler != nullptr,
                    .has_shared_extras = submission.retry_handler != nullptr && !options.on_resolution,
                    .priority = options.priority,
                    .is_oldest_stream_chunk = submission.stream_role == StreamRole::kOldestChunk,
                    .waits_for_ready = options.wait_for_ready};
    if (const std::size_t metadata_bytes = options.metadata.get_bytes().size(); metadata_bytes > 0)
      flags.parameter_flags =
          static_cast<std::uint16_t>(CallParameters::kMetadataFlag | (metadata_bytes << 1));
    if (options.record_timing) flags.parameter_flags |= CallParameters::kTimingFlag;
    if (!options.on_resolution && !flags.has_retry_handler)
      flags.parameter_flags |= CallParameters::kDiscardFlag;
    return flags;
  }

  std::uint16_t get_metadata_bytes() const { return parameter_flags % CallParameters::kMetadataFlag >> 1; }
  ByteView get_request() const { return {request, request_bytes}; }
  /// Returns the request bytes that also count against the calls to other servers.
  std::size_t get_queued_bytes() const { return is_oldest_stream_chunk ? 0 : request_bytes; }
  /// Returns the size of the call's RequestEntry.
  std::size_t get_entry_bytes() const {
    if ((parameter_flags & CallParameters::kMetadataFlag) == 0) [[likely]]
      return sizeof(RequestEntry) + request_bytes;
    return sizeof(RequestEntry) + RequestEntry::count_payload_bytes(request_bytes, get_metadata_bytes());
  }
  CallParameters make_parameters(std::uint16_t method_code, TimePoint now) const {
    return {method_code, CallParameters::encode_budget(deadline - now, parameter_flags)};
  }
  std::uint64_t get_timeout_us() const {
    return static_cast<std::uint64_t>((deadline - submit_time) / std::chrono::microseconds(1));
  }
  bool is_cancelled_in_handler() const { return is_completed && state == CallState::kPending; }
  bool is_transferring() const { return state == CallState::kPushing || state == CallState::kPulling; }
  bool awaits_resolution() const { return extras != nullptr && (has_retry_handler || extras->on_resolution); }
  /// Requires `extras`.
  RetryHandler* find_retry_handler() const {
    return has_shared_extras ? static_cast<RetryHandler*>(extras) : extras->retry_handler;
  }
  /// True if a retrying session would repeat this incomplete call, although it may have run.
  bool is_repeatable() const {
    RetryHandler* const handler = extras != nullptr ? find_retry_handler() : nullptr;
    return handler != nullptr && handler->can_repeat_call(*this);
  }
  RetryHandler& take_retry_handler() {
    RetryHandler& handler = *find_retry_handler();
    if (has_shared_extras) extras = nullptr;
    has_retry_handler = has_shared_extras = false;
    return handler;
  }
  bool is_timed() const { return (parameter_flags & CallParameters::kTimingFlag) != 0; }
  /// Requires is_timed. The call has waited for batching or pacing until `paced_time`.
  void record_transmission(TimePoint paced_time, TimePoint now) const {
    CallTiming& timing = extras->timing;
    if (is_transmitted) {
      ++timing.retransmission_count;
      return;
    }
    const Duration elapsed = std::max(Duration::zero(), now - submit_time);
    timing.paced = std::clamp(paced_time - submit_time, Duration::zero(), elapsed);
    timing.queued = elapsed - timing.paced;
  }

  std::uint32_t request_bytes = 0;
  ClientSession* session = nullptr;
  CallId id : 48 = 0;
  TransmissionRecord transmission;
  TimePoint submit_time;
  TimePoint deadline;
  /// In a block, the RequestEntry precedes these bytes and the metadata follows them.
  const std::byte* request = nullptr;
  MethodId method = 0;
  /// CallQueues::report_outcome frees it with the final outcome.
  CallExtras* extras = nullptr;
  CallCallback callback;
};
static_assert(sizeof(Call) == 128);

/// A request that is being pushed, or a response that is being pulled.
struct Transfer {
  /// Passes each part of `range` that the response has, and that has not arrived, to `visitor`.
  template <class Visitor>
  void visit_missing_ranges(Range range, Visitor visitor) const {
    range.end = std::min<std::uint64_t>(range.end, response_bytes);
    response ? response->get_received().visit_gaps(range, visitor) : visitor(range);
  }

  RangeScheduler scheduler;
  /// Empty while the endpoint has no memory for `response_bytes`.
  std::optional<Reassembly> response;
  /// Since then, the process has had no memory for `response`, although the endpoint's limit had room.
  std::optional<TimePoint> allocation_failure_time;
  /// Of the first PUSH, or TimePoint{}.
  TimePoint start_time;
  std::uint32_t response_bytes = 0;
  /// The allowance that is in flight with the end of the request.
  std::uint32_t allowance_bytes = 0;
  /// Credits held beyond the one that belongs to the slot.
  std::uint32_t shared_credit_count = 0;
  /// Byte ranges whose packets are not settled.
  std::uint32_t unsettled_range_count = 0;
  /// A connection serves its transfers in order of descending rank.
  int rank = 0;
  /// Until the server admits it, a transfer moves only a *probe* of a few bytes at a time.
  enum class State : std::uint8_t { kRunning, kPaused, kProbeDue, kProbeSent } state = State::kRunning;
};

struct QueueTag;
struct MethodTag;
struct DeadlineTag;
struct IdTag;
struct SequenceTag;

template <class Tag>
using SetHook =
    boost::intrusive::set_base_hook<boost::intrusive::tag<Tag>, boost::intrusive::optimize_size<true>,
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// A call outside a CallWindow: one that is queued, deferred, abandoned or large. A small queued request
/// follows the struct in the same block.
struct DetachedCall : Call,
                      ListHook<QueueTag>,
                      ListHook<MethodTag>,
                      ListHook<DeadlineTag>,
                      ListHook<IdTag>,
                      SetHook<DeadlineTag>,
                      SetHook<SequenceTag> {
  explicit DetachedCall(Call&& call) : Call(std::move(call)) { is_in_block = false; }
  [[gnu::always_inline]] DetachedCall(const NewCall& call, CallExtras* call_extras)
      : Call(call, call_extras) {}

  /// True while the call waits for a handler that has deferred it.
  bool is_deferred() const {
    return state == CallState::kPending || (state == CallState::kQuerying && pending_time != TimePoint{});
  }
  /// A large request also keeps its added slot during the pull, or a burst of them would take every slot.
  bool adds_slot() const {
    return is_deferred() ||
           (counted_bytes > 0 && state == CallState::kPulling && pending_time != TimePoint{});
  }
  bool has_sequence() const { return SetHook<SequenceTag>::is_linked(); }
  bool needs_query() const { return state == CallState::kQuerying || is_cancelled_in_handler(); }

  std::uint64_t sequence = 0;
  /// Holds the metadata, and the request unless that is in the trailing bytes.
  Message message;
  std::unique_ptr<Transfer> transfer;
  /// When the server first reported the handler as running, or did so after a CANCEL, or TimePoint{}.
  TimePoint pending_time;
  StallDetector stall_detector;
  std::uint32_t trailing_bytes = 0;
  /// While a large request holds a slot, its size and that of its expected response. Otherwise zero.
  std::uint32_t counted_bytes = 0;
};

using CallList = IntrusiveList<DetachedCall, QueueTag>;

template <class Key, auto kMember>
struct MemberKey {
  using type = Key;
  const Key& operator()(const DetachedCall& call) const { return call.*kMember; }
};

template <class Tag, class Key, auto kMember>
using CallSet = boost::intrusive::multiset<DetachedCall, boost::intrusive::base_hook<SetHook<Tag>>,
                                           boost::intrusive::key_of_value<MemberKey<Key, kMember>>,
                                           boost::intrusive::constant_time_size<false>>;
using CallsByDeadline = CallSet<DeadlineTag, TimePoint, &Call::deadline>;
using CallsBySequence = CallSet<SequenceTag, std::uint64_t, &DetachedCall::sequence>;

/// Takes constant amortized time if `call` belongs at the end. A hint would descend the tree to the last
/// node, which is also the right link of the header.
template <class Set>
void insert_call(Set& calls, DetachedCall& call) {
  const auto get_last_call = [&] {
    return Set::value_traits::to_value_ptr(Set::node_traits::get_right(calls.end().pointed_node()));
  };
  if (calls.empty() || !calls.value_comp()(call, *get_last_call())) {
    calls.push_back(call);
  } else {
    calls.insert(call);
  }
}

/// `call` is in `calls` or in no set of that type. Its hook's unlink would climb the tree to find the header.
template <class Set>
void erase_call(Set& calls, DetachedCall& call) {
  if (!Set::node_algorithms::unique(Set::value_traits::to_node_ptr(call)))
    calls.erase(calls.iterator_to(call));
}

inline TimePoint get_earliest_deadline(const CallsByDeadline& calls) {
  return calls.empty() ? TimePoint::max() : calls.begin()->deadline;
}

}  // namespace crpc::detail
