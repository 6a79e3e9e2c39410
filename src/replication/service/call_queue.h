#pragma once

#include <deque>
#include <functional>
#include <unordered_map>
#include <vector>

#include "crpc/replication/replica_status.h"
#include "replication/service/fair_queue.h"
#include "replication/service/method_registry.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// What the sockets of a replica share.
struct CallQueueContext {
  const MethodRegistry& methods;
  ServingState& serving;
  /// Tells the log thread that a ring has a new batch.
  crpc::detail::AnswerSignal& gather_signal;
  /// Tells the log thread that no connection of this server has the handle any more. Thread-safe.
  std::function<void(ConnectionHandle)> report_detached_handle;
  ReplicaStatistics& statistics;
  std::size_t max_message_bytes;
};

/// One socket's end of the data path. It runs Prepare, writes the operations into batches for the log thread,
/// holds their calls, and runs Respond when a batch returns. A call costs no allocation and no lock, unless
/// the socket has used up its part of the ApplyWindow or had a slow batch: operations then wait in a
/// FairQueue.
class CallQueue final : public crpc::detail::CallHolder {
 public:
  CallQueue(crpc::detail::HeldCalls& socket, const CallQueueContext& context);

  /// Returns the queue of the socket that received `call`, whose inline handler is running.
  static CallQueue& get_queue(const ServerCall& call) {
    return static_cast<CallQueue&>(*crpc::detail::HeldCalls::get_socket(call).get_holder());
  }
  BatchRing& get_ring() { return ring_; }

  // The handlers of a replicated method and of four reserved ones.
  void submit_operation(ServerCall& call, const ReplicatedMethod& method);
  void submit_open(ServerCall& call);
  void submit_resolution(ServerCall& call) { submit_resolve_request(call, CallKind::kResolve); }
  void submit_fetch(ServerCall& call) { submit_resolve_request(call, CallKind::kFetch); }
  void submit_release(ServerCall& call);

  void finish_batch() override;
  void send_answers() override;
  Duration get_backlog(std::uint64_t connection_id) const override;
  void handle_connection_end(std::uint64_t connection_id, bool is_final,
                             std::uint64_t acknowledged_sequence) override;

 private:
  /// The last three stand for a query or a record without a call.
  enum class CallKind : std::uint8_t {
    kCommand,
    kQuery,
    kOpen,
    kResolve,
    kFetch,
    kRelease,
    kRefusedQuery,
    kExpire,
    kAcknowledge
  };
  struct QueuedCall {
    crpc::detail::HeldCallId id = 0;
    std::uint64_t connection_id = 0;
    /// Null for a reserved method.
    const ReplicatedMethod* method = nullptr;
    /// The operation's input or the record's body, in CallBatch::queries or CallBatch::records.
    std::uint32_t input_offset = 0;
    std::uint32_t input_bytes = 0;
    CallKind kind = CallKind::kCommand;
    /// Of an opening or a resolution.
    std::uint32_t max_response_bytes = 0;
    /// See WaitingCall.
    TimePoint refusal_time{};
  };
  struct SocketBatch : CallBatch {
    std::size_t count_input_bytes() const { return records.size() + queries.size(); }
    /// Moves the calls of `other` to the end of this batch.
    void take_calls(SocketBatch& other);

    /// Starts to load what the log thread has read or written.
    void prefetch_shared_lines() const;

    alignas(64) std::vector<QueuedCall> calls;
    /// Of `records`, `queries` and the expected `results` at the submission. Their own headers are shared.
    std::array<ByteView, 3> submitted_views;
    std::size_t exchange_count = 0;
    TimePoint submit_time;
    /// The earliest `refusal_time` of a query.
    TimePoint refusal_time = TimePoint::max();
    /// Its part of `charged_time_`.
    Duration charged_time{};
    /// Set if its calls come from `waiting_calls_`.
    std::optional<FairQueue::Turn> turn;
  };
  /// What a connection's open call has returned.
  struct Binding {
    ConnectionHandle handle = kNoConnection;
    ServingPeriod period = kNotServing;
    /// See ServingState::count_active_connection.
    std::uint64_t counted_round = 0;
    /// The latest sequence of log_acknowledgements.
    std::uint64_t acknowledged_sequence = 0;
  };
  /// The kCalls record at the end of the open batch.
  struct Run {
    std::uint64_t connection_id = 0;
    std::uint64_t first_sequence = 0;
    std::uint64_t last_sequence = 0;
    std::size_t record_offset = 0;
    /// That of its last operation, or null if there is no such record.
    const ReplicatedMethod* method = nullptr;
  };

