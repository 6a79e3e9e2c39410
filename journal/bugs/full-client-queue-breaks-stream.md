# Twelve streams of 4 MiB messages broke with `queue_full`

**Found by** a model tester, as a lead. With default options on one session, 1 of 12 streams broke, and 13 of 24. The previous release does the same.

**Cause.** The windows of 32 MiB add up to more than the endpoint's `max_queued_bytes`. A refused chunk had ten attempts at random times, while
other streams refilled the queue.

**Fix.** The writer keeps the chunk, starts no other, and continues at `notify_on_capacity`. `timeout` still limits the wait. None of 64 streams breaks.

**Cost.** None while the queue has room. A chunk still uses its attempts, and so the retry budget, before it waits.

**Test.** `StreamTest.FullClientQueueAppliesBackpressureInsteadOfBreakingTheStream`.
