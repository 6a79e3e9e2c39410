# Admission control

[One model for overload](overload-model.md) has since replaced most of these rules.

## The problem

Protocol 2 without admission control (commit 88bf574) refused only calls that had already expired. On real sockets, with
`bench/run overload/CASE --seconds 4 --runs 1`, 1% loss each way:

| Handlers | Peak, calls/s | 1.1x, 2,000 clients | 10x, 10 clients | 10x, 2,000 clients |
|---|---|---|---|---|
| Inline, 40 us | 23,000 | 17,300; 19% unknown | 23,500; 0.2% | 15,700; 41% |
| The same, awaiting a backup | 21,800 | 0; 79% | 574; 10% | 0; 41% |
| Worker pool, 10 ms | 1,580 | 1,580; 0% (the queue needs 10 s to fill) | 38; 92% | 127; 27% |

The cause is always the same. A standing FIFO queue hands out each call just before its deadline, so the work is done and the
answer is late. There are five such queues: the client's, the socket, the worker pool, the application's own, and a shared link.

Unless a figure says "real", it comes from `tests/overload` in the simulator. Ranges are over seeds.

## When is a queue overloaded?

| Option | Verdict |
|---|---|
| CoDel: the wait exceeds 5 ms for 100 ms | Not built. 2,000 closed-loop clients of a 40 us handler form an 80 ms queue, and all succeed within 1 s. So does a burst of 300 calls for 4 workers that takes 750 ms. |
| Refuse only what cannot finish | Goodput holds, but the queue stays at 80% of the budget, and a lost datagram cannot be recovered. 100 clients at 2x: 21 unknown outcomes per 100 successes. 2,000 at 10x: 14,300 calls/s, and 571 per 100. |
| **Late calls for 100 ms start it; then refuse at an eighth of the budget** | 0 and 0.6 per 100, at 23,300 and 21,800 calls/s. The price is one episode of late calls at the onset. |

Because the trigger is a missed deadline, a server that meets its deadlines never refuses. The same detector serves all five queues.

## Refused clients

Without a backoff, 2,000 clients at 10x leave 1,390 calls/s of 22,200: the server only refuses.

| Variant | Result |
|---|---|
| Any refusal doubles the interval | A client that has backed off holds old calls, which are refused first, so it backs off further. Jain index 0.41 among 52 clients; one client with 4 ms handlers gets 196 of 250 calls/s. |
| Only if the queue has not drained for a whole budget | Fixed 10 clients at 10x (13,800 to 24,700 calls/s), but not the fairness. Made redundant by the next row, and removed. |
| **Only a packet without an admitted call doubles it** | 0.77, and 250 of 250. |

With 12 us per datagram, which reproduces the real rates, and 2,000 clients:

| First interval, decay | 1.1x | 10x | Jain index over 6 s |
|---|---|---|---|
| 5 ms, 0.5 s | 17,100 | 19,800 | 0.74 |
| 20 ms, 0.5 s | 17,600 | 19,800 | 0.78 |
| 40 ms, 0.5 s | 17,700 | 19,900 | 0.76 |
| **20 ms, 1 s** | 18,200 | 20,600 | 0.58 |
| 40 ms, 1 s | 18,200 | 20,700 | 0.57 |

The choice trades short-term fairness among overloading clients for 4% of goodput.

One of 20 fresh seeds then showed a client of the worker pool with no successes at all. The pool's refusals drained its queue just
fast enough that nothing timed out, so it never shed, and its calls arrived with almost no budget. Every `server_overloaded` now counts
as a late call. Three such clients still had a Jain index of 0.33-0.94, because an eighth of each call's own budget favors fresh calls.
An eighth of the mean budget gives 0.48-0.97, and 0.70-0.73 instead of 0.58 above. Shares among overloading clients remain uneven.

## Light clients beside greedy ones

64 connections with 512 calls in flight each keep a queue of 7 ms at the smallest server window. No deadline is missed, so nothing
is refused, and light clients see a p50 of 7.4 ms and a p99 of 16.6 ms. Refusing the greedy calls would fail work that the
server can do. Moving their batches to a second queue gives 1.6 and 2.5 ms, with no failure and the same 422,000 calls/s.

