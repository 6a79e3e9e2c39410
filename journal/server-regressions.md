# A server that was slower than the release

`sparse` had 0.68 to 0.73 of the rate of f66760e, and `fleet/server-core` 0.93. All figures are from 32-vCPU AMD EPYC virtual machines, on loopback at
MTU 1,500, with the variants alternating. Separate runs differ by up to 20%, so small effects were measured by switching variants inside one server.

## What each change gains

5,000 clients with one call each, 1% loss, medians of three runs of 1.5 s on a busy machine:

| Variant | Calls/s | Worst |
|---|---|---|
| f66760e | 82,700 | 80,300 |
| Before | 79,600 | 53,200 |
| `PostponedQueue` as an array with links per connection, and pooled blocks | 89,900 | 85,500 |
| That, and the measured cost of a packet in the time share instead of 2 us | 97,900 | 95,900 |

The map had 19% of the server's samples. The larger cause was the charge. It left out the system calls, so equal clients sat at the threshold of a
sparse flow. Their round trips alternated between short and long. In one run, Jain's index fell to 0.32, and they sent 98,000 probes for 138,000 calls.

In `fleet/server-core`, the chunks of busy connections kept the postponed queue active, which the release did only for a queue of 5 ms.

| Change | Share of the server's samples |
|---|---|
| Prefetch the next datagram of a batch, whose copy has left the cache | Decryption falls from 16.5 to 9%. It costs nothing measurable without copies. |
| Charge a batch instead of each packet | Clock readings fall from 2.0 to 0.8% |
| A busy connection's transfer starts the copying only behind a queue of 4 ms | The remaining 7% of the copies. Those chunks take 75 instead of 60 ms; 96 in f66760e. |

The first version of the last change had no threshold: such a transfer never started the copying. All tests passed, and `overload/replication` at 1.1x fell
from 413 to 36 Mbit/s. `TransferShare.OnConnectionOfSaturatingClient` now covers that.

One call at a time on four threads, p50 as the median of nine runs: 13.8 us in f66760e, 15.6 before, and 14.1 once a thread reads its only busy socket
without polling first. No test covers this, because the simulator's polls are free.

## The result

This build over f66760e on an idle machine; three sets of three runs of 0.5 s, by `bench/run --against`:

| Case | Ratios |
|---|---|
| `sparse/saturated`, without loss; with 1% | 0.59, 1.05, 1.06; 0.90, 0.77, 0.99 |
| `fleet/server-core` | 0.83, 1.11, 0.92 |
| `dense/7x1024`; `dense/4x32`; with 1% loss | 1.00, 0.96, 1.05; 1.04, 0.81, 1.01; 0.95, 1.06, 0.98 |
| `latency/1x1`; `latency/64k` (lower is better) | 1.00, 1.01, 0.97; 1.01, 0.84, 1.04 |
| `bulk`, 4 MB requests; responses | 0.89, 0.92, 0.86; 0.94, 0.93, 1.04 |

`sparse` still has a slow mode, in one to three runs of ten, with up to 24% of the calls resent. Runs of 3 s gave 1.10 at the median, and had it too.
Its cause is overtaking, which new connections trigger because they start as sparse flows. Ten runs of 0.5 s each:

| Batches are copied | Calls/s, median | Worst share resent |
|---|---|---|
| While heavy connections send most of the bytes (kept) | 107,000 | 21% |
| While they send over eight ninths | 122,000 | 10% |
| Never | 128,000 | 5% |

The second variant would stop protecting light clients that together send over a ninth of the bytes, and their latency ranks higher.

The sender's thread bounds `bulk`, and its profile shows no difference from the release.

## What did not help

**The pool's CPU time without busy polling** remains 5 to 17% above the release. Of 16 points at 20,000 calls/s on four threads, 7 are the round's `poll`, 5 the longer `ppoll`
and 6 many small functions; reads save 3. Context switches per call are equal. These variants took turns every 10 ms, at 5,000 to 50,000 calls/s:

