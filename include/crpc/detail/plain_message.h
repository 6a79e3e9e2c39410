#pragma once

#include <chrono>
#include <cstddef>
#include <cstring>
#include <type_traits>

#include "crpc/detail/aggregate_members.h"
#include "crpc/detail/value_mask.h"

namespace crpc {

/// The opt-in for a trivially copyable class whose members cannot be inspected, such as one with a
/// constructor or private members. It promises that the class holds no pointer or view, so that it can be a
/// typed message or a member of one. Its padding is still sent as zeros. Declare it before the first use of
/// the message:
///
///     template <>
///     inline constexpr bool crpc::kHasNoPointers<Money> = true;
template <class Type>
inline constexpr bool kHasNoPointers = false;
template <class Rep, class Period>
inline constexpr bool kHasNoPointers<std::chrono::duration<Rep, Period>> = std::is_arithmetic_v<Rep>;
template <class Clock, class Duration>
inline constexpr bool kHasNoPointers<std::chrono::time_point<Clock, Duration>> = kHasNoPointers<Duration>;

}  // namespace crpc

namespace crpc::detail {

/// With `kTrustsClasses`, every class counts as if it had kHasNoPointers.
template <class Message, bool kTrustsClasses>
constexpr bool is_plain_message();

template <bool kTrustsClasses>
struct PlainMessageCheck {
  template <class Member>
  struct Predicate : std::bool_constant<is_plain_message<Member, kTrustsClasses>()> {};
};

// HasValueMask rejects most pointers. But the std::bit_cast of GCC 12 does not inspect the elements of
// arrays, so each member is checked too. That is done with every compiler, so that all accept the same
// classes.
template <class Message, bool kTrustsClasses>
constexpr bool is_plain_message() {
  if constexpr (!std::is_trivially_copyable_v<Message> || std::is_array_v<Message>) {
    return false;
  } else if constexpr (!HasValueMask<Message> || !std::is_class_v<Message>) {
    return HasValueMask<Message>;
  } else {
    constexpr bool kIsTrusted = kTrustsClasses || kHasNoPointers<Message> || sizeof(Message) < sizeof(void*);
    if constexpr (std::is_aggregate_v<Message>) {
      return check_members<Message, PlainMessageCheck<kTrustsClasses>::template Predicate>() &&
             (kIsTrusted || can_check_all_members<Message>());
    } else {
      return kIsTrusted;
    }
  }
}

/// A type whose bytes are its whole value: it holds no pointer, view or union.
template <class Message>
concept PlainMessage = is_plain_message<Message, false>();

/// Writes the object representation of `message` to `output`, with zeros for its padding if that can be
/// located.
template <class Message>
void copy_without_padding(const Message& message, std::byte* output) {
  std::memcpy(output, &message, sizeof(Message));
  if constexpr (!std::has_unique_object_representations_v<Message> && is_plain_message<Message, true>()) {
    static const auto value_mask = compute_value_mask<Message>();
    for (std::size_t index = 0; index < sizeof(Message); ++index) output[index] &= value_mask[index];
  }
}

}  // namespace crpc::detail
