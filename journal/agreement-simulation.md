# Simulating the agreement protocol

The whole-stack simulator runs about 45 seeds a second on six cores, too few for schedules that need three faults at the right moments. So the protocol has a simulator of its own, with
opaque entries, a hash as the state, and the real store client and disk format. It runs about 1,000 seeds a second on one core, at `-O1` with assertions.

## How I knew that it was too weak

Its first version passed 200,000 seeds apart from [four findings](agreement-protocol.md#counterexamples-that-changed-a-rule). That said little, so I seeded 33 bugs and counted the seeds that
each made fail. Seven were never found in 20,000 seeds, and ten others fewer than ten times.

The checks were at fault more than the faults. They waited for a visible loss, which needs the broken rule and then the right two failures. Most of those rules exist to keep one invariant:
a majority of the record's members has stored every committed entry. The simulator now checks that at each commit and each write of the record, with its own account of what is durable.

The second change spares the last majority in most runs without disks, and starts most runs with a shard that exists. The share of runs that end in an operator's recovery fell from 14% to 9%. Both changes were
made at once, so the table cannot separate them; the second raised takeovers per seed from 2.6 to 3.7, and changes of members from 1.7 to 2.9.

| Seeded bug | Failing seeds before | After |
|---|---|---|
| Acknowledgements count by address | 0 of 20,000 | 1 in 3 |
| A backup acknowledges before its sync | 1 of 20,000 | 1 in 3 |
| Commits ignore the new members | 5 of 20,000 | 1 in 29 |
| The swap precedes the catch-up | 8 of 20,000 | 1 in 44 |
| A store's timeout counts as the swap's outcome | 8 of 20,000 | 1 in 79 |
| The change ignores the adopted log | 2 of 20,000 | 1 in 380 |
| A swap that was sent is abandoned | 3 of 20,000 | 1 in 500 |
| Any reply of the store counts as the outcome | 0 of 20,000 | 1 in 1,900 |
| An entry of an earlier epoch commits by counting | 0 of 20,000 | 0 of 15,000 |
| Queries ignore the new members | 0 of 20,000 | 0 of 15,000 |

The last two, and nine others, are caught by scripted scenarios instead. Random faults do not reach them, or too rarely for CI: the first needs three epochs with particular partial copies, and the second a move of two
replicas, a lost reply and a pause. So a passing run of seeds is no evidence about those rules.

Two seeded bugs were dropped. A backup that commits beyond its matched entries stalled 10 of 35,000 runs, but changed no entry: the first batch from a new primary starts exactly at the first conflict.
A recipient that drops its log at the start of a snapshot passed 200,000 seeds once it could acknowledge nothing without a state: it lacks a committed entry, so both others have all of its entries. Dropping
the log at the first contact with a primary is still caught.

The same lesson came a second time. The first million seeds had one failure of the protocol, in which two members were left without a state. Once the majority check counted only entries that follow a valid state,
141 of 20,000 seeds showed that bug.

## What made it find more

- Each seed draws which kinds of fault it has at all, and their rates.
- Faults follow events: a swap that was sent, a write of the record, a candidacy, a commit, a snapshot.
- A partition can block only entries or chunks, so that logs diverge under a primary that keeps its role.
- The limits are a few entries, and the batch size follows them, so that short runs compact, copy and send partial batches.

## Result

Seeds 5,000,000 to 5,999,999 pass, in five minutes on six cores: 63 million commands, 3.8 million takeovers, 3.0 million changes of members and 90,000 recoveries. An earlier run of them had one failure, whose
cause is fixed, so they are not new to the code. All 37 seeded bugs are caught, 26 by a seed below 1,000 and 11 by a scenario.

## False alarms

Some failures were the simulator's own. Its operator kept asking replicas without a state to recover, against the advice in their error. It expected a recovery to lose nothing after a graceful stop and a crash had taken
the majority. And a restored store accepted a late copy of an old swap, whose
members the majority check then took for current.

Seed 75054198, 1 of 100,000 at bcf9c9d5, did the same with a late takeover, whose higher epoch made it look newer. The replicas refuse that record because of its store id
(`LateTakeoverOnTheRestoredRecordCreatesNoPrimary`). The check now keeps the members of the last real change. A rollback of the store's disks keeps the store id, so there the
replicas would accept the record. By reasoning, that loses nothing while each replaced member has stopped; after a move to other addresses it could, and no seed covers that.
A model reviewer confirmed that loss, which needs no late swap: `RolledBackStoreAllowsNoTakeoverByReplacedMembers` was an expected failure until [moves took two swaps](restored-backups.md#rollbacks-of-whole-disks).

## What it does not model

At most one disk is outdated per run. The store loses data only while all three processes know its newest record, and at most one of them restarts afterwards.
A quarter of the other runs end with a phase of moves, partitions and crashes in which the store is rolled back at any moment, and only safety is checked. That phase restarts no process without a disk while a deposed
primary runs, which is a known issue.
