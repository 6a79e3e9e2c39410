#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/admission/tracked_transfer.h"
#include "core/server/memory_account.h"
#include "crpc/server_call.h"
#include "util/block_pool.h"
#include "util/clock.h"
#include "wire/frames.h"

namespace crpc::detail {

class DeferredCall;
struct SideEntry;

/// Carries answered calls from any thread to their endpoint, and outlives it while calls refer to it. Only
/// push_call and get_time are thread-safe.
class ReplyMailbox : public std::enable_shared_from_this<ReplyMailbox> {
 public:
  /// Marks the calling thread as the endpoint's, so that its own answers need no atomic operation.
  class PollScope {
   public:
    /// `mailbox` may be null.
    explicit PollScope(ReplyMailbox* mailbox) : outer_mailbox_(std::exchange(polled_mailbox, mailbox)) {}
    PollScope(const PollScope&) = delete;
    PollScope& operator=(const PollScope&) = delete;
    ~PollScope() {
      const ReplyMailbox* mailbox = std::exchange(polled_mailbox, outer_mailbox_);
      if (mailbox != nullptr && mailbox->local_head_ != nullptr) mailbox->wake_endpoint_();
    }

   private:
    ReplyMailbox* outer_mailbox_;
  };

  ReplyMailbox(std::shared_ptr<const Clock> clock, std::function<void()> wake_endpoint,
               std::shared_ptr<MemoryAccount> account)
      : clock_(std::move(clock)), wake_endpoint_(std::move(wake_endpoint)), account_(std::move(account)) {}

  /// Returns the mailbox of the calls whose handlers the calling thread runs, or null.
  static ReplyMailbox* get_current() { return polled_mailbox; }

  /// Returns a copy of `source` that outlives its handler.
  DeferredCall& create_call(BlockPool& pool, const CallContext& source);
  /// Frees `call` if the mailbox is closed.
  void push_call(DeferredCall& call);
  bool has_calls() const { return local_head_ != nullptr || shared_head_.load() != nullptr; }
  /// Fills the empty `calls` with the answered calls, in order of connection and sequence.
  void take_calls(std::vector<DeferredCall*>& calls);
  /// Frees the calls in the mailbox and every call pushed later. The endpoint must call it last.
  void close_mailbox();
  TimePoint get_time() const { return clock_->get_time(); }
  MemoryAccount& get_account() const { return *account_; }

  /// Of the call that a handler deferred last. Valid until that call is answered.
  const CallMemory& get_latest_memory() const { return *latest_memory_; }
  void set_latest_memory(const CallMemory& memory) { latest_memory_ = &memory; }

 private:
  /// Consecutive calls of one connection in `unsorted_calls_`.
  struct Run {
    /// The connection id and the lowest sequence.
    std::pair<std::uint64_t, std::uint64_t> key;
    std::size_t begin_index = 0;
    std::size_t end_index = 0;
  };

  static inline constinit thread_local ReplyMailbox* polled_mailbox = nullptr;

  alignas(64) std::shared_ptr<const Clock> clock_;
  std::function<void()> wake_endpoint_;
  std::shared_ptr<MemoryAccount> account_;
  /// The DeferredCall that another thread pushed last, or this mailbox once it is closed.
  alignas(64) std::atomic<void*> shared_head_{nullptr};
  alignas(64) DeferredCall* local_head_ = nullptr;
  /// The references of answered calls. New calls reuse them, which leaves the shared count untouched.
  std::vector<std::shared_ptr<ReplyMailbox>> spare_references_;
  /// The list links of the latest calls. Calls tend to be answered in order, so take_calls can prefetch
  /// ahead.
  std::array<const void*, 4> recent_links_{};
  std::size_t link_count_ = 0;
  const CallMemory* latest_memory_ = nullptr;
  /// Storage for take_calls.
  std::vector<DeferredCall*> unsorted_calls_;
  std::vector<Run> runs_;
};

/// A call that was moved out of its handler. The application owns it until it answers; then the endpoint
/// does. Its trailing bytes hold a small request, and later a small reply.
class DeferredCall final : public CallContext {
 public:
  void destroy_call(BlockPool& pool) { pool.destroy_object(this, trailing_bytes_); }

  void send_reply(const Reply& reply) override;
  bool can_gather() const override { return true; }
  void drop_call() noexcept override;
  CallContext* defer_call() override { return this; }
  void record_stage_times(const StageTimes& times) override { stage_times = times; }
  bool is_cancelled() const override { return is_cancelled_.load(std::memory_order_relaxed); }
  TimePoint get_time() const override { return mailbox_->get_time(); }

  void mark_cancelled() { is_cancelled_.store(true, std::memory_order_relaxed); }
  /// A reply of up to this size, or of the request's size, needs no allocation.
  static constexpr std::size_t kMinTrailingBytes = 512;
  /// Returns what the call is charged beside `memory.request`. The two cover any small answer that
  /// replaces it.
  std::size_t get_overhead_bytes() const {
    constexpr std::size_t kMaxAnswerBytes = sizeof(AnswerEntry) + kMaxSmallMessageBytes;
    return std::max(sizeof(*this) + trailing_bytes_ + metadata_storage_.size(),
                    kMaxAnswerBytes - std::min<std::size_t>(kMaxAnswerBytes, memory.request.byte_count));
  }
  /// Returns null if the call was dropped. Valid once the call has left the mailbox.
  const Reply* get_reply() const { return is_dropped_ ? nullptr : &reply_; }
  /// Returns what send_reply has charged, so that workers count a large response at once.
  MemoryCharge get_pending_charge() const {
    const std::size_t size = reply_storage_.size();
    const bool is_unreserved = size > std::max(memory.reserved_bytes, kMaxSmallMessageBytes);
    return {memory.request.client_id, method, is_unreserved ? size - memory.reserved_bytes : 0, true};
  }

  // Used by the endpoint's thread only.
  std::uint64_t connection_id = 0;
  std::uint64_t sequence = 0;
  /// Valid while the connection exists.
  SideEntry* entry = nullptr;
  /// TimePoint{} unless the client asked for timing.
  TimePoint start_time;
  /// The start of the handler if the call is a sample of handler time, or else TimePoint{}.
  TimePoint sample_time;
  CallLifetime lifetime;
  TimePoint run_time;
  /// Set if the handler threw after it moved the call.
  std::string exception_message;
  // The thread that owns the call uses these too.
  CallMemory memory;
  StageTimes stage_times;

 private:
  friend class ReplyMailbox;

  DeferredCall() = default;
  /// Copies `bytes` to the trailing bytes, or else makes `destination` hold them. Returns the new view.
  ByteView retain_bytes(ByteView bytes, const Buffer* storage, Buffer& destination);

  Buffer request_storage_;
  Buffer metadata_storage_;
  // The answering thread uses these, so they adjoin the trailing bytes.
  Address peer_address_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  Buffer reply_storage_;
  DeferredCall* next_ = nullptr;
  /// Only for prefetching: that call may be freed.
  const void* earlier_link_ = nullptr;
  Reply reply_;
  std::size_t trailing_bytes_ = 0;
  bool is_dropped_ = false;
  std::atomic<bool> is_cancelled_{false};
};

}  // namespace crpc::detail
