# Partly open: lone 4 MB calls were refused for 4 s beside a hung thread

**Found by** a model reviewer, with `tests/chaos/run hang --seed 2` on 3 cores of a loaded machine. The scenario is made for up to 8.

**Symptom.** One workload, with one call of up to 4 MB at a time, had its first success after 5.1 s, against a limit of 5 s. Nine of its calls failed as `server_overloaded` and `not_executed`;
the logged ones say "too many large messages are in progress". The record had no violation.

Eight further runs of 15 s alternated with 5f3382d on those cores, and all passed.

| | 5f3382d | Now |
|---|---|---|
| Worst recovery of a run | 1.4 to 2.9 s | 1.7 to 4.0 s; longer in six of the eight pairs |
| Such calls with a timeout of 200 ms or more, in three runs | 804 | 699 |
| Refused as `server_overloaded` | 10 | 78 |
| Timed out | 166 | 99 |

**Cause.** Not found. Calls that used to time out are now refused, and refusals of a connection with a slow transfer can follow each other. No commit was bisected, and there is no deterministic test.

## `overload-faults` with too few cores

With two clusters on 4 cores, that scenario missed its 5 s in 9 of 20 runs, and 5f3382d in 7 of 20 alternating ones. In the three records that were read, the late workload was a stream or the lone 4 MB call.
That call waited up to 2.4 s for its predecessor, was admitted, and then took about 3 s beside the closed loops of small calls.

## With protocol 3

At a load average above 100 on 32 cores, `hang` missed its limit in 3 of 15 runs, `api` in 5 of 11, and `hang-tasks` in about half of them while up to seven clusters ran at once.
In 15 of the 17 records that were classified, only the lone 4 MB calls were late. The other two showed a [connection without a free window](../late-outcomes.md#a-timeout-of-zero-closed-the-window), which is fixed.

In another failure of `hang`, a lone call with a timeout of 10 s had been transmitted to the thread that then hung. That is correct: only that thread knows whether the call ran, so promise 1 forbids sending it elsewhere.
The scenario's limit of 5 s does not allow for it, and was left unchanged.

## On an idle host

`tests/process/chaos/run overload-drain --seed 4101 --seconds 20`, with the Python client, also [missed the limit on reserved CPUs](../independent-check.md#chaos-scenarios): the lone 4 MB call took 6.1 s, and streams up to 4.6 s.
A shortage of CPU is thus not required. One later run on a loaded host passed, with a recovery of 4.9 s. The test below covers only the shortage.

## In virtual time

Each thread runs for 3 ms and then waits for its CPU, and one client makes one call at a time with 4 MiB in each direction.

| Mean wait | Longest call alone | Beside three clients with 128 small calls each | With a timeout of 1 s, in 12 s |
|---|---|---|---|
| 12 ms | 0.45 s | 1.7 s | 46 succeed alone; beside the small calls, all 11 time out |
| 24 ms | 1.5 s | 3.1 s | 11 of 15 succeed alone; beside the small calls, none |

**Cause.** The guess was the limit of three GSO batches beside small calls. A trace showed a lower one first: the window for the server's queue took each wait for a CPU for a queue, and stayed at its minimum of 90 KB.

**Fix.** Both limits now allow 100 MB/s times the hosts' delay, up to 1 MB for all transfers together. Handling that much takes a small part of the delay, so it cannot enlarge itself.

| Seeds 1 to 4, a timeout of 1 s, 5 s | Successes | Failures |
|---|---|---|
| Before, or with only a higher limit of batches | 0 | 16 |
| Only a larger window for the server's queue | 15 | 5 |
| Both, seeds 1 to 6 | 36 | 4 |

The small calls' p99 was 110 to 138 ms before, and 98 to 147 ms after. The test is `LoneTransferSucceedsBesideSmallCallsOnAHostShortOfCpuTime`.

**Open.** Those four failures are each a connection's first call, which needs about 1 s while its window grows. The test is `FirstTransferSucceedsBesideSmallCallsWithEverySeed`.

## Why `overload-drain` recovers late

The records of two runs, and a trace of the windows in one, show three parts.

1. During the overload, the "lone" workload has 16 calls of 4 MB outstanding. It issues no new call until all have ended, so its recovery is the time to move 64 MB.
2. A transfer moves 5 to 25 MB/s there. Its datagrams wait for 100 to 500 us in the harness's relay, which also carries the small calls, and it keeps only 1 to 4 KB in that queue.
   That is the congestion law: transfers yield to any queue in the network, because small calls wait behind them. It was not changed.
3. Some of those calls timed out, so the connection counted as late, and further calls were refused for the other connections' backlog. A call that needs at most a quarter of its connection's
   [own rate](slow-readers.md#they-also-got-that-client-refused) is now admitted.

**These fixes do not make the scenario pass.** On an idle machine, without the Python client, seed 4101 missed its limit in three of three runs before them, and in three of three after. Part 2 remains.
