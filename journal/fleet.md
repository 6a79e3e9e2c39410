# Congestion control on separate machines

The controller had been tuned on loopback and in the simulator. The machines of [docs/fleet.md](../docs/fleet.md)
have a base round trip near 1.1 ms, a loaded median of 2.8 ms and a loaded p99 of 40 ms. Variants were switches
in one binary, run in turn on the same machines, with a trace of every delay sample. Each ran twice for 3 s,
which is too little to trust differences under about 10%.

## Single connections starved

With 8 servers and 12 clients at 20,000 calls/s each, a third of the peak, thousands of calls timed out without
any loss. The expected cause was a collapse to a fraction of a datagram, as jitter had caused before. The trace
showed windows of 4 to 10 instead: the floor of 4 datagrams held, but it was chosen for round trips under
400 us. At 8 ms it carries about 2,200 calls/s, and each connection was offered 2,500.

`--congestion-control none` was no reference. Its fixed timer resent each call four times and reached 161k
calls/s against 517k. Fixed windows were one (single runs):

| Window | p99 at 20,000 calls/s | Peak calls/s | Transfers, MB/s |
|---|---|---|---|
| controlled | 579 ms | 719k | 112 |
| 4 | 149 ms | 413k | 17 |
| 8 | 69 ms | 587k | 42 |
| 16 | 67 ms | 804k | 69 |
| 64 | 80 ms | 1,044k | 171 |
| 256 | 126 ms | 1,154k | 303 |

At the peak the endpoint window was the limit: a server that shares its core often exceeds the 2 ms target.
Both constants now scale with the base round trip above 400 us, so shorter paths are unaffected.

| Change, cumulative | p99 at 20,000 calls/s | Timeouts | Peak calls/s | Transfers, MB/s |
|---|---|---|---|---|
| none | 721, 449 ms | 5,673, 12,574 | 723k, 725k | 109, 122 |
| floor scaled | 79, 73 ms | 0, 0 | 771k, 680k | 143, 144 |
| endpoint target scaled | 76, 77 ms | 0, 0 | 895k, 877k | 148, 152 |
| slow-link floor (below) | 70, 77 ms | 0, 0 | 880k, 845k | 127, 164 |

The cost is a longer queue at saturated servers. On 100 machines at 15,000 calls/s per client, p50 rose from 37
to 48 ms, while the peak rose from 2.9M to 3.5M. Transfers still reach only half the rate of a window of 256.

## The same floor overflowed a slow link

300 connections from 60 machines into 50 Mbit/s resent 79 to 82% of their calls. Above a round trip of 1.5 ms
the controller ignored delay, and loss under 50%, once the window was 4. That makes 1,200 datagrams in flight
for a queue of about 400.

The floor became 0.5 while the receiver reports overflow and the delay exceeds 10 ms, which jitter alone does
not produce.

| Floor | Calls/s | Resent | p99 | Jain's index |
|---|---|---|---|---|
| 4 | 19.7k, 19.5k | 82%, 79% | 1.46, 1.46 s | 0.89, 0.93 |
| 0.5 | 20.3k, 19.9k | 2.2%, 1.7% | 0.78, 0.70 s | 0.74, 0.70 |