Two wrong guesses:

- A packet that overtakes has a short wait, which the detector took for a short queue. 100 equal clients then had 32 unknown
  outcomes per 100 successes. Such packets now do not count.
- Light connections were also exempt from refusals. That passed in simulation at 4 us per datagram. On real sockets a datagram cost
  12 us, most of 2,000 clients counted as light, and none backed off: 9,600 calls/s and 66% unknown at 10x. Without the exemption,
  and with half of the time guaranteed to the second queue, it was 19,900 and 1.2% in the same 4 s.

## Transfers

50 closed-loop clients share a link that carries 14.3 of their messages per second, with a timeout of 1 s. The server cannot see
whether its clients share a bottleneck, so a fixed number of turns would throttle slow or distant clients.

**First design (commit 4d52e55): a limit as an experiment.** Cut the number of turns when a deadline is at risk, and double it
whenever the total rate falls by 15%. It finished 0 to 0.3 messages/s. The rate dips after every cut, while the remaining
congestion windows grow, so every experiment seemed to fail. It was measured only with the earlier congestion controller, under
which reservations finished 5.5 to 10.7.

**Second design: reservations.** Only a transfer that would miss its deadline at its own rate ever waits, so a wrong guess about the
bottleneck costs little.

| Admitted load, reservation | Pulls/s | Pushes/s | One burst of 50 pulls |
|---|---|---|---|
| No refusals, 2x | 10.5 | 8.7 | |
| 0.9, 1.5x | 10.5-11.7 | 10.5-11.5 | 11 |
| 0.7, 1.5x | 11.0-13.3 | 11.8-12.3 | 11 |
| 0.55, 1.25x | 12.3-13.5 | 13.3-14.5 | 5-7 |
| 0.55, 1.5x | 12.8-13.7 | 13.7-14.5 | 11 |
| 0.5, 2x | 13.7-14.0 | 14.0-14.5 | 11 |
| **The same, with an averaged total rate instead of a decaying maximum** | 14.2-14.7 | 13.7-14.5 | 11 |
| The same, but nothing waits | passes | passes | 0 |

Refusals carry the steady state, and waiting carries the burst. Reserving room for the oldest waiting transfer gained nothing.
At a round trip of 20 ms the result is 10.7-11.5 pulls/s and 12.0-12.8 pushes/s. With four server threads, each of which sees only
its own transfers, it is 10.5-13.7 and 12.2-13.8.

A fast client beside 20 that are hopelessly slow failed calls in 1 to 5% of runs. Three changes to the rule that exempts fast connections
did not help. A trace showed that its first transfer was judged after 60 ms, during slow start. With 160 ms, none of 200 runs failed.

Two states could last for ever, because refusals prolonged an overload while nothing was left to measure: an idle scheduler, and
deferred calls that hang. Refusals now prolong it only while measurements continue.

## Each mechanism disabled in turn

| Disabled | Effect in the test that fails |
|---|---|
| The onset delay, or its reset by a short queue | Pauses count as overload: 2,400 or 2,070 failures instead of 1,400 |
| Clock readings between runs | 4 ms handlers: 0 calls/s |
| The handler time, its cap, or the margin for the answer | A late handler starts; one stall disables a method; a whole batch is late |
| Sending a reply within a batch, or before a slow handler | An answer waits past its deadline |
| Shedding in the client | 9.8 unknown outcomes per 100 successes instead of 2.0 |
| The limit on deferred calls; its exit | 0 of 1,000 calls/s; 16 of 1,000 for calls that are only slow |
| The backoff of transfers; its single fragment; its use for pulls | 0 pushes/s; 9.8; 11.7 pulls/s |
| The query of a waiting transfer; the refusal of a late one | 9 and 355 unknown outcomes per 100 successes |
| Jumping to a doubled total rate | A burst finishes 6 instead of 11 |
| The memory share; the check of expected responses | Other clients get no large response |
| `malloc_trim`; emptying the large pool; emptying the small pool | Nothing of 128 MiB returns; nothing; 71 MiB |

