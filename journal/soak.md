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

This departs from the design's "the present primary". The guarantee is the same: outcomes are kept for at least `resolution_timeout` of service. A replica that restarts or reads a snapshot has no notes, so at first
connections still accumulated if every new primary was under 5 minutes old. The peers' reports, once a second, now carry their oldest 16 notes as ages, and a replica adopts those that are older than its own
(`ConnectionsExpireAlthoughEveryNewPrimaryHasJustRestarted`). A delayed report only understates an age. Only a restart of all three at once still loses the notes; avoiding that needs the served time in the log.

## Runs

| Run | Calls | Failed small calls | Audit | Growing series | RSS of the surviving replica, by quarter | Of the second shard's replicas | Of the client | Directories |
|---|---|---|---|---|---|---|---|---|
| After the fix; peaks | 374M, from 1,446 clients | 0 | Clean | 0 | 94, 102, 108, 114 MB | 59 to 71, and finally 62 to 75 MB | 74, 66, 67, 70 MB | 345 MB throughout |
| At 26bbbae7; medians | 375M, from 1,457 clients | 0 | Clean | 0 | 76, 96, 98, 99 MB | 56 to 61, and finally 58 to 75 MB | 63, 65, 66, 66 MB | 345 MB from the second quarter on |

Large requests are not replicated calls, so 8 and 4 of them ended `unknown` when their connection did. Descriptors and threads were constant. The longest gaps were 176 and 114 ms, on a busy machine.

**The replica that survives all incidents was not flat in the first of them,** although it passed the check: it gains a few MB at some of them. Two faster runs looked for a leak per incident.

| Run | That replica's RSS | The client's |
|---|---|---|
| 228 incidents in 100 s, without large requests | 37 MB after 12, and 38 to 41 MB from then on | 25 to 27 MB, still rising slowly |
| 312 incidents in 7 minutes, with them | 60 MB after 12, 67 after 24, 76 after 72, and 77 to 78 MB from 108 on | 60 to 63 MB, flat from 216 on |

Two thirds of that growth were in mappings outside malloc's arenas. That fits the cache of large blocks, which keeps its peak, up to 256 MiB: each incident lets large requests pile up. The 24 incidents of an hour end before the plateau.

**etcd is not flat.** Its data grows by 3 MB per hour, and its RSS by about 20 MB, which is just within the check's slack. The replicas compact at 200,000 revisions, which these two shards would reach after a day, so the run does not show that bound.
