# Protocol 2: books per connection, not per call

## The problem

Protocol 1 (1249c1d) batched on the wire but kept its books per call. A client call was a 208 B record on three linked
lists, found three times through a 216 B session: about 26 cache misses. The server found a session and a slot, stored the
response separately and needed a release for it. A stripped prototype with one sequence window per connection (the ledger's
handler, AES-GCM, a duplicate check, retained responses and retransmission; no deadlines, congestion control or replication)
ran 1.8 to 2.0 times as fast per server core here, and 2.7 to 3.3 times per client core. It is the bound used below.

## Choices made on paper

| Question | Choice | Rejected, and why |
|---|---|---|
| When does a call get its sequence? | When it gets a slot, so that its record and its bytes are written once, in order. | At first transmission: the record would have to move, or be found through a second index. |
| Is a block one datagram? | No. Requests lie back to back in 4 KB blocks, and datagram boundaries are chosen at transmission, with one `memcpy` per run. | A block per datagram needs a repacking path for a smaller MTU, for cancellations and for partly answered datagrams. With runs these are all the normal path. |
| How does the server remember a sequence? | One byte in a ring that starts at 8 and grows by advertisement. The byte holds the refusal reason too. | Two bits: a refusal would need a record elsewhere, which a server out of memory cannot make. |
| Where do answers stay? | An exact-size copy of each reply's answers, freed by the watermark. | Keeping the datagram's buffer costs 1.5 KB for a connection with one call, and needs trimming. |
| Calls that outlive their datagram | Both sides move them out of the window (`DetachedCall`, `SideTable`). | Leaving them in place lets one slow handler hold the watermark. |
| What does loss recovery track? | Packets, each with the sequence ranges and byte ranges that it carried. | Timers per block duplicate RFC 9002's state. |

## How to compare two builds on a shared virtual machine

Two runs of one build differed by up to 25%, which hid every step below. Variants behind a switch that flips within one run
resolve 1%, but cannot compare commits. What worked: start a server and its load for every build on the same CPUs, and let
them take turns of 50 ms with SIGSTOP and SIGCONT. The ratio of two copies of one build then stays within 3%. Gains of 3% or
less in these tables are therefore weak evidence. The machine was a 32-vCPU AMD EPYC with AVX-512 VAES.

The loads: *saturated* is `fleet` without replication on one server core, *client* the same with one client core as the
bottleneck, and `dense` is 7 x 1,024 calls of 32 B.

| Ratio to 1249c1d | Saturated | Client | `dense` |
|---|---|---|---|
| First working version (7d63ab0) | 1.48 | 1.34 | 1.26 |
| After the steps below | 1.56 to 1.68 | 2.0 | 1.47 to 1.52 |
| Prototype | 1.8 to 2.0 | 2.7 to 3.3 | 1.8 to 2.06 |

The steps do not multiply to the total, because other work (identity, admission control, a shared port) added cost meanwhile.

## Server

| Change, by itself | Gain | Kept |
|---|---|---|
| Handlers write into the datagram, without a virtual call or a `Reply` (3f86de6) | `dense` 6% | Yes |
| `respond_in_place`, and a ledger handler that uses it | `dense` 5%, saturated 3% | Yes |
| Validate requests of equal size without a dependent load (58a6fc2) | `dense` 4% | Yes |
| Unaligned non-temporal stores for retained answers (9c40a32) | saturated 4% | No |
| Prefetch the next retained block (9c40a32, cb4be4c) | saturated 10% | Replaced |
| Aligned non-temporal stores (7e8ed3b) | 2 to 5% over the prefetch | Yes |
| No retention at all, as a bound | 8% over the prefetch | |
| A splay tree for the side table (9c54ac6) | deferred calls 5% | Yes |
| Free lists outside the pooled blocks | none | |
| One batch in flight per connection, as in the prototype (9c40a32) | none | No |
| Fewer messages per `recvmmsg` | none | No |
| No receive timestamps | saturated 4% | No: deadlines, admission and the batch delay need the queueing delay |

Only one retained block in a hundred is read again, but together they pushed the keys, the socket and the busy accounts out
of the L2 cache. That is why writing them past the cache wins.

Wrong guesses: that speculative store bypass was disabled in the virtual machine and explained a stall in the parser (it was
a failed store forward, from returning `RunReader` by value); that the prototype's lead came from its single batch in flight.

