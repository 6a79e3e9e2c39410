# Failures of real machines

**Shards survived every failure.** In 54.5M recorded calls, the checker found no lost, repeated or stale update, and no false outcome.
The one shard that was built without `fdatasync` refused calls, as it should. No product code changed. The deployment guide had
two faults: it left etcd's election settings at their defaults, and never replaced an etcd member.

## The question

Do shards survive real failures of machines? One machine cannot answer that:

- SIGKILL keeps the page cache, so no test of real processes has depended on `fdatasync`. Only the simulated file system has lost unsynced writes, by our own model of ext4.
- Processes on one machine share a clock, a disk and a network without a tail. The election timeout of 50 ms has never met a path that stalls by itself.
- docs/deployment.md has only been followed on loopback, with an etcd that never loses a machine.

The smallest cluster that answers it has three zones, each with one etcd member and one replica of 18 shards: enough for a median and a 90th percentile per zone fault.
Each replica has a machine of its own, so that one power loss hits one replica.

## Method

Commit 0af21f4e ran on 65 virtual machines for half an hour, about 105 core-hours. There were 54 replicas with three cores each, three members of etcd 3.4.23, two client
machines in each zone, one that observed and one that checked. The MTU was 1,500, and each machine lost 1% of what it sent, etcd's TCP included.

| Shards | State | Build |
|---|---|---|
| 6 in memory | 80 MB | Unchanged |
| 6 with a data directory on ext4 | 80 MB | Unchanged. At this load they reach neither a second segment nor a due checkpoint |
| 6 *stressed*, with a data directory | 8 MB | Segments of 64 KiB, and a checkpoint every 192 KiB of log, so that power losses hit both |

Each shard got 1,200 calls/s unless stated, with Zipf 0.99, a timeout of 1 s and `--slots 256`. Replicas had default options. With the load generator's 32 slots, a rehearsal with syncs of 100 ms
failed 70% of its calls, only because the sessions were full.

A power loss kills the processes and drops unsynced writes. The machine returns at once, so peers then get ICMP errors; a partition or a destroyed machine is silent.
Packets pass through a user-space tunnel on the machine's cores, and processors differ by up to a factor of 2.
UDP probes between replicas had a median round trip of 1.7 ms and a p99 of 7 ms under load, and over 20 ms in a tenth of the samples.

A *gap* is the longest time between two successes of a client at a shard, over the clients that could reach the majority. It includes the wait for that client's next call: 5 ms on average, and
about 55 ms at worst in a run without faults. Cells are median / 90% / worst, and a count is of shards times faults. Shards that one fault hits are not independent samples.

### The check

`chaos-checker check-shards` checked each run: completions, deadlines, resolutions, balances, and the digests of all replicas against the clients'. A script also compared the number of applied
commands with that of answered updates. Clients in a zone that is cut off are the ones that could read something stale, so clients ran in every zone, with different clocks. Each probed one
reference clock 20 times a second, and the checker now widens a call by the probe's round trip. **A stale read within a few milliseconds, or tens during a partition, would pass.**
Its conditions for linearizability are necessary ones, and the wire was not audited.

Two controls show that the check can fail:

- **Planted violations.** Each run's records of the unchanged build were altered in nine ways: a lost update, one applied twice, a lookup 50 ms stale, a false `not_executed`, a false and a missing resolution, a second completion,
  one replica's digest, and all three. All 174 were caught. Six more could not be planted, for lack of a resolved update of the busiest account.
- **No `fdatasync`.** In run 2, one stressed shard skipped the sync of its log until its first power loss. All three disks came back empty. The shard refused calls: "the best one ends at entry 0 of epoch 0, but entry 8026 of
  epoch 1 was confirmed". After `crpc shard recover`, the checker reported 6,098 wrong balances, a wrong digest and 9,861 missing commands. So the power loss does drop data.

## Every run

Each started new services. From run 5 on, zones were 6 ms apart. "Tuned" etcd has `--heartbeat-interval 25 --election-timeout 250 --pre-vote`.