  /// Refuses `call` and returns false unless the replica serves and fewer than `max_batches` are outstanding.
  bool admit_call(ServerCall& call, std::uint64_t max_batches);
  /// Refuses `call` and returns false unless `expected_id` is 0, or the cluster id of the replica's data.
  bool check_cluster(ServerCall& call, std::uint64_t expected_id) const;
  const Binding& find_binding(std::uint64_t connection_id);
  SocketBatch& get_open_batch();
  /// Returns false, with `call` answered, unless Prepare has made a valid proposal.
  bool run_prepare(ServerCall& call, const ReplicatedMethod& method, Proposal& proposal) const;
  /// Returns false, with `call` refused, if a backlog of `wait` would make it late.
  bool check_wait(ServerCall& call, Duration wait) const;
  /// For the running call.
  RunHeader make_run_header(ConnectionHandle handle, std::uint64_t sequence);
  /// Writes the input that `prepare` proposes into the open batch, unless that returns false. `call` has its
  /// connection and method, and gets its kind and input. `get_run_header` runs only for a command.
  template <class Prepare, class GetRunHeader>
  bool write_operation(QueuedCall& call, std::uint64_t sequence, ConnectionHandle handle, Prepare prepare,
                       GetRunHeader get_run_header);
  /// True if further operations would only wait in the ring or the log.
  bool is_window_full(TimePoint now, Duration max_unexpected_wait = kMaxUnexpectedWait) const;
  /// Returns the age of the oldest batch that has not returned, or zero.
  Duration get_oldest_age(TimePoint now) const {
    return submitted_batches_.empty() ? Duration::zero() : now - submitted_batches_.front()->submit_time;
  }
  /// Runs Prepare, and adds the operation to `waiting_calls_`.
  void postpone_operation(ServerCall& call, const ReplicatedMethod& method);
  /// Passes waiting calls to the log thread until the window is full.
  void submit_waiting_calls(TimePoint now);
  /// Writes `call` into the open batch, or refuses it.
  void write_waiting_call(const WaitingCall& call);
  void refuse_late_call(const WaitingCall& call);
  void refuse_outdated_call(const WaitingCall& call);
  void submit_resolve_request(ServerCall& call, CallKind kind);
  /// For kOpen and kRelease.
  ByteBuffer encode_record_body(const ConnectionSecret& secret,
                                const TailField<std::vector<CommitClaim>>& claims) const;
  void submit_record(ServerCall& call, CallKind kind, RecordKind record_kind, ConnectionHandle handle,
                     ByteView body, std::uint32_t max_response_bytes = 0);
  /// Adds a record that no call waits for. Returns false if the binding is outdated or the ring is busy.
  bool try_add_record(const Binding& binding, CallKind kind, RecordKind record_kind, ByteView body);
  bool try_add_acknowledgement(Binding& binding, std::uint64_t sequence);
  /// Only the next command of a connection would otherwise free its completion records.
  void log_acknowledgements();
  void hold_call(ServerCall& call, QueuedCall queued_call) noexcept;
  /// Withdraws the last submitted batch from the ring, if the calls of the open one fit into it.
  bool try_withdraw_batch();
  /// Submits the open batch, which has a call. It has exactly those of `turn`, unless that is null.
  void submit_open_batch(const FairQueue::Turn* turn);

  void answer_batches(TimePoint now);
  /// Its client would otherwise repeat it, and so stop the next primary too.
  void refuse_hung_query(const std::byte* input);
  /// The handles of earlier periods expire, which a client of only ordinary methods would not notice.
  void retire_outdated_connections(ServingPeriod period);
  void answer_batch(const SocketBatch& batch, TimePoint now);
  /// Returns a query that the log thread has not run to `waiting_calls_`.
  void postpone_query(const SocketBatch& batch, const QueuedCall& call, TimePoint now);
  void record_work_time(const SocketBatch& batch, std::size_t finished_count, TimePoint now);
  void answer_current_call(ServerCall& call);
  void bind_connection(ServerCall& call);

  crpc::detail::HeldCalls& socket_;
  const CallQueueContext context_;
  const std::size_t max_input_bytes_;
  BatchRing ring_;
  /// A reused batch is still in the cache, so `free_batches_` is a stack.
  std::vector<std::unique_ptr<SocketBatch>> free_batches_;
  std::unique_ptr<SocketBatch> open_batch_;
  std::deque<std::unique_ptr<SocketBatch>> submitted_batches_;
  Run run_;
  FairQueue waiting_calls_{context_.serving.get_queue_totals()};
  /// The time that the log thread may need for `submitted_batches_`.
  Duration charged_time_{};
  /// The window is checked, and the clock read, only until the open batch has an operation.
  bool has_open_operation_ = false;
  TimePoint open_time_;
  const ReplicatedMethod* last_query_method_ = nullptr;

  std::unordered_map<std::uint64_t, Binding> bindings_;
  /// The result of the last find_binding for the open batch.
  std::optional<std::uint64_t> cached_connection_id_;
  Binding cached_binding_;
  std::uint64_t acknowledgement_round_ = 0;
  std::uint64_t retirement_round_ = 0;
  /// Commands whose connections are about to be aborted.
  std::vector<crpc::detail::HeldCallId> undecided_ids_;
  /// That of the latest send_answers.
  ServingPeriod answered_period_ = kNotServing;
  /// That of the latest retire_outdated_connections.
  ServingPeriod checked_period_ = kNotServing;

  /// The arguments of `answer_handler_`, which is built once.
  const SocketBatch* current_batch_ = nullptr;
  const QueuedCall* current_call_ = nullptr;
  Result current_result_{};
  const Handler answer_handler_{[this](ServerCall call) { answer_current_call(call); }};
};

}  // namespace crpc::replication::detail
