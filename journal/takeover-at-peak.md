# Takeovers and rebuilds at peak load

**Goal.** At 5M calls/s, a gap of 100 ms without a failed call, and a p99 that is back within 1 s. A replica that restarts copies at 500 MB/s while p99 at most doubles.

**Roofline.** A gap of 80 ms leaves 400,000 calls. Draining them in the remaining 0.9 s needs a capacity of 5.45M calls/s in every stage, while part of the calls take the client's queued path.

## Result

At e64531e, with all changes to the client and the data path, on a quiet host with 32 vCPUs of an AMD EPYC: 5M calls/s, runs of 4 s, 15 generator threads, and no busy polling in the replicas.

| Fault | Runs | Gap, ms | Failed | p99 is back after, s | Target |
|---|---|---|---|---|---|
| Kill | 3 | 83 to 87 | none | 0.6 | met |
| Pause | 1 | 85 | none | 0.43 | met |
| No input | 1 | 83 | none | 0.80 | met |
| No output | 1 | 83 | 1 call | 1.16 | missed |
| Kill, with etcd on the same machine | 1 | 100 | 0.41% | 2.7 | missed: two further stalls followed, which were not traced |
| Kill, on shared CPUs | 1 | 91 | 2.4% | 1.5 | missed: behind before the fault |
| Handover | 2 | 45, 48 | none | 0.4 | missed |
| A backup pauses | 2 | 46, 7.7 | none | | missed once |

The backlog drained at 5.5 to 6.8M calls/s, so the margin over the roofline is small. The handover's gap was 14 to 25 ms on shared CPUs. The new layout probably adds to it, because the old primary's threads move to two vCPUs while they refuse calls; that was not isolated.

| Rebuild at 5M calls/s, with busy polling | Runs | MB/s until it is a member | Factor of p99 | Failed |
|---|---|---|---|---|
| 80 MB | 3 | 99, at worst 78 | 2.8 | none |
| 8 GB | 1 | 199 | 13.7 | 0.0004% |

Both miss. At ebb69ed, on another quiet host, 80 MB took 276 MB/s at 4M calls/s with a factor of 1.7, and **8 GB met the target at 3M: 522 MB/s, with a factor of 1.6,** in one run. No run compares the two commits at one rate, so a regression is not excluded.

Two other series ran on hosts whose vCPUs waited for over 450 s in 2 to 3 minutes. There the shard did not hold 3M calls/s even without a takeover.

**Not kept:** at most 1 MB in flight to a backup that catches up, instead of 8. A paused backup then gave gaps of 5.4 and 3.2 ms instead of 46 and 7.7. But with a round trip of 10 ms a backup could then never catch up at this load, and rebuilds were not measured with it.

## Where it stood

32 vCPUs of an AMD EPYC without VAES, on a quiet host, at ebb69ed, one run of 4 s per cell. All three replicas had 12 threads on 16 shared vCPUs.

| Offered | Kill: gap, failed | Handover: gap, failed | Rate while the backlog drained |
|---|---|---|---|
| 3M calls/s | 81 ms, none | 14 ms, none | 4.5 to 4.9M |
| 4M | 84 to 86 ms; none, 0.01% and 0.24% in three runs, the last two with tracing or `perf` | 25 ms, none | 5.0 to 5.3M |
| 5M | 90 ms, 5.2% | 14 ms, 3.4% | 5.1 to 6.0M |

At 5M the load was already behind before the fault, from its first windows. During a drain the generator's threads were full, and nearly all connections waited for their thread, not for their window.
The primary's endpoint threads were on a CPU for 97% of the time, so the earlier finding that they are half idle holds only once the generator has collapsed.

## The client's queued path

One generator thread with 46 connections and 7,682 sessions calls an unreplicated server, which pauses for 80 ms. It holds 1.5M calls/s before the pause. Afterwards it made 0.5 to 0.9M, and so never recovered,
even from 0.9M calls/s: every new call queued behind the backlog, and paid for cache and TLB misses on its record, its neighbours and its session. The machine was busy, so these are directions.

| Change | By itself |
|---|---|
| The expiry limiter reads two fields of the session instead of its first queued call | `check_admission` fell from 19 to 21% of the thread to 10%, together with a new layout of the session. The rate did not clearly change. |
| Prefetch the first calls of the next ready sessions | 0.55 to 0.69M and 0.70 to 0.76M calls/s in two pairs |
| **New calls pass the backlog** | At 0.9M calls/s, p99 was back within 0.2 s in two of two runs, against 0.9 s and never. At 1.2M, with the other changes, within 0.7 and 0.9 s, against never. |
| Huge pages for the queued calls | Not used: [their faults](backlog-memory.md) cost 17 us per 4 KB on these hosts. |

