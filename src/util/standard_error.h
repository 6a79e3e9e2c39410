#pragma once

#include <initializer_list>
#include <string_view>

namespace crpc::detail {

/// Writes the concatenation of up to 8 `parts` to standard error, without the lock of stdio, and ignores
/// errors. It blocks while the output is full. Async-signal-safe.
void write_standard_error(std::initializer_list<std::string_view> parts);

}  // namespace crpc::detail
