#pragma once

#include <cstdint>

namespace crpc::detail {

/// The number of forks between the first process and this one. Written only in a new child, which has one
/// thread.
inline constinit std::uint32_t process_generation = 0;

/// Ends a child process that is about to continue its parent's work, with a message and exit code 1. It runs
/// no destructor and no atexit handler, and flushes no stream.
[[noreturn, gnu::cold]] void exit_forked_child() noexcept;

/// Encloses an invocation of application code. A child that is forked in the scope exits at its end.
class ForkGuard {
 public:
  ForkGuard() = default;
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard() {
    if (generation_ != process_generation) [[unlikely]]
      exit_forked_child();
  }

 private:
  const std::uint32_t generation_ = process_generation;
};

}  // namespace crpc::detail
