# An outside check after the speed work

Retries without copies, added slots, early failures of a backlog, fewer acks and the log port changed who owns a request and when a call ends. A model tester that
wrote none of this checked real processes, with checkers of its own. They are not in the repository.

In 87 runs, with 26.9 million recorded calls and 1,967 faults, it saw no lost or repeated effect, wrong response, false `not_executed`, missing or second completion,
or history that is not linearizable. It found three defects, and overlooked a fourth.

## Method

Each server and each of two clients has a network namespace. Every process drops 1% of its datagrams, and all but the Go and Python clients also duplicate 0.2% and reorder 0.5%.
The machine had 32 vCPUs, shared with builds, at load averages of 9 to 163.

| Workload | Program | Check |
|---|---|---|
| ledger | One shard of `crpc-ledger`, and `load --history-details --resolutions` | A search for a linearization of each account; no search was inconclusive. The three replicas' command counts and digests equal those computed from the history. |
| list | A state machine that appends call ids, with snapshots of 24 MiB or more and 16 MiB of log | The replicas' lists are equal, and agree with each outcome, each returned index and the real-time order. |
| plain | Two servers with inline, worker, deferred, blocking, stream and gateway methods, which refuse and redirect at random | The log of executions agrees with each outcome. A session's deferred calls stay within its slots. |

The client of the last two uses `Endpoint` and `Client`, from several threads, with callbacks, coroutines and blocking calls of up to 3 MiB. Its sessions are raw, retrying, balanced,
pinned or sharded. It overwrites each request and its metadata after the submission, cancels calls, sends bursts of up to 5,000, and closes or destroys sessions and
clients with calls in flight. *Churn* makes the last 5 to 30 times as frequent. *Random options* vary the MTU, offload, timeouts, buffers and the server's limits.

Every workload verifies all bytes, and requires that calls succeed after the last fault, and that a shard is healthy within 30 s of each. A completion may be 250 ms late, because of the machine's load.
The worst was 195 ms, under ASan at a load average of 163; on the last commit it was 37 ms.

**The checkers can fail.** They reported 15 violations that were planted in recorded histories and logs. One of them first crashed the checker, which was corrected.
No excess of slots and no wrong byte was planted.

| Faults | Count |
|---|---|
| SIGKILL, with and without ICMP errors; SIGTERM; handovers | 274; 228; 54 |
| Pauses; series of five short pauses; a pause that overlaps a partition; paused etcd members | 90; 58; 141; 10 |
| One-way and two-way partitions | 423 |
| Blocked main ports, log ports or large datagrams; 10 to 60% loss; links of 10 or 100 Mbit/s | 70; 59; 59 |
| An empty restart, which another of these faults follows; kills of that joiner | 264; 59 |
| Kills of two or all replicas with disks; an outdated directory; the loss of both backups | 60; 24; 45 |
| Faults during creation; the loss of the primary and one or two more; series of invalid requests | 32; 8; 9 |

## Finds

| Defect | Seen | Fix |
|---|---|---|
| Inline assembly did not compile with clang under ASan. | At the first build | d7139a87 |
| A destroyed session's balancer was used after free, if a WELCOME arrived in the next poll. | By both clients of one TSan run. The ASan run before it missed that window, so churn was added. | 12d95b10 |
| A replica's `max_slots_per_session` also limited its log. With 2 slots a backup lagged by 1,200 to 2,600 entries, and the shard never became healthy. | In three runs. The first did not log its options, so its cause is inferred. | 9a8eafd5. The fallback to the main port still has that limit. |

**Overlooked:** [the empty resolution callback](bugs/empty-resolution-callback.md). The clients logged `bad_function_call` 1,767 times, in 13 runs, but the harness searched their logs
only for crashes and sanitizer reports. The runs after its fix have no such line. A harness should fail on every unexpected error in a log.
Nor did these runs reach [the interrupted copy that blocks a takeover](bugs/interrupted-copy-blocks-takeover.md): they rarely start a fault before the shard is healthy.

Two runs failed by the tester's errors. One sent SIGTERM before the server had blocked signals. In the other, one call ended as `server_restarted` 3 s after the last restart,
probably as the first on its old connection. The guarantees allow that, so the plain checker now does too.

## Runs

On the last commit of the library:

| Commit | Workload | Calls | Faults | Result |
|---|---|---|---|---|
| 7ee08565 | list, disks, 10 threads | 353,972 | 54 | passed |
| 7ee08565 | ledger | 1,085,914 | 45 | passed |
| 7ee08565 | plain, random options, churn, 3 threads | 436,368 | 30 | passed |
| 7ee08565 | ledger, etcd, 10 threads | 1,117,990 | 41 | passed |
| 7ee08565 | list, etcd, churn | 266,183 | 42 | passed |
| 7ee08565 | ledger, disks, 3 threads | 1,100,060 | 42 | passed |
| 7ee08565 | plain, ASan, random options, churn | 208,939 | 36 | passed |
| 7ee08565 | ledger, disks, etcd, 10 threads | 836,496 | 28 | passed |
| 7ee08565 | list, ASan, churn | 95,026 | 31 | passed |
| 7ee08565 | ledger, 4 threads, 200,000 calls/s | 4,559,509 | 14 | passed |
| 7ee08565 | ledger, 6 runs with a fault during creation | 56,494 | 11 | passed |
| 7ee08565 | ledger, 2 runs that lose a majority | 15,092 | 2 | no later call succeeded |

