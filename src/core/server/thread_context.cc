#include "core/server/thread_context.h"

#include <fmt/format.h>

namespace crpc::detail {

void ThreadContext::register_method(MethodId method, Handler handler, std::string_view name) {
  if (!handler) throw Error(fmt::format("the handler of method {} is empty", method));
  if (find_method(method) != nullptr) throw Error(fmt::format("method {} is already registered", method));
  methods_.set_entry(
      method, {std::move(handler), &statistics.server_methods.find_or_add_row(method, intern_text(name))});
}

}  // namespace crpc::detail
