#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "crpc/session.h"
#include "crpc/task.h"

namespace crpc {
namespace detail {
class StreamSender;
}  // namespace detail

/// The messages of a stream have consecutive positions, from the one that the server's StreamHandler states.
using StreamPosition = std::uint64_t;

/// open_stream copies what the views refer to.
struct StreamOptions {
  /// If not empty, opening ends any earlier stream with this name, method and caller identity, before the
  /// server chooses the start position. At most 255 bytes.
  std::string_view name{};
  /// Limits the messages that are written but not confirmed. Each counts with its size plus 64 bytes. A
  /// larger message is accepted when the window is empty.
  std::size_t window_bytes = std::size_t{32} << 20;
  /// Limits the time to open the stream, and the time without any confirmation while messages are
  /// unconfirmed.
  SaturatingDuration timeout = std::chrono::seconds(5);
  /// Small messages share a call of up to this size. It must not exceed Limits::max_message_bytes.
  std::size_t max_batch_bytes = std::size_t{32} << 10;
  /// Calls with messages in progress. Leave the session at least one slot more.
  std::uint32_t max_outstanding_calls = 16;
  Priority priority = Priority::kNormal;
  /// Accompanies every call of the stream.
  MetadataView metadata{};
};

/// What the writer knows about its messages. It is final once `is_ended` is true.
struct [[nodiscard]] StreamProgress {
  /// Every message below this position was applied.
  StreamPosition confirmed_position = 0;
  /// No message at or above this position was or will be applied. The maximum while the stream is intact.
  StreamPosition unapplied_position = 0;
  /// The position of the next message.
  StreamPosition write_position = 0;
  bool is_ended = true;
  /// Why the stream broke, or kOk while it is intact and after a complete close.
  Status status = Status::kClosed;
  std::string error_message{};
  /// The code that was passed to StreamMessage::reject, or to ServerCall::fail or refuse when opening.
  std::uint32_t error_code = 0;

  bool is_ok() const { return status == Status::kOk; }
  /// Returns kExecuted if the message at `position` was applied, kNotExecuted if it never will be, and
  /// otherwise kUnknown.
  Execution get_execution(StreamPosition position) const {
    if (position < confirmed_position) return Execution::kExecuted;
    return position < unapplied_position ? Execution::kUnknown : Execution::kNotExecuted;
  }
};

/// Sends messages that one server applies in order, at most once and without gaps. It has the thread safety
/// of its session. Its tasks continue on the session's endpoint thread, and may outlive it.
class [[nodiscard]] StreamWriter {
 public:
  /// An empty handle, whose other members throw Error.
  StreamWriter() = default;
  explicit StreamWriter(std::shared_ptr<detail::StreamSender> sender) : sender_(std::move(sender)) {}
  StreamWriter(StreamWriter&& other) noexcept = default;
  StreamWriter& operator=(StreamWriter other) noexcept {
    std::swap(sender_, other.sender_);
    return *this;
  }
  /// Closes the stream in the background, so the written messages are still sent. Any thread may do this.
  ~StreamWriter();

  /// True until the stream breaks or its closing starts. False for an empty handle.
  bool is_open() const;
  StreamProgress get_progress() const;

  /// Copies `message` to the window and returns its position, or nullopt if the window is full or the stream
  /// is not open.
  [[nodiscard]] std::optional<StreamPosition> try_write(ByteView message) const;
  /// As above, without copying a large message.
  [[nodiscard]] std::optional<StreamPosition> try_write(const Buffer& message) const;
  /// As try_write, but waits for space in the window. Returns nullopt only once the stream has ended.
  Task<std::optional<StreamPosition>> write(Buffer message) const;

  /// Waits until the message at `position` is confirmed or the stream has ended, and returns its outcome.
  Task<Execution> wait_for_message(StreamPosition position) const;
  /// Waits until the stream has ended, without closing it.
  Task<StreamProgress> wait_for_end() const;
  /// Waits until every written message is confirmed or the stream has broken, and ends the stream.
  Task<StreamProgress> close() const;

 private:
  const std::shared_ptr<detail::StreamSender>& get_sender() const;

  std::shared_ptr<detail::StreamSender> sender_;
};

/// Opens a stream to `method`, which the server has registered with register_stream. After a failure the
/// writer is not open, and get_progress has the cause. Calls that were not executed are retried as by
/// make_retrying_session. Throws Error for an invalid option.
Task<StreamWriter> open_stream(const Session& session, MethodId method, const StreamOptions& options = {});

}  // namespace crpc
