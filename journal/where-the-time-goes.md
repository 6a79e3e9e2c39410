# Where the time goes on a fleet

[Where a call's time goes](where-a-calls-time-goes.md) is the counterpart for one machine. [A fleet with default options](fleet-with-default-options.md#500-machines) has the same table for a later build.

## Questions

These summarize the questions that were committed before each cluster started.

1. 17fb9af kept 75 to 82% of its rate at 1% loss on 1,000 machines, and 90% or more on 20. 5f3382d, which follows it with the same control, stands for it here.
   Which is the smallest cluster that shows the miss, and does the present build have it?
2. Replicated shards had run only on loopback. With 600 clients per shard, and a round trip of 2 ms whose tail reaches 50 ms, do the default timeouts hold? Does one etcd start 400 shards?
3. Where does the time of the main job go at full size, and what breaks it? A cluster of 100 could not stand in: ten sockets per client back off less than one, and ten shards per server filled its core.

## Size

**This is half of the full size: 1,000 machines were requested, and at most 500 were available.** Each machine has the load that it would have among 1,000.

| Role | Machines | Each runs |
|---|---|---|
| Server | 201, with two cores, in three zones | One primary, and two backups of shards from the other zones. A shard has 10M accounts and 592 connections, and sends 0.5 MB/s of chunks of 64 KB to 4 MB. |
| Client | 296, with one core | Two endpoints, each connected to every shard |
| etcd | 3, with eight cores | One member |

The MTU is 1,500, encryption is on, and every replica and client drops 1% of what it receives. Calls have 32 to 512 B each way and Zipf accounts. The zones have no added delay between them.
Packets pass through a user-space tunnel on each machine's own cores. Hosts differ by a factor of two or more, and a tenth of the servers lost over 40% of their processor time to theirs.

## The defaults fail here

| Run | Takeovers without a fault | Failed calls | Finished |
|---|---|---|---|
| Default options, 64052a14 | 433 | 318,034 | No client within 16 s |
| Default options, with the [fix for slow paths](bugs/entries-time-out-on-a-slow-path.md) | 423 | 327,662 | 95% of the calls within 25 s |
| **`election_timeout` of 500 ms,** 8c0bdd55 | 1, 2, 3 | 11, 0, 866 | The table below |

The slow hosts stall for longer than 50 ms, and [a takeover's reconnections then cause the next](bugs/reconnections-collapse-a-shard.md). The default runs also gave all clients the same
three seeds, and the others spread them over all shards; with 39 two-core servers that made no difference. On one-core servers no setting worked.

## The table

Commit 8c0bdd55, with that timeout. The load is a fixed 30,461,952 calls: 256 on each connection, 8 at a time, with a timeout of 5 s. Times are seconds from the start of the phase, and cells list three runs.
Shares are means over machines and runs, from the start of the phase until 90% had finished.

| | Creation | Connection | Load: shards | Load: clients | Rebuild of a zone |
|---|---|---|---|---|---|
| A machine or shard has finished when | Three replicas are ready | It has pinged every shard | Its replicas have run 99% of their calls | All its calls have succeeded | Its third replica has copied 80 MB, under light load |
| **Limit** | 0.01 | 0.15 | 2.3 | 2.3 | 4.8 |
| Half had finished | 2.0, 1.7, 1.2 | 4.1, 2.7, 4.3 | 8.4, 7.6, 8.5 | 16.7, 11.7, 13.7 | 9.0, 7.5 |
| 90% | 2.2, 1.7, 1.5 | 4.3, 3.3, 4.5 | 9.9, 8.5, 9.2 | 17.5, 13.1, 14.6 | over 16; 20.7 |
| **The last** | 2.5, 1.8, 1.7 | 4.5, 4.4, 6.5 | 18.8, 13.5, 15.0 | over 25; 13.4, 17.4 | over 16; over 32 |
| The median last, over the limit | 180 | 30 | 6.5 | 7.6 | over 6 |
| Single calls: p50; p99, in ms | | | | 159, 153, 155; 663, 562, 587 | |
| Shares of | Servers; etcd | Servers; clients | Servers | Clients, in the shards' interval | |
| Computing: the process in user mode | 2%; 26% | 8%; 11% | 8% | 10% | |
| The kernel, in the process's calls | 19%; 7% | 6%; 7% | 9% | 7% | |
| Sending: the tunnel and interrupts | 10%; 10% | 20%; 21% | 31% | 34% | |
| Taken by the host | 10%; 10% | 15%; 18% | 18% | 25% | |
| Waiting for the disk | 0%; 1% | 0% | 0% | 0% | |
| Idle | 58%; 46% | 50%; 44% | 34% | 23% | |
| Waiting for | etcd's lists of all records | The slowest shards | The clients | The slowest shards, after the first 6 s | |
| The last were last because of | Not traced | Not traced | A slower machine | The last shards, or a slower machine | A slower machine |

In the first run one client still lacked 29 calls when the phase ended. Two runs of the rebuild ended 16 and 32 s after the restart, with 30 and 4 shards unfinished. No response was wrong, and after each run of the
load the balances of all replicas matched the clients' updates. 98% of the chunk bytes arrived, and 19 to 33 chunks per run failed.

**How the limits were counted.** A bare UDP echo ran through the same tunnels before and after these runs.

| Echo of 1,472 B | Datagrams/s in all, each way | Idle time of clients; servers |
|---|---|---|
| One at a time | A round trip of 2.3 and 2.4 ms; p99 25 and 20 ms | |
| Saturated, one datagram per send | 2.50M, 2.33M | 3%; 36% |
| Four per send | 4.68M, 4.57M | 2%; 31% |
| Eight per send | 6.78M, 6.58M | 1%; 30% |

- Load: the payloads alone fill 5.63M datagrams each way, which takes 2.3 s. Eight calls per connection allow no larger sends; with sends of eight datagrams it would be 0.84 s. The clients are the limit,
  and the servers' idle time covers the log and the chunks, which add a quarter to their bytes.
- Creation: five round trips. Connection: three exchanges on each of a client's 402 connections, at its 8,150 a second. Rebuild: three copies into one machine, at the 50 MB/s that a server echoed.

**How the shares were measured.** Each machine sampled `/proc/stat` and its processes four times a second, which took 0.4%. Sending is the busy time outside the processes. The host's share is
32% on a saturated one-core machine and 5% on an idle one, so most of it is the hypervisor's work for the packets. What machines wait for is inferred from who was busy. Percentiles are those of the median client.

**A call's 155 ms is queueing at its own client.** From the second to the fifth second the fleet ran 4.9 to 5.1M calls/s, clients were 1% idle and servers 21%. Over the phase a request waited
3 ms in the primary's socket and 10 to 15 ms for its commit.

**The tail is the slow hosts.** Of the last 20 shards, 16 or 17 had a replica on a machine that lost over 45% of its time to its host, against 15 to 17% of the other shards. Only one run had takeovers among them. All shards have
equal work, and every client needs every shard. The last clients of two runs were themselves full, at twice the median's processor time per packet.

## What stands in the way

| Obstacle | Factor | Measurement |
|---|---|---|
| Datagrams are not full | 1.4 | 3.84 calls per request datagram, where the payloads alone would allow 5.4. With 16 outstanding calls it is 4.35. |
| Further datagrams | 1.4 | A client receives one per 2.76 calls. The rest are acks, answers that leave separately, and shard maps: 2 requests per 100 calls. They were not counted apart. |
| A datagram costs more than an echo | 1.3 | A full client receives 6,200 a second, against 8,150. |
| Start and tail | 2.9 | At the peak rate the load would take 6.0 s. The last client needed 17.4 s in the median run. |

The first three make the 2.6 between the peak rate and the limit. Computing is a tenth of the time, so faster code would gain little here. The largest gain is in the tail: a primary on a slow host
should hand over, and today it does so only if its commits are slow or most clients cannot reach it. Unreplicated servers with 16 outstanding calls come within 1.2 times of the same limit.

## Pushing it

Single runs of 6 s in an open loop, with a timeout of 2 s, on one set of shards. The last row ran after the others.

| Load | Calls/s | p50, ms | p99, ms | Failed | Notes |
|---|---|---|---|---|---|
| Light | 148k | 7.2 | 260 | 3 calls | Servers are only 39% idle: each call is its own datagram, and half of them an entry |
| 4 times that | 584k | 29 | 965 | 0.4% | Four shards fail the calls of over a tenth of the clients |
| Bursts of 592,000 calls, every 2 s | 296k | 132 | 680 | 0.1% | A burst takes the median client 0.8 to 1.5 s |
| Light, with a tenth at one shard | 147k | 8.7 | 466 | 0.1% | That shard runs 15,600 calls/s, 21 times its share |
| 10 times | 1.42M | 72 | 1,141 | 1.1% | Clients are full, at 1.5 calls per datagram |
| 20 times | 2.59M | 159 | Failed | 6.1% | Half of the closed loop's rate, at 2.5 calls per datagram |
| Light again | 148k | 6.3 | 134 | 4 calls | |

**Sparse traffic is the hard case.** A connection with a few calls per second cannot batch, and the servers then receive about six datagrams per call, for the call, its entry, their acks and the shard map. Failures begin at an eighth of the closed loop's rate.

| Variant, one run each | Result |
|---|---|
| 402 shards, with 296 connections each | Created in 6.0 s. 90% of the shards finished the load after 12.5 s, and one client not within 25 s. 104 calls failed. |
| Data directories | 90% of the shards after 10.7 s, and the last client after 20.4 s. Servers waited for the disk for 6% of the time, and a commit took 35 ms. 67 calls failed. |
| 100,000 sessions per shard, light load | Connected in 7.2, 9.8 and 17.7 s. p50 6.5 ms, p99 241 ms, and 511 calls failed. |

**A zone fails** under the light load, with a timeout of 5 s. Its 201 replicas and its etcd member stop without ICMP, and the replicas later restart empty. etcd's election timeout is 250 ms.

| `election_timeout` | The takeovers began: half, 90% | Longest call at the median client: median and 90% of those shards | Shards with failed calls | Failed calls |
|---|---|---|---|---|
| 250 ms | 0.33, 0.41 s; two of 67 shards logged none | 0.48, 1.26 s | 15 | 1.5% |
| 500 ms | 0.56, 0.64 s | 0.69, 1.86 s | 8 | 0.7% |

Most shards recover as on one machine. Those that do not include some whose primary survived, and the ones that were inspected depend on one backup on a slow host. Their machines receive up to 18,000 packets/s,
and a fifth of all clients' datagrams are probes. In the first run 6,265 calls were still unknown when the clients exited, and the shards had applied 4,218 updates beyond the answered ones, so its audit is only a bound. The second matched exactly.

## What the runs found

| Finding | Effect on 500 machines |
|---|---|
| [Clients overloaded slow shards with watches](bugs/watches-overload-slow-shards.md), fixed | ac38b415 ran 1.1M calls/s instead of 5.0M, with 81 requests for the shard map per 100 calls. One run. |
| [Entries timed out on a slow path](bugs/entries-time-out-on-a-slow-path.md), fixed | Three runs before the fix failed 74,000 to 130,000 calls, and no client finished. Five after it failed 0 to 1,729. |
| 1,170 replicas overloaded etcd with copies of their requests, [fixed](zone-failure.md) | On 100 machines three quarters of them exited at their start. 1,206 now start in 6 s. |
| [Reconnections keep slow replicas overloaded](bugs/reconnections-collapse-a-shard.md), since fixed | The failure of the defaults, above |

## Loss on a fleet

**No cluster that was available shows the miss of 5f3382d, so it is neither reproduced nor shown to be gone.** The method is that of the 1,000 machines: unreplicated one-core servers with about 600 connections, 16 calls
outstanding on each, and trials of 4 s. Builds and loss rates alternated. Cells are millions of calls/s at the servers.

| Machines | Build | No loss | 1% loss | Kept | Probes at 1% loss |
|---|---|---|---|---|---|
| 39 servers, 60 clients | 5f3382d | 1.92, 1.87 | 1.88, 1.81 | 98, 97% | 3.3 to 3.5% |
| | ba855cdc | 1.94, 1.89 | 1.86, 1.89 | 96, 100% | 0.2% |
| 200 servers, 297 clients | 5f3382d | 8.62, 8.39, 8.29 | 8.09, 8.07, 7.83 | 94, 96, 94% | 3.4 to 3.6% |
| | 64052a14 | 9.00, 8.63, 8.52 | 8.65, 8.79, 8.29 | 96, 102, 97% | 0.3 to 0.4% |

The present build is 3 to 4% faster without loss and 6 to 9% with it. The probes that were suspected of the miss are there in 5f3382d, at the share that the 1,000 machines had, and are gone now. But they cost it
only 4 to 6% here, so they cannot by themselves explain 18 to 25%. That figure came from two trials, against the one undisturbed trial without loss.

The larger cluster differs from the 1,000 machines in that two thirds of its clients had two cores, and each had two endpoints. On the smaller one the first round started late, and is left out.

## Wrong guesses and lost runs

- **Spreading the seeds made one-core servers worse.** The overloaded seeds had staggered the clients' start, and had kept half of them out.
- **Ten shards per server were meant to imitate 400 servers.** Their 30 replicas took 70% of the core while idle. Those runs showed only the overload of etcd.
- **The first load generator gave each session its shard count,** so it looked up every shard at the seeds. It now fetches the map once per endpoint, as a default `ShardedSession` does.
- Four runs on 100 machines had no statistics of the replicas, because the script recognized them by the program's name. Their audits reported an error for that reason alone.
- The first echo on 100 machines started late and is not used.
