#pragma once

#include <array>
#include <concepts>
#include <coroutine>
#include <cstring>
#include <new>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "crpc/detail/plain_message.h"
#include "crpc/method_id.h"
#include "crpc/method_options.h"
#include "crpc/server_call.h"
#include "crpc/session.h"
#include "crpc/task.h"

namespace crpc {

/// Converts a default-constructible `Message` to and from bytes. A specialization has three members:
///
///     static std::size_t get_encoded_size(const Message& message);
///     static void encode_message(const Message& message, std::span<std::byte> output);
///     static bool decode_message(ByteView input, Message& message);
///
/// encode_message directly follows get_encoded_size, and `output` has that size. A decoded message may refer
/// to `input`, which the library keeps: for a request until its call is answered, and for a response as long
/// as the TypedResult. If it never does, add `static constexpr bool kCopiesInput = true;`, which is faster.
template <class Message>
struct Codec {
  static_assert(
      sizeof(Message) == 0,
      "this message type needs a specialization of crpc::Codec: it is not trivially copyable, or it "
      "may hold a pointer, a view such as std::string_view, or a union. If it only is or contains a "
      "class with a constructor or private members, and that class holds no pointer, add `template <> inline "
      "constexpr bool crpc::kHasNoPointers<Class> = true;`");
};

/// Sends the object representation, so both peers need the same layout and byte order. Decoding checks only
/// the size. An empty struct has no bytes. Derive a Codec from it for a type that holds no pointer, but that
/// the compiler cannot check: one with a union, a constructor that is not constexpr or, in Clang, a
/// bit-field. The padding of such a type is sent as it is.
template <class Message>
requires std::is_trivially_copyable_v<Message>
struct BytewiseCodec {
  static constexpr bool kCopiesInput = true;
  static constexpr std::size_t kSize = std::is_empty_v<Message> ? 0 : sizeof(Message);

  static std::size_t get_encoded_size(const Message& /*message*/) { return kSize; }
  static void encode_message(const Message& message, std::span<std::byte> output) {
    if constexpr (kSize != 0) detail::copy_without_padding(message, output.data());
  }
  static bool decode_message(ByteView input, Message& message) {
    if (input.size() != kSize) return false;
    if constexpr (kSize != 0) std::memcpy(&message, input.data(), kSize);
    return true;
  }
};

/// A trivially copyable type without pointers, views and unions; see also kHasNoPointers. Its padding is sent
/// as zeros; if the compiler cannot locate that, encoding does not compile.
template <detail::PlainMessage Message>
struct Codec<Message> : BytewiseCodec<Message> {
  static void encode_message(const Message& message, std::span<std::byte> output) {
    if constexpr (!std::is_empty_v<Message>) detail::require_exact_value_mask<Message>();
    BytewiseCodec<Message>::encode_message(message, output);
  }
};

template <>
struct Codec<std::string> {
  static constexpr bool kCopiesInput = true;

  static std::size_t get_encoded_size(const std::string& message) { return message.size(); }
  static void encode_message(const std::string& message, std::span<std::byte> output) {
    std::memcpy(output.data(), message.data(), output.size());
  }
  static bool decode_message(ByteView input, std::string& message) {
    message = as_text(input);
    return true;
  }
};

namespace detail {

/// A message type whose Codec states that a decoded value does not refer to the encoded bytes.
template <class Message>
concept CopiedMessage = requires {
  requires Codec<Message>::kCopiesInput;
};

/// A message type whose Codec can send and receive a part of it without a copy; see WithAttachment.
template <class Message>
concept SharedMessage = requires(const Message& message) {
  Codec<Message>::gather_message(message);
};

/// `storage` is null or holds exactly `input`.
template <class Message>
bool decode_stored_message(ByteView input, [[maybe_unused]] const Buffer* storage, Message& message) {
  if constexpr (SharedMessage<Message>) {
    return Codec<Message>::decode_message(input, message, storage);
  } else {
    return Codec<Message>::decode_message(input, message);
  }
}

/// An encoded request: in place if it is small, otherwise in a Buffer that the library shares.
class EncodedMessage {
 public:
  template <class Message>
  EncodedMessage(const Message& message, [[maybe_unused]] const Session& session)
      : size_(Codec<Message>::get_encoded_size(message)) {
    if (size_ <= kInlineBytes) {
      Codec<Message>::encode_message(message, {inline_bytes_.data(), size_});
    } else {
      try {
        if constexpr (SharedMessage<Message>) {
          if (session.get_backend().can_gather()) buffer_ = Codec<Message>::gather_message(message);
          if (!buffer_.empty()) return;
        }
        buffer_ = Buffer(size_);
        Codec<Message>::encode_message(message, {buffer_.data(), size_});
      } catch (const std::bad_alloc&) {
        buffer_ = Buffer();
      }
    }
  }

