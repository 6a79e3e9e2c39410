# Where the time of a takeover with many connections goes

[Resumption](resumption.md) left all three targets of `bench/run connections` missed. A temporary build recorded the time of each step of each connection, and each thread's running and waiting time from `schedstat`.
It ran on an idle AMD EPYC with 32 vCPUs, for 7 s per run. Times are milliseconds after the fault.

## The swap waited for a dead member of etcd

The benchmark fails a whole zone, and the first copy of the swap went to that zone's member. The second followed 10 ms later. A swap that replaces a primary now goes to two members at once.
That adds one failed comparison in etcd to a takeover. The later copies keep their intervals, so each leaves one step earlier. It was not measured with hundreds of shards.

| Alternating runs | One copy | Two copies |
|---|---|---|
| The swap has returned, 6 runs | 64 to 67 | 54 to 57 |
| The new primary serves, 6 runs | 73 to 79 | 64 to 68 |
| 600 connections: half are served | 100, 92, 97, 86 | 78, 77, 85, 86 |
| 600 connections: all are served | 158, 124, 137, 138 | 116, 110, 181, 140 |
| 10,000 connections: half are served | 206, 205 | 234, 200 |
| 10,000 connections: all are served | 514, 534 | 579, 607 |

So the first calls gain 10 ms, and the last ones nothing that these runs show. `SwapToTheNextEpochReachesTwoMembersAtOnce` is the test.

## The phases

These runs have two copies. Durations are the median and the maximum over the connections.

| Phase | 600 connections | 10,000, two runs | 100,000 |
|---|---|---|---|
| The first request for votes, at | 51 | 54; 51 | 52 |
| The swap has returned, at | 55 | 57; 55 | 56 |
| Every client thread has its watch's answer, at | 56 | 58; 56 | 56 |
| The new primary serves, at | 67 | 70; 68 | 66 |
| From following the new primary to the HELLO | 1, 3 | 12, 166; 12, 122 | 104, 4,153 |
| From the HELLO to the WELCOME | 10, 39 | 37, 292; 34, 301 | 2, 655 |
| From submitting the opening to its answer | 12, 70 | 75, 474; 75, 394 | 431, 1,697 |
| Half of the calls are served, at | 87 | 218; 212 | Never |
| All are served, at | 158 | 602; 471 | Failures and slow calls end at 1,923 |
| Resumptions | 600 | 10,000; 10,000 | 99,994 |
| Repeated HELLOs, also those to the dead replica | 664 | 6,091; 5,499 | 2,552 |

Detection, the watches and their budget delay nothing, and the connections do resume. With 10,000, at most one HELLO was postponed.

## What stands in the way

1. **The median waits for the new primary's threads.** With 10,000 connections, they ran on 4 CPUs from 55 to 105 ms, and on 5 or 6 in the next 50 ms. In both intervals another 3 or 4 of them were runnable but waited, although the replicas have 16 CPUs.
   From 200 to 250 ms they used 12. The guess is that the kernel wakes the idle threads on too few CPUs. That was not tested.
2. **The new primary serves 9 to 13 ms after the swap,** in every run. On 3 server CPUs of another host it took at most 1 ms. With 600 connections its log thread waited for a CPU as long as it ran, so the cause may be the same.
3. **The last connections have lost a datagram behind that queue.** Their round-trip times include the queue, and [probes wait for late answers](late-answers.md). One submitted its opening at 102 ms, probed at 364 and 496 ms, and was open at 496 ms.
   With 600, one submitted it at 67 ms, probed at 106 and 136 ms, and was open at 137 ms. Earlier probes [lengthen the queue](resumption.md#what-failed), so these timers were left alone.
4. **With 100,000, the primary's log thread is saturated** from 0.2 s until after 2 s, and its other threads nearly so. HELLOs leave a median of 104 ms late although they are answered in 2 ms, so the client threads are behind too.

## Leads

- A client thread sends all first HELLOs and openings before any repetition, because those have the earliest wake time. With 1,000 connections per thread, HELLOs that were lost at 59 to 87 ms were repeated at 109 or 117 ms.
- With 10,000 connections, a third of the resolutions did not share the datagram of an opening, which `is_opening_promptly` allows only before a stall.