Fairness was the price, until [equal shares](congestion-control.md#deep-queues-and-late-starters) replaced this rule.
With 299 machines that started over 3 s, the index was 0.32. The
probable cause is that connections which start behind the queue measure a base of 10 to 100 ms, and both the
pacing period and the delay target scale with it. Heavy random loss also counts as overflow: at 10% loss the
peak fell from 755k and 690k to 698k and 657k.

## Incast from 300 machines

At a2d912f, 300 machines into 50 Mbit/s had a Jain index of 0.65. The
[fix](congestion-control.md#paths-that-really-are-long), 71653b0, gave at least 0.96 in the simulator and from 12 machines.
The trial was then repeated with the same client commands on 301 new machines. Each trial measures 6 s, from 4 s after the
last start. Trials began 42 s apart, each with a new server process.

| Library | Calls/s | Failed | Resent | Worst client's p99 | Calls/s per client | Clients above twice the mean | Jain's index |
|---|---|---|---|---|---|---|---|
| a2d912f | 17,734 | 96 | 3.7% | failed | 0-295 | 23 | 0.653 |
| 71653b0, first trial | 16,899 | 0 | 1.4% | 1.9 s | 29-174 | 1 | 0.946 |
| 71653b0, second trial | 17,327 | 0 | 4.2% | 2.3 s | 28-167 | 6 | 0.894 |

The target of 0.9 is not met reliably. The versions did not alternate on the same machines, and the fix does not explain
the absence of failures: 64 of the 96 were timeouts at a machine without a link, and 32 were `server_restarted` at one other.

Shares still depend on the start order. Cells are mean calls/s of 30 consecutive clients:

| Library | 1-30 | 31-60 | 61-90 | 91-120 | 121-150 | 151-180 | 181-210 | 211-240 | 241-270 | 271-300 |
|---|---|---|---|---|---|---|---|---|---|---|
| a2d912f | 42 | 49 | 55 | 75 | 86 | 102 | 54 | 51 | 42 | 36 |
| 71653b0, first trial | 60 | 58 | 62 | 64 | 68 | 63 | 42 | 44 | 50 | 50 |
| 71653b0, second trial | 63 | 57 | 63 | 63 | 66 | 58 | 40 | 43 | 42 | 81 |

The excess of clients 91 to 180 is gone. In both trials, clients 181 to 270 got about 30% less than earlier ones. In the
second, the six fastest were among the last seven to start. Neither cause was isolated.

A third trial ran, but its records were copied before all clients had finished, and the rest were lost. The 142 that remain,
all from the first 191 clients, have no failure and an index of 0.93. That overstates the fairness: they took 10,364 of the
server's 17,814 calls/s, so even equal shares among the other 158 would give only about 0.91.

## Other findings

- **HELLO and probe storms were expected and did not occur.** During 240,000 simultaneous handshakes, with first
  packets delayed by seconds, two sampled clients sent at most about 5,000 packets/s. The total rate held
  through all faults. A restart of all servers is [different](#restart-of-all-servers).
- **Spurious probes.** Without loss, 4 to 9% of calls were resent beside transfers or at 1,000 machines,
  because the delay's tail is far beyond four deviations. [The first probe now waits for it](probe-storms.md#long-paths).
- **Sparse open-loop traffic saturates early.** With 600 connections per server at 25 calls/s each, datagrams held
  1.6 calls, and p50 was 235 ms at 15,700 calls/s per server. A closed loop reached 52,000. The 2 ms limit on the
  batch delay cannot batch calls that are 40 ms apart. This was left unchanged.
- **Lower batching was expected to explain the rate at 1,000 machines.** It fell only from 4.36 to 3.82 calls per
  datagram, while the network's cost per datagram rose 2.6 times.

## Small calls beside transfers

One 4 MiB transfer per client raises small-call p99 from 5 to 35 ms. The guess was a queue of bulk data, since the
limit beside small calls allows for 32 Gbit/s times the base round trip, over 4 MB here. A trace showed otherwise: the
delay was 2 to 6 ms, and then one link delivered nothing for 25 ms while the same client's other link went on.

On 2 servers and 3 clients, two trials of 4 s each; ranges cover the clients:

| Bulk sender | p99 ms | MB/s per client |
|---|---|---|
| Unchanged | 29-38 | 19-33 |
| Window of 4 datagrams | 15-16, once 82 | 2-3 |
| Window of 44 | 13-22 | 12-16 |
| No segmentation offload | 28-36 | 9-16 |
| MTU 1,400 | 32-34 | 22-32 |
| 1 datagram per 100 us | 36-50 | 4-5 |
| 4 per 400 us | 32-37 | 6-9 |
| 8 per 1 ms | 25-30 | 6-8 |
| 32 per 4 ms | 5-19 | 6-9 |
| A full train per 6 ms | 5-11 | 9 |
| No crpc: a UDP ping beside evenly paced UDP | 5-20; 12-122 | 10; 15 |

Fine pacing, the usual remedy, was the worst: the stalls seem to follow the number of sends rather than the bytes in
flight. Rules that act after a stall of 5 ms plus four base round trips then ran on 20 machines, two trials each:

| Rule after a stall | p99 ms | MB/s in total |
|---|---|---|
| None | 35, 33 | 251, 228 |
| One train in flight | 30, 32 | 154, 166 |
| Trains two base round trips apart | 30, 31 | 180, 177 |
| Four apart (commit 9533054) | 19, 19 | 94, 87 |
| Four apart, with a reserve of two trains | 28, 28 | 165, 174 |
| Six apart, with that reserve | 22, 17 | 132, 127 |
| None, and the application offers 5 MB/s | 24, 24 | 63, 63 |
| The transfers use TCP instead | 48, 56 | 410, 421 |

None stayed. Halving p99 costs at least half of the transfer rate and still misses by far, and on a clean 5 ms path one
stall would limit transfers to a few MB/s.

## Transfers timed out

On 1,000 machines 88 transfers timed out. They were spread over fast and slow clients alike, small-call p99.9 was
190 ms, and 6 of the 400 servers had a saturated core. Delay in such a host's tunnel counts as fabric delay, so the window
falls to its floor of 11 datagrams: 0.15 MB/s at 100 ms. A step from 1.2 to 100 ms reproduced the timeout in the simulator.

While no queue overflows, bulk now keeps 1.5 datagrams per millisecond of round trip. The next run on 1,000 other machines
had 4 timeouts, 2 of them over missing links. On 20 machines the rule changes nothing: 246 and 213 MB/s against 222 and 233.

## Restart of all servers

1,000 processes on 10 cores needed 19 s to restart their servers under 60,000 calls/s, and 4 s under 12,000. Probes and
HELLOs back off only to 32 ms, so that calls resume within 100 ms of a server's return, and 600 clients share the cores
with the starting servers. A cap that grows with the number of silent connections would remove the load, but would delay
recovery on real hosts, for which 12,000 probes/s are little. It was not built.

20 and 100 machines had no timeout. 1,000 had 5%, although most servers were back well within the timeout; two sampled
servers were then 90% busy. The cause was [found later](#why-calls-timed-out-after-a-restart).

## Invalid measurements

Seven peak trials on 1,000 machines switched network conditions on a timer. Commands arrived up to 45 s late and
each switch took 10 to 25 s, so their conditions are mixed. With 12,800 calls outstanding per client they gave
25,000 to 33,000 calls/s per server, the lowest while reordering was being switched on. The loss comparison was
repeated with each switch completed first. The first fault schedule also ran mostly ahead of its load; a second
followed, and the check covers the records of both.

Summing the clients' rates gave up to 18.8M calls/s where the servers ran 12.3M, since clients that start early
or late have less competition. `merge_records.py` prints both rates and the spread of start times.

The second run on 1,000 machines used one script with fixed start times, and left 30 s for each switch of conditions, which
took 16 and 20 s. Its first rehearsal was invalid because the start time was unset. Session counts were too low while
`merge_records.py` took a trial's last sample, which can follow the first client's exit; it now takes the peak.

## Protocol 2

The sections above describe protocol 1, whose figures are in `docs/fleet.md` of commit 1249c1d. On 1,000 machines it reached
14.0M calls/s, 14.9M at 1% loss, 2.8 GB/s of transfers, and 16,900 to 17,300 calls/s in the capped incast.

### Why calls timed out after a restart

The guess above, that 12,000 probes/s are little for a real host, was wrong for these hosts. 600 clients at 31 probes or
HELLOs a second send each server 19,000 datagrams/s, and its tunnel carries 6,000 to 9,000. Answers queue behind the retries.
20 and 100 machines had too few connections per machine to show it.

20 machines reproduce it with 50 server processes on each of 8, which gives each machine the fleet's number of connections.
All are killed under 500 calls/s per client, with a timeout of 2 s. The fix (ff55b94, cae7bfe) doubles the interval up to 1 ms
per silent connection of the endpoint. Each row is one trial; ranges cover four clients. The builds are 15 minutes of
other changes apart.

| Backoff limit | Timeouts of 3,000 calls | Probes | Failed calls, all clients | p50 | Simulator: datagrams/s to 400 dead servers |
|---|---|---|---|---|---|
| 32 ms | 326-367 | 15,400-18,900 | 7,031 | 134 ms | 17,194 |
| Up to 250 ms | 91-98 | 5,600-6,000 | 4,700 | 17 ms | 3,770 |

In a repetition 11 clients had 87 to 121 timeouts, and one had 852, which was not explained. The last of 50 processes on a core
listened 2 to 4 s after the kill, which is past the timeout. A limit of 500 ms was tried first, but the route search needs
up to seven intervals and must end within 2 s.

**This fixes only the client's side.** On 1,000 machines, 61 servers were restarted, twice. 61 silent connections give an interval
of 60 ms, or a computed 10,000 retries/s per server plus route probes. The servers listened after a median of 1.1 s. Their machines
then stayed 85 to 100% busy, their processes under 10%, and each ran 490 of about 3,000 calls. They held up to 8,700
connections for 600 clients, because each HELLO creates one. 70,021 and 69,076 calls timed out, and 31,310 and
25,998 ended as `server_overloaded`.

The missing bound is per server: an interval of about 250 us for each of its clients, remembered across connections so that it
applies to HELLO too. That leaves 128 clients per thread at 32 ms, and makes 1,000 wait up to 250 ms for a server's return.
It was not built. A restart of all 400 servers was not measured with the fix.

### Why transfers took 5 to 6 s

They got their fair share. A server carried about 25 MB/s for 36 saturating clients, and a 36th of that moves 4 MiB in 6 s. The
new controller made it worse, because a connection's small calls take about half of its share.

A connection with a transfer now counts as several (3bbe094). It multiplies its share by a weight and reports its rate divided by
it, so the others need no change. The weight is limited so that it gives at most a quarter of the link, and is 1 among four or
fewer senders. The simulated server has 36 saturating clients and a round trip of 1.2 ms:

| Maximum weight; share | 200 Mbit/s link | Server's CPU is the limit |
|---|---|---|
| 1 | 14.8 s | 3.0 s |
| 8; a quarter (chosen) | 3.8 s | 1.6 s |
| 16; a quarter | 3.0 s | 1.6 s |
| 16; a half | 2.5 s | 1.5 s |

Weight 8 cost the small calls 4 to 5% during the transfer. On 20 machines with 36 connections per server, one trial each, the
median transfer fell from 3.7 to 1.7 s, timeouts at 12 s from 2 to 0, and small calls from 749k to 704k/s. It is still a share:
among 600 saturating clients of these servers, a transfer would need over 40 s. That case was not run.

### 20 machines

8 servers and 12 clients, at e8329ff:

| Trial | Result | Protocol 1, on other machines |
|---|---|---|
| Peak | 962k calls/s, p99 214 ms, no failure | 841k |
| Light load with transfers | 151 MB/s, p99 41 ms | 217 MB/s, p99 35 ms |
| 300 processes into 50 Mbit/s, two servers | 12,900 and 13,400 calls/s, Jain 0.96 and 0.97 | 16,300-16,600 |
| Peak with 1% loss, duplication and reordering, and two servers killed | 8.1M calls, no violation | |
| Replicated ledger under faults | No violation in 327,474 calls; 21,334 updates verified after a restart | Not run |

The replicated run had 4 primaries, 4 backups and 12 clients for 55 s, with 1% loss, duplication, reordering, pauses, power loss of
clients, and partitions, also between replicas. 41,167 calls failed, 1,076 of them with an unknown outcome. The check covered every
execution and response, the balances of 160,759 updates, and the completion time of 83% of the calls that reached their deadline.

Every primary was killed at least twice and every backup at least once, two of them during a partition,
and then all eight got SIGTERM together. The longest gap in a pair's service was 4.2 s, with faults of 3 s. The replicas' own
traffic bypassed the relays, no server lost power, and the calls were too small to reach the credit limit.

### 1,000 machines

One run of 15 minutes, at 27b0920 with 0701f3b and 3bbe094 applied. It lacks two later rules of the controller: the smaller
minimum server window of adb4234, and the growth limit under heavy loss.

There were 400 servers and 600 clients, with trials of 4 to 6 s. Peak load kept 16 calls outstanding on each connection, and light load
was 1,000 calls/s per client. At peak load a server's core was 97% busy, and its process took 8%. No process exceeded 71 MB.

| Load | Loss | Calls/s | p50 | p99 | Failed calls |
|---|---|---|---|---|---|
| Peak | none | 9.6-9.9M | 340-390 ms | 1.1 s | 0.02-0.05% |
| Peak | 1% | 8.0-9.3M | 390-470 ms | 1.2 s | 0.01-0.4% |
| Light | none | 600k | 2.3 ms | 66 ms | 0 |
| Light, beside one 4 MiB transfer per client | none | 600k | 4.2 ms | 66 ms | 0 |
| Light, with 105,000 sessions per server | 1% | 600k | 2.3 ms | 80 ms | 0 |
| 300 x 32 calls into 50 Mbit/s; Jain's index 0.98 | none | 10,500-11,400 | 0.9-1.0 s | 1.2-1.3 s | 0 |

The transfers totalled 2.3 GB/s and took a median of 0.74 s. Under 1% failed.

| Peak trial | Calls/s | Per server | Calls per datagram | Probes | Resent | `server_overloaded` | Timeouts |
|---|---|---|---|---|---|---|---|
| No loss | 9.95M | 24,924 | 4.28 | 5.3% | 0.0% | 27,395 | 1,245 |
| No loss | 9.62M | 23,975 | 4.28 | 5.7% | 0.0% | 9,285 | 1,381 |
| 1% loss, while a command started on every machine | 7.98M | 19,986 | 4.30 | 10.4% | 3.3% | 1,140 | 6,067 |
| 1% loss | 9.34M | 23,485 | 4.25 | 7.9% | 3.1% | 169,775 | 7,490 |
| 1249c1d on the same machines, 1% loss | 11.1M | 27,803 | 3.92 | 0.9% | 2.3% | 0 | 2,219 at 30 clients |

The last row is one trial, with the records of all servers and 30 clients. So these machines were slower than the earlier ones, and
protocol 2 was another 16% slower on them, in its better trial. Probes may explain half of that: the tunnel pays per datagram, and
the first probe no longer waits for the tail of the delay.

The capped incast became fair and free of drops, but fell to 10,500 and 11,400 calls/s, although a simulated copy exceeds 90% of the
link. The cause was not isolated. Its two trials ran at once on two servers. Setting the cap reported an error, but the rates
resemble the capped ones of 20 machines, and an uncapped server there ran 69,000 calls/s.

The faults hit groups of 10 servers and 10 clients. The pause lasted about 20 s and the partition 25 to 60 s, because commands
reach 1,000 machines slowly. The mean rate was 6.8M calls/s, with recording. The other faults were 1% loss, SIGKILL of servers, and power
loss of servers and clients. Of 553,773,574 calls in 80 s, 10,386,903 failed, 200,950 of them with an unknown outcome. The executions of all
244,000 client-server pairs were verified, without a violation.

Two defects of the measurement showed too late to repeat the run:

- The script started each server twice, and on 339 machines kept the id of the process that failed to bind. The three trials
  that should have restarted all servers restarted about 61.
- The delay monitor stopped when any thread of a client exited, and a client now starts a short-lived resolver thread when a
  named server is silent. 5,776,078 completions after a deadline were not checked, and 6,562 were. On loopback the old monitor
  left 5,157 of 5,310 unchecked, and the corrected one none.

### 300 machines

One run of 12 minutes at e874062, with 120 servers, 180 clients and two capped servers. `docs/fleet.md` of commit f66760e has the figures.
Three or four endpoints per client gave each server the 600 connections of the larger fleet. These machines were faster: 1249c1d ran
42,000 calls/s per server against 27,800, so only ratios compare between the two runs.

| Open after 1,000 machines | Then | Now |
|---|---|---|
| Peak at 1% loss, relative to 1249c1d | 0.84 | 1.30, 1.23, 1.23 |
| Its probes | 8-10% | 1.2%, 0.5%, 1.0% |
| Capped incast on one core, calls/s | 10,500-11,400; 1249c1d about 17,000 on other machines | 17,682, 17,622; 1249c1d 18,294, 17,461 |
| Timeouts after an immediate restart | 70,021 and 69,076, for 61 servers | 606 and 1,098, for 120; 1249c1d 159 |
| Completions after a deadline that were timed | 0.1% | All |

The changes in between ([incast](incast-and-buffers.md), [probes](probe-storms.md), [admission](admission-control.md)) were not measured
separately here. 1249c1d also survives an immediate restart on these machines, so that row does not show that the backoff works. The
downtime of 3 s does, in one trial each: beyond the 90,000 unavoidable timeouts there were 38,000 against 129,000.

Each machine ran a script with fixed start times, which was the parent of every process that it killed. All 120 kills of a trial fell
within 30 ms. The loss-free trials all preceded those with loss, and 1249c1d always ran first in a pair of peak trials. The two
incasts ran at once, from the same machines. Sessions at scale, power loss and the replicated ledger were not repeated.

These results are worse than those of 1249c1d, and their causes were not isolated:

- Transfers beside small calls reached 1.06 against 1.84 GB/s, in one trial each, with the same small-call p99. Only p99.9 gained,
  58 against 92 ms. Nothing was resent, and the servers' cores were 69% busy.
- An immediate restart had more timeouts. The servers listened after a median of 0.07 and 0.12 s and at worst 0.63 s, against 0.02 and
  0.06 s. Probes were 20 to 21% of the clients' datagrams, against 8%.
- Peak load had more failures. With the warm-up, the loss-free trials had 32,047, 42 and 2, against 3, 105 and 107. One server made 29,630
  of the first trial's refusals. At 1% loss they had 4,844, 612 and 380, against 523, 316 and 106.

A repeated HELLO still creates a connection. At the start of a peak trial every server held over 1,100 for a few seconds, in both versions.

### Late timeouts

The first complete check of deadlines failed. Of 1,226,760 calls that reached their deadline, 12,198 finished more than the tolerated
20 ms late, after subtracting the measured delays of their process.

| Clients | Late calls | Worst lateness |
|---|---|---|
| 8 of the 10 that were paused for 4 s | 12,179 | 40 ms |
| 3 of the other 180 processes | 19 | 27 ms |

A connection expired its calls only when the scheduler ran it. A poll runs at most 16 due connections, each of which also transmits, and
the next poll first reads more responses. After a pause all 360 connections of a client are due, so the last timeouts wait behind the
new calls of the first. The fault checks on one machine have three servers, and cannot show this.

Loopback reproduces it with 120 servers on one vCPU, and a client with three endpoints, 16 calls per connection and a timeout of
0.5 s on another. Half of the servers are paused, and then the client for 1 s:

| Build | Runs | Time from SIGCONT to the last of 5,760 overdue completions |
|---|---|---|
| 1249c1d | 9 | 6-10 ms |
| e874062 | 15 | 17-59 ms |
| After running 16 connections, a poll expires the calls of all other due ones, at most once per millisecond | 6 | 8-13 ms |
| The same before running them (5b9bdea, chosen) | 12 | 7-11 ms |

The checker ran on six of these runs for each of two builds. It found up to 18 to 23 ms of lateness at e874062, with one failed run, and
9 to 18 ms with the fix. The fix was not repeated on separate machines, and whether the 19 late calls without a pause had the same cause
was not tested.

Every poll now takes the overdue calls from an index of the connections by deadline (feae3d8), which replaces that scan.

## Ranked control on 16 machines

Three alternating trials at MTU 1,500. ac73084 precedes the 200 us that transfers may queue in the hosts.

| Case | ac73084 | f66760e | 1249c1d |
|---|---|---|---|
| p99 of a light client beside 4 MB requests, 100 Mbit/s; 2.8 ms without them | 4.8 ms | 27 ms | 10 ms |
| Beside 4 MB responses | 5.8 ms | 30 ms | 16 ms |
| Rate of the transfers | 9.3 MB/s | 11.2 MB/s | 10.3 MB/s |
| Without a cap, beside the sender's own 1,000 calls/s: rate of the transfers | 11 MB/s | 54 MB/s | 25 MB/s |
| p99 of those calls | 11 ms | 39 ms | 12 ms |

An incast of 300 into 50 Mbit/s had equal goodput, with 66 timeouts in one trial.

## Rehearsals for the second protocol 2 release

Each had 8 servers and 12 clients, with 50 endpoints per client for 600 connections per server. Builds alternated on the same
machines. Hosts differ between rehearsals, so only the cells of one row compare.

| Case | Build | Machines | Result | f66760e |
|---|---|---|---|---|
| Peak, calls/s | 3441b46 | 3 server threads, 2-core clients | 2.64M, 2.56M | 2.75M, 2.77M |
| At 1% loss | | | 2.60M, 2.57M | 2.68M, 2.65M |
| CPU of a server process at that peak | | | 114-121% | 88-93% |
| Transfers beside small calls, MB/s | | | 201, 299 | 409, 466 |
| p99 of a light client beside 4 MiB requests, 50 Mbit/s | | | 9.4, 9.3 ms | 34, 22 ms |
| p50 under 10 ms after a restart of all servers | | | 0.9, 0.9 s | 0.4, 0.5 s |
| Peak, calls/s | 204e8fc | 3 server threads, 1-core clients | 963k, 976k | 1,023k, 1,009k |
| At 1% loss | | | 867k, 916k | 959k, 1,061k |
| 300 connections into 50 Mbit/s, calls/s; resent | | | 20,600-20,800; 0-2.8% | 20,500; 0-0.5% |
| Peak, calls/s | 67dcc37 | 1 core each | 601k, 562k, 513k | 616k, 600k, 607k |
| At 1% loss | | | 582k, 531k, 550k | 634k, 649k, 633k |

The pool's extra CPU also shows on loopback: 5.0 against 4.3 to 4.5 CPU seconds for 80,000 calls/s on three threads. The slower
restart was attributed to the lookup that precedes the use of a new incarnation, but no trial used addresses to confirm that.

The lower peak on one core is the client's. Three interleaved trials at 1% loss, in thousands of calls/s:

| Client | Server | Rate |
|---|---|---|
| f66760e | f66760e | 593, 586, 580 |
| f66760e | 67dcc37 | 597, 620, 541 |
| 67dcc37 | f66760e | 548, 530, 542 |
| 3441b46 | 3441b46 | 580, 531, 565 |
| 67dcc37 | 67dcc37 | 567, 528, 538 |
| The same with the earlier minimum server window and rule for full batches | 67dcc37 | 561, 586, 575 |

The library and the load generator, which now scans its 50 sockets, were not separated.

### What limits a transfer in the tunnel

A trace of one sender at 3441b46 showed a network round trip of 1.15 ms at least, 1.9 ms in the median and 3.7 ms at p99. One-core
machines also stall for 30 ms. The network window was the limit in 92 to 100% of the rounds. The median delay was about 0.75 ms at
18 and at 40 MB/s, and the measured jitter only 0.26 to 0.45 ms.

The guess was that this delay does not depend on the rate, so that a slightly larger target would fill the tunnel. It was wrong. With
`k` base round trips added to the target delay of 38732db, two trials each of requests and of responses gave:

| `k` | 1 core: MB/s | Small calls' p50, ms | 2 and 4 cores: MB/s | p50, ms |
|---|---|---|---|---|
| 0 (kept) | 15-36 | 2.0-2.7 | 23-48 | 1.3-1.9 |
| 0.25 | 19-29 | 2.1-3.1 | 34-69 | 1.4-2.8 |
| 0.5 | 21-40 | 2.3-3.1 | 34-82 | 1.7-2.8 |
| 1 | 48-52 | 3.0-5.0 | 115-126 | 2.8-4.8 |
| f66760e | 65-69 | 5.8-7.0 | 115-143 | 4.2-5.4 |

The delay rises with the rate, without a knee. Small calls rank above transfers, so the target stayed.

### Deadlines, and two errors of their check

| Clients under faults at peak load | Worst lateness | Calls over 20 ms late |
|---|---|---|
| 50 endpoints on one thread; 3441b46 | 44 ms | 4,800 |
| The same; f66760e | 38 ms | 5,067 |
| One endpoint with 400 connections; 5efe421, not paused | 0 | 0 |
| The same, paused for 4 s | 7-23 ms | 2,171, in 2 of 6 clients |
| The same, with the pause recorded exactly; 204e8fc | 0, which was false | 0 |
| The same with the corrected checker; 67dcc37, paused | 3.5-4.9 ms | 0 |

**An endpoint expires calls only when it is polled.** A thread with 50 saturated endpoints polled each every 30 to 50 ms. That is the
application's loop, so the user guide now states it, and the later trials use one endpoint, as the large fleet does.

**A paused client** completes its 6,400 overdue calls in its first poll. That took 17 to 24 ms, about a third of it for the heap growth
of their records, which ca0e704 then moved to slabs.

Sampling the process state misses the last 10 ms or less of a pause, so the trials changed to the exact interval, as on one machine.
The lateness then fell to zero, which 6,400 callbacks cannot reach. The monitor keeps sampling during a pause, and the checker added
those delays to the pause itself: a long pause excused any lateness, on one machine too. 67dcc37 counts them once. The last row thus
includes both the slabs and the exact interval, whose gains were not separated.

### Upgrade from f66760e

20 processes changed to 3441b46 one at a time, 1.5 s apart, with SIGTERM, under a closed loop at 1% loss. Of 38,080,027 calls,
30,229 were refused as `server_draining`. None had another error or an unknown outcome, and the executions matched.

The examples, the manual's samples and the C example of f66760e compile with GCC 12 and Clang 14, and the programs among them run.
The only change is `get_response()`, on eight lines. Its 46 Python tests pass unchanged. Key files from `crpc keygen` of 1249c1d and of
f66760e, with and without names, authenticate a new client to a server of f66760e.

## 1,000 machines at 17fb9af

[The manual of that time](fleet-figures-of-protocol-2.md) has the method. Starting the machines took 11 minutes and more than half of the run's allotted processor
time, so each case had one or two trials instead of three. Cells list the trials in order. Rates of calls come from all servers, and the rest
from 573 clients.

| Case | 17fb9af | f66760e |
|---|---|---|
| Peak, calls/s | 13.7M, 14.9M | 16.0M, 16.4M |
| Its p99; probes | 856, 554 ms; 1.5, 0.9% | 570, 537 ms; 0.4, 0.6% |
| Its failed calls | 223,313, 0 | 20,409, 33,763 |
| Peak at 1% loss, calls/s | **11.2M, 12.1M** | 15.2M, 15.2M |
| Its p99; probes | 864, 814 ms; 3.4, 2.5% | 671, 671 ms; 0.6, 0.6% |
| Its failed calls | 517, 3,206 | 19,094, 50,321 |
| Light load: p99; probes | 56 ms; 11% | 122 ms; 17% |
| Transfers beside it, GB/s | 1.65, 1.68 | 1.85, 1.72 |
| Transfers refused; timed out | 85, 114; 9, 6 | 15, 5; 11, 21 |
| Small calls' p99 beside them | 69, 57 ms | 59, 61 ms |
| Restart of all servers: timeouts; 99% succeed after | 3,723; 3.8 s | 12,778; 4.4 s |
| Faults: calls; timeouts; `server_overloaded` | 374M; 3.17M; 78k | 416M; 2.01M; 419k |
| Worst lateness; violations in the collected records | 5.2 ms; 0 | 11.5 ms; 0 |

**The rate under loss is a regression, and is open.** Each trial with loss kept 82% of the loss-free trial beside it, but the first of those was
disturbed. Against the clean one they kept 75 and 82%, where f66760e keeps 93%. The servers' cores were saturated in both builds, with the same calls
per datagram and nearly the same resent share. [Below](#the-rate-under-loss-on-20-machines) is what is known of the cause.

These parts of the measurement failed:

- The launch reached 47 machines too late for the warm-up. The first peak trial, of 17fb9af, therefore met tunnels that were being set up.
- The clients' records were copied about 10 s after the last fault trial. 27 had no summary yet, all of them among the 30 paused clients, and
  no time remained for a second copy. The checker reports them as `missing_summary` for 10,800 pairs, in both builds. Summarizing a paused client takes
  two to four times as long on 20 machines, which would explain it, but their state was not seen. The servers' check for repeated runs covers their calls too.
- The cap of 50 Mbit/s took about a minute to apply, so only the last of four incast trials had it, and its clients' records were not copied.
  That server, of 17fb9af, ran 19,200 to 21,200 calls/s from 300 machines.

The small cluster then repeated the missing cases at the same commit:

| Case | 17fb9af | f66760e |
|---|---|---|
| Incast, calls/s | 20,706, 20,746, 20,825 | 20,466, 20,538, 20,365 |
| Light client's p99 beside 4 MiB requests at 50 Mbit/s | 4.8, 5.6, 5.4 ms | 12, 23, 24 ms |
| Beside 4 MiB responses | 5.5, 5.5, 5.6 ms | 77, 19, 23 ms |
| Median time of those transfers | 0.79-0.83 s | 0.77-0.78 s |
| Worst lateness of six paused clients with 6,400 overdue calls | 12.5 ms | |

The compatibility checks above also passed at 17fb9af, as did `tests/chaos/run upgrade mixed` against f66760e.

### The rate under loss on 20 machines

With 600 connections per server, loss cost only 1 to 8%. With 1,080, on one-core machines, each connection carries about 60 calls/s with a
p50 of 0.2 s, as in the large fleet, and part of the deficit appears. Trials were interleaved at 1% loss. The second block ran on other machines.

| Client | Server | Thousands of calls/s | Probes |
|---|---|---|---|
| f66760e | f66760e | 575, 616, 607, 594 | 0.4-0.8% |
| 3441b46 | 3441b46 | 542, 538, 577, 591 | 0.2-0.6% |
| 17fb9af | 17fb9af | 499, 516, 525, 499 | 4.4-6.6% |
| 67dcc37 | 67dcc37 | 508, 515, 477, 538 | 3.5-5.4% |
| The same with the earlier rule for full batches | 67dcc37 | 517, 523, 540, 545 | 4.3-5.1% |
| With the earlier minimum server window | 67dcc37 | 524, 506, 518, 526 | 4.3-5.4% |
| With the earlier buffer estimate and incast floor | 67dcc37 | 526, 511, 528, 553 | 4.1-5.3% |
| 3441b46 | 3441b46 | 565, 609 | 0.5-0.7% |
| 67dcc37 | 3441b46 | 601, 565 | 0.2% |
| 3441b46 | **67dcc37** | 532, 510 | **4.4-5.4%** |
| 67dcc37 | 67dcc37 | 589, 556 | 3.4% |
| The same without the restart after a collapsed round trip | 67dcc37 | 513, 510 | 4.7-5.1% |

The guess was the client's smaller windows. It was wrong: all builds had 4.34 to 4.35 calls per datagram, and no client rule removed the probes.
**The probes follow the server's build,** whose mean rate was 9% lower in both blocks. The suspect is the changed overtaking
(9d8b842, 37f6cba), because answers out of order make a connection's round trip vary. Those commits were not tested singly.

This does not explain all of the large fleet's result. Here 17fb9af is 15% behind f66760e, against 20 to 26%. With 1,440 connections it
also sent 4% probes without loss, and kept 90% of its loss-free rate.
