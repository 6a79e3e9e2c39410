# Calls fail below capacity with thousands of clients

**Found by** a model developer's benchmarks: a quarter of the calls of 2,000 clients with timeouts of 3 and 20 ms at 70% of the peak rate
([overload](overload-collapses.md)), and 16% on 100,000 connections in `bench/run sessions`.

Such clients cannot share a datagram among calls, so the server's capacity is below the peak, which is measured with full datagrams. Calls also failed below that lower capacity.

## Fixed: a PTO longer than the timeout

**Cause.** A client with 25 calls/s has few round-trip samples, and took the first behind the others' handshakes. Its PTO stayed above the timeout, so one lost datagram failed a call.

**Fix.** The first probe leaves after at most a quarter of the timeout, or twice the latest round trip if that is longer.

| Failed calls of 2,000 clients, two seeds, 1% loss, virtual time | Calls | Before | After |
|---|---|---|---|
| 20 ms, 90% load | 22,300 | 30 | 0 |
| 3 ms, 80% load | 18,800 | 15 | 2 |
| 2 ms, 90% load | 21,200 | 77 | 4 |

**Cost.** A call with a timeout under 128 ms can send one earlier probe into a queue that has just formed. Limiting the second probe too gained nothing.

**Test.** `OverloadScenario.QueueThatHasEndedDoesNotDelayProbesBeyondTheTimeout`.

## Open: timeouts of 2 or 3 ms

A lost HELLO is repeated after 2 ms, which fails a connection's first call. Two losses of one call can take as long. At 90% load, one seed of five also had short overloads, which failed 1.5%.
The test is `KnownIssue.TwoThousandClientsWithShortTimeoutsFailNoCallBelowCapacity`.

## Open: 100,000 connections

The case has two states. On a shared machine, 11 of 12 runs of 3 s failed at most 0.002% of their calls and one failed 3%. Two runs of 10 s failed 43 and 58%, with half of the calls resent and over
1.5 million datagrams dropped at the socket.

**Cause,** from a model in virtual time. Every waiting call has its own connection, which probes at least every 32 ms, and a probe costs the server a batch. Once a queue has formed, the probes keep it full.
`AnswerDelay` spaces them only after an answer, and these connections make a call every 2 s.

**Failed attempt.** Spacing probes by the client count from the first on, up to a quarter of the timeout, shortened the model's collapse from over 5 s to 2 to 4 s, and did not end it on a slower server.
It would also delay the recovery from every outage to a quarter of the timeout. A server that discards probes without paying for a batch was not tried.

**Test.** `KnownIssue.ManySparseConnectionsRecoverFromAPause`, with 1,000 connections and a slower server.
