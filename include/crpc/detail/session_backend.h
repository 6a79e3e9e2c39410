#pragma once

#include <functional>
#include <memory>

#include "crpc/call_callback.h"
#include "crpc/call_options.h"
#include "crpc/method_id.h"

namespace crpc::detail {

class RetryBudget;
class RetryHandler;

/// Which messages of a stream a call carries.
enum class StreamRole : std::uint8_t {
  kNone,
  /// The oldest unconfirmed ones. Only the stream's window counts their bytes, so that no other call starves
  /// it.
  kOldestChunk,
  /// After Status::kQueueFull or kServerOverloaded, the writer repeats the call once it is the oldest.
  kLaterChunk,
  /// No messages. Like the other calls of a stream, it is not balanced.
  kControl,
};

/// A call as it is passed to a backend. Its pointers are borrowed until the backend returns.
struct Submission {
  MethodId method = 0;
  ByteView request;
  const Buffer* storage = nullptr;  ///< If set, holds exactly `request`.
  CallId id = 0;                    ///< Zero lets the backend assign the id.
  TimePoint submit_time{};          ///< The start of the timeout. The default is the current time.
  StreamRole stream_role = StreamRole::kNone;
  bool is_retry = false;  ///< An earlier attempt has failed, so another address is preferred.
  /// Takes over the call unless it is executed. It excludes `record_timing`. A backend may return the id zero
  /// for such a call, and has then not taken its callback.
  RetryHandler* retry_handler = nullptr;
  /// Set instead for an attempt that its retrying session already holds, and could follow with another. It
  /// requires `on_resolution`.
  RetryHandler* attempt_owner = nullptr;
};

/// Orders a redirect, by the start of the attempt that it answers, against other choices of a server.
struct AttemptStart {
  TimePoint time{};
  std::uint64_t name_change_count = 0;  ///< From NameState::get_change_count.
};

/// The implementation behind Session: an endpoint's own session, or a Client's proxy for one.
class SessionBackend {
 public:
  virtual ~SessionBackend() = default;
  /// Once another thread can run `callback`, the arguments and this object may be destroyed.
  virtual CallId submit_call(const Submission& submission, const CallOptions& options,
                             CallCallback&& callback) = 0;
  virtual CallResult call_blocking(const Submission& submission, const CallOptions& options) = 0;
  virtual void cancel_call(CallId id) = 0;
  virtual void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) = 0;
  virtual void close_session() = 0;
  /// True if a Submission may come from gather_buffers, because nothing reads its `request`.
  virtual bool can_gather() const { return false; }
  /// True if every further call gets Status::kClosed.
  virtual bool has_closed() const = 0;
  /// Runs `continuation` on the endpoint's thread, in a later poll or when the endpoint is destroyed.
  /// Returns false, and discards it, if that destruction has begun.
  virtual bool post_continuation(std::function<void()> continuation) = 0;
  /// Asks whether the endpoint's thread can take on the retry of a call that has just failed on this thread.
  virtual bool admit_retry() { return true; }
  /// Returns the budget that the endpoint's retrying sessions to this server share, or null if there is none.
  virtual std::shared_ptr<RetryBudget> share_retry_budget(double /*ratio*/, std::uint32_t /*burst*/) {
    return nullptr;
  }
  /// Returns a second session to the same name, on the same thread, whose untransmitted calls now go to
  /// `address`, unless a change of the name or the redirect of another attempt is later than `attempt_start`.
  /// It is always the same one, and closes with this session. Returns null if this session must
  /// stay with its server. Requires a continuation of a session that has had an answer.
  virtual std::shared_ptr<SessionBackend> follow_redirect(const Address& /*address*/,
                                                          const AttemptStart& /*attempt_start*/) {
    return nullptr;
  }
  /// False while no server has accepted a connection of this session. Requires the endpoint's thread.
  virtual bool has_connection() const = 0;
  /// Runs `task` where it may use this session: at once if the calling thread may, or else in a later poll
  /// unless the endpoint is destroyed first. Thread-safe.
  virtual void dispatch_task(const std::function<void()>& task) { task(); }
  /// True if the event loop runs concurrently with a blocking caller, as that of a Client does.
  virtual bool has_own_thread() const = 0;
  /// Runs the event loop until `condition` holds or `timeout` passes. Requires !has_own_thread().
  virtual void run_loop_until(const std::function<bool()>& condition, Duration timeout) = 0;
  /// Reads the clock of the session's endpoint.
  virtual TimePoint get_time() const = 0;

  /// How long call_blocking runs the event loop after an immediate refusal. Otherwise the refusals of a
  /// caller that repeats the call would never end.
  static constexpr Duration kRefusalWait = std::chrono::microseconds(1);
};

}  // namespace crpc::detail
