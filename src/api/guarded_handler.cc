#include "api/guarded_handler.h"

#include <fmt/format.h>

#include "crpc/credentials.h"
#include "crpc/detail/fork_guard.h"
#include "util/exception_text.h"

namespace crpc {
namespace {

Handler add_interceptor(Handler handler, const Interceptor& interceptor) {
  return [handler = std::move(handler), &interceptor](ServerCall call) {
    try {
      const detail::ForkGuard fork_guard;
      interceptor(call);
    } catch (...) {
      if (!call) throw;
      call.refuse("interceptor threw: " + detail::describe_current_exception(), Status::kHandlerError);
    }
    if (call) handler.forward_call(call);
  };
}

Handler add_identity_check(Handler handler, const MethodOptions& options) {
  return [handler = std::move(handler), options](ServerCall call) {
    const std::string_view identity = call.get_identity();
    if (options.allowed_identities.contains(identity)) return handler.forward_call(call);
    call.refuse(
        fmt::format("{} is not in allowed_identities of method {}",
                    identity.empty() ? "a caller without a key name" : fmt::format("identity '{}'", identity),
                    options.name.empty() ? std::to_string(call.get_method()) : options.name),
        Status::kPermissionDenied);
  };
}

}  // namespace

IdentitySet::IdentitySet(std::vector<std::string> names) : names_(std::move(names)), is_restricted_(true) {
  for (const std::string& name : names_) validate_key_name(name);
}

Handler detail::make_guarded_handler(Handler handler, const MethodOptions& options,
                                     const Interceptor& interceptor) {
  if (!handler) return handler;
  if (interceptor) handler = add_interceptor(std::move(handler), interceptor);
  if (options.allowed_identities.is_restricted()) handler = add_identity_check(std::move(handler), options);
  return handler;
}

}  // namespace crpc