With all three, in three alternating runs each: at 0.9M calls/s, the old client never recovered and the new one always did, within 0.3 to 0.4 s. At 1.2M the new one recovered once, and otherwise made 0.8 to 1.2M calls/s, against 0.4 to 1.1M.

**When a call may pass.** A connection with queued calls has room for another only while it waits for the thread, because its turn fills that room. So a full link or server keeps the order, without a further signal.
A time limit, after which the order returns, was rejected: it returns exactly when the thread cannot afford it. A closed loop would recirculate its calls and starve the queued ones, so calls from callbacks
do not pass, and the queue keeps an eighth of each batch. The price is that the backlog's own calls wait longer than the gap.

## The benchmark's layout

With shared CPUs, a backup's threads and a restarting process took time from the primary's log thread, which separate machines do not. A backup now has two vCPUs, and the runner moves it to the primary's when it logs its
takeover, which the gap includes. `takeover/shared-cpus` is the earlier layout.

## A gap, by stage

With 300 connections on 16 vCPUs of a busy machine, in ms after the new primary has read its record: it serves at 2, the clients know it at 3 (median), have a new connection at 13, have opened that at 16, and have resolved
their calls at 20. Before that, a kill costs the election timeout and 2 to 5 ms in the store. So a handover's gap is mostly key exchanges, 46 per generator thread and 60 per server thread. Ephemeral keys that an idle backup computes in advance would save up to half of
the server's part, and are untried.

## Rebuilds

| Change | Result |
|---|---|
| The source sends from a server thread, and its snapshot thread leaves the log thread's CPU | See below |
| The recipient's snapshot thread also leaves it | Worse or equal: that log thread is idle, and the server thread receives. Withdrawn. |
| A window of 8 chunks instead of 4 | 398 and 480 MB/s against 514 and 468. The first chunk arrives 10 ms later, after page faults. |

At 1.2M calls/s on a busy machine, five alternating runs each, the medians were 416 MB/s with a p99 factor of 1.42 before, 393 and 1.26 with both threads moved, and 445 and 1.21 as chosen. Runs ranged from 274 to 539 MB/s, so **no gain is shown**.
The change stays because every commit waits for the source's log thread during a rebuild.

Of about 150 ms for 80 MB, the chunks take 100 to 115. The rest is fixed: 2 to 25 ms until the primary notices the process, 10 to 15 until the first chunk, and 20 until it is a member. The recipient gets no entries during the copy,
so under a high load it then has to fetch what has accumulated, which took 120 to 170 ms at 2M calls/s on a contended host. Sending those entries during the copy is untried.

### Where a rebuild's time goes

On a quiet host of family 25, 2 GB at 5M calls/s took 4.8 s: 3.6 s for the chunks, and 1.2 s to apply what had accumulated. The snapshot threads waited for about 80% of the first part.
In a profiled run, the source's server thread was busy for about 75% of the copy, and the recipient's for 85%. They spent 24% and 16% of that on waking each other, because a transfer of 1 MB earned the spinning time of one call.
The source's snapshot thread takes another 0.27 ms per MB of the same CPU.

**The limit of this layout** is therefore about 640 MB/s for the chunks without any wake-up, and 480 MB/s with the catching up. The target needs a second CPU for the source, or entries during the copy.

Three changes followed. A message earns 1 us of spinning per KB on both server threads. The source's log thread earns it for entries, which it does not apply meanwhile. And a chunk has room for its header, so that thread no longer copies it.

| 800 MB at 0.5M calls/s, on a busy machine, three alternating runs | MB/s until it is a member |
|---|---|
| None | 306, 359, 298 |
| The server threads spin | 310, 327, 444 |
| The log thread spins | 243, 413, 360 |
| All three | 330, 440, 487 |

All three together won each round, but no single change shows a gain, and calls failed in most of these runs, with every variant. **The targets at 5M calls/s were not measured again:** on the host for that, the shard did not hold the load even before the restart.
There, in one run each, the chunks of 2 GB took 10.3 s before, 4.2 s with all changes, and 2.5 s with only the first.

| Not kept | Result |
|---|---|
| A window of 12 chunks | 297 against 264 MB/s with 80 MB, and 384 against 417 with 2 GB, in single quiet runs |
| The snapshot thread stays on the log thread's CPU | 385 against 264 MB/s with 80 MB, but a factor of 3.3 in p99 instead of 2.8 |
| Three server threads send the chunks, with 4 threads per backup | On the contended host, 386 against 222 MB/s with 2 GB, and 219 against 273 with 80 MB |
