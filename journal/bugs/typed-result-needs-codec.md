# `TypedResult<T>` did not compile before `Codec<T>` was declared

**Found by** a model tester.

**Symptom.** A header with a `TypedResult<T>` member stopped compiling unless the `Codec<T>` came first. So did
`Method<A, B>{1, {pointer, size}}`.

**Cause.** The fix of [decoded views](decoded-views.md) added a member whose type depended on `Codec<T>::kCopiesInput`, which
instantiated the primary template. The type of `Method::name` had no constructor with two arguments.

**Fix.** The member is always a `Buffer`, which stays empty if the codec copies. The constrained overloads of `get_response` are
templates, because Clang 14 checks the constraints of other members with the class. `MethodName` has the two-argument constructors of
`std::string_view`. A conditional expression of a `std::string_view` and a `Method::name` still needs a cast, because each converts to
the other.

**Cost.** Up to 8 bytes and one null check per `TypedResult`.

**Test.** Two static assertions in `tests/runtime/decoded_view_test.cc`.
