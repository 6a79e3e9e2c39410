# GCC 12 accepts a class that holds an array of pointers (open)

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

## Test

`KnownIssue.ClassWithAnArrayOfViewsNeedsACodec` in `tests/layouts/layout_test.cc`.
