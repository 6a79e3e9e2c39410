#include "crpc/typed.h"

#include <fmt/format.h>

namespace crpc {

void detail::throw_missing_response(Status status, Execution execution, const std::string& error_message) {
  throw Error(fmt::format(
      "the call has no response: status {}, execution {}: {}", to_string(status), to_string(execution),
      error_message.empty() ? "the TypedResult is default-constructed or moved from" : error_message));
}

}  // namespace crpc
