# Cancellations kept a client thread overloaded

**Found by** a model tester. A thread that was offered 400,000 calls/s with mixed timeouts and cancellations stayed overloaded at a quarter of that, or less.

**Cause.** Queued calls had no index by id, so every poll with a cancellation scanned that session's queue. The slower the polls, the longer the queue.

**Fix.** `CallIdIndex`; see [what a queued call costs](../queued-call-costs.md#cancellation).

**Test.** `BacklogWorkTest.CancellationFindsCallsThatHaveMovedAndNoCallOfAnotherSession` checks the index. Virtual time omits the library's own work, so only that page's measurement shows the cost.
