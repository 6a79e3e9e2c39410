# Datagrams per call

**Problem.** On [the fleet](where-the-time-goes.md), a datagram costs about 60 us of CPU per side, and open loops failed calls at an eighth of the closed loop's rate. A shard with 770 calls/s from 592 connections
sent and received 14.9 datagrams per call at 1% loss. The call and one exchange with one backup need 6, and the target is 8 with a p99 that is no worse. `replicated/sparse` now counts them in nftables.

## Where they went

Virtual time, with a round trip of 40 us and as many queries as commands. A datagram between replicas counts twice. Each row includes the previous ones.

| Version | From clients | To clients | Between replicas | Sum |
|---|---|---|---|---|
| f9c9dc78 | 2.47 | 2.44 | 5.15 | 15.2 |
| One backup first; heartbeats share the datagrams of entries | 2.47 | 2.44 | 2.70 | 10.3 |
| Equally fast backups take turns | 2.47 | 2.44 | 2.41 | 9.7 |
| The watermark waits for the next call | 1.78 | 1.76 | 2.41 | 8.4 |
| No periodic refresh of the shard map, and the other changes of the sharded client | 1.18 | 1.17 | 2.44 | **7.2** |

The second and third rows were measured together with a delayed watermark, and repeat the first row's client columns. Of the 5.15, entries and barriers were 3.9, heartbeats 1.04, and the rest repaired losses.
Of the 1.47 extra datagrams of a client, 0.7 were watermarks and 0.7 belonged to the shard map.

## One backup first

An entry or a barrier goes to the backup with the lower median response time. A message that is still unanswered counts with its age, so a stalled backup loses the role at the next entry.
If no quorum has confirmed it after twice that median, the other backup gets it too. Quorums are counted as before, so safety does not depend on any of this, and the wire is unchanged.

| Question | Options | Choice |
|---|---|---|
| When is a backup late? | 1.5, 2 or 3 times its median | 2. The sum moved by at most 0.12 on three networks, and p99 by no more than between runs. |
| Heartbeats | Skip them after an entry; give each backup a timer; postpone them to the next entry | Postpone. They carry the retention index and the orders, which entries lack, and timers would wake an idle primary three times per tick. A heartbeat waits only if the backup got a message in the last half tick, so the longest gap is 1.5 ticks. |
| Which backup? | Always the faster; in turn if within 25% | In turn. Otherwise the second one needs an exchange at every tick, which cost 0.3 datagrams between replicas. |
| Data directories | | Both backups at once. A commit takes the faster two of three syncs, and a sync's tail would become that of the call. Not measured. |
| During a change, copy, handover or stop | | Both at once, with prompt heartbeats. |
| High rates | Defer until the entries fill a datagram; also stop above 5,000 entries and barriers per second | Both limits; see below. |

A backup that lacks the last entries must fetch them if it takes over. In `crpc-simulate-zone` with 15 lost primaries at 770 calls/s, the longest gaps of three seeds were 53 to 55 ms with and without deferral.
At a round trip of 2.3 ms they were 72 to 78 ms with it, and 76 to 80 without.

**Wrong guess: the size limit alone protects busy shards.** At 240,000 calls/s on an idle 32-vCPU machine, entries are still small. Backups that took turns fell from 0.9 to 0.7 cores, because they blocked between entries,
and p99 was 0.37, 1.15, 1.08 and 1.49 ms against 0.35 to 0.46. The vCPUs also waited longer for the host in those runs, which wake-ups cause. Hence the limit on the rate.

## The watermark

A client sent its watermark alone after 250 ms, which 72% of the gaps between its calls exceeded. On a connection to a replica it now waits for 2.5 s, if it frees under 1 KiB of answers and has no RELEASE to send.
Other servers keep 250 ms, because their drain waits for the watermark.

**Wrong guess: a small response has a small completion record.** With Respond it need not, and `IdleClientsDoNotFillTheRecords` failed. Only the primary knows the size. While it has over 16 MiB of records, it already logs
the acknowledgements of idle connections every 100 ms. In those rounds it now sends PATH_CHALLENGE to each connection that has been idle for 100 to 500 ms with an unreleased answer. Every client answers that, and every packet has the watermark,
so no frame was added. A client extends its delay only if the open response shows a replica that does this.

## Slow commits

A held call became a deferred one after 5 ms, and commits on the fleet take 10 to 15. That cost a PENDING per call: 3.49 datagrams to clients against 2.51 from them. The limit protects the acks of the connection's other calls,
so it now applies only if there are any: a transfer, a call that is already answered, or a flow that fills its window. Otherwise a replica holds for 50 ms.

The cost is that the PTO then covers the whole commit, so a lost request is repeated later. With commits of 10 ms, p99.9 rose from 36 to 42 ms. The client also counts those 50 ms as `server` and not as `deferred` time.

