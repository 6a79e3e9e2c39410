# The cost of a call on a saturated client core

## Problem

The target was twice the rate of 5dc1139 in `bench/run client`: 75 connections x 167 sessions x 1 call ("wide") and 4 x 32 x 8 ("deep"), with 32 to 512 B each way.
That release had lost a quarter to a third against f66760e. Figures are from 32-vCPU AMD EPYC virtual machines, encrypted, with busy polling and three server
threads. The shared one had a load average of 25 to 45, and separate runs there differ by 20%. So small effects come from variants that take turns of 4 to 40 ms:
*switched* inside one process, which resolves 1% (3% in wide), or as two processes that are stopped in turn, with the standard error given. The machines have no
hardware counters; instruction and branch counts are callgrind's.

## The regression was a queue that never drained

The first guess was that features had lengthened the direct path. The profile instead had a third of its samples in the sessions' queues, although every session had a free slot.

1. A connection takes unsent calls up to its congestion window, which starts at 11 KB. The first burst overflows into the queues.
2. While any call is queued, every later one is, so that sessions take turns.
3. Since d18ccac2 a poll moves 16 KiB out of the queues. A saturated thread completes as much between two polls, and the callbacks replace those calls.

So the queue stayed, each call was copied twice through cold memory, and batches had 58 calls instead of 167.

| Change, by itself | Wide | Deep | Kept |
|---|---|---|---|
| A poll moves all that the connection takes | 1.62 | 1.47 | No: a returning server's backlog would block the thread for 1 ms per connection |
| A poll first replaces the completed calls | Together with the last row: 3.5 times 5dc1139 | 1.39 times | No: that also moves 220 cold calls of an outage at once, which a test forbids |
| The same, but only as many as were queued since the previous poll | Together with the last row: 2.2 times | 1.51 times | Yes. The difference from the row above is the host's state |
| Calls that fit the unused window do not count against the limit of unsent bytes | 1.47; 1.34 at 1% loss | 1.01; 1.03 | Yes |

A fixed limit of 256 KiB instead of the last row was no faster, also not in catching up after pauses of 30 ms at 700k calls/s. It would let one session delay its siblings on a slow link.

The first version of the test passed without the fix, because a simulated client polls at almost no cost. It needs a poll that outlasts the round trip.

## The direct path

A call took 1,500 instructions in the library, 650 in the generator and about 10 mispredicted branches. The second wrong guess was that instructions are the cost:
100 fewer gain about 1%, while the generator's `memcmp` of a random length, with 50 instructions and one mispredicted branch, costs 5%.

| Change, by itself | Deep | Wide |
|---|---|---|
| The watermark, loss detection and the idle check run once per reply instead of per datagram (switched) | 1.03 | 1.03 |
| Call records are indexed by absolute position; the shared block pool is a plain thread object (two pairs) | 1.01, 1.03 | |
| A call's flags are assembled in a register; one reservation; no branch in the latency bucket | 1.014 +- 0.012 | |
| A block's prefetches are spread over its calls (switched, three series) | 1.00 to 1.01 | 1.02 to 1.05 |
| The generator: see below | 1.01 in one pair; 1.085 +- 0.020 in ten | |

Dropped, all switched. The bounds remove something that is needed, to show what a cheaper version could gain at most.

| Variant | Deep | Wide |
|---|---|---|
| Bound: no ack is read but that of a reply's last datagram. A correct version must keep the latest for a lost last datagram, within the ack mask | 1.02 to 1.04 | 1.02 to 1.04 |
| Bound: the generator does not compare the padding | 1.05 to 1.06 | 1.05 |
| Bound: no validation pass over a datagram's entries | 1.01 to 1.02 | 1.02 |
| Bound: no cycle counter per submission; a clock reading per 20 us instead of 2 | 1.01 to 1.03 each | 1.00 |
| Bound: no statistics per call; no time budget and queue time per transmission | 1.00 to 1.01 each | 1.00 |
| Bound: the generator does not track deadlines | 1.01 | 1.03 |
| Copying a request with eight masked AVX-512 moves, without a branch | 1.01 | 1.01 |
| Most of the above together | 1.17 | 1.14 |
| Prefetching the cipher's input or output, or the records and bytes of a run | 0.99 to 1.00 | 0.97 to 0.98 |
| Other distances for the prefetch of answered calls; none | 0.99 to 1.02; 1.02 | 0.97 to 1.04; 0.92 |
| The heap on huge pages (processes in turn) | | 1.02 +- 0.04 |

