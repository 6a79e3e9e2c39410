# A lone stream was 13 times slower with a small queue limit

**Found by** a model tester. With `max_queued_bytes` of 1 MiB, one stream of 100 KB messages to an idle server fell from over 30,000 messages in 2 s to about 2,400.

**Cause.** A regression of [an earlier fix](small-calls-starve-stream.md), which handed the first `queue_full` of a later chunk to the writer. The writer paused
the whole stream for 10 ms, repeated the refused chunks one per round trip, and then overflowed the queue again with 16 chunks.

**Fix.** Only a refusal of the oldest chunk starts the backoff. A later chunk is repeated as soon as the queue has space for it. That happens once per chunk,
so a server that refuses with `queue_full` causes no busy loop. After a second refusal the chunk waits until it is the oldest.

**Result.** In three alternating runs the tester's script confirms 1,826 to 2,749 messages before, 20,819 to 26,718 after, and 23,023 to 33,516 with the default limit.
One more run after the fix, beside a build on the same cores and without a control, confirmed 1,372.

**Cost.** One more capacity waiter per stream. It can outlast the stream, until the queue has space or the session closes.

**Test.** `StreamTest.LoneStreamKeepsItsRateWithASmallQueue`.
