# A call to a missing method ran another one

Found by a model tester.

## Symptom

A client with a later schema called `ledger.Shard/ReadInterest`. The server lacked it, but had `ledger.Shard/ChargeBalance`, whose id is
also 39005. The read charged the account, and returned `ok`.

## Cause

Only the 16-bit hash of the name travelled, and the plugin can compare only the files of one invocation.

## Fix

A call by name has a fingerprint, a second hash of 32 bits. With feature `0x40`, a FINGERPRINT frame precedes each REQUESTS or PUSH
frame of such calls, and the server treats a method that it has registered with another fingerprint as unknown. That refusal is recorded
like any other. Two names now have to agree in about 48 bits. The call keeps its fingerprint when it moves to another connection,
and each connection decides whether to send it.

| Rejected option | Why |
|---|---|
| An entry in the metadata | It takes from the user's 1,024 bytes, earlier servers forward it to nested calls, and a call with metadata leaves the server's fast path. |
| A table per connection | It needs state and retransmission, and one client may call two names with the same id. |
| A wider id | Requests are encoded before the server's version is known. |

A method without a name matches any fingerprint, because released servers register handlers under `derive_method_id` alone.

## Cost

Five bytes per run of requests and per PUSH. A run ends where the fingerprint changes, so calls that alternate between stub methods take
14 more bytes each. The size limits are unchanged: a request's datagram had 8 spare bytes. Calls by number send nothing more.
Python stubs must be generated again to get the check.

## Tests

`tests/calls/method_fingerprint_test.cc`, `tests/core/fingerprint_test.cc`, `ToolTest.NameWithTheIdOfAnotherMethodIsUnknown` and
`test_method_with_the_id_of_another_is_unknown` in `tests/bindings/python/protobuf_test.py`.

C could send no fingerprint, so its calls still ran the other method. [64-bit ids](../method-ids.md) have replaced this fix.
