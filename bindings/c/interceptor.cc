// The client interceptor of the C API.

#include "handles.h"

using crpc::c::catch_errors;
using crpc::c::require_argument;

crpc_error* crpc_client_options_set_interceptor(crpc_client_options* options, crpc_interceptor interceptor,
                                                void* user_data) {
  return catch_errors([&] {
    require_argument(options, "options")->value.client_interceptor = {};
    if (interceptor == nullptr) return;
    options->value.client_interceptor = [interceptor, user_data](crpc::ClientCall& call) {
      crpc_client_call handle{call};
      const std::unique_ptr<crpc_error, void (*)(crpc_error*)> error(interceptor(&handle, user_data),
                                                                     crpc_error_destroy);
      if (error) throw crpc::Error(error->message);
    };
  });
}

uint64_t crpc_client_call_get_method(const crpc_client_call* call) { return call->value.get_method(); }

crpc_error* crpc_client_call_set_metadata(crpc_client_call* call, const char* key, const void* value,
                                          size_t value_size) {
  return catch_errors([&] {
    require_argument(call, "call")
        ->value.set_metadata(require_argument(key, "key"),
                             crpc::as_text(crpc::c::make_view(value, value_size, "value")));
  });
}

void crpc_client_call_enable_timing(crpc_client_call* call) { call->value.enable_timing(); }

crpc_error* crpc_client_call_add_completion_observer(crpc_client_call* call, crpc_result_callback observer,
                                                     void* user_data) {
  return catch_errors([&] {
    require_argument(call, "call")
        ->value.add_completion_observer(
            crpc::c::wrap_callback(require_argument(observer, "observer"), user_data));
  });
}