| Run | Faults | etcd | Seconds | Calls | Not executed | Unknown | Violations |
|---|---|---|---|---|---|---|---|
| 0 | None, then two primaries and a cold start | Default | 70 | 1.5M | 9,879 | 579 | 0 |
| 1 | Power loss of 17 primaries, and 6 times of a zone | Default | 201 | 4.3M | 15,641 | 1,421 | 0 |
| 2 | 40 power losses of all data directories, 3 with all of etcd | Default | 214 | 4.6M | 559,668 | 28,746 | Only without `fdatasync` |
| 3 | 18 partitions of 7 s, 5 s apart | Default, then tuned | 232 | 5.0M | 941,697 | 10,143 | 0 |
| 4 | A zone destroyed and replaced | Tuned | 225 | 4.9M | 118,362 | 356 | 0 |
| 5 | Delay, slow disks, clock steps, full disks | Tuned | 225 | 4.9M | 306,272 | 36,927 | 0 |
| 6 | Power losses during copies | Tuned | 91 | 2.0M | 157,562 | 1,458 | 0 |
| 7 | Overlapping random faults, at 3,000 calls/s per shard | Tuned | 208 | 11.3M | 1,358,438 | 41,827 | 0 |
| 8 | 3 partitions that drop the input of etcd's leader | Only `--pre-vote` | 45 | 1.0M | 149,126 | 3,814 | 0 |
| 9 | A partition, a zone and two cold starts, at 12,000 calls/s per shard | Tuned | 69 | 15.0M | 380,974 | 28,766 | 0 |

These counts include clients that were cut off, and shards that had no replica running. Every unknown outcome was resolved, 70,110 as executed and 83,904 as not executed, except 23 of the shard
without `fdatasync`.

## A zone fails

Failed calls include the unknown ones. A zone's power loss includes its etcd member.

| Fault | The zone has | etcd | Count | Gap, ms | Failed | Unknown |
|---|---|---|---|---|---|---|
| Power loss of one machine | the primary | | 19 | 92 / 110 / 115 | 0 | 0 |
| Power loss | a backup | | 48 | 47 / 56 / 138 | 0 | 0 |
| | the primary | | 25 | 102 / 164 / 182 | 0 | 0 |
| | and etcd's leader | Default | 35 | 1,543 / 1,952 / 2,000 | 17,062 | 1,421 |
| | | Tuned | 5 | 444 / 483 / 483 | 0 | 0 |
| Any partition | a backup | | 118 | 53 / 86 / 133 | 0 | 0 |
| Its output is lost | the primary | | 20 | 132 / 191 / 208 | 0 | 0 |
| | and etcd's leader | Default | 24 | 1,368 / 1,578 / 1,638 | 5,832 | 522 |
| | | Tuned | 22 | 483 / 500 / 572 | 0 | 0 |
| Its input is lost | the primary | | 21 | 145 / 183 / 259 | 0 | 0 |
| | and etcd's leader | Default | 31 | 5,787 / 7,239 / 7,307 | 134,052 | 1,093 |
| | | Only `--pre-vote` | 25 | 1,962 / 2,073 / 2,157 | 18,397 | 1,396 |
| | | Tuned | 23 | 690 / 814 / 879 | 0 | 0 |
| Both are lost | the primary | | 16 | 133 / 259 / 350 | 0 | 0 |
| | and etcd's leader | Default | 21 | 1,524 / 1,973 / 1,981 | 10,143 | 679 |
| | | Tuned | 28 | 309 / 382 / 403 | 0 | 0 |
| Destroyed | a backup | | 11 | 68 / 130 / 192 | 0 | 0 |
| | the primary and etcd's leader | Tuned | 6 | 490 / 551 / 551 | 0 | 0 |
| Power loss or partition, 6 ms between zones | the primary | | 6 | 188 / 247 / 247 | 0 | 0 |
| | and etcd's leader | Tuned | 8 | 356 / 381 / 381 | 0 | 0 |
| The same at 12,000 calls/s | the primary | | 17 | 168 / 296 / 298 | 0 | 0 |

After a partition, shards were healthy within 0.1 / 0.2 / 1.1 s, and the zone's own clients had a success within 0.05 / 0.16 / 0.31 s. After a zone's power returned, shards with disks were healthy within 0.5 s.
Those in memory copied their 80 MB in about 2.4 s, and at worst in 10.5 s.

**The target of 300 ms is mostly missed when etcd's leader is in the zone,** and once in 82 takeovers of runs 1 and 3 where it is not. An etcd timeout under 250 ms was not tried, because this network stalls for over 100 ms.

### etcd's defaults failed calls

The guide started etcd with its default election timeout of 1 s, so calls timed out whenever a takeover needed a new leader of etcd. That was expected. The outages of 7 s were not: half of those shards had no takeover until the partition ended.

The first guess was that a one-way partition lets the isolated member depose the leader. etcd's log of the longer outage shows otherwise. The member that had returned from the *previous* partition, 5 s earlier, had not caught up.
It kept starting elections that it could not win, and each reset the timer of the only member that could. etcd had no leader for 9 s. So this needs two partitions in close succession, and etcd 3.4 without `--pre-vote`, which is its default.

