# One monitor for every queue

## The problem

Five detectors decided whether a queue was overloaded: for the socket and the workers, deferred calls, transfers, a session, and a connection with its transfers.
Each inferred it from other calls, and most known issues of overload were verdicts that reached the wrong calls or outlasted their cause.

The simulator could not judge a replacement: a server without overload control met the targets of 459 of its 480 scenarios, against 461. It now has the families `deferred`, `workers`,
`late-responses` and `transfer-load`.

## The first attempt

One `QueueMonitor` took the longest missed timeout as its unit, and all refusals of started requests and all yielding were deleted. It broke five tests, and the new families showed worse.

| Regression | Cause | Remedy |
|---|---|---|
| `transfer-load`: mean goodput 67% instead of 83%, and 1% at worst | A small call of the same method reported a "short wait", which ended the onset | The backlog reports its own load, once per sample of the throughput |
| At ten times the capacity, 8 of 30 seeds lost goodput, one 86% of it. A pause counted as an overload on 28 of 30 | A call that had spent its time in the client was late in any queue, and set a tiny unit | The socket counts a late call only behind a queue of an eighth of the median timeout. A minimum of 10 ms for onset and expiry left 5 and 4 of 30 |
| Slow deferred calls that do not queue stayed limited | Refusals lower the throughput, which lowers the limit | The overload ends when the throughput falls to 60% of its peak, as before |
| A burst of 50 transfers, of which 14 fit, finished none instead of 8 | Equal shares make all of them late | Below |

## Transfers

Yielding could not be deleted: only the server sees all deadlines, and it cannot refuse a response. Three alternatives were rejected on paper. A lottery in the clients misses 8 of 14 by chance on about
a quarter of the seeds. Announcing responses one after another delays feasible bursts, and lets slow clients block others. The ordinary interval is at most 65 ms per batch, too short for a slow link.

One selection now replaces the pooling of rates, the refusal of infeasible requests and that of requests about to time out. By deadline, the server takes the transfers whose needed
rates fit its throughput, and the rest yield. A request that never sent its last bytes is `not_executed`, so it needs no refusal.

`crpc-simulate-control transfer-load`, seeds 1 to 60:

| Variant | Scenarios that meet all targets | Mean goodput | Worst goodput | Worst `unknown` |
|---|---|---|---|---|
| Before | 44 | 86% | 40% | 49% |
| Monitor and selection | 52 | 85% | 37% | 1.1% |
| The same, refusing excess requests | 53 | 85% | 37% | 0.5% |
| The same, without yielding (fails the burst) | 54 | 86% | 37% | 0.5% |
| Selection, and transfers count from 16 KiB instead of 66 KiB | 57 | 90% | 72% | 1.1% |
| **That, and only transfers behind schedule yield** | **60** | **91%** | **84%** | **0.5%** |

Three exceptions each repair a test. A connection that holds most of the backlog is left to its client, or its high-priority calls and the small calls of its method are refused.
Nothing yields if the selected transfers need under a quarter of the link, as those without a deadline do. A transfer in the first quarter of its timeout does not yield, or slow clients stop a fast one.

With six samples of the throughput per timeout, the burst finished 7 transfers instead of 8 on 5 of 60 runs, against none before. Rate margins of 1.08 to 1.3 did not help.
With eight samples the selection starts earlier, and 1 of 80 runs misses. That also raised the goodput of `transfer-load` in the last table from 23 to 24 of 24.

## Late outcomes

Responses of deferred calls now predict the response size, their loss is measured from the server's packet numbers, and a round includes the handler's time. On `late-responses`, seeds 1 to 40, the scenarios
that keep 80% of the goodput rose from 14 to 26 of 26, and the mean of `unknown` fell from 16% to 1%. Few clients with slow handlers remain a [known issue](../README.md#known-issues).
Charging those responses to the window was better for them, but a load step of slow calls then blocked the inline calls of their connection.

## Heavy loss

Above 20% loss a flow fell to one datagram and a gap of 1 ms, and its client shed calls as `server_overloaded` while the server was idle. Small calls that see no queue and are in no incast now
keep one datagram per round trip, and a shed call ends as `timeout` with the loss rate in its message. Failed calls with a timeout of 100 ms, in virtual time:

| Loss | Clients, calls/s | Before | After |
|---|---|---|---|
| 33% of requests | 1, 20,000 | 14% | 0 |
| 50% of requests | 20, 20,000 | 84% | 0 |
| 33% each way | 1, 20,000 | 77% | 27% |
| 50% each way | 1, 2,000 | 38% | 0 |
| 50% each way | 20, 20,000 | 97% | 60% |

Dropping the gap in an incast too changed none of these by more than 4 points. The status `unavailable` was tried first; it means that a handler refused, and the simulator's checker said so.

## Fresh seeds

Seeds 770001 to 770030, which no tuning used. All 14 families together meet their targets in 373 of 420 scenarios, against 361 before. The other families moved by at most one scenario.
"No monitor" is the new code with a monitor that never reports an overload; it meets 62 of the 150 scenarios of the five families here.

| Family and goal | No monitor | Before | After |
|---|---|---|---|
| `overload`: `unknown` under 1%, of 30 | 7 | 28 | 27 |
| `deferred`: goodput, of 21 | 0 | 16 | 16 |
| `workers`: goodput, of 22 | 22 | 22 | 22 |
| `late-responses`: goodput, of 23 | 13 | 9 | 17 |
| `late-responses`: `unknown`, of 23 | 2 | 3 | 11 |
| `transfer-load`: goodput, of 24 | 1 | 21 | 23 |
| `transfer-load`: `unknown`, of 24 | 23 | 18 | 24 |

`workers` does not tell the variants apart: the pool's refusal of late calls suffices there.

Still open: at eight times the capacity, a queue in the application grows for 1.5 timeouts before the first refusal, and then serves late calls for about ten. A prediction would refuse feasible load steps.
With 100 clients and a timeout of 100 ms, no call succeeds from 0.2 to 1.2 s after the onset (seeds 1 to 3).

Two regular tests pass with their default seed, but not with all others. Their causes are not traced.

| Test | Seeds that miss | Result |
|---|---|---|
| `WithheldCallsSucceedAgainAfterASpike` | 9 of 80 | 34 to 136 of about 3,000 calls fail; the limit is 30 |
| `OneBurstFinishesMostOfWhatFits` | 2 of 80 with requests, none with responses | 7 transfers finish; the limit is 8, and 14 fit |
