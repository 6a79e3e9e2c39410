# The configuration stores

The replicas of a shard agree on their epoch and members through one compare-and-swap (CAS) register. It has three implementations:
a directory, etcd, and a simulated one. A CAS is on the path of every takeover, so its latency adds to the gap.

## What a CAS compares

| Option | Verdict |
|---|---|
| etcd's `mod_revision` | The other stores would need an equivalent, and it goes backwards when etcd is restored from a backup. |
| A revision counter in the record | After a restore, or after the service is created anew, the same number names another record. A delayed copy of an old CAS then succeeds. |
| **The whole record, which includes a counter** | Chosen. Equal records have equal encodings, so etcd compares values. The price is that a later format must be able to encode a record in the version in which it was read. |

These were weighed on paper. The reply has no success flag at all: with hedging, the copy that reports a failure may have lost to its own twin.
It has the record after the write, read in the same transaction.

## The directory

The obvious write locks, reads, writes, syncs, renames, syncs and unlocks. But a process that is paused while it holds the `flock` stops all takeovers
of its shard, and the syncs make that window a millisecond long. So the new file is written and synced first, the lock covers only a read and a rename, and
readers take no lock. A reader can then see a rename that is not durable, so whoever reports a new record syncs the directory first.

That made the window smaller, but a pause inside it still failed all writes until the process resumed.

| Remedy | Verdict |
|---|---|
| Ignore the lock after a timeout | Unsafe by itself: the holder resumes, and its rename overwrites a newer record. |
| One hard link per revision | Needs no lock, but a directory scan per read and the removal of old revisions. Not built. |
| **Remove the other writers' temporary files before comparing, and ignore the lock after 10 ms** | Chosen. The paused writer's rename fails, because its source is gone. It costs a directory scan per write, and also removes the files of crashed writers. |

The lock now only keeps writers from aborting each other. A writer whose own file is gone removes no other, or the waiters for the lock would abort each other in turn.

## etcd

A request goes to the member that answered last, to the next after 10 ms, and so on. Losing copies are left to finish, because aborting one closes
its connection, and a new one costs a TLS handshake. HTTP/2 is off, since its requests would share one TCP connection and its losses.

A follower drops a request that it has forwarded to a dead leader, so copies must be repeated. The first version did so every 50 ms and aborted the
oldest. By calculation, 1,200 replicas would then open 24,000 connections a second to an etcd without a quorum. The interval is now a quarter of the
request's age, at least 50 ms, which gives about 17 copies in 2 s and needs no aborting.

Time of one CAS, with three etcd 3.4.23 members on the loopback of a busy 32-vCPU machine, in a build with `-O1`:

| Store | Median of 300 | p99 | First CAS after the used member is paused | After the leader is paused |
|---|---|---|---|---|
| Directory, ext4 | 1.0 ms | 5.9 ms | | |
| etcd | 2.3 ms | 5.8 ms | 13 ms, twice | 282 to 549 ms |
| etcd with TLS | 2.7 ms | 7.5 ms | 18 ms, once | 301 to 644 ms |

The last column is etcd's own election, with a timeout of 300 ms; which member led was inferred from the times.

With nftables dropping 1% of the packets in a network namespace, one run of 2,000 CAS each, without TLS:

| Loss | p50 | p99 | p99.9 | Over 100 ms |
|---|---|---|---|---|
| None | 2.1 ms | 11 ms | 15 ms | 0 |
| To and from the client ports | 2.2 ms | 14 ms | 23 ms | 0 |
| Also between the members | 2.3 ms | 14 ms | 25 ms | 0 |

There was no run without hedging. TCP alone needs at least 200 ms to repair the loss of a lone request or response.

## Confirming a recovery

A plain `--force` would confirm whatever is the best copy at the second run, and that may be a worse one if a replica has died in between.
So the first run prints the log position, and the second must repeat it.
