#include "endpoint/complete_options.h"

#include "core/server/call_holder.h"
#include "crpc/detail/fork_guard.h"
#include "crypto/key_ring.h"
#include "endpoint/default_log.h"
#include "util/exception_text.h"

namespace crpc::detail {

EndpointOptions complete_options(EndpointOptions options) {
  validate_options(options);
  if (!options.log) options.log = log_to_standard_error;
  options.log = [log = std::move(options.log)](LogLevel level, std::string_view message) {
    try {
      const ForkGuard fork_guard;
      log(level, message);
    } catch (...) {
      log_to_standard_error(LogLevel::kError, "the log callback threw: " + describe_current_exception());
    }
  };
  if (options.interceptor) {
    options.interceptor = [interceptor = std::move(options.interceptor)](ServerCall& call) {
      HeldCalls& socket = HeldCalls::get_socket(call);
      interceptor(call);
      if (call) socket.restore_call(call);
    };
  }
  return options;
}

void validate_new_credentials(const Credentials& credentials, bool is_insecure) {
  validate_options(EndpointOptions{.credentials = credentials});
  if (credentials.is_insecure() != is_insecure)
    throw Error("set_credentials cannot change a running endpoint between cluster keys and insecure");
  const KeyRing key_ring(credentials);  // Throws if two keys have the same id.
}

}  // namespace crpc::detail
