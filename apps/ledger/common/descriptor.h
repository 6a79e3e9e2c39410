#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

namespace ledger {

/// Owns a file descriptor.
class Descriptor {
 public:
  /// Takes the result of a system call. Throws std::system_error with `error_message` if it is negative.
  Descriptor(int number, std::string_view error_message) : number_(number) {
    if (number < 0) throw fmt::system_error(errno, "{}", error_message);
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(number_); }

  int get_number() const { return number_; }

 private:
  int number_;
};

}  // namespace ledger
