# Where a replicated call's time goes

**Problem.** At 5M calls/s, a shard of three replicas had twice the p99 of the released unreplicated server, 5dc1139. The
target is 1.5 times. **Replication itself takes a fifth of a call's time. Over half is the batch delay, which follows
from the cost of an exchange on 10 endpoint threads instead of 12.**

## Method

The commit "Trace the stages of sampled ledger calls" has the instrumentation, and the next commit reverts it. All
processes write the times of every 64th call into one shared file, on one clock, so each sampled call has all its
stages. Threads time their system calls and their polls. `bench/trace_calls.py` in that commit runs the load of
`replicated/full`, and averages the calls between the 45th and the 55th percentile, and those of the slowest 1%.

The host is a quiet virtual machine with 32 vCPUs of an AMD EPYC of family 25. A run has 3 s and 203,000 samples. The
shard's cells are medians of three runs, which alternated with the others. The prefetches below were on for half of each.

## The table

| Microseconds | Shard: typical call | Slowest 1% | Slowest 1%, worst run | One server: typical call | Slowest 1% |
|---|---|---|---|---|---|
| The generator is behind its schedule | 20 | 268 | 69 | 26 | 147 |
| The client's queue and batch delay | 636 | 981 | 937 | 388 | 1,045 |
| Recovery of a lost request | 2 | 190 | 122 | 2 | 21 |
| Seal and kernel, to the server's socket | 13 | 16 | 15 | 14 | 27 |
| Wait in the server's socket | 147 | 811 | 1,357 | 60 | 81 |
| Decrypt and Prepare, or the handler | 3 | 4 | 4 | 4 | 5 |
| Wait for the entry | 29 | 43 | 68 | | |
| Commit | 114 | 281 | 334 | | |
| Apply | 14 | 16 | 13 | | |
| Wait for the endpoint thread, and Respond | 58 | 171 | 276 | | |
| Recovery of a lost response | 2 | 63 | 59 | 2 | 25 |
| Seal and kernel, to the client's socket | 18 | 25 | 27 | 14 | 17 |
| Wait in the client's socket, and the callback | 26 | 81 | 58 | 31 | 89 |
| **Total** | **1,072** | **3,194** | **3,341** | **539** | **1,457** |
| p99 of all calls | | 2,228 | 2,589 | | 1,262 |
| **The limit,** for p50 and p99 | **330** | **760** | | | |

The release had a p99 of 1,327 and 1,360 us between those runs.

| Share of a thread's time | Computing | Send | Receive | `poll` | Idle spinning | Exchanges per second |
|---|---|---|---|---|---|---|
| The shard's 10 endpoint threads | 52% | 34% | 13% | 1% | 1% | 520,000 |
| Its log thread | 57% | | 5% | | 38% | |
| Its sender thread | 46% | 30% | 9% | | 15% | 36,000 |
| The 12 threads of one server | 39% | 41% | 16% | 2% | 1% | 810,000 |

Nothing is on disk. A send on loopback includes the peer's receive path. The cipher is 17 to 20% of an endpoint thread.

**The limit** counts only the kernel and the cipher. One server at 4M and 5M calls/s gives their costs: 5.7 us per
exchange and 0.49 us per call in the kernel, and 0.41 us per call in the cipher, the large messages included. Applying and
sending the log need at least 0.8 cores. That leaves 6.7 of 12 cores for 1.17M exchanges/s, or one per connection every
0.51 ms. A typical call waits for half of that, and the p99 of a bare program is 1.35 times it. A commit adds 70 us.
The shard is at 3.2 times this limit for the typical call, and 2.9 times for p99.

**Why the slowest were slowest.** Of the slowest 1%, in the three runs:

| Cause, or else the longest stage | Share |
|---|---|
| The call came first in a long batch interval | 23, 61, 32% |
| Its request or response was lost | 12, 21, 16% or more |
| It waited in the socket of a thread that had fallen behind | 49, 11, 27% |
| The commit, or a stall of the log or sender thread | up to 11% |

One server has the first two causes only: 88% and 10%. The shard's endpoint threads took over 0.5 ms for one poll 8 to 20
times a second each, and once or twice at 4M calls/s. The threads of one server never did.

## What was tried

Variants that could be switched took turns of 50 ms within a run.

| Change, by itself | Without it | With it | Kept |
|---|---|---|---|
| Prefetch the lines that a socket shares with the log thread: p50 in us | 1,099, 1,058, 1,096 | 1,104, 1,009, 1,051 | Yes |
| The same: p99 | 2,251, 2,308, 2,373 | 3,169, 2,103, 2,029 | |
| The same at 4M calls/s: p50; p99 | 900; 1,728 | 894; 1,755 | |
| An entry every 150 us instead of 50, at 4M: p50; p99 | 876; 1,702 | 933; 1,714 | No |
| No sender thread, so 11 endpoint threads: p99 in ms, separate runs | 2.2, 2.2, 2.6 | 2.2, 2.2, 2.5, 88, 187, and one with 6% failures | No |
| The same at 4M calls/s: p50; p99 in us | 893, 901; 1,753, 1,704 | 762, 868; 1,720, 1,835 | |

An annotated profile found the prefetches. The hottest instruction of an endpoint thread was the load of a command that
the same thread had written: this processor moves a modified line to the core that reads it. They gained in two runs of
three, so the gain is about 3% of p50, and uncertain.

