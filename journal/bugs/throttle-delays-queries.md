# Queries wait behind throttled commands

**Found** by the model that wrote [the throttle for slow backups](slow-backups-prolong-takeover.md). It was a regression of that throttle.

**Symptom.** Commands of 1 ms used 80% of the primary, and both backups were ten times slower. Another client's queries took 173 ms instead of 9 ms. With 100 writers and 1% loss, 297 of 300 failed, and no command succeeded for 2.6 s.

**Cause.** The sockets submit a window of work that keeps the log thread busy across a commit, and nothing in the rings can be overtaken or refused. That window is in the primary's time, but the rings drained at the backups' rate.
A slow backup also acknowledges later, which widened the window.

**Fix.** The window ends 0.5 ms after the work that the throttle admits. The other calls stay in the fair queue.

| Command on the primary and the backups | Median query without the throttle | With it | Now | p99 now |
|---|---|---|---|---|
| 1 and 1.5 ms | 3.4 ms | 12.8 ms | 4.3 ms | 10 ms |
| 1 and 10 ms | 8.6 ms | 173 ms | 14 ms | 43 ms |
| 20 and 30 ms | 75 ms | 155 ms | 75 ms | 235 ms |

Each figure is from one run in virtual time. In the run with 100 writers, no query fails any more.

**Not built.** Queries could bypass the closed throttle. But a batch mixes them with commands, and the rings return batches in order. A query also needs a backup to confirm the epoch, which that backup does only between two commands.

**Cost.** None measured. With 1 to 100 writers and round trips of up to 4 ms, the goodput fell by under 2% or rose.

**Limit.** A query still waits for its connection's earlier calls, and for the few commands in the rings. Above 250,000 calls/s there is no fair queue, and it waits for all earlier calls.

**Test.** `ReplicaLagTest.QueriesOvertakeThrottledCommands`.