  /// True if encoding a large message threw std::bad_alloc. The object then has no bytes.
  bool has_allocation_failed() const { return size_ > kInlineBytes && buffer_.empty(); }

  ByteView get_view() const {
    return size_ <= kInlineBytes ? ByteView(inline_bytes_.data(), size_) : buffer_.get_view();
  }

  /// Returns an empty Buffer for a small message.
  const Buffer& get_buffer() const { return buffer_; }

  /// Returns the space for a small message, which may be overwritten once the message is no longer needed.
  std::span<std::byte> get_inline_space() { return inline_bytes_; }

  /// Calls `function` with a ByteView or a Buffer.
  template <class Function>
  auto visit_bytes(Function function) const {
    if (size_ <= kInlineBytes) return function(ByteView(inline_bytes_.data(), size_));
    return function(buffer_);
  }

 private:
  static constexpr std::size_t kInlineBytes = 640;

  std::size_t size_;
  Buffer buffer_;
  std::array<std::byte, kInlineBytes> inline_bytes_;
};

inline std::string format_parse_error(const std::string& message_kind, MethodId method, ByteView input) {
  return "the " + message_kind + " of method " + std::to_string(method) + " (" +
         std::to_string(input.size()) + " bytes) does not parse as the method's " + message_kind + " type";
}

/// Throws Error if `method` is the 16-bit id that an outdated stub has derived from `name`.
void check_method_number(MethodId method, std::string_view name);

/// Completes a call whose request could not be encoded as Status::kResourceExhausted.
CallId refuse_unallocated_call(const Session& session, CallCallback callback);
CallResult refuse_unallocated_blocking_call(const Session& session, const CallOptions& options);

[[noreturn]] void throw_missing_response(Status status, Execution execution,
                                         const std::string& error_message);

}  // namespace detail

/// The outcome of a typed call. It owns its members, and the bytes that a decoded response may refer to. A
/// default or moved-from result has Status::kOutcomeUnknown and Execution::kUnknown.
template <class Response>
class [[nodiscard]] TypedResult {
 public:
  TypedResult() = default;
  /// A successful result, as for a test double.
  explicit TypedResult(Response response)
      : status(Status::kOk), execution(Execution::kExecuted), response_(std::move(response)) {}
  /// Decodes the result of a call to `method`.
  TypedResult(MethodId method, const CallResult& result)
      : status(result.status),
        execution(result.execution),
        timing(result.get_timing()),
        resolution(result.get_resolution()),
        error_code(result.get_error_code()),
        is_retry_exhausted_(result.get_completion().is_retry_exhausted) {
    if (result.is_ok()) {
      decode_response(method, result.response(), result.get_completion().storage);
    } else {
      error_message = result.get_error_message();
    }
  }
  TypedResult(const TypedResult&) = default;
  TypedResult& operator=(const TypedResult&) = default;
  TypedResult(TypedResult&& other) noexcept(std::is_nothrow_move_constructible_v<Response>)
      : status(std::exchange(other.status, Status::kOutcomeUnknown)),
        execution(std::exchange(other.execution, Execution::kUnknown)),
        error_message(std::move(other.error_message)),
        timing(other.timing),
        resolution(std::move(other.resolution)),
        error_code(std::exchange(other.error_code, 0)),
        is_retry_exhausted_(other.is_retry_exhausted_),
        response_bytes_(std::move(other.response_bytes_)),
        response_(std::move(other.response_)) {}
  TypedResult& operator=(TypedResult&& other) noexcept(std::is_nothrow_move_assignable_v<Response>) {
    if (this == &other) return *this;
    status = std::exchange(other.status, Status::kOutcomeUnknown);
    execution = std::exchange(other.execution, Execution::kUnknown);
    error_message = std::move(other.error_message);
    timing = other.timing;
    resolution = std::move(other.resolution);
    error_code = std::exchange(other.error_code, 0);
    is_retry_exhausted_ = other.is_retry_exhausted_;
    response_ = std::move(other.response_);
    response_bytes_ = std::move(other.response_bytes_);
    return *this;
  }
  ~TypedResult() = default;

