# Noticing restored backups

A model tester restored all three data directories from copies a few seconds old, and the shard served without the later updates. The record's commit position was
raised only every 10 minutes. The same tester restored the store to its first record after all replicas were gone, and an empty shard started. In both cases the
contents alone are those of a legal earlier state, so the evidence has to come from outside the contents. [How replicas agree](../docs/agreement.md#backups-that-are-restored) has the result.

## Data directories

| Option | Outcome |
|---|---|
| Store the inode number | Rejected by reasoning: ext4 reuses a number at once, so `rm -r` and `cp -a` can reproduce it, and a copy in place keeps it. |
| Store the change time | Rejected: `chown -R`, which an orchestrator may run at each mount, looks exactly like `cp -a` in place. |
| Store the birth time in a file | Misses a copy in place, unless the file is replaced as the log grows. Each replacement would need a sync of its contents. |
| Rename an empty file after each group | Exact, but a copy of a running replica would often fail on the vanished name. |
| An empty file whose modification time is the id plus a hash of its birth time | Chosen. It is metadata, so a replacement needs no sync, and its name is fixed. |

A copy has another birth time, so it gets another id without any flag. That id is stable across restarts, and enters the record when the process joins. So "is a copy" is
simply "differs from the record", and no state has to be cleared at the right moment. The seven ways of restoring in `restored_backups_test.cc` are all refused.

The marker was first replaced at most every 10 ms. It is now [replaced for each group](bugs/recent-copy-undetected.md), and a second one [survives a power loss](bugs/power-loss-without-journal.md).

**Moving a stopped shard** makes three copies. They used to start if the primary had marked its commit position as final. That [trusted the store too much](bugs/etcd-restore-hidden-by-probes.md) and
[depended on the order of the stops](bugs/clean-stop-needs-recovery.md), so they now need a recovery.

**Snapshots of a disk** keep every inode, so only the store can expose them. The position is now written once a second, in the record itself. A separate key would keep the
revision still, but backups learn of a new revision from the next heartbeat, and a swap that fails returns the new record, so the cost is one more attempt in the rare takeover
that follows a write within one heartbeat. At about 100 writes per second a default etcd would reach its quota within a day, so the store compacts.

## The store

| Option | Outcome |
|---|---|
| A creation record expires | Rejected: it needs a clock, fails a slow deployment, and covers only the first record. |
| The creating command attends the start | Rejected: the documented command line creates first and starts the replicas afterwards. |
| etcd's cluster id | Not enough: it is a hash of the members' flags, so `etcdctl snapshot restore` with the same flags keeps it. |
| etcd's Raft term | Not enough: a new and a restored cluster both start with the same low terms. |
| etcd's Raft index | Chosen. A restore keeps keys and revisions, but starts a new Raft log. |

The key `/crpc/.identity` holds a random id and a Raft index from before its last write. Each read also asks a member for its status. If that member has applied the key but has no
higher index, the cluster was restored, and the reader draws a new id. A new cluster's index is as low as a restored one's, so the key is rewritten until the index is 40, and
again whenever it has doubled. Writes skip the check, so a takeover takes no longer; they copy the record's id, so a late write cannot make a restored record valid.

The directory store passes the id of each record's file on to its replacement, with the data directory's mechanism.

## A recovery that lost to a late swap

One of 220,000 seeds had failed its liveness check: a late copy of an old swap landed on a restored record just before the recovery's swap, which then never matched. The recovery now
follows the stored record for as long as that is outdated.

## Rollbacks of whole disks

A snapshot of a disk keeps every inode and the store id. Three tests showed a loss after such a rollback. For each, the question was whether some history without a rollback, in which the shard must continue, leaves
the same states in all processes that can communicate. If so, no rule can refuse the one and serve the other.

### Closed: the old members take over after a move

A replaced C with D, and committed on A and D. B and C were cut off before they heard of that, the store was rolled back, and they took over. Their states were legal, but only because the protocol had let the
change finish without telling them anything.

| Option | Outcome |
|---|---|
| After the swap, keep both quorums until an old majority has heard the new revision | Rejected by reasoning. A successor would not know that it must wait. A directory stores no revision, so a cold start forgets it, and an operator's write to the rolled-back record reaches the same revision. |
| A takeover needs a majority of the record's addresses too | Rejected: after `crpc shard replace`, and before the new process runs, a majority of the members could not take over. |
| Count changes of members in the record, in each message and on disk | Sound as far as I can see, and without a gap, but it changes three formats. |
| A joint record in a new epoch | Chosen. The seal already makes a majority store the epoch, and a lower epoch in the store is already an error. |

[Moves](../docs/agreement.md#moves) has the rule. A rollback to the joint record is safe, because a takeover from it also seals the next members. A rollback to an earlier record meets a member that knows a higher epoch. The epoch
rises by two, since a late swap of a takeover can add one to the earlier record. A primary repeats its first swap on a joint record until that lands, even after the operator has changed the addresses,
because a swap that has lost could land after a rollback. My first rule only kept a cancelled move from finishing, and a model reviewer lost an entry with the opposite order.
So did seed 404441423, 1 of 2 million, in which the primary took a record that the rollback had erased for the outcome of its swap. With the present rule, 200,000 runs of only the rollback phase pass.

It has two costs. A move now has the gap of a handover: 2.0 against 2.2 ms in one simulated run of each, at 1% loss. And a primary that has lost both backups' machines needs `crpc shard recover` to continue at new addresses; before, it did so by itself. That cannot stay automatic: the
backups may only be cut off, and then they are an ignorant majority. The recovery loses nothing, and makes the remaining risk the operator's decision.

The simulator's new phase finds the old rule's loss at seed 394. In my first version a member whose address had left the record could not be replaced there, which left 1 of 30,000 seeds without a majority.

### Closed if another shard survives: a witness

The argument below compares only the shard's replicas and the store. A replica of another shard that read the store before the rollback has a state that no legal history leaves.

| Option | Outcome |
|---|---|
| Remember etcd's revision, and draw a new store id if it falls | Rejected by reasoning: the evidence does not last. A shard that starts again from its first record writes the one missing revision within 100 ms, before the witness's next read. It also covers only etcd. |
| Ask the other shards before a first start or a cold start | Rejected: neither may wait for them, so it would only shorten the delay. |
| Each replica lists all records | Rejected: 400 shards would read 480,000 records per second. |
| Each replica reads the records of the next three shards in turn | Chosen. A second primary of an epoch stays visible until the next takeover, and a lower revision until the shard has written as many again. |

The witness writes its evidence into the record, as a store id that does not match. So it outlasts the witness, and replicas of the previous release obey it too. The record's epoch decides who may keep serving. If the stored record
precedes the known one, the witness writes the known one back, which deposes only earlier primaries. Otherwise someone has taken over from the rolled-back record, and it raises the epoch above both.

It doubles the reads of the store in a service with several shards. It cannot prevent the answers of the first seconds, and it also stops a shard whose cold start after a rollback of the store happened to lose nothing. In a service of over
four shards, a shard has witnesses in only three others. `WitnessTest` repeats the last two histories below with a witness, and `ReplicaOfAnotherShardStopsAShardThatStartsFromARolledBackRecord` does so with processes.

### Open: nothing that could differ is left

| Test | The history without a rollback that leaves the same states |
|---|---|
| `RecentSnapshotsOfAllDisksAllowNoColdStart` | All three machines lose power at the moment of the snapshots. The disks are equal by definition, and so is the store, unless it was written in between. The cold start must be automatic in that history. Only a write of the store before each response would differ, which makes the store the log. |
| `RolledBackStoreCreatesNoShardAfterAllReplicasAreLost` | The operator has created the record, and three empty replicas now start for the first time. Nothing else has a state. Only the operator's presence or a clock would differ, and the command line creates the record first, for replicas that start at any later time. |
| `RolledBackStoreAllowsNoRebuildByADeposedPrimary` | There was no takeover: the primary was cut off, one backup restarted without data, and the other crashed. The surviving primary must continue in that history. Waiting for the silent backup would end that, and still fail once it has restarted too. |

A client that saw a lost commit is a [second witness](../docs/sharded-sessions.md#if-the-shard-was-rolled-back). It exposes the loss but cannot prevent it, because no start can wait for clients. The tests have one shard and no client.

The third was found by the new phase, at seed 200050244, and is older than the change to moves. A data directory closes it, because the restarted backup then knows the epoch.
