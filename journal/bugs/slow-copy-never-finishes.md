# A slow copy never finished with a small `max_log_bytes`

**Found by** a model tester, on real processes at 64052a14: a limit of 64 KiB, commands of up to 6 MB, an MTU of 576 and a loaded host. A restarted replica did not rejoin in 4 of 4 runs, one of which abandoned 401 copies in
20 s. With the default limit it was healthy after 2.8 s. Nothing was lost.

**Cause.** A copy counted as stalled if no chunk had arrived for an election timeout. Calls then no longer waited for it, and it was abandoned once the log had grown by another
`max_log_bytes`. If chunks were always that slow, and the load filled the limit meanwhile, each attempt ended the same way.

**Fix.** Each such attempt doubles the time after which the next counts as stalled, up to the copy's timeout. That alone would make calls wait for a copy that is blocked for good, which `BlockedCopyDelaysNoCall` forbids: before the first
chunk, the two look alike to the primary. So the longer time applies only to an attempt that has delivered bytes, or whose source [reports](failed-snapshot-stops-primary.md) that it is writing or sending, or is applying its backlog.
A larger second limit was no option: the source applies nothing during the copy, and stops acknowledging at twice `max_log_bytes`.

**Cost.** Once the log has used its allowance, calls wait for each chunk of such a copy, and the shard logs at half of the copy's rate.

**Test.** `SlowCopyFinishesUnderLoadWithASmallLog`.
