#pragma once

#include <cstddef>
#include <initializer_list>
#include <string_view>

namespace crpc::detail {

/// Writes `text` to standard error, without the lock of stdio, and ignores errors. It blocks while the output
/// is full.
void write_standard_error(std::string_view text);

/// Writes as much of the concatenation of up to 8 `parts` to standard error as is possible without waiting
/// for a reader, and returns that number of bytes. It takes no lock, allocates nothing and raises no signal.
std::size_t try_write_standard_error(std::initializer_list<std::string_view> parts);

}  // namespace crpc::detail
