# A writer resent without backoff after the server's `queue_full`

**Found by** a model tester, as a lead from reading the [fix for full client queues](full-client-queue-breaks-stream.md).

**Cause.** An interceptor may refuse with `queue_full`. The writer then waited for capacity in its own queue, which had some at once. Without retry
budget, it resent the chunk once per round trip until `timeout`.

**Fix.** The writer waits 10 ms before it asks for capacity.

**Cost.** A stream whose chunk has used its attempts on a full client queue pauses for at least 10 ms.

**Test.** `StreamTest.WriterBacksOffIfTheServerRefusesWithQueueFull`.
