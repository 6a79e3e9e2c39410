# Open: a backup behind a slow link

**Found** by `crpc-simulate --limits`.

## It rejoins only when the load drops

A replica whose link is slower than the log cannot stay current, unless the whole shard slows down to that link. Letting calls wait for it [was tried](slow-copy-never-finishes.md), and stopped shards with two intact replicas for 1 to 10 s.

**Test.** `ReplicaRejoinsOnALinkThatIsSlowerThanTheLog`.

## A takeover exceeds 1 s

With seed 2001313, the primary of a healthy shard is killed, and no command succeeds for 1.49 s. Commands have up to 100 KB, and every commit then needs a backup whose link is barely faster than the log.
These are the phases of an earlier case, with a link of 10 Mbit/s and a gap of 1.06 s.

| Phase | Time |
|---|---|
| That backup waits for its election timeout, which has risen to its maximum | 514 ms |
| It fetches the 15 entries that it lacks. Every commit needs it, whichever backup takes over. | 433 ms |
| It applies them, and clients reconnect | 114 ms |

Health judges the age of the missing entries, which does not bound the time that a burst of them needs on the link. [Halving its limit](slow-backups-prolong-takeover.md) fixed seed 1000223, but not this one.

Two options were not built. Health could also estimate the link's rate, or a backup could fetch from the other while it waits for its timeout.

**Test.** `HealthyShardWithASlowLinkSurvivesAKillWithinOneSecond`.
