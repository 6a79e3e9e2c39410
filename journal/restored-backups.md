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

The marker is replaced at most every 10 ms. Doing so for each group would close that window, at four more system calls and an inode per group.

**Moving a stopped shard** makes three copies, which must start. A primary that stops therefore writes its commit position as final. The first draft cleared that flag with the next
epoch, and a cold start that was interrupted would then have needed an operator. Now a cold start keeps the flag until its change of members, and commits nothing before.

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