  Status status = Status::kOutcomeUnknown;
  Execution execution = Execution::kUnknown;
  std::string error_message;
  CallTiming timing;
  Resolution resolution;         ///< See CallResult::get_resolution and Method::decode_result.
  std::uint32_t error_code = 0;  ///< See CallResult::get_error_code.

  bool is_ok() const { return status == Status::kOk; }
  /// See CallResult::get_redirect_address.
  std::optional<Address> get_redirect_address() const {
    return detail::parse_redirect(status, error_message);
  }
  /// Throws Error, with the status, the execution and the error message, unless is_ok().
  const Response& get_response() const& {
    check_status();
    return response_;
  }
  // These two are templates, or Clang 14 would instantiate the Codec with this class.
  template <std::same_as<Response> Message = Response>
      Response get_response() && requires detail::CopiedMessage<Message> || detail::PlainMessage<Message> {
    check_status();
    return TypedResult(std::move(*this)).response_;
  }
  // The response may be a view, which would dangle: store the TypedResult in a variable, or add kCopiesInput
  // to the Codec.
  template <std::same_as<Response> Message = Response>
  void get_response() const&& requires(!detail::CopiedMessage<Message> &&
                                       !detail::PlainMessage<Message>) = delete;

 private:
  template <class>
  friend class TypedAwaitable;

  /// Decodes a response without timing and resolution.
  TypedResult(MethodId method, ByteView response) : status(Status::kOk), execution(Execution::kExecuted) {
    decode_response(method, response, nullptr);
  }

  /// `storage` is null or holds exactly `response`.
  void decode_response(MethodId method, ByteView response, const Buffer* storage) {
    try {
      if constexpr (!detail::CopiedMessage<Response>) {
        response_bytes_ = storage != nullptr ? *storage : Buffer::copy_from(response);
        response = response_bytes_.get_view();
      }
      if (detail::decode_stored_message(response, storage, response_)) [[likely]]
        return;
    } catch (const std::bad_alloc&) {
      status = Status::kResponseTooLarge;
      error_message = "the client could not allocate memory to decode the response (std::bad_alloc)";
      return;
    } catch (...) {  // NOLINT(bugprone-empty-catch): reported below, like a result of false.
    }
    status = Status::kInvalidMessage;
    error_message = detail::format_parse_error("response", method, response);
  }
  template <class>
  friend class TypedCall;

  void check_status() const {
    if (!is_ok()) detail::throw_missing_response(status, execution, error_message);
  }

  bool is_retry_exhausted_ = false;
  /// What `response_` may refer to. Copies of this object share it. Its type must not depend on the Codec,
  /// which may be declared later.
  Buffer response_bytes_;
  Response response_{};
};

/// The result of Method::call without a callback. It owns the encoded request.
template <class Response>
class [[nodiscard]] TypedAwaitable {
 public:
  template <class Request>
  TypedAwaitable(const Session& session, MethodId method, const Request& request, const CallOptions& options,
                 const std::stop_token& stop_token)
      : request_(request, session),
        awaitable_(session.call(method, request_.get_buffer(), options, stop_token)) {
    if (request_.has_allocation_failed()) [[unlikely]]
      awaitable_.record_allocation_failure(options, stop_token);
  }

