#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "crpc/address.h"
#include "crpc/buffer.h"
#include "crpc/call_result.h"
#include "crpc/callback.h"
#include "crpc/detail/copy_bytes.h"
#include "crpc/detail/coroutine_traits.h"
#include "crpc/metadata.h"
#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc {
namespace detail {

class HeldCalls;

struct Reply {
  Status status = Status::kOk;
  Execution execution = Execution::kExecuted;
  ByteView payload;                 ///< The response, or an error message.
  const Buffer* storage = nullptr;  ///< If set, holds exactly `payload`.
  std::uint32_t error_code = 0;
  bool is_retry_exhausted = false;  ///< See Completion. Requires Status::kUnavailable.
};

/// Returns the reply for a handler that threw or dropped its call. It may have done any part of its work.
inline Reply make_abort_reply(std::string_view message) {
  return {Status::kHandlerAborted, Execution::kUnknown, as_bytes(message)};
}

/// Space in the outgoing datagram, into which a handler copies a small response without a virtual call. A
/// copy has no space, so a context that wraps another sees every reply.
struct ResponseSpace {
  static constexpr std::size_t kUnused = ~std::size_t{0};

  ResponseSpace() = default;
  ResponseSpace(const ResponseSpace& /*other*/) {}
  // NOLINTNEXTLINE(bugprone-unhandled-self-assignment)
  ResponseSpace& operator=(const ResponseSpace& /*other*/) { return *this; }
  ~ResponseSpace() = default;

  std::byte* data = nullptr;
  /// A response must be shorter than this.
  std::size_t size_limit = 0;
  std::size_t used_bytes = kUnused;
};

/// When a deferred or held call passed the stages that it has. For the SlowCallLog.
struct StageTimes {
  /// A worker or the log thread took the call.
  TimePoint dispatch_time{};
  TimePoint commit_time{};
};

/// The implementation behind ServerCall: on the dispatcher's stack at first, on the heap once moved.
class CallContext {
 public:
  /// Each of these two ends the caller's use of the context.
  virtual void send_reply(const Reply& reply) = 0;
  virtual void drop_call() noexcept = 0;
  /// Returns a context that outlives the handler's invocation.
  virtual CallContext* defer_call() = 0;
  /// Ends the caller's use of the context if it returns true.
  virtual bool withhold_response(ResponseGroupId /*group_id*/, ByteView /*response*/) { return false; }
  virtual void record_stage_times(const StageTimes& /*times*/) {}
  /// True if a Reply may come from gather_buffers, because nothing reads its `payload`.
  virtual bool can_gather() const { return false; }
  virtual bool is_cancelled() const = 0;
  virtual TimePoint get_time() const = 0;

  ByteView request;
  ResponseSpace response_space;
  const Buffer* request_storage = nullptr;
  ByteView metadata;
  const Address* peer = nullptr;
  std::string_view identity;  ///< Valid until the process exits.
  /// Of the socket that runs the inline handler. Null once the call is deferred.
  HeldCalls* held_calls = nullptr;
  TimePoint deadline;
  MethodId method = 0;
  std::uint32_t key_id = 0;

 protected:
  ~CallContext() = default;
};

/// Ends a call that was destroyed without an answer.
void drop_unanswered_call(CallContext& context) noexcept;
/// Runs `destroy_handler` inside a catch block. The calls that it drops fail with the exception's message.
void fail_dropped_calls(const std::function<void()>& destroy_handler);

#if defined(__SANITIZE_ADDRESS__)
#define CRPC_HAS_ADDRESS_SANITIZER 1
#elif defined(__has_feature)
#define CRPC_HAS_ADDRESS_SANITIZER __has_feature(address_sanitizer)
#else
#define CRPC_HAS_ADDRESS_SANITIZER 0
#endif

}  // namespace detail

/// One received call. Answer it once, with respond, fail, refuse, report_unknown_outcome or forward_result;
/// afterwards the object is empty, its request is invalid and its other members throw Error. To answer later,
/// from any thread, move it out of the handler: the first move must happen on the handler's thread, and
/// copies a small request. Destroying an unanswered call answers it with Status::kHandlerAborted.
class ServerCall {
 public:
  ServerCall() = default;
  explicit ServerCall(detail::CallContext& context) : context_(&context) {}
  ServerCall(ServerCall&& other) noexcept : context_(other ? other.take_context().defer_call() : nullptr) {}
  ServerCall& operator=(ServerCall&& other) noexcept {
    ServerCall moved(std::move(other));
    std::swap(context_, moved.context_);
    request_copy_.reset();
    return *this;
  }
  ~ServerCall() {
    if (context_ != nullptr) detail::drop_unanswered_call(*context_);
  }

  /// True until the call is answered or moved from.
  explicit operator bool() const { return context_ != nullptr; }

