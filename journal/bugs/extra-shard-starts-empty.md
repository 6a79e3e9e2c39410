# Open: an extra shard of a recreated service starts empty

**Found** by a model, with a variant of the script of [a changed shard count](shard-count-changes-after-store-loss.md). The store of three shards was lost, `crpc cluster create` got four `--shard` options, and twelve replicas were started. The nine with data stopped, and `crpc shard recover` refused each of their shards. The fourth shard was healthy. A new session with a seed in it got answers to 25 of 100 queries, all without the confirmed update of their key.

**Cause.** The extra shard has a new record and three empty replicas, exactly as at a first creation. Only the other shards' directories know better. A session from before the loss is not affected, because the cluster id differs.

**Options.** None was built.

| Option | Why it is no fix |
|---|---|
| A replica that finds another count marks the other records | The extra shard serves until one of them starts. One wrong path would also stop the shards of a sound service. |
| `cluster create` or the extra shard asks the other addresses | Replicas with another count have stopped, so they look like replicas that have not started yet. |
| A shard starts only after shard 0 | The extra `--shard` can be the first one. Two extra shards defeat any rule that waits for one other. |
| No new shard serves until every shard has been created or recovered | That is safe. But a shard is documented to serve once its own three replicas run, and one missing machine would keep a whole new service down. |

The last option is the only complete one, because the extra shard can learn of the mistake only from a shard with data, and does not know which that is.

**Test.** `ExtraShardOfARecreatedServiceDoesNotServe` in `known_issues_test` is an expected failure.