Four rules failed no test and were deleted: the two named above, and two special cases of the scheduler.

## Real sockets, at commit b2d8b1d and before

`bench/run overload/CASE --rows ROW --runs 1 --cpus 20-23`: one run of 30 s each, on 4 vCPUs of a machine whose others were busy with
builds. Most peaks come from another run than their row: 21,900 calls/s for both 40 us handlers (up to 23,000 in shorter runs), and in 4 s
1,580 calls/s for the workers, 912 Mbit/s of requests and 896 Mbit/s of responses. A star marks a build before the last changes, among
them the mean budget.

| Case | Row | Goodput | Of the peak | Unknown |
|---|---|---|---|---|
| `inline` | 2x, 200 clients* | 21,500 | 0.98 | 0.06% |
| | 10x, 2,000 clients | 21,000 (19,600*) | 0.96 (0.897*) | 0.17% |
| | 1.1x, 2,000 clients* | 19,100 | **0.87** | 0.06% |
| `deferred` | 10x, 10 clients | 22,800 | 1.04 | 0.003% |
| | 10x, 2,000 clients | 20,500 (18,400*) | 0.94 (0.84*) | 0.20% |
| | 1.1x, 2,000 clients* | 16,700 | **0.76** | 0.28% |
| `workers` | 1.1x, 200 clients* | 1,570 | 0.99 | 0% |
| | 10x, 10 clients | 1,580 (1,320*, cause not found) | 1.00 (0.84*) | 0.05% |
| | 10x, 2,000 clients | 1,580 | 1.00 | 0% |
| `large-requests` | 200 clients* | 885 Mbit/s | 0.97 | |
| `large-responses` | 50 clients* | 887 Mbit/s | 0.99 | |
| | 200 clients | 855 Mbit/s | 0.95 | |
| `greedy`* | Light clients | p50 0.85 ms, p99 2.4 ms | | |

The server's RSS grew by 139 MB at most, and 33 MB at most stayed.

Two rows miss the target of 0.9. At 1.1x, each of 2,000 clients makes 13 calls/s, so a datagram carries 1.1 calls, against 3.6 at the
peak. At about 12 us per datagram, even a server that never refused would reach only about 19,500 calls/s. A deferred call costs further
datagrams.

The cost without overload is below the noise. In five alternating runs of 0.6 s, commit 112c0df reached 0.95 and 1.08 of its parent in the
two rows of `dense/7x1024`, and 1.05 in `fleet/server-core`.

250,000 queued calls with timeouts of 1 to 1.1 s completed at most 7 to 12 ms late in three runs on a real clock, and up to 38 ms late on
busy processors.

## Stalls that the simulation found

**A method stayed refused** (seeds 9057161 and 9076422 at b2d8b1d). The server's estimate of a method's response size decayed only when
its handler ran. While a lost connection held memory, it therefore refused all calls of that method until the idle timeout. The
estimate now expires after 1 s of refusals. Alone that would run every call and discard its response (3,709 in 5 s), so a discarded
response renews the estimate: at most 5 in 5 s with an inline handler. A deferred one of 100 ms admits further calls before its first
response, and had 27 discarded.

**The client drained its queue at 2 calls/s** behind such refusals. Failing calls at once during the backoff was not built, because a
closed loop would spin. A refusal now also fails the transfers that were already waiting. Applied to every refusal, a shortage of 200 ms
left none of 100 queued transfers. Applied only at the longest interval, over 90 succeed.

**An MTU search outlasted `give_up_timeout`** (seed 669485, which no longer failed at the commit tried). 96 directed cases with one fall of
the MTU did not reproduce it. A second fall during the bisection did, because the search never tested its current size again: each
remaining step took three losses at a collapsing window, 100 to 350 round trips in all. It now confirms the size after each failed step.
Ignoring stalls during a search was also built (638a4c6). With the first fix it changed none of 120 cases, and was removed.

**One lost probe let a connection expire** (seed 21006093), because the PTO could be half of `idle_timeout`. It is now at most an eighth.

