#pragma once

#include <map>
#include <mutex>
#include <stop_token>

#include "stream/send_window.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// The state behind a StreamWriter. Public members are thread-safe; the others run on the session's endpoint
/// thread. Each coroutine owns the sender through its parameter `self`.
///
/// Calls with messages have no deadline, because a slow handler may hold them for any time. A watchdog
/// cancels them when the confirmed position stops advancing, or when the session stays without a connection.
class StreamSender : public std::enable_shared_from_this<StreamSender> {
 public:
  StreamSender(const Session& session, MethodId method, const StreamOptions& options);

  static Task<StreamWriter> open_stream(std::shared_ptr<StreamSender> self);

  const Session& get_session() const { return session_; }
  const ForkDetector& get_fork_detector() const { return fork_detector_; }
  bool is_open() const;
  StreamProgress get_progress() const;
  /// `storage` holds exactly `message`, or is empty.
  std::optional<StreamPosition> try_write(ByteView message, const Buffer& storage);
  void start_closing();
  /// Runs `callback` once the confirmed position exceeds `position` or the stream has ended, which may be
  /// now.
  void notify_on_confirmation(StreamPosition position, CallCallback callback);

 private:
  enum class Phase : std::uint8_t {
    kOpen,
    /// Sends the remaining messages, unless the stream is broken, and waits for the outstanding calls.
    kFlushing,
    /// Waits for the close call, whose reply has the final position.
    kClosing,
    kEnded,
  };

  struct RefusedChunk {
    StreamChunk chunk;
    /// Its first call ended with Status::kQueueFull, so the second needs only space in the queue.
    bool may_resend_early;
  };

  CallAwaitable start_call(const StreamChunk& chunk, Duration timeout,
                           const std::stop_token& stop_token) const;
  /// Ends soon after `timeout` on any session.
  Task<CallResult> run_timed_call(const StreamChunk& request, Duration timeout) const;
  static Task<> send_chunk(std::shared_ptr<StreamSender> self, StreamChunk chunk, bool is_resend);
  static Task<> send_probe(std::shared_ptr<StreamSender> self);
  static Task<> send_close(std::shared_ptr<StreamSender> self);
  static Task<> run_watchdog(std::shared_ptr<StreamSender> self, Duration interval);

  /// Starts the calls that are due, and runs the callbacks whose positions are confirmed.
  void advance_stream();
  /// Clears `is_awaiting_capacity_` once the session's queue can take a call.
  void resume_on_capacity();
  /// Sets `early_resend_position_` to `position` once the session's queue can take `request_bytes`.
  void resend_on_capacity(StreamPosition position, std::size_t request_bytes);

  // These need mutex_.
  /// Makes the endpoint's thread call advance_stream. Returns false if the endpoint is gone. The caller then
  /// calls advance_stream itself, whose calls complete at once as closed.
  bool post_advance();
  bool can_start_call() const;
  bool has_pending_chunk() const { return outstanding_call_count_ > 0 || !refused_chunks_.empty(); }
  /// Returns the chunk that is to be sent now, if any.
  std::optional<StreamChunk> take_due_chunk();
  const StreamReply* parse_reply(const CallResult& result) const;
  void apply_reply(const StreamReply& reply, ByteView response);
  void apply_failure(const CallResult& result);
  /// Keeps the first cause.
  void break_stream(Status status, std::string_view error_message, std::uint32_t error_code = 0);

  const Session session_;
  const MethodId method_;
  const Buffer name_;
  const Metadata metadata_;
  const Duration timeout_;
  const std::uint32_t max_outstanding_calls_;
  const Priority priority_;
  const ForkDetector fork_detector_;
  std::uint64_t stream_id_ = 0;
  /// Cancels the calls without a deadline, and ends the watchdog.
  std::stop_source stop_source_;

  mutable std::mutex mutex_;
  SendWindow window_;
  Phase phase_ = Phase::kOpen;
  StreamPosition unapplied_position_ = ~StreamPosition{0};
  Status status_ = Status::kOk;
  std::string error_message_;
  std::uint32_t error_code_ = 0;
  std::uint32_t outstanding_call_count_ = 0;
  std::size_t outstanding_bytes_ = 0;
  /// Of the chunks that succeeded in the watchdog's current interval, and in its previous one.
  std::size_t answered_bytes_ = 0;
  std::size_t previous_answered_bytes_ = 0;
  /// By position, the chunks that the session's queue refused, or the server for overload before their
  /// predecessors were confirmed. Each is sent again once they are, so that it needs no space in the reorder
  /// buffer. No later chunk starts meanwhile.
  std::map<StreamPosition, RefusedChunk> refused_chunks_;
  /// The refused chunk that need not wait for its predecessors.
  std::optional<StreamPosition> early_resend_position_;
  bool has_resend_waiter_ = false;
  /// No chunk starts until the session's queue has room.
  bool is_awaiting_capacity_ = false;
  bool is_advance_posted_ = false;
  bool is_probe_outstanding_ = false;
  /// Whether the server has replied since the watchdog last ran.
  bool has_new_reply_ = false;
  /// Since the last reply, without the refusals that are due to load.
  int failed_probe_count_ = 0;
  std::multimap<StreamPosition, CallCallback> callbacks_;
};

}  // namespace crpc::detail
