# Simulating a shard at its limits

**Problem.** Model testers found fifteen bugs in slow, lagging and overloaded shards that no simulated seed had shown. In both simulators, applying took no time, links had no rate, snapshots never failed, and a fault lasted about 2 s. Liveness was checked afterwards, by the
shard's own `is_healthy`.

**Design.** Each simulator got a mode, `--limits`. The old seeds are unchanged, because regression tests and seeded bugs depend on them.

| Simulator | What a seed adds | What it checks | Cost per seed |
|---|---|---|---|
| `crpc-simulate`, the whole stack | 1 to 5 ms per operation, 0.1 to 1.5 times the capacity, link rates, commands of up to 100 KB, snapshots of up to 3 MB, and one impairment of 2 to 60 s | The history. A shard that says it is healthy survives a kill within 1 s. Goodput, `unknown` calls, takeovers, the disk and the records have limits. | 0.3 s |
| `crpc-simulate-consensus` | Slow apply, slow links, entries beyond the log's limits, and snapshots that fail or end late, beside all other faults | As before | 9 ms |

Admission, the log thread and the clients exist only in the first. Only the second is fast enough for a million seeds.

**What it found.** At 9e982c43, 160 of 2,000 whole-stack seeds failed, most with a gap after a kill. After the fixes, 3 of 2,000 other seeds did, all with [a slow link to a backup](bugs/slow-backup-link.md). It also found what no tester had:

- [A silent connection hid a takeover](bugs/silent-connection-hides-takeover.md).
- A new primary's sockets had no estimate of the log thread's speed, and admitted over a second of work.
- `is_healthy` stayed set for up to 10 ms after a backup had asked to stop, so a second restart could lose a shard in memory.
- Two ways in which a directory exceeded its documented size.

It did not show the starved checkpoints of 9e982c43, whose thresholds need more bytes than a seed logs. Nor did it show the six regressions that a model tester found in the first fixes, which need stalls, mixed costs or a slow `write_snapshot`. A simulated snapshot of
the whole stack takes no time but that of its link and disk.

**Checks that were wrong.**

| Check | Mistake |
|---|---|
| The gap between successes | At 20 calls/s, a second without any call counted. A gap now starts at a submission. |
| Goodput, by the calls submitted in the interval | After a replica slowed down, the log thread was busy with earlier calls, which succeeded. Successes now count by their time. |
| Health within 20 s | A replica that replays a minute of log needs longer. The limit now includes that work. |

My first corrections of the last two were looser than needed, and I had also made the slow link faster until its seeds passed. A model reviewer found all three, and they were undone.
