# Fair admission to the log thread

**The problem.** A socket passed each call to the log thread at once, unless the number of unapplied calls times one cost per call exceeded a quarter of the call's time. Three bugs followed from that:
[slow operations after cheap ones](bugs/expired-queries-block-the-shard.md), [a batch client that starves the others](bugs/one-batch-client-starves-the-shard.md) and [large results](bugs/large-results-cause-takeovers.md).
The queue was one FIFO, its length was a guess, and nothing in it could be refused.

## Options

| Option | Outcome |
|---|---|
| Refuse by the age of the oldest unapplied batch | Not built. The age reaches the limit when the queue is already several times as long. It also includes a slow commit or a stall, which would refuse calls that succeed today. |
| A cost per method | Not built. One method's operations differ by their input, and the first burst has no history. |
| Refuse the connection with the largest share | Not built. The batch client's calls fit their timeout, and must not fail. |
| Add no slots for calls that wait for the log thread | Not built. It needs a new message, and helps neither with released clients nor with a fixed `slot_count`. |
| **A short window in the log, and a fair queue before it** | Chosen. No message or format changes. |

## The design

- **The window** (`ApplyWindow`) is 4 ms of work plus twice the commit latency. The log thread samples that latency only when it has had to wait for a commit, so its own queue does not raise it.
- **A socket is full** if its batches are expected to take its part of the window, or if the oldest of them is 20 ms older than the window. The age covers wrong estimates, stalls, and a log that takes no entry. Until then nothing differs from before.
- **Further operations wait in the socket** (`FairQueue`), after Prepare. They leave by weighted fair queueing over connections. The log thread times each batch, and a batch from the queue has one connection, so each connection is charged its own time.
- **For 1 s after a batch of over 20 ms, every operation passes through the queue,** so that it is charged the time of its own connection.
- **Up to an eighth of the time goes round-robin,** to the connection that has had no turn for longest, so that [a wrong estimate cannot starve it](bugs/wrong-estimates-starve-connections.md).
- **A waiting call is refused** on arrival if its fair share of the queue would take a quarter of its time, and otherwise when an eighth of its time remains.
- **The log thread returns queries that it has not run:** at that same time, after 256 KiB of results or 20 ms in one batch, and if they bypassed the queue and have waited for longer than expected. They enter the queue. A command in the log is always applied.
- **Above 250,000 calls/s none of this applies but the deadline of queries** (`CallRateMeter`). At that rate the limit on deferred calls already bounds the wait to about 250 ms.

## What went wrong on the way

| First version | Effect | Change |
|---|---|---|
| Connections in order of their used time | 500 connections with slow commands all started at the same time, ahead of the cheap ones, which lost half of their calls | Order by the time after the next call |
| Groups ended only by call count and bytes | A group had several slow commands, which lengthened the commit and so the window. Cheap calls took 144 ms | A group also ends at 500 us of expected time: 55 ms |
| One group was gathered per turn | The log ran empty behind commands of 10 ms, and the goodput was 81% | A long turn gathers as much as it has applied: 100%, and 25 ms |
| The age limit was 20 ms for all calls | At the start of an overload with timeouts of 20 ms, 867 calls ended as `unknown`, against 86 before | At most an eighth of the call's time: 123 to 144 |
| The queue applied at every rate | On a contended host at 5M calls/s, each stall sent the calls through the queue, which cost the sockets more than they had to spare. Four of five runs failed 5 to 12% of the calls, against at most 1% before | `CallRateMeter` |
| The commit latency could only double per wait | It decayed as fast between commands of 100 ms, so only one was in the log, and the backups applied it while the primary was idle. At 80% load a third of the calls failed. Found by a model, in simulation | It may also grow by the expected time of an entry. With the measured time instead, one cold burst left a window of hundreds of milliseconds |
| A new primary's sockets had no estimate, and openings lowered it | The repeated commands of a takeover entered the log together, and none succeeded for 1.2 s. Found by the simulation of limits | They start with the speed of the backup, and count only operations |
| Calls bypassed the queue whenever it was empty | Commands of 100 ms raise the window to 0.5 s, so the queue often emptied. They then entered at the estimate of the cheap calls around them. At three times the capacity, goodput was 32% and 95% of the cheap calls failed, 7% as `unknown` | The queue stays active after a slow batch: 90%, 41% and 0.3% |

## Results

Virtual time, one run of 3 s each, before and after, without the later round-robin turns and active period. The last 2 s count, except for `unknown`. The timeout is 1 s. *Cheap* is a further 5,000 trivial calls/s from four connections.

