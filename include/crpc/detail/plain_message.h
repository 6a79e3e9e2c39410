#pragma once

#include <cstddef>
#include <cstring>
#include <type_traits>

#include "crpc/detail/aggregate_members.h"
#include "crpc/detail/value_mask.h"

namespace crpc::detail {

template <class Message>
constexpr bool is_plain_message();

template <class Message>
struct IsPlainMessage : std::bool_constant<is_plain_message<Message>()> {};

template <class Message>
constexpr bool is_plain_message() {
  if constexpr (!std::is_trivially_copyable_v<Message> || std::is_array_v<Message>) {
    return false;
  } else if constexpr (HasValueMask<Message> && std::is_aggregate_v<Message>) {
    // The std::bit_cast of GCC 12 does not inspect the elements of arrays.
    return check_members<Message, IsPlainMessage>();
  } else {
    return HasValueMask<Message>;
  }
}

/// A type whose bytes are its whole value: it holds no pointer, view or union.
template <class Message>
concept PlainMessage = is_plain_message<Message>();

/// Writes the object representation of `message` to `output`, with zeros for the padding of a PlainMessage.
template <class Message>
void copy_without_padding(const Message& message, std::byte* output) {
  std::memcpy(output, &message, sizeof(Message));
  if constexpr (!std::has_unique_object_representations_v<Message> && PlainMessage<Message>) {
    static const auto value_mask = compute_value_mask<Message>();
    for (std::size_t index = 0; index < sizeof(Message); ++index) output[index] &= value_mask[index];
  }
}

}  // namespace crpc::detail
