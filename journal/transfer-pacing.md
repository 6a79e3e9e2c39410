# Pacing transfers in the hosts

Transfers that saturate a thread queue in its socket, ahead of small calls. The [first answer](ranked-control.md) was a window that kept
their delay in the hosts at 200 us. It had two faults.

- **It shrank batches.** With 32 senders each window held a few datagrams, which cost several times as much per byte. The rate fell to a
  quarter, and the queue remained. The batches also raised the batch delay, for which small calls then waited.
- **It could not tell whose queue it saw.** Beside a queue of small calls it starved the transfers. A minimum window, a switch at 1.5 ms and an
  assumed number of clients per socket each patched one case of that.

Figures are from loopback at MTU 1,500 and 1% loss, with one server thread, on a machine that also compiled. Variants alternated.

## The model

`BulkDelayController` limits the rate and leaves the batches whole. It integrates the wait of a socket's bulk batches into an interval per
64 KB, which the acks of those batches carry. The interval includes the batch's own wait, so the senders fall into turns. It stops growing when the
socket's transfers are down to 250 MB/s: the queue then has another cause. A client does the same for the responses that it pulls.

A light client beside senders of 1 MB messages; p50 and p99 in us, and the transfers' rate in MB/s; medians of three runs of 0.8 s:

| Senders | f66760e | Window (3441b46) | Interval (38732db) |
|---|---|---|---|
| 1 push | 37, 167; 2,047 | 40, 159; 1,975 | 24, 89; 2,166 |
| 8 pushes | 52, 323; 2,477 | 110, 389; 612 | 52, 286; 2,101 |
| 32 pushes | 835, 1,474; 1,985 | 1,081, 1,916; 590 | 40, 348; 1,405 |
| 8 pulls | 161, 1,015; 2,116 | 94, 483; 2,203 | 60, 294; 2,363 |
| 32 pulls | 235, 606; 1,741 | 1,130, 2,047; 397 | 50, 344; 1,447 |

One run of the 32 pushes had a p99 of 1.9 ms.

## Each part

| Part | Without | With |
|---|---|---|
| The interval, in the simulator: added p99 beside 32 pushes, and 32 pulls | 13 and 2.4 ms | Under 0.5 ms |
| The minimum rate, in the simulator: 8 transfers beside saturating calls | 106 MB/s | Over 210 MB/s |
| The small calls' batch delay counts only down to that rate: one push, and one pull, beside 75 saturating clients (1249c1d: 26 MB/s) | 26 and 32 MB/s | 125 and 226 MB/s |
| The client's side: p50 beside pulls from 8 servers, and their rate; medians of six | 165 us; 1,800 MB/s | 90 us; 1,410 MB/s |
| Bursts at the link's rate instead of the flow's: added p99 of `isolation` seeds 3 and 36 | 986 and 573 us | 293 and 254 us |
| The network's part of the window is at most twice what it holds: seed 1 | 1,773 us; 8.9% drops | 315 us; none |
| A batch counts as at least 30 us toward the minimum rate: seed 37, where jitter defeats GRO | 1,806 us | 370 us |
| Pulls from many servers share the minimum window: failed seeds of `PullsFromSlowAndFastServersDropLittle` | 3 of 40 | 0 of 60 |

The row of seed 1 was measured with a factor of 1.5. Of `isolation` seeds 1 to 40, which were used for tuning, 38 meet the target for p99 instead of 32.

**The price.** 75 transfers beside saturating small calls now get 250 MB/s together instead of 1,300, and the small calls get twice their former rate.
A simulated client that pulls from 32 servers keeps only half of its rate. Two simulated incasts at over 20 Gbit/s into queues under 60 KB drop 5 and 10%
instead of under 1.5%, because the target now covers a burst of 20 us for any number of senders.

## What failed

- **Removing the hosts' delay from the transfers' network target.** At 5M calls/s a cold start leaves hundreds of flows cwnd-limited. Each then has a target of
  under 200 bytes, which is less than the timestamps' noise, so windows stay at a few datagrams and saturate the hosts: p99 was 40 to 300 ms. A flat 20 us
  recovered in most runs but not in all. The term stays, bounded at 200 us and by the server's interval, and no longer depends on the number of clients.
- **Reporting the number of transfers** in spare bits of the ack, and dividing a byte budget by it, was dropped on paper: it shrinks batches too.
- **A second `BatchDelayController`** worked, but needed a count of the active transfers for its limit. The minimum rate needs none.
- **Deleting the smaller window beside a connection's own small calls** raised their p99 from under 130 to 200 us in the simulator. It stays, and grows with the
  round trip to keep the minimum rate.
- **Waiting for half of the window** before a batch, not a quarter, helped one seed and failed four tests.
- **An interval per connection on the client,** so that its servers would fall into turns too, changed nothing.
- **A faster estimate of jitter** from consecutive samples found only a quarter of the delay of a tunnel between virtual machines. That delay rises with the rate,
  so transfers there still get a quarter to a half of the rate of f66760e, and small calls about a third of its latency. See [the fleet](fleet.md).

## Against earlier commits

Commit 17fb9af, alternating with the others on an idle virtual machine (family 25); `bench/run CASE --against DIR`. Medians (worst) of three.

| Case | 17fb9af | f66760e | 1249c1d |
|---|---|---|---|
| `isolation/short`, p99 beside one sender; alone it is 0.09 ms | 0.27 (0.27) ms | 2.03 (2.36) | 0.27 (0.27) |
| Beside 8 senders, on their connections | 0.64 (0.74) ms | 1.36 (1.43) | 7.3 (7.7) |
| Beside 8 pulls | 0.37 (0.41) ms | 1.44 (1.52) | 7.1 (7.3) |
| `incast/short` at 8367394, 12 threads: goodput and drops, in two sets | 92%, 2.1%; 93%, 1.6% | 88%, 12%; 89%, 14% | 89%, 2.5%; 88%, 2.3% |
| The same at 17fb9af, while the host withheld the vCPUs for 43 s of 776 | 57%, 16% | 76%, 16% | 77%, 4.4% |
| `recovery/short`, one run: the last failure after a pause, and after a spike | 39 and 23 ms | 3.0 and 2.4 s | None, and 47 ms |

The contended incast is worse than in both earlier commits, and its cause was not found.
