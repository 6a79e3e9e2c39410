# A fleet with default options

**Problem.** With default options, [500 machines](where-the-time-goes.md) had over 400 needless takeovers and failed 1% of their calls. One machine has neither their stalls nor their cost per datagram.

## Questions

Each was written down before its cluster started.

1. Do 99 machines, each with the load that it has among 500, show that collapse at f9c9dc78? If so, they stand in for the fleet until the last change to control. How long are their stalls, and which datagrams do they exchange?
2. On those 99 machines, what does each group of changes to control gain, in alternating runs against f9c9dc78?
3. Does the result hold on 500 machines? A client there has two endpoints with 201 shards each, where those of the 99 have ten with 39, so its budget for watches and its standby connections are five times as stretched. The slowest of 201 hosts is slower than that of 39,
   and a new service's wait for all of its shards has never run on one etcd with 603 replicas.
4. On 500 machines, how many failed calls does [the backoff of waiting clients](bugs/waiting-clients-saturate-slow-replicas.md) save against 9e982c43, under the fixed load and when a zone fails? Do handovers from slow hosts gain or lose there?
   Does the throttle for lagging backups cost throughput on slow hosts? 99 machines showed none of these failures.

## Method

The load, the roles and the limits are those of [the earlier table](where-the-time-goes.md#size), all with default options. The 99 machines are 39 servers, 57 clients with ten endpoints each, and three etcd members. Each cluster had other hosts, so
compare only within a block. Runs of two builds alternated. The peak is the best second of all clients. No response was wrong in any run, and the balances matched exactly, except in the one run of f9c9dc78 on 500 machines, whose 25,765 unknown calls leave only a bound.

## 99 machines

| Limit, s | Build | Changes of a primary | Failed calls of 5.7M | Peak, M calls/s | Half of the shards, s | The last client, s |
|---|---|---|---|---|---|---|
| 2.4 | f9c9dc78 | 13 | 4,338 | | 6.1 | 13.1 |
| | The same with an `election_timeout` of 500 ms | 0 | 0 | 1.50 | 5.0 | 8.5 |
| 1.9 | f9c9dc78 | 8 | 0 | 1.81 | 4.0 | 9.1 |
| | 3d575a49: the adaptive timeout, resumption, fewer watches and datagrams | 0, 0, 0 | 0 | 1.93, 1.99, 1.99 | 3.5, 3.3, 3.3 | 6.0, 4.6, 6.9 |
| 2.7 | 3d575a49 | 0, 0 | 0 | 1.58, 1.54 | 4.0, 4.9 | 8.2, 6.7 |
| | 6c41d49a: also [handovers from slow hosts](choosing-the-primary.md) | 12, 7, 8 | 41, 0, 0 | 1.34, 1.39, 1.43 | 7.1, 5.2, 5.4 | 9.6, 7.5, 7.7 |
| 1.8 | f9c9dc78 | 4, 3, 8 | 0 | 1.75, 1.92, 1.78 | 3.5, 3.6, 4.0 | 7.5, 5.6, 5.8 |
| | 5905cd8e: handovers only from hosts that stall for most of the time | 0, 0, 0 | 0 | 1.79, 1.83, 1.86 | 3.8, 3.5, 3.5 | 5.1, 5.9, 4.0 |

The first handover rule lost: it moved primaries that were merely saturated to machines that already had one. In the last block the peak is unchanged, and the gain is the takeovers that no longer happen. Its clients send 0.31 datagrams per call, against 0.29
at 3d575a49, because more of the handshakes with the backups now fall into the load.

A zone that stopped for 9 s under the light load failed no call, in one run of each of the three new builds.

**The wrong guess was that these machines stand in for 500.** They show needless takeovers, but even f9c9dc78 failed calls in only one of five runs. Few of their shards have two slow hosts.

## 500 machines

Commit 0d3ef95e. A control with f9c9dc78 ran between its first two runs: it had 811 takeovers, failed 592,092 calls, peaked at 3.6M calls/s, and no client had finished after 25 s. The echo made 2.47M datagrams/s before and after, so the limit is still 2.3 s, or 13.4M calls/s.

| | Creation | Connection | Load: shards | Load: clients | Rebuild of a zone |
|---|---|---|---|---|---|
| **Limit,** s | 0.01 | 0.15 | 2.3 | 2.3 | 4.8 |
| Half had finished | 4.7, 2.7, 4.5 | 2.5, 3.1, 3.1 | 5.6, 6.7, 5.6 | 13.4, 19.2, 18.7 | 10.2 |
| 90% | 4.7, 3.0, 4.7 | 2.6, 3.6, 3.7 | 9.2, 11.7, 8.0 | 14.0, 19.9, 19.4 | over 27 |
| **The last** | 5.0, 3.0, 4.8 | 2.9, 4.2, 4.2 | 13.9, 19.9, 19.5 | 15.2, 20.3, 20.2 | over 27; 23 shards unfinished |
| The median last, over the limit | 480 | 28 | 8.5 | 8.8 | over 5 |
| Single calls: p50; p99, in ms | | | | 112, 115, 110; 646, 948, 612 | |
| Shares of | In the first run: servers; etcd | Servers; clients | Servers | Clients, in the shards' interval | |
| Computing: the process in user mode | 3%; 26% | 7%; 7% | 9% | 12% | |
| The kernel, in the process's calls | 13%; 14% | 6%; 5% | 9% | 8% | |
| Sending: the tunnel and interrupts | 9%; 12% | 18%; 12% | 28% | 33% | |
| Taken by the host | 14%; 18% | 19%; 14% | 20% | 23% | |
| Waiting for the disk | 0% | 0% | 0% | 0% | |
| Idle | 60%; 30% | 50%; 61% | 33% | 23% | |
| Waiting for | etcd, and the last shard | The slowest shards | The clients | The slowest shards | |
| The last were last because of | Every shard waits for all | Not traced | A change of the primary, on slow hosts | The last shards | Not traced |

| Target | Result | |
|---|---|---|
| Under 1 failed call in 100,000 | 61, 175 and 66: 18,485, 53,360 and 20,073 calls | **Missed** |
| No takeover that causes another | 28, 46 and 30 changes of a primary, of which 20, 27 and 19 were handovers. No shard had two during the load | Met within a shard. A second primary on a machine may have caused the change of its first |
| The peak within 2 times the limit | 6.47, 6.27 and 6.70M calls/s: 2.06, 2.13 and 1.99 times. It was 2.6 | **Narrowly missed** |
| The last client within 3 times | 6.7, 8.9 and 8.8 times | **Missed** |

8c0bdd55 with an `election_timeout` of 500 ms had finished in 13.4 to over 25 s on other hosts, with at most 866 failed calls. So the defaults no longer collapse, but **they fail more calls than that tuned timeout did.**

One run each of the light load had a p50 of 6.4 ms, a p99 of 126 ms and one failed call. When a zone then stopped for 18 s, 11 shards failed calls, 2.9% of all. That is worse than the 0.7 to 1.5% of 8c0bdd55 with tuned timeouts, and it had no control.

## 500 machines, after the backoff of waiting clients

**The first cluster answered nothing.** Its etcd members had two cores by mistake, as on 99 machines, instead of eight. They were saturated from the replicas' start on, and changed their leader. 54 to 198 replicas exited after 10 s without a listing in the runs that I read.
Nothing restarted them, so no shard started in any of ten runs, with either build. I looked only after the last run, which cost 250 core-hours.

The second cluster had no echo, so its limit is the earlier 2.3 s. Runs alternated.

| Build | Failed calls of 30.5M | Changes of a primary | Peak, M calls/s | Half of the shards, s | The last client, s |
|---|---|---|---|---|---|
| 9e982c43 | 346; 15,269 | 15; 240 | 7.95; 4.97 | 5.0; 8.7 | 11.6; over 25 |
| 2d1d878c | 0; 0; 0 | 12; 5; 3 | 8.06; 7.98; 7.98 | 4.6; 4.9; 4.8 | 10.1; 9.3; 7.6 |
| 2d1d878c without handovers from slow hosts | 0; 91 | 6; 51 | 8.04; 6.84 | 4.8; 5.2 | 20.4; over 25 |

The target for failed calls is met in these three runs, and the peak is 1.7 times the limit. The last client still needs 3.3 to 4.4 times the limit, against a target of 3. Handovers from slow hosts halve that time, so they stay.

These hosts were quieter than the earlier ones: the control's better run had the same peak. Its worse run and the one after it had far more takeovers than the rest, so the hosts may have been disturbed then, and no run of 2d1d878c with handovers met that.
The build also has the throttle, fair admission and other fixes, so the gain is not that of the backoff alone.

| One run each, light load | Failed calls before the fault | While a zone fails and returns | Shards with few calls for over 20 s |
|---|---|---|---|
| 9e982c43 | 0 | 1.1% | 3 |
| 2d1d878c | 0.4%, not traced | 1.3% | The same 3 |

**The backoff did not help when a zone failed.** All three shards had a replica on one machine, which was saturated at 5,900 datagrams/s, half of what its peers took. Without the zone, each of their commits needed that machine. Whether the log's or the clients' datagrams
saturated it was not recorded. Ten calls were still `unknown` when the run of 2d1d878c ended, and one of them had been applied.

## What stood in the way at 0d3ef95e

1. **A change of the primary on slow hosts.** Of the last 20 shards, 14, 17 and 16 had one, against 8 to 16% of the others. 13, 20 and 15 had a host that lost over 45% of its time, against 11 to 19%. The median shard with a change finished after 9.5 to 10.8 s.
   Of the four shards with the most failed clients in each run, 11 of 12 had a takeover, and one a handover. [Their waiting clients keep the replicas saturated](bugs/waiting-clients-saturate-slow-replicas.md).
2. **Slow hosts without a change.** The last such shard finished after 12.0, 15.6 and 16.6 s. A handover pays only below about 0.4 of the usual rate, because every machine already has a primary.
3. **Takeovers still happen:** 8, 19 and 11 per run. Whether the timeout had reached its 500 ms was not recorded.
4. **Eight whole calls need 0.27 datagrams each way,** where the limit counts 0.185. The clients sent 0.33 to 0.37 and received 0.38 to 0.44, the stalled shards included.

The backoff behind late answers and the intervals of watches were corrected after these runs (043489fa, adfc967f).
