# Admission control

The result is the Overload section of [docs/architecture.md](../docs/architecture.md#overload).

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

## Real sockets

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
