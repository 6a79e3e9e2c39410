# A client that watched many shards learned of a takeover seconds late

**Found by** a model tester on real processes, with the script `restarted-backups-delay-takeover`. A client waited for 249 dead shards. Both backups of another shard restarted, and then its primary died. The takeover took 0.1 s, and the call 2.0 s.

**Cause.** The first watch failed on the stale connection to the backup. [The budget](../client-control-traffic.md) then spaced the next one by 8 ms per watched shard. That interval is harmless only while a watch is outstanding.
A search for the same mistake found three more cases. The times are those of one call in virtual time, with 400 dead shards unless the row says otherwise.

| Case | Before, ms | Fix | Test, and its limit in ms |
|---|---|---|---|
| A watch fails on a stale connection | 3,218 | After a watch that has ended early, the interval starts at 20 ms for a failure or 200 ms for an answer. It grows fourfold each time, up to the budget's. | `StaleConnectionsToTheBackupsDoNotDelayATakeover`, 300 |
| A backup that stops answers its watch early | 2,868 | The same | `WatchesThatStoppingBackupsHaveAnsweredDoNotDelayATakeover`, 300 |
| A new connection postpones its watch by 10 ms per connecting shard, and 29 dead shards count for ever. This one is older than the budget. | 342 | A shard that is watched no longer counts as connecting. | `DeadShardsDoNotDelayTheWatchOfANewConnection`, 100 |
| All replicas have moved, and the search waits for two watches | 9,634 | While no backup is reachable, the first two searches wait at most 2 s each. | `ShardWhoseReplicasHaveAllMovedIsFoundWithinFiveSeconds`, 5,000 |

The script's call now takes 0.09 s.

**Cost.** A replica that refuses every watch gets about four more per stall. A shard of which the client reaches nothing causes up to two more searches per stall, if over 125 shards are watched.

**Not chosen.** A first search after 400 ms, as with few shards: after a short outage of the network, every client would ask the same few seeds for every shard.

**What remains.** A third search still waits for 8 ms per watched shard. So does the first, twice over, if a former replica still answers.
