#pragma once

#include <atomic>
#include <bit>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "core/client/call.h"
#include "endpoint/task_queue.h"
#include "util/prefetch.h"

namespace crpc::detail {

struct RetriedCall;

// NOLINTBEGIN(readability-identifier-naming): Boost prescribes these names.
void intrusive_ptr_add_ref(RetriedCall* call);
/// Returns the call to its session's table with the last reference.
void intrusive_ptr_release(RetriedCall* call);
// NOLINTEND(readability-identifier-naming)

using RetriedCallPointer = boost::intrusive_ptr<RetriedCall>;

/// A call with everything that another attempt needs. What a successful first attempt reads on the endpoint's
/// thread comes first, because each cache line that changes threads is a miss.
struct alignas(64) RetriedCall {
  /// Copies the arguments of Session::call.
  void store_arguments(const Submission& submission, const CallOptions& call_options, TimePoint now) {
    const bool is_large = submission.request.size() > kMaxReusedRequestBytes;
    if (is_large)
      large_request =
          submission.storage != nullptr ? *submission.storage : Buffer::copy_from(submission.request);
    const ByteView metadata = call_options.metadata.get_bytes();
    bytes.assign(metadata.begin(), metadata.end());
    if (!is_large) bytes.insert(bytes.end(), submission.request.begin(), submission.request.end());
    method = submission.method;
    stream_role = submission.stream_role;
    options = call_options;
    options.timeout = Duration::max();
    options.deadline = compute_deadline(call_options, now);
    options.metadata = MetadataView(ByteView(bytes).first(metadata.size()));
    needs_reset = is_large || options.on_resolution;
    is_timed = options.record_timing;
    if (is_timed) [[unlikely]] {
      submit_time = now;
      earlier_timing = {};
    }
  }

  /// Returns the timing of the whole call, given that of its latest attempt or null.
  CallTiming sum_timings(const CallTiming* attempt_timing, TimePoint now) const {
    CallTiming timing = earlier_timing;
    if (attempt_timing != nullptr) timing += *attempt_timing;
    timing.retry_count = attempt_count - 1;
    // The attempt's own timing ends with its result, so it lacks the wait since.
    const Duration wait_duration = std::max(now - submit_time - timing.get_total(), Duration::zero());
    if (is_in_backoff) {
      timing.backoff += wait_duration;
    } else if (result && attempt_timing == result->get_completion().timing) {
      timing.unattributed += wait_duration;
    }
    return timing;
  }

  Submission make_submission() const {
    const bool is_large = !large_request.empty();
    return {.method = method,
            .request = is_large ? large_request.get_view()
                                : ByteView(bytes).subspan(options.metadata.get_bytes().size()),
            .storage = is_large ? &large_request : nullptr,
            .stream_role = stream_role,
            .is_retry = attempt_count > 1};
  }

  /// Overlaps the cache misses of a completion, on the lines that the submitting thread wrote.
  [[gnu::always_inline]] void prefetch_completion_state() const {
    prefetch_for_write(
        this, reinterpret_cast<const std::byte*>(&result) - reinterpret_cast<const std::byte*>(this));
  }

  /// Prepares the object for another call.
  void reset_state() {
    id.store(0, std::memory_order_relaxed);
    callback.reset();
    attempt_id.store(0, std::memory_order_relaxed);
    attempt_count = 0;
    abort_status = Status::kOk;
    may_have_run = false;
    if (!std::exchange(needs_reset, false)) return;
    large_request = {};
    options.on_resolution = nullptr;
    result.reset();
  }

  static constexpr std::size_t kMaxReusedRequestBytes = 1536;

  boost::intrusive_ptr<RetryHandler> session;
  /// Zero once the call has completed.
  std::atomic<CallId> id{0};
  /// The id of the latest attempt in `attempt_backend`, or zero until the first is submitted.
  std::atomic<CallId> attempt_id{0};
  SessionBackend* attempt_backend = nullptr;
  /// If the session has adopted the call, the id that the application has, modulo Call::kIdModulus.
  std::optional<CallId> adopted_id;
  std::atomic<std::uint32_t> reference_count{0};
  std::uint32_t table_index = 0;
  RetriedCall* next_returned_call = nullptr;

  // After the first attempt is submitted, only the endpoint's thread changes the remaining members.
  /// Owns this object until the attempt's final result, so that its callbacks need no allocation or
  /// reference.
  RetriedCallPointer attempt_reference;
  std::uint32_t attempt_count = 0;
  bool is_in_backoff = false;
  bool is_timed = false;
  /// An earlier attempt of an idempotent method has an unknown outcome.
  bool may_have_run = false;
  /// `large_request`, `options.on_resolution` or `result` may be set.
  bool needs_reset = false;
  /// Status::kCancelled or Status::kClosed once the application has ended the call.
  Status abort_status = Status::kOk;
  CallCallback callback;
  /// Ends the backoff, or the wait for a resolution.
  std::optional<TimerId> timer;

