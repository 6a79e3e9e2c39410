#pragma once

#include <coroutine>
#include <functional>
#include <memory>
#include <stop_token>
#include <utility>

#include "crpc/call_callback.h"
#include "crpc/call_options.h"
#include "crpc/detail/braced_temporary.h"
#include "crpc/detail/session_backend.h"
#include "crpc/method_id.h"
#include "crpc/resolution.h"

namespace crpc {
namespace detail {
class StreamSender;
inline const std::stop_token kNoStopToken;
}  // namespace detail

/// The result of Session::call without a callback. `co_await` submits the call and resumes the
/// coroutine on the endpoint's thread, after a refusal too. Once the endpoint is destroyed it does not
/// suspend, so a loop that repeats calls must stop at Status::kClosed. It owns its request and metadata. If
/// the suspended coroutine is destroyed, the call continues and its result is discarded. `co_await` throws
/// Error if the object was awaited before or moved from.
class [[nodiscard]] CallAwaitable : public detail::ResultAwaiter {
 public:
  CallAwaitable(std::shared_ptr<detail::SessionBackend> backend, MethodId method, Buffer request,
                const CallOptions& options, const std::stop_token& stop_token)
      : backend_(std::move(backend)),
        request_(request.get_view()),
        storage_(std::move(request)),
        timeout_(options.timeout),
        deadline_(options.deadline),
        method_(method),
        priority_(options.priority),
        waits_for_ready_(options.wait_for_ready) {
    if (options.record_timing || options.on_resolution || options.track_resolution ||
        !options.metadata.empty() || stop_token.stop_possible()) [[unlikely]]
      create_extension(options, stop_token);
  }
  /// Copies `request`. If that fails, awaiting the object gives Status::kResourceExhausted.
  CallAwaitable(std::shared_ptr<detail::SessionBackend> backend, MethodId method, ByteView request,
                const CallOptions& options, const std::stop_token& stop_token);

  bool await_suspend(std::coroutine_handle<> coroutine);
  [[nodiscard]] CallResult await_resume() {
    CallResult result = take_result();
    if (extension_) attach_resolution(result);
    return result;
  }

 private:
  template <class Response>
  friend class TypedAwaitable;
  friend class detail::StreamSender;
  /// What most calls do not need. Every byte of this object is one more in the caller's coroutine frame.
  struct Extension;
  struct ExtensionDeleter {
    void operator()(Extension* extension) const noexcept;
  };

  void create_extension(const CallOptions& options, const std::stop_token& stop_token);
  /// Makes awaiting this object give Status::kResourceExhausted.
  void record_allocation_failure(const CallOptions& options, const std::stop_token& stop_token);
  void attach_resolution(CallResult& result);
  detail::Submission make_submission() const;
  void submit_extended_call(CallCallback&& callback);

  std::shared_ptr<detail::SessionBackend> backend_;
  ByteView request_;
  Buffer storage_;
  std::unique_ptr<Extension, ExtensionDeleter> extension_;
  Timeout timeout_;
  TimePoint deadline_;
  MethodId method_;
  Priority priority_;
  bool waits_for_ready_;
  detail::StreamRole stream_role_ = detail::StreamRole::kNone;
};

/// A handle for unordered calls to one server, with its own slots, credits and queue. Copies
/// refer to the same session. Calls in progress continue after the last handle is destroyed.
///
/// A session of a Client is thread-safe. A session of an Endpoint belongs to that endpoint's thread: its
/// members throw Error while another thread runs the endpoint.
class Session {
 public:
  /// An empty handle, whose other members throw Error.
  Session() = default;
  explicit Session(std::shared_ptr<detail::SessionBackend> backend) : backend_(std::move(backend)) {}
  explicit operator bool() const { return backend_ != nullptr; }

  /// Copies `request` and submits the call. `callback` runs exactly once, by the deadline, on the
  /// endpoint's thread. A call that is refused locally (queue full, too large, closed) may complete on
  /// the calling thread before this function returns. A callback that resubmits must stop at
  /// Status::kClosed, which every later call gets too.
  CallId call(MethodId method, ByteView request, const CallOptions& options, CallCallback callback) const {
    return get_backend().submit_call({.method = method, .request = request}, options, std::move(callback));
  }
  /// As above, without copying a large request.
  CallId call(MethodId method, const Buffer& request, const CallOptions& options,
              CallCallback callback) const {
    return get_backend().submit_call({.method = method, .request = request.get_view(), .storage = &request},
                                     options, std::move(callback));
  }

  CallAwaitable call(MethodId method, ByteView request, const CallOptions& options = kDefaultOptions) const {
    return call(method, request, options, detail::kNoStopToken);
  }
  CallAwaitable call(MethodId method, const Buffer& request,
                     const CallOptions& options = kDefaultOptions) const {
    return call(method, request, options, detail::kNoStopToken);
  }
  /// As above. A stop request, from any thread, has the effect of cancel; if it precedes `co_await`, the
  /// call is not submitted.
  CallAwaitable call(MethodId method, ByteView request, const CallOptions& options,
                     const std::stop_token& stop_token) const {
    return {share_backend(), method, request, options, stop_token};
  }
  CallAwaitable call(MethodId method, const Buffer& request, const CallOptions& options,
                     const std::stop_token& stop_token) const {
    return {share_backend(), method, request, options, stop_token};
  }
  // GCC 12 would destroy these options twice inside `co_await`. Declare them as a variable.
  template <class Request = ByteView, detail::OwningTemporary<CallOptions> Options>
  void call(MethodId, const Request&, Options&&, const std::stop_token& = {}) const = delete;
  void call(MethodId, ByteView, detail::BracedOnResolution, const std::stop_token& = {}) const = delete;
  void call(MethodId, const Buffer&, detail::BracedOnResolution, const std::stop_token& = {}) const = delete;

  /// Submits the call and waits for it; a session of an Endpoint runs the event loop meanwhile. Inside
  /// a callback or an inline handler it fails at once with Status::kWouldDeadlock.
  [[nodiscard]] CallResult call_blocking(MethodId method, ByteView request,
                                         const CallOptions& options = {}) const {
    return submit_and_wait({.method = method, .request = request}, options);
  }
  [[nodiscard]] CallResult call_blocking(MethodId method, const Buffer& request,
                                         const CallOptions& options = {}) const {
    return submit_and_wait({.method = method, .request = request.get_view(), .storage = &request}, options);
  }

  /// Completes the call with Status::kCancelled, unless it completes otherwise first.
  void cancel(CallId id) const { get_backend().cancel_call(id); }

  /// Runs `callback` once, on the endpoint's thread, when the queue can accept a request of
  /// `request_bytes` or the session is closed. The capacity is not reserved.
  void notify_on_capacity(std::size_t request_bytes, OnceCallback<> callback) const {
    get_backend().notify_on_capacity(request_bytes, std::move(callback));
  }

  /// Completes every current and later call of the session with Status::kClosed.
  void close() const { get_backend().close_session(); }

  /// For adapters that forward calls to a session.
  detail::SessionBackend& get_backend() const { return *share_backend(); }

 private:
  const std::shared_ptr<detail::SessionBackend>& share_backend() const {
    if (!backend_) throw_empty_error();
    return backend_;
  }
  [[noreturn]] static void throw_empty_error();
  CallResult submit_and_wait(const detail::Submission& submission, const CallOptions& options) const;

  static inline const CallOptions kDefaultOptions{};

  std::shared_ptr<detail::SessionBackend> backend_;
};

}  // namespace crpc
