# The limit of the batch delay

**Problem.** At 5M calls/s, a shard's p99 over a whole run was up to 40% above that of its median 25 ms window. One server's was at most 5% above. With data directories, a shard failed calls at 4M calls/s.

**Cause.** A trace of all polls over 0.5 ms found 200 to 450 per second on the shard's endpoint threads, and 32 on those of one server. They came in episodes of 25 to 100 ms, on all threads at once, and mostly without a page fault,
a preemption, or a stall of the log thread. The server asked for at most 28 us per connection of a thread, which is 1.65 ms for 60 connections, and the shard needs about 1.3 ms in its good phases. So when its vCPUs slowed down, the controller
was at its limit, and the backlog stayed in the sockets. There it saves no exchange, and it draws probes.

**Decision.** The limit is 56 us per connection, and `max_batch_delay` stays 2 ms. The controller's target is unchanged, so a server with spare time asks for the same delay as before.

## Results

32 vCPUs of an AMD EPYC of family 25, with the load of `replicated/full`. The variants took turns of 250 ms in shuffled order, in runs of 25 to 36 s. Cells are the mean p99 of the 25 ms windows, each capped at 10 ms, and in brackets
the ninth decile, in ms. Compare only within a column.

| Limit per connection; `max_batch_delay` | 5M calls/s | 5M calls/s | 5.6M calls/s |
|---|---|---|---|
| 28 us; 2 ms | 3.35 (5.2) | 3.20 (5.8) | 4.42 (7.4) |
| 56 us; 2 ms | 2.96 (4.3) | 2.63 (3.4) | 3.49 (5.9) |
| 112 us; 4 ms | 3.18 (4.5) | 2.55 (3.4) | 3.47 (4.5) |
| As the first, but a batch's own wait may triple its next interval | 3.24 (5.2) | 2.67 (3.5) | 3.83 (6.3) |
| As the first, but a repeated request does not make its answer leave twice | 3.55 (6.4) | 2.59 (3.4) | 4.63 (13.6) |
| As that, and only the probe for the rest of a batch carries copies | 3.71 (6.8) | 2.92 (4.5) | 5.11 (14.9) |

The wrong guess was that copies in probes sustain the episodes; see the last two rows.

With data directories at 4M calls/s, the primary has nine endpoint threads, and all three replicas share one virtual disk. The host was contended in these two pairs of runs of 5 s.

| Limit | p99, ms | Failed calls |
|---|---|---|
| 28 us; 2 ms | over 1,000; 407 | 1.8%; 0.05% |
| 112 us; 4 ms | 170; 29 | 0.005%; none |

A default of 4 ms was not chosen, although those runs favour it. It slows the recovery from a pause of the server: 4.1% instead of 3.7% of the later calls fail in the scenario `server-pause`, on 12 seeds, and
`CallsSucceedSoonAfterALongPauseOfTheServer` fails. The limit of 56 us alone changes neither.

**On a quiet host it gains nothing that whole runs resolve.** These runs of 3 to 4 s alternated on another host, where the shard's batch delay was probably below either limit. No call of a shard failed. Cells are p99 in ms, in order.

| Case | 28 us | 56 us | 5dc1139, unreplicated |
|---|---|---|---|
| 5M calls/s | 2.49, 2.36, 2.00, 2.05, 1.80, 1.92 | 2.29, 1.82, 2.29, 2.23, 1.88, 2.06 | 1.23, 1.13, 1.11, 1.20, 1.18 in the last five rounds |
| Data directories, 4M | 7.1, 25.2, 8.3 | 6.0, 5.7, 10.0 | |
| 1 ms between replicas, 4M | | 6.4, 5.1, 5.8 | |
| One server, 5M | 1.02, 1.25, 1.10, 1.13, 1.11 | 1.01, 1.13, 1.11, 1.11, 1.10 | |

The first round began while the host was contended, which overloaded the unreplicated servers. In the others, the median ratio to 5dc1139 is 1.75, against 1.77 before. **The target of 1.3 is missed.** Four of the six pairs are worse, by 4 to 15%,
which is within the spread of whole runs. Data directories on a contended host were not measured again with the chosen limit.

**Cost.** Where slow handlers cause a queue, a longer delay does not shorten it, and calls may now wait twice as long for nothing. On 280 fresh scenarios of `crpc-simulate-control`, the same number meet their targets.

**Test.** `QueueStaysShortWhileTheServerRunsAtHalfItsSpeed` in `core_test`.
