#include "crpc/typed.h"

#include <fmt/format.h>

namespace crpc {

// As a number, that id would match any other name with the same 16-bit hash.
void detail::check_method_number(MethodId method, std::string_view name) {
  std::uint32_t hash = 2166136261;
  for (const char character : name) hash = (hash ^ static_cast<unsigned char>(character)) * 16777619;
  if (name.empty() || method != 4096 + hash % 61184) return;
  throw Error(
      fmt::format("method {} has the 16-bit id {} of an earlier release: generate its stubs again, or "
                  "declare it with Method::from_name",
                  name, method));
}

void detail::throw_missing_response(Status status, Execution execution, const std::string& error_message) {
  throw Error(fmt::format(
      "the call has no response: status {}, execution {}: {}", to_string(status), to_string(execution),
      error_message.empty() ? "the TypedResult is default-constructed or moved from" : error_message));
}

}  // namespace crpc
