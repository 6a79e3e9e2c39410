#pragma once

#include <cstdint>
#include <string_view>

#include "crpc/detail/fork_guard.h"

namespace crpc::detail {

/// Tells whether its owner was created by this process or inherited through fork. An inherited object shares
/// its socket, keys and packet numbers with the parent, and has lost its threads.
class ForkDetector {
 public:
  ForkDetector();

  /// Async-signal-safe.
  bool is_inherited() const { return generation_ != process_generation; }
  /// Throws Error, naming `class_name`, if is_inherited.
  void check_not_inherited(std::string_view class_name) const {
    if (is_inherited()) [[unlikely]]
      throw_inherited_error(class_name);
  }
  /// For code that only a child which was forked during a poll can reach. See exit_forked_child.
  void exit_if_inherited() const {
    if (is_inherited()) [[unlikely]]
      exit_forked_child();
  }

 private:
  [[noreturn]] static void throw_inherited_error(std::string_view class_name);

  std::uint32_t generation_ = process_generation;
};

/// Keeps an inherited `object` allocated, and reachable for a leak checker. It cannot be destroyed, because a
/// thread of the parent may have been modifying it or holding its locks.
void retain_inherited_object(const void* object);

}  // namespace crpc::detail