  bool await_ready() const noexcept { return false; }
  bool await_suspend(std::coroutine_handle<> coroutine) {
    awaitable_.request_ = request_.get_view();  // A small request is in this object, which may have moved.
    // A session has copied the request before it can succeed.
    awaitable_.set_response_space(request_.get_inline_space());
    return awaitable_.await_suspend(coroutine);
  }
  TypedResult<Response> await_resume() {
    if (awaitable_.has_plain_response()) return {awaitable_.method_, awaitable_.get_plain_response()};
    return {awaitable_.method_, awaitable_.await_resume()};
  }

 private:
  detail::EncodedMessage request_;
  CallAwaitable awaitable_;
};

/// A ServerCall that responds with a `Response`. Move it out of the handler to answer later; as with
/// ServerCall, the first move must happen on the handler's thread.
template <class Response>
class TypedCall {
 public:
  /// Borrows `call`, so that an immediate answer does not pay for deferring it.
  explicit TypedCall(ServerCall& call) : call_(&call) {}
  TypedCall(TypedCall&& other) noexcept : deferred_call_(std::move(*other.call_)), call_(&deferred_call_) {}
  TypedCall& operator=(TypedCall&& other) noexcept {
    *call_ = std::move(*other.call_);
    return *this;
  }
  ~TypedCall() = default;

  void respond(const Response& response) {
    if constexpr (detail::SharedMessage<Response>) {
      const Buffer bytes =
          accepts_gathered_reply(*call_) ? Codec<Response>::gather_message(response) : Buffer();
      if (!bytes.empty()) return call_->respond(bytes);
    }
    call_->respond_in_place(Codec<Response>::get_encoded_size(response), [&](std::span<std::byte> output) {
      Codec<Response>::encode_message(response, output);
    });
  }
  void fail(std::string_view message, std::uint32_t error_code = 0) { call_->fail(message, error_code); }
  void refuse(std::string_view message, Status status = Status::kUnavailable, std::uint32_t error_code = 0) {
    call_->refuse(message, status, error_code);
  }
  void redirect(const Address& address, std::string_view message = {}) { call_->redirect(address, message); }
  void report_unknown_outcome(std::string_view message) { call_->report_unknown_outcome(message); }
  /// As ServerCall::forward_result, for a nested call that failed. Throws Error if it succeeded.
  template <class NestedResponse>
  void forward_error(const TypedResult<NestedResponse>& result) {
    if (result.is_ok()) throw Error("TypedCall::forward_error: the status of `result` is kOk");
    call_->forward_result(CallResult({.status = result.status,
                                      .execution = result.execution,
                                      .payload = as_bytes(result.error_message),
                                      .error_code = result.error_code,
                                      .is_retry_exhausted = result.is_retry_exhausted_}));
  }

  /// For the identity, the metadata, the deadline and cancellation.
  const ServerCall& get_call() const { return *call_; }
  ServerCall& get_call() { return *call_; }

 private:
  ServerCall deferred_call_;
  ServerCall* call_;
};

/// A method id with its message types, shared by client and server:
///
///     constexpr crpc::Method<DebitRequest, DebitResponse> kDebit{1};
///     constexpr auto kCredit = crpc::Method<CreditRequest, CreditResponse>::from_name("bank.Shard/Credit");
///
/// A message that does not parse gives Status::kInvalidMessage: with Execution::kNotExecuted for a
/// request, and with Execution::kExecuted for a response.
template <class Request, class Response>
struct Method {
  MethodId id;
  /// The default of MethodOptions::name.
  std::string_view name{};

  /// Returns the named method `full_name`, such as "bank.Shard/Debit". The text must outlive the result.
  static constexpr Method from_name(std::string_view full_name) {
    return {derive_method_id(full_name), full_name};
  }

  /// As Session::call, with a callback that takes a TypedResult<Response> and is not a coroutine.
  template <detail::NonCoroutineFunction<TypedResult<Response>> Function>
  CallId call(const Session& session, const Request& request, const CallOptions& options,
              Function callback) const {
    if (detail::is_empty_callable(callback)) throw Error("Method::call: the callback is empty");
    CallCallback decoder = [method = id, callback = std::move(callback)](const CallResult& result) mutable {
      callback(TypedResult<Response>(method, result));
    };
    const detail::EncodedMessage message(request, session);
    if (message.has_allocation_failed()) [[unlikely]]
      return detail::refuse_unallocated_call(session, std::move(decoder));
    return message.visit_bytes(
        [&](const auto& bytes) { return session.call(id, bytes, options, std::move(decoder)); });
  }

