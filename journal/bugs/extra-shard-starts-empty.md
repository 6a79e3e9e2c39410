# An extra shard of a recreated service started empty

**Found** by a model, with a variant of the script of [a changed shard count](shard-count-changes-after-store-loss.md). The store of three shards was lost, `crpc cluster create` got four `--shard` options, and twelve replicas were started. The nine with data stopped, and `crpc shard recover` refused each of their shards. The fourth shard was healthy. A new session with a seed in it got answers to 25 of 100 queries, all without the confirmed update of their key.

**Cause.** The extra shard has a new record and three empty replicas, exactly as at a first creation. Only the other shards' directories know better. A session from before the loss is not affected, because the cluster id differs.

**Options.**

| Option | Outcome |
|---|---|
| A replica that finds another count marks the other records | The extra shard serves until one of them starts. One wrong path would also stop the shards of a sound service. |
| `cluster create` or the extra shard asks the other addresses | Replicas with another count have stopped, so they look like replicas that have not started yet. |
| A shard starts only after shard 0 | The extra `--shard` can be the first one. Two extra shards defeat any rule that waits for one other. |
| No new shard serves until every shard has been created or recovered | It is the fix. It was rejected at first, because one missing machine keeps a whole new service down. |

The last option is the only complete one, because the extra shard can learn of the mistake only from a shard with data, and does not know which that is.

**Fix.** `cluster create` marks the records of a service with several shards as awaited. A shard whose three replicas have voted for its creation, and so have no data, removes its mark. It is created only once no other mark is left, or any shard has an epoch. The second condition
is as safe, because a recovery checks the shard count. It also keeps a shard that has lost all of its data from waiting for every recovery. `shard recover` refuses an empty copy under the same rule: a script that recovers each shard would otherwise start the extra one.

The wait is in epoch 0, so it never affects a shard that has served. Holding back calls in epoch 1 instead would have needed a stored fact that the wait is over. The mark is `is_commit_final`, which version 0.2.0 keeps in epoch 0 and clears at a creation, so the format is
unchanged. Records of that version have no mark, and its replicas do not wait: the check needs this version's tool and replicas.

If each waiting shard listed the records once a second, 400 shards would read 160,000 per second. So shard 0 lists them, and the others read its record. Every replica also lists them rarely, in case shard 0 stops after it was ready or another shard is recovered first.

**Cost.** One replica that is missing at the first start keeps all shards down, until it runs or is replaced. In virtual time, with three seeds:

| | Before | After |
|---|---|---|
| 4 shards that start together | 10 ms, 4 writes | 110 to 120 ms, 8 writes |
| 400 shards that start together | 10 ms, 400 writes | At most 2.1 s more, and one more write per shard |
| Requests per second while 400 shards wait | | At most 400 reads and 17 listings |

The figures of the barrier for 400 shards are from a model of the store, without the replicas. A waiting replica also reads its own record a tenth as often as before its shard's creation. Without shard 0, a shard of 400 starts up to 80 s late.

**Tests.** `ExtraShardOfARecreatedServiceDoesNotServe` and the other cases of `StartBarrierTest`, and `LargeServiceWaitsWithFewRequestsAndStartsSoon`, in `replica_test`.
