# Decoded views outlived their bytes

Found by a model tester.

## Symptom

A `Codec` decoded a request to a `std::string_view`, and the handler moved its `TypedCall` to another thread, both as the user guide
says. Up to 2,261 of 20,000 debits read another client's request, and returned `ok`. A response that decoded to a view dangled in
every form of call once the `TypedResult` was kept.

## Cause

The handler form `void(Request, TypedCall)` decoded from the receive buffer. The move copied the request, but the view stayed in that
buffer, which the next datagram overwrote. `TypedResult` decoded from a datagram, a temporary `CallResult` or the awaitable, and owned
none of them.

## Fix

Unless its `Codec` declares `kCopiesInput`, a message is decoded from a `Buffer`. For a handler that has a `TypedCall`, a reply
observer owns that buffer until the answer, whichever object the call is moved to. A `TypedResult` owns its buffer, and copies share
it. `get_response()` of a temporary result is deleted for such a type, unless the type can hold no pointer.

Deferring the call before decoding would work too. It was rejected because each call of the method would then count against
`max_deferred_calls`, also one that is answered at once.

The other views were checked by reading. The identity is interned. The request and metadata of a `ServerCall` are documented as
invalid after a move, and coroutine handlers and workers get calls that are already deferred. A stream's chunk lives until its handler
or coroutine ends. Awaitables, retrying sessions and stream writers copy their metadata.

## Cost

Nothing for plain structs, strings and Protocol Buffers. With another `Codec` that lacks `kCopiesInput`, a small message is copied once
more, a handler with a `TypedCall` allocates an observer, and `try_withhold_response` returns false.

## Test

`tests/runtime/decoded_view_test.cc`. Five of its cases fail without the fix.
