# GCC 12 accepts a class that holds an array of pointers

Found by a model while it tested the padding of typed messages.

## Symptom

A trivially copyable class with a constructor or private members, and an array of pointers or views such as
`std::string_view names[2]`, compiles as a typed message without a `Codec`. The peer receives addresses of the sender's memory. Clang
rejects the type, and so does GCC 12 for an aggregate, or for a pointer outside an array.

## Cause

Pointers are detected by a constant `std::bit_cast`, which must reject them at any depth. That of GCC 12 does not inspect the elements
of arrays. An aggregate's members are therefore enumerated through its initializers, which another class does not offer.

## Attempts

| Attempt | Result |
|---|---|
| Store the cast value in a `constexpr` variable | GCC 12 accepts the invalid pointers. |
| Cast a value back to bytes | Accepted too, for null and for other pointers. |
| Reject every class that is not an aggregate and is large enough for a pointer | Not built: it would reject `std::chrono` durations and every wrapper of an amount. |
| Make the evaluator inspect the value again: assign it, allocate it, store it in a union, or in a partly initialized object | All four accept the invalid pointers. |
| Pass the value as a template argument | It tells `long[2]` from `const char*[2]` if all members are public. It rejects every class with a private member, so also any with a view or a duration, valid or not. |
| Ask the alias analysis, through `__builtin_constant_p`, whether a copy can overwrite a pointer | At `-O2` it separates all five test classes, but it also reports a pointer in a class with a `char` array, and at `-O0` in every class. It gives no constant expression. |

C++20 offers no other access to the type of a private member. What remains is to reject valid classes too, which breaks programs that follow the manual in order to diagnose ones that do not.

## Fix

The third attempt, with an opt-in. A class that is no aggregate and has 8 bytes or more needs `crpc::kHasNoPointers` or a `Codec`; the library
declares it for `std::chrono` types. It is a variable template and not a member, so that it works for another library's class and a derived class
does not inherit it. The rule is the same with Clang, so that a change of compiler rejects nothing new. `BytewiseCodec` alone would have been a
worse opt-in: it skips the checks of the other members too.

Writing the tests showed a second gap. A member with a constructor template ends the enumeration of an aggregate's members, so an array of
views after it went unchecked. Such an aggregate needs the opt-in too.

## Tests

`ClassWithAnArrayOfViewsNeedsACodec` and the two tests after it in `tests/layouts/layout_test.cc`.
