#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace crpc_tool {

using Json = nlohmann::ordered_json;

/// Escapes backslashes, invalid UTF-8 and every unprintable character, line feeds included.
std::string escape_line(std::string_view text);

/// Prints each line of `text` through escape_line.
void print_lines(const std::string& text);

/// Prints `value` as one line of ASCII. Invalid UTF-8 in its strings becomes U+FFFD.
void print_json(const Json& value);

}  // namespace crpc_tool
