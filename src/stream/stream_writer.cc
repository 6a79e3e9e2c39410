#include "crpc/stream_writer.h"

#include "api/result_awaiter.h"
#include "runtime/thread_group.h"
#include "stream/stream_sender.h"

namespace crpc {
namespace {

using detail::StreamSender;
using SenderPointer = std::shared_ptr<StreamSender>;

constexpr StreamPosition kEndOfStream = ~StreamPosition{0};

/// Suspends until the message at a position is confirmed or the stream has ended.
class ConfirmationAwaiter : public detail::ResultAwaiter {
 public:
  ConfirmationAwaiter(StreamSender& sender, StreamPosition position) : sender_(sender), position_(position) {}

  bool await_suspend(std::coroutine_handle<> coroutine) {
    return start_operation(
        coroutine, Repetition::kForbidden,
        [sender = sender_.shared_from_this(), position = position_](CallCallback callback) {
          sender->notify_on_confirmation(position, std::move(callback));
        });
  }
  static void await_resume() {}

 private:
  StreamSender& sender_;
  StreamPosition position_;
};

Task<std::optional<StreamPosition>> write_stream_message(SenderPointer sender, Buffer message) {
  while (true) {
    const StreamProgress progress = sender->get_progress();
    const std::optional<StreamPosition> position = sender->try_write(message.get_view(), message);
    if (position || progress.is_ended) co_return position;
    ConfirmationAwaiter next_confirmation(*sender, progress.confirmed_position);
    co_await next_confirmation;
  }
}

Task<Execution> wait_for_stream_message(SenderPointer sender, StreamPosition position) {
  ConfirmationAwaiter confirmation(*sender, position);
  co_await confirmation;
  co_return sender->get_progress().get_execution(position);
}

Task<StreamProgress> wait_for_stream_end(SenderPointer sender, bool should_close) {
  if (should_close) sender->start_closing();
  ConfirmationAwaiter end(*sender, kEndOfStream);
  co_await end;
  co_return sender->get_progress();
}

}  // namespace

StreamWriter::~StreamWriter() {
  if (!sender_) return;
  if (sender_->get_fork_detector().is_inherited()) {
    detail::retain_inherited_object(new (std::nothrow) SenderPointer(std::move(sender_)));
  } else {
    sender_->get_session().get_backend().dispatch_task([sender = sender_] { sender->start_closing(); });
  }
}

bool StreamWriter::is_open() const {
  return sender_ && !sender_->get_fork_detector().is_inherited() && sender_->is_open();
}

StreamProgress StreamWriter::get_progress() const { return get_sender()->get_progress(); }

std::optional<StreamPosition> StreamWriter::try_write(ByteView message) const {
  return get_sender()->try_write(message, Buffer());
}

std::optional<StreamPosition> StreamWriter::try_write(const Buffer& message) const {
  return get_sender()->try_write(message.get_view(), message);
}

Task<std::optional<StreamPosition>> StreamWriter::write(Buffer message) const {
  return write_stream_message(get_sender(), std::move(message));
}

Task<Execution> StreamWriter::wait_for_message(StreamPosition position) const {
  return wait_for_stream_message(get_sender(), position);
}

Task<StreamProgress> StreamWriter::wait_for_end() const { return wait_for_stream_end(get_sender(), false); }

Task<StreamProgress> StreamWriter::close() const { return wait_for_stream_end(get_sender(), true); }

const SenderPointer& StreamWriter::get_sender() const {
  if (!sender_) throw Error("StreamWriter is empty: it was default-constructed or moved from");
  // The parent still sends the messages, so the child must not report them as not applied.
  sender_->get_fork_detector().check_not_inherited("StreamWriter");
  return sender_;
}

Task<StreamWriter> open_stream(const Session& session, MethodId method, const StreamOptions& options) {
  using detail::check_option_range;
  check_option_range("the size of name", std::ssize(options.name), 0, detail::kMaxStreamNameBytes);
  check_option_range("window_bytes", static_cast<std::int64_t>(options.window_bytes), 1, 1LL << 40);
  check_option_range("timeout in ns", options.timeout.count(), 1'000'000, Duration::max().count());
  check_option_range("max_batch_bytes", static_cast<std::int64_t>(options.max_batch_bytes), 0, 1 << 30);
  check_option_range("max_outstanding_calls", options.max_outstanding_calls, 1, 4096);
  return StreamSender::open_stream(std::make_shared<StreamSender>(session, method, options));
}

}  // namespace crpc
