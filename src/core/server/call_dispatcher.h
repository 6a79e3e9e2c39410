#pragma once

#include <memory>
#include <vector>

#include "core/server/admission_controller.h"
#include "core/server/held_call_queue.h"
#include "core/server/method_decoder.h"
#include "wire/frame_decoder.h"

namespace crpc::detail {

/// Applies a client's frames to its connection: the duplicate check, admission and handlers. This is the
/// only code that decides to run a handler.
class CallDispatcher {
 public:
  CallDispatcher(CoreContext& context, ServerMemory& memory, ConnectionTable& connections,
                 ReplyWriter& replies, AdmissionController& admission,
                 const std::shared_ptr<ReplyMailbox>& mailbox, std::function<void()> wake_socket)
      : context_(context),
        statistics_(context.statistics),
        memory_(memory),
        connections_(connections),
        replies_(replies),
        mailbox_(mailbox),
        admission_(admission),
        outcomes_(context, memory, replies, admission),
        call_(context, memory, admission.get_deferred_calls(), replies, outcomes_, mailbox),
        held_calls_(context, memory, connections, replies, admission, methods_, call_,
                    std::move(wake_socket)) {}

  HeldCallQueue& get_held_calls() { return held_calls_; }
  const HeldCallQueue& get_held_calls() const { return held_calls_; }

  /// Handles well-formed `frames` of the connection whose reply is open. Returns false if they close it.
  bool handle_frames(ByteView frames, TimePoint arrival_time, TimePoint now);
  /// True if the latest frames named a sequence for which the window had no memory. Their packet counts as
  /// lost.
  bool has_dropped_frame() const { return has_dropped_frame_; }
  /// Sends the replies in the mailbox, coalesced per connection.
  void send_deferred_replies(TimePoint now);
  /// Frees the discardable large messages that a silent client has left beyond their deadlines.
  void expire_transfers(TimePoint now);
  void share_deferring_methods(DeferringMethods& methods) { call_.share_deferring_methods(methods); }
  MethodId get_method(const CallParameters& parameters) const {
    return method_decoder_.get_method(parameters.method_code);
  }
  /// Makes the next call pass the full admission check, even within the current datagram.
  void revoke_admission() { admitted_end_ = nullptr; }

 private:
  void handle_frame(const RequestsFrame& frame);
  void handle_frame(const PushFrame& frame);
  void handle_frame(const PullFrame& frame);
  void handle_frame(const CancelFrame& frame);
  void handle_frame(const ReleaseFrame& frame);
  void handle_frame(const PollFrame& frame) { replies_.repeat_outcomes(frame.packet_number); }
  void handle_frame(const PingFrame& /*frame*/) { get_connection().window.trim_memory(); }
  void handle_frame(const CloseFrame& frame) {
    is_closed_ = true;
    if (HeldCallState* state = get_connection().held_calls.get()) {
      state->is_close_final = (frame.flags & CloseFrame::kFinalFlag) != 0;
      get_connection().advance_acknowledged_sequence(*state, UINT64_MAX);
    }
  }
  void handle_frame(const MtuProbeFrame& frame);
  void handle_frame(const PathResponseFrame& frame);
  /// ServerEngine has handled it.
  void handle_frame(const KeyOfferFrame& /*frame*/) {}
  void handle_frame(const MethodFrame& frame);

  ServerConnection& get_connection() const { return *replies_.get_connection(); }
  /// As SequenceWindow::find_states, after the window has grown to a `sequence` that the client may use.
  std::span<SequenceState> cover_sequence(std::uint64_t sequence);
  /// False for a method that has always answered inline.
  bool is_at_deferral_limit(MethodId method) const;
  /// Returns why a new call is refused, or kNone. `target` is the entry of `method`, or null. `push` is null
  /// for a request in a run.
  RefusalReason check_admission(MethodId method, RegisteredMethod* target, const CallParameters& parameters,
                                std::size_t request_bytes, const PushFrame* push = nullptr);
  /// True if a new call finds memory for `request_bytes` and its response.
  bool has_memory(MethodId method, const RegisteredMethod& target, const CallParameters& parameters,
                  std::size_t request_bytes = 0) const;
  /// See ServerMemory::report_small_bytes.
  std::size_t report_small_bytes();
  /// Returns how many more calls of `method` fit the server's memory, whatever their handlers do.
  std::size_t count_affordable_calls(MethodId method) const;
  /// Runs the next request, which is admitted, and the unseen ones with equal parameters that follow it, at
  /// most one for each of `states`.
  void execute_requests(MethodId method, RegisteredMethod& target, RunReader<RequestEntry>& requests,
                        std::span<SequenceState> states);
  /// Returns whether the latest call was deferred, and the admission also holds for another one.
  bool admit_after_deferral(RegisteredMethod& target, const CallParameters& parameters);
  /// Refuses the call of `frame`, or returns the entry that reassembles it.
  SideEntry* admit_transfer(SequenceState& state, const PushFrame& frame);
  void execute_transfer(SideEntry& entry, const CallParameters& parameters);
  void refuse_call(std::uint64_t sequence, SequenceState& state, RefusalReason reason);
  void refuse_transfer(SideEntry& entry, RefusalReason reason);
  /// These two enclose consecutive handlers of one method. begin_run returns the current time if the run must
  /// be one call, as a sample of handler time, or else TimePoint{}.
  TimePoint begin_run(RegisteredMethod& target);
  void end_run(RegisteredMethod& target, std::size_t call_count, std::size_t response_count,
               TimePoint sample_time);
  /// Sends the answers so far, and reopens the reply.
  void flush_reply();
  void count_refusal(MethodId method, RefusalReason reason);
  void count_deferred_reply(const DeferredCall& call, Status status, TimePoint now);
  /// Returns the part of `byte_count` that the current packet may still ask for.
  std::uint32_t take_pull_budget(std::uint32_t byte_count);
  void record_transfer_bytes(std::size_t byte_count);

  CoreContext& context_;
  Statistics& statistics_;
  ServerMemory& memory_;
  ConnectionTable& connections_;
  ReplyWriter& replies_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  std::vector<DeferredCall*> answered_calls_;
  AdmissionController& admission_;
  OutcomeRecorder outcomes_;
  InlineCall call_;

  // Of the datagram being handled.
  /// The small bytes of the other connections of its client.
  std::size_t sibling_small_bytes_ = 0;
  std::uint32_t pull_budget_bytes_ = 0;
  bool is_closed_ = false;
  bool has_dropped_frame_ = false;
  /// The end of the states that execute_requests may use.
  SequenceState* admitted_end_ = nullptr;

  MethodSet methods_{context_.thread};
  MethodDecoder method_decoder_;
  HeldCallQueue held_calls_;
};

}  // namespace crpc::detail
