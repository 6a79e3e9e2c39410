#include "output.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <sstream>

namespace crpc_tool {

std::string escape_line(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  return boost::replace_all_copy(quoted.substr(1, quoted.size() - 2), "\\\"", "\"");
}

void print_lines(const std::string& text) {
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) fmt::print("{}\n", escape_line(line));
}

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
}

}  // namespace crpc_tool
