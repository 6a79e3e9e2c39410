#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstring>
#include <type_traits>
#include <utility>

namespace crpc::detail {

/// Returns a `Message` in which each byte of each member is 1, a valid value for `bool` too. By the rules of
/// std::bit_cast, this is not a constant expression if a member at any depth is a pointer, reference or
/// union.
template <class Message>
constexpr Message make_member_mask() {
  struct MaskByte {
    unsigned char value = 1;
  };
  return std::bit_cast<Message>(std::array<MaskByte, sizeof(Message)>{});
}

template <class Message>
constexpr bool is_plain_message();

/// Converts to any member of an aggregate or, with `kIsChecked`, only to a plain one.
template <bool kIsChecked, std::size_t kIndex>
struct MemberInitializer {
  template <class Member>
  operator Member() const;  // NOLINT(google-explicit-constructor)
  template <class Member>
  requires(kIsChecked && !is_plain_message<Member>()) operator Member() const = delete;
};

template <class Message, bool kIsChecked, std::size_t... kIndexes>
constexpr bool accepts_initializers(std::index_sequence<kIndexes...> /*indexes*/) {
  return requires { Message{MemberInitializer<kIsChecked, kIndexes>{}...}; };
}

/// Finds by bisection how many initializers, from `kMin` to `kMax`, an aggregate takes, and checks them all.
template <class Message, std::size_t kMin, std::size_t kMax>
constexpr bool has_plain_members() {
  constexpr std::size_t kMiddle = (kMin + kMax + 1) / 2;
  if constexpr (kMin == kMax) {
    return accepts_initializers<Message, true>(std::make_index_sequence<kMin>{});
  } else if constexpr (accepts_initializers<Message, false>(std::make_index_sequence<kMiddle>{})) {
    return has_plain_members<Message, kMiddle, kMax>();
  } else {
    return has_plain_members<Message, kMin, kMiddle - 1>();
  }
}

template <class Message>
constexpr bool is_plain_message() {
  if constexpr (!std::is_trivially_copyable_v<Message> || std::is_array_v<Message>) {
    return false;
  } else {
    constexpr bool kIsConstant = requires {
      typename std::bool_constant<(make_member_mask<Message>(), true)>;
    };
    // The std::bit_cast of GCC 12 does not inspect the elements of arrays.
    if constexpr (kIsConstant && std::is_aggregate_v<Message>)
      return has_plain_members<Message, 0, std::min<std::size_t>(sizeof(Message), 1024)>();
    return kIsConstant;
  }
}

/// A type whose bytes are its whole value: it holds no pointer, view or union.
template <class Message>
concept PlainMessage = is_plain_message<Message>();

/// Writes the object representation of `message` to `output`, with zeros in place of its padding.
template <class Message>
void copy_without_padding(const Message& message, std::byte* output) {
  std::memcpy(output, &message, sizeof(Message));
  if constexpr (!std::has_unique_object_representations_v<Message>) {
    static const auto value_bits = [] {
      std::array<std::byte, sizeof(Message)> bits;
      bits.fill(std::byte{0xff});
#if __has_builtin(__builtin_clear_padding)
      alignas(Message) auto object = bits;
      __builtin_clear_padding(reinterpret_cast<Message*>(object.data()));
      bits = object;
#else
      if constexpr (PlainMessage<Message>) {
        static constinit volatile Message mask = make_member_mask<Message>();  // Static padding is zero.
        for (std::size_t index = 0; index < bits.size(); ++index) {
          if (reinterpret_cast<const volatile unsigned char*>(&mask)[index] == 0) bits[index] = {};
        }
      }
#endif
      return bits;
    }();
    for (std::size_t index = 0; index < sizeof(Message); ++index) output[index] &= value_bits[index];
  }
}

}  // namespace crpc::detail
