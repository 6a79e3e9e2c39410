# A slow copy never finished with a small `max_log_bytes`

**Found by** a model tester, on real processes at 64052a14: a limit of 64 KiB, commands of up to 6 MB, an MTU of 576 and a loaded host. A restarted replica did not rejoin in 4 of 4 runs, one of which abandoned 401 copies in
20 s. With the default limit it was healthy after 2.8 s. Nothing was lost.

**Causes.** There were four. Only the first was known from reading the code; tests on a simulated link showed the others.

| Cause | Fix |
|---|---|
| A copy counted as stalled if no chunk had arrived for an election timeout. Calls then no longer waited for it, and it was abandoned once the log had grown by another `max_log_bytes`. | If the copy waits for the application, each such attempt doubles the time after which the next counts as stalled, up to the copy's timeout. The source or the recipient [reports](failed-snapshot-stops-primary.md) that it waits, so a blocked copy still delays no call. |
| That second limit counted uncommitted entries, and only half of the bytes that had arrived. One large command exceeded it at once, and so did a link with a window of chunks in flight. | It counts committed entries, and rises by all bytes that were sent. That is what the source can store without applying, and lets a copy finish on any link that is faster than the log grows. |
| The job ended when the recipient lacked 4 MiB, but then only `max_log_bytes` were retained for it. It needed the next copy at once. | The job ends when the recipient is within both limits. |
| A backup ignored entries while over twice `max_log_bytes` were unapplied. The commit of a larger entry arrives with the next one, which was therefore dropped, and repeated after up to 800 ms. | The oldest unapplied entry does not count. |

**A first fix made a slow link stop the shard.** It doubled the stall time for every copy that was running, also one that waited for its link. In `crpc-simulate --limits`, 13 of 2,000 seeds then had new gaps of 1 to 10 s, although two replicas were intact.
That wait also gains nothing: a replica whose link is slower than the log falls behind again after the copy. So calls never wait longer for a link or a disk, and such a replica rejoins only when the load drops.

**Cost.** Once the log has used its allowance, calls wait for each chunk of a slow `write_snapshot` or `read_snapshot`. A stalled copy can keep half a snapshot more of the log in memory than before, plus 8 MiB.

**Tests.** `SlowCopyFinishesUnderLoadWithASmallLog`, `CopyWithASlowReadSnapshotFinishesUnderLoadWithASmallLog`, `CopyFinishesWithASmallLogOnALinkThatIsFasterThanTheLoad`, `CopyFinishesBesideCommandsThatExceedTheLog`,
`EntriesThatExceedTheLogAreSentOnce` and `CopyOnALinkThatIsSlowerThanTheLoadDelaysNoCall`.
