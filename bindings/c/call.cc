// Calls and results of the C API.

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <limits>
#include <utility>

#include "common/deadline_check.h"
#include "crpc/resolution.h"
#include "handles.h"

using crpc::c::catch_errors;
using crpc::c::copy_options;
using crpc::c::create_handle;
using crpc::c::make_view;
using crpc::c::require_argument;
using crpc::c::wrap_callback;

namespace {

/// Writes the output parameter `call_id` once, before the call's callback starts, which may free its memory.
class CallIdOutput {
 public:
  explicit CallIdOutput(crpc_call_id* call_id) : call_id_(call_id) {}

  void write_submitted_id(crpc_call_id id) {
    const std::lock_guard lock(mutex_);
    if (call_id_ != nullptr) *std::exchange(call_id_, nullptr) = id;
  }

  /// If the submission has yet to return its id, writes one that the library, which counts upwards, never
  /// reaches. Cancelling it does nothing, as for any completed call.
  void write_completed_id() {
    static std::atomic<crpc_call_id> next_id{std::numeric_limits<crpc_call_id>::max()};
    const std::lock_guard lock(mutex_);
    if (call_id_ != nullptr) *std::exchange(call_id_, nullptr) = next_id--;
  }

 private:
  std::mutex mutex_;
  crpc_call_id* call_id_;
};

crpc::MethodId get_method_id(crpc::MethodId method) { return method; }

crpc::MethodId get_method_id(const char* method_name) {
  const std::string_view name = require_argument(method_name, "method_name");
  if (name.empty())
    throw crpc::Error("`method_name` is empty, but must be a name such as \"bank.Shard/Debit\"");
  return crpc::derive_method_id(name);
}

template <class Method>
crpc_error* call_blocking(crpc_session* session, Method method, const void* request, size_t request_size,
                          const crpc_call_options* options, crpc_result** result) {
  return create_handle(result, "result", [&] {
    crpc::CallOptions call_options = copy_options(options);
    call_options.track_resolution = true;
    return require_argument(session, "session")
        ->value.call_blocking(get_method_id(method), make_view(request, request_size, "request"),
                              call_options);
  });
}

template <class Method>
crpc_error* submit_call(crpc_session* session, Method method, const void* request, size_t request_size,
                        const crpc_call_options* options, crpc_result_callback on_result,
                        crpc_result_callback on_resolution, void* user_data, crpc_call_id* call_id) {
  if (call_id != nullptr) *call_id = 0;
  return catch_errors([&] {
    // A copy, because a callback may destroy the handle before the submission returns.
    const crpc::Session shared_session = require_argument(session, "session")->value;
    const crpc::ByteView request_view = make_view(request, request_size, "request");
    const auto result_callback = wrap_callback(require_argument(on_result, "on_result"), user_data);
    crpc::CallOptions call_options = copy_options(options);
    if (on_resolution != nullptr) call_options.on_resolution = wrap_callback(on_resolution, user_data);
    if (call_id == nullptr) {
      shared_session.call(get_method_id(method), request_view, call_options, result_callback);
      return;
    }
    const auto id_output = std::make_shared<CallIdOutput>(call_id);
    id_output->write_submitted_id(
        shared_session.call(get_method_id(method), request_view, call_options,
                            [id_output, result_callback](const crpc::CallResult& result) {
                              id_output->write_completed_id();
                              result_callback(result);
                            }));
  });
}

}  // namespace

crpc::ByteView crpc::c::make_view(const void* data, std::size_t size, const char* name) {
  if (size == 0) return {};
  return {static_cast<const std::byte*>(require_argument(data, name)), size};
}

crpc::CallOptions crpc::c::copy_options(const crpc_call_options* options) {
  if (options == nullptr) return {};
  if (options->has_wall_clock_deadline) {
    throw crpc::Error(fmt::format(
        "deadline_ns is {}, more than {} years from now; it must be a time of CLOCK_MONOTONIC",
        options->value.deadline.time_since_epoch().count(), crpc::bindings::kMaxDeadlineDistance.count()));
  }
  return options->value;
}

// The names are string literals, so they end in a null character.
const char* crpc_status_get_name(crpc_status status) {
  if (!std::in_range<std::uint8_t>(status)) return "unrecognized";
  return to_string(static_cast<crpc::Status>(status)).data();
}

const char* crpc_execution_get_name(crpc_execution execution) {
  if (execution < CRPC_EXECUTION_EXECUTED || execution > CRPC_EXECUTION_UNKNOWN) return "unrecognized";
  return to_string(static_cast<crpc::Execution>(execution)).data();
}

crpc_error* crpc_call_options_create(crpc_call_options** options) {
  return create_handle(options, "options", [] { return crpc::CallOptions{}; });
}

void crpc_call_options_set_timeout_ns(crpc_call_options* options, int64_t timeout_ns) {
  options->value.timeout = crpc::Duration(timeout_ns);
}

void crpc_call_options_set_deadline_ns(crpc_call_options* options, int64_t deadline_ns) {
  const crpc::TimePoint deadline{crpc::Duration(deadline_ns)};
  options->value.deadline = deadline;
  options->has_wall_clock_deadline = crpc::bindings::is_wall_clock_time(deadline);
}

crpc_error* crpc_call_options_set_priority(crpc_call_options* options, crpc_priority priority) {
  static_assert(CRPC_PRIORITY_LOW == static_cast<int>(crpc::Priority::kLow) &&
                CRPC_PRIORITY_HIGH == static_cast<int>(crpc::Priority::kHigh));
  return catch_errors([&] {
    if (priority < CRPC_PRIORITY_LOW || priority > CRPC_PRIORITY_HIGH) {
      throw crpc::Error(fmt::format("priority is {}, but must be a CRPC_PRIORITY constant", priority));
    }
    require_argument(options, "options")->value.priority = static_cast<crpc::Priority>(priority);
  });
}

