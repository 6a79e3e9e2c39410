#include "endpoint/complete_options.h"

#include <fmt/format.h>

#include <cstdio>

#include "crpc/detail/fork_guard.h"
#include "util/exception_text.h"

namespace crpc::detail {
namespace {

void log_to_standard_error(LogLevel level, std::string_view message) {
  if (level == LogLevel::kInfo) return;
  std::fputs(fmt::format("crpc: {}: {}\n", level == LogLevel::kError ? "error" : "warning", message).c_str(),
             stderr);
}

}  // namespace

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
  return options;
}

}  // namespace crpc::detail