**A key change delayed a timeout by one poll** (seed 6000092066). It returned an overdue call to its queue just after that had been checked.

**POLLs.** Skipping every second gap beside a transfer was a special case for one seed. Now a gap shortens the common backoff to a
sixteenth. The whole backoff would delay the lost outcome of a slow handler by up to 500 ms instead of 31 ms. The direct test drops the
fragment after each POLL with a filter, instead of relying on a queue's timing.

## Response memory of a client

Reserving room for the oldest waiting response made all servers wait for a silent or slow one. Allowing each connection one response
beyond the limit was rejected: 400 servers would make that 6.4 GB. A share alone does not help if one response takes most of the limit,
so a server that is silent for 100 ms also yields its memory. Its responses stay in the server, so only the pulled bytes are lost.

## Retries after an outage

The test has 600 clients at 4 calls/s with a timeout of 2 s, and a server that pays 110 or 170 us per datagram. Probes and HELLOs every
32 ms exceed that capacity, so the answers stay late and draw more retries. A pause was worse than a restart: the server answers one
probe per queueing delay, and the round-trip estimator treats that sample as an outlier.

The earlier plan was 250 us of interval per client of the server. It was not built. The ack counts only the clients that were active in the
last 100 ms, a new client knows no count, and every outage would end up to 250 ms later. Instead, no interval is shorter than the delay of
the server's latest answer, which costs nothing while answers are prompt.

| Time until 90% of the calls take under 100 ms | 110 us, before | after | 170 us, before | after |
|---|---|---|---|---|
| Restart after 0.3 s | 2.5 s | 1 s | over 6 s | 2.5 s |
| Restart after 1.1 s | 3 s | 1 s | over 6 s | 2 s |
| First start, with the clients waiting | 0.5 s | 0.5 s | 1.5 s | 1 s |
| Pause of 0.3 s | over 6 s | 2.5 s | over 6 s | 5.5 s |
| Pause of 1.1 s | over 6 s | 3 s | over 6 s | 5 s |

One seed, in steps of 0.5 s. After the longer restart at 110 us, 419 calls fail instead of 7,734. What remains is the backlog of the probes
that were sent before any answer. This was not repeated on separate machines.

## Transfers beside overloading small calls

A transfer has at most 90 KB in flight on a busy server, and each round trip waited 12 to 125 ms. The table counts the successes of six
4 MB requests with a timeout of 1 s, beside small calls with the same timeout at 2 to 3 times the capacity of a 40 us handler. Each cell
is for a connection of their own, and for a shared one.

| Cumulative change | 200 clients | 1,000 or 2,000 clients |
|---|---|---|
| None | 0; 0 | 0; 0 |
| Transfers count as light, up to a quarter of the time | 6; 3 | 0; 0 |
| Their acks leave before the next client's handlers | 6; 6 | 4; 4 |
| Light batches also leave the socket, and transfers overtake them | 6; 6 | 6; 6 |

The wait of a sealed ack is not in its `ack_delay`, so the client took it for a network queue and cut its window to one datagram. And
most clients that back off count as light, so serving those straight from the socket left the queue there.

On real sockets (`overload/replication`, one run of 12 s each, 400 Mbit/s offered):

| Cumulative change, Mbit/s | 1.1x | 2x | 10x |
|---|---|---|---|
| None | 77 | 48 | 60 |
| The three above | 354 | 246 | 139 |
| The small calls of a connection do not count against the transfers' share | 360 | 240 | 363 |
| Large requests skip the round-robin of the client's sessions | 397 | 400 | 409 |

On one of 20 seeds, the small request for a large response was refused 13 times in a row, so the server never learned its size. A method that
has not run for a second now counts as a transfer.

The price is small-call goodput: 71,000, 78,000 and 81,000 calls/s instead of 85,000 to 88,000.

**One deficit round-robin** over retransmissions, small calls and bulk was not built, so this is an argument and not a measurement. A
round-robin in the client orders what is ready to leave on one connection. The failures above came from the server's queue, behind other
clients, and from the wait for admission. The other share rules bound bytes in flight, socket occupancy and slots, which a send order does not
bound. It could replace only the counter that gives bulk every fourth paced departure, which is shorter than its deficits would be.

