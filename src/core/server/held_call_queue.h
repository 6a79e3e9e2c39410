#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/server/call_holder.h"
#include "core/server/inline_call.h"
#include "core/server/method_set.h"

namespace crpc::detail {

/// The held calls of one socket, in order of arrival. To answer one, it resumes the call in the InlineCall,
/// so the answer takes the path of an inline one. A call that is late becomes a deferred call.
class HeldCallQueue final : public HeldCalls {
 public:
  /// A longer wait would delay the acks of the connection's other calls. It exceeds a commit across zones, or
  /// with a sync of a solid-state disk.
  static constexpr Duration kMaxHoldDuration = std::chrono::milliseconds(5);
  /// Applies to a CallHolder's calls that delay no other ack, because a deferred call costs several
  /// datagrams. It applies to all while it has over kMaxLateCallCount: deferring them would multiply the cost
  /// of its stall.
  static constexpr Duration kMaxBacklogHoldDuration = std::chrono::milliseconds(50);
  static constexpr HeldCallId kMaxLateCallCount = 64;

  HeldCallQueue(CoreContext& context, ServerMemory& memory, ConnectionTable& connections,
                ReplyWriter& replies, AdmissionController& admission, MethodSet& methods, InlineCall& call,
                std::function<void()> wake_socket);

  /// Precedes the removal of the connections at the socket's destruction.
  void shut_down();

  TimePoint get_time() const override { return context_.clock->get_coarse_time(); }
  ServerCallId get_call_id() const override { return {replies_.get_connection()->id, call_.get_sequence()}; }
  void restore_call(ServerCall& call) override;
  std::uint64_t get_acknowledged_sequence() override;
  std::uint64_t find_acknowledged_sequence(std::uint64_t connection_id) override;
  void request_watermark(std::uint64_t connection_id) override;
  void mark_resolvable(std::uint64_t connection_id) override;
  void retire_connection(std::uint64_t connection_id) override;
  HeldCallId hold_call(ServerCall& call) override;
  void answer_call(HeldCallId id, const Handler& respond) override;
  void abort_call(HeldCallId id) override;

  /// Holds the running inline call until ResponseGroups passes `response` to queue_responses.
  void withhold_response(ResponseGroupId group_id, ByteView response);
  /// Thread-safe.
  void queue_responses(WithheldResponses responses);

  /// Follows the handlers of a received batch.
  void finish_batch() {
    if (std::exchange(has_new_calls_, false)) get_holder()->finish_batch();
  }
  /// Answers the calls that are ready, and defers those that were late at `receive_horizon`. Returns whether
  /// there was work.
  bool run_pending_work(TimePoint receive_horizon) {
    if (receive_horizon < get_next_deadline()) [[likely]]
      return false;
    resumed_connection_ = nullptr;
    resumed_target_ = nullptr;
    if (get_signal()->clear_signal() || receive_horizon >= get_wake_time()) send_answers();
    defer_late_calls(receive_horizon);
    return true;
  }
  TimePoint get_next_deadline() const {
    return get_signal()->is_raised() ? TimePoint{} : std::min(get_late_time(), get_wake_time());
  }

 private:
  /// Calls of one packet with consecutive ids and sequences, and equal parameters.
  struct Run {
    static constexpr std::uint64_t kMaxCallCount = 64;

    std::uint64_t connection_id = 0;
    HeldCallId first_id = 0;
    std::uint64_t first_sequence = 0;
    /// A call's bit is cleared once it is answered, aborted or in `deferred_calls_`.
    std::uint64_t held_mask = 0;
    TimePoint hold_time;
    CallLifetime lifetime;
    MethodId method = 0;
    AckQueue::Serial ack_serial = 0;
    std::uint32_t success_count = 0;
  };
  struct Deferred {
    std::uint64_t connection_id;
    ServerCall call;
  };

  TimePoint get_late_time() const {
    if (runs_.empty()) return TimePoint::max();
    const TimePoint hold_time = runs_.front().hold_time;
    if (has_backlog()) return hold_time + kMaxBacklogHoldDuration;
    return std::clamp(check_time_, hold_time + kMaxHoldDuration, hold_time + kMaxBacklogHoldDuration);
  }
  bool has_backlog() const {
    return get_holder() != nullptr && next_id_ - runs_.front().first_id > kMaxLateCallCount;
  }
  /// Whether `run`, which has waited for kMaxHoldDuration, may wait on.
  bool can_extend_hold(const Run& run) const;
  /// Returns the state of the connection whose reply is open.
  HeldCallState& get_state() const;
  HeldCallId hold_inline_call();
  /// Returns the index of the run that holds `id`, or nothing if `id` is in `deferred_calls_`.
  std::optional<std::size_t> find_run(HeldCallId id) const;
  /// Refunds what `call_count` calls of `run` were charged, from `first_id` on. Requires that they are held.
  void release_calls(Run& run, HeldCallId first_id, std::uint32_t call_count);
  /// Follows the release of the last call of `run`.
  void finish_run(const Run& run);
  /// Records `call_count` answered calls of `run` if they were slow.
  void check_latency(const Run& run, Status status, std::uint32_t call_count);
  /// Releases the call `id`, and runs `handler` with it unless its connection has ended.
  void resume_call(std::size_t run_index, HeldCallId id, const Handler& handler);
  /// Writes the leading `calls` that one run holds, and advances `bytes` past their responses. Returns their
  /// number, or zero if the first needs answer_call.
  std::size_t write_responses(std::span<const WithheldResponses::Call> calls, const std::byte*& bytes);
  /// Opens the reply to a connection, and points `call_` to it. Returns false if it has ended.
  bool select_connection(std::uint64_t connection_id);
  void send_answers();
  void defer_late_calls(TimePoint receive_horizon);

  CoreContext& context_;
  ServerMemory& memory_;
  ConnectionTable& connections_;
  ReplyWriter& replies_;
  AdmissionController& admission_;
  MethodSet& methods_;
  InlineCall& call_;

  /// In order of id. The first one has a held call.
  RingQueue<Run> runs_;
  HeldCallId next_id_ = 0;
  std::unordered_map<HeldCallId, Deferred> deferred_calls_;
  bool has_new_calls_ = false;
  /// When defer_late_calls next examines the runs, if it has extended the hold of one.
  TimePoint check_time_;
  /// The size of the latest group, which the next one reserves.
  std::size_t group_call_count_ = 0;
  std::size_t group_bytes_ = 0;
  /// Of the latest resumed call in the current run_pending_work, or null.
  ServerConnection* resumed_connection_ = nullptr;
  RegisteredMethod* resumed_target_ = nullptr;
  MethodId resumed_method_ = 0;
  /// The start of the current send_answers.
  TimePoint answer_time_;

  std::mutex response_mutex_;
  std::vector<WithheldResponses> queued_responses_;
  std::atomic<bool> has_queued_responses_{false};
};

}  // namespace crpc::detail
