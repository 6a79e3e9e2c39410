# Redis, etcd and the loss of a zone

## The peers' clients

Both use the ledger's generator and recorder. [Performance](../docs/performance.md#against-redis-and-etcd) has the figures and the guarantees.

| Choice | Reason |
|---|---|
| Redis has two replicas, and `WAIT 1` | With one, no `WAIT` succeeds after a failover, and every loss on its link stalls all clients |
| `BITFIELD` with `OVERFLOW FAIL` | It is a debit with an overdraft check in one native command. A Lua script was not measured |
| Commands are written at once, with one `WAIT` outstanding | Redis runs nothing of a connection during its `WAIT`, so more would only add round trips |
| etcd gets an unconditional `Put`, straight to the leader | A real debit needs a read and a transaction, which conflict on busy accounts. Batching calls into transactions was not tried |
| The clients poll for the primary every 10 ms | Sentinel's `+switch-master` comes only after the other replica follows the new primary |

The audits caught planted faults: an increment of one balance behind the client's back in Redis, and the deletion of all keys in etcd, which also gave 56 wrong responses. After a failover, Redis's audit can
only bound the busiest accounts, because some of their updates have unknown outcomes.

**A wrong guess.** With etcd's default election timeout, the client never exited. The audit was suspected first. But a cancelled gRPC call does not finish while its write to the dead leader is blocked,
and setting `TCP_USER_TIMEOUT` ended the hang.

## Runs

The rates come from a host that withheld a seventh of the CPU time that the machine asked for, while the three cases ran side by side. Its latencies were dominated by that: at 5,000 calls/s, crpc had a p99 of 19 (24) ms,
tuned Redis 13 (41) and tuned etcd 31 (39). At 100,000 calls/s crpc had 1.8 (14) ms, and tuned Redis 22 (174). The published latencies and gaps were measured again on four undisturbed CPUs.
Saturated and tuned, etcd failed 26% of its calls there, probably in elections.

## The zone

`zone/small` has 6 shards. In two runs on four CPUs, the longest gap was 121 and 122 ms, no other shard changed its epoch, no call failed, and all shards were healthy 0.35 s after the zone returned.
`zone/full` has not been run.

The first version had 9 shards at 1,000 calls/s each, and etcd on the replicas' three CPUs. Once the zone returned, etcd answered nothing for seconds. A slow disk and the lack of `--pre-vote` were wrong guesses.
The CPUs were saturated: 27 idle replicas took 1.1 cores, and 2.4 under that load. So etcd has its own CPUs, and a shard gets 300 calls/s. At that cost, 306 idle replicas will take about 12 cores.
