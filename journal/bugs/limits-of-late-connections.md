# Open: a late connection's limit ends too early

**Found by** model testers, with `crpc-simulate --replication` and `crpc-simulate-control transfer-load`. The rules are in [the grants for transfers](../transfer-grants.md).
The server limits only connections that were late, for four timeouts, and each call renews the limit while the throughput holds. All figures are from virtual time.
[A later entry](../overload-goodput.md) has the causes and fixes of the starving client, the slow connection and the short responses below. Only the limit that ends too early is still open.

## Fixed: it never ended

**Symptom.** Seed 700229 of the replication simulator, at 0eb7586, had a call refused after the recovery: "too many large messages are in progress". f3587cc refuses nothing on a mostly idle link.
That seed passes since, and so do 6,000 fresh ones at bf014cb. The cause remained where a response is nearly always in progress.

One client makes 10 calls per second for 800 KB, with a timeout of 1 s, on an unlimited link. It is paused once for 1 s. Successes per second during the next 21 s:

| Round trip | Handler answers at once | After 400 ms | After 400 ms, without the pause |
|---|---|---|---|
| 40 us, 2 ms or 10 ms | 10 | 10 | 10 |
| 20 ms | 10 | **6.7 to 7.0** | 10 |

**Cause.** The measured throughput is the client's own load, so it never halves, and a lone late connection is a majority. The limit thus renews itself. The pending deferred calls count
as backlog, and with a handler that takes over a quarter of the timeout, they alone exceed the admission limit.

**Not built.** Without renewal, overloads relapse. Exempting a lone connection would leave the bug for two. A limit that loosens until a transfer is late again would make transfers late in every lasting overload.

**Fix.** Only lifting the limits shows whether an overload lasts, and the relapse costs more with more connections. Limits are therefore renewed for four timeouts per other late connection,
and at most 60, after the last late transfer of any connection. A lone connection gets no renewal. On 30 fresh seeds of `transfer-load` the mean goodput stayed at 94.0%, and the worst went from 82.5 to 81.1%.
With 16 or more late connections, such refusals can still outlast their cause by 64 timeouts.

**Tests.** `LimitedConnection.RefusalsOfSlowDeferredResponsesEndAfterAPause` and `RefusalsOfSeveralClientsEndAfterAPause`. The [refusals beside a hung thread](hang-recovery-under-cpu-shortage.md) have the same message; whether they have this cause is not known.

## Mostly fixed: late connections starved

**Symptom.** A model tester ran seven clients through `tbf` at 200 Mbit/s, with a timeout of 2 s. Four fetched 1 MiB, and three sent and fetched 1 MiB. One or two of the three were refused for 8 to 26 s without a success.
Virtual time showed it only once a pause had made such a client late: it then finished 0 calls in 24 s on most seeds.

**Causes.** The request and the response divided the call's time by their sizes. A two-way call thus needed half the backlog at which one-way calls kept the link.
And connections that were never late are not limited, so their backlog alone could exceed every late connection's threshold.

| Variant | Result |
|---|---|
| The response counts the whole time | Two-way calls still starved beside large requests, with 24 clients |
| Both directions count the whole time | None starved in virtual time. With real processes, clients still went 3 to 12 s without a success |
| **That, and a connection's only transfer counts one message per other connection** | The longest gap in six runs with real processes was 1.8 s |

**Cost.** 200 connections with 64 KiB each way keep about 280 calls/s instead of 330, of 440. The mean of `transfer-load` on 30 seeds went from 94.0 to 93.8%.

**Open.** With 24 clients, one finished 0 or 1 calls in 8 s on 2 of 11 seeds. The cause is not traced; admission keeps no order among refused connections. The test is `KnownIssue.DozensOfClientsAllProgressOnAnOverloadedLink`.

## Open: a slow connection gets the others refused

`KnownIssue.LongResponsesKeepTheGoodputWithEverySeed` failed on 6 of 40 seeds, before the change for starvation. In the traced seed, transfers queued in their clients until shortly before their deadlines, where they need any rate.
The granted rates reached twice the throughput, and nearly all connections became late. For 200 ms the server was then idle and refused almost every call, while the remaining transfers moved at 10 MB/s. Why they stay that slow is not traced.

| Variant, none kept | Seeds of 40 under 850 calls/s | Worst |
|---|---|---|
| Unchanged | 6 | 486 |
| Admission uses at least the throughput at which the connection became late | 2 | 668 |
| A limit ends as soon as the throughput has halved | 4 | 706 |
| Every late connection gets a GRANT | 6 | 678 |
| Every transfer past half of its timeout gets a GRANT | 2 | 770 |

## It ends too early

**Symptom.** Seeds 880017 and 880020 of `transfer-load` kept 77 to 78% of the goodput, against a target of 80%. At bf014cb they keep 83% and 80%, and 1 of 30 fresh overloads misses.
With 370 clients that each make one call in eight timeouts, a link at twice its capacity keeps 61%. With 20 clients it keeps 95%.

**Cause.** The limit of such a client ends before its next call. That call is admitted, and uses the link until it is paused or times out.

| The limit lasts | Seed 880017 | Seed 880020 | Worst of 30 fresh overloads | 370 clients | Recovery after a pause |
|---|---|---|---|---|---|
| 4 timeouts (now) | 83% | 80% | 77% | 61% | passes |
| 16 timeouts | 97% | 90% | 89% | 69% | three tests fail |

Recovery ranks above goodput, so the limit stays at four.

**Since [a later fix](overloaded-large-responses.md),** a late connection is limited again when it returns, and the 370 clients keep 67% instead of 54%. What remains is the first call of each client, and the call after a success.
Limiting first calls too gives 95%, but the server cannot tell such a client from one with its own link.

**Wrong guess.** Jain indices of 0.37 and 0.50 on those seeds looked like starvation. A client finishes only about one call in the measured interval, and equal Poisson shares with a mean of 1 give 0.5.

**Test.** `KnownIssue.TransfersOfManyRareCallersKeepTheLinkUseful`.

## Short responses on a long path

40 clients offer 4,800 calls per second for 30 KB, with a timeout of 100 ms and a round trip of 10 ms. 960 fit the link. On 30 seeds, 429 to 634 succeed, so
`ShortResponsesWithShortTimeoutsKeepTheLinkUseful`, which requires 480, fails on one. That seed is only the tail of a distribution whose whole range misses the target of 80%.

The link is a third idle, and only 2% of the admitted calls time out, so too many are refused. An admission load of 0.33 or 0.5 instead of 0.25 leaves the mean near 580, and without any limit 3 calls per second succeed.
The cause is not traced further. The client's `TransferBackoff` is the next suspect: it fails 1,460 calls per second without sending them.

**Test.** `KnownIssue.ShortResponsesOnALongPathFillAnOverloadedLink`.
