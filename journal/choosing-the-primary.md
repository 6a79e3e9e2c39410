# Moving the primary off a slow host or a bad link

**The problem.** Every client needs every shard, so the slowest primary ends a [fleet's load](where-the-time-goes.md). On 39 servers that was one whose host lost 65% of its time: it ran 6,000 to 9,000 calls/s,
against 25,000 to 40,000. A [lossy primary](bugs/lossy-primary-never-hands-over.md) never handed over either. But a handover resets 600 connections, and the successor's machine then has two primaries,
so only a large difference is worth one.

## The design

A primary cannot compare itself with a backup, because the load follows it. So each backup acts as a client of both other replicas (`PrimaryObserver`), and the primary decides on their observations (`HandoverPolicy`).

- **Pings go to the log port.** No call waits there, so they mostly measure the host and the link. A ping is *slow* if it lost a packet, or took 30 ms more than the shortest one.
- **They are rare until they are needed.** The primary gets five a second. From 15% of slow ones, both replicas get 50 a second, at the same moments.
- **The comparison is by pairs.** A stall or a loss that hits both pings is the observer's own. The primary must be the worse one six times as often as the backup.
- **Both backups must find a third of 50 pings lossy, or half of 100 slow.** One bad link between two replicas moves nothing, and nor does one pause.
- **The successor must not have been stalled** for over a tenth of the last 2 s, by the gaps between its own turns.
- **One attempt per minute.** If the slowness follows the primary, the successor stays. That is the existing rule for slow commits.

Cut-off clients arrive in the same observation, every 50 ms while there are any. They count only if the primary's main port answers that backup with a delay of under 50 ms, or an overloaded primary would look unreachable.
A main port that receives nothing from the backups has [its own rule](bugs/silent-main-port-never-hands-over.md).
The primary counts its active connections from the first such observation, extrapolates them to a second, and can so decide after 250 ms. In its first minute it stays while 50 connections open per second,
because the others may only be waiting for their handshakes.

## Measurements

Virtual time, 1% loss, 60 seeds. Times are from the start of the stalls to the new epoch, in seconds.

| Hosts | Median | 90% | Worst | Wrong outcomes |
|---|---|---|---|---|
| The primary's stalls for 80 to 250 ms, 80% of the time | 2.5 | 2.8 | 3.9 | None |
| The same, and one backup loses half of its time | 3.0 | 3.4 | 4.2 | None |
| The primary's loses half of its time, in stalls of 4 to 25 ms, for 10 s | | | | No handover |
| All three stall for 10 to 300 ms, 45% of the time, for 10 s | | | | No handover |

The pings of a quiet shard cost 10 exchanges a second, beside 400 for its heartbeats.

## The first version lost on real machines

It handed over once a third of 50 pings were 5 ms late, and in virtual time left a slow host after a median of 1.0 s. These runs alternated on 99 machines with 39 shards, under a fixed load whose limit is 2.7 s.

| | Handovers | Half of the shards had finished, s | The last client, s | Peak, M calls/s | Failed calls |
|---|---|---|---|---|---|
| Without the rule | 0, 0 | 4.0, 4.9 | 8.2, 6.7 | 1.54 to 1.58 | None |
| With it | 12, 7, 8 | 7.0, 5.2, 5.4 | 9.6, 7.5, 7.7 | 1.34 to 1.43 | 41 in one run |

**I had guessed that the log port escapes the load.** It escapes the socket's queue, but not two saturated cores or the tunnel on them, which the simulation lacks. So primaries moved that ran at the normal
25,000 calls/s, while the one slow host, at 15,000, kept its primary for 6 s.

**A better detector would not have helped.** A handover cost its shard about a second, and two primaries on one machine ran at 0.65 of the normal rate each. It so pays only below about 0.4, and that slow host had 0.6.
The thresholds now require a host that is away for most of the time. Shortening such a tail needs a spare machine, or a cheaper handover.

## What failed

These were measured in virtual time, with the first version's thresholds.

| Attempt | Result |
|---|---|
| Delay alone | The lossy primary stayed. At a round trip of 1 ms, a retransmission takes less than the noise of scheduling. The gaps in the packet numbers state the loss directly. |
| A ratio of quantiles: the primary's 67th percentile against twice the backup's 90th | One of three seeds moved between equally slow hosts, because long stalls make any ratio large. |
| Pairs without the successor's own stalls | 4 of 60 seeds moved between equally slow hosts, and 2 of 60 chose the slow backup. |
| Deciding on 250 ms of active clients alone | A minority of cut-off clients won as soon as the others paused. The previous second now counts too. |

## Limits

- A host that is uniformly slow, or loses half of its time in short stalls, keeps its primary. So the tail of a short load stays.
- Nothing measures the successor's spare capacity, only whether it is late now.
- Slow commits and a hung disk keep their own rule in `Departures`: small pings show neither a disk nor a path that drops large datagrams.
- A backup of 0.2.0 sends no observations, so a newer primary needs the slower rule for silent ports to hand over to it for cut-off clients, and hands over for slowness only if both are newer.
