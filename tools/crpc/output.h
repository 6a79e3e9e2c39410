#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace crpc_tool {

using Json = nlohmann::ordered_json;

/// Escapes backslashes, invalid UTF-8 and every unprintable character, line feeds included.
std::string escape_line(std::string_view text);

// The print functions throw for no write error. The caller checks std::ferror(stdout).

/// Prints `line` and a line feed to standard output.
void print_line(std::string_view line);

/// Prints `message` to standard error, after the program's name.
void print_error(std::string_view message);

/// Prints Prometheus text with its own escapes unchanged. An unprintable character becomes its escape
/// sequence in a form that is valid in a label.
void print_metrics(const std::string& text);

/// Prints each line of `text` through escape_line.
void print_lines(const std::string& text);

/// Prints `value` as one line of ASCII. Invalid UTF-8 in its strings becomes U+FFFD.
void print_json(const Json& value);

}  // namespace crpc_tool
