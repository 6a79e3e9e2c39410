#pragma once

#include <string_view>

#include "crpc/options.h"

namespace crpc::detail {

/// Writes a warning or an error to standard error, and queues what does not fit there. It never waits for a
/// reader, throws or raises a signal, whatever the state of that stream.
void log_to_standard_error(LogLevel level, std::string_view message) noexcept;

}  // namespace crpc::detail
