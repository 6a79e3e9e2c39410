#include "output.h"

#include <fmt/format.h>

#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cstdio>
#include <sstream>
#include <vector>

namespace crpc_tool {

std::string escape_line(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  return boost::replace_all_copy(quoted.substr(1, quoted.size() - 2), "\\\"", "\"");
}

void print_line(std::string_view line) { std::fputs(fmt::format("{}\n", line).c_str(), stdout); }

void print_error(std::string_view message) { std::fputs(fmt::format("crpc: {}\n", message).c_str(), stderr); }

void print_metrics(const std::string& text) {
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    std::vector<std::string> parts;
    boost::split(parts, line, [](char character) { return character == '\\'; });
    for (std::string& part : parts) part = boost::replace_all_copy(escape_line(part), "\\", "\\\\");
    print_line(boost::join(parts, "\\"));
  }
}

void print_lines(const std::string& text) {
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) print_line(escape_line(line));
}

void print_json(const Json& value) {
  print_line(value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
}

}  // namespace crpc_tool