  TypedAwaitable<Response> call(const Session& session, const Request& request, const CallOptions& options,
                                const std::stop_token& stop_token = detail::kNoStopToken) const {
    return {session, id, request, options, stop_token};
  }
  TypedAwaitable<Response> call(const Session& session, const Request& request) const {
    const CallOptions options;
    return call(session, request, options);
  }
  // GCC 12 would destroy these options or this request twice inside `co_await`. Declare them as variables.
  template <detail::OwningTemporary<CallOptions> Options>
  void call(const Session&, const Request&, Options&&, const std::stop_token& = {}) const = delete;
  void call(const Session&, const Request&, detail::BracedOnResolution,
            const std::stop_token& = {}) const = delete;
  template <detail::OwningTemporary<Request> Temporary = Request>
  void call(const Session&, Temporary&&, const CallOptions& = {}, const std::stop_token& = {}) const = delete;

  TypedResult<Response> call_blocking(const Session& session, const Request& request,
                                      const CallOptions& options = {}) const {
    const detail::EncodedMessage message(request, session);
    if (message.has_allocation_failed()) [[unlikely]]
      return decode_result(detail::refuse_unallocated_blocking_call(session, options));
    return decode_result(
        message.visit_bytes([&](const auto& bytes) { return session.call_blocking(id, bytes, options); }));
  }

  /// Decodes an untyped result, such as a resolution.
  TypedResult<Response> decode_result(const CallResult& result) const { return {id, result}; }

  /// Registers `handler` on a Server or an Endpoint. The handler is `Response(Request)`,
  /// `void(Request, TypedCall<Response>)`, or a coroutine of either form that returns a Task.
  template <class Service, class Function>
  void register_handler(Service& service, Function handler, MethodOptions options = {}) const {
    if (detail::is_empty_callable(handler))
      throw Error("the handler of method " + std::to_string(id) + " is empty");
    if (options.name.empty()) options.name = name;
    detail::check_method_number(id, name);
    const bool may_hide_state = detail::may_hide_state(handler);
    auto target = wrap_handler(std::move(handler));
    if constexpr (detail::MutableFunction<Function, Request> ||
                  detail::MutableFunction<Function, Request, TypedCall<Response>>) {
      auto decoder = [target = std::move(target)](ServerCall&& call) mutable {
        return run_handler(target, call);
      };
      service.register_method(id, std::move(decoder), options);
    } else {
      auto decoder = [target = std::move(target)](ServerCall&& call) {
        // The cast is for a `mutable` lambda without captures.
        return run_handler(const_cast<std::remove_const_t<decltype(target)>&>(target), call);
      };
      Handler untyped_handler(std::move(decoder));
      untyped_handler.may_hide_state_ = may_hide_state;
      service.register_method(id, std::move(untyped_handler), options);
    }
  }
  template <class Service, class Function>
  void register_handler(Service& service, Function handler, Dispatch dispatch) const {
    register_handler(service, std::move(handler), MethodOptions{.dispatch = dispatch});
  }

  /// As register_handler, for a member function of `object`, which must outlive `service`.
  template <class Service, class Object, class Member>
  void register_member(Service& service, Object& object, Member member,
                       const MethodOptions& options = {}) const {
    if constexpr (std::invocable<Member, Object&, Request>) {
      const auto handler = [&object, member](Request&& request) {
        return (object.*member)(std::move(request));
      };
      register_handler(service, handler, options);
    } else {
      const auto handler = [&object, member](Request&& request, TypedCall<Response>&& call) {
        if constexpr (detail::CoroutineFunction<Member, Object&, Request, TypedCall<Response>>) {
          return (object.*member)(std::move(request), std::move(call));
        } else {  // A move would defer the call.
          return (object.*member)(std::move(request), TypedCall<Response>(call.get_call()));
        }
      };
      register_handler(service, handler, options);
    }
  }

