#pragma once

// Finds the bits of a type that are not padding. A constant std::bit_cast from a pattern of set bits keeps
// only the members' values, and the padding of a static object is zero. __builtin_clear_padding is not used,
// because in GCC 12 it clears members too.

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <type_traits>

#include "crpc/detail/aggregate_members.h"

namespace crpc::detail {

/// Whether `Pattern::make_bytes()` is a valid constant of type `Message`. By the rules of std::bit_cast, no
/// pattern is if a member at any depth is a pointer, reference or union.
template <class Message, class Pattern>
concept AcceptsPattern = requires {
  typename std::bool_constant<(std::bit_cast<Message>(Pattern::make_bytes()), true)>;
};

template <class Message, unsigned char kValue>
struct UniformPattern {
  struct Byte {
    unsigned char value = kValue;
  };
  static constexpr std::array<Byte, sizeof(Message)> make_bytes() { return {}; }
};

/// An x87 `long double` is a block of 16 bytes. GCC 12 accepts one only if the bytes after its value are
/// zero.
inline constexpr std::size_t kX87BlockBytes = 16;
inline constexpr std::size_t kX87ValueBytes = 10;

/// Every bit is set in the blocks from `kBegin` to `kEnd`. The other blocks are valid as a `long double`.
template <class Message, std::size_t kBegin, std::size_t kEnd>
struct X87RangePattern {
  static constexpr auto make_bytes() {
    std::array<unsigned char, sizeof(Message)> bytes{};
    unsigned char* data = bytes.data();
    for (std::size_t index = 0; index < sizeof(Message); ++index) {
      const bool is_in_range = index >= kBegin * kX87BlockBytes && index < kEnd * kX87BlockBytes;
      data[index] = is_in_range || index % kX87BlockBytes < kX87ValueBytes ? 0xff : 0;
    }
    return bytes;
  }
};

/// Every bit is set, except the padding of each `long double`. Bisection finds those.
template <class Message>
struct X87Pattern {
  static constexpr auto make_bytes() {
    auto bytes = X87RangePattern<Message, 0, 0>::make_bytes();
    fill_other_blocks<0, (sizeof(Message) + kX87BlockBytes - 1) / kX87BlockBytes>(bytes.data());
    return bytes;
  }

  template <std::size_t kBegin, std::size_t kEnd>
  static constexpr void fill_other_blocks(unsigned char* bytes) {
    if constexpr (AcceptsPattern<Message, X87RangePattern<Message, kBegin, kEnd>>) {
      std::fill(bytes + kBegin * kX87BlockBytes, bytes + std::min(kEnd * kX87BlockBytes, sizeof(Message)),
                0xff);
    } else if constexpr (kEnd - kBegin > 1) {
      fill_other_blocks<kBegin, (kBegin + kEnd) / 2>(bytes);
      fill_other_blocks<(kBegin + kEnd) / 2, kEnd>(bytes);
    }
  }
};

template <class Message>
concept HasValueMask = AcceptsPattern<Message, UniformPattern<Message, 0xff>> ||
    AcceptsPattern<Message, UniformPattern<Message, 1>> ||
    AcceptsPattern<Message, X87RangePattern<Message, 0, 0>>;

template <class Type>
constexpr bool has_empty_subobject();

template <class Type>
struct LacksEmptySubobject : std::bool_constant<!std::is_empty_v<Type> && !has_empty_subobject<Type>()> {};

/// Whether `Type` is an aggregate with an empty base or member, and all its members can be enumerated.
template <class Type>
constexpr bool has_empty_subobject() {
  if constexpr (std::is_aggregate_v<Type>) {
    return !check_members<Type, LacksEmptySubobject>() && !has_further_members<Type>(MemberIndexes<Type>{});
  }
  return false;
}

/// Clang accepts only 0 and 1 for a `bool`. It accepts no bit-field, so each byte is all value or all
/// padding.
template <class Type>
concept NeedsLowBitPattern =
    !AcceptsPattern<Type, UniformPattern<Type, 0xff>> && AcceptsPattern<Type, UniformPattern<Type, 1>>;

template <class Type>
constexpr Type make_filled_value();

template <std::size_t kIndex>
struct FillingInitializer {
  template <class Member>
  constexpr operator Member() {  // NOLINT(google-explicit-constructor)
    return make_filled_value<Member>();
  }
};

template <class Aggregate, std::size_t... kIndexes>
constexpr Aggregate fill_members(std::index_sequence<kIndexes...> /*indexes*/) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Woverflow"  // A bit-field keeps the low bits.
  return Aggregate{FillingInitializer<kIndexes>{}...};
#pragma GCC diagnostic pop
}

/// Returns a value in which each bit of each member is set or, with NeedsLowBitPattern, a bit of each byte.
template <class Type>
constexpr Type make_filled_value() {
  // In Clang and GCC 12, the std::bit_cast of an empty subobject cannot initialize a constant.
  if constexpr (std::is_empty_v<Type> && std::is_trivially_default_constructible_v<Type>) {
    return Type();
  } else if constexpr (has_empty_subobject<Type>()) {
    return fill_members<Type>(MemberIndexes<Type>{});
  } else if constexpr (AcceptsPattern<Type, UniformPattern<Type, 0xff>>) {
    return std::bit_cast<Type>(UniformPattern<Type, 0xff>::make_bytes());
  } else if constexpr (NeedsLowBitPattern<Type>) {
    return std::bit_cast<Type>(UniformPattern<Type, 1>::make_bytes());
  } else {
    return std::bit_cast<Type>(X87Pattern<Type>::make_bytes());
  }
}

/// Whether each bit of `Message` belongs to a member: padding is no valid constant of type `signed char`.
template <class Message>
concept LacksPadding = std::has_unique_object_representations_v<Message> || requires {
  typename std::bool_constant<(
      std::bit_cast<std::array<signed char, sizeof(Message)>>(make_filled_value<Message>()), true)>;
};

/// Does not compile if compute_value_mask could include padding. No concept can test for that in GCC 12.
template <HasValueMask Message>
void require_exact_value_mask() {
  if constexpr (!LacksPadding<Message>) {
    // An error here means that the padding of `Message` cannot be cleared. Remove its empty base or member,
    // or declare the padding as members. To send the padding, derive a Codec from crpc::BytewiseCodec.
    [[maybe_unused]] static constexpr Message kPaddingCannotBeCleared = make_filled_value<Message>();
  }
}

/// Returns the bytes of a `Message` with ones for the bits of its members and zeros for its padding.
template <HasValueMask Message>
std::array<std::byte, sizeof(Message)> compute_value_mask() {
  // If the compiler initializes this at run time, the mask may include padding, but never omits a member.
  static const Message filled_message = make_filled_value<Message>();
  // Volatile, because the optimizer may assume any value for padding.
  const auto* bytes = &reinterpret_cast<const volatile unsigned char&>(filled_message);
  std::array<std::byte, sizeof(Message)> mask;
  for (std::size_t index = 0; index < mask.size(); ++index)
    mask[index] =
        NeedsLowBitPattern<Message> && bytes[index] != 0 ? std::byte{0xff} : std::byte{bytes[index]};
  return mask;
}

}  // namespace crpc::detail
