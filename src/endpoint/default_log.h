#pragma once

#include <string_view>

#include "crpc/options.h"

namespace crpc::detail {

/// Queues a warning or an error for standard error. It never blocks, throws or raises a signal, whatever the
/// state of that stream.
void log_to_standard_error(LogLevel level, std::string_view message) noexcept;

}  // namespace crpc::detail
