#pragma once

#include <atomic>
#include <coroutine>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "crpc/call_callback.h"

namespace crpc::detail {

class SessionBackend;

/// The part of an awaitable that receives a CallResult and resumes the coroutine. It may be destroyed
/// while it waits, though not concurrently with the resumption.
class ResultAwaiter {
 public:
  ResultAwaiter() {}  // NOLINT(modernize-use-equals-default): value initialization would clear result_.
  /// Throws Error if a coroutine awaits `other`.
  ResultAwaiter(ResultAwaiter&& other) {  // NOLINT(performance-noexcept-move-constructor)
    if (other.link_ != nullptr) throw Error("an awaitable cannot be moved while a coroutine awaits it");
    is_consumed_ = std::exchange(other.is_consumed_, true);
  }
  ResultAwaiter& operator=(const ResultAwaiter&) = delete;
  ~ResultAwaiter() {
    if (link_ != nullptr) link_->store(nullptr, std::memory_order_release);
  }

  bool await_ready() const noexcept { return false; }

 protected:
  /// Whether a second `co_await` repeats the operation, or throws Error.
  enum class Repetition : bool { kForbidden, kAllowed };

  /// Passes a callback to `start`. Returns false if it ran inside `start`. Otherwise it resumes
  /// `coroutine`, which on another thread may destroy this object before this function returns. `request`
  /// is only prefetched.
  template <class Function>
  bool start_operation(std::coroutine_handle<> coroutine, Repetition repetition, Function start,
                       ByteView request = {});
  /// Resumes the coroutine in a later poll. Returns false if `backend` has no event loop any more.
  bool resume_later(SessionBackend& backend);
  CallResult take_result() { return std::move(*result_); }

  /// A response that fits `space` and has no timing is copied there instead of into a CallResult, which would
  /// allocate.
  void set_response_space(std::span<std::byte> space) { response_space_ = space; }
  bool has_plain_response() const { return has_plain_response_; }
  ByteView get_plain_response() const { return response_space_; }

 private:
  /// Points to the awaiter until that is destroyed. The pending callback owns it.
  using Link = std::atomic<ResultAwaiter*>;

  struct Resumer;

  /// Frees `link`, and returns its awaiter or null.
  static ResultAwaiter* consume_link(Link* link);
  void store_result(const CallResult& result);

  Link* link_ = nullptr;
  std::coroutine_handle<> coroutine_;
  std::span<std::byte> response_space_;
  bool has_plain_response_ = false;
  /// Moved from, or awaited with Repetition::kForbidden.
  bool is_consumed_ = false;
  std::optional<CallResult> result_;
};

}  // namespace crpc::detail
