#pragma once

#include "core/batch_writer.h"
#include "util/method_table.h"
#include "wire/frames.h"

namespace crpc::detail {

/// States the methods of one connection's calls in two bytes each, with the aliases that its server has given
/// them (journal/method-ids.md).
class MethodEncoder {
 public:
  /// Returns kLongMethodCode if `method` needs a MethodFrame.
  std::uint16_t get_code(MethodId method) const {
    if (method < kFirstMethodAlias) return static_cast<std::uint16_t>(method);
    const std::uint16_t* alias = aliases_.find_entry(method);
    return alias != nullptr ? *alias : kLongMethodCode;
  }
  /// Returns the size of what write_prefix writes.
  std::size_t count_prefix_bytes(MethodId method) const {
    return get_code(method) == kLongMethodCode ? kFrameBytes<MethodFrame> : 0;
  }
  /// Precedes a REQUESTS or PUSH frame, and returns get_code. The caller has reserved room for both.
  std::uint16_t write_prefix(BatchWriter& writer, MethodId method) const {
    const std::uint16_t code = get_code(method);
    if (code == kLongMethodCode) writer.append_frame<MethodFrame>(method);
    return code;
  }

  void record_alias(const MethodAliasFrame& frame) {
    if (aliases_.size() == kMaxMethodAliasCount || aliases_.find_entry(frame.method) != nullptr) return;
    aliases_.add_entry(frame.method, frame.alias);
  }

 private:
  MethodTable<std::uint16_t> aliases_;
};

}  // namespace crpc::detail
