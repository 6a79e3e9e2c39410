# A former replica delayed the search of a client with many watches

**Found by** reading the code, during [the fix of a related delay](restarted-backups-delay-takeover.md).

**How it shows.** All replicas of a shard move while a client is idle. One former backup has not learned of the move, and still answers. If the client waits for 600 dead shards, its next call takes 9.8 s in virtual time, against a limit of 5 s.

**Cause.** The search starts after two watches, and [the budget](../client-control-traffic.md) gives each 8 ms per watched shard. That exceeds 5 s from about 310 shards. The bound of 2 s applies only while no backup is reachable.

**Fix.** The bound of 2 s applies whether or not a backup is reachable. A replica that answers now postpones the search [to that bound](waiting-clients-saturate-slow-replicas.md), so long stalls have fewer searches than before.

**Test.** `ClientWithManyWatchesFindsMovedReplicasWithinFiveSeconds`.
