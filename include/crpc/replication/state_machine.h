#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "crpc/detail/byte_buffer.h"
#include "crpc/replication/snapshot.h"
#include "crpc/typed.h"

namespace crpc::replication {

/// The primary's wall-clock time. It never decreases along the log.
using LogTime = std::chrono::sys_time<Duration>;

class Operation;

namespace detail {

class OperationRunner;

[[noreturn]] void throw_result_size_error(std::size_t result_bytes);

enum class ResultKind : std::uint8_t { kSuccess, kDecline, kAbort, kRejection };

/// Whether `Member` points to a handler of `Request` that is a const member function.
template <class Member, class Request>
inline constexpr bool kIsQueryMember = false;
template <class Function, class State, class Request>
inline constexpr bool kIsQueryMember<Function State::*, Request> =
    std::invocable<Function State::*, const State&, Request> ||
    std::invocable<Function State::*, const State&, Request, Operation&>;

}  // namespace detail

/// One command or query, and its result. The result is empty until it is set, and the last one set counts.
class Operation {
 public:
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  ~Operation() = default;

  MethodId get_method() const { return method_; }
  /// Returns what Prepare has produced; by default the request. The bytes are not aligned.
  ByteView get_input() const { return input_; }
  /// Throws Error if the input does not parse.
  template <class Message>
  Message decode_input() const {
    return decode_message<Message>(input_);
  }
  /// The same on every replica, and never before that of an earlier command or query. Use it instead of a
  /// clock.
  LogTime get_time() const {
    was_time_read_ = true;
    return time_;
  }

  /// Makes the result `size` bytes long. The caller fills them completely. Throws Error from 1 GiB on.
  std::span<std::byte> allocate_result(std::size_t size) {
    if (size > max_result_bytes_) [[unlikely]]
      detail::throw_result_size_error(size);
    kind_ = detail::ResultKind::kSuccess;
    output_->truncate(result_offset_);
    return {output_->append_space(size), size};
  }
  void set_result(ByteView result) { std::ranges::copy(result, allocate_result(result.size()).begin()); }
  template <class Message>
  void encode_result(const Message& result) {
    Codec<Message>::encode_message(result, allocate_result(Codec<Message>::get_encoded_size(result)));
  }
  /// Answers as ServerCall::fail does, without Respond.
  void decline(std::string_view message, std::uint32_t error_code = 0);

  /// If this is an operation of `method`, runs `handler` and returns true. The handler is
  /// `Response(Request)`, or `void(Request, Operation&)`, which sets the result or declines.
  template <class Request, class Response, class Function>
  bool dispatch_method(const Method<Request, Response>& method, Function&& handler) {
    if (method_ != method.id) return false;
    if constexpr (std::invocable<Function&, Request>) {
      encode_result<Response>(handler(decode_input<Request>()));
    } else {
      handler(decode_input<Request>(), *this);
    }
    return true;
  }
  /// As dispatch_method, with a member function of `state`. Returns false if only `state` is const.
  template <class Request, class Response, class State, class Member>
  bool dispatch_member(const Method<Request, Response>& method, State& state, Member member) {
    if constexpr (std::is_const_v<State> && !detail::kIsQueryMember<Member, Request>) {
      return false;
    } else {
      return dispatch_method(method, std::bind_front(member, &state));
    }
  }

 private:
  friend class detail::OperationRunner;

  Operation() = default;

  MethodId method_ = 0;
  ByteView input_;
  LogTime time_;
  crpc::detail::ByteBuffer* output_ = nullptr;
  std::size_t result_offset_ = 0;
  std::size_t max_result_bytes_ = 0;
  detail::ResultKind kind_ = detail::ResultKind::kSuccess;
  mutable bool was_time_read_ = false;
};

/// The state of a shard. Each replica has one object, and uses it from one thread at a time, so it needs no
/// locks. All objects start in the same state.
///
/// If apply_command or run_query throws, that call gets Status::kHandlerAborted, and the changes before the
/// exception stay. std::bad_alloc of apply_command, and any exception of read_snapshot, stops the replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Changes the state. It runs on every replica, once per command and in log order, and must be
  /// deterministic: the same state and command give the same new state and result. It must not block.
  virtual void apply_command(Operation& command) = 0;
  /// Reads the state. It runs only on the primary, and sees every command that was confirmed before the
  /// query. It may run twice for one call.
  virtual void run_query(Operation& query) const = 0;

  /// Writes the whole state, to initialize another replica or to shorten the log. No command is applied
  /// meanwhile. It usually runs on a backup.
  virtual void write_snapshot(SnapshotWriter& writer) const = 0;
  /// Replaces the whole state. It reads exactly what write_snapshot wrote, possibly in an earlier release of
  /// the application.
  virtual void read_snapshot(SnapshotReader& reader) = 0;

  /// Sees a command or query shortly before it may run, to prefetch the memory that it will read. It must
  /// have no other effect.
  virtual void prefetch_operation(MethodId /*method*/, ByteView /*input*/) const {}
};

}  // namespace crpc::replication
