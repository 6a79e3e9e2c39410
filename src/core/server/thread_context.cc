#include "core/server/thread_context.h"

#include <fmt/format.h>

#include "crpc/method_id.h"

namespace crpc::detail {

void ThreadContext::register_method(MethodId method, Handler handler, const MethodOptions& options) {
  const std::string& name = options.name;
  const std::string& full_name = options.full_name;
  if (!handler) throw Error(fmt::format("the handler of method {} is empty", method));
  if (find_method(method) != nullptr) throw Error(fmt::format("method {} is already registered", method));
  if (method == kInvalidMethod) throw Error(fmt::format("method {} is reserved", method));
  if (!full_name.empty() && derive_method_id(full_name) != method) {
    throw Error(fmt::format("method {} has the full_name {}, but the id of that name is {}", method,
                            full_name, derive_method_id(full_name)));
  }
  methods_.add_entry(
      method,
      {std::move(handler),
       &statistics.server_methods.find_or_add_row(method, intern_text(name.empty() ? full_name : name)),
       options.max_response_bytes > kMaxSmallMessageBytes ? options.max_response_bytes : 0});
}

}  // namespace crpc::detail
