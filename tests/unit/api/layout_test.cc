// Encodes the message types of generate_layouts.py, and compares the result with an independent encoding: the
// same values, stored member by member into zeroed memory.
#include <gtest/gtest.h>

#include <limits>
#include <random>
#include <vector>

#include "crpc/typed.h"

namespace crpc::test {
namespace {

enum class Currency : std::uint16_t {};
using Nanoseconds = std::chrono::nanoseconds;
struct Empty {};
template <class Derived>
struct EmptyBase {};
struct Rate : Empty {
  constexpr explicit Rate(double initial_value = 0) : value(initial_value) {}
  double value;
};

/// Of generate_layouts.py.
template <class Message>
concept LayoutWithConstructor = !std::is_aggregate_v<Message> && requires {
  Message::kHasBitField;
};

}  // namespace
}  // namespace crpc::test

template <>
inline constexpr bool crpc::kHasNoPointers<crpc::test::Rate> = true;
template <crpc::test::LayoutWithConstructor Message>
inline constexpr bool crpc::kHasNoPointers<Message> = true;

namespace crpc::test {
namespace {

/// Random bits or, with the seed 0, only ones.
class BitSource {
 public:
  explicit BitSource(unsigned seed) : is_random_(seed != 0), engine_(seed) {}
  std::uint64_t take_bits() { return is_random_ ? engine_() : ~std::uint64_t{0}; }

 private:
  bool is_random_;
  std::mt19937_64 engine_;
};

void fill_bytes(void* destination, std::size_t size, BitSource& source) {
  for (std::byte& byte : std::span(static_cast<std::byte*>(destination), size))
    byte = static_cast<std::byte>(source.take_bits());
}

template <class Scalar>
void fill_value(Scalar& value, BitSource& source) {
  constexpr bool kIsX87 = std::is_floating_point_v<Scalar> && std::numeric_limits<Scalar>::digits == 64;
  fill_bytes(&value, kIsX87 ? 10 : sizeof(value), source);
}
void fill_value(bool& value, BitSource& source) { value = (source.take_bits() & 1) != 0; }
template <class Element, std::size_t kCount>
void fill_value(Element (&elements)[kCount], BitSource& source) {
  for (Element& element : elements) fill_value(element, source);
}
template <class Element, std::size_t kCount>
void fill_value(std::array<Element, kCount>& elements, BitSource& source) {
  for (Element& element : elements) fill_value(element, source);
}

/// The operations on one message type. Only these are instantiated per type.
struct Layout {
  const char* name;
  std::size_t size;
  bool is_plain;
  bool has_bit_field;
  bool may_keep_padding;
  void (*fill_message)(void* message, BitSource& source);
  void (*encode_message)(const void* message, std::span<std::byte> output);
  bool (*decode_message)(ByteView input, void* message);
};

template <class Message>
Layout describe_layout(const char* name) {
  return {name,
          sizeof(Message),
          detail::PlainMessage<Message>,
          Message::kHasBitField,
          Message::kMayKeepPadding,
          [](void* message, BitSource& source) { fill_value(*static_cast<Message*>(message), source); },
          [](const void* message, std::span<std::byte> output) {
            // Codec may reject the others; see check_padding.py.
            constexpr bool kUsesCodec = detail::PlainMessage<Message> && !Message::kMayKeepPadding;
            std::conditional_t<kUsesCodec, Codec<Message>, BytewiseCodec<Message>>::encode_message(
                *static_cast<const Message*>(message), output);
          },
          [](ByteView input, void* message) {
            return BytewiseCodec<Message>::decode_message(input, *static_cast<Message*>(message));
          }};
}

/// Memory for one message, in which every byte starts as `stale_byte`.
struct Storage {
  explicit Storage(std::byte stale_byte) { bytes.fill(stale_byte); }

