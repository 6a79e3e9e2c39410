#pragma once

#include <cstdio>
#include <string>
#include <tuple>

namespace payments {

/// Writes one line to standard error. Unlike std::cerr, it still writes after a write has failed.
inline void log_message(const std::string& message) {
  std::ignore = std::fputs((message + '\n').c_str(), stderr);
}

}  // namespace payments
