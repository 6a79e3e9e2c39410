#include "crpc/session.h"

namespace crpc {

bool CallAwaitable::await_suspend(std::coroutine_handle<> coroutine) {
  const detail::Submission submission{
      .method = method_, .request = request_, .storage = storage_.empty() ? nullptr : &storage_};
  backend_->submit_call(submission, options_, [this, coroutine](const CallResult& result) {
    result_.emplace(result);
    if (rendezvous_.exchange(true, std::memory_order_acq_rel)) coroutine.resume();
  });
  return !rendezvous_.exchange(true, std::memory_order_acq_rel);
}

}  // namespace crpc