void crpc_call_options_set_wait_for_ready(crpc_call_options* options, bool wait_for_ready) {
  options->value.wait_for_ready = wait_for_ready;
}

void crpc_call_options_set_record_timing(crpc_call_options* options, bool record_timing) {
  options->value.record_timing = record_timing;
}

crpc_error* crpc_call_options_set_metadata(crpc_call_options* options, const char* key, const void* value,
                                           size_t value_size) {
  return catch_errors([&] {
    require_argument(options, "options");
    options->metadata.set(require_argument(key, "key"), crpc::as_text(make_view(value, value_size, "value")));
    options->value.metadata = options->metadata;
  });
}

void crpc_call_options_destroy(crpc_call_options* options) { delete options; }

crpc_error* crpc_session_call_blocking_by_id(crpc_session* session, uint64_t method, const void* request,
                                             size_t request_size, const crpc_call_options* options,
                                             crpc_result** result) {
  return call_blocking(session, method, request, request_size, options, result);
}

crpc_error* crpc_session_call_by_id(crpc_session* session, uint64_t method, const void* request,
                                    size_t request_size, const crpc_call_options* options,
                                    crpc_result_callback on_result, crpc_result_callback on_resolution,
                                    void* user_data, crpc_call_id* call_id) {
  return submit_call(session, method, request, request_size, options, on_result, on_resolution, user_data,
                     call_id);
}

#undef crpc_session_call_blocking
#undef crpc_session_call

crpc_error* crpc_session_call_blocking(crpc_session* session, uint16_t method, const void* request,
                                       size_t request_size, const crpc_call_options* options,
                                       crpc_result** result) {
  return call_blocking(session, method, request, request_size, options, result);
}

crpc_error* crpc_session_call(crpc_session* session, uint16_t method, const void* request,
                              size_t request_size, const crpc_call_options* options,
                              crpc_result_callback on_result, crpc_result_callback on_resolution,
                              void* user_data, crpc_call_id* call_id) {
  return submit_call(session, method, request, request_size, options, on_result, on_resolution, user_data,
                     call_id);
}

crpc_error* crpc_session_call_blocking_by_name(crpc_session* session, const char* method_name,
                                               const void* request, size_t request_size,
                                               const crpc_call_options* options, crpc_result** result) {
  return call_blocking(session, method_name, request, request_size, options, result);
}

crpc_error* crpc_session_call_by_name(crpc_session* session, const char* method_name, const void* request,
                                      size_t request_size, const crpc_call_options* options,
                                      crpc_result_callback on_result, crpc_result_callback on_resolution,
                                      void* user_data, crpc_call_id* call_id) {
  return submit_call(session, method_name, request, request_size, options, on_result, on_resolution,
                     user_data, call_id);
}

crpc_error* crpc_session_cancel(crpc_session* session, crpc_call_id call_id) {
  return catch_errors([&] { require_argument(session, "session")->value.cancel(call_id); });
}

crpc_status crpc_result_get_status(const crpc_result* result) {
  return static_cast<crpc_status>(result->value.status);
}

crpc_execution crpc_result_get_execution(const crpc_result* result) {
  return static_cast<crpc_execution>(result->value.execution);
}

const void* crpc_result_get_response(const crpc_result* result, size_t* response_size) {
  const crpc::ByteView response = result->value.response();
  *response_size = response.size();
  // memcpy and memcmp do not accept a null pointer, even with a size of 0.
  return response.empty() ? static_cast<const void*>("") : response.data();
}

const char* crpc_result_get_error_message(const crpc_result* result) {
  try {
    const std::lock_guard lock(result->text_mutex);
    if (!result->error_message) result->error_message = result->value.get_error_message();
    return result->error_message->c_str();
  } catch (const std::exception&) {
    return "out of memory while formatting the error message";
  }
}

const char* crpc_result_get_redirect_address(const crpc_result* result) {
  try {
    const std::lock_guard lock(result->text_mutex);
    if (!result->redirect_address) {
      const std::optional<crpc::Address> address = result->value.get_redirect_address();
      result->redirect_address = address ? address->to_string() : "";
    }
    return result->redirect_address->c_str();
  } catch (const std::exception&) {
    return "";
  }
}

uint32_t crpc_result_get_error_code(const crpc_result* result) { return result->value.get_error_code(); }

int64_t crpc_result_get_stage_ns(const crpc_result* result, crpc_stage stage) {
  const crpc::CallTiming timing = result->value.get_timing();
  const std::array times{timing.queued,  timing.paced,           timing.network, timing.server_queued,
                         timing.handler, timing.response_queued, timing.backoff, timing.unattributed};
  return stage >= 0 && stage < std::ssize(times) ? times[stage].count() : 0;
}

crpc_error* crpc_result_wait_for_resolution(const crpc_result* result, int64_t timeout_ns,
                                            crpc_result** resolution) {
  return create_handle(resolution, "resolution", [&] {
    const crpc::Resolution handle = require_argument(result, "result")->value.get_resolution();
    if (!handle) {
      throw crpc::Error(
          "`result` is not from crpc_session_call_blocking: pass the call's own result again instead of a "
          "resolution, or use `on_resolution` of crpc_session_call");
    }
    return handle.wait_for_result(crpc::Duration(timeout_ns));
  });
}

crpc_error* crpc_result_copy(const crpc_result* result, crpc_result** copy) {
  return create_handle(copy, "copy", [&] { return require_argument(result, "result")->value; });
}

void crpc_result_destroy(crpc_result* result) { crpc::c::destroy_handle(result); }
