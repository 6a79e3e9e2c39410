#include "crpc/sleep.h"

#include "api/result_awaiter.h"
#include "endpoint/event_loop.h"

namespace crpc {
namespace {

/// Invokes a callback once: with Status::kOk at a given time, or earlier with Status::kCancelled.
class SleepOperation : public std::enable_shared_from_this<SleepOperation> {
 public:
  SleepOperation(TimePoint end_time, std::stop_token stop_token, CallCallback callback)
      : end_time_(end_time), stop_token_(std::move(stop_token)), callback_(std::move(callback)) {}

  /// Requires a current endpoint.
  void start_timer() {
    detail::EventLoop& loop = detail::EventLoop::get_current();
    const auto timer = loop.start_timer(end_time_, [&loop, self = shared_from_this()] {
      self->end_sleep(loop.get_time() >= self->end_time_);
    });
    if (!timer) return end_sleep(false);
    stop_callback_.emplace(stop_token_, [this, &loop, timer] {
      loop.post_task([&loop, timer, self = shared_from_this()] {
        loop.cancel_timer(*timer);
        self->end_sleep(false);
      });
    });
  }

  void end_sleep(bool has_elapsed) {
    stop_callback_.reset();  // Waits for a concurrent stop request, which uses the event loop.
    if (callback_)
      CallCallback(std::move(callback_)).invoke({.status = has_elapsed ? Status::kOk : Status::kCancelled});
  }

 private:
  TimePoint end_time_;
  std::stop_token stop_token_;
  CallCallback callback_;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback_;
};

}  // namespace

bool SleepAwaitable::await_suspend(std::coroutine_handle<> coroutine) {
  if (!session_ && Endpoint::get_current() == nullptr)
    throw Error("sleep_for was awaited outside an endpoint's thread: pass a session as the first argument");
  const TimePoint now = session_ ? session_.get_backend().get_time() : Endpoint::get_current()->get_time();
  return start_operation(coroutine, Repetition::kAllowed, [&, session = session_](CallCallback callback) {
    const auto operation = std::make_shared<SleepOperation>(detail::add_saturating(now, delay_), stop_token_,
                                                            std::move(callback));
    if (!session) {
      operation->start_timer();
    } else if (!session.get_backend().post_continuation([operation] { operation->start_timer(); })) {
      operation->end_sleep(false);
    }
  });
}

}  // namespace crpc
