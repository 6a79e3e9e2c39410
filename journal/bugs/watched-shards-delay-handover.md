# A client that watched many shards reported an unreachable primary seconds late

**Found by** a model tester on real processes, with the script `watched-shards-delay-handover`. A client waited for 399 dead shards, and was cut off from the primary of another. Its call took 3.6 to 4.0 s, against a promise of 1.5 s.

**Cause.** The first watch leaves before the client has been cut off for 100 ms, so it reports nothing. The second followed only after [8 ms per watched shard](../client-control-traffic.md).

**Fix.** The client already cancelled a long watch [whose report had become false](stale-watches-cause-handovers.md). It now also replaces one that lacks a report, once it is 200 ms old. A backup answers every cancelled watch, which frees its slot.

A client that reaches no replica must not report, or its watch would move a healthy primary after the outage. So a watch is replaced only if the backup has acked it, and a long one reports only if the backup has acked a datagram of this stall.
The reset by a restarted backup counts as an answer. The script's call now takes 0.68 s.

**Not chosen.** A short first watch in every stall. Shards with frequent short stalls would escape the budget, and a long watch of an earlier stall would still delay the report.

**Cost.** A CANCEL, its answer and one more watch per backup, when a primary is silent for 200 ms while over 25 shards are watched. Dead shards cause none.

**Tests.** In `ManyWatchesTest`: `CutOffClientCausesAPromptHandover`, `WatchOfAnEarlierStallDoesNotDelayAHandover` and `StaleConnectionsToTheBackupsDoNotDelayAHandover`, which took 3.6, 3.6 and 6.8 s before. `OutageOfTheClientCausesNoHandover` guards the other direction.
