#pragma once

#include <concepts>
#include <functional>
#include <string_view>
#include <utility>

#include "crpc/address.h"
#include "crpc/buffer.h"
#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc {
namespace detail {

struct Reply {
  Status status = Status::kOk;
  Execution execution = Execution::kExecuted;
  ByteView payload;                 ///< The response, or an error message.
  const Buffer* storage = nullptr;  ///< If set, holds exactly `payload`.
};

/// The implementation behind ServerCall: on the dispatcher's stack at first, on the heap once moved.
class CallContext {
 public:
  /// Each of these two ends the caller's use of the context.
  virtual void send_reply(const Reply& reply) = 0;
  virtual void drop_call() noexcept = 0;
  /// Returns a context that outlives the handler's invocation.
  virtual CallContext* defer_call() = 0;
  virtual bool is_cancelled() const = 0;
  virtual TimePoint get_time() const = 0;

  ByteView request;
  const Buffer* request_storage = nullptr;
  const Address* peer = nullptr;
  TimePoint deadline;
  MethodId method = 0;

 protected:
  ~CallContext() = default;
};

}  // namespace detail

/// One received call. Answer it once, with respond, fail or refuse; afterwards the object is empty, its
/// request is invalid and its other members throw Error. To answer later, from any thread, move it out
/// of the handler: the first move must happen on the handler's thread, and copies a small request.
/// Destroying an unanswered call answers it with Status::kHandlerError.
class ServerCall {
 public:
  ServerCall() = default;
  explicit ServerCall(detail::CallContext& context) : context_(&context) {}
  ServerCall(ServerCall&& other) noexcept : context_(other ? other.take_context().defer_call() : nullptr) {}
  ServerCall& operator=(ServerCall&& other) noexcept {
    ServerCall moved(std::move(other));
    std::swap(context_, moved.context_);
    return *this;
  }
  ~ServerCall() {
    if (context_ != nullptr) context_->drop_call();
  }

  /// True until the call is answered or moved from.
  explicit operator bool() const { return context_ != nullptr; }

  ByteView request() const { return get_context().request; }
  /// Returns the request as a Buffer. A request of more than one datagram is not copied.
  Buffer share_request() const {
    const Buffer* storage = get_context().request_storage;
    return storage != nullptr ? *storage : Buffer::copy_from(request());
  }
  MethodId get_method() const { return get_context().method; }
  Address get_peer() const { return *get_context().peer; }
  TimePoint get_deadline() const { return get_context().deadline; }
  Duration get_remaining_time() const { return get_deadline() - get_context().get_time(); }
  /// True once the client has cancelled or timed out, or its connection is gone. The call must still be
  /// answered: the answer resolves the client's unknown outcome.
  bool is_cancelled() const { return get_context().is_cancelled(); }

  /// Copies `response` and sends it.
  void respond(ByteView response) { take_context().send_reply({.payload = response}); }
  /// Sends a large response without copying it.
  void respond(const Buffer& response) {
    take_context().send_reply({.payload = response.get_view(), .storage = &response});
  }
  /// Answers with Status::kHandlerError and Execution::kExecuted. `message` is cut at 400 bytes.
  void fail(std::string_view message) {
    take_context().send_reply({Status::kHandlerError, Execution::kExecuted, as_bytes(message)});
  }
  /// Answers with Execution::kNotExecuted, which lets the client issue the call again. Use it only if
  /// the call has had no effect.
  void refuse(std::string_view message, Status status = Status::kUnavailable) {
    if (status == Status::kOk) throw Error("ServerCall::refuse: status must not be kOk");
    take_context().send_reply({status, Execution::kNotExecuted, as_bytes(message)});
  }

 private:
  friend class Handler;

  detail::CallContext& get_context() const {
    if (context_ == nullptr) throw Error("ServerCall is empty: it was already answered or moved from");
    return *context_;
  }
  detail::CallContext& take_context() {
    detail::CallContext& context = get_context();
    context_ = nullptr;
    return context;
  }

  detail::CallContext* context_ = nullptr;
};

/// See Endpoint::set_prefetch_callback.
using PrefetchCallback = std::function<void(MethodId method, ByteView request)>;

/// Holds any copyable callable that takes a ServerCall, and constructs that argument in place.
class Handler {
 public:
  Handler() = default;

  template <class Function>
  requires(!std::same_as<Function, Handler> && std::invocable<Function&, ServerCall>)
      Handler(Function function)  // NOLINT(google-explicit-constructor)
      : function_([function = std::move(function)](detail::CallContext& context) mutable {
          function(ServerCall(context));
        }) {}

  explicit operator bool() const { return static_cast<bool>(function_); }
  void invoke(detail::CallContext& context) const { function_(context); }
  /// Passes `call` on to this handler without deferring it.
  void forward_call(ServerCall& call) const { function_(call.take_context()); }

 private:
  std::function<void(detail::CallContext&)> function_;
};

}  // namespace crpc
