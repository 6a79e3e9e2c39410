#pragma once

#include <exception>
#include <string>

namespace crpc::detail {

/// Describes the exception that is being handled. Call it only inside a catch block.
inline std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& exception) {
    return exception.what();
  } catch (...) {
    return "an exception that is not a std::exception";
  }
}

}  // namespace crpc::detail
