# An hour at load

**The question.** Does any process keep growing? No earlier run had lasted longer than the 5 minutes after which a shard forgets a connection.

`bench/run soak` runs two shards with data directories, and three members of etcd, on four CPUs at 1% loss. One client lasts the whole hour, with 100,000 calls/s, 10 MB/s of large requests and 100 new sessions per second.
Every 2 s another starts with 100 connections and exits, and one with 20 is killed. Every 150 s a replica of the first shard is killed, erased, paused or stopped, but never that of the first zone. The second shard has no incident.
Each 10 s the runner samples every process. At the end, the shards' balances and counts of commands must equal those that all clients saw.

A series *grows* if its median in the last quarter exceeds that of the second by a tenth, plus a slack such as 8 MiB. The first version compared peaks. Those depend on whether a sample meets a restarted replica,
which holds its log in memory while it replays it: 269 MB instead of 80.

## Connections never expired while takeovers were frequent

| Minute | 5 | 10 | 15 | 20 | 25 | 28 |
|---|---|---|---|---|---|---|
| Connections in the log of the first shard, before | 7,500 | 13,200 | 20,600 | 28,200 | 35,600 | 40,300 |
| After | 7,300 | 9,100 | 8,900 | 12,500 | 9,000 | 10,000 |

A connection expired after 5 minutes in which the *present* primary had served, so each takeover started the timeout again. A shard that changed its primary more often kept every connection, in memory and in
each snapshot. The second shard showed it too: one takeover on the busy machine doubled its connections for 5 minutes. That first run was stopped after 29 minutes, without its audit.

| Option | Verdict |
|---|---|
| Expire by the entries' timestamps | An outage or a jump of the clock would expire connections whose clients still need their outcomes. |
| Put the served time into the log | Exact, but a new format of entries and snapshots. |
| **Backups count the served time too** | Chosen. Each replica notes the highest handle at every change of the epoch, and the time in which it was a current member of a serving shard. A new primary continues from those notes. |

This departs from the design's "the present primary". The guarantee is the same: outcomes are kept for at least `resolution_timeout` of service. A replica that restarts or reads a snapshot has no notes, and
starts the timeout again, so connections still accumulate if every new primary is under 5 minutes old.

## Runs

The replica that survives all incidents gains a few MB at some of them, less and less often. Its mappings suggest the cache of large blocks and malloc's arenas, which keep their peaks. To exclude a leak per takeover, a
separate run had 228 incidents and 270 takeovers in 100 s, without large requests. That replica stayed between 38 and 41 MB from the 24th incident on. The client grew by 2 MB, which was not traced; it stayed flat in the hour.

etcd's data grows by 3 MB per hour, and its RSS with it. The replicas compact at 200,000 revisions, which these two shards would reach after a day, so the run does not show that bound.