  /// The view is valid until this object is answered, moved from or destroyed.
  ByteView request() const {
    const detail::CallContext& context = get_context();
#if CRPC_HAS_ADDRESS_SANITIZER
    if (context.request_storage == nullptr) {
      if (!request_copy_) {
        request_copy_ = std::make_unique<std::byte[]>(context.request.size());
        std::copy(context.request.begin(), context.request.end(), request_copy_.get());
      }
      return {request_copy_.get(), context.request.size()};
    }
#endif
    return context.request;
  }
  /// Returns the request as a Buffer. A request of more than one datagram is not copied.
  Buffer share_request() const {
    const Buffer* storage = get_context().request_storage;
    return storage != nullptr ? *storage : Buffer::copy_from(get_context().request);
  }
  MethodId get_method() const { return get_context().method; }
  Address get_peer() const { return *get_context().peer; }
  /// Returns the name that this server's credentials give to the caller's key, or "" for a key without a name
  /// and on an insecure server. The view stays valid until the process exits.
  std::string_view get_identity() const { return get_context().identity; }
  /// Returns CallOptions::metadata of the caller. The view is valid as long as that of request().
  MetadataView get_metadata() const { return MetadataView(get_context().metadata); }
  TimePoint get_deadline() const { return get_context().deadline; }
  Duration get_remaining_time() const { return get_deadline() - get_context().get_time(); }
  /// True once the client has cancelled or timed out, or its connection is gone. The call must still be
  /// answered: the answer resolves the client's unknown outcome.
  bool is_cancelled() const { return get_context().is_cancelled(); }

  /// Copies `response` and sends it.
  void respond(ByteView response) {
    detail::ResponseSpace& space = get_context().response_space;
    if (response.size() >= space.size_limit) [[unlikely]]
      return send_reply({.payload = response});
    context_ = nullptr;
    space.used_bytes = response.size();
    detail::copy_bytes(space.data, response);
    if (CRPC_HAS_ADDRESS_SANITIZER) request_copy_.reset();
  }
  /// Sends a response of `size` bytes that `write_response(std::span<std::byte>)` fills completely. That
  /// saves a copy: the span is usually in the outgoing datagram. The request stays valid meanwhile, but
  /// `write_response` must not answer or move the call.
  template <detail::NonCoroutineFunction<std::span<std::byte>> WriteResponse>
  void respond_in_place(std::size_t size, WriteResponse write_response) {
    detail::ResponseSpace& space = get_context().response_space;
    if (size >= space.size_limit) [[unlikely]]
      return respond_with_copy(size, std::move(write_response));
    write_response(std::span(space.data, size));
    take_context().response_space.used_bytes = size;
  }
  /// Sends a large response without copying it.
  void respond(const Buffer& response) { send_reply({.payload = response.get_view(), .storage = &response}); }
  /// Copies `response`, and sends it at the next Endpoint::send_withheld_responses(`group_id`). Until then
  /// the call counts as deferred, at a fraction of the cost of moving it; this suits a group commit. Returns
  /// false and changes nothing if the call was moved, is timed, has a reply observer, or exceeds a datagram
  /// in either direction. Move the call then, and respond later.
  [[nodiscard]] bool try_withhold_response(ResponseGroupId group_id, ByteView response) {
    if (!get_context().withhold_response(group_id, response)) return false;
    context_ = nullptr;
    return true;
  }
  /// Declines the call: answers with Status::kHandlerError and Execution::kExecuted. `message` is cut at 400
  /// bytes. The application defines `error_code`; see CallResult::get_error_code.
  void fail(std::string_view message, std::uint32_t error_code = 0) {
    send_reply({Status::kHandlerError, Execution::kExecuted, as_bytes(message), nullptr, error_code});
  }
  /// Answers with Execution::kNotExecuted, which lets the client issue the call again. Use it only if
  /// the call has had no effect. Status::kPermissionDenied also reports a SecurityEvent.
  void refuse(std::string_view message, Status status = Status::kUnavailable, std::uint32_t error_code = 0) {
    if (status == Status::kOk || status == Status::kOutcomeUnknown || status == Status::kHandlerAborted)
      throw Error("ServerCall::refuse: status must not be kOk, kOutcomeUnknown or kHandlerAborted");
    if (status == Status::kRedirected) throw Error("ServerCall::refuse: use redirect for kRedirected");
    send_reply({status, Execution::kNotExecuted, as_bytes(message), nullptr, error_code});
  }
  /// Refuses with Status::kRedirected: another server of the same service, such as the new primary, should
  /// get this call and the session's later ones. Throws Error if `address` has a wildcard IP or port 0.
  void redirect(const Address& address, std::string_view message = {});
  /// Answers with Status::kOutcomeUnknown and Execution::kUnknown: the call may or may not have taken effect,
  /// as after a nested call with an unknown outcome. The answer is final, so the resolution is unknown too.
  void report_unknown_outcome(std::string_view message) {
    send_reply({Status::kOutcomeUnknown, Execution::kUnknown, as_bytes(message)});
  }
  /// Answers with the response or error of a nested call, and keeps its Execution and error code. Use it only
  /// if the nested call is this call's only effect.
  void forward_result(const CallResult& result);

