# 64-bit method ids

## Problem

A named method's id was a 16-bit hash. Among 300 methods, two collide with a probability of about a half. [Fingerprints](bugs/method-id-collision.md)
protected only calls that had a name on both sides, and the C API could send none: a model tester called `bank.Shard/ListInvoice` from C,
and the server ran `bank.Shard/HoldPayout`. Fingerprints also ended a run of requests at each change of method, so a client that mixed stub
methods paid 14 bytes and about 590 instructions more per call than with numbers.

The id is now the name's 64-bit FNV-1a hash. The question was how to send it without adding to the 8 bytes that frame a small request.

## Options

Each cell is instructions and UDP payload bytes per call, for client, server and virtual network together. The program echoes 32 bytes in
`crpc::testing` without encryption, built by GCC 12 with `-O3`. Callgrind counted runs of N and 2N calls, and the table has the difference, which is
deterministic. "Mixed" calls eight methods in turn. All but the last column keep 32 calls in flight.

| Encoding | One number | Mixed numbers | One name | Mixed names | One name, one call at a time |
|---|---|---|---|---|---|
| Fingerprints, in 5dc1139 | 1,424, 76.9 B | 1,906, 76.9 B | 1,426, 77.0 B | 2,494, 91.5 B | 16,002, 171 B |
| Fingerprints, just before this change | 1,436, 76.9 B | 1,954, 76.9 B | 1,438, 77.0 B | 2,540, 91.5 B | 16,274, 171 B |
| The id in a frame before each run | 1,427, 76.9 B | 1,929, 76.9 B | 1,431, 77.2 B | 2,580, 95.5 B | 16,361, 175 B |
| **That frame, until the server has given the method an alias** | 1,427, 76.9 B | 1,929, 76.9 B | 1,428, 76.9 B | 1,950, 76.9 B | 16,267, 166 B |

The third row is the final code with `MethodDecoder::assign_alias` disabled. Numbered calls gained from the second row to the third although their
encoding is unchanged: the dispatcher now looks a method up once per run instead of twice, and checks no fingerprint. Forcing its
memory check inline then took another 14 instructions from a mixed call, to 1,914 and 1,935.

| Not built | Why |
|---|---|
| Eight bytes in each entry | 6 more bytes for every call, numbered ones too. |
| A table of ids in each datagram | It needs no state, but a datagram with one method is 4 bytes larger than with a fingerprint, for ever. |
| Aliases that the client assigns, as in HPACK | The server needs a table per connection, with 100,000 connections. A request can also overtake the frame that defines its alias, so the client must track that frame's ack. |
| A list of all methods in WELCOME | It does not fit, a WELCOME must not be larger than its HELLO, and an `Endpoint` can register methods later. |
| A free method number as the alias | A call to that number would run the named method. |

## Why it is safe

The server assigns aliases per socket, in order of first use, and never changes one. A connection stays with its socket and incarnation, so an alias is
a constant fact for it. A lost METHOD_ALIAS only makes the client send the full id again, and a retransmission may use either form. The server has no state per
connection, and assigns aliases only to registered methods, so a client cannot use them up.

Aliases are the top 191 codes, which were reserved numbers. A call to such a number goes in a METHOD frame like a name, so it cannot reach the
method that has this alias. Methods beyond the 191st cost what the third row shows. An unused bit of the entry's length could lift that limit.

The frame is 4 bytes longer than a fingerprint, and a request's datagram had only 3 left, so the largest single-datagram message is 1 byte smaller.

## The type

`MethodId` became a 64-bit integer, instead of a class beside the number. Programs with numbered methods then compile unchanged, `switch` included.
The price is that `method >= 0xFF00` is now true for every named method. The library itself had such a test, which would have exempted named methods
from admission control and from a drain. `kFirstReservedMethod` was therefore replaced by `is_reserved_method`, so that such code stops compiling.

An outdated stub would have turned into a numbered method, with its collisions and without a fingerprint. Registration recognizes its id and throws.
The plugins no longer compare ids: among 10,000 names, two collide with a probability of 3 in 10^12, and a server refuses a second registration.
