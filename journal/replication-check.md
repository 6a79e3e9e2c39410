# An outside check of replicated shards

A model tester that wrote none of the replication code built a service from the docs, against an installed tree, and ran it on real processes. The
simulators had passed millions of seeds by then. The question was what they do not model: operators, slow state machines and backups.

## The promises

| Source | Promise |
|---|---|
| The core | A handler runs at most once. Each call finishes once, by its deadline, with its own response or an explicit error. |
| [Shards](../docs/replication.md#what-a-shard-promises) | One effect. Nothing confirmed is lost, and calls are linearizable. A true outcome: `unknown` only at the deadline, and then resolved. Refusal before loss. |
| [Sessions](../docs/sharded-sessions.md) | A takeover is a pause, in every language. A wrong shard count gives `wrong_service`. Moved replicas are found. Overload is a refusal. |
| [Storage](../docs/storage.md) | Shards serve without the store. A lost store is recoverable. Damaged, full, shared and foreign directories are reported. A cold start tolerates one old directory. |
| [Operations](../docs/cluster-operations.md) | `transfer`, `replace`, drains and key rotations fail no call. `recover` states its loss first. Only operators' keys may do these. |
| [Payments](../examples/payments/README.md) | Each debit gets one credit, whichever process crashes. `import` refuses an incomplete set of journals. |

The credit limit, throughput under loss and the gap at peak load were not checked: the machine had a load average of 50 to 180 on 32 cores.

## Method

The service keeps 16 lists per shard. A command appends its unique id, and returns the new length and the previous id. A query returns the length and the last id.
The final lists are therefore the serial order, and the checker needs no search. It compares them with each client's record of completions and resolutions:

- each id occurs once, at the position that its response stated, and no `not_executed` id occurs;
- each response matches a prefix of its list, and the order respects real time;
- each call completes once, at most 250 ms late, is `unknown` only if it timed out or was cancelled, and then gets a definite resolution.

It caught all 12 violations that were planted in a clean record, and a service that appended some ids twice. A second checker searches for a linearization
of each account in the history of `crpc-ledger`, and compares the replicas' command counts with the answered updates. It caught a removed credit.

Each process had its own network namespace on a bridge, with nftables for partitions and loss. The store was three etcd members; most scripted mistakes used a directory. A *fault run* has two shards and
four clients with 7,500 calls/s in all, timeouts of 20 ms to 10 s, cancellations and commands of up to 200 KB. For 100 s it draws from 28 faults, and later 29:

| Target | Faults |
|---|---|
| Processes | Kill or pause one, two or all; restart empty or on an old directory; rapid pauses; rolling and simultaneous drains; a fault during a 400 ms operation; a paused client |
| Network | Cut off the primary inbound, outbound, both ways, from its backups or from its clients; cut one link; 20% loss |
| Store and operator | Kill an etcd member with the primary; pause all of etcd and the primary; `transfer`; `replace` a live or dead replica; rotate all keys |

The service and the checkers are not in the repository, so that the next check is independent too. Each fix has a test that is.

## Finds

All were found by a model tester.

| Find | Cause | Outcome |
|---|---|---|
| **Three directories restored from backups served as `healthy`, without 4,803 confirmed updates,** although the store was four epochs ahead. | The record named directories, but no log position. | Each swap records a committed position. `DirectoriesFromBeforeTheRecordAllowNoColdStart` |
| The same after that fix, 4,059 updates, if no takeover or restart followed the backup. That is the usual case for a nightly snapshot. | Nothing wrote the record. | The primary rewrites it every 10 minutes. `OldDirectoriesOfAnUninterruptedEpochAllowNoColdStart`. Younger copies were [closed later](restored-backups.md). |
| **One query of 100 ms caused 113 takeovers in 8.8 s.** | The log thread sent no heartbeat meanwhile, and the client repeated the query on each new primary. | Heartbeats continue. The query takes 104 ms, without a takeover. |
| **Commands of 200 us collapsed the shard.** At 2.7 times its capacity, 3% of the calls succeeded and 20% were `unknown`; at 0.7 times, 28% and 61%. With 1 ms, the gap was 6.6 s, and the status advised `recover`. | Entries were bounded by bytes, not by time. The benchmarks' commands take nanoseconds. | A bound on time, which its author had begun. Then 33% and 0.03%; 92% and none, with a pause of 0.5 s; no takeover. |
| **Three simultaneous drains waited for their whole 60 s, and then exited together,** in 1 of 11 tries. Without disks that erases the shard. | The primary permitted its successor to leave during the handover. That one could hand over only to a staying member, and no other could leave first. | It may hand over to one that waits to stop. `SuccessorThatMayLeaveHandsOverAlthoughAllMembersAreStopping` |
| **A primary whose disk hung let a backup drain,** and then committed nothing until the hang ended, 4 s later. | It counted itself as current, and handed over only after 256 MiB. | It hands over after 40 election timeouts, and a drain waits for the others' disks. No gap of 100 ms. |
| With a client's key, `crpc cluster status` showed serving shards as `down`, and exited with 0. | A denial counted as silence. | An error. `StatusWithARejectedKeyReportsNoOutage` |
| It gave no reason for a replica that was started with another store. | It printed only those of failed replicas. | `StatusExplainsAReplicaWithAnotherStore` |
| With a lost or restored store, no takeover works, yet no metric changed. | `store_errors` counts only failed requests. | `has_store_error`. `MetricShowsThatALostStorePreventsTakeovers` |

**Why 10 minutes.** Only a write per commit would expose every old copy, and the data path must not need the store. By an estimate of 500 bytes per revision, 400 shards add 29 MB a day
to an etcd without compaction; every minute, they would fill its default quota in a week. Comparing inode numbers would miss snapshots of a block device.

These are limits, and the docs now state them:

- A cold start applies the log again. With commands of 50 us that took 8.6 s, after half a minute of load.
- Replicas that diverge go unnoticed while the third is down.
- A primary that its clients cannot reach hands over only after 2 to 3 s.
- A directory of another cluster can be `recover`'s "best copy". Its replica refuses, so nothing is lost, but it must be emptied first. Exchanged directories need to be moved back.

Nothing stopped a newcomer: the service and the C, Go and Python clients built and ran at the first attempt, from the docs and the public headers.

## Runs

"Clean" means no violation. A count of faults includes a few draws of `replace` that were skipped to keep a seed. Calls fail in a clean run while a fault leaves no majority.

| Run | Faults | Calls | Result |
|---|---|---|---|
| Control | 0 | 30,602 | Clean |
| Fault run 1, disks | 75 | 759,007 | Clean |
| Fault runs 2 and 3, memory | 66, 75 | 758,106; 764,149 | Clean |
| Fault run 4, disks, commands of 50 us | 41 | 768,276 | Clean; the slow cold start |
| Fault run 5, disks | 30 | 760,120 | Clean, but **the drains stalled** |
| Fault runs 6 and 7, of 150 s, disks and memory | 104, 93 | 1,142,832; 1,128,939 | Clean |
| Simultaneous drains only, before their fix | 47 | 309,182 | Clean. It did not reproduce the stall; the scripted test does |
| Planned changes only, disks and memory | 76, 75 | 467,073; 462,918 | Clean; no call with a timeout of 1 s or more failed |
| `crpc-ledger` at 1% loss, disks and memory | 42, 37 | 899,965; 900,010 | Linearizable; 574,311 and 591,833 updates, as on all replicas |
| Go, Python and C clients | 12 | 159,641 | Clean |
| Payments, with crashes of gateways, primaries and whole shards | 24 | 17,600 transfers | Both totals exact |
| `import` of the last release's journals, from 2 shards to 3 | | 1,500 transfers | Four wrong sets refused; totals and repeated results equal |
| Store restored, emptied and created again, with the shard up and down | 5 | 44,195 | Clean after `recover` |
| Directories shared, of another shard, copied, damaged, read-only, full, emptied, exchanged | 9 | 266,877 | Clean |
| Three old directories: before the first fix, after it, and without a later swap | 3 | 9,990; not checked; 8,874 | **Lost updates;** refused; **lost updates** |
| A directory of another cluster | 1 | 4,057 | Stayed down, so there were no lists to check |
| A replica with another store | 1 | 79,367 | Clean but for one id, which the script itself had sent three times |
| Two replicas lost, in memory | 1 | 8,758 | Refused; clean after `recover` |
| Wrong key order; a diverging primary; two pending moves; etcd down during a drain; all replicas moved | 5 runs | 87,242 | Clean |
| 300 MB of state, with faults during copies; commands of up to 7 MB | 2 runs | 184,470 | Clean |
| A client paused for 90 s, and one killed; partitions of 75 and 70 s | 2 runs | 353,317 | Clean; the shard served 0.1 s after its partition |
| Rolling changes of `election_timeout`, `listen` and from memory to disks | 13 | 57,016 | Clean; no call failed |
| `fdatasync` hangs on the primary, then on a backup, each with a drain | 2 | 41,364 | Clean, but **stalled** |
| A client paused beyond a `resolution_timeout` of 1 s | 3 | 173,909 | 108 calls stayed `unknown`, as documented; no false outcome |
| Slow commands and queries, before and after their fixes | 8 runs | 682,167 | Clean, but the first four **stalled** |

Single calls with a wrong shard count, service or method, with oversized commands and results, and with exceptions each got the documented error.

With the record rewritten every 100 ms, 1 of 220,000 seeds of `crpc-simulate-consensus` failed, for liveness. A delayed change of members had landed on a restored store, so the one
`recover` of the simulated operator compared an old record and did nothing. The tool exits with 3 then, and can be repeated.

## The repetition

After the last of these fixes, the check ran again on commit 455d13f, with new seeds. No run had a violation, and no drain timed out.

| Run | Faults | Calls | Result |
|---|---|---|---|
| Fault runs of 120 s, disks and memory | 90, 97 | 925,149; 905,731 | Clean; no call was over 11 ms late |
| Planned changes only | 54 | 314,707 | Clean; no call with a timeout of 1 s or more failed |
| `crpc-ledger`, disks | 40 | 899,964 | Linearizable; 563,049 updates, as on all replicas |
| Payments | 23 | 17,600 transfers | Both totals exact |
| Go, Python and C clients | 12 | 148,922 | Clean |
| Mistakes with stores, with directories, and two lost replicas | 3 runs | 315,277 | Clean |
| Rolling changes of options; hung disks | 2 runs | 96,939 | Clean; the longest gap was 103 ms |
| Commands of 200 us at 2.7 times the capacity; slow queries | 2 runs | 215,978 | Clean; 29% succeeded, and 0.4% were `unknown` |
| Three old directories | 1 | not checked | Refused until `recover` |

In the fault runs, a shard went over 200 ms without a success only while it had no majority, no store for a takeover or no path to its clients, or ran a long operation. When an etcd member
died together with the primary, the longest gap was 1.1 s, about etcd's default election timeout.

A change that fails calls to silent servers landed next, so the check ran a third time, on ee4efbf. Two fault runs of 80 s had 60 and 57 faults, and 628,319 and 609,076 calls.
`crpc-ledger` had 37 faults and 900,061 calls, and payments 22 faults and 19,600 transfers. None had a violation. The longest gap with an etcd member's death was 1.6 s.
One cold start took 2 s, and one rolling restart had three gaps of 275 to 416 ms. The restarted replicas had several commands of 400 ms to apply again, which was [reproduced and fixed](agreement-protocol.md#a-rolling-restart-during-a-replay) later.