## Goodput just above the capacity

Running all rows showed a worse miss than the known ones: 10 clients got 16,300 and 15,400 of 24,000 calls/s at 1.1x and 2x, because
they all backed off at once and left the server idle. The table has the simulated share of the peak, at 12 us per datagram.

| Variant | 10 clients, 1.1x | 200, 1.1x | 2,000, 1.1x | 2,000, 2x |
|---|---|---|---|---|
| Before | 0.83 | 0.91 | 0.76 | 0.79 |
| Backoff of at most 1 ms per client | 0.96 | 0.92 | 0.76 | 0.79 |
| And calls are collected for the backoff interval | 0.95 | 0.92 | 0.79 | 0.80 |
| Instead for 7/16 of the timeout, during 1 s after any refusal | 1.00 | 0.98 | 0.79 | 0.79 |
| And a batch whose calls were all shed sends no watermark | | | 0.80 | 0.84 |
| And during 4 s, with watermarks after 1 s instead of 250 ms | | | 0.83 | 0.86 |
| **0.5 ms per client; 3/8 of the timeout during 1 s** | 1.02 | 0.97 | 0.80 | 0.84 |

Collecting for more than 50 ms kept calls slow for another second after an outage.

With 2,000 clients the target of 0.9 stays missed. A profile at 1.1x has 77% in the handler, 17% in the kernel and about 4% in crpc. The target
needs over two calls per datagram. At 13 calls/s per client, that means holding a call for about 80 of its 100 ms, which leaves no time to
recover from a loss.

With four server threads on one link, 7 of 20 seeds missed the test's limit (6.5 to 12.5 pulls/s). A thread that limits its transfers loses rate
to the others, took a halved rate as proof that its transfers share no bottleneck, and admitted all again. With a quarter as the threshold the
range is 11.8 to 13.5.

## Failover

The p99.9 of 13 to 15 ms for the healthy server's calls did not reproduce on seven vCPUs without other work: b2d8b1d had 1.5 to 4.5 ms, and protocol 1
0.9 to 3.1 ms. A log of slow polls did find work in proportion to the backlog. When the server returned, one poll moved up to 256 KiB of cold calls
into fresh pages, which took 0.5 to 1.1 ms and about 90 page faults per connection. With 16 KiB per poll, the median p99.9 of `failover/kill` fell
from 4.0 to 2.8 ms and from 3.2 to 1.8 ms, in two sets of five alternating runs. `pause` did not change (1.8 and 1.9 ms).

## Each mechanism disabled again

Of 90 rules of admission, backoff and shares, 29 failed no test of `tests/{core,path,overload,scale}`. Three were deleted: the stall exemption
above, a reset of the slow-transfer flag, and a path that spared transfers the copy. The other 26 now each fail a test. About half of those are unit
tests, which show that a rule works and not that a workload needs it.

## Real sockets after these changes

One run of 30 s per row at d99b022, on four vCPUs, as a share of the peak (23,300 calls/s inline and 23,100 deferred).

| Clients | Inline: 1.1x, 2x, 10x | Deferred: 1.1x, 2x, 10x |
|---|---|---|
| 10 | 1.02, 0.97, 1.01 | 0.98, 1.00, 1.01 |
| 200 | 0.95, 0.97, 1.00 | 0.94, 0.91, 0.99 |
| 2,000 | **0.82, 0.82**, 0.92 | **0.80, 0.82, 0.89** |

b2d8b1d had 0.77 and 0.75 at 1.1x with 2,000 clients on the same day.

Of a million fresh simulation seeds, one failed: the key change above. `ClientsBeyondMemoryLimitKeepLinkUseful/Push` still fails on seed 10 of 20, with
12.6 instead of 12.9 messages/s. The link is full, but about a tenth of the seven concurrent pushes time out. Their summed demand is
half of the link, so turns do not start. Unequal shares of the congestion controller are the likely cause.
