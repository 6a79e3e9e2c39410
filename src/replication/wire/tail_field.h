#pragma once

#include <optional>

namespace crpc::replication::detail {

/// A field that a later release has appended to a message. It is empty after decoding a message that ends
/// before it. The encoder always writes it, as `Value{}` if it is empty, so further ones can follow.
template <class Value>
struct TailField : std::optional<Value> {
  using std::optional<Value>::optional;
};

}  // namespace crpc::replication::detail