## The generator

It generates calls and arrivals in groups of 16, and writes a request's header into its own copy of the padding sequence instead of copying the padding. Every byte of each response
is still verified. That saves 90 of 650 instructions. With 50 connections and 12 calls on each, where the kernel dominates, it gains 1.014 +- 0.012. In an overloaded open loop its
own functions fell from 15% to 12% of the samples. One core holds 1.0M calls/s on 50 connections at 1% loss with a p99 of 0.77 ms, against 1.04 ms for 5dc1139
(two runs of 0.7 s, with the fix of the queue).

## Result and roofline

M calls/s, median (worst), alternating runs.

| Machine, runs | Shape | 5dc1139 | After | Ratio |
|---|---|---|---|---|
| Shared, 5 x 0.7 s | Wide | 0.74 (0.70) | 2.48 (1.86) | 3.3; with the old generator 2.7 |
| | Deep | 1.78 (1.37) | 2.66 (2.46) | 1.7; with the old generator 1.7 |
| Shared at a load average of 140, 3 x 1.5 s | Wide | 0.67 (0.65) | 2.07 (1.94) | 3.1 |
| | Deep | 1.82 (1.47) | 2.25 (2.24) | 1.2 |
| Idle slow host, 89e22fd2, 4 x 1.5 s | Wide | 0.88 (0.72) | 1.51 (1.29) | 1.7 |
| The same, 5 x 1.2 s | Deep | 1.13 (1.08) | 1.70 (1.36) | 1.5 |
| Idle slow host, cc54cf1c, 3 x 10 s | Wide | 0.79 (0.74) | 1.59 (1.53) | 2.0 |
| | Deep | 1.12 (1.12) | 1.69 (1.59) | 1.5 |

**Deep misses the target, and wide meets it, without margin on the slow host.** The samples of deep are: kernel 20 to 27%, cipher 16%, copying and comparing 7%, generator 11%, clock 4%,
and the rest of the library 35 to 42%, in which no function has over 6%. Without any library code or clock the rate would be about 1.7 times today's, so twice the release needs
the library's share to fall by 40 to 60%. The library's bounds above together remove about a quarter of it. A datagram carries 4.4 calls and 12% padding, which the cipher and the kernel process too.

In wide, the congestion window of a connection falls from 170 KB to between 30 and 45 KB in the first 0.1 s, and needs 0.5 s to cover the connection's 50 KB again. Meanwhile a quarter of the calls wait for
a second round of the thread. Short runs include that.

## The queued path

An open loop that offers more than the thread can do stays in the queues, at half of the direct rate. Sessions now have their queue state in two adjacent cache lines instead of four, and
`update_readiness` does not read the first queued call. With 100,000 queued calls, and in an overloaded open loop:

| Variant | Closed loop | Open loop |
|---|---|---|
| The new layout (processes in turn) | 1.05 +- 0.04 | 1.09 +- 0.07 |
| Dropped: prefetching three ready sessions ahead (switched) | 1.04 | 1.00 |
| Dropped: slabs on huge pages, whose first fault takes milliseconds ([backlog-memory.md](backlog-memory.md)) | 1.21 | 1.5 |

The last row suggests that the stalls are mostly TLB misses.

## 5,000 connections with one call each

This shape is 3 to 6% slower than 5dc1139 in short runs. The server is the limit, and the generators are 48% busy. Thousands of calls/s in each half second on an idle machine, medians of six runs:

| 5dc1139 | 120 | 131 | 129 | 126 | 129 | 128 |
|---|---|---|---|---|---|---|
| 89e22fd2 | 105 | 123 | 128 | 126 | 128 | 132 |

The steady state is equal. In the first second after all clients start together, the server's socket drops 5% of the datagrams instead of 0.9%, and clients resend 3.5% of the calls instead of 0.8%.
The guess was that the slower handshakes leave the clients with too low a count of their peers, and thus too short a probe backoff. Forcing that count to 8,192 changed nothing.
The symptoms are those of the server's slow mode in [server-regressions.md](server-regressions.md); that was not confirmed.
