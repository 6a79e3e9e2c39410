#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/server/reply_writer.h"
#include "core/server/slot_table.h"
#include "crpc/server_call.h"

namespace crpc::detail {

/// Applies a client's frames to the slot table: duplicate detection, admission, handlers and replies.
/// This is the only code that runs a handler.
class CallDispatcher {
 public:
  CallDispatcher(CoreContext& context, SlotTable& slots, ConnectionTable& connections, ReplyWriter& replies,
                 std::shared_ptr<ReplyMailbox> mailbox)
      : context_(context),
        statistics_(context.statistics),
        slots_(slots),
        connections_(connections),
        replies_(replies),
        mailbox_(std::move(mailbox)) {}

  void register_method(MethodId method, Handler handler);

  /// Handles well-formed `frames` of the connection whose reply is open. Returns false if they close it.
  bool handle_frames(ByteView frames, TimePoint arrival_time, TimePoint now);
  /// Sends the replies in the mailbox, coalesced per connection.
  void send_deferred_replies();
  /// Makes the next call pass the full admission check, even within the current datagram.
  void revoke_admission() { admitted_call_count_ = 0; }

 private:
  class InlineCall;
  using HandlerPage = std::array<Handler, 256>;

  /// The slot of a frame's call. `slot` is null if the frame is stale or was already answered.
  struct SlotLookup {
    Slot* slot = nullptr;
    bool is_new_call = false;
  };

  void handle_frame(const OpenFrame& frame);
  void handle_frame(const RequestFrame& frame);
  void handle_frame(const FragmentFrame& frame);
  void handle_frame(const PullFrame& frame);
  void handle_frame(const PollFrame& frame);
  void handle_frame(const CancelFrame& frame);
  void handle_frame(const ReleaseFrame& frame);
  void handle_frame(const CloseFrame& frame);

  ServerConnection& get_connection() const { return *replies_.get_connection(); }
  SlotLookup find_slot(const CallKey& key);
  const Handler* find_handler(MethodId method) const;
  /// On success, it also admits a number of further calls of `method` in advance.
  RefusalReason check_admission(MethodId method, TimeBudget budget, std::size_t request_bytes);
  void refuse_without_session(const CallKey& key);
  RefusalReason start_reassembly(Slot& slot, const FragmentFrame& frame);
  void refuse_call(Slot& slot, const CallKey& key, RefusalReason reason);
  /// Refuses the complete request of `frame`, or runs its handler.
  template <class Frame>
  void execute_call(Slot& slot, const Frame& frame, ByteView request, const Buffer* storage);
  /// Caches `reply` in the slot and sends it. `start_time` is TimePoint{} unless the call is timed.
  void answer_call(Slot& slot, const CallKey& key, const Reply& reply, TimePoint start_time);
  void answer_dropped_call(Slot& slot, const CallKey& key, std::string_view exception_message,
                           TimePoint start_time);
  CallRecord& cache_large_response(Slot& slot, const CallKey& key, const Reply& reply);
  CallRecord& cache_failure(Slot& slot, const CallKey& key, const Reply& reply);
  template <class Frame, class... Fields>
  CallRecord& cache_frame(Slot& slot, ByteView payload, const CallKey& key, const Fields&... fields);

  CoreContext& context_;
  Statistics& statistics_;
  SlotTable& slots_;
  ConnectionTable& connections_;
  ReplyWriter& replies_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  std::vector<DeferredCall*> answered_calls_;

  // Of the datagram being handled.
  TimePoint arrival_time_;
  TimePoint now_;
  std::uint32_t pulled_fragment_count_ = 0;
  /// The latest call that got a large response.
  std::uint64_t large_response_sequence_ = 0;
  bool is_closed_ = false;
  InlineCall* inline_call_ = nullptr;
  /// The session of the previous frame, or null.
  ServerSession* session_ = nullptr;
  std::uint32_t session_index_ = 0;
  // The result of check_admission.
  std::size_t admitted_call_count_ = 0;
  std::size_t max_request_bytes_ = 0;
  const Handler* admitted_handler_ = nullptr;
  MethodId admitted_method_ = 0;

  std::array<std::unique_ptr<HandlerPage>, 256> handler_pages_;
};

}  // namespace crpc::detail
