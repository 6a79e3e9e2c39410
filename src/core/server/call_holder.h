#pragma once

// The hooks with which a layer above the core, such as replication, holds calls until a commit.

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "api/control_methods.h"
#include "crpc/server_call.h"

namespace crpc {
class Endpoint;
}  // namespace crpc

namespace crpc::detail {

/// Identifies a call among those of one server.
struct ServerCallId {
  std::uint64_t connection_id;
  std::uint64_t sequence;
};

/// Identifies a held call among those of one socket.
using HeldCallId = std::uint64_t;

/// Requests a call of CallHolder::send_answers. Thread-safe, and it may outlive the server.
class AnswerSignal {
 public:
  explicit AnswerSignal(std::function<void()> wake_socket) : wake_socket_(std::move(wake_socket)) {}

  /// Call it after the results are published.
  void raise_signal() {
    if (!is_raised_.exchange(true)) wake_socket_();
  }
  bool is_raised() const { return is_raised_.load(); }
  /// For the socket. Returns whether the signal was raised.
  bool clear_signal() { return is_raised() && is_raised_.exchange(false); }

 private:
  const std::function<void()> wake_socket_;
  alignas(64) std::atomic<bool> is_raised_{false};
};

/// The layer's state for one socket. Its members run on the thread that runs the socket. That thread varies,
/// but only one at a time does so, and each sees the writes of the previous one. They must not throw.
class CallHolder {
 public:
  virtual ~CallHolder() = default;

  /// Follows the handlers of a received batch, if one of them has held its call.
  virtual void finish_batch() = 0;
  /// Follows AnswerSignal::raise_signal and request_wake. Only it may call answer_call and abort_call.
  virtual void send_answers() = 0;
  /// Returns how long the layer would need for all held calls of the server, if nothing but its own work
  /// delayed them. Clients add slots only for a wait that this does not explain. It may leave out the work
  /// that further calls of the connection would overtake.
  virtual Duration get_backlog(std::uint64_t /*connection_id*/) const { return Duration::max(); }
  /// A connection that has had a held call has ended, and runs no further call. Unless `is_final`, its client
  /// may still ask another server for the outcomes from `acknowledged_sequence` on. Its held calls still need
  /// answer_call or abort_call.
  virtual void handle_connection_end(std::uint64_t connection_id, bool is_final,
                                     std::uint64_t acknowledged_sequence) = 0;
};

/// The calls of one socket whose handlers have returned without an answer or a ServerCall. A held call costs
/// no allocation, and counts against Limits::max_deferred_calls. The ack of its packet leaves with its
/// answer, so a batch of calls remains one exchange. PENDING precedes the answer only if that is late.
class HeldCalls {
 public:
  /// Returns those of the sockets that `endpoint` normally runs: one, or several in a multi-threaded Server.
  /// They live as long as the server. Throws Error unless `endpoint` listens.
  static std::vector<HeldCalls*> list_sockets(Endpoint& endpoint);
  /// Returns those of the socket that received `call`, whose inline handler is running.
  static HeldCalls& get_socket(const ServerCall& call) { return *call.get_context().held_calls; }

  /// Call it once, before the server starts. The socket keeps `holder` until its own destruction, during
  /// which it calls no member.
  void set_holder(std::shared_ptr<CallHolder> holder) { holder_ = std::move(holder); }
  CallHolder* get_holder() const { return holder_.get(); }
  const std::shared_ptr<AnswerSignal>& get_signal() const { return signal_; }

  /// Returns a reading of the socket's clock that is about 20 us old at most.
  virtual TimePoint get_time() const = 0;
  /// Requests CallHolder::send_answers by `time`. Each call of that satisfies all requests.
  void request_wake(TimePoint time) { wake_time_ = std::min(wake_time_, time); }

  // For the inline handler of a call.

  virtual ServerCallId get_call_id() const = 0;
  /// Makes get_socket valid for `call` if that is the running call, moved away and back. Aborts any other.
  virtual void restore_call(ServerCall& call) = 0;
  /// Returns a sequence of the call's connection below which no further call is held, and the client has the
  /// outcome of every held call or will never ask for it. It never decreases.
  virtual std::uint64_t get_acknowledged_sequence() = 0;
  /// Empties `call`, the running one, and so invalidates its request. Pass the result once to answer_call or
  /// abort_call. Large, timed, moved and observed calls take the slower path of a deferred call.
  virtual HeldCallId hold_call(ServerCall& call) = 0;

  // For CallHolder::send_answers. Any order is correct; the order of hold_call takes the fewest datagrams.

  /// As get_acknowledged_sequence, for any connection. Returns zero if it has ended.
  virtual std::uint64_t find_acknowledged_sequence(std::uint64_t connection_id) = 0;
  /// Asks a client that has recently become idle for its watermark, which it would otherwise delay for
  /// seconds. Repeat it every 100 ms while the acknowledged sequences are needed.
  virtual void request_watermark(std::uint64_t connection_id) = 0;
  /// States that the client of a connection resolves its calls at another server, so that a drain waits for
  /// it only while it sends packets. These two ignore a connection that has ended.
  virtual void mark_resolvable(std::uint64_t connection_id) = 0;
  /// Each further reply tells the client to move its new calls to another connection.
  virtual void retire_connection(std::uint64_t connection_id) = 0;
  /// Applies to the calls that follow, until send_answers returns.
  void set_stage_times(const StageTimes& times) { stage_times_ = times; }
  /// Runs `respond` as the call's handler, which it may omit if the connection has ended. The ServerCall has
  /// the method, deadline and peer, but may lack the request and metadata. Reuse `respond`: its construction
  /// allocates.
  virtual void answer_call(HeldCallId id, const Handler& respond) = 0;
  /// Ends the call's connection without an answer, so that the client's calls on it have an unknown outcome
  /// until another server resolves them.
  virtual void abort_call(HeldCallId id) = 0;

 protected:
  explicit HeldCalls(std::function<void()> wake_socket)
      : signal_(std::make_shared<AnswerSignal>(std::move(wake_socket))) {}
  ~HeldCalls() = default;

  TimePoint get_wake_time() const { return wake_time_; }
  void clear_wake_time() { wake_time_ = TimePoint::max(); }
  const StageTimes& get_stage_times() const { return stage_times_; }
  static CallContext* get_context(const ServerCall& call) { return call.context_; }
  static void release_context(ServerCall& call) {
    call.context_ = nullptr;
    call.request_copy_.reset();
  }

 private:
  StageTimes stage_times_;
  TimePoint wake_time_ = TimePoint::max();
  std::shared_ptr<CallHolder> holder_;
  const std::shared_ptr<AnswerSignal> signal_;
};

}  // namespace crpc::detail