 private:
  /// Refuses `call` if `input`, its request, does not parse.
  static bool decode_request(ServerCall& call, ByteView input, Request& request) {
    const Buffer* const storage = detail::SharedMessage<Request> ? get_request_storage(call) : nullptr;
    if (detail::decode_stored_message(input, storage, request)) return true;
    call.refuse(detail::format_parse_error("request", call.get_method(), input), Status::kInvalidMessage);
    return false;
  }
  /// Returns the request of `call`, for a handler that can move the call. A move invalidates
  /// ServerCall::request, so if the decoded request may refer to its bytes, a reply observer owns them until
  /// the answer.
  static ByteView retain_request(ServerCall& call) {
    if constexpr (detail::CopiedMessage<Request>) {
      return call.request();
    } else {
      const Buffer bytes = call.share_request();
      call.add_reply_observer([bytes](const CallResult& /*answer*/) {});
      return bytes.get_view();
    }
  }

  template <detail::NonCoroutineFunction<Request> Function>
  static void run_handler(Function& handler, ServerCall& call) {
    if (Request request{}; decode_request(call, call.request(), request))
      TypedCall<Response>(call).respond(handler(std::move(request)));
  }
  template <detail::NonCoroutineFunction<Request, TypedCall<Response>> Function>
  requires(!std::invocable<Function&, Request>) static void run_handler(Function& handler, ServerCall& call) {
    if (Request request{}; decode_request(call, retain_request(call), request))
      handler(std::move(request), TypedCall<Response>(call));
  }

  /// A coroutine that returns the response shares its callable with the calls that are suspended in it.
  /// Deferring a call moves its bytes, so that must precede decoding if the request may refer to them.
  template <class Function>
  static auto wrap_handler(Function handler) {
    if constexpr (requires {
                    { handler(std::declval<Request>()) } -> std::same_as<Task<Response>>;
                    requires detail::CopiedMessage<Request>;
                  }) {
      return std::make_shared<Function>(std::move(handler));
    } else {
      return handler;
    }
  }
  template <class Function>
  static void run_handler(const std::shared_ptr<Function>& handler, ServerCall& call) {
    run_responding_coroutine(handler, call);
  }
  /// Defers the call only if the handler suspends. Both references are valid until then.
  template <class Function>
  static detail::DetachedTask run_responding_coroutine(const std::shared_ptr<Function>& handler,
                                                       ServerCall& call) {
    std::shared_ptr<Function> owner;
    ServerCall deferred_call;
    ServerCall* current_call = &call;
    try {
      Request request{};
      // NOLINTNEXTLINE(bugprone-use-after-move): reported although the move follows.
      if (!decode_request(call, call.request(), request)) co_return;
      detail::RunningTask<Response> task((*handler)(std::move(request)));
      if (!task.start_task()) {
        owner = handler;
        deferred_call = std::move(call);
        current_call = &deferred_call;
        co_await task;
      }
      TypedCall<Response>(*current_call).respond(task.get_value());
    } catch (...) {
      detail::fail_dropped_calls([current_call] { *current_call = ServerCall(); });
    }
  }
  /// Handler keeps both arguments alive until the coroutine ends.
  template <class Function>
  requires detail::CoroutineFunction<Function, Request> ||
      detail::CoroutineFunction<Function, Request, TypedCall<Response>>
  static Task<> run_handler(Function& handler, ServerCall& call) {
    Request request{};
    const ByteView input = std::invocable<Function&, Request> ? call.request() : retain_request(call);
    if (!decode_request(call, input, request)) co_return;
    TypedCall<Response> typed_call(call);
    if constexpr (std::invocable<Function&, Request>) {
      auto task = handler(std::move(request));
      typed_call.respond(co_await task);
    } else {
      std::optional task(handler(std::move(request), std::move(typed_call)));
      try {
        auto& started_task = *task;
        co_await started_task;
      } catch (...) {
        detail::fail_dropped_calls([&task] { task.reset(); });
        throw;
      }
    }
  }
};

}  // namespace crpc
