#pragma once

// The objects behind the opaque types of crpc_c.h, and the conversion of exceptions to crpc_error.

#include <pthread.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "crpc/client.h"
#include "crpc/crpc_c.h"
#include "crpc/replication/sharded_session.h"
#include "crpc/retry.h"

// NOLINTBEGIN(readability-identifier-naming): crpc_c.h declares these names.

struct crpc_error {
  std::string message;
};

struct crpc_credentials {
  crpc::Credentials value;
};

struct crpc_client_options {
  crpc::ClientOptions value;
};

struct crpc_client {
  crpc::Client value;
};

struct crpc_mutable_server_name {
  crpc::MutableServerName value;
};

struct crpc_session_options {
  crpc::SessionOptions value;
  crpc::replication::ShardedSessionOptions sharded{};  ///< Its `session` is unused.
};

struct crpc_session {
  crpc::Session value;
};

struct crpc_retry_options {
  crpc::RetryOptions value;
  std::vector<crpc::MethodId> idempotent_methods{};
};

struct crpc_call_options {
  crpc::CallOptions value;
  crpc::Metadata metadata;               ///< `value.metadata` is a view of this.
  bool has_wall_clock_deadline = false;  ///< The setter cannot fail, so the call does.
};

struct crpc_client_call {
  crpc::ClientCall& value;
};

struct crpc_result {
  crpc::CallResult value;
  /// Formatted on first use, because most results are never asked for them.
  mutable std::optional<std::string> error_message;
  mutable std::optional<std::string> redirect_address;
  mutable std::mutex text_mutex;
};

// NOLINTEND(readability-identifier-naming)

namespace crpc::c {

/// Returns a static error if there is no memory for a new one.
crpc_error* make_error(const char* message) noexcept;

/// These two throw Error. `name` is that of the argument `data`, and `options` may be null.
ByteView make_view(const void* data, std::size_t size, const char* name);
CallOptions copy_options(const crpc_call_options* options);

/// Returns a callback that adds its result to `queue`. Throws Error if that is null or inherited.
CallCallback make_queue_callback(crpc_completion_queue* queue, std::uint64_t tag);

inline auto wrap_callback(crpc_result_callback callback, void* user_data) {
  return [callback, user_data](const crpc::CallResult& result) {
    const crpc_result borrowed_result{crpc::CallResult(result.get_completion())};
    callback(&borrowed_result, user_data);
  };
}

/// Defers pthread_cancel for its lifetime. A cancellation unwinds the stack, which the library's threads,
/// waits and destructors do not allow.
class CancellationBlocker {
 public:
  CancellationBlocker() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationBlocker(const CancellationBlocker&) = delete;
  CancellationBlocker& operator=(const CancellationBlocker&) = delete;
  ~CancellationBlocker() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

/// For a handle whose destructor may wake or join a thread.
template <class Handle>
void destroy_handle(Handle* handle) {
  const CancellationBlocker blocker;
  delete handle;
}

/// Runs `function`, and returns its exception as an error.
template <class Function>
crpc_error* catch_errors(Function function) noexcept {
  const CancellationBlocker blocker;
  try {
    function();
    return nullptr;
  } catch (const std::exception& exception) {
    return make_error(exception.what());
  } catch (...) {
    return make_error("an exception that is not a std::exception was thrown");
  }
}

/// Returns `pointer`, or throws Error if it is null.
template <class Pointer>
Pointer require_argument(Pointer pointer, const char* name) {
  if (pointer == nullptr) throw Error(std::string("the argument `") + name + "` must not be NULL");
  return pointer;
}

/// Stores in `*output` a new handle whose value `make_value` returns. The handle is allocated first, so that
/// nothing can fail after `make_value` has had its effect.
template <class Handle, class Function>
crpc_error* create_handle(Handle** output, const char* output_name, Function make_value) {
  return catch_errors([&] {
    *require_argument(output, output_name) = nullptr;
    *output = new Handle{make_value()};
  });
}

}  // namespace crpc::c
