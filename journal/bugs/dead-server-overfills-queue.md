# A dead server's backlog broke streams and large calls to a healthy server

**Found by** a model tester. A killed server got 70 requests of 4 MiB. After `give_up_timeout`, `queued_bytes` was 289 MB against a limit of 268 MB. Every large call
to a healthy server then failed with `queue_full`, and a stream to it timed out. One queued request above `max_queued_bytes` broke the stream too.

**Cause.** An ending connection returns its untransmitted calls to their queues, where they took the space that is left to other servers, in bytes and in calls.
Above the byte limit, the queue also refused a call that counts as zero bytes, such as a stream's oldest chunk.

**Fix.** A returned call did not count against the endpoint's limits while it held a slot, and now does not afterwards. Returned large requests go before the others of their priority,
as small ones did, so repeated connection losses do not accumulate them. A call of zero bytes skips the byte limit.

Failing the excess calls was not built: a key rotation returns calls too, and must fail none.

**Cost.** The metrics `queued_calls` and `queued_bytes` omitted returned calls, until a [later fix](uncounted-queued-calls.md).

**Tests.** `QueueShareTest.CallsOfALostConnectionLeaveBytesToOtherServers`, `CallsOfALostConnectionLeaveCallsToOtherServers` and `OversizedRequestBlocksNoCallWithoutQueuedBytes`.
The simulation's model of the queue now also admits an empty request above the byte limit.