## Client

| Change, by itself | Gain per client core | Kept |
|---|---|---|
| A thread's endpoints share their receive buffers | 8% | Yes |
| A session and the object behind its handle are one (80b2910) | 17% | Yes |
| Prefetch call records and sessions; no `rep stos` (cb4be4c) | 4% | Yes |
| Prefetch the connection and its keys (8c3fc27) | 2% | Yes |
| Fix the prefetch cursor, which skipped calls submitted from callbacks (a2516a0) | 9% | Yes |
| A thread's endpoints share the pool of window pages (36ff67d) | 3% | Yes |
| A heap on huge pages | 5% | No: the allocator is the application's choice |
| Prefetch the event loop's state | 2% | No |
| An IPv4-only socket | none | No |

## What is left between the library and the prototype

Nanoseconds per call from `perf`, in a slow phase of the machine.

| | Library | Prototype | Parts, library against prototype |
|---|---|---|---|
| Saturated server | 449 | 373 | kernel 203 / 170; cipher 80 / 86; the library's retention 38 |
| `dense` server | 46 | 35 | kernel 13.8 / 12.8; cipher 7.5 / 7.5; handler, dispatch, validation and retention 19.4 / 13.5 |
| Client, before its last two steps | 940 | 627 | kernel 281 / 234; user code without the cipher 503 / 251 |

Kernel and cipher are 63% of the saturated server, and the account's TLB miss another 7%. Twice the rate of 1249c1d would
need the rest to shrink by more than half.

A GSO batch needs equal segments, so datagrams are padded, which is about 14% of `fleet`'s bytes. Letting a call span two
datagrams would remove that, at the price of tying their fates together. It was not built: with calls of one size, switching
that much padding on and off within a run changed the rate by 2% on either side. That leaves out the saving of 14% fewer datagrams.

## A second pass

Builds took turns of 50 ms, or variants took turns of 67 ms within one run. Both resolve about 2%.

| Change, by itself | Result | Kept |
|---|---|---|
| Serve a queue of under 3 ms in order, without copying it for light connections | saturated 7 to 17% | Yes |
| Decrypt up to eight datagrams, then run the prefetch callback for all | saturated 1 to 2% | Yes: it also removes state between batches |
| Remove the prefetch of request bytes, whose trip count varied | client 4% | Yes |
| Prefetch a whole request block instead | client 4% | Yes; `memset` gave the same |
| Prefetch loss recovery's packets | client 2% | Yes |
| Copy a completion field by field | client 0 to 3%; the stall was 1 to 6% of profiles | Yes |
| Link-time optimization | saturated 2 to 10%, client 0 to 4%, `dense` 1% | No: an installed archive would be tied to one compiler version |
| The same with profile-guided optimization, as a bound on code layout | 4 to 6% in all three | |
| `-fno-plt` | none | No |
| Retained answers with `rep movsb`; with plain stores; with 64 B non-temporal stores | -10%; -10%; none | No |
| Keep the reply's cursor in registers across a run of handlers | none | No |
| Prefetch the keys, the next datagram, the latency histogram, or the state before a send | none | No |
| No clock reading at submission; no latency histogram, as bounds | client 1% each | |
| The prefetch callback for a table of 10,000 accounts | `dense` -13% | No |

In three series the prototype itself reached 1.66, 1.85 and 1.95 times the release per server core, and the library 80 to 90% of
the prototype. The ratio to the release also depends on the processor. Without AVX-512, intel-ipsec-mb 1.3 does not use VAES, and
the ratio on such a machine (family 25) was 1.2.

At the SLO the library has even less to give. At 700k calls/s on one server core, the kernel is 75% of the profile (62% in the
send), the cipher 8%, the ledger's handler about 7% and all of crpc about 9%. Each of 75 connections needs one reply per
millisecond, whatever the protocol. While the vCPU runs at half speed, those sends alone fill the millisecond, and both protocols
miss the SLO from 300k calls/s on. Protocol 2 gains only in the other phases.

## Size

The aim was a core no larger than before. `src/core` had 6,502 lines at 1249c1d and 7,472 with protocol 2. Congestion
control, admission control, path handling and the call layer took it past 10,000.

## Totals