## Results

Virtual time, 100 s at 1% loss, three seeds, f9c9dc78 against bde6c892 with the limit on the rate. The new build includes the other changes between those commits. *Jitter* stalls each link for a mean of 0.6 ms in 2.1, and *stalls* for 10 ms in 200.

| Network | Datagrams per call | p50, ms | p99, ms |
|---|---|---|---|
| Round trip of 40 us | 15.2; 7.2 | 0.10; 0.10 | 0.31; 0.27 |
| 2 ms with jitter | 14.1; 6.9 | 3.8; 3.9 | 11.7; 11.8 to 11.9 |
| The same without loss | 13.9; 6.7 | 3.8; 3.9 | 6.9; 7.0 |
| 2.2 ms with stalls | 13.9 to 14.0; 7.1 | 4.7; 4.7 | 31.5 to 34.6; 32.0 to 33.0 |
| Jitter, and 10 ms between replicas | 15.1; 6.9 to 7.0 | 12.2; 12.3 | 29.9 to 30.1; 30.4 to 30.7 |
| Stalls, and 10 ms between replicas | 14.7; 7.0 | 12.6; 12.6 | 40.9 to 41.9; 43.5 to 44.0 |

The count meets its target everywhere. The p99 is up to 2% higher with jitter and 5% in the last row, since a commit no longer takes the faster of two answers.

On real sockets, an idle 32-vCPU machine ran e0c014c8 alternately with a copy that had only the changes of this page. Cells are medians and ranges of five runs, or four in the first three rows.

| Case | Before | After |
|---|---|---|
| `replicated/sparse`: datagrams per call, still with the map refreshes | 15.0 (14.9 to 15.0) | 8.6 (8.5 to 8.7) |
| Its p50, us | 463 (442 to 483) | 523 (487 to 549) |
| Its p99, ms | 1.27 (1.18 to 1.28) | 1.27 (1.21 to 1.33) |
| 3,600 calls/s: p99, us; cores of a backup | 434 (377 to 1,160); 0.20 | 438 (348 to 1,010); 0.13 |
| 240,000 calls/s: p99, us | 385 (344 to 745) | 369 (315 to 664) |
| 5M calls/s: p99, ms | 2.79 (1.82 to 4.26) | 2.20 (1.97 to 6.68) |
| `replicated/idle`: p50, us | 79 (40 to 85) | 82 (79 to 84) |

Two of the idle runs before the change were much faster than the rest; the cause was not traced. Without the map refreshes, one run of `replicated/sparse` on a busy host counted 7.5.

Not built: queries that wait to share a barrier, which would add up to a round trip to each, and held calls for a backup's syncs, whose answers still follow a PENDING.

## The closed loop

The fleet's clients keep 8 calls outstanding on each of 402 connections. They sent 0.297 datagrams per call and received 0.355, where the payloads alone fill 0.185.
Six simulated clients with 400 connections to four shards reproduce most of that: 0.25 and 0.30, in 0.21 batches each way.

**Wrong guess: replies wait in the client's socket, so a batch should wait for the previous one's reply.** That rule almost never applied. The queue is on the sending side: a saturated thread gives each connection one turn in about 100 ms.
A server with 600 clients gives each a window or burst of one datagram, so a turn sent five of the eight calls, although the flow used a twentieth of its allowed rate. The answers of a full request datagram then often needed two.

**Decision.** A batch with nothing in flight also takes what its flow could have sent while it waited for the thread, up to eight datagrams. The rate stays within that of the window.

| Cost of the client, three seeds | Calls per send | Datagrams sent; received per call | Thousand calls/s |
|---|---|---|---|
| 60 us per datagram, before | 4.7 to 5.2 | 0.25; 0.30 | 179 to 183 |
| After | 7.6 to 7.7 | 0.275; 0.28 | 181 to 182 |
| 37 us per batch and 23 per datagram, before | 4.8 to 5.1 | 0.25; 0.30 | 190 to 193 |
| After | 7.4 to 7.6 | 0.275; 0.28 | 216 to 217 |

The second model fits the fleet's echo, whose rate nearly doubles with four datagrams per send. On 99 machines, with the other changes of that time, clients received 0.311 datagrams per call instead of 0.355, and the peak rose by 7 to 10%.
In 560 fresh scenarios of `crpc-simulate-control`, only the summary of the overloads changed, by at most 0.1 points.

**What stands in the way.** Eight calls have 1.5 datagrams of payload. Two datagrams hold them about four times in five, and three otherwise, so a whole batch needs about 0.27 per call each way. That is 1.45 times the limit by payloads,
and the simulation is within 4% of it. Fuller datagrams need more outstanding calls, or answers that wait for the next turn.
