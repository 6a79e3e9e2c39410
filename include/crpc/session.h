#pragma once

#include <atomic>
#include <coroutine>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "crpc/call_callback.h"
#include "crpc/call_options.h"
#include "crpc/detail/session_backend.h"

namespace crpc {

/// The result of Session::call without a callback. `co_await` submits the call and resumes the
/// coroutine where a callback would run. A request passed as a view must stay valid until then.
class [[nodiscard]] CallAwaitable {
 public:
  CallAwaitable(std::shared_ptr<detail::SessionBackend> backend, MethodId method, ByteView request,
                Buffer storage, CallOptions options)
      : backend_(std::move(backend)),
        method_(method),
        request_(request),
        storage_(std::move(storage)),
        options_(std::move(options)) {}

  bool await_ready() const noexcept { return false; }
  bool await_suspend(std::coroutine_handle<> coroutine);
  CallResult await_resume() const { return *result_; }

 private:
  std::shared_ptr<detail::SessionBackend> backend_;
  MethodId method_;
  ByteView request_;
  Buffer storage_;
  CallOptions options_;
  std::optional<CallResult> result_;
  /// Set by the first of await_suspend and the callback to finish; the second resumes the coroutine.
  std::atomic<bool> rendezvous_{false};
};

/// A handle to a stream of unordered calls to one server, with its own slots, credits and queue. Copies
/// refer to the same session. Calls in progress continue after the last handle is destroyed.
///
/// A session of a Client is thread-safe. A session of an Endpoint belongs to that endpoint's thread.
class Session {
 public:
  /// An empty handle, which can only be assigned to.
  Session() = default;
  explicit Session(std::shared_ptr<detail::SessionBackend> backend) : backend_(std::move(backend)) {}
  explicit operator bool() const { return backend_ != nullptr; }

  /// Copies `request` and submits the call. `callback` runs exactly once, by the deadline, on the
  /// endpoint's thread. A call that is refused locally (queue full, too large, closed) may complete on
  /// the calling thread before this function returns. A callback that resubmits must stop at
  /// Status::kClosed, which every later call gets too.
  CallId call(MethodId method, ByteView request, const CallOptions& options, CallCallback callback) const {
    return backend_->submit_call({.method = method, .request = request}, options, std::move(callback));
  }
  /// As above, without copying a large request.
  CallId call(MethodId method, const Buffer& request, const CallOptions& options,
              CallCallback callback) const {
    return backend_->submit_call({.method = method, .request = request.get_view(), .storage = &request},
                                 options, std::move(callback));
  }

  CallAwaitable call(MethodId method, ByteView request, const CallOptions& options = kDefaultOptions) const {
    return {backend_, method, request, Buffer(), options};
  }
  CallAwaitable call(MethodId method, const Buffer& request,
                     const CallOptions& options = kDefaultOptions) const {
    return {backend_, method, request.get_view(), request, options};
  }

  /// Submits the call and waits for it; a session of an Endpoint runs the event loop meanwhile. Inside
  /// a callback or an inline handler it fails at once with Status::kWouldDeadlock.
  CallResult call_blocking(MethodId method, ByteView request, const CallOptions& options = {}) const {
    return backend_->call_blocking({.method = method, .request = request}, options);
  }
  CallResult call_blocking(MethodId method, const Buffer& request, const CallOptions& options = {}) const {
    return backend_->call_blocking({.method = method, .request = request.get_view(), .storage = &request},
                                   options);
  }

  /// Completes the call with Status::kCancelled, unless it completes otherwise first.
  void cancel(CallId id) const { backend_->cancel_call(id); }

  /// Runs `callback` once, on the endpoint's thread, when the queue can accept a request of
  /// `request_bytes` or the session is closed. The capacity is not reserved.
  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) const {
    backend_->notify_on_capacity(request_bytes, std::move(callback));
  }

  /// Completes every current and later call of the session with Status::kClosed.
  void close() const { backend_->close_session(); }

  /// For adapters that forward calls to a session.
  detail::SessionBackend& get_backend() const { return *backend_; }

 private:
  static inline const CallOptions kDefaultOptions{};

  std::shared_ptr<detail::SessionBackend> backend_;
};

}  // namespace crpc