Commit ddd6246 against the release (1249c1d) and the baseline (29c0f63), with `bench/run CASE --against`. Three alternating
runs of 10 s; median (worst). Other vCPUs were busy. Each build uses its own load generator.

| Case | Protocol 2 | Release | Baseline | Over the release |
|---|---|---|---|---|
| `fleet/server-core` | 2.56M (2.51M) | 1.46M (1.44M) | 1.38M (1.33M) | 1.75 |
| `fleet/client-core` | 1.29M (0.96M) | 682k (616k) | 627k (535k) | 1.9 |
| `dense/7x1024` | 23.0M (21.5M) | 13.2M (12.0M) | 13.0M (8.3M) | 1.73 |
| `gateway/per-core` | 593k (575k) | 373k (315k) | | 1.59 |
| `fleet/area`, eight rounds | 600k (220k) | 530k (300k) | 55k (0) | 1.13 |
| `server/full`, p99 at 5M calls/s | 1.52 (1.65) ms | 112 (445) ms | | |

The aim was 2 for the first five rows and 1 ms for the last. All six are missed.

Four results were worse than the release's (325387e, three alternating runs of 10 s).
[incast-and-buffers.md](incast-and-buffers.md) has the causes of the first three.

| Case | Protocol 2 | Release |
|---|---|---|
| `incast/pull`: goodput; queue drops | 90% (82%); 9.8% (11%) | 91% (90%); 0.2% |
| `incast/waves-small-1g`, 300 clients: queue drops; longest wave | 55%; 20 (24) ms | 9%; 27 (45) ms |
| `incast/64k-10g`, 300 clients: queue drops; timeouts | 6.5%; 882 | 3.4%; 176 |
| `failover`: p99.9 of the other server's calls | 13 to 15 (33) ms | 2 to 4 (6) ms |

[fleet.md](fleet.md) has two more from separate machines.

## Totals after the second pass

Commit 5b9bdea, three alternating runs of 10 s on family 26. The host was contended: a spinning thread lost up to 4% of its time in gaps,
against 0.1 to 0.3% two hours earlier.

| Case | Protocol 2 | Release | Ratio | Ratio on family 25 (2793170, 3 s) |
|---|---|---|---|---|
| `fleet/server-core` | 1.93M (1.89M) | 1.12M (0.89M) | 1.72 | 1.23 |
| `fleet/client-core` | 1.17M (1.10M) | 586k (580k) | 1.99 | 1.79 |
| `dense/7x1024` | 20.9M (17.0M) | 14.5M (13.7M) | 1.44 | 1.37 |
| `fleet/area` | 280k (60k) | 250k (100k) | 1.12 | 1.05 |
| `failover`, p99.9 of the other server's calls | 1.7 to 2.5 ms | 1.7 to 1.8 ms | | |

The second pass by itself, b2d8b1d against e874062, in four alternating runs on an otherwise idle machine of family 25:

| Case | Before | After |
|---|---|---|
| `fleet/blocking`, share of the busy-polling area | 0.55 (0.36) | 0.99 (0.90) |
| `server/full`, p99 | 1.83 (2.13) ms | 1.68 (2.52) ms |
| `gateway/slo`, p99 | 3.8 (5.8) ms | 2.3 (3.8) ms |
| `fleet/server-core` | 1.78M (1.60M) | 1.78M (1.72M) |
| `fleet/client-core` | 1.29M (1.20M) | 1.27M (1.16M) |

Only the first gain exceeds the range of the runs. The small gains of the client did not show on that processor.

On family 26, the p99 of `server/full` followed the host. b2d8b1d gave 1.34 ms while it was quiet, and 602bbe1 0.93 ms. Three runs of
30 s with 5b9bdea gave 1.69 ms. Ten minutes later, in alternating runs of 4 s, the three builds gave 8.1, 3.1 and 12.7 ms. A second
series of 30 s gave 2.06 (2.42) ms, and five alternating runs of 3 s then gave 1.39 ms for 5b9bdea and 1.38 ms for 602bbe1. Builds
with the new congestion controller were behind those without it in three of six such series, so a small loss is not excluded.

A comparison of `bulk` with the release found that 32 concurrent 64 KB responses had a p99 of 26 ms against 2.1. A request with an
allowance counted as a short transfer, and always overtook the pulls of earlier calls. Counting the allowance took p99 from 16.7 to 1.5 ms.
