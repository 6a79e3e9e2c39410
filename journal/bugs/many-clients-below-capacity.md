# Calls fail below capacity with thousands of clients

**Found by** a model developer's benchmarks: a quarter of the calls of 2,000 clients with timeouts of 3 and 20 ms at 70% of the peak rate
([overload](../overload-collapses.md)), and 16% on 100,000 connections in `bench/run sessions`.

Such clients cannot share a datagram among calls, so the server's capacity is below the peak, which is measured with full datagrams. Calls also failed below that lower capacity.

## Fixed: a PTO longer than the timeout

**Cause.** A client with 25 calls/s has few round-trip samples, and took the first behind the others' handshakes. Its PTO stayed above the timeout, so one lost datagram failed a call.

**Fix.** The first probe leaves after at most a quarter of the timeout, or twice the latest round trip if that is longer.

| Failed calls of 2,000 clients, two seeds, 1% loss, from 0.2 to 0.4 s of virtual time | Calls | Before | After |
|---|---|---|---|
| 20 ms, 90% load | 22,300 | 30 | 0 |
| 3 ms, 80% load | 18,800 | 15 | 2 |
| 2 ms, 90% load | 21,200 | 77 | 4 |

**Cost.** A call with a timeout under 128 ms can send one earlier probe into a queue that has just formed. Limiting the second probe too gained nothing.

**Test.** `OverloadScenario.QueueThatHasEndedDoesNotDelayProbesBeyondTheTimeout`.

## Fixed: short overloads at 90% load

After a warm-up of 1.5 s, a queue that arises by chance still becomes an overload of up to 75 ms. In 200 ms of three seeds, 0 to 3.7% of the calls failed with a timeout of 2 ms
(0 to 4.1% before the fix), and 0 to 9.3% with 20 ms (0 to 7.2% before). None failed with 100 ms, or with 3 ms at 80% load. Probes probably lengthen that queue, as below; this was not isolated.
A lost HELLO also fails a first call with such a timeout, because it is repeated only after 2 ms.

**Failed attempts** in the server, on the test's seed, where 3.7% fail. Refusing no call for overload failed 13.1%, and sparing sparse connections 13.0%. Refusing without a retry time failed 3.8%.
So the refusals shorten the overload and do not cause it.

**What remained** was 9 failures in 127,000 calls of 12 seeds. Of six traced ones, two had waited 0.75 ms for the batch delay, so their first probe, 1 ms later, came too late. The others lost a datagram,
and their copy was lost too or met a queue of 0.9 ms. Counting the probe's time from the submission would save the first kind, a third; the test needs a quarter of today's rate to pass on most seeds.

**Earlier or more copies fail too.** Failed calls per 10,000 on seeds 1 to 4, against a limit of 1:

| Variant | Failed |
|---|---|
| The first probe after half of the timeout, as now | 2.8, 0, 0, 0 |
| After 0.375 of it | 299, 0, 0, 0 |
| After 0.45 | 1.9, 0, 0, 0 |
| After 0.55 | 4.7, 1.9, 0, 3.8 |
| Three or four probes carry copies | 2.8, 0, 0, 0 |

The queues that matter here are below the 4 ms from which an [answer counts as late](../late-answers.md).

**Fix.** The first probe leaves after half of what the batch delay has left of the timeout. Only the calls that have waited probe earlier, so a chance queue draws few more probes. Failed calls per 10,000, in 600 ms of each seed:

| Variant | Seeds | Mean | Worst | Seeds above 1 |
|---|---|---|---|---|
| Before | 72 | 0.53 | 1.9 | 5 |
| **Chosen:** half of the wait is subtracted, up to half of the batch delay | 72 | 0.20 | 0.9 | 0 |
| All of the wait is subtracted | 72 | 0.20 | 0.9 | 0 |
| Each request has a copy in its GSO batch | 12 | 10 | 80 | 2 |

The copies raise the load of a server that is already at 90%. The chosen variant was not run on real processes. A call that loses two datagrams can still miss such a timeout.

**Test.** `OverloadScenario.TwoThousandClientsWithShortTimeoutsFailNoCallBelowCapacity`.

## Partly fixed: 100,000 connections

The case has two states. On a shared machine, 11 of 12 runs of 3 s failed at most 0.002% of their calls and one failed 3%. Two runs of 10 s failed 43 and 58%, with half of the calls resent and over
1.5 million datagrams dropped at the socket.

**Cause,** from a model in virtual time. Every waiting call has its own connection, which probes at least every 32 ms, and a probe costs the server a batch. Once a queue has formed, the probes keep it full.
`AnswerDelay` spaces them only after an answer, and these connections make a call every 2 s.

**Failed attempt.** Spacing probes by the client count from the first on, up to a quarter of the timeout, shortened the model's collapse from over 5 s to 2 to 4 s, and did not end it on a slower server.
It would also delay the recovery from every outage to a quarter of the timeout. A server that discards probes without paying for a batch was not tried.

**Partial fix.** The spacing of probes assumed 2 us per client and ended at 32 ms. A connection whose exchanges are at least 128 ms apart now uses its shortest ack delay as the server's
time per batch, and backs off to 250 ms or a quarter of the timeout. Other connections are unchanged. After a pause of 200 ms the model fails no call; before, it still failed all after 3.5 s.

On real processes, 100,000 connections sent 42,000 calls/s to one thread that paused for 300 ms, on a loaded machine. Three alternating runs:

| | Failed calls | Still failing at the end |
|---|---|---|
| Before | 238k, 126k, 71k | The first run |
| After | 171k, 24k, 246 | The first run |

**Cost.** Such a connection to a server with many clients notices the server's return up to 250 ms later, plus jitter, and each probe of a route search is that much later. The failover time was not measured.

**Test.** `SparseConnections.ManySparseConnectionsRecoverFromAPause`, with 1,000 connections and a slower server.

**Still open.** At 55,000 calls/s both versions keep failing 70 to 85% of the calls: a request and its first two probes already exceed the thread's capacity, and route searches add HELLOs.
Spacing the second probe too, also with 16 times the spacing, did not end that in two of three runs at 50,000 calls/s or more, and would let two losses cost a quarter of the timeout.
The model also fails for over 3.5 s once its socket holds more than a timeout of work: `KnownIssue.ManySparseConnectionsRecoverFromALongPause`.

**Undone.** That partial fix [delayed failovers](sparse-probes-delay-failover.md) and [kept connections on a blocked socket](sparse-connections-stay-on-stuck-thread.md), which is worse.
`KnownIssue.ManySparseConnectionsRecoverFromAPause` is the expected failure again.

**No pause is needed.** A model reviewer restored the partial fix's guard for 1% loss. In 11 s of the model, seven of the seeds 1 to 8 fail 58 to 2,576 of about 16,500 calls, in
episodes of up to 3 s. 5f3382d fails 64 to 2,578 in the same seconds. This was not run on real processes. The expected failure is `KnownIssue.RandomLossFailsNoCallOfSparseConnections`.
