# Partly open: queued calls outside the queue limits and metrics

**Found by** a model reviewer, as a regression of the fixes for [returned calls](dead-server-overfills-queue.md) and [starved streams](small-calls-starve-stream.md).

**Symptom.** `queued_calls` and `queued_bytes` omitted the returned calls of a lost connection, and `queued_bytes` a stream's oldest chunk. A dead server could queue a whole
limit on top of its returned calls, which the release refused. Its reserve counted those calls, but not their bytes.

**Cause.** Both fixes removed such calls from the one total that served as the metric and as the input of admission, although only calls to other servers must overlook them.

**Fix.** The metrics count every queued call. The limits and the reserve count every call of the server that is being called.

**Cost.** Three counters. As in the release, returned calls or a stream's chunk can get another call to the same server refused.

**Tests.** `QueueShareTest.ReturnedCallsCountAgainstMaxQueuedCalls`, `ReturnedCallsCountAgainstMaxQueuedBytes`, `QueuedStreamTest.OldestMessageCountsAgainstOtherCalls`, and the simulator's `QueueChecker`.

**Still open.** The total can exceed a limit: `ReturnedCallsCountAgainstOtherServers` and `OldestMessageStaysWithinMaxQueuedBytes`. Once returned calls have overfilled the queue, a call
to a healthy server is either refused, or admitted beyond the limit, or fails accepted calls within their share ([itself a bug](reclaim-evicts-returned-calls.md)).
Counting everything against every call was tried: both `CallsOfALostConnectionLeave...` tests and `SmallCallsLeaveQueueSpaceForAStream` fail. Not tried: charging untransmitted
calls to the queue while they hold slots, and letting a stream's chunk take a free slot without entering the queue.

**Why the stream's case stays open.** The stream's window holds the chunk's buffer whether or not it is queued, so the
excess is no further memory. Within the limit, a chunk that finds no room must wait, take reserved room, or evict a call.
Waiting starves the stream (`SmallCallsLeaveQueueSpaceForAStream`). A reservation for a dead server refuses calls to a healthy
one (`OldestMessageTakesNoSpaceFromAnotherServer`). Eviction fails accepted calls. Omitting the chunk from the metric would pass
the test and change nothing.

**A failed attempt.** The oldest chunk was then counted like any call, so that it was refused and sent again every 10 ms. That kept the limit: 60,001 B were queued instead of 120,001.

| Variant | Fails |
|---|---|
| No reservation | `SmallCallsLeaveQueueSpaceForAStream`, and `OldestMessageTakesNoSpaceFromAnotherServer` |
| A refused chunk reserves its size against the large calls to its server | `OldestMessageTakesNoSpaceFromAnotherServer` |
| The same against those to all servers | The same |

That test needs a queued chunk and a call to another server that together exceed the limit, so it could pass only if the call displaced the chunk. A stream would then wait behind another server's backlog until it breaks, which is
[an earlier bug](dead-server-overfills-queue.md), to save no memory. Displacement was not built.

`OldestMessagesLeaveSpaceForSmallCalls` also requires 120,001 queued bytes after the very steps for which the open test allows 100,000. Any fix must first give up that test, or leave the chunk out of the metric.