  /// Runs `observer` with the answer, on the thread that answers or drops this call, before the answer is
  /// sent. An exception that leaves it terminates the process.
  void add_reply_observer(OnceCallback<const CallResult&> observer);

  /// For adapters: returns the id of the caller's key.
  friend std::uint32_t get_key_id(const ServerCall& call) { return call.get_context().key_id; }
  /// For typed messages. See CallContext.
  friend bool accepts_gathered_reply(const ServerCall& call) { return call.get_context().can_gather(); }
  friend const Buffer* get_request_storage(const ServerCall& call) {
    return call.get_context().request_storage;
  }
  /// For adapters that queue a call.
  friend void record_stage_times(ServerCall& call, const detail::StageTimes& times) {
    call.get_context().record_stage_times(times);
  }
  /// For adapters that forward a reply.
  void send_reply(const detail::Reply& reply) {
    const std::unique_ptr<std::byte[]> request_copy = std::move(request_copy_);
    take_context().send_reply(reply);
  }

 private:
  friend class Handler;
  friend class detail::HeldCalls;

  template <class WriteResponse>
  [[gnu::noinline]] void respond_with_copy(std::size_t size, WriteResponse write_response) {
    std::array<std::byte, 2048> small_response;
    if (size <= small_response.size()) {
      write_response(std::span(small_response.data(), size));
      return respond(ByteView(small_response.data(), size));
    }
    const Buffer response(size);
    write_response(std::span(response.data(), size));
    respond(response);
  }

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
  /// Set only under AddressSanitizer, which cannot detect a stale view of the reused receive buffer. It is
  /// always declared, so that a program and the library agree on the layout.
  mutable std::unique_ptr<std::byte[]> request_copy_;
};

/// Takes a method and a request; see Endpoint::set_prefetch_callback.
using PrefetchCallback = Callback<MethodId, ByteView>;

namespace detail {

/// Runs a coroutine handler to its end. It owns `function` and `call` meanwhile, so that the
/// coroutine's captures and reference parameters stay valid.
template <class Function>
DetachedTask run_coroutine_handler(std::shared_ptr<Function> function, ServerCall call) {
  std::optional<std::invoke_result_t<Function&, ServerCall>> task;
  try {
    task.emplace((*function)(std::move(call)));
    auto& started_task = *task;
    co_await started_task;  // NOLINT(bugprone-use-after-move): reported for the coroutine's parameters.
  } catch (...) {
    fail_dropped_calls([&] {
      task.reset();
      call = ServerCall();
    });
  }
}

template <class Function, class... Arguments>
concept TaskFunction = std::same_as<std::invoke_result_t<Function&, Arguments...>, Task<>>;

}  // namespace detail

/// Holds any copyable callable that takes a ServerCall, and constructs that argument in place. A coroutine
/// must return Task<>; it starts at once, and its captures live until it ends.
class Handler {
 public:
  Handler() = default;

  template <class Function>
  requires(!std::same_as<Function, Handler> && detail::NonCoroutineFunction<Function, ServerCall>)
      Handler(Function function)  // NOLINT(google-explicit-constructor)
      : is_mutable_(detail::MutableFunction<Function, ServerCall>),
        may_hide_state_(detail::may_hide_state(function)) {
    if (detail::is_empty_callable(function)) return;
    function_ = [function = std::move(function)](detail::CallContext& context) mutable {
      function(ServerCall(context));
    };
  }

  template <detail::TaskFunction<ServerCall> Function>
  Handler(Function function)  // NOLINT(google-explicit-constructor)
      : is_mutable_(detail::MutableFunction<Function, ServerCall>),
        may_hide_state_(detail::may_hide_state(function)) {
    if (detail::is_empty_callable(function)) return;
    function_ = [function = std::make_shared<Function>(std::move(function))](detail::CallContext& context) {
      detail::run_coroutine_handler(function, ServerCall(context));
    };
  }

  /// True if the callable may modify its own members, so that several threads cannot run it.
  bool is_mutable() const { return is_mutable_; }
  /// True if the callable is a std::function, whose type does not show whether it is_mutable.
  bool may_hide_state() const { return may_hide_state_; }
  explicit operator bool() const { return static_cast<bool>(function_); }
  void invoke(detail::CallContext& context) const { function_(context); }
  /// Passes `call` on to this handler without deferring it.
  void forward_call(ServerCall& call) const { function_(call.take_context()); }

 private:
  template <class Request, class Response>
  friend struct Method;

  std::function<void(detail::CallContext&)> function_;
  bool is_mutable_ = false;
  bool may_hide_state_ = false;
};

}  // namespace crpc