| Variant | CPU time per call |
|---|---|
| After a wait that one socket ended, wait again without a round | 0.97 to 1.01 |
| `recvmsg` instead of `recvmmsg` after an idle period | 0.98 to 1.03 |
| Both, and a persistent `epoll` set per thread | 0.94 to 1.03 |

The wrong guess was that registering with four sockets is the cost. Serving a light load on fewer threads might save more: one thread takes 0.29 cores
for 10,000 calls/s, and four take 0.43 to 0.46. That was not built, because another thread would have to watch for a blocked handler.

**The cost per exchange** at 2M calls/s on four threads is 55% kernel, 12% cipher and 9% application. These variants took turns every 0.5 ms, which resolves 0.5%:

| Variant | Busy time per call, four runs |
|---|---|
| Prefetch the expanded keys of a read; of a batch | 0.991 to 0.998; 0.997 to 1.005 |
| Plain stores for retained answers | 1.015 to 1.026 |
| Report to the link meter every 500 us instead of 100 | 0.994 to 1.004 |
| Flush replies after 40 us instead of 10 | 0.995 to 1.001 |
| Huge pages for the heap, in separate runs | 0.96 to 1.01; median 0.99 |

## Against 5dc1139

`sparse/saturated` has 1.02 times the rate of 5dc1139, and 0.99 with loss, in four alternating runs of 1 s on a busy machine. An earlier deficit of 3 to 6% was confined to the first second after all clients start.
In that second, p99 is still 90 ms against 52 ms without loss. That fits the slow mode above, which was not confirmed by switching overtaking off.

## The last 1 to 2% against 5dc1139

Separate runs had shown 0.95 to 0.97 of the release's rate for saturated small calls, and 0.89 for requests of 4 KB.
**Most of that was noise. About 1 to 2% remains in the shapes with few calls per exchange.**

Instructions, by callgrind, in a saturated process. The counts of sends, receives and clock readings per small call are
those of the release.

| Per call | 5dc1139 | Before | After | Cause |
|---|---|---|---|---|
| Server, 7 x 1,024: the ledger's handler | 109 | 121 | 104 | A loop over long padding had been inlined into it |
| Its dispatch and admission | 100 | 110 | 105 | The admission check was no longer inlined |
| Client, 4 x 32: completing a call | 176 | 231 | 217 | The wrapper of callbacks was no longer inlined. The rest is not traced |
| Submitting and writing it | 404 | 446 | 446 | Not traced |
| Server, 4 KB request: the memory account | | about 600 more | the same | It takes a lock four times, because workers share it |

For timings, four pairs of processes took turns of 25 ms on the same CPUs, by SIGSTOP and SIGCONT. Two ran the release, as
an A/A control. Cells are the rate relative to the release: the median and the range of 12 runs of 1.6 s, on an idle AMD EPYC
of family 25.

| Shape | The release again | Before | After |
|---|---|---|---|
| 4 x 32 | 0.996 (0.97-1.04) | 0.990 (0.97-1.01) | 0.978 (0.93-1.02) |
| 7 x 1,024 | 1.004 (0.96-1.07) | 1.016 (0.95-1.06) | 1.021 (0.94-1.08) |
| One call of 32 B | 1.005 (0.97-1.02) | 0.986 (0.95-1.03) | 0.994 (0.95-1.03) |
| 4 KB requests | 1.016 (0.93-1.09) | 0.964 (0.93-1.03) | 0.999 (0.92-1.02) |
| 4 KB responses | 1.010 (0.92-1.03) | 0.962 (0.87-1.03) | 0.978 (0.93-1.05) |
| One call of 4 KB each way | 1.003 (0.96-1.04) | 0.978 (0.94-1.00) | 0.975 (0.90-1.02) |

Two processes of one build differ by up to 9% even so, which is more than the regressions that had been reported. These
runs do not resolve the gain of the changes; only the instruction counts show it.

**The p99 on a path that becomes 10 ms longer is no regression.** It had been 34 ms against 18, in three runs. That
percentile falls among the calls that lose a datagram during the incident, so it varies by whole round trips. In 16
alternating runs each, it was 20 ms (12 to 25) against the release's 24 ms (13 to 63).
