#pragma once

#include <concepts>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "crpc/server.h"
#include "crpc/stream_writer.h"

namespace crpc {
namespace detail {
class StreamReceiver;
}  // namespace detail

/// One message of a stream. It counts as applied when the handler returns without calling reject. If the
/// handler throws, the stream ends and the message's outcome is unknown.
class StreamMessage {
 public:
  StreamMessage(const StreamMessage&) = delete;
  StreamMessage& operator=(const StreamMessage&) = delete;

  StreamPosition get_position() const { return position_; }
  /// The view is valid until the handler returns. It has no particular alignment.
  ByteView get_bytes() const { return bytes_; }
  /// Returns the message as a Buffer. A large message is not copied.
  Buffer share_bytes() const {
    return bytes_.size() == storage_.size() ? storage_ : Buffer::copy_from(bytes_);
  }
  /// Ends the stream with Status::kHandlerError. Use it only if this message has had no effect.
  void reject(std::string_view error_message, std::uint32_t error_code = 0) {
    rejection_ = error_message;
    error_code_ = error_code;
  }

 private:
  friend class detail::StreamReceiver;

  explicit StreamMessage(const Buffer& storage) : storage_(storage) {}

  const Buffer& storage_;
  ByteView bytes_;
  StreamPosition position_ = 0;
  std::optional<std::string> rejection_;
  std::uint32_t error_code_ = 0;
};

/// Applies the messages of one stream. It holds a callable that takes a StreamMessage& and returns void or
/// Task<>. Its runs never overlap, but may be on different threads. It is destroyed when the stream ends.
class StreamHandler {
 public:
  /// For an acceptor that has answered its call.
  StreamHandler() = default;
  /// The writer's first message gets `start_position`.
  template <std::invocable<StreamMessage&> Function>
  requires std::is_void_v<std::invoke_result_t<Function&, StreamMessage&>> ||
      std::same_as<std::invoke_result_t<Function&, StreamMessage&>, Task<>>
      StreamHandler(Function function,
                    StreamPosition start_position = 0)  // NOLINT(google-explicit-constructor)
      : start_position_(start_position) {
    auto invoker = [shared = std::make_shared<Function>(std::move(function))](StreamMessage& message) {
      return (*shared)(message);
    };
    if constexpr (std::is_void_v<std::invoke_result_t<Function&, StreamMessage&>>) {
      function_ = std::move(invoker);
    } else {
      coroutine_ = std::move(invoker);
    }
  }
  StreamHandler(StreamHandler&&) = default;
  StreamHandler& operator=(StreamHandler&&) = default;
  ~StreamHandler() = default;

 private:
  friend class detail::StreamReceiver;

  std::function<void(StreamMessage&)> function_;
  std::function<Task<>(StreamMessage&)> coroutine_;
  StreamPosition start_position_ = 0;
};

/// Runs when a writer opens a stream, possibly on several threads at once. The request of `call` is
/// StreamOptions::name. It returns the stream's handler, or answers `call` with an error and returns {}.
using StreamAcceptor = std::function<StreamHandler(ServerCall& call)>;

/// The limits of one stream method, over all threads.
struct StreamLimits {
  /// Open streams. Further ones are refused with Status::kServerOverloaded.
  std::size_t max_streams = 4096;
  /// Messages that arrived before an earlier one. Beyond this they are refused, and the writer retries.
  std::size_t max_reorder_bytes = std::size_t{256} << 20;
  /// A stream whose writer is silent for this long ends, within twice this time. An idle writer is not
  /// silent.
  SaturatingDuration idle_timeout = std::chrono::seconds(30);
};

/// Registers `method` for open_stream. `options.dispatch` says where the acceptor and the handlers run.
/// Throws Error as register_method does, and for an invalid limit.
void register_stream(Server& server, MethodId method, StreamAcceptor acceptor,
                     const MethodOptions& options = {}, const StreamLimits& limits = {});
/// As above, for a single endpoint. Throws Error for a thread of a multi-threaded server, because the calls
/// of a stream can arrive on any of its threads.
void register_stream(Endpoint& endpoint, MethodId method, StreamAcceptor acceptor,
                     const MethodOptions& options = {}, const StreamLimits& limits = {});
/// The acceptor must not be `mutable`, because several threads run it.
template <detail::MutableFunction<ServerCall&> Function>
void register_stream(Server&, MethodId, Function, const MethodOptions& = {},
                     const StreamLimits& = {}) = delete;

}  // namespace crpc
