#pragma once

#include "core/server/deferring_methods.h"
#include "core/server/outcome_recorder.h"
#include "core/server/registered_method.h"

namespace crpc::detail {

/// The context of a call while its handler runs. One object serves all calls of an endpoint.
class InlineCall final : public CallContext {
 public:
  InlineCall(CoreContext& context, ServerMemory& memory, Quota& deferred_calls, ReplyWriter& replies,
             OutcomeRecorder& outcomes, std::shared_ptr<ReplyMailbox> mailbox)
      : replies_(replies),
        context_(context),
        memory_(memory),
        deferred_calls_(deferred_calls),
        outcomes_(outcomes),
        mailbox_(std::move(mailbox)) {}

  /// Applies to the following calls. The reply to `connection` is open.
  void set_connection(const ServerConnection& connection) {
    peer = &connection.channel.address;
    identity = connection.key->name;
    key_id = connection.key->id;
    small_message_limit_ = connection.channel.get_small_message_limit();
  }
  /// Applies to the following calls.
  void set_parameters(MethodId call_method, const CallParameters& parameters, TimePoint arrival_time,
                      ByteView call_metadata) {
    method = call_method;
    deadline = arrival_time + parameters.get_remaining_time();
    metadata = call_metadata;
    request_storage = nullptr;
    arrival_time_ = arrival_time;
    start_time_ = parameters.is_timed() ? get_time() : TimePoint{};
    has_discard_flag_ = parameters.has_discard_flag();
    entry_ = nullptr;
    window_response_limit_ = small_message_limit_ + 1;
  }
  /// As set_parameters, for the answer to a held call.
  void set_held_call(MethodId call_method, const CallLifetime& lifetime) {
    set_parameters(call_method, {}, lifetime.arrival_time, {});
    deadline = lifetime.deadline;
    has_discard_flag_ = lifetime.is_response_discardable;
  }
  /// Applies to the following calls. The caller counts those for which run_handler returns true.
  void set_target(RegisteredMethod& target) { target_ = &target; }
  /// Makes `entry` hold the outcome of the next call. `storage` is null or holds exactly its request.
  void set_entry(SideEntry& entry, const Buffer* storage) {
    entry_ = &entry;
    window_response_limit_ = 0;
    request_storage = storage;
    if (start_time_ != TimePoint{}) entry.queued_ticks = encode_ticks<4>(start_time_ - arrival_time_);
  }

  /// Afterwards the connection records the call as running or answered, whatever the handler did. Returns
  /// true if it gave a small response at once; otherwise the next call needs set_parameters.
  [[gnu::always_inline]] bool run_handler(const Handler& handler, std::uint64_t sequence,
                                          ByteView call_request) {
    const std::span<std::byte> space = replies_.get_run_space(sequence);
    request = call_request;
    response_space.data = space.data() + sizeof(AnswerEntry);
    response_space.size_limit =
        std::min(std::max<std::size_t>(space.size(), 1) + 1 - sizeof(AnswerEntry), window_response_limit_);
    response_space.used_bytes = ResponseSpace::kUnused;
    sequence_ = sequence;
    progress_ = Progress::kRunning;
    context_.fork_detector.exit_if_inherited();
    try {
      const ForkGuard fork_guard;
      handler.invoke(*this);
    } catch (...) {
      handle_exception();
      return false;
    }
    if (response_space.used_bytes == ResponseSpace::kUnused) [[unlikely]] {
      if (progress_ == Progress::kRunning) send_reply(make_missing_reply({}));
      return progress_ == Progress::kRespondedInWindow;
    }
    replies_.commit_response(response_space.used_bytes);
    return true;
  }

  std::uint64_t get_sequence() const { return sequence_; }
  /// False if the running call needs a side-table entry: for its timing, its request or its reserved
  /// response.
  bool can_hold() const { return entry_ == nullptr && target_->reserved_response_bytes == 0; }
  /// Returns null unless the side table has the running call.
  SideEntry* get_entry() const { return entry_; }
  CallLifetime get_lifetime() const { return {arrival_time_, deadline, has_discard_flag_}; }
  /// The running call has moved to the HeldCallQueue.
  void mark_held() {
    count_deferral();
    progress_ = Progress::kHeld;
  }

  /// Returns true if the latest call was deferred or held, and the next can then run without set_parameters.
  bool continue_after_deferral() {
    if (progress_ < Progress::kDeferred || window_response_limit_ == 0) return false;
    entry_ = nullptr;
    return true;
  }

  /// Records the time of the latest call's handler: now or, if it was deferred, with its answer.
  void record_sample(RegisteredMethod& target, TimePoint sample_time);

  /// Returns the status of the latest call's answer, if it has one for which run_handler returned false.
  std::optional<Status> get_other_status() const {
    return progress_ == Progress::kAnswered ? std::optional(status_) : std::nullopt;
  }

  /// True if a handler of `call_method` has ever deferred a call.
  bool has_deferred(MethodId call_method) const { return deferring_methods_->contains(call_method); }
  void share_deferring_methods(DeferringMethods& methods) { deferring_methods_ = &methods; }

  void send_reply(const Reply& reply) override;
  bool can_gather() const override { return true; }
  void drop_call() noexcept override {}
  CallContext* defer_call() override;
  bool withhold_response(ResponseGroupId group_id, ByteView response) override;
  bool is_cancelled() const override { return false; }
  TimePoint get_time() const override { return context_.clock->get_time(); }

  /// The latest clock reading before the call's first handler.
  TimePoint run_time;

 private:
  enum class Progress : std::uint8_t { kRunning, kRespondedInWindow, kAnswered, kDeferred, kHeld };

  void count_deferral() {
    deferred_calls_.charge_amount(1);
    ++target_->deferred_call_count;
    deferring_methods_->add_method(method);
  }
  void handle_exception();

  std::uint64_t sequence_ = 0;
  Progress progress_ = Progress::kRunning;
  Status status_ = Status::kOk;
  bool has_discard_flag_ = false;
  std::size_t small_message_limit_ = 0;
  /// A shorter response goes to the window.
  std::size_t window_response_limit_ = 0;
  SideEntry* entry_ = nullptr;
  ReplyWriter& replies_;
  RegisteredMethod* target_ = nullptr;
  TimePoint arrival_time_;
  /// TimePoint{} unless the client asked for timing.
  TimePoint start_time_;
  CoreContext& context_;
  ServerMemory& memory_;
  Quota& deferred_calls_;
  OutcomeRecorder& outcomes_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  DeferringMethods* deferring_methods_ = &own_deferring_methods_;
  DeferringMethods own_deferring_methods_;
};

}  // namespace crpc::detail