| Load | Endpoint threads | Goodput, of the capacity | Cheap calls/s | Calls `unknown` |
|---|---|---|---|---|
| Commands of 30 ms at 3 times the capacity | 1 | 0%, 99% | | 241, 0 |
| Queries of 30 ms at 3 times | 8 | 21%, 99% | | 223, 4 |
| Queries of 10 ms at 3 times, and cheap | 1 | 70%, 100% | 1,140, 4,984 | 1,415, 0 |
| The same | 8 | 48%, 100% | 74, 4,767 | 3,618, 3 |
| Commands of 10 ms at 3 times, and cheap | 1 | 38%, 100% | 618, 5,030 | 2,364, 0 |
| The same at 10 times, from 500 connections | 4 | 19%, 69% | 12, 4,108 | 1,719, 1,137 |
| Queries of 10 ms with a timeout of 10 s at 3 times, and cheap | 4 | 100%, 100% | 20, 4,978 | 2,001, 0 |
| Commands of 20 us at twice the capacity, commits of 15 ms | 4 | 100%, 100% | | 0, 0 |

## Cost

- The log thread reads the clock once per batch, and the cycle counter once per query. The fast path is as fast as before; see the table below.
- A waiting call costs two allocations and a second copy of its input.
- Long operations below the capacity raise the tail, because calls leave the queue in steps. With commands of 30 ms at 70%, the p99 went from 164 to 256 ms. Beside commands of 10 ms at 56%, that of cheap calls went from 51 to 72 ms.

Real sockets on 32 idle cores (AMD EPYC), in four alternating runs of 2 to 5 s each, from `bench/run replicated/full --rows ': replicated'` with `--rate`, and `bench/run takeover/kill`.
The version after also has the throttle for slow backups. A stall is SIGSTOP for all three replicas, for 30 ms about every 0.5 s. Cells are medians and ranges.

| Load | Figure | 9e982c43 | After |
|---|---|---|---|
| 5M calls/s | p99 | 2.04 ms (1.82 to 2.49) | 2.04 ms (1.84 to 2.36) |
| | p99.9 | 3.3 ms (2.4 to 3.9) | 2.8 ms (2.5 to 4.9) |
| 15M calls/s offered | Successful calls/s | 7.2M (6.9 to 8.1) | 7.5M (7.4 to 8.0) |
| 5M calls/s, and the primary is killed | Gap | 72 ms (72 to 76) | 74 ms (71 to 75) |
| 250,000 calls/s with stalls | p99.9 | 33 ms | 33 ms |
| 180,000 calls/s with stalls | p99.9 | 35 ms (34 to 37) | 33 ms (33 to 35) |

Except at 15M calls/s, no call failed in either version. That row is limited by the 15 client threads, which were saturated, so it is not the shard's peak.

Three more pairs of runs used a build that always keeps the queue active below 250,000 calls/s, as after a slow batch. No call failed. Its p99 was 311 us (299 to 446) against 340 us (266 to 373) at 48,000 calls/s,
356 us (356 to 442) against 352 us (344 to 385) at 228,000, and 1.87 ms (1.85 to 3.41) against 1.87 ms (1.85 to 1.93) at 5M.

## Limits

- A first burst of slow *commands* after cheap ones enters the log whole if it arrives within the window plus 20 ms. Nothing shows their cost before the first is applied. That is the loss in the row of 500 connections: the shard stalls once, for 1.2 s.
  After 200 commands of 10 ms, no cheap call of the next 2.5 s succeeded. A limit on the count would have to apply to cheap bursts too, and cost each of them several commits; that was not built.
  Test: `CheapCallsSucceedAfterAFirstBurstOfSlowCommands`.
- Each socket may have one operation in the log, so a cheap call can wait for one slow operation per socket, more than once. With eight threads and queries of 10 ms, its median was 350 ms; with one thread, 15 ms.
- Beside commands of 100 ms at three times the capacity, 28 to 41% of the cheap calls with a timeout of 1 s fail, nearly all by refusal. The commit latency includes the backups' time for those commands, so the window exceeds a quarter of the timeout.
  Test: `CheapCallsSucceedBesideAnOverloadOfLongCommands`. Two limits on the window were tried, in simulated runs of 10 s with 1, 20 and 200 slow connections:

  | Window | Goodput | Cheap calls that fail | Why not |
  |---|---|---|---|
  | As it is | 98 to 101% | 28 to 33% | |
  | At most 200 ms | 101 to 102% | Under 1% | Only one longer command fits, so commands of 200 ms reach 40% of the capacity instead of 64%. It would also limit a shard with slow commits |
  | The commit latency plus at most 20 ms | 72 to 91% | Under 1% | The goodput, and more `unknown` calls beside commands of 200 ms |
- Sessions that share a connection share its turn.