Before it. The runs at b8ceef64 had the first fix already.

| Commit | Workload | Calls | Faults | Result |
|---|---|---|---|---|
| b1843f3a | plain | 283,821 | 13 | passed |
| b1843f3a | ledger | 578,056 | 29 | passed |
| b1843f3a | list | 241,106 | 30 | passed |
| b8ceef64 | plain, ASan | 320,680 | 30 | passed |
| b8ceef64 | list, ASan, disks | 145,936 | 59 | passed |
| b1843f3a | ledger, etcd, 10 threads | 950,537 | 54 | passed |
| b1843f3a | ledger, disks, 3 threads | 976,818 | 52 | passed |
| b1843f3a | list, disks, etcd, 10 threads | 314,441 | 50 | passed |
| d7139a87 | plain, TSan | 105,554 | 24 | **use-after-free** |
| d7139a87 | list, TSan, disks, 10 threads | 52,709 | 23 | passed |
| b1843f3a | plain, 3 threads | 643,842 | 38 | passed |
| b1843f3a | list | 456,514 | 70 | passed |
| 48f26199 | plain, random options, 3 threads | 412,274 | 29 | **failed**, error of the checker |
| 48f26199 | list, random options, churn | 349,897 | 31 | passed |
| 665c3c81 | plain, ASan, random options, churn | 158,826 | 33 | **failed**, error of the harness |
| 665c3c81 | list, ASan, random options, churn | 83,955 | 19 | passed |
| 5068116a | plain, Go and Python | 121,680 | 22 | passed |
| 5068116a | list, Go and Python | 122,940 | 36 | passed |
| 7e120026 | plain, random options, 3 threads | 517,908 | 28 | passed |
| 7e120026 | ledger, 4 threads, 240,000 calls/s | 4,805,158 | 16 | passed |
| 7e120026 | plain, TSan, random options, churn, 3 threads | 146,648 | 40 | passed |
| 7e120026 | list, TSan, random options, churn, 10 threads | 74,903 | 40 | passed |
| 7e120026 | ledger, TSan, disks, etcd, 10 threads | 138,599 | 30 | passed |
| 7e120026 | list, disks, random options | not checked | 78 | **not healthy** |
| a8832f4d | list, disks, 2 slots on one backup | not checked | 1 | **not healthy** |
| a8832f4d | list, disks, random options | not checked | 65 | **not healthy** |
| a8832f4d | plain, ASan, random options, churn, 3 threads | 277,098 | 44 | passed |
| a8832f4d | ledger, ASan, disks, 10 threads | 356,858 | 46 | passed |
| a8832f4d | ledger, disks | 876,957 | 66 | passed |
| a8832f4d | ledger, ASan, invalid requests | 26,173 | 9 | passed |
| 9a8eafd5 | list, disks, 2 slots on one backup | 194,126 | 42 | passed |
| 9a8eafd5 | list, disks, random options | 589,006 | 78 | passed |
| 9a8eafd5 | ledger, etcd | 884,759 | 67 | passed |
| 9a8eafd5 | plain, random options, churn, 2 threads | 619,358 | 45 | passed |
| a8832f4d | list, ASan, etcd, churn, 10 threads | 150,643 | 64 | passed |
| f86d6c3f | list, TSan, disks, random options, churn, 10 threads | 64,056 | 43 | passed |
| f86d6c3f | plain, TSan | 209,370 | 41 | passed |
| f86d6c3f | list, disks, Go and Python | 118,670 | 40 | passed |
| f86d6c3f | plain, Go and Python, random options | 121,970 | 21 | passed |
| b1843f3a | ledger, 24 runs with a fault during creation | 213,733 | 36 | passed |
| a8832f4d | ledger, 6 runs that lose a majority | 50,834 | 9 | no later call succeeded |

## Reproducers of earlier bugs

Fifteen ran at 48f26199 or a8832f4d, at load averages of 79 to 147. Eleven showed nothing. The incast of 300 senders at 250 Mbit/s, a known issue, dropped 3.7% and timed five calls out.
Three failed once and then passed:

| Reproducer | First run | Repeated on reserved CPUs |
|---|---|---|
| Bursts of 50 responses of 4 MiB | 10 of 150 finished, on shared CPUs | 47 and 46; 56 and 52 at ebb69edb |
| A `when_all` loop with reordering, at 1% loss | 0.72 of its loss-free rate, on shared CPUs | 0.89 |
| Small calls of 100 connections beside large responses | p99 of 4,981 us, on reserved CPUs | 242 to 254 us in three runs, alternating with 639 to 836 us at ebb69edb |

## Not checked

Power loss, clock faults, several shards, key rotation, busy polling, rates above 240,000 calls/s, credits on the wire, and the throughput at 1% loss beyond that one loop.
The C API ran only through Go, and neither binding ran with a sanitizer.
