#include "core/server/call_dispatcher.h"

#include <fmt/core.h>

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {

/// The context of a call while its handler runs. One object serves all calls of a datagram.
class CallDispatcher::InlineCall final : public CallContext {
 public:
  explicit InlineCall(CallDispatcher& dispatcher)
      : dispatcher_(dispatcher),
        replies_(dispatcher.replies_),
        small_message_limit_(dispatcher.get_connection().channel.get_small_message_limit()) {
    peer = &dispatcher.get_connection().channel.address;
  }

  void send_reply(const Reply& reply) override {
    const ByteView response = reply.payload;
    if (reply.status == Status::kOk && response.size() <= small_message_limit_ &&
        start_time_ == TimePoint{}) {
      const CallKey& key = *key_;
      const std::size_t frame_bytes = kFrameBytes<ResponseFrame> + response.size();
      std::byte* output = replies_.append_bytes(frame_bytes);
      CallRecord& record = dispatcher_.slots_.create_answer(*slot_, key.sequence, frame_bytes, spare_record_);
      encode_frame<ResponseFrame>(record.get_body<std::byte>(), response, key);
      encode_frame<ResponseFrame>(output, response, key);
    } else {
      dispatcher_.answer_call(*slot_, *key_, reply, start_time_);
    }
    is_answered_ = true;
  }
  void drop_call() noexcept override {}
  bool is_cancelled() const override { return false; }
  TimePoint get_time() const override { return dispatcher_.context_.clock->get_time(); }

  CallContext* defer_call() override {
    deferred_call_ = &DeferredCall::create_call(dispatcher_.context_.pool, *this, dispatcher_.mailbox_);
    deferred_call_->connection_id = dispatcher_.get_connection().id;
    deferred_call_->key = *key_;
    deferred_call_->start_time = start_time_;
    dispatcher_.slots_.store_body(*slot_, key_->sequence, CallRecord::Kind::kRunning,
                                  RunningCall{deferred_call_});
    dispatcher_.replies_.write_outcome(*slot_, *key_);
    dispatcher_.replies_.record_deferral();
    ++dispatcher_.get_connection().deferred_call_count;
    ++dispatcher_.statistics_.deferred_calls;
    dispatcher_.statistics_.server_memory_bytes += deferred_call_->get_memory_bytes();
    return deferred_call_;
  }

  /// Afterwards the slot records the call as running or answered, whatever the handler did.
  [[gnu::always_inline]] void run_handler(const Handler& handler, Slot& slot, const CallKey& key,
                                          bool is_timed) {
    slot_ = &slot;
    key_ = &key;
    start_time_ = is_timed ? get_time() : TimePoint{};
    deferred_call_ = nullptr;
    is_answered_ = false;
    spare_record_ = dispatcher_.slots_.advance_slot(slot, key.sequence);
    try {
      handler.invoke(*this);
      if (!is_answered_ && deferred_call_ == nullptr) [[unlikely]]
        handle_missing_reply({});
    } catch (...) {
      handle_missing_reply("handler threw: " + describe_current_exception());
    }
    if (spare_record_ != nullptr) dispatcher_.slots_.destroy_record(*spare_record_);
  }

 private:
  void handle_missing_reply(std::string_view exception_message) {
    if (deferred_call_ != nullptr) {
      deferred_call_->exception_message = exception_message;
    } else if (!is_answered_) {
      dispatcher_.answer_dropped_call(*slot_, *key_, exception_message, start_time_);
    } else {
      dispatcher_.context_.options.log(
          LogLevel::kError, fmt::format("method {}, after its reply: {}", method, exception_message));
    }
  }

  CallDispatcher& dispatcher_;
  ReplyWriter& replies_;
  std::size_t small_message_limit_;
  Slot* slot_ = nullptr;
  const CallKey* key_ = nullptr;
  CallRecord* spare_record_ = nullptr;
  TimePoint start_time_;
  DeferredCall* deferred_call_ = nullptr;
  bool is_answered_ = false;
};

void CallDispatcher::register_method(MethodId method, Handler handler) {
  if (!handler) throw Error(fmt::format("the handler of method {} is empty", method));
  if (find_handler(method) != nullptr) throw Error(fmt::format("method {} is already registered", method));
  std::unique_ptr<HandlerPage>& page = handler_pages_[method >> 8];
  if (!page) page = std::make_unique<HandlerPage>();
  (*page)[method & 0xff] = std::move(handler);
}

inline const Handler* CallDispatcher::find_handler(MethodId method) const {
  const HandlerPage* page = handler_pages_[method >> 8].get();
  return page != nullptr && (*page)[method & 0xff] ? &(*page)[method & 0xff] : nullptr;
}

bool CallDispatcher::handle_frames(ByteView frames, TimePoint arrival_time, TimePoint now) {
  arrival_time_ = arrival_time;
  now_ = now;
  pulled_fragment_count_ = 0;
  large_response_sequence_ = 0;
  is_closed_ = false;
  admitted_call_count_ = 0;
  session_ = nullptr;
  InlineCall call(*this);
  inline_call_ = &call;
  decode_client_frames(frames, [this](const auto& frame) { handle_frame(frame); });
  replies_.write_postponed_fragments();
  inline_call_ = nullptr;
  return !is_closed_;
}

// No slot can hold this refusal, so the connection does, and a later session inherits it.
void CallDispatcher::refuse_without_session(const CallKey& key) {
  if (key.sequence > get_connection().refused_sequence) {
    get_connection().refused_sequence = key.sequence;
    ++statistics_.calls_refused;
  }
  Slot refused_slot;
  refused_slot.set_sequence(key.sequence, RefusalReason::kSessionLimit);
  replies_.write_outcome(refused_slot, key);
}

[[gnu::always_inline]] inline CallDispatcher::SlotLookup CallDispatcher::find_slot(const CallKey& key) {
  if (session_ == nullptr || key.get_session_index() != session_index_) {
    session_index_ = key.get_session_index();
    session_ = get_connection().find_session(session_index_);
  }
  ServerSession* session = session_;
  const std::uint64_t sequence = key.sequence;
  if (session == nullptr || sequence <= session->refused_sequence) [[unlikely]] {
    refuse_without_session(key);
    return {};
  }
  if (key.get_slot_index() >= session->slot_count) [[unlikely]] {
    ++statistics_.datagrams_malformed;
    return {};
  }
  Slot& slot = slots_.get_slot(*session, key.get_slot_index());
  const std::uint64_t highest_sequence = slot.get_sequence();
  if (sequence == highest_sequence) return {&slot, false};
  if (sequence < highest_sequence) return {};
  const CallRecord* record = slot.get_record();
  if (record != nullptr && record->kind == CallRecord::Kind::kRunning) return {};
  return {&slot, true};
}

RefusalReason CallDispatcher::check_admission(MethodId method, TimeBudget budget, std::size_t request_bytes) {
  const Limits& limits = context_.options.limits;
  admitted_call_count_ = 0;
  admitted_method_ = method;
  admitted_handler_ = find_handler(method);
  max_request_bytes_ = get_connection().channel.max_message_bytes;
  if (request_bytes > max_request_bytes_) return RefusalReason::kRequestTooLarge;
  if (connections_.is_draining()) return RefusalReason::kDraining;
  if (now_ >= get_connection().key_expiry_time) return RefusalReason::kKeyRetired;
  if (admitted_handler_ == nullptr) return RefusalReason::kUnknownMethod;
  if (now_ >= arrival_time_ + budget.get_remaining_time()) return RefusalReason::kDeadlineExpired;
  if (statistics_.deferred_calls >= limits.max_deferred_calls) return RefusalReason::kDeferredCallLimit;
  // Enough for a deferred small request or a cached small response.
  const std::size_t needed_bytes = context_.options.tuning.mtu + 2 * sizeof(DeferredCall);
  if (!slots_.has_memory(needed_bytes)) return RefusalReason::kMemoryLimit;

  constexpr std::size_t kBatchSize = 32;
  const bool has_room_for_batch = statistics_.deferred_calls + kBatchSize <= limits.max_deferred_calls &&
                                  slots_.has_memory(kBatchSize * needed_bytes);
  admitted_call_count_ = has_room_for_batch ? kBatchSize : 1;
  return RefusalReason::kNone;
}

void CallDispatcher::refuse_call(Slot& slot, const CallKey& key, RefusalReason reason) {
  slots_.free_record(slot);
  slot.set_sequence(key.sequence, reason);
  ++statistics_.calls_refused;
  replies_.write_outcome(slot, key);
}

template <class Frame>
[[gnu::always_inline]] inline void CallDispatcher::execute_call(Slot& slot, const Frame& frame,
                                                                ByteView request, const Buffer* storage) {
  const MethodId method = frame.method;
  const TimePoint deadline = arrival_time_ + frame.budget.get_remaining_time();
  if (admitted_call_count_ == 0 || method != admitted_method_ || now_ >= deadline ||
      request.size() > max_request_bytes_) {
    slots_.free_record(slot);
    if (const RefusalReason reason = check_admission(method, frame.budget, request.size());
        reason != RefusalReason::kNone) {
      refuse_call(slot, frame.key, reason);
      return;
    }
  }
  --admitted_call_count_;
  ++statistics_.handlers_run;
  InlineCall& call = *inline_call_;
  call.request = request;
  call.request_storage = storage;
  call.deadline = deadline;
  call.method = method;
  call.run_handler(*admitted_handler_, slot, frame.key, frame.budget.is_timed());
}

void CallDispatcher::handle_frame(const OpenFrame& frame) { slots_.open_session(get_connection(), frame); }

[[gnu::always_inline]] inline void CallDispatcher::handle_frame(const RequestFrame& frame) {
  const auto [slot, is_new_call] = find_slot(frame.key);
  if (is_new_call) {
    execute_call(*slot, frame, get_payload(frame), nullptr);
    return;
  }
  ++statistics_.duplicate_requests;
  if (slot != nullptr) replies_.write_outcome(*slot, frame.key);
}

RefusalReason CallDispatcher::start_reassembly(Slot& slot, const FragmentFrame& frame) {
  const Channel& channel = get_connection().channel;
  slots_.free_record(slot);
  const RefusalReason reason = check_admission(frame.method, frame.budget, frame.message_bytes);
  admitted_call_count_ = 0;
  if (reason != RefusalReason::kNone) return reason;
  if (!slots_.has_memory_for_message(frame.message_bytes)) return RefusalReason::kMemoryLimit;
  slots_.store_body(slot, frame.key.sequence, CallRecord::Kind::kReassembling,
                    Reassembly(frame.message_bytes, channel.get_fragment_bytes()));
  return RefusalReason::kNone;
}

void CallDispatcher::handle_frame(const FragmentFrame& frame) {
  const auto [slot, is_new_call] = find_slot(frame.key);
  if (slot == nullptr) return;
  if (is_new_call) {
    if (const RefusalReason reason = start_reassembly(*slot, frame); reason != RefusalReason::kNone) {
      refuse_call(*slot, frame.key, reason);
      return;
    }
  }
  CallRecord* record = slot->get_record();
  if (record == nullptr) replies_.write_outcome(*slot, frame.key);
  if (record == nullptr || record->kind != CallRecord::Kind::kReassembling) return;
  Reassembly& reassembly = *record->get_body<Reassembly>();
  if (!reassembly.store_fragment(frame)) {
    ++statistics_.datagrams_malformed;
  } else if (reassembly.is_complete()) {
    const Buffer request = reassembly.share_message();
    execute_call(*slot, frame, request.get_view(), &request);
  }
}

void CallDispatcher::handle_frame(const PullFrame& frame) {
  const auto [slot, is_new_call] = find_slot(frame.key);
  CallRecord* record = slot != nullptr && !is_new_call ? slot->get_record() : nullptr;
  // Without a PENDING ahead of the response, the client would count the ignored fragments as lost.
  if (record != nullptr && record->kind == CallRecord::Kind::kRunning) replies_.prevent_hold();
  if (record == nullptr || record->kind != CallRecord::Kind::kLargeResponse) return;
  pulled_fragment_count_ += frame.fragment_count;
  if (pulled_fragment_count_ > kMaxBatchDatagrams ||
      frame.fragment_count > get_connection().find_session(frame.key.get_session_index())->credit_count) {
    ++statistics_.datagrams_malformed;
    return;
  }
  const Buffer& response = *record->get_body<Buffer>();
  FragmentRange range{frame.first_fragment, frame.fragment_count};
  // An early pull usually ends with a short fragment. A repeated pull keeps its order, because a shallow
  // queue would drop the end of the train every time.
  if (frame.key.sequence == large_response_sequence_ && range.count > 0) {
    --range.count;
    replies_.postpone_fragment(frame.key, response, range.first + range.count);
  }
  replies_.write_fragments(frame.key, response, range);
}

void CallDispatcher::handle_frame(const PollFrame& frame) {
  const auto [slot, is_new_call] = find_slot(frame.key);
  if (slot != nullptr && !is_new_call) replies_.write_outcome(*slot, frame.key);
}

void CallDispatcher::handle_frame(const CancelFrame& frame) {
  const auto [slot, is_new_call] = find_slot(frame.key);
  if (slot == nullptr) return;
  CallRecord* record = slot->get_record();
  if (is_new_call || (record != nullptr && record->kind == CallRecord::Kind::kReassembling)) {
    refuse_call(*slot, frame.key, RefusalReason::kCancelled);
    return;
  }
  if (record != nullptr && record->kind == CallRecord::Kind::kRunning) {
    record->get_body<RunningCall>()->call->mark_cancelled();
  }
  replies_.write_outcome(*slot, frame.key);
}

// Not find_slot: a release can follow the reuse of its session index with fewer slots.
inline void CallDispatcher::handle_frame(const ReleaseFrame& frame) {
  ServerSession* session = get_connection().find_session(frame.key.get_session_index());
  const std::uint32_t slot_index = frame.key.get_slot_index();
  if (session == nullptr ||
      slot_index >= ServerSession::kInlineSlotCount + session->get_overflow_slots().size())
    return;
  Slot& slot = slots_.get_slot(*session, slot_index);
  const CallRecord* record = slot.get_record();
  if (record != nullptr && record->sequence == frame.key.sequence &&
      record->kind >= CallRecord::Kind::kAnswered) {
    slots_.free_record(slot);
  }
}

void CallDispatcher::handle_frame(const CloseFrame& /*frame*/) { is_closed_ = true; }

template <class Frame, class... Fields>
CallRecord& CallDispatcher::cache_frame(Slot& slot, ByteView payload, const CallKey& key,
                                        const Fields&... fields) {
  CallRecord& record = slots_.create_record(slot, key.sequence, CallRecord::Kind::kAnswered,
                                            kFrameBytes<Frame> + payload.size());
  encode_frame<Frame>(record.get_body<std::byte>(), payload, key, fields...);
  return record;
}

void CallDispatcher::answer_call(Slot& slot, const CallKey& key, const Reply& reply, TimePoint start_time) {
  CallRecord* record = nullptr;
  if (reply.status != Status::kOk) {
    record = &cache_failure(slot, key, reply);
  } else if (reply.payload.size() > get_connection().channel.get_small_message_limit()) {
    record = &cache_large_response(slot, key, reply);
  } else {
    record = &cache_frame<ResponseFrame>(slot, reply.payload, key);
  }
  if (start_time != TimePoint{}) {
    record->handler_ticks = encode_ticks<4>(std::max(kTick, context_.clock->get_time() - start_time));
  }
  replies_.write_outcome(slot, key);
}

void CallDispatcher::answer_dropped_call(Slot& slot, const CallKey& key, std::string_view exception_message,
                                         TimePoint start_time) {
  const std::string_view message =
      exception_message.empty() ? "the handler dropped the call without answering it" : exception_message;
  answer_call(slot, key, {Status::kHandlerError, Execution::kExecuted, as_bytes(message)}, start_time);
}

CallRecord& CallDispatcher::cache_failure(Slot& slot, const CallKey& key, const Reply& reply) {
  std::size_t size = std::min(reply.payload.size(), kMaxErrorMessageBytes);
  // A cut before a continuation byte would split a UTF-8 character.
  while (size > 0 && size < reply.payload.size() && (reply.payload[size] >> 6) == std::byte{2}) --size;
  return cache_frame<FailureFrame>(slot, reply.payload.first(size), key, reply.status, reply.execution);
}

CallRecord& CallDispatcher::cache_large_response(Slot& slot, const CallKey& key, const Reply& reply) {
  admitted_call_count_ = 0;
  const std::size_t response_bytes = reply.payload.size();
  const auto discard_response = [&](Status status, std::string_view limit_name,
                                    std::size_t limit) -> CallRecord& {
    const std::string message = fmt::format("the server discarded a response of {} bytes: {} is {}",
                                            response_bytes, limit_name, limit);
    return cache_failure(slot, key, {status, Execution::kExecuted, as_bytes(message)});
  };
  if (const std::size_t limit = get_connection().channel.max_message_bytes; response_bytes > limit) {
    return discard_response(Status::kResponseTooLarge, "the connection's max_message_bytes", limit);
  }
  slots_.free_record(slot);
  if (!slots_.has_memory_for_message(response_bytes)) {
    return discard_response(Status::kServerOverloaded, "max_server_memory_bytes",
                            context_.options.limits.max_server_memory_bytes);
  }
  large_response_sequence_ = key.sequence;
  return slots_.store_body(slot, key.sequence, CallRecord::Kind::kLargeResponse,
                           reply.storage != nullptr ? *reply.storage : Buffer::copy_from(reply.payload));
}

void CallDispatcher::send_deferred_replies() {
  mailbox_->take_calls(answered_calls_);
  std::sort(answered_calls_.begin(), answered_calls_.end(),
            [](const DeferredCall* left, const DeferredCall* right) {
              return std::pair<std::uint64_t, std::uint64_t>(left->connection_id, left->key.sequence) <
                     std::pair<std::uint64_t, std::uint64_t>(right->connection_id, right->key.sequence);
            });
  for (DeferredCall* call : answered_calls_) {
    statistics_.server_memory_bytes -= call->get_memory_bytes();
    // A running call keeps its slot, so the slot is still this call's if the connection exists.
    if (ServerConnection* connection = connections_.find_connection(call->connection_id)) {
      if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
      --connection->deferred_call_count;
      Slot& slot = slots_.get_slot(*connection->find_session(call->key.get_session_index()),
                                   call->key.get_slot_index());
      if (const Reply* reply = call->get_reply()) {
        answer_call(slot, call->key, *reply, call->start_time);
      } else {
        answer_dropped_call(slot, call->key, call->exception_message, call->start_time);
      }
    }
    --statistics_.deferred_calls;
    call->destroy_call(context_.pool);
  }
  answered_calls_.clear();
}

}  // namespace crpc::detail
