#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "crpc/builtin_methods.h"
#include "crpc/method_id.h"

namespace crpc::detail {

/// Remembers the highest sequence of a connection at which a call to one of some methods has succeeded.
class SuccessTracker {
 public:
  /// `methods` ascend.
  explicit SuccessTracker(std::vector<MethodId> methods) : methods_(std::move(methods)) { select_method(0); }

  void record_success(MethodId method, std::uint64_t sequence) {
    if (method != last_method_) select_method(method);
    if (is_last_method_tracked_) raise_end_sequence(sequence + 1);
    has_untracked_success_ |= is_last_method_untracked_;
  }
  /// True if another method of the application has succeeded since the previous call.
  bool take_untracked_success() { return std::exchange(has_untracked_success_, false); }
  void raise_end_sequence(std::uint64_t sequence) { end_sequence_ = std::max(end_sequence_, sequence); }
  /// Returns that sequence plus 1, or 0.
  std::uint64_t get_end_sequence() const { return end_sequence_; }

 private:
  void select_method(MethodId method) {
    last_method_ = method;
    is_last_method_tracked_ = std::ranges::binary_search(methods_, method);
    is_last_method_untracked_ = !is_last_method_tracked_ && !is_reserved_method(method);
  }

  std::uint64_t end_sequence_ = 0;
  MethodId last_method_ = 0;
  bool is_last_method_tracked_ = false;
  bool is_last_method_untracked_ = false;
  bool has_untracked_success_ = false;
  const std::vector<MethodId> methods_;
};

}  // namespace crpc::detail
