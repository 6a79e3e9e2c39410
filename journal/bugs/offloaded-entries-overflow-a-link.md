# Entries from several threads overflow a saturated link

**Found** by a model, when `CallsThatTheLogCannotSendInTimeAreRefused/Link` failed after an unrelated change. It had passed by chance: over 40 seeds and start offsets, 18 runs ended more than 1% of the calls as `unknown`, 507 calls on average.

**Cause.** Every load of [large commands](../large-commands.md) left through the server's threads. With one such thread, one backup's entries left from it and the other's from the log thread.
Their independent congestion windows competed on the link of 200 Mbit/s and overflowed its queue. The repairs stalled commits for longer than admission had estimated.

**Fix.** `OffloadPolicy` starts offloading only after the thread that sends entries was busy for half of 5 ms, and keeps it up until the load has paused for 100 ms.

| Attempt | Runs of 40 that fail |
|---|---|
| Offload small entries too | 11 |
| Double the estimate of `estimate_send_time` | 12 |
| A decaying peak of that estimate | 3, but it would refuse calls after any stall |
| Four server threads | 0, but that is an option |
| Never offload | 0, with 4 unknown calls on average. It gives up the gain on a fast link |
| **Offload only from a busy thread** | 0, with 18 unknown calls on average and 86 at most, against the limit of 500 |

**Cost.** The first 5 ms of a load leave from one thread. A thread that is preempted for 2.5 ms within a poll counts as busy, and its load is then offloaded as before.
Three alternating runs of `crpc-bench-replicated-loop --style bytes` on a contended host, with 6 threads on the primary and 4 on each backup and the client, show no loss beyond the noise:

| Command | Before, calls/s | After |
|---|---|---|
| 270 B | 385k, 405k, 547k | 372k, 518k, 583k |
| 4 KB | 80k, 77k, 79k | 71k, 86k, 71k |
| 1 MB | 697, 764, 894 | 653, 726, 1,264 |

A second series compared it with a build that never offloads: 711, 640 and 650 calls/s against 387, 386 and 384 with 1 MB, and 89k, 77k and 92k against 62k, 80k and 72k with 4 KB.
With 270 B that host showed no gain: 1.33M, 0.97M and 0.58M against 1.19M, 0.98M and 0.83M.

**Tests.** `CallsThatTheLogCannotSendInTimeAreRefused` now runs six seeds on the link. `EntriesStayOnALogThreadThatHasTimeForThem` and `TheLogThreadSendsAgainAfterTheLoad` test the policy.
