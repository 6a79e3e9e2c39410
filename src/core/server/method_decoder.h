#pragma once

#include <array>

#include "core/server/thread_context.h"
#include "util/method_table.h"
#include "wire/frames.h"

namespace crpc::detail {

/// Turns the method codes of requests into ids. All connections of a socket share its aliases, which are
/// assigned in order of first use and never change (journal/method-ids.md).
class MethodDecoder {
 public:
  MethodDecoder() { methods_.fill(ThreadContext::kInvalidMethod); }

  /// Returns ThreadContext::kInvalidMethod for a code that stands for no method.
  MethodId get_method(std::uint16_t code) const {
    return code < kFirstMethodAlias ? code : methods_[code - kFirstMethodAlias];
  }
  void set_long_method(MethodId method) { methods_.back() = method; }
  void begin_datagram() { set_long_method(ThreadContext::kInvalidMethod); }

  /// Returns the alias of `method`, or kLongMethodCode if other methods have taken all.
  std::uint16_t assign_alias(MethodId method) {
    if (const std::uint16_t* alias = aliases_.find_entry(method)) return *alias;
    const std::size_t index = aliases_.size();
    if (index == kMaxMethodAliasCount) return kLongMethodCode;
    methods_[index] = method;
    return aliases_.add_entry(method, static_cast<std::uint16_t>(kFirstMethodAlias + index));
  }

 private:
  /// By code, from kFirstMethodAlias to kLongMethodCode.
  std::array<MethodId, kMaxMethodAliasCount + 1> methods_;
  MethodTable<std::uint16_t> aliases_;
};

}  // namespace crpc::detail