By itself, `--pre-vote` cut that gap to 2 s, with partitions 6 s apart. The shorter timeout then brought it under the calls' timeout. The guide now has both. etcd's swaps also outlived that outage, and
landed 4 s after the partition had ended: seven needless takeovers, with gaps of at most 104 ms.

### Needless takeovers

The default of 50 ms works here, although it is close to the network's stalls. Runs 0 to 4, 6, 8 and 9 had nine other takeovers outside any fault or its recovery, in 344 minutes of shard time.
Each of the nine coincided with a silence of 43 to 111 ms in the probes of that shard's machines, so the path had stalled. Eight hit the same two shards. None failed a call, and no gap exceeded 200 ms. Three more came
during the partitions of run 3, and about 11 right after the 299 cold starts below. By the probes, a timeout of 150 ms would have avoided the nine; that was not run.

## Power loss of all three

Replicas started 2,244 times on an existing directory, 262 times with two checkpoint files in it, so during a checkpoint or at its end. None reported damage.

| Fault | Count | Healthy after the last replica's start, s |
|---|---|---|
| Power loss at a random moment | 299 | 0.1 / 0.2 / 0.5 |
| Again, 1 to 2 s after the command that restarts them | 144 | 0.1 / 0.3 / 0.4 |
| With all three etcd members, default settings | 36 | 1.5 / 2.7 / 2.7 |
| Disks limited to 200 operations/s | 48 | 0.3 / 0.7 / 1.4 |
| Clocks stepped by 400 days in both directions | 12 | 0.2 / 0.4 / 0.4 |
| After all three disks had filled | 12 | 0.5 / 0.5 / 0.6 |
| At 12,000 calls/s | 24 | 0.3 / 0.4 / 0.7 |

Where the next power loss came first, a shard has no time in this table. A log here was short; [a long one](../docs/storage.md#the-data-directory) takes its time to apply. The disks never tear a block of 4 KiB,
and any sync also saves all earlier renames, so those two cases still rest on the simulation.

## A zone is replaced

The guide had no step for the zone's etcd member. Following it would have left etcd with two members, and every replica with a dead address in `--store`. The run used `etcdctl member remove` and `member add`,
then `crpc shard replace`, and a rolling restart for the new list. The guide now has those steps, and its test runs the first two.

The 13 shards that nothing else hit were healthy within 2.5 s of their new replica's start, except one after 8 s. They failed no call, nor did any shard in the rolling restart, or in a power loss of the next zone.

A second power loss followed within seconds of a copy's start, in run 4 after the zone's loss, and in run 6 after a disk was emptied:

| Second failure | Count | Result |
|---|---|---|
| The recipient | 7 | No failed call; the copy starts again |
| The only backup | 5 | Calls fail until it or the recipient has joined: up to 8.2 s, of which the backup was down for most |
| The primary | 5 | Refuses calls, with the reason, until `crpc shard recover` |
| All three | 12 | Eight refuse calls likewise. The other four, all stressed, had finished their copy |

Refusing is the documented rule, since a cold start needs all three directories. But an operator would not expect it when the primary is back with an intact disk, so the guide now warns of it.
None of these recoveries lost an update.

## The hard cases

| Fault | Result |
|---|---|
| One zone's disks do 20 operations/s, a sync in about 450 ms | Gaps of at most 142 ms, and 4 failed calls. A few primaries hand over |
| Then another zone is cut off, with etcd's leader | Commits and etcd wait for those disks. Unchanged shards that keep their primary fail no call, with gaps of 0.7 s. A takeover takes 5.0 to 5.6 s, and 2.6 s in memory. Stressed shards, whose checkpoints share the disk, mostly time out. The 12 shards with disks failed 66,551 calls, 24,049 as unknown |
| All disks do 200 operations/s | Gaps of at most 192 ms; no failed call |
| Two zones' clocks, clients included, step by 400 and 800 days, also during a partition | No effect: 19 takeovers with gaps of 129 / 168 / 268 ms, or 406 / 539 / 539 with etcd's leader |
| One zone's disks fill | Each replica stops with "No space left on device" and the file's name. Gaps of at most 157 ms; no failed call |
| All three disks fill, and the replicas restart while they are full | They stop again. With space, the shard resumes by itself |
| 130 s of power losses, partitions, pauses, slow disks and 5% loss, a step every 1.6 s | Every shard with disks recovered by itself. Two in memory lost two replicas, and refused calls until `crpc shard recover`, which lost nothing |

## Not tested

TLS to etcd, the systemd and Kubernetes files, a rollback of disks, states over 80 MB, and rates near one shard's limit, which this network cannot carry. The scripts that placed the processes were specific to these machines, and are not kept.
