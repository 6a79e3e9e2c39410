# The failure of a zone, with 400 shards in virtual time

1,200 replicas [saturate one machine](zone-failure.md#idle-cost), so real processes cannot show whether the protocol itself meets the target at that size. `crpc-simulate-zone` runs the real replicas and
sharded sessions with a simulated store. 20 clients call all shards, 1,000 times per second each shard, over 1 ms of round trip and 1% loss. One replica of every shard crashes, among them 134 primaries,
and restarts empty after 1 s. The store answers nothing for the first 160 ms, as in etcd's election. The history checker then verifies every call, and the replicas' logs are compared.

The times are milliseconds from the fault until half, 90% and the last of the 134 shards had got there. The gap is per client.

| Run | Swap has landed | Primary serves | All waiting clients have a success | Longest gap | In other shards | Healthy after the return |
|---|---|---|---|---|---|---|
| Seed 1, store outage of 150 ms | 152, 153, 158 | 156, 157, 163 | 163, 167, 188 | 183 | 12 | 120 |
| Seed 1, before the changes to the client | 222, 236, 242 | 225, 239, 247 | 238, 250, 266 | 264 | 10 | 90 |
| Seed 1 | 222, 232, 242 | 225, 236, 246 | 232, 245, 295 | 280 | 16 | 110 |
| Seed 2 | 222, 236, 242 | 225, 239, 245 | 233, 246, 279 | 265 | 12 | 110 |
| Seed 3 | 222, 236, 247 | 226, 238, 250 | 234, 245, 259 | 259 | 12 | 100 |

No run had a violation, a failed call among about 440,000, or a takeover too many. **The target of 300 ms is met.**

The first row flatters: its outage ended just before the third attempt of the swap, which repeats every 50 ms. The default is now 160 ms, just after it. The wait for the next attempt is
then the largest part after the outage itself: a swap follows a vote, and by then the votes are 25 to 75 ms apart. The client of etcd repeats a swap by itself, and does not have that wait.
Sealing takes 3 to 5 ms, and the slowest client of a shard usually another 10 ms, and up to 50 ms.

**What it cannot show.** The simulated store has no queue, so it missed [the collapse of etcd](zone-failure.md#the-replicas-made-etcd-collapse), which real processes found in their first run.
Clients take no CPU time, and the rate is far below the 5M calls/s of a real shard.

**Its cost** is about 4 minutes and 2.9 GB on a busy machine. The first guess was the scheduler, which updates every thread after each reply of the store, and which dominated a profile of the first
12 s. Four times fewer reads saved only 4%, and the whole run's profile is flat. The suite has the same scenario with 24 shards, in about a second.

With one shard and a cost per key exchange, the same program found [a regression with many clients](many-connections.md#a-regression-in-the-detection-of-a-dead-primary).