  /// The result of the latest attempt, from its completion to the next attempt.
  std::optional<CallResult> result;
  MethodId method = 0;
  StreamRole stream_role = StreamRole::kNone;
  AttemptStart attempt_start;
  CallOptions options;
  /// The metadata, followed by the request unless that is in `large_request`.
  std::vector<std::byte> bytes;
  Buffer large_request;
  /// These two are set if `is_timed`. The timing ends at the start of the latest attempt.
  TimePoint submit_time;
  CallTiming earlier_timing;
};

/// Finds the calls of a session by id, and reuses their memory: it is usually allocated and freed by
/// different threads, which would contend for the allocator's lock. The session's mutex guards all members
/// but return_call and the static ones.
class RetriedCallTable {
 public:
  /// Returns an unused object and a serial number for activate_call. It does not touch the object, which is
  /// rarely in the cache, because other threads wait for the mutex meanwhile.
  std::pair<RetriedCall*, CallId> take_spare_call() {
    if (spare_calls_.empty()) collect_returned_calls();
    if (spare_calls_.empty()) add_spare_call();
    RetriedCall* const call = spare_calls_.back();
    spare_calls_.pop_back();
    return {call, ++call_count_};
  }

  /// Gives `call` its id, and returns its first reference.
  static RetriedCallPointer activate_call(RetriedCall& call, CallId serial_number) {
    prefetch_for_write(&call, sizeof(call));
    call.reference_count.store(1, std::memory_order_release);
    call.id.store(kTableFlag | serial_number << kIndexBits | call.table_index, std::memory_order_release);
    return {&call, false};
  }

  /// Returns an id for a call that never enters the table. Its index is one that no call has.
  static CallId make_unlisted_id(CallId number) { return kTableFlag | number << kIndexBits | kIndexMask; }
  /// False for the id of a first attempt that bypassed the table.
  static bool is_table_id(CallId id) { return (id & kTableFlag) != 0; }

  /// Takes a call without references, after reset_state. It needs no lock, so the submitting threads cannot
  /// delay the endpoint's. Returns true if collect_returned_calls is due.
  bool return_call(RetriedCall& call) {
    call.next_returned_call = returned_calls_.load(std::memory_order_relaxed);
    while (
        !returned_calls_.compare_exchange_weak(call.next_returned_call, &call, std::memory_order_release)) {
    }
    return returned_count_.fetch_add(1, std::memory_order_relaxed) >= kMaxReturnedCount;
  }

  void collect_returned_calls() {
    returned_count_.store(0, std::memory_order_relaxed);
    for (RetriedCall* call = returned_calls_.exchange(nullptr, std::memory_order_acquire); call != nullptr;
         call = call->next_returned_call)
      spare_calls_.push_back(call);
    const std::size_t used_count = calls_.size() - empty_indices_.size() - spare_calls_.size();
    for (; spare_calls_.size() > kMaxReturnedCount + kSparesPerCall * used_count; spare_calls_.pop_back()) {
      empty_indices_.push_back(spare_calls_.back()->table_index);
      calls_[empty_indices_.back()].reset();
    }
  }

  /// Returns null if the call has completed.
  RetriedCallPointer find_call(CallId id) const {
    const std::size_t index = id & kIndexMask;
    return index < calls_.size() && calls_[index] && calls_[index]->id == id ? share_call(*calls_[index])
                                                                             : nullptr;
  }

  /// Returns the calls that have not completed.
  std::vector<RetriedCallPointer> list_calls() const {
    std::vector<RetriedCallPointer> calls;
    calls.reserve(calls_.size());  // An exception would release the calls under the mutex.
    for (const auto& call : calls_) {
      if (RetriedCallPointer shared_call = call ? share_call(*call) : nullptr)
        calls.push_back(std::move(shared_call));
    }
    return calls;
  }

 private:
  /// More calls than this would take over 100 GB. An id repeats after 2^35 calls.
  static constexpr int kIndexBits = 28;
  static constexpr CallId kIndexMask = (CallId{1} << kIndexBits) - 1;
  static constexpr CallId kTableFlag = CallId{1} << 63;
  /// Bounds the memory of an idle session.
  static constexpr std::size_t kMaxReturnedCount = 128;
  /// Calls complete in bursts, so the number of spare objects follows the number in use.
  static constexpr std::size_t kSparesPerCall = 4;

  /// Returns null if `call` has completed.
  static RetriedCallPointer share_call(RetriedCall& call) {
    if (call.id == 0) return nullptr;
    for (std::uint32_t count = call.reference_count; count != 0;) {
      if (call.reference_count.compare_exchange_weak(count, count + 1)) return {&call, false};
    }
    return nullptr;
  }

  void add_spare_call() {
    if (empty_indices_.empty()) {
      // So that collect_returned_calls cannot throw.
      spare_calls_.reserve(std::bit_ceil(calls_.size() + 1));
      empty_indices_.reserve(std::bit_ceil(calls_.size() + 1));
      calls_.emplace_back();
      empty_indices_.push_back(static_cast<std::uint32_t>(calls_.size() - 1));
    }
    std::unique_ptr<RetriedCall>& call = calls_[empty_indices_.back()];
    call = std::make_unique<RetriedCall>();
    call->table_index = empty_indices_.back();
    empty_indices_.pop_back();
    spare_calls_.push_back(call.get());
  }

  CallId call_count_ = 0;
  std::vector<RetriedCall*> spare_calls_;
  std::vector<std::uint32_t> empty_indices_;
  std::vector<std::unique_ptr<RetriedCall>> calls_;
  alignas(64) std::atomic<RetriedCall*> returned_calls_{nullptr};
  std::atomic<std::size_t> returned_count_{0};
};

}  // namespace crpc::detail