The wrong guess was that an eleventh endpoint thread would close the gap. It lowers the batch delay by about a tenth, but
the log thread then has 2 to 4% of idle time, and its own delays take the gain back. Most of its cost is per batch and per
byte, so longer entries do not help.

Sending the entries from an endpoint thread was built too. Its only runs were on a host whose vCPUs waited for 300 s in
219 s, where it was overloaded at 5M calls/s. So were the other variants in most runs, and the release in all three. It
would also let one blocked handler stall every commit, so it was not measured again.

## Again at 8c0bdd55

Another host of family 25, with the prefetches always on. Cells are medians of three alternating runs of 3 s. The shard's p99
was 6.3, 5.5 and 3.6 ms, and that of one server 1.4, 1.2 and 1.4 ms. Untraced runs of 10 s there had
[2.7 ms](figures-of-the-frozen-commit.md).

| Microseconds | Shard: typical call | Slowest 1% | One server: typical call | Slowest 1% |
|---|---|---|---|---|
| The generator; the client's queue and batch delay | 21; 720 | 65; 1,065 | 33; 471 | 141; 946 |
| Recovery of a lost request; response | 2; 2 | 146; 63 | 2; 2 | 56; 57 |
| Kernel, both ways | 36 | 47 | 34 | 49 |
| Wait in the server's socket | 207 | 2,304 | 84 | 210 |
| Prepare; wait for the entry | 4; 30 | 4; 68 | 6 | 7 |
| Commit; Apply | 114; 18 | 1,455; 26 | | |
| Wait for the endpoint thread, and Respond | 71 | 355 | | |
| The client's socket and callback | 29 | 67 | 40 | 81 |
| **Total** | **1,252** | **6,954** | **673** | **1,557** |

Here 16 to 38% of the slowest calls met a stall of the log or sender thread, and 32 to 66% waited longest in the socket.
A long poll of an endpoint thread is catching up: it takes 0.8 ms, sends held answers for half of that, and reads 21 batches.
With 1% of idle time, the threads probably need many milliseconds to make up for one stall.

Four more variants took turns of 50 ms, in one run each. None changed p50 by over 4%, and the episodes above hide any change
of p99: looking at four threads per round for work to steal; stealing after 300 us instead of 50; reading at most five batches
at once; and prefetching a connection's queue of acks and its keys.

## A third attempt

The same kind of host. **[The limit of the batch delay](batch-delay-limit.md) caused the episodes above,** and raising it was the only clear gain, on hosts with slow phases. The ratio on a quiet host stays 1.75. The other variants took turns of 100 to 250 ms within runs of 16 to 24 s, which resolves about 2%.
Cells are the change of a typical window's p99, one for each run. None was kept. Commit 7d910776 has their code.

| Variant | Change of p99 |
|---|---|
| Probe after a quarter of a round trip if a GSO batch has arrived in part, or after an eighth for a reply | -3%, -2%, +11%, 0% |
| Prefetch a connection's keys, ack queue and binding, also for a lone batch | -5%, 0%, +2%, -1% |
| Plain stores for retained answers | +1%, +2% |
| A queue target of a twentieth of the batch delay; a fifth | -2%, -3%, 0%; +18% |
| The batch delay counts from the previous batch, so that arrivals are periodic | +10%, +6% |
| A quarter of the gain; a PTO with two deviations and no margin; stealing after 10 us | -1%; +3%; -2% |
| An entry every 25 us; every 120 us | -1%, 0%; +2% |

**Freeing the sender thread gains nothing.** With 11 endpoint threads and a thirteenth thread that may send, against sending all entries from it:

| The log thread sends | Change of p99 |
|---|---|
| To both backups | +45%, +11% |
| To one | -8%, +2% |
| To both, but to the second in messages of 32 KB | +155%, +24% |
| Only the first copy; the second leaves from the sender in messages of 32 KB | +12%, +8% |

The second copy is a hedge against losses and stalls, so it cannot wait. The second row suggested sending it from the endpoint threads, without a sender thread. In four rounds of whole runs, the median window then had 2.36 to 2.69 ms on four such threads,
against 2.21 to 2.51 ms with the sender. On one such thread, the p99 of each run exceeded 15 ms.

**Bounds.** In one run, p99 was about 2.4 ms, 2.29 without loss, 2.13 without the chunks, and 1.90 without both. The endpoint threads spend 45% in the kernel, 16% in the cipher, and about 12% on holding and resuming calls. No instruction of the library has over 1.1%.

## What stands in the way

1. **Two of twelve threads serve the log.** Calls take 6 to 7 of the 10 that remain, whatever the batch size, so the batch
   delay is inversely proportional to a small remainder. Holding and resuming calls take 0.7 to 1 core of that.
2. **The kernel** has 48% of the endpoint threads, and [no socket option](one-kernel-socket.md) lowers that by more than 4%.
3. **The cipher** takes 2 cores. These processors have 256-bit VAES, which intel-ipsec-mb 1.3 uses only with AVX-512.
   Version 2.0 is hardly faster on them: 348 ns against 361 for 1,440 bytes. Its SSE and AVX variants take as long, and conda-forge has no intel-ipsec-mb, AWS-LC or BoringSSL.
4. No function of the library has over about 4%, and no instruction over 2%.