  alignas(64) std::array<std::byte, 64 * 1024> bytes;
};

void check_layout(const Layout& layout) {
  SCOPED_TRACE(layout.name);
  ASSERT_LE(layout.size, sizeof(Storage));
#ifdef __clang__
  EXPECT_TRUE(layout.is_plain || layout.has_bit_field);
#else
  EXPECT_TRUE(layout.is_plain);
#endif
  const auto make_message = [&](unsigned seed, std::byte stale_byte) {
    Storage storage(stale_byte);
    BitSource source(seed);
    layout.fill_message(storage.bytes.data(), source);
    return storage;
  };
  // The exceptions are those of the user guide.
  const bool clears_padding = layout.is_plain && !layout.may_keep_padding;
  const Storage checked_bits = make_message(0, clears_padding ? std::byte{0xff} : std::byte{0});
  for (const unsigned seed : {0, 1}) {
    std::vector<std::byte> encoded(layout.size, std::byte{0xab});
    layout.encode_message(make_message(seed, std::byte{0xff}).bytes.data(), encoded);
    Storage decoded(std::byte{0xcd});
    ASSERT_TRUE(layout.decode_message(encoded, decoded.bytes.data()));
    const Storage expected = make_message(seed, std::byte{0});
    for (std::size_t index = 0; index < layout.size; ++index)
      ASSERT_EQ(decoded.bytes[index] & checked_bits.bytes[index], expected.bytes[index]) << "byte " << index;
  }
}

#include "generated_layouts.inc"

TEST(LayoutTest, GeneratedLayoutsKeepValuesAndClearPadding) {
#define CRPC_DESCRIBE_LAYOUT(Message) describe_layout<Message>(#Message),
  for (const Layout& layout : {CRPC_FOR_EACH_LAYOUT(CRPC_DESCRIBE_LAYOUT)}) check_layout(layout);
}

template <template <class> class MessageCodec = Codec, class Message>
Message encode_and_decode(const Message& message) {
  std::vector<std::byte> encoded(sizeof(Message));
  MessageCodec<Message>::encode_message(message, encoded);
  Message decoded{};
  EXPECT_TRUE(MessageCodec<Message>::decode_message(encoded, decoded));
  return decoded;
}

TEST(LayoutTest, MembersOfLargeArrayKeepTheirHighBytes) {
  struct Leg {
    std::int64_t cents, account;
  };
  struct Batch {
    std::uint64_t id;
    Leg legs[8];
    std::uint32_t leg_count;
  };
  Batch batch{.id = 1, .leg_count = 8};
  for (Leg& leg : batch.legs) leg = {-250'000, -1};
  const Batch decoded = encode_and_decode(batch);
  for (const Leg& leg : decoded.legs) {
    EXPECT_EQ(leg.cents, -250'000);
    EXPECT_EQ(leg.account, -1);
  }
}

template <class Member>
struct AfterLongArray {
  std::int32_t id;
  char text[2000];
  Nanoseconds time;
  Member member;
};
static_assert(detail::PlainMessage<AfterLongArray<double[2]>> &&
              !detail::PlainMessage<AfterLongArray<std::string_view[2]>> &&
              !detail::PlainMessage<AfterLongArray<std::array<const char*, 2>>> &&
              !detail::PlainMessage<AfterLongArray<AfterLongArray<int* [2][2]>>>);

template <class Message>
struct UncheckedCodec : BytewiseCodec<Message> {};

struct Cents {
  template <class Number>
  constexpr Cents(Number number) : value(number) {}  // NOLINT(google-explicit-constructor)
  std::int64_t value;
};

TEST(LayoutTest, MembersThatCannotBeEnumeratedKeepTheirValues) {
  struct WithConstructorTemplate : Empty {
    char kind;
    Cents cents = 0;
  };
  EXPECT_EQ(encode_and_decode<UncheckedCodec>(WithConstructorTemplate{{}, 'd', -250'000}).cents.value,
            -250'000);
  struct WithLongArray : Empty {
    char text[2001];
    std::int64_t cents;
  };
  EXPECT_EQ(encode_and_decode<UncheckedCodec>(WithLongArray{{}, "text", -250'000}).cents, -250'000);
}

TEST(LayoutTest, ClassWithAnEmptyBaseAndNoPaddingIsAccepted) {
  EXPECT_EQ(encode_and_decode(Rate(-0.25)).value, -0.25);
}

struct ClassWithViews {
  constexpr explicit ClassWithViews(std::int64_t initial_account = 0) : account(initial_account) {}
  std::int64_t account;
  std::string_view names[2];
};

template <class First, class Second>
struct Pair {
  First first;
  Second second;
};

/// Its constructor template ends the enumeration of the members of an aggregate.
struct Code {
  constexpr Code() = default;
  template <class Number>
  constexpr Code(Number number) : value(number) {}  // NOLINT(google-explicit-constructor)
  std::int32_t value = 0;
};

TEST(LayoutTest, ClassWithAnArrayOfViewsNeedsACodec) {
  EXPECT_FALSE(detail::PlainMessage<ClassWithViews>);
  EXPECT_FALSE((detail::PlainMessage<Pair<int, ClassWithViews[2]>>));
  EXPECT_FALSE(detail::PlainMessage<AfterLongArray<ClassWithViews>>);
}

TEST(LayoutTest, ViewsAfterAMemberThatEndsTheEnumerationNeedACodec) {
  EXPECT_FALSE((detail::PlainMessage<Pair<Code, std::string_view[2]>>));
  EXPECT_FALSE((detail::PlainMessage<Pair<char[2000], Pair<Code, std::string_view[2]>>>));
  struct Flat {
    char text[2000];
    Code code;
    std::string_view names[2];
  };
  EXPECT_FALSE(detail::PlainMessage<Flat>);
}

TEST(LayoutTest, ClassNeedsTheOptInUnlessItIsTooSmallForAPointer) {
  struct DerivedRate : Rate {
    constexpr DerivedRate() : Rate(1) {}
  };
  EXPECT_FALSE(detail::PlainMessage<DerivedRate>);
  EXPECT_TRUE(detail::PlainMessage<Code>);
  EXPECT_TRUE((detail::PlainMessage<Pair<Rate[2], std::chrono::system_clock::time_point>>));
}

}  // namespace
}  // namespace crpc::test
