# An overloaded deferred method with 1 MB requests had no goodput

**Found by** a model tester, after [deferred large requests got added slots](deferred-large-requests-block-session.md). The release hid the bug: its 16 requests needed 0.8 s of a backend of 50 ms.

**Cause.** The limiter's unit of time followed the remaining time of every call, refused ones too. The client offered its oldest calls, with a few milliseconds left. The gap between two answers then
counted as a pause, the throughput as unknown, and the whole queue was admitted.

**Fix.** Only admitted calls count. In virtual time, 17 to 19.5 of 20 calls per second succeed on 12 seeds, against none.

The added slots still cost the first 4 s, and were removed later. The correction of the limiter stays.

**Test.** `LargeMessageOverload.DeferredMethodKeepsItsGoodputWithLongRequests`.
