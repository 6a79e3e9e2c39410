#pragma once

#include "crpc/detail/copy_bytes.h"
#include "crpc/detail/result_awaiter.h"
#include "crpc/detail/session_backend.h"
#include "crpc/session.h"
#include "util/prefetch.h"

namespace crpc::detail {

/// The link of the awaiter whose start_operation is running on this thread, until its callback runs there.
inline constinit thread_local const void* starting_link = nullptr;

/// The callback of an operation. The frames of thousands of coroutines do not fit the cache, so it keeps the
/// addresses that resuming one will touch. They may dangle, and are only prefetched.
struct ResultAwaiter::Resumer : PrefetchingCallable {
  /// The start of a frame has its state and the variables that outlive the `co_await` expression.
  static constexpr std::size_t kFrameBytes = 512;

  void operator()(const CallResult& result) const {
    const bool is_synchronous = starting_link == link;
    if (is_synchronous) starting_link = nullptr;
    if (ResultAwaiter* awaiter = consume_link(link)) {
      awaiter->store_result(result);
      if (!is_synchronous) awaiter->coroutine_.resume();
    }
  }
  void prefetch_state() const {
    prefetch_for_write(link, 1);
    prefetch_for_write(awaitable, sizeof(CallAwaitable) + kCacheLineBytes);
    prefetch_for_write(frame, kFrameBytes);
    prefetch_for_write(request.data(), std::min(request.size() + kCacheLineBytes, kFrameBytes));
  }

  Link* link;
  const void* frame;
  const void* awaitable;
  ByteView request;
};

template <class Function>
bool ResultAwaiter::start_operation(std::coroutine_handle<> coroutine, Repetition repetition, Function start,
                                    ByteView request) {
  if (link_ != nullptr) throw Error("two coroutines await the same awaitable");
  if (is_consumed_) throw Error("a call can be awaited only once, and no awaitable after it was moved from");
  is_consumed_ = repetition == Repetition::kForbidden;
  coroutine_ = coroutine;
  Link* const link = link_ = new Link(this);
  const void* const outer_link = std::exchange(starting_link, link);
  try {
    start(Resumer{{}, link, coroutine.address(), this, request});
  } catch (...) {
    if (std::exchange(starting_link, outer_link) != nullptr) consume_link(link);
    throw;
  }
  return std::exchange(starting_link, outer_link) != nullptr;
}

inline ResultAwaiter* ResultAwaiter::consume_link(Link* link) {
  ResultAwaiter* const awaiter = link->load(std::memory_order_acquire);
  if (awaiter != nullptr) awaiter->link_ = nullptr;
  delete link;
  return awaiter;
}

inline void ResultAwaiter::store_result(const CallResult& result) {
  const Completion& completion = result.get_completion();
  if (result.is_ok() && completion.timing == nullptr && completion.payload.size() < response_space_.size()) {
    copy_bytes(response_space_.data(), completion.payload);
    response_space_ = response_space_.first(completion.payload.size());
    has_plain_response_ = true;
  } else {
    result_.emplace(result);
  }
}

inline bool ResultAwaiter::resume_later(SessionBackend& backend) {
  Link* const link = link_ = new Link(this);
  const bool is_posted = backend.post_continuation([link] {
    if (const ResultAwaiter* awaiter = consume_link(link)) awaiter->coroutine_.resume();
  });
  if (!is_posted) consume_link(link);
  return is_posted;
}

}  // namespace crpc::detail
