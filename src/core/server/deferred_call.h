#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "crpc/server_call.h"
#include "util/block_pool.h"
#include "util/clock.h"
#include "wire/frames.h"

namespace crpc::detail {

class DeferredCall;
struct SideEntry;

/// Carries answered calls from any thread to their endpoint, and outlives it while calls refer to it.
class ReplyMailbox {
 public:
  ReplyMailbox(std::shared_ptr<const Clock> clock, std::function<void()> wake_endpoint)
      : clock_(std::move(clock)), wake_endpoint_(std::move(wake_endpoint)) {}

  /// Thread-safe. Frees `call` if the mailbox is closed.
  void push_call(DeferredCall& call);
  bool has_calls() const { return head_.load() != nullptr; }
  /// Appends the answered calls to `calls`.
  void take_calls(std::vector<DeferredCall*>& calls);
  /// Frees the calls in the mailbox and every call pushed later.
  void close_mailbox();
  TimePoint get_time() const { return clock_->get_time(); }
  /// Records the address of a new call's list link, and returns that of a slightly older call. Calls tend
  /// to be answered in order, so take_calls can prefetch ahead in its list. For the endpoint's thread.
  const void* record_link(const void* link) {
    return std::exchange(recent_links_[link_count_++ % recent_links_.size()], link);
  }

 private:
  void free_calls();

  std::shared_ptr<const Clock> clock_;
  std::function<void()> wake_endpoint_;
  std::atomic<bool> is_closed_{false};
  alignas(64) std::atomic<DeferredCall*> head_{nullptr};
  alignas(64) std::array<const void*, 4> recent_links_{};
  std::size_t link_count_ = 0;
};

/// A call that was moved out of its handler. The application owns it until it answers; then the endpoint
/// does. Its trailing bytes hold a small request, and later a small reply.
class DeferredCall final : public CallContext {
 public:
  static DeferredCall& create_call(BlockPool& pool, const CallContext& source,
                                   std::shared_ptr<ReplyMailbox> mailbox);
  void destroy_call(BlockPool& pool) { pool.destroy_object(this, trailing_bytes_); }

  void send_reply(const Reply& reply) override;
  void drop_call() noexcept override;
  CallContext* defer_call() override { return this; }
  bool is_cancelled() const override { return is_cancelled_.load(std::memory_order_relaxed); }
  TimePoint get_time() const override { return mailbox_->get_time(); }

  void mark_cancelled() { is_cancelled_.store(true, std::memory_order_relaxed); }
  /// A reply of up to this size, or of the request's size, needs no allocation.
  static constexpr std::size_t kMinTrailingBytes = 512;
  std::size_t get_memory_bytes() const {
    return sizeof(*this) + trailing_bytes_ + request_storage_.size() + metadata_storage_.size();
  }
  /// Returns null if the call was dropped. Valid once the call has left the mailbox.
  const Reply* get_reply() const { return is_dropped_ ? nullptr : &reply_; }

  // Used by the endpoint's thread only.
  std::uint64_t connection_id = 0;
  std::uint64_t sequence = 0;
  /// Valid while the connection exists.
  SideEntry* entry = nullptr;
  /// TimePoint{} unless the client asked for timing.
  TimePoint start_time;
  /// The start of the handler if the call is a sample of handler time, or else TimePoint{}.
  TimePoint sample_time;
  /// Set if the handler threw after it moved the call.
  std::string exception_message;

 private:
  friend class ReplyMailbox;

  DeferredCall() = default;
  /// Copies `bytes` to the trailing bytes, or else makes `destination` hold them. Returns the new view.
  ByteView retain_bytes(ByteView bytes, const Buffer* storage, Buffer& destination);
  void return_to_endpoint();

  std::shared_ptr<ReplyMailbox> mailbox_;
  DeferredCall* next_ = nullptr;
  /// Only for prefetching: that call may be freed.
  const void* earlier_link_ = nullptr;
  Address peer_address_;
  Buffer request_storage_;
  Buffer metadata_storage_;
  Buffer reply_storage_;
  Reply reply_;
  std::size_t trailing_bytes_ = 0;
  bool is_dropped_ = false;
  std::atomic<bool> is_cancelled_{false};
};

}  // namespace crpc::detail
