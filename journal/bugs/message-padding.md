# Some typed messages sent their padding

Found by a model review of [the padding mask](../message-padding.md).

## Symptom

A struct with an empty base or member, and also a constructor or more than 1,024 members and array elements, was sent with its
padding, which is stale memory of the sender. So was any struct that contained one.

## Cause

The mask is a static object whose padding is zero only if the compiler initializes it as a constant. GCC 12 and Clang 14 cannot do
that for these types, and silently initialized it at run time.

## Fix

The default `Codec` now requires that constant, so encoding such a type does not compile. A type without padding is exempt. The
diagnostic points to a comment with the remedies, one of which is `BytewiseCodec`, the explicit way to send padding.

A concept would give a better message. A reference to a constant-initialized temporary works as that test in Clang 14, but GCC 12
rejects it for every type, and a `consteval` call is accepted for every type by both. Assigning the pattern to a value-initialized
object gives no constant either.

A reported crash of GCC 12 on a packed struct with `[[no_unique_address]]` did not reproduce on 60 small structs and 120 generated
layouts under `#pragma pack(1)`. GCC rejected 41 of the latter as not plain, and the others kept their values.

## Cost

None at run time. Programs with such a type must change it, or opt in to sending its padding.

## Test

`layouts.padding_of_*`, from `tests/layouts/check_padding.py`. Without the fix, all three fail with GCC 12, and two with Clang 14.
