# Clearing the padding of typed messages

## Problem

Padding is sent as zeros, so that stale memory does not leave the process. Under GCC the mask of value bits came from
`__builtin_clear_padding`, which in GCC 12 clears members of some layouts with arrays:
a debit of -250000 cents arrived as 4294717296, with `ok`. The only test had one small layout, and every sanitizer build used
Clang, which took another branch. That branch did not compile for an empty base, nor GCC's pointer check for a `long double`.

## Options

`tests/layouts` generates 120 structs from a seed, and compares each encoding with the same values stored into zeroed memory.
It decided every row.

| Source of the mask | Result |
|---|---|
| `__builtin_clear_padding` | Clears members in GCC 12. Clang 14 lacks it. |
| A static object, from a constant `std::bit_cast` of bytes that are all 1 | Clears the high bits of a bit-field that follows an unnamed one. |
| The same with all bits set | Chosen. Exact for bit-fields too. Clang rejects it for `bool`, and keeps the pattern of ones, which is safe because it also rejects bit-fields. |
| The bytes that stay indeterminate in a constant `std::bit_cast`, found with `__builtin_constant_p`, and verified by casting back | Tried for empty subobjects. The verification was a wrong guess: GCC 12 passed it and still lost the value of a `uint8_t` bit-field. Clang 14 also reports an enumeration based on `bool` as padding. |
| Aggregate initialization of every message, member by member | Not built: each array element takes an initializer, and a miscount would clear members. |

Two compiler limits remain, each with one measure:

- Clang 14 and GCC 12 cannot store the `std::bit_cast` of an empty subobject in a constant. Only an aggregate that has one is
  initialized member by member, and only if no member is left over. Otherwise the static object is initialized at run time,
  which can keep padding but cannot lose a value. `Codec` [rejects such a type](bugs/message-padding.md).
- GCC 12 accepts a `long double` only if its 6 bytes of padding are zero, so bisection finds the blocks of 16 bytes that hold
  one. An array of 256 takes about 10 s to compile. A first pattern, built from an array of structs with default member
  initializers, came out of GCC 12's `std::bit_cast` with zeros for members; a flat array of bytes does not.

Members were first probed with a deleted conversion. Clang 14 then elides braces and tries the member's first member, which hid
nested empty bases. The probe now reports through `noexcept`. It also stopped after 1,024 initializers, so GCC 12 accepted an array
of views behind `char text[2000]`; a second pass skips each array with one braced initializer.

## Result

Seeds 1, 4 and 5 pass with GCC 12 and Clang 14 at `-O0` and `-O2`, and with GCC 16 and Clang 23 at `-O1`. So do the fresh seeds 10
to 17 with GCC 12 at both levels and Clang 14 at `-O1`, and seed 18 with both at `-Ofast`. A message without padding
or floating-point members is one `memcpy`, and any other a `memcpy` and an AND with a static mask, as before.
